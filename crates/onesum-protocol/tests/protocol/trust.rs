//! The trust file and the task parameters.

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

use crate::case::alter;
use crate::scenario::FIXTURE;

#[test]
fn optional_fields_round_trip() {
    let mut trust =
        Fixture::with_parameters(|parameters| parameters.schema_digest = Some(Digest([7; 32])))
            .without_genesis()
            .trust;
    trust.tls_authority = Some("first line\nsecond line\n".into());
    assert_eq!(Trust::from_toml(&trust.to_toml()), Ok(trust));
}

#[test]
fn six_replicas_and_each_value_type_round_trip_with_their_own_spec() {
    let (level, scalar_count, scalar_bound) = (2, 3, 1000);
    let spec_digests = [
        ValueType::Integers,
        ValueType::Floats {
            level,
            scalar_count,
            scalar_bound,
        },
        ValueType::NoisyFloats {
            level,
            squared_radius: 400,
            scalar_count,
            scalar_bound,
        },
    ]
    .map(|value_type| {
        let trust = Fixture::without_links(6, |parameters| {
            (parameters.dimension, parameters.value_type) = (100, value_type)
        })
        .trust;
        assert_eq!(Trust::from_toml(&trust.to_toml()).as_ref(), Ok(&trust));
        trust.task.spec_digest()
    });
    assert_eq!(std::collections::BTreeSet::from(spec_digests).len(), 3);
}

#[test]
fn editors_do_not_change_the_meaning() {
    let text = FIXTURE.trust.to_toml();
    let key = FIXTURE.receipt_key.public_key().to_string();
    for variant in [
        format!("\u{feff}{text}"),
        text.replace('\n', "\r\n"),
        text.replace(&key, &key.to_uppercase()),
        format!("# A comment.\n{}", text.trim_end()),
    ] {
        assert_eq!(
            Trust::from_toml(&variant).as_ref(),
            Ok(&FIXTURE.without_genesis().trust)
        );
    }
}

