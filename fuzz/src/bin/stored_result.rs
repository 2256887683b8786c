//! A result file of release 0.4 or earlier, under a certificate for its digest, as a hostile aggregator can
//! obtain. Only the honest file verifies.

#![no_main]

use std::sync::LazyLock;

use onesum_fuzz::vectors::{FIXTURES, list_published_documents};
use onesum_protocol::{
    Certificate, Digest, Document, Outcome, Verdict, VerifiedOutcome, join_result, split_result,
};

static OUTCOMES: LazyLock<[Outcome; 2]> = LazyLock::new(|| {
    list_published_documents("outcome").map(|document| {
        Certificate::<Outcome>::from_bytes(&document)
            .unwrap()
            .statement
    })
});

static RESULTS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let mut results = list_published_documents("sum");
    results[1].extend(include_bytes!(
        "../../../test-vectors/v2/protocol-opening.bin"
    ));
    results
});

onesum_fuzz::define_target!(RESULTS.clone(), check_input);

fn check_input(input: &[u8]) {
    let dimension = FIXTURES[0].trust.task.parameters().dimension as usize;
    let Ok((values, opening)) = split_result(input, dimension) else {
        return;
    };
    assert_eq!(join_result(&values, opening), input);

    for ((fixture, mut outcome), result) in FIXTURES.iter().zip(*OUTCOMES).zip(&*RESULTS) {
        if let Verdict::Published { sum_digest, .. } = &mut outcome.verdict {
            *sum_digest = Digest::hash_bytes(input);
        }
        let verified = VerifiedOutcome::new(
            fixture.certify(outcome),
            &fixture.trust.task,
            outcome.round(),
        );
        assert_eq!(verified.unwrap().verify_sum(input).is_ok(), input == result);
    }
}
