//! The measurement that the Rust sides of the benchmarks share.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Runs `operation`, and prints its wall and CPU seconds on one line.
pub(crate) async fn print_times<T, E: Into<anyhow::Error>>(
    operation: impl Future<Output = Result<T, E>>,
) -> anyhow::Result<()> {
    let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time()?);
    operation.await.map_err(Into::into)?;
    let (wall_time, cpu_time) = (start_time.elapsed(), read_cpu_time()? - start_cpu_time);
    println!("{} {}", wall_time.as_secs_f64(), cpu_time.as_secs_f64());
    Ok(())
}

fn read_cpu_time() -> anyhow::Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}
