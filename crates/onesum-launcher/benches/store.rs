//! Latency and CPU time of storing a sealed state, against one synced write and an unbound file.
//!
//! `cargo bench -p onesum-launcher --bench store` measures the file system of `TMPDIR`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use onesum_launcher::StateFile;
use rustix::time::{ClockId, clock_gettime};

const STATE: [u8; 4000] = [1; 4000];
const SAMPLE_COUNT: usize = 500;
/// A busy replica stores its state about 50 times a second.
const STORE_INTERVAL: Duration = Duration::from_millis(20);

type Store<'a> = &'a dyn Fn() -> io::Result<()>;

fn main() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let state_file = StateFile::new(directory.path());
    let overwritten_file = File::create(directory.path().join("overwritten"))?;
    let unbound_path = directory.path().join("unbound");
    let methods: [(&str, Store); 3] = [
        ("one synced write", &|| {
            overwritten_file.write_all_at(&STATE, 0)?;
            overwritten_file.sync_data()
        }),
        ("unbound file", &|| {
            onesum_fs::replace_file(&unbound_path, &STATE)
        }),
        ("sealed state", &|| state_file.store_state(&STATE)),
    ];
    let mut samples = methods.map(|_| (Vec::new(), Duration::ZERO));
    for _ in 0..SAMPLE_COUNT {
        for ((_, store), (latencies, cpu_time)) in methods.iter().zip(&mut samples) {
            std::thread::sleep(STORE_INTERVAL / methods.len() as u32);
            let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
            store()?;
            latencies.push(start_time.elapsed());
            *cpu_time += read_cpu_time() - start_cpu_time;
        }
    }
    for ((name, _), (mut latencies, cpu_time)) in methods.into_iter().zip(samples) {
        latencies.sort();
        println!(
            "{name}: median {:.2?}, p99 {:.2?}, CPU {:.2?}",
            latencies[SAMPLE_COUNT / 2],
            latencies[SAMPLE_COUNT * 99 / 100],
            cpu_time / SAMPLE_COUNT as u32
        );
    }
    Ok(())
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
