use std::sync::LazyLock;

use onesum_protocol::testing::{Fixture, fingerprint_layout};
use onesum_protocol::{Document, RoundNumber, RoundSettings};
use onesum_storage::testing::MemoryLedger;

use super::storage::merge_record;
use super::*;

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(8));

/// `versions` has the first round and the number of each spec.
fn build_record(log_position: (u32, u64), versions: &[(u64, u32)]) -> TaskRecord {
    let build_version = |&(first_round, number)| {
        let mut version = FIXTURE.define_task(1, "de", |_| {});
        (version.first_round.0, version.definition.spec.version) = (first_round, number);
        version
    };
    TaskRecord {
        log_position,
        versions: versions.iter().map(build_version).collect(),
        round_settings: RoundSettings::new(60, 2),
        last_round: None,
        has_ended: false,
        last_outcome: None,
        first_retained_round: None,
    }
}

#[test]
fn a_merge_keeps_every_spec_and_ends_with_that_of_the_later_record() {
    let assert_merge = |earlier: &[_], later: &[_], expected: &[_]| {
        let (earlier, later) = (build_record((0, 1), earlier), build_record((1, 2), later));
        let expected = build_record((1, 2), expected);
        assert_eq!(earlier.merge(&later), expected);
        assert_eq!(later.merge(&earlier), expected);
        assert_eq!(expected.merge(&earlier).merge(&later), expected);
    };
    assert_merge(&[(1, 1)], &[(1, 1), (9, 2)], &[(1, 1), (9, 2)]);
    assert_merge(
        &[(1, 1), (9, 2)],
        &[(1, 1), (30, 3)],
        &[(1, 1), (9, 2), (30, 3)],
    );
    // Release 0.5.0 began such a list with the spec that the log had.
    assert_merge(&[(1, 1)], &[(1, 2)], &[(1, 1), (1, 2)]);
    assert_merge(
        &[(1, 1), (9, 2)],
        &[(1, 1)],
        &[(1, 1), (9, 2), (1_000_000_001, 1)],
    );
}

#[tokio::test]
async fn the_ledger_takes_the_facts_of_an_earlier_record_and_loses_none_to_a_later_one() {
    let ledger = MemoryLedger::new();
    let later = TaskRecord {
        has_ended: true,
        ..build_record((0, 7), &[(1, 2)])
    };
    let earlier = TaskRecord {
        has_ended: true,
        last_round: Some(RoundNumber(12)),
        first_retained_round: Some(RoundNumber(4)),
        ..build_record((0, 5), &[(1, 1), (1, 2)])
    };
    merge_record(&ledger, None, &later).await.unwrap();
    assert!(read_records(&ledger).await.unwrap().is_empty());
    for record in [&earlier, &later] {
        merge_record(&ledger, None, record).await.unwrap();
        let expected = TaskRecord {
            log_position: later.log_position,
            ..earlier.clone()
        };
        assert_eq!(
            read_records(&ledger).await.unwrap()[&later.compute_id()],
            expected
        );
    }
}

#[test]
fn a_record_of_version_1_has_an_unknown_boundary() {
    // Release 0.5.0 wrote this file.
    let record = TaskRecord::from_bytes(include_bytes!("record-v1.bin")).unwrap();
    assert_eq!((record.name(), record.log_position), ("de", (0, 1)));
    assert_eq!(record.round_settings, RoundSettings::new(3600, 480));
    assert_eq!(record.first_retained_round, None);
    assert_eq!(TaskRecord::from_bytes(&record.to_bytes()), Ok(record));
}

#[test]
fn no_format_changes_without_its_version() {
    let actual = [
        fingerprint_layout::<TaskRecord>(),
        fingerprint_layout::<TaskHistory>(),
    ];
    assert_eq!(
        actual,
        ["task record 2: 3e4298a3", "task history 1: cb243785"]
    );
}
