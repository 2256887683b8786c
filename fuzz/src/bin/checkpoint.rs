//! A checkpoint, behind a round index. It has one encoding, and publishes no other sum than the
//! one that was committed to.

#![no_main]

use onesum_crypto::MaskedSum;
use onesum_fuzz::rounds::{TestRound, build_round_seeds, select_round};

onesum_fuzz::define_target!(
    build_round_seeds(|test| encode_checkpoint(test, &test.masked_sum)),
    check_input
);

fn encode_checkpoint(test: &TestRound, sum: &MaskedSum) -> Vec<u8> {
    let mut checkpoint = vec![0; MaskedSum::get_checkpoint_size(test.round.task().layout())];
    sum.write_checkpoint(&mut checkpoint);
    checkpoint
}

fn check_input(input: &[u8]) {
    let (test, checkpoint) = select_round(input);
    let parameters = test.round.to_parameters();
    if let Ok(sum) = MaskedSum::from_checkpoint(&parameters, checkpoint) {
        let mut total = MaskedSum::new(&parameters);
        total.add_sum(&sum).unwrap();
        assert_eq!(encode_checkpoint(test, &total), checkpoint);
        test.check_unmasking(&total, &test.replica_sums);
    }
}
