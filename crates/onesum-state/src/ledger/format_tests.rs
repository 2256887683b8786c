//! Pins the layout of each stored format to its version.

use onesum_protocol::testing::fingerprint_layout;

use super::decision_records::DecisionClock;
use super::decisions::DecisionVersion;
use super::endpoints::EndpointRecord;
use super::records::*;
use super::replica_records::{ConfirmationBatch, UnconfirmedStart};
use super::retention::Retention;
use super::store_identities::{DirectoryToken, DiskChange, StoreIdentity};
use super::stores::{StoreCount, StoreRecord};

#[test]
fn no_format_changes_without_its_version() {
    let actual = vec![
        fingerprint_layout::<Schedule>(),
        fingerprint_layout::<Clock>(),
        fingerprint_layout::<NodeRecord>(),
        fingerprint_layout::<RangeRecord>(),
        fingerprint_layout::<Batch>(),
        fingerprint_layout::<CoveredPrefix>(),
        fingerprint_layout::<RoundModel>(),
        fingerprint_layout::<Lineage>(),
        fingerprint_layout::<DecisionVersion>(),
        fingerprint_layout::<DecisionClock>(),
        fingerprint_layout::<LeaseRecord>(),
        fingerprint_layout::<StoreRecord>(),
        fingerprint_layout::<Retention>(),
        fingerprint_layout::<StoreIdentity>(),
        fingerprint_layout::<UnconfirmedStart>(),
        fingerprint_layout::<ConfirmationBatch>(),
        fingerprint_layout::<StoreCount>(),
        fingerprint_layout::<DirectoryToken>(),
        fingerprint_layout::<DiskChange>(),
        fingerprint_layout::<EndpointRecord>(),
    ];
    assert_eq!(
        actual,
        [
            "schedule record 5: 93bf53ff",
            "clock record 3: e83ca165",
            "node record 2: f38a8f71",
            "range record 1: 4865b822",
            "batch record 2: 1f47c98a",
            "coverage record 1: d9f08d18",
            "model record 1: 18f8d967",
            "lineage record 3: 0b8e5794",
            "decision version 1: 25725bca",
            "decision clock 1: 82909d23",
            "lease record 1: 40a2f3a8",
            "store record 1: edd04330",
            "retention record 1: dd5a70d1",
            "store identity 1: d3241412",
            "unconfirmed start record 1: 81df412c",
            "confirmation batch 1: d7165af2",
            "store count record 1: 40a2f3a8",
            "directory token 1: 62a00545",
            "disk change record 1: 40a2f3a8",
            "endpoint record 1: 97dcb27a",
        ]
    );
}
