//! Pins the layout of each stored format to its version.

use onesum_protocol::Document;
use onesum_protocol::testing::fingerprint_layout;

use super::decision_records::DecisionClock;
use super::decisions::DecisionVersion;
use super::links::LinkRecord;
use super::records::*;
use super::replica_records::{ConfirmationBatch, EarlierWatermarks, UnconfirmedStart};
use super::reservations::{PlanRecord, Reservations};
use super::retention::Retention;

#[test]
fn no_format_changes_without_its_version() {
    let actual = vec![
        fingerprint_layout::<Schedule>(),
        fingerprint_layout::<LinkRecord>(),
        fingerprint_layout::<RoundTimerRecord>(),
        fingerprint_layout::<NodeRecord>(),
        fingerprint_layout::<RangeRecord>(),
        fingerprint_layout::<Batch>(),
        fingerprint_layout::<CoveredPrefix>(),
        fingerprint_layout::<RoundModel>(),
        fingerprint_layout::<PlanRecord>(),
        fingerprint_layout::<Reservations>(),
        fingerprint_layout::<Lineage>(),
        fingerprint_layout::<DecisionVersion>(),
        fingerprint_layout::<DecisionClock>(),
        fingerprint_layout::<LeaseRecord>(),
        fingerprint_layout::<Retention>(),
        fingerprint_layout::<UnconfirmedStart>(),
        fingerprint_layout::<ConfirmationBatch>(),
        fingerprint_layout::<EarlierWatermarks>(),
    ];
    assert_eq!(
        actual,
        [
            "schedule record 9: 93bf53ff",
            "link record 3: cb38812a",
            "clock record 5: 523688e3",
            "node record 2: f38a8f71",
            "range record 1: 4865b822",
            "batch record 3: afb20bed",
            "coverage record 1: d9f08d18",
            "model record 1: 18f8d967",
            "plan record 1: 0c13e962",
            "reservation record 1: 019827d7",
            "lineage record 3: 0b8e5794",
            "decision version 1: 25725bca",
            "decision clock 1: 82909d23",
            "lease record 1: 40a2f3a8",
            "retention record 2: a77a674a",
            "unconfirmed start record 1: 81df412c",
            "confirmation batch 1: d7165af2",
            "earlier watermarks record 1: e44dcb19",
        ]
    );
}

#[test]
fn a_clock_record_of_release_0_5_opens() {
    let bytes = b"\
        \x31\x53\x4c\x43\x04\x00\xdd\x6d\x00\x00\x00\x00\x00\x11\x13\x00\x00\x00\x00\x00\x00\x11\
        \x13\x00\x00\x00\x00\x00\x00\x01\xf7\x03\x00\x00\x00\x00\x00\x00\x00\x01\xb6\x7d\x42\x42\
        \x77\xa8\xd8\x24\x99\x37\x19\x3a\x12\xf6\xb3\xb4\xcd\x13\x00\x00\x00\x00\x00\x00\x01\xe0\
        \x2e\x2f\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00";
    let expected = RoundTimerRecord {
        duration_ms: 7_200_000,
        elapsed_ms: 4_881,
        underfilled_ms: 4_881,
        restart_ms: Some(1_015),
        leader: Some(ProcessId(0xb4b3_f612_3a19_3799_24d8_a877_4242_7db6)),
        tick_count: 5_069,
        grid_phase_ms: Some(3_092_192),
        ..RoundTimerRecord::default()
    };
    assert_eq!(RoundTimerRecord::from_bytes(bytes), Ok(expected));
    assert_eq!(
        RoundTimerRecord::from_bytes(&expected.to_bytes()),
        Ok(expected)
    );
}
