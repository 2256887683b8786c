//! The first row of a result, behind a round index. The target certifies its size and digest, as a
//! hostile aggregator can. Only the honest row passes either check, and any other is proven wrong.

#![no_main]

use std::ops::Range;

use onesum_crypto::{CertifiedResult, ResultError, ResultIndex, verify_fraud_proof, verify_result};
use onesum_fuzz::rounds::{TestRound, build_round_seeds, select_round};

onesum_fuzz::define_target!(
    build_round_seeds(|test| test.result.bytes[locate_first_row(test)].to_vec()),
    check_input
);

fn locate_first_row(test: &TestRound) -> Range<usize> {
    let (layout, result) = (test.round.task().layout(), &test.result);
    let index = ResultIndex::from_bytes(
        layout,
        &result.certified,
        &result.bytes[..layout.index_size()],
    );
    index.unwrap().locate_row(0).unwrap()
}

fn check_input(input: &[u8]) {
    let (test, row) = select_round(input);
    let (layout, range) = (test.round.task().layout(), locate_first_row(test));
    let mut bytes = test.result.bytes.clone();
    let is_honest = bytes[range.clone()] == *row;
    bytes.splice(range, row.iter().copied());
    let entries = &mut bytes[32 * layout.row_count()..layout.index_size()];
    entries[..4].copy_from_slice(&(row.len() as u32).to_le_bytes());
    entries[4..36].copy_from_slice(&blake3::derive_key("onesum v3 row", row));
    let certified = CertifiedResult {
        rows_digest: blake3::derive_key("onesum v3 rows", entries),
        ..test.result.certified
    };
    assert_eq!(verify_result(layout, &certified, &bytes).is_ok(), is_honest);
    let index = ResultIndex::from_bytes(layout, &certified, &bytes[..layout.index_size()]);
    match index.and_then(|index| index.check_row(0, row)) {
        Ok(()) => assert!(is_honest),
        Err(ResultError::Fraud { proof, .. }) => {
            assert!(verify_fraud_proof(layout, &certified, &proof).is_some())
        }
        Err(error) => panic!("a certified row is neither correct nor a fraud: {error}"),
    }
}
