//! What a replica releases, behind a round index. It has one encoding, and unmasks no other sum.

#![no_main]

use onesum_crypto::ReplicaSum;
use onesum_fuzz::rounds::{build_round_seeds, select_round};

onesum_fuzz::define_target!(
    build_round_seeds(|test| test.replica_sums[0].to_bytes().to_vec()),
    check_input
);

fn check_input(input: &[u8]) {
    let (test, bytes) = select_round(input);
    if let Ok(sum) = ReplicaSum::from_bytes(&test.round.to_parameters(), 0, bytes) {
        assert!(*sum.to_bytes() == bytes);
        test.check_unmasking(&test.masked_sum, &[sum, test.replica_sums[1].clone()]);
    }
}
