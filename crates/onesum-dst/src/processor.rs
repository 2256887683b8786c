//! The virtual cost of computation. Each host has one processor, which runs its work in order.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// The resolution of the clock. A shorter wait accumulates instead.
const MIN_WAIT: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub enum Work {
    /// An aggregator receives, hashes and adds one body.
    Upload,
    /// An aggregator checks a batch and encodes its checkpoint.
    Batch,
    /// An aggregator reads another node's reply, which only waits for earlier work.
    Reply,
    /// A replica checks one upload of a batch.
    UploadCheck,
    /// A store hashes and writes a blob.
    StoreWrite,
}

impl Work {
    /// Returns the time that a healthy host takes for a small update.
    pub const fn get_cost(self) -> Duration {
        Duration::from_micros(match self {
            Self::Upload | Self::Batch => 500,
            Self::Reply => 0,
            Self::UploadCheck => 400,
            Self::StoreWrite => 100,
        })
    }
}

/// When a host will have done the work that it has been given.
#[derive(Default)]
pub struct Processor(Option<Instant>);

impl Processor {
    /// Queues work of `cost`. The future waits until it is done, and dropping it saves no time.
    pub fn add_work(&mut self, cost: Duration) -> impl Future<Output = ()> + use<> {
        let now = Instant::now();
        let idle_at = *self.0.insert(self.0.unwrap_or(now).max(now) + cost);
        async move {
            if idle_at >= now + MIN_WAIT {
                sleep_until(idle_at).await;
            }
        }
    }
}
