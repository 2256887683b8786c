//! A released key. It has one encoding, and only the right one unmasks a sum.

#![no_main]

use std::sync::LazyLock;

use onesum_crypto::{CertifiedSum, ClosedSum, KeySum};
use onesum_fuzz::rounds::ROUNDS;

static MASKED_SUM: LazyLock<ClosedSum> = LazyLock::new(|| {
    let round = &ROUNDS[0];
    let sum = round.validate_body(&round.claim, &round.body, usize::MAX);
    sum.unwrap().close(1, &round.claim.commitment).unwrap()
});

onesum_fuzz::define_target!([ROUNDS[0].key_sum.to_bytes().to_vec()], check_input);

fn check_input(input: &[u8]) {
    if let Some(key_sum) = KeySum::from_bytes(input) {
        assert_eq!(*key_sum.to_bytes(), input);
        let verdict = MASKED_SUM.decode_result(&key_sum).verify(&CertifiedSum {
            member_count: 1,
            commitment_sum: ROUNDS[0].claim.commitment,
            key_digest: key_sum.compute_digest(),
            masked_sum_digest: MASKED_SUM.compute_digest(),
        });
        assert_eq!(verdict.is_ok(), *ROUNDS[0].key_sum.to_bytes() == input);
    }
}
