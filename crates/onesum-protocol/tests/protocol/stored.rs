//! Bytes that versions 1 and 2 wrote, under their own trust files and after each migration.

use std::fs;

use onesum_protocol::testing::{Fault, Fixture};
use onesum_protocol::*;
use rand::prelude::*;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::case::{Case, Hex, assert_cases};
use crate::chain_cases::ChainInput;
use crate::entries::EntryInput;
use crate::epoch_vectors::{ConfirmationInput, EpochResultInput, WitnessInput};
use crate::fuzzing::assert_mutants_fail;
use crate::results::ResultInput;
use crate::scenario::{DIMENSION, FIXTURE, ROUND, build_list, list_selected, verify_outcome};
use crate::vectors::locate_file;

/// A JSON file of an earlier version's vectors.
struct StoredVectors {
    directory: &'static str,
    content: Value,
}

impl StoredVectors {
    fn load(directory: &'static str, name: &str) -> Self {
        let bytes = fs::read(locate_file(directory).join(name)).unwrap();
        Self {
            directory,
            content: serde_json::from_slice(&bytes).unwrap(),
        }
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(locate_file(self.directory).join(name)).unwrap()
    }

    fn read_field<T: DeserializeOwned>(&self, pointer: &str) -> T {
        T::deserialize(self.content.pointer(pointer).unwrap()).unwrap()
    }

    fn read_document<T: Document>(&self, pointer: &str) -> T {
        self.read_field::<Hex>(pointer).decode().unwrap()
    }

    fn read_trust(&self, pointer: &str) -> Trust {
        Trust::from_toml(&self.read_field::<String>(pointer)).unwrap()
    }

    /// Reads a list of cases, and inlines the files that they name.
    fn read_cases<T: DeserializeOwned>(&self, pointer: &str) -> Vec<Case<T>> {
        let convert = |mut case: Value| {
            if case["members"] == "protocol-members.bin" {
                case["members"] = hex::encode(self.read_file("protocol-members.bin")).into();
            }
            if let Some(sum) = case["sum"].as_str() {
                case["result"] = format!("{sum}{}", self.edit_opening(&case["opening"])).into();
            }
            // Those two checks protected the replicas of these versions, and no result depends on them.
            if ["encapsulation", "commitment"]
                .map(Value::from)
                .contains(&case["failing_step"])
            {
                case["failing_step"] = Value::Null;
            }
            serde_json::from_value(case).unwrap()
        };
        self.read_field::<Vec<Value>>(pointer)
            .into_iter()
            .map(convert)
            .collect()
    }

    /// Returns the opening document in hexadecimal, with the range of `edit` replaced.
    fn edit_opening(&self, edit: &Value) -> String {
        let Some(replacement) = edit["replacement"].as_str() else {
            return String::new();
        };
        let [start, end] = ["start", "end"].map(|field| 2 * edit[field].as_u64().unwrap() as usize);
        let mut opening = hex::encode(self.read_file("protocol-opening.bin"));
        opening.replace_range(start..end, replacement);
        opening
    }
}

fn load_vectors(directory: &'static str) -> StoredVectors {
    StoredVectors::load(directory, "protocol.json")
}

/// Returns the version 2 deployment that continues the version 1 `task`, without a genesis. It also raises
/// the floor and adds a norm bound, neither of which may affect earlier rounds.
fn upgrade_task(task: &Task, first_round: u64) -> Fixture {
    Fixture::with_legacy_parameters(|parameters| {
        *parameters = TaskParameters {
            min_member_count: 2000,
            norm_bound: Some(100),
            first_round: RoundNumber(first_round),
            ..task.parameters().clone()
        }
    })
}

/// Lists `original`, and what each later release makes of it from round 4 on.
fn list_later_trusts(original: Trust) -> Vec<Trust> {
    let upgraded = match original.task.version() {
        Version::V1 => upgrade_task(&original.task, 4),
        _ => FIXTURE.with_trust(original.clone()),
    };
    let migrated = upgraded.migrate(None, RoundNumber(4));
    let recovered = migrated.grow(None).recover(None, 1);
    vec![original, upgraded.trust, migrated.trust, recovered.trust]
}

