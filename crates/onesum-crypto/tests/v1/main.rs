//! Tests the public API against a big-integer reference and against its own promises.

mod commitment;
mod reference;
mod vectors;

use onesum_crypto::v1::Layout;
use rand::prelude::*;

fn get_value_range(layout: &Layout) -> (i32, i32) {
    let minimum = i32::MIN >> (32 - layout.value_bits());
    (minimum, !minimum)
}

/// Returns values of which a quarter are the minimum and a quarter the maximum.
fn sample_update(layout: &Layout, rng: &mut StdRng) -> Vec<i32> {
    let (minimum, maximum) = get_value_range(layout);
    (0..layout.dimension())
        .map(|_| match rng.random_range(0..4) {
            0 => minimum,
            1 => maximum,
            _ => rng.random_range(minimum..=maximum),
        })
        .collect()
}

fn scale_update(update: &[i32], factor: u32) -> Vec<i64> {
    update
        .iter()
        .map(|value| i64::from(*value) * i64::from(factor))
        .collect()
}
