//! Any body, under a header with correct digests and a correct tag, in chunks of any size.
//!
//! The input is a round index, a `u16` chunk size less one, and the body without its header.

#![no_main]

use onesum_crypto::testing::rewrite_header;
use onesum_crypto::{Header, Seed, UploadClaim, UploadError};
use onesum_fuzz::rounds::{SEED, UPLOAD_ID, build_round_seeds, select_round};

onesum_fuzz::define_target!(
    build_round_seeds(|round| [&[0xff, 0x03], &round.body[Header::SIZE..]].concat()),
    check_input
);

fn check_input(input: &[u8]) {
    let (round, input) = select_round(input);
    let Some((chunk_size, content)) = input.split_first_chunk() else {
        return;
    };
    let mut body = [&[0; Header::SIZE], content].concat();
    let claim = UploadClaim {
        body_digest: rewrite_header(
            &round.parameters,
            UPLOAD_ID,
            &Seed::from_bytes(SEED),
            &mut body,
        ),
        ..round.claim
    };
    let chunk_size = usize::from(u16::from_le_bytes(*chunk_size)) + 1;
    match round.validate_body(&claim, &body, chunk_size) {
        Ok(sum) => {
            let values = round.publish_sum(sum, claim.commitment);
            assert_eq!(values, Ok(round.compute_expected_sum()));
        }
        Err(error) => {
            assert!(body != round.body, "the honest body is refused: {error}");
            assert_eq!(
                error == UploadError::Damaged,
                body.len() != round.body.len()
            );
        }
    }
}
