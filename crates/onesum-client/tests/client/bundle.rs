//! Bundles on disk, and every way of altering one.

use std::fs;
use std::path::PathBuf;

use onesum_client::{Bundle, BundleError, ClientError, RoundResult, Wait, npy};
use onesum_protocol::testing::{Fixture, generate_mutants};
use onesum_protocol::{
    Digest, Document, Linked, MemberList, Outcome, RoundNumber, Signed, SigningKey, SumBinding,
    Verdict, Vote,
};
use tempfile::TempDir;

use crate::mock::{FinishedRound, Mock, PUBLISHED_DIMENSION, get_published_round};

struct Scenario {
    fixture: Fixture,
    parent: TempDir,
}

impl Scenario {
    fn new() -> Self {
        let scenario = Self {
            fixture: Fixture::new(PUBLISHED_DIMENSION),
            parent: TempDir::new().unwrap(),
        };
        scenario.write(get_published_round()).unwrap();
        scenario
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.parent.path().join("results/bundle").join(name)
    }

    fn write(&self, round: &FinishedRound) -> Result<(), ClientError> {
        let bundle = Bundle {
            commitments: None,
            round: round.outcome.round(),
            files: round.to_files(&self.fixture),
        };
        bundle.write(&self.get_path(""), &self.fixture.trust.task)
    }

    fn audit(&self) -> Result<RoundResult, ClientError> {
        let receipt = get_published_round().sign_member_receipt(&self.fixture);
        Bundle::read(&self.get_path(""), &self.fixture.trust.task)?
            .audit(&self.fixture.without_genesis().trust, Some(&receipt))
    }

