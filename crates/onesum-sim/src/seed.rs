//! Every random choice of a run, as a function of the scenario's seed.
//!
//! No choice depends on timing or on the shard, so any process can recompute any phone's update.

use onesum_protocol::Digest;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

/// Returns the generator for one `purpose` and list of `indexes`. It is not for secrets.
pub fn derive_rng(seed: u64, purpose: &str, indexes: &[u64]) -> Xoshiro256PlusPlus {
    let digest = Digest::hash_in_context("onesum simulator choice", &(seed, purpose, indexes));
    Xoshiro256PlusPlus::from_seed(digest.0)
}
