//! Seeded mutation of every decoder's input.
//!
//! A decoder must not panic, must allocate in proportion to its input, and must accept only bytes
//! that encoding its result reproduces.

use onesum_protocol::testing::{Fixture, generate_mutants};
use onesum_protocol::*;

use crate::case::alter;
use crate::scenario::{ABORTED, DIMENSION, FIXTURE, PUBLISHED, ROUND, verify_outcome};

const MUTATION_COUNT: usize = 10_000;

/// A decoder's peak memory may be this many times its input's size, plus [`BASE_ALLOCATION_BYTES`].
const ALLOCATION_FACTOR: usize = 4;
const BASE_ALLOCATION_BYTES: usize = 8192;

fn fuzz_decoder<T>(
    valid: &[u8],
    decode: impl Fn(&[u8]) -> Result<T, DecodeError>,
    encode: impl Fn(&T) -> Vec<u8>,
) {
    let is_accepted = |bytes: &[u8]| {
        let mut decoded = None;
        let peak_bytes = allocation_counter::measure(|| decoded = decode(bytes).ok()).bytes_max;
        let limit = BASE_ALLOCATION_BYTES + ALLOCATION_FACTOR * bytes.len();
        assert!(
            peak_bytes as usize <= limit,
            "{peak_bytes} bytes for {}",
            hex::encode(bytes)
        );
        decoded
            .inspect(|value| assert_eq!(encode(value), bytes))
            .is_some()
    };
    assert!(is_accepted(valid));
    assert!(!is_accepted(&[valid, &[0]].concat()));
    for length in 0..valid.len() {
        assert!(!is_accepted(&valid[..length]), "prefix of {length} bytes");
    }
    // Wherever a count or a length is, this makes it 2^32 - 1.
    for start in 0..valid.len() - 3 {
        is_accepted(&alter(&valid.to_vec(), |bytes| {
            bytes[start..start + 4].fill(0xff)
        }));
    }
    let with_byte = |index: usize| decode(&alter(&valid.to_vec(), |bytes| bytes[index] = 4)).err();
    assert!(matches!(with_byte(0), Some(DecodeError::WrongMagic { .. })));
    assert!(matches!(
        with_byte(4),
        Some(DecodeError::UnsupportedVersion { version: 4, .. })
    ));

    let accepted_count = generate_mutants(valid, MUTATION_COUNT)
        .filter(|bytes| bytes != valid && is_accepted(bytes))
        .count();
    assert!(
        (100..MUTATION_COUNT - 100).contains(&accepted_count),
        "{accepted_count} accepted"
    );
}

fn fuzz_document<T: Document>(document: &T) {
    fuzz_decoder(&document.to_bytes(), T::from_bytes, T::to_bytes);
}

#[test]
fn submission_documents_decode_strictly() {
    let entry = ABORTED.members.entries()[0];
    fuzz_document(&FIXTURE.announce(&ROUND));
    fuzz_document(&entry.credential);
    fuzz_document(&entry);
    fuzz_document(&FIXTURE.assign_model(ROUND.number(), ROUND.model_digest()));
    fuzz_document(&FIXTURE.sign_receipt(RoundNumber::FIRST, &entry));
}

#[test]
fn result_documents_decode_strictly() {
    let device_id = PUBLISHED.members.entries()[0].device_id();
    fuzz_document(&FIXTURE.certify(ABORTED.outcome));
    fuzz_document(&FIXTURE.certify(PUBLISHED.outcome));
    fuzz_document(&ABORTED.members);
    fuzz_document(&PUBLISHED.members.prove_inclusion(device_id).unwrap());
}

#[test]
fn chain_documents_decode_strictly() {
    let recovered = FIXTURE.grow(None).recover(None, 1);
    fuzz_document(&recovered.trust.task.to_chain());
    fuzz_document(&crate::rows::prove_fraud(&FIXTURE));
    let version = FIXTURE.define_task(1, "de", |spec| spec.arm = "trial:0-0.5".parse().ok());
    fuzz_document(&onesum_protocol::catalogue::TaskVersions(vec![version]));
    fuzz_document(&Witness {
        epochs: ROUND.task().to_chain(),
        outcome: Some(FIXTURE.certify(ABORTED.outcome)),
        descriptor: Some(FIXTURE.certify(*ROUND.descriptor())),
    });
}

#[test]
fn a_sum_of_an_earlier_version_decodes_strictly() {
    for values in [
        [1, -2, 3, -4, 5, -6, 70],
        [i64::MIN; DIMENSION],
        [1 << 46; DIMENSION],
    ] {
        fuzz_decoder(
            &encode_sum(&values),
            |bytes| decode_sum(bytes, DIMENSION),
            |sum| encode_sum(sum),
        );
    }
}

#[test]
fn a_mutated_result_is_rejected_even_when_its_digest_is_certified() {
    assert_mutants_fail(&FIXTURE, PUBLISHED.outcome, &PUBLISHED.result);
}

/// Certifies the digest of each mutant of the result file `valid`, which must then fail.
pub fn assert_mutants_fail(fixture: &Fixture, mut outcome: Outcome, valid: &[u8]) {
    for bytes in generate_mutants(valid, 500).chain([valid.to_vec()]) {
        if let Verdict::Published { sum_digest, .. } = &mut outcome.verdict {
            *sum_digest = Digest::hash_bytes(&bytes);
        }
        let verdict = verify_outcome(fixture, outcome).verify_sum(&bytes);
        assert_eq!(verdict.is_ok(), bytes == valid);
    }
}

#[test]
fn a_key_file_decodes_strictly() {
    let valid = FIXTURE.receipt_key.to_file_bytes();
    fuzz_decoder(&valid, SigningKey::from_file_bytes, |key| {
        key.to_file_bytes().to_vec()
    });
}

#[test]
fn a_base64_header_decodes_strictly() {
    let valid = api::encode_base64(&ABORTED.members.entries()[0]);
    for text in generate_mutants(valid.as_bytes(), MUTATION_COUNT) {
        if let Ok(entry) = api::decode_base64::<Entry>(&text) {
            assert_eq!(api::encode_base64(&entry).as_bytes(), text);
        }
    }
}

#[test]
fn a_mutated_trust_file_never_panics() {
    let valid = FIXTURE.trust.to_toml();
    for bytes in generate_mutants(valid.as_bytes(), MUTATION_COUNT) {
        if let Ok(trust) = Trust::from_toml(&String::from_utf8_lossy(&bytes)) {
            assert_eq!(Trust::from_toml(&trust.to_toml()), Ok(trust));
        }
    }
}

#[test]
fn an_inclusion_proof_binds_its_index_and_path() {
    let device_id = PUBLISHED.members.entries()[777].device_id();
    let proof = PUBLISHED.members.prove_inclusion(device_id).unwrap();
    let valid = proof.to_bytes();
    let mutants = generate_mutants(&valid, MUTATION_COUNT);
    for mutant in mutants.filter_map(|bytes| InclusionProof::from_bytes(&bytes).ok()) {
        assert_eq!(
            mutant.is_valid_for(PUBLISHED.outcome.members),
            mutant == proof
        );
    }
    for index in (0..1100).chain([777 + 1024, u32::MAX]) {
        let moved = alter(&proof, |proof| proof.index = index);
        assert_eq!(moved.is_valid_for(PUBLISHED.outcome.members), index == 777);
    }
}
