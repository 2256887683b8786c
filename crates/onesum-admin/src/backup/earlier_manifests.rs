//! Decodes the manifests of releases before 0.5. Their fields about stores are ignored.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Certificate, DeviceId, Digest, Document, Outcome, RoundNumber, legacy};
use onesum_state::ledger::{
    Baseline, CommandHistory, DecisionVersion, Decisions, RevocationRecord,
};
use onesum_storage::{BlobName, StoreId};

use super::manifest::{BackupManifest, SavedRetention};

/// The task, the pending round and the revoked devices.
#[derive(BorshSerialize, BorshDeserialize)]
struct BackupManifestV1(Digest, RoundNumber, Vec<DeviceId>);

impl Document for BackupManifestV1 {
    const NAME: &'static str = BackupManifest::NAME;
    const MAGIC: [u8; 4] = BackupManifest::MAGIC;
}

/// Adds the count of revoke commands.
#[derive(BorshSerialize, BorshDeserialize)]
struct BackupManifestV2(BackupManifestV1, u64);

impl Document for BackupManifestV2 {
    const NAME: &'static str = BackupManifest::NAME;
    const MAGIC: [u8; 4] = BackupManifest::MAGIC;
    const VERSION: u8 = 2;
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BackupManifestV3 {
    version_2: BackupManifestV2,
    reinstated_devices: Vec<DeviceId>,
    contents: ContentsV3,
}

impl Document for BackupManifestV3 {
    const NAME: &'static str = BackupManifest::NAME;
    const MAGIC: [u8; 4] = BackupManifest::MAGIC;
    const VERSION: u8 = 3;
}

/// Gives each revocation a version.
#[derive(BorshSerialize, BorshDeserialize)]
struct BackupManifestV4 {
    task_digest: Digest,
    pending_round: RoundNumber,
    decisions: Decisions,
    commands: CommandHistory,
    contents: ContentsV3,
}

impl Document for BackupManifestV4 {
    const NAME: &'static str = BackupManifest::NAME;
    const MAGIC: [u8; 4] = BackupManifest::MAGIC;
    const VERSION: u8 = 4;
}

/// The last fields of versions 3 and 4.
#[derive(BorshSerialize, BorshDeserialize)]
struct ContentsV3 {
    epochs: legacy::Chain,
    last_certificate: Option<Certificate<Outcome>>,
    /// The added stores, the draining one and the removed ones.
    store_changes: (
        BTreeMap<StoreId, String>,
        Option<StoreId>,
        BTreeSet<StoreId>,
    ),
    store_locations: BTreeMap<String, StoreId>,
    first_retained_round: Option<RoundNumber>,
    /// Each node's `retained_rounds`, and when the node renewed it.
    retention_settings: BTreeMap<String, (u64, RoundNumber)>,
    retention_start: Option<RoundNumber>,
    blobs: BTreeSet<BlobName>,
    lost_rounds: Vec<Range<RoundNumber>>,
}

pub(super) fn decode_version_1_or_2(bytes: &[u8]) -> Option<BackupManifest> {
    let old = (BackupManifestV1::from_bytes(bytes).map(|fields| BackupManifestV2(fields, 0)))
        .or_else(|_| BackupManifestV2::from_bytes(bytes));
    let mut manifest = convert_version_2(old.ok()?, Vec::new());
    let command_count = manifest.commands.migrated_count;
    manifest.decisions.unverified_baseline = Some(Baseline {
        version: DecisionVersion::from_command_count(manifest.pending_round, command_count),
        shards: (0..=u8::MAX).collect(),
    });
    Some(manifest)
}

pub(super) fn decode_version_3_or_4(document: &[u8]) -> Option<BackupManifest> {
    let (manifest, contents) = match BackupManifestV3::from_bytes(document) {
        Ok(old) => (
            convert_version_2(old.version_2, old.reinstated_devices),
            old.contents,
        ),
        Err(_) => {
            let old = BackupManifestV4::from_bytes(document).ok()?;
            let manifest = BackupManifest {
                pending_round: old.pending_round,
                decisions: old.decisions,
                commands: old.commands,
                ..BackupManifest::new(old.task_digest)
            };
            (manifest, old.contents)
        }
    };
    Some(BackupManifest {
        epochs: contents.epochs.0,
        last_certificate: contents.last_certificate,
        retention: SavedRetention {
            first_retained_round: contents.first_retained_round,
            retained_rounds: contents.retention_settings.values().map(|one| one.0).max(),
        },
        blobs: contents.blobs,
        lost_rounds: contents.lost_rounds,
        ..manifest
    })
}

fn convert_version_2(old: BackupManifestV2, reinstated_devices: Vec<DeviceId>) -> BackupManifest {
    let BackupManifestV2(fields, command_count) = old;
    let BackupManifestV1(task_digest, pending_round, revoked_devices) = fields;
    let version = DecisionVersion::from_command_count(pending_round, command_count);
    let mut manifest = BackupManifest {
        pending_round,
        commands: CommandHistory::from_count(command_count, None),
        ..BackupManifest::new(task_digest)
    };
    for (device_ids, is_revoked) in [(reinstated_devices, false), (revoked_devices, true)] {
        let decision = RevocationRecord {
            version,
            is_revoked,
        };
        (manifest.decisions.devices).extend(device_ids.into_iter().map(|id| (id, decision)));
    }
    (manifest.commands).record_uncounted_devices(&manifest.decisions);
    manifest
}

#[cfg(test)]
mod tests {
    use onesum_testing::extract_fixture;

    use super::*;

    #[test]
    fn version_2_is_decoded() {
        let fields = (*b"1SBK", 2_u8, [7_u8; 32], 5_u64, vec![[1_u8; 16]], 3_u64);
        let manifest = BackupManifest::decode_file(&borsh::to_vec(&fields).unwrap()).unwrap();
        assert_eq!(manifest.pending_round, RoundNumber(5));
        assert_eq!(
            manifest.decisions.list_revoked_devices(),
            [DeviceId([1; 16])]
        );
        assert_eq!(manifest.commands.migrated_count, 3);
    }

    #[test]
    fn the_stored_manifests_of_versions_3_and_4_are_decoded_with_their_epochs_and_certificates() {
        for (name, version, epoch_count) in [
            ("v4/1004ca0-local", 3, 0),
            ("v5/650c5a4-local", 4, 0),
            ("v6/stores", 4, 0),
            ("v6/recovered", 4, 1),
        ] {
            let directory = tempfile::tempdir().unwrap();
            extract_fixture(name, directory.path());
            let bytes = std::fs::read(directory.path().join("backup/backup.bin")).unwrap();
            let manifest = BackupManifest::decode_file(&bytes).unwrap();
            let actual = (bytes[4], manifest.epochs.legacy_epochs().len());
            assert_eq!(actual, (version, epoch_count), "{name}");
            let certificate = manifest.last_certificate.unwrap();
            assert!(certificate.statement.round() < manifest.pending_round);
            let digest = Digest::hash_bytes(&certificate.to_bytes());
            assert!(manifest.blobs.iter().any(|blob| blob.digest == digest.0));
        }
    }
}
