//! Uploads that are prepared ahead of the phones that send them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use onesum_client::{MemoryDevice, PreparedUpload, prepare_upload};
use onesum_cluster::Enroller;
use onesum_protocol::Round;
use tokio::sync::Semaphore;
use tokio::time::sleep;

const MAX_STOCK_BYTES: usize = 5 << 29;
const MAX_STOCK_COUNT: usize = 1_500;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The upload of a new device, each of whose values is `value`.
#[derive(Clone)]
pub struct Upload {
    pub prepared: PreparedUpload,
    pub value: i32,
}

pub struct Stock {
    uploads: Mutex<VecDeque<Upload>>,
    available: Semaphore,
    is_closed: AtomicBool,
    max_wait: Mutex<Duration>,
}

impl Stock {
    /// Returns a full stock for `round`, which threads refill until it is closed.
    pub async fn fill(enroller: &Enroller, round: &Round) -> Arc<Self> {
        let full_count = MAX_STOCK_COUNT.min(MAX_STOCK_BYTES / round.upload_size());
        let stock = Arc::new(Self {
            uploads: Mutex::default(),
            available: Semaphore::new(0),
            is_closed: false.into(),
            max_wait: Mutex::default(),
        });
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        for _ in 0..core_count.div_ceil(2) {
            let (stock, enroller, round) = (stock.clone(), enroller.clone(), round.clone());
            std::thread::spawn(move || {
                while !stock.is_closed.load(Ordering::Relaxed) {
                    match stock.available.available_permits() < full_count {
                        true => stock.add_upload(prepare_random_upload(&enroller, &round)),
                        false => std::thread::sleep(POLL_INTERVAL),
                    }
                }
            });
        }
        while stock.available.available_permits() < full_count {
            sleep(POLL_INTERVAL).await;
        }
        stock
    }

    pub fn add_upload(&self, upload: Upload) {
        self.uploads.lock().unwrap().push_back(upload);
        self.available.add_permits(1);
    }

    /// Returns `None` once the stock is closed.
    pub async fn take_upload(&self) -> Option<Upload> {
        let started_at = Instant::now();
        self.available.acquire().await.ok()?.forget();
        let mut max_wait = self.max_wait.lock().unwrap();
        *max_wait = started_at.elapsed().max(*max_wait);
        self.uploads.lock().unwrap().pop_front()
    }

    /// Returns the longest time that a phone has waited for its upload.
    pub fn get_max_wait(&self) -> Duration {
        *self.max_wait.lock().unwrap()
    }

    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
        self.available.close();
    }
}

fn prepare_random_upload(enroller: &Enroller, round: &Round) -> Upload {
    let (device, value) = (MemoryDevice::new(enroller.enroll_device()), rand::random());
    let update = vec![value; round.task().layout().dimension()];
    let prepared = prepare_upload(&device, round, &update).expect("the update fits the task");
    Upload { prepared, value }
}
