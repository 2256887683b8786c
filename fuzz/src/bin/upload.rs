//! Any upload, under an entry with correct digests, with its body in chunks of any size. Only the
//! honest upload passes the aggregator and the replicas.
//!
//! The input is a round index, a `u16` chunk size less one, and the upload.

#![no_main]

use onesum_crypto::{Proof, UploadId, compute_envelopes_digest};
use onesum_fuzz::rounds::{TestRound, build_round_seeds, select_round};
use onesum_protocol::{Digest, Entry, UploadPrefix};

onesum_fuzz::define_target!(
    build_round_seeds(|test| [&[0xff, 0x03], &test.submission.body[..]].concat()),
    check_input
);

fn check_input(input: &[u8]) {
    let (test, input) = select_round(input);
    if let Some((chunk_size, upload)) = input.split_first_chunk() {
        let chunk_size = usize::from(u16::from_le_bytes(*chunk_size)) + 1;
        let (upload, is_accepted) = validate_upload(test, upload.to_vec(), chunk_size);
        assert_eq!(is_accepted, upload == test.submission.body);
    }
}

/// Also returns the upload with the digest of its body.
fn validate_upload(test: &TestRound, mut upload: Vec<u8>, chunk_size: usize) -> (Vec<u8>, bool) {
    let (round, parameters) = (&test.round, test.round.to_parameters());
    let (body_offset, seed_count) = (round.body_offset(), usize::from(round.seed_count()));
    if upload.len() < body_offset {
        return (upload, false);
    }
    let proof_offset = body_offset - parameters.proof_size();
    let body_digest = blake3::derive_key("onesum v3 body", &upload[body_offset..]);
    upload[proof_offset + 32 * seed_count..][..32].copy_from_slice(&body_digest);
    let (device, proof) = (
        test.fixture.derive_device(0),
        &upload[proof_offset..body_offset],
    );
    let envelopes = Vec::from_iter(upload[..proof_offset].chunks(parameters.envelope_size()));
    let id = UploadId::new(
        &parameters,
        &device.id().0,
        &compute_envelopes_digest(&envelopes),
    );
    let header_digest =
        Proof::from_bytes(&id, proof).map(|proof| proof.to_header().compute_digest());
    let entry = Entry::sign(
        round,
        &device,
        Digest(header_digest.unwrap_or_default()),
        Digest::hash_bytes(proof),
    );
    let is_accepted =
        UploadPrefix::parse(round, &entry, &upload[..body_offset]).is_ok_and(|prefix| {
            let mut validator = prefix.create_validator();
            (upload[body_offset..].chunks(chunk_size)).for_each(|chunk| validator.update(chunk));
            // Every check runs, since a hostile aggregator skips its own.
            let is_signed = |index| {
                test.fixture
                    .sign_batch(round, index, &[prefix.to_view(index)], index == 0)
                    .vote
                    .is_some()
            };
            validator.finalize().is_ok() & prefix.verify_proof() & is_signed(0) & is_signed(1)
        });
    (upload, is_accepted)
}
