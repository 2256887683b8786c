//! Times the baselines: `cargo bench -p onesum-crypto --bench baseline --features baseline`.

mod timing;

use onesum_crypto::baseline::{Blinding, PlainPedersen, add_aes_mask};
use onesum_crypto::{Layout, Seed};
use rand::prelude::*;
use timing::measure;

const DIMENSION: usize = 2_000_000;

fn main() {
    println!("dimension {DIMENSION}");
    let (seed, mut mask_sum) = (Seed::from_bytes([1; 32]), vec![1; DIMENSION]);
    measure("add_aes_mask", 15, || add_aes_mask(&seed, &mut mask_sum));

    let layout = Layout::new(DIMENSION, 32, 65_535, None).unwrap();
    let update: Vec<i32> = StdRng::seed_from_u64(1)
        .random_iter()
        .take(DIMENSION)
        .collect();
    let sum: Vec<i64> = update.iter().copied().map(i64::from).collect();
    let blinding = Blinding::from_uniform_bytes(&[2; 64]);
    for (name, create) in [
        ("plain", PlainPedersen::new as fn(&_) -> _),
        ("packed", PlainPedersen::new_packed),
    ] {
        println!("{name} Pedersen");
        let scheme = measure("derive generators", 1, || create(&layout));
        let commitment = measure("commit_update", 1, || {
            scheme.commit_update(&update, &blinding)
        });
        measure("verify_opening", 1, || {
            assert!(scheme.verify_opening(&sum, &blinding, &commitment))
        });
    }
}
