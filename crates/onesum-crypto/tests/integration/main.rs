//! Tests the public API against a big-integer reference and against its own promises.

mod batches;
mod device;
mod harness;
mod privacy;
mod properties;
mod reference;
mod results;
mod shared_blocks;
mod validation;
mod vectors;