#[test]
fn each_error_names_its_cause() {
    let text = FIXTURE.trust.to_toml();
    let edit = |edit: fn(&mut Trust)| alter(&FIXTURE.trust, edit).to_toml();
    let [first_key, second_key] =
        [0, 1].map(|index| FIXTURE.voting_keys[index].public_key().to_string());
    let enrolment_key = FIXTURE.enrolment_key.public_key().to_string();
    for (variant, expected) in [
        (
            text.replace("version = 3", "version = 4\nnew_field = 0"),
            "format version 4",
        ),
        (
            text.replace("version = 3", "version = 1"),
            "version 1 has no url_key",
        ),
        (
            text.replace("count = 1000", "count = 999"),
            "min_member_count is 999",
        ),
        (
            text.replace("count = 1000", "count = 65536"),
            "min_member_count is 65536",
        ),
        (
            text.replace("first_round = 1", "first_round = 0"),
            "first_round is 0",
        ),
        (text.replace("first_round = 1", ""), "needs both"),
        (
            text.replace("first_round = 1", "first_round = 2"),
            "starts at round 1",
        ),
        (
            text.replace("version = 3", "version = 2"),
            "task.value_type",
        ),
        (
            text.replace("value_type = \"integers\"", ""),
            "task.value_type",
        ),
        (
            text.replace("integers", "doubles"),
            "unknown variant `doubles`",
        ),
        (
            text.replace(&format!("\"{second_key}\","), ""),
            "voting_keys has 3 keys",
        ),
        (
            edit(|trust| trust.platform_keys.truncate(3)),
            "differ in length",
        ),
        (
            text.replace(
                "min_member_count = 1000\nfirst_round = 1\nvalue_type = \"integers\"",
                "",
            ),
            "task.first_round is missing",
        ),
        (format!("{text}norm_bound = 0\n"), "norm_bound"),
        (edit(|trust| trust.url_key = None), "url_key is missing"),
        (
            edit(|trust| trust.trainer_keys.clear()),
            "trainer_keys is missing",
        ),
        (
            edit(|trust| trust.owner_keys[0] = trust.owner_keys[1]),
            "3 distinct keys",
        ),
        (
            edit(|trust| trust.trainer_keys[0] = PublicKey([0; 32])),
            "in trainer_keys is not a strong",
        ),
        (
            format!("min_members = 2\n{text}"),
            "unknown field `min_members`",
        ),
        (
            format!("{text}min_members = 2\n"),
            "unknown field `min_members`",
        ),
        (
            text.replace("max_clients = 65535", "max_clients = 999"),
            "max_clients is 999",
        ),
        (
            text.replace("max_clients = 65535", "max_clients = 500001"),
            "max_clients is 500001",
        ),
        (
            text.replace("selection_ppm = 750000", "selection_ppm = 0"),
            "selection_ppm is 0",
        ),
        (
            text.replace("selection_ppm = 750000", "selection_ppm = 1000001"),
            "selection_ppm is 1000001",
        ),
        (
            text.replace("dimension = 7", "dimension = 0"),
            "dimension is 0",
        ),
        (
            text.replace("value_bits = 32", "value_bits = 33"),
            "value_bits is 33",
        ),
        (
            text.replace(&second_key, &first_key),
            "in voting_keys is repeated",
        ),
        (
            text.replace(&enrolment_key, &first_key),
            "in enrolment_key is repeated",
        ),
        (
            text.replace(&enrolment_key, &"00".repeat(32)),
            "in enrolment_key is repeated or is not a strong",
        ),
        (text.replace(&enrolment_key, &enrolment_key[2..]), "length"),
        (
            edit(|trust| trust.receipt_keys.push(PublicKey([0; 32]))),
            "in receipt_keys is not a strong",
        ),
        (
            edit(|trust| trust.platform_keys[3] = PublicKey([0; 32])),
            "in platform_keys is not a strong",
        ),
        (
            edit(|trust| trust.receipt_keys.clear()),
            "receipt_keys is empty",
        ),
        (
            edit(|trust| trust.measurements.clear()),
            "measurements is empty",
        ),
    ] {
        let message = Trust::from_toml(&variant).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn a_malformed_key_is_reported_with_its_field_and_expected_form() {
    let trust =
        Fixture::with_parameters(|parameters| parameters.schema_digest = Some(Digest([7; 32])))
            .trust;
    let (text, task) = (trust.to_toml(), trust.task.parameters());
    for (field, value) in [
        ("platform_keys", trust.platform_keys[2].to_string()),
        ("measurements", trust.measurements[0].to_string()),
        ("receipt_keys", trust.receipt_keys[0].to_string()),
        ("task.schema_digest", Digest([7; 32]).to_string()),
        ("task.enrolment_key", task.enrolment_key.to_string()),
        ("task.voting_keys", task.voting_keys[1].to_string()),
    ] {
        let non_hexadecimal = format!("'{}'", "g".repeat(64));
        for malformed in ["''", "'abc'", "7", &non_hexadecimal] {
            let variant = text.replace(&format!("\"{value}\""), malformed);
            let message = Trust::from_toml(&variant).unwrap_err().to_string();
            let expected = format!("expected a string of 64 hexadecimal digits in `{field}`");
            assert!(message.ends_with(&expected), "{message}");
        }
    }
}

#[test]
fn a_receipt_by_a_retired_key_stays_valid() {
    let entry = crate::scenario::ABORTED.members.entries()[0];
    let receipt = FIXTURE.sign_receipt(RoundNumber::FIRST, &entry);
    let new_key = SigningKey::from_seed(&[1; 32]).public_key();
    let rotated = alter(&FIXTURE.trust, |trust| {
        trust.receipt_keys.insert(0, new_key)
    });
    assert_eq!(receipt.verify_receipt(&rotated), Ok(&receipt.statement));
    let removed = alter(&FIXTURE.trust, |trust| trust.receipt_keys = vec![new_key]);
    assert!(receipt.verify_receipt(&removed).is_err());
}

#[test]
fn the_url_key_is_in_paths_but_not_in_debug_output() {
    let (url_key, segment) = (FIXTURE.trust.url_key.unwrap(), "5a".repeat(16));
    assert_eq!(
        FIXTURE.trust.build_base_path().unwrap() + &api::build_sum_path(RoundNumber(7)),
        format!("/v2/tasks/{segment}/rounds/7/sum")
    );
    assert!(url_key.matches_segment(&segment) && !url_key.matches_segment(&segment[2..]));
    assert_eq!(format!("{url_key:?}"), "UrlKey(..)");
}

#[test]
fn only_a_trainer_of_the_task_assigns_a_model() {
    let assign_model =
        |fixture: &Fixture| fixture.assign_model(RoundNumber(2), ModelDigest::hash_model(b""));
    let valid = assign_model(&FIXTURE);
    assert_eq!(
        valid.verify_assignment(&FIXTURE.trust),
        Ok(&valid.statement)
    );
    let untrusted = Signed::sign(valid.statement, &FIXTURE.receipt_key);
    assert!(matches!(
        untrusted.verify_assignment(&FIXTURE.trust),
        Err(AssignmentError::Signature(_))
    ));
    assert_eq!(
        assign_model(&Fixture::new(8)).verify_assignment(&FIXTURE.trust),
        Err(AssignmentError::WrongTask)
    );
}

#[test]
fn a_syntax_error_names_its_position_but_not_the_url_key() {
    let text = FIXTURE.trust.to_toml();
    let key = FIXTURE.trust.url_key.unwrap().to_segment();
    for (variant, position) in [
        (text.replace('\n', " "), "line 1, column"),
        (text.replace(&format!("\"{key}\""), &key), "line 2, column"),
        (
            text.replace(&key, &format!("O{}", &key[1..])),
            "line 2, column",
        ),
        (text.replace("url_key", "urlkey"), "line 2, column 1:"),
    ] {
        let error = Trust::from_toml(&variant).unwrap_err();
        let message = format!("{error} {error:?}");
        assert!(message.contains(position), "{message}");
        assert!(!message.contains(&key[1..]), "{message}");
    }
}
