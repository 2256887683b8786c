//! CPU time and latency of replacing one checkpoint: a put, then a delete of its predecessor.
//!
//! CPU time is that of the whole process, kernel included, so it covers the client and all three
//! store servers. Arguments select the rows whose names contain them. `TMPDIR` selects the disk.

#[path = "../tests/storage/support/tls.rs"]
#[expect(dead_code, reason = "shared with the tests")]
mod tls;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use onesum_storage::testing::build_map;
use onesum_storage::{
    BlobBuffer, BlobStore, CheckpointStore, LabelCondition, LedgerId, StoreAddress, StoreConfig,
    StoreOptions, StoreServer, StoreSet, VolumeOpener,
};
use onesum_transport::ServerConfig;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tokio_util::sync::CancellationToken;

const CHECKPOINT_SIZE: usize = 12_800_000;
const WARM_UP_COUNT: usize = 5;
const SAMPLE_COUNT: usize = 40;
/// Lets the write that a put does not wait for finish within its sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(30);

#[tokio::main(worker_threads = 4)]
async fn main() {
    let mut buffer = BlobBuffer::new(CHECKPOINT_SIZE).unwrap();
    StdRng::seed_from_u64(0).fill_bytes(&mut buffer);
    let content = Arc::new(buffer).share_bytes();
    let root = tempfile::tempdir().unwrap();
    let certificates = tls::Certificates::generate();

    println!(
        "{:<32} {:>8} {:>8} {:>8}",
        "milliseconds", "CPU", "p50", "max"
    );
    measure_row("floor: hash", async |_| {
        time_call(async { std::hint::black_box(blake3::hash(&content)) })
            .await
            .1
    })
    .await;

    #[cfg(target_os = "linux")]
    measure_row("floor: direct write and fsync", async |_| {
        time_call(async { write_directly(&root.path().join("floor"), &content) })
            .await
            .1
    })
    .await;
    let mut connection = connect_to_tls_sink(&certificates);
    measure_row("floor: TLS send and receive", async |_| {
        let transfer = async {
            connection.write_all(&content).unwrap();
            connection.read_exact(&mut [0]).unwrap();
        };
        time_call(transfer).await.1
    })
    .await;

    let opener = VolumeOpener::new(Some(root.path()), &[], Some(&certificates.client)).unwrap();
    let directories = ["a", "b", "c"].map(|path| path.parse().unwrap());
    let mut servers = Vec::new();
    for name in ["d", "e", "f"] {
        servers.push(start_server(&root.path().join(name), &certificates).await);
    }
    for (kind, addresses) in [("directories", &directories[..]), ("stores", &servers)] {
        let store = format_archive(addresses, &opener).await;
        let checkpoints = CheckpointStore::new(store.stores().clone());
        let mut previous = None;
        measure_row(&format!("{kind}: checkpoint"), async |index| {
            let directory = format!("checkpoints/1/{index}");
            let (written, latency) = time_call(checkpoints.put(&directory, content.clone())).await;
            if let Some(superseded) = previous.replace(written.unwrap()) {
                checkpoints.delete(&superseded).await;
            }
            latency
        })
        .await;
        let name = store.put("results", content.clone()).await.unwrap();
        measure_row(&format!("{kind}: get"), async |_| {
            let (result, latency) = time_call(store.get(&name)).await;
            assert_eq!(result.unwrap().len(), CHECKPOINT_SIZE);
            latency
        })
        .await;
    }
}

/// Overwrites one file in place, which needs no allocation of blocks and no directory update.
#[cfg(target_os = "linux")]
fn write_directly(path: &Path, content: &[u8]) {
    use rustix::fs::{Mode, OFlags, open};

    let file = open(
        path,
        OFlags::WRONLY | OFlags::CREATE | OFlags::DIRECT,
        Mode::RWXU,
    );
    let mut file = std::fs::File::from(file.unwrap());
    file.write_all(content).unwrap();
    file.sync_data().unwrap();
}

/// Connects to a thread that discards checkpoints, and acknowledges each with one byte.
fn connect_to_tls_sink(certificates: &tls::Certificates) -> impl Read + Write {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let server = rustls::ServerConnection::new(certificates.server.load().unwrap().into());
    std::thread::spawn(move || {
        let mut stream = rustls::StreamOwned::new(server.unwrap(), listener.accept().unwrap().0);
        let mut buffer = vec![0; CHECKPOINT_SIZE / 100];
        while (0..100)
            .try_for_each(|_| stream.read_exact(&mut buffer))
            .is_ok()
        {
            stream.write_all(&[0]).unwrap();
        }
    });
    let client = rustls::ClientConnection::new(
        certificates.client.load().unwrap().into(),
        address.ip().into(),
    );
    let socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    rustls::StreamOwned::new(client.unwrap(), socket)
}

async fn start_server(directory: &Path, certificates: &tls::Certificates) -> StoreAddress {
    let config = StoreConfig {
        server: ServerConfig::new(
            "127.0.0.1:0".parse().unwrap(),
            Some(certificates.server.clone()),
        ),
        directory: directory.into(),
    };
    let server = StoreServer::bind(&config).await.unwrap();
    let url = format!("https://{}", server.get_local_address());
    tokio::spawn(server.serve(CancellationToken::new()));
    StoreAddress::Server { url }
}

async fn format_archive(addresses: &[StoreAddress], opener: &VolumeOpener) -> BlobStore {
    let mut map = build_map(LedgerId::Memory(0), &["a", "b", "c"], 3);
    for (store, address) in map.stores.values_mut().zip(addresses) {
        store.address = address.clone();
    }
    for store in map.stores.values() {
        let (volume, label) = (opener.open(&store.address).unwrap(), map.get_label(store));
        (volume.write_label(label, LabelCondition::Empty).await).unwrap();
    }
    BlobStore::new(StoreSet::open(&map, opener.clone(), StoreOptions::default()).unwrap())
}

async fn time_call<T>(call: impl Future<Output = T>) -> (T, Duration) {
    let start_time = Instant::now();
    (call.await, start_time.elapsed())
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

/// Prints the mean CPU time of `run_sample`, and the latencies that it returns.
async fn measure_row(name: &str, mut run_sample: impl AsyncFnMut(usize) -> Duration) {
    let filters: Vec<_> = std::env::args()
        .skip(1)
        .filter(|argument| !argument.starts_with('-'))
        .collect();
    if !filters.is_empty() && !filters.iter().any(|filter| name.contains(filter)) {
        return;
    }
    let mut latencies = Vec::new();
    let mut start_cpu_time = Duration::ZERO;
    for index in 0..WARM_UP_COUNT + SAMPLE_COUNT {
        if index == WARM_UP_COUNT {
            latencies.clear();
            start_cpu_time = get_cpu_time();
        }
        latencies.push(run_sample(index).await);
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
    let cpu_time = (get_cpu_time() - start_cpu_time) / SAMPLE_COUNT as u32;
    latencies.sort();
    let [cpu_time, median, maximum] = [
        cpu_time,
        latencies[SAMPLE_COUNT / 2],
        latencies[SAMPLE_COUNT - 1],
    ]
    .map(|time| time.as_secs_f64() * 1e3);
    println!("{name:<32} {cpu_time:>8.1} {median:>8.1} {maximum:>8.1}");
}
