//! A stored batch, behind a round index. A replica sums it only with the certified members and rows.

#![no_main]

use onesum_fuzz::rounds::{TestRound, build_round_seeds, select_round};
use onesum_quorum::StoredBatch;

onesum_fuzz::define_target!(build_round_seeds(encode_batch), check_input);

fn encode_batch(test: &TestRound) -> Vec<u8> {
    borsh::to_vec(&StoredBatch::from(test.batch.clone())).unwrap()
}

fn check_input(input: &[u8]) {
    let (test, bytes) = select_round(input);
    let Ok(stored) = borsh::from_slice::<StoredBatch>(bytes) else {
        return;
    };
    assert_eq!(borsh::to_vec(&stored).unwrap(), bytes);
    let (round, batch) = (&test.round, &stored.certified);
    let round_key = test.fixture.derive_round_key(round.number(), 0);
    let is_summed = batch.to_view(0).sum_batch(round, 0, &round_key).is_ok();
    assert_eq!(is_summed, *batch == test.batch);
    if batch.verify(round).is_ok() {
        assert!(batch.list_entries().eq(test.batch.list_entries()));
        assert_eq!(batch.row_sums, test.batch.row_sums);
    }
}
