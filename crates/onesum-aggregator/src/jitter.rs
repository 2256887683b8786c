//! The process's source of randomness for timing and sampling. Nothing secret comes from it.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::RngExt;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::StdRng;

/// Clones share one generator.
#[derive(Clone)]
pub(crate) struct Jitter(Arc<Mutex<StdRng>>);

impl Jitter {
    pub fn new(rng: StdRng) -> Self {
        Self(Arc::new(rng.into()))
    }

    /// Draws a uniformly distributed value from `range`, which must not be empty.
    pub fn draw_value<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }
}
