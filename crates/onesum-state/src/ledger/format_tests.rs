//! Pins the layout of each stored format to its version.

use onesum_protocol::testing::fingerprint_layout;

use super::decision_records::DecisionClock;
use super::decisions::DecisionVersion;
use super::links::LinkRecord;
use super::records::*;
use super::replica_records::{ConfirmationBatch, UnconfirmedStart};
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
    ];
    assert_eq!(
        actual,
        [
            "schedule record 8: 93bf53ff",
            "link record 2: 66d6aab3",
            "clock record 4: e257947c",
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
        ]
    );
}
