//! Bytes that version 1 wrote, under their own trust file and under a migrated one.

use std::fs;
use std::sync::LazyLock;

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;
use rand::prelude::*;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::announcements::AnnouncementInput;
use crate::case::{Case, Hex, Step, alter, assert_cases};
use crate::entries::EntryInput;
use crate::results::ResultInput;
use crate::scenario::{DIMENSION, FIXTURE, ROUND};

pub const MEMBERS: &[u8] = include_bytes!("../../../../test-vectors/v1/protocol-members.bin");

/// The task of the version 1 vectors, migrated after its round 2.
pub static MIGRATED: LazyLock<Fixture> = LazyLock::new(|| migrate_task(&load_trust().task, 3));

fn read_vector<T: DeserializeOwned>(pointer: &str) -> T {
    let text = include_str!("../../../../test-vectors/v1/protocol.json");
    let vectors: Value = serde_json::from_str(text).unwrap();
    T::deserialize(vectors.pointer(pointer).unwrap()).unwrap()
}

fn read_document<T: Document>(pointer: &str) -> T {
    read_vector::<Hex>(pointer).decode().unwrap()
}

fn load_trust() -> Trust {
    Trust::from_toml(&read_vector::<String>("/trust")).unwrap()
}

/// Also raises the floor and adds a norm bound, neither of which may affect earlier rounds.
fn migrate_task(task: &Task, first_round: u64) -> Fixture {
    Fixture::with_parameters(|parameters| {
        *parameters = TaskParameters {
            min_member_count: 2000,
            norm_bound: Some(100),
            first_round: RoundNumber(first_round),
            ..task.parameters().clone()
        }
    })
}

/// Outcomes on both sides of the `first_round` of [`MIGRATED`].
pub fn build_cases() -> Vec<Case<ResultInput>> {
    let last = read_document::<Certificate<Outcome>>("/published/outcome").statement;
    let round = MIGRATED.derive_round(RoundNumber(3));
    let first = MIGRATED.build_aborted_outcome(&round, last.digest(), &MemberList::default());
    let follow = |outcome| ResultInput {
        previous_outcome: Some(read_vector("/published/outcome")),
        ..ResultInput::certify(outcome)
    };
    let restarted = alter(&first, |outcome| {
        outcome.previous_digest = Digest::default()
    });
    let mut cases = vec![
        Case::accept("chain across first_round", follow(first)),
        Case::reject(
            "chain restarted at first_round",
            Step::Chain,
            follow(restarted),
        ),
    ];
    for task in [&last, &first] {
        for version in [Version::V1, Version::V2] {
            for round in [last.round(), first.round()] {
                let descriptor = Descriptor {
                    round,
                    ..task.descriptor
                };
                cases.push(Case {
                    name: format!(
                        "{version:?} outcome of the {:?} task in round {round}",
                        task.version
                    ),
                    failing_step: ((version, round) != (task.version, task.round()))
                        .then_some(Step::Certificate),
                    input: ResultInput::certify(Outcome {
                        version,
                        descriptor,
                        ..first
                    }),
                });
            }
        }
    }
    cases
}

#[test]
fn each_version_is_valid_only_on_its_side_of_first_round() {
    assert_cases(&build_cases(), &MIGRATED.trust);
    for (own_round, other_round) in [(2, 3), (3, 2)] {
        let descriptor = *MIGRATED.derive_round(RoundNumber(own_round)).descriptor();
        let find_error = |descriptor| {
            MIGRATED
                .certify(descriptor)
                .verify(&MIGRATED.trust.task)
                .err()
        };
        assert_eq!(find_error(descriptor), None);
        assert_eq!(
            find_error(Descriptor {
                round: RoundNumber(other_round),
                ..descriptor
            }),
            Some(CertificateError::WrongTask)
        );
    }
}

#[test]
fn each_stored_case_fails_at_its_step() {
    // The cases name rounds up to 3, all of which must precede first_round.
    let original = load_trust();
    for trust in [&original, &migrate_task(&original.task, 4).trust] {
        assert_cases::<AnnouncementInput>(&read_vector::<Vec<_>>("/announcements"), trust);
        assert_cases::<EntryInput>(&read_vector::<Vec<_>>("/entries"), trust);
        assert_cases::<ResultInput>(&read_vector::<Vec<_>>("/results"), trust);
    }
}

#[test]
fn stored_documents_keep_their_bytes_and_digests() {
    fn assert_unchanged<T: Statement>(pointer: &str)
    where
        Certificate<T>: Document,
    {
        let (Hex(bytes), certificate) = (
            read_vector(pointer),
            read_document::<Certificate<T>>(pointer),
        );
        assert_eq!(certificate.to_bytes(), bytes);
        assert_eq!(
            certificate.statement.digest(),
            read_vector(&format!("{pointer}_digest"))
        );
        let v1::Unversioned::<Certificate<T>>(nested) = borsh::from_slice(&bytes[5..]).unwrap();
        assert_eq!(nested.to_bytes(), bytes);
    }
    assert_unchanged::<Release>("/published/release");
    assert_unchanged::<Outcome>("/published/outcome");
    assert_eq!(load_trust().to_toml(), read_vector::<String>("/trust"));
}

#[test]
fn a_field_that_the_votes_do_not_cover_is_rejected() {
    let mut certificate: Certificate<Outcome> = read_document("/published/outcome");
    certificate.statement.model_digest = ROUND.model_digest();
    assert!(certificate.verify(&MIGRATED.trust.task).is_err());
}

#[test]
fn a_stored_bundle_and_receipt_verify() {
    let directory = tempfile::tempdir().unwrap();
    onesum_testing::extract_fixture("v1/local", directory.path());
    let read_file = |name| fs::read(directory.path().join(name)).unwrap();
    let original =
        Trust::from_toml(str::from_utf8(&read_file("task/trust.toml")).unwrap()).unwrap();
    let migrated = Trust {
        receipt_keys: original.receipt_keys.clone(),
        ..migrate_task(&original.task, 3).trust
    };
    for trust in [original, migrated] {
        let certificate = Document::from_bytes(&read_file("bundle/outcome.bin")).unwrap();
        let outcome = VerifiedOutcome::new(certificate, &trust.task, RoundNumber::FIRST).unwrap();
        let values = [1011, -499_480, 2_149_630_631_177, -2_149_631_131_608];
        assert_eq!(
            outcome
                .verify_sum(&join_result(&values, &[]))
                .unwrap()
                .values(),
            values
        );
        let members = outcome
            .audit_members(&read_file("bundle/members.bin"))
            .unwrap();
        let receipt = Receipt::from_bytes(&read_file("receipts/1-0.receipt")).unwrap();
        assert_eq!(
            outcome.verify_listed(receipt.verify_receipt(&trust).unwrap(), &members),
            Ok(())
        );
    }
}

#[test]
fn a_submission_requires_migration() {
    let round = MIGRATED.derive_round(RoundNumber(2));
    let error = prepare_submission(
        &round,
        &FIXTURE.derive_device(0),
        &[0; DIMENSION],
        &mut StdRng::seed_from_u64(1),
    )
    .unwrap_err();
    assert!(error.to_string().contains("`onesum migrate`"), "{error}");
    assert_eq!(load_trust().build_base_path(), Err(MigrationRequired));
}

#[test]
fn trust_file_refuses_a_version_2_list_even_if_it_is_empty() {
    let text: String = read_vector("/trust");
    for field in ["owner_keys", "trainer_keys"] {
        assert_eq!(
            Trust::from_toml(&format!("{field} = []\n{text}")).err(),
            Some(TrustError::UnexpectedField(field))
        );
    }
}