#[test]
fn each_stored_case_fails_at_its_step() {
    for vectors in ["v1", "v2"].map(load_vectors) {
        let legacy::Descriptor(descriptor) =
            borsh::from_slice(&vectors.read_field::<Hex>("/round/descriptor").0).unwrap();
        let results = vectors.read_cases::<ResultInput>("/results");
        for trust in list_later_trusts(vectors.read_trust("/trust")) {
            assert_cases(&results, &trust);
            let round = Round::from_trusted_descriptor(trust.task, descriptor)
                .with_model(ROUND.model_digest());
            for case in vectors.read_cases::<EntryInput>("/entries") {
                assert_eq!(
                    case.input.check_for_round(&round).err(),
                    case.failing_step,
                    "case: {}",
                    case.name
                );
            }
        }
    }
}

#[test]
fn each_version_is_valid_only_on_its_side_of_first_round() {
    let vectors = load_vectors("v2");
    let upgraded = FIXTURE.with_trust(vectors.read_trust("/migrated_trust"));
    let migrated = upgraded.migrate(None, RoundNumber(4));
    for fixture in [&upgraded, &migrated] {
        assert_cases::<ResultInput>(&vectors.read_cases("/migrated_results"), &fixture.trust);
    }
    for (own_round, other_round) in [2, 3, 4]
        .into_iter()
        .flat_map(|own| [(own, 2), (own, 3), (own, 4)])
    {
        let descriptor = Descriptor {
            round: RoundNumber(other_round),
            ..*migrated.derive_round(RoundNumber(own_round)).descriptor()
        };
        let is_valid = migrated
            .certify(descriptor)
            .verify(&migrated.trust.task)
            .is_ok();
        assert_eq!(
            is_valid,
            own_round == other_round,
            "round {own_round} as {other_round}"
        );
    }
}

#[test]
fn each_stored_case_of_an_epoch_fails_at_its_step() {
    let (trust, vectors) = (
        load_vectors("v2").read_trust("/trust"),
        StoredVectors::load("v2", "epochs.json"),
    );
    assert_cases::<ChainInput>(&vectors.read_cases("/chains"), &trust);
    assert_cases::<EpochResultInput>(&vectors.read_cases("/results"), &trust);
    assert_cases::<WitnessInput>(&vectors.read_cases("/witnesses"), &trust);
    // A confirmation is never stored, and that of an earlier release names no task.
    let mut confirmations: Vec<Case<ConfirmationInput>> = vectors.read_cases("/confirmations");
    (confirmations.iter_mut()).for_each(|case| case.failing_step = Some(crate::case::Step::Decode));
    assert_cases(&confirmations, &trust);
}

#[test]
fn stored_documents_keep_their_bytes_and_digests() {
    fn assert_unchanged<T: Document>(bytes: Vec<u8>) {
        assert!(
            T::from_bytes(&bytes).unwrap().to_bytes() == bytes,
            "{}",
            T::NAME
        );
    }
    for vectors in ["v1", "v2"].map(load_vectors) {
        let read_bytes = |pointer| vectors.read_field::<Hex>(pointer).0;
        assert_unchanged::<Certificate<Outcome>>(read_bytes("/published/outcome"));
        assert_unchanged::<Entry>(read_bytes("/submission/entry"));
        assert_unchanged::<Receipt>(read_bytes("/submission/receipt"));
        assert_unchanged::<MemberList>(vectors.read_file("protocol-members.bin"));
        let certificate: Certificate<Outcome> = vectors.read_document("/published/outcome");
        assert_eq!(
            certificate.statement.digest(),
            vectors.read_field("/published/outcome_digest")
        );
        assert_eq!(
            vectors.read_trust("/trust").to_toml(),
            vectors.read_field::<String>("/trust")
        );

        let bytes = read_bytes("/published/release");
        let (release, votes): (legacy::Release, [Vote; 3]) =
            borsh::from_slice(&bytes[4..]).unwrap();
        assert_eq!(release.members, certificate.statement.members);
        assert_eq!(borsh::to_vec(&(release, votes)).unwrap(), bytes[4..]);
    }
    let Hex(bytes) = load_vectors("v1").read_field("/published/outcome");
    let v1::Unversioned::<Certificate<Outcome>>(nested) = borsh::from_slice(&bytes[5..]).unwrap();
    assert_eq!(nested.to_bytes(), bytes);
}

