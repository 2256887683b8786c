//! A checkpoint, behind a round index. It has one encoding, and publishes no other sum than the
//! one that was committed to.

#![no_main]

use onesum_crypto::{Commitment, RunningSum};
use onesum_fuzz::rounds::{TestRound, build_round_seeds, select_round};

onesum_fuzz::define_target!(build_round_seeds(TestRound::build_checkpoint), check_input);

fn check_input(input: &[u8]) {
    let (round, checkpoint) = select_round(input);
    let Ok(sum) = RunningSum::from_checkpoint(&round.parameters, checkpoint) else {
        return;
    };
    let mut total = RunningSum::new(&round.parameters);
    total.merge(sum).unwrap();
    let mut encoding = vec![0; checkpoint.len()];
    total.write_checkpoint(&mut encoding);
    assert_eq!(encoding, checkpoint);

    let commitment_sum = Commitment::from_bytes(&checkpoint.as_chunks().0[1]).unwrap();
    if let Ok(values) = round.publish_sum(total, commitment_sum) {
        assert_eq!(values, round.compute_expected_sum());
    }
}
