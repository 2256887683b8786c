//! Times repeated calls.

use std::hint::black_box;
use std::time::Instant;

/// Prints the times of `run_count` calls, and returns the last result.
pub fn measure<R>(name: &str, run_count: usize, mut operation: impl FnMut() -> R) -> R {
    let mut times = Vec::new();
    let results = (0..run_count).map(|_| {
        let start = Instant::now();
        let result = black_box(operation());
        times.push(start.elapsed().as_secs_f64() * 1e3);
        result
    });
    let result = results
        .reduce(|_, latest| latest)
        .expect("run_count is positive");
    let first = times[0];
    times.sort_by(f64::total_cmp);
    let (minimum, median) = (times[0], times[run_count / 2]);
    println!("  {name:24} first {first:9.4} ms  median {median:9.4} ms  minimum {minimum:9.4} ms");
    result
}