#[test]
fn a_field_that_the_votes_do_not_cover_is_rejected() {
    let vectors = load_vectors("v1");
    let mut certificate: Certificate<Outcome> = vectors.read_document("/published/outcome");
    certificate.statement.model_digest = ROUND.model_digest();
    let task = upgrade_task(&vectors.read_trust("/trust").task, 3)
        .trust
        .task;
    assert_eq!(certificate.verify(&task), Err(CertificateError::WrongTask));
}

#[test]
fn a_version_2_result_has_no_rows_and_no_valid_mutant() {
    let vectors = load_vectors("v2");
    let fixture = FIXTURE.with_trust(vectors.read_trust("/trust"));
    let outcome = vectors
        .read_document::<Certificate<Outcome>>("/published/outcome")
        .statement;
    let values: Vec<i64> = vectors.read_field("/published/values");
    let result = join_result(&values, &vectors.read_file("protocol-opening.bin"));
    assert_mutants_fail(&fixture, outcome, &result);
    let outcome = verify_outcome(&fixture, outcome);
    assert_eq!(outcome.verify_sum(&result).unwrap().values(), values);
    assert_eq!(
        (outcome.locate_index(), outcome.verify_index(&result).err()),
        (None, Some(VerificationError::NoRows))
    );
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
        ..upgrade_task(&original.task, 3).trust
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
    let round = Fixture::with_legacy_parameters(|_| ()).derive_round(RoundNumber(2));
    let error = prepare_submission(
        &round,
        &FIXTURE.derive_device(0),
        &[0; DIMENSION],
        &mut StdRng::seed_from_u64(1),
    )
    .unwrap_err();
    assert!(error.to_string().contains("`onesum migrate`"), "{error}");
    assert_eq!(
        load_vectors("v1").read_trust("/trust").build_base_path(),
        Err(MigrationRequired)
    );
}

#[test]
fn trust_file_refuses_a_version_2_list_even_if_it_is_empty() {
    let text: String = load_vectors("v1").read_field("/trust");
    for field in ["owner_keys", "trainer_keys"] {
        assert_eq!(
            Trust::from_toml(&format!("{field} = []\n{text}")).err(),
            Some(TrustError::UnexpectedField(field))
        );
    }
}

/// Its version 2 layout had no room for hostile members, whose values could wrap a slot of the sum.
#[test]
fn a_migrated_task_without_a_norm_bound_cannot_be_wrapped() {
    let earlier = FIXTURE.with_trust(load_vectors("v2").read_trust("/trust"));
    let fixture = earlier.migrate(None, RoundNumber(4));
    let round = fixture.derive_round(RoundNumber(4));
    assert_eq!(round.task().parameters().norm_bound, None);
    assert_eq!(round.task().layout(), ROUND.task().layout());

    let mut device_indexes = list_selected(&round).take(1000);
    let (device_index, update) = (device_indexes.next().unwrap(), [i32::MAX; DIMENSION]);
    let oversized = fixture.prepare_faulty(&round, device_index, &update, Fault::OversizedNorm);
    let view = fixture.parse_prefix(&round, &oversized).to_view(0);
    assert_eq!(
        fixture.sign_batch(&round, 0, &[view], true).rejections,
        [(0, UploadRejection::Proof)]
    );

    let submission = fixture.prepare(&round, device_index, &update);
    let cheap_entries = device_indexes.map(|index| fixture.sign_cheap_entry(&round, index));
    let members = build_list(cheap_entries.chain([submission.entry]));
    let (outcome, result) = fixture.publish_sum(&round, Digest::default(), &members, &[submission]);
    for width in 32..62 {
        let (outcome, result) =
            fixture.forge_result(&outcome, &result, |values| values[0] -= 1 << width);
        let verdict = verify_outcome(&fixture, outcome).verify_sum(&result);
        assert!(
            matches!(verdict, Err(VerificationError::Fraud(_))),
            "{width} bits: {verdict:?}"
        );
    }
}