    fn assert_rejected(&self, expected: &str) {
        let trust = self.fixture.without_genesis().trust;
        let result = Bundle::read(&self.get_path(""), &trust.task)
            .and_then(|bundle| bundle.audit(&trust, None));
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

/// An edit after which the outcome's digests are consistent again, and the error if a quorum of
/// replicas were to certify it.
type Alteration = (fn(&mut FinishedRound), &'static str);

const ALTERATIONS: [Alteration; 8] = [
    (|round| round.sum[39] += 1, "a wrong row"),
    (|round| round.sum.swap(0, 1), "a wrong row"),
    (|round| round.sum[0] = 1 << 60, "a wrong row"),
    (
        |round| edit_members(round, |entries| entries.truncate(999)),
        "999 members",
    ),
    (
        |round| {
            edit_members(round, |entries| {
                entries[3].header_digest = entries[4].header_digest
            })
        },
        "entry 3 is invalid",
    ),
    (
        |round| edit_members(round, |entries| entries[9].signature.0[5] ^= 1),
        "entry 9 is invalid",
    ),
    (
        |round| {
            if let Verdict::Published {
                binding: SumBinding::V3 {
                    row_sums_digest, ..
                },
                ..
            } = &mut round.outcome.verdict
            {
                row_sums_digest.0[0] ^= 1;
            }
        },
        "differs from the certified sum",
    ),
    (
        |round| round.outcome.descriptor.round = RoundNumber(3),
        "expected round 2",
    ),
];

fn edit_members(round: &mut FinishedRound, edit: fn(&mut Vec<onesum_protocol::Entry>)) {
    let mut entries = round.members.entries().to_vec();
    edit(&mut entries);
    round.members = MemberList::default();
    entries
        .into_iter()
        .for_each(|entry| round.members.push(entry).unwrap());
}

fn apply_alteration(alter: fn(&mut FinishedRound)) -> FinishedRound {
    let mut round = get_published_round().clone();
    alter(&mut round);
    round.outcome.members = round.members.to_set();
    round.outcome.list_digest = Digest::hash_bytes(&round.members.to_bytes());
    if round.sum != get_published_round().sum {
        let replace_values = |values: &mut [i64]| values.copy_from_slice(&round.sum);
        (round.outcome, round.result) = Fixture::new(PUBLISHED_DIMENSION).forge_result(
            &round.outcome,
            &round.result,
            replace_values,
        );
    }
    round
}

#[test]
fn a_bundle_round_trips() {
    let scenario = Scenario::new();
    assert_eq!(
        scenario.audit().unwrap().sum.unwrap().values(),
        get_published_round().sum
    );
    assert_eq!(
        npy::read_sum(&scenario.get_path("sum.npy"), 40).unwrap(),
        get_published_round().sum
    );
}

#[test]
fn every_alteration_is_rejected_whoever_signs_it() {
    let scenario = Scenario::new();
    let fixture = &scenario.fixture;
    for (alter, expected) in ALTERATIONS {
        let round = apply_alteration(alter);
        scenario.write(&round).unwrap();
        scenario.assert_rejected(expected);

        let mut certificate = fixture.certify(get_published_round().outcome);
        let write_certificate = |bytes| fs::write(scenario.get_path("outcome.bin"), bytes).unwrap();
        write_certificate(certificate.to_bytes());
        if round.outcome.to_release() == get_published_round().outcome.to_release()
            || round.members.to_set() != certificate.statement.members
        {
            scenario.assert_rejected("differs from the certified");
        }
        certificate.statement = round.outcome;
        write_certificate(certificate.to_bytes());
        scenario.assert_rejected("the signature of index 0 is invalid");
        let linked = Linked::new(certificate.link_digest, &round.outcome);
        certificate.votes = [0, 1, 2]
            .map(|index| Vote::sign(&linked, index, &fixture.receipt_key))
            .into();
        write_certificate(certificate.to_bytes());
        scenario.assert_rejected("the signature of index 0 is invalid");
        certificate.votes = vec![Vote::sign(&linked, 0, &fixture.voting_keys[0]); 3];
        write_certificate(certificate.to_bytes());
        scenario.assert_rejected("ascending");
    }
}

#[test]
fn a_damaged_or_missing_file_is_rejected() {
    let scenario = Scenario::new();
    for name in [
        "bundle.json",
        "outcome.bin",
        "previous-outcome.bin",
        "members.bin",
        "sum.npy",
        "result.bin",
        "epochs.bin",
    ] {
        let path = scenario.get_path(name);
        let original = fs::read(&path).unwrap();
        let step = if name.contains("outcome") {
            1
        } else {
            original.len().div_ceil(40)
        };
        for index in (0..original.len()).step_by(step) {
            let mut damaged = original.clone();
            damaged[index] ^= 1;
            fs::write(&path, damaged).unwrap();
            assert!(scenario.audit().is_err(), "byte {index} of {name}");
        }
        for damaged in [
            &original[..original.len() - 2],
            &[&original[..], b"0"].concat(),
        ] {
            fs::write(&path, damaged).unwrap();
            assert!(scenario.audit().is_err(), "the length of {name}");
        }
        fs::remove_file(&path).unwrap();
        assert!(scenario.audit().is_err(), "no {name}");
        fs::write(&path, original).unwrap();
    }
    scenario.audit().unwrap();
}

#[test]
fn an_aborted_round_replaces_an_older_bundle_and_admits_no_sum() {
    let scenario = Scenario::new();
    let (trust, outcome): (_, Outcome) = (&scenario.fixture.trust, get_published_round().previous);
    let files = onesum_client::ResultFiles {
        outcome: scenario.fixture.certify(outcome).to_bytes().into(),
        members: Some(MemberList::default().to_bytes().into()),
        ..Default::default()
    };
    Bundle {
        commitments: None,
        round: outcome.round(),
        files,
    }
    .write(&scenario.get_path(""), &trust.task)
    .unwrap();
    let audit = || Bundle::read(&scenario.get_path(""), &trust.task)?.audit(trust, None);
    assert!(audit().unwrap().sum.is_none());
    assert_eq!(fs::read_dir(scenario.get_path("..")).unwrap().count(), 1);

    fs::write(
        scenario.get_path("sum.npy"),
        npy::encode_sum(&get_published_round().sum),
    )
    .unwrap();
    assert!(matches!(
        audit(),
        Err(ClientError::MissingFile("result.bin"))
    ));
    fs::write(
        scenario.get_path("result.bin"),
        &get_published_round().result,
    )
    .unwrap();
    assert!(audit().unwrap_err().to_string().contains("aborted"));
}

#[test]
fn values_that_differ_from_the_certified_result_are_rejected() {
    let (scenario, mut values) = (Scenario::new(), get_published_round().sum.clone());
    values[39] += 1;
    fs::write(scenario.get_path("sum.npy"), npy::encode_sum(&values)).unwrap();
    assert!(matches!(
        scenario.audit(),
        Err(ClientError::Bundle(BundleError::SumMismatch))
    ));
}

#[test]
fn a_directory_with_other_files_is_never_replaced() {
    let scenario = Scenario::new();
    fs::write(scenario.get_path("notes.txt"), "keep").unwrap();
    assert!(matches!(
        scenario.write(get_published_round()),
        Err(ClientError::Bundle(BundleError::Occupied(_)))
    ));
    assert!(matches!(
        Bundle::check_destination(&scenario.get_path("notes.txt")),
        Err(ClientError::Bundle(BundleError::Occupied(_)))
    ));
    assert_eq!(fs::read(scenario.get_path("notes.txt")).unwrap(), b"keep");
}

#[test]
fn a_mutated_file_is_refused_or_gives_the_same_result() {
    let scenario = Scenario::new();
    let read_files = || {
        let bundle = Bundle::read(&scenario.get_path(""), &scenario.fixture.trust.task).ok()?;
        let files = bundle.files.clone();
        Some((
            bundle,
            (files.epochs, files.outcome, files.sum, files.members),
        ))
    };
    let (_, expected) = read_files().unwrap();
    for name in [
        "bundle.json",
        "outcome.bin",
        "members.bin",
        "sum.npy",
        "result.bin",
        "epochs.bin",
    ] {
        let path = scenario.get_path(name);
        let original = fs::read(&path).unwrap();
        for bytes in generate_mutants(&original, 200) {
            fs::write(&path, bytes).unwrap();
            if let Some((bundle, _)) = read_files().filter(|(_, files)| *files != expected) {
                assert!(
                    bundle
                        .audit(&scenario.fixture.without_genesis().trust, None)
                        .is_err(),
                    "{name}"
                );
            }
        }
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn a_path_through_a_missing_directory_replaces_no_other_files() {
    let (scenario, round) = (Scenario::new(), get_published_round());
    fs::write(scenario.get_path("notes.txt"), "keep").unwrap();
    let bundle = Bundle {
        commitments: None,
        round: round.outcome.round(),
        files: round.to_files(&scenario.fixture),
    };
    let directory = scenario.parent.path().join("missing/../results/bundle");
    assert!(matches!(
        bundle.write(&directory, &scenario.fixture.trust.task),
        Err(ClientError::Bundle(BundleError::Occupied(_)))
    ));
    assert_eq!(fs::read(scenario.get_path("notes.txt")).unwrap(), b"keep");
}

#[test]
fn files_that_only_have_a_bundle_s_names_are_never_replaced() {
    let manifest = r#"{"version": 3, "round": 2}"#;
    for files in [
        &[("bundle.json", r#"{"name": "another program"}"#)][..],
        &[("bundle.json", manifest), ("sum.npy", "keep")],
        &[("bundle.json", "keep"), ("outcome.bin", "keep")],
        &[("bundle.json", manifest), ("outcome.bin", "keep")],
    ] {
        let scenario = Scenario::new();
        fs::remove_dir_all(scenario.get_path("")).unwrap();
        fs::create_dir(scenario.get_path("")).unwrap();
        for (name, text) in files {
            fs::write(scenario.get_path(name), text).unwrap();
        }
        let result = scenario.write(get_published_round());
        assert!(
            matches!(result, Err(ClientError::Bundle(BundleError::Occupied(_)))),
            "{files:?}"
        );
    }

    let scenario = Scenario::new();
    fs::create_dir(scenario.get_path("opening.bin")).unwrap();
    fs::write(scenario.get_path("opening.bin/notes.txt"), "keep").unwrap();
    scenario.write(get_published_round()).unwrap_err();
    assert!(scenario.get_path("opening.bin/notes.txt").exists());
}

#[tokio::test(start_paused = true)]
async fn a_bundle_of_an_ended_epoch_has_the_policy_with_the_rotated_receipt_key() {
    let (first, rotated_key) = (Mock::new(PUBLISHED_DIMENSION), SigningKey::generate());
    first.publish_results();
    let recovered = first.append_link(2, |last| {
        (first.fixture)
            .set_policy(|policy| policy.add_receipt_key(rotated_key.public_key()))
            .recover(last, 1)
            .set_policy(|policy| policy.add_receipt_key(rotated_key.public_key()))
    });
    let statement = (get_published_round().sign_member_receipt(&first.fixture)).statement;
    let (receipt, client) = (
        Signed::sign(statement, &rotated_key),
        recovered.build_new_client(),
    );
    let audit = client.audit_round(statement.round, Some(&receipt), Wait::NonBlocking);
    let (_, bundle) = audit.await.unwrap();
    let result = bundle.audit(&first.get_trust_file(), Some(&receipt));
    assert!(result.unwrap().is_receipt_included);
}
