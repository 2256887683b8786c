//! The file that lists a backup's blobs, and holds the ledger's lasting records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, DecodeError, DeviceId, Digest, Document, EpochChain, Outcome, RoundNumber, Task,
};
use onesum_state::blobs::{RESULTS, parse_round};
use onesum_state::ledger::{
    Baseline, CommandHistory, Decision, DecisionVersion, Decisions, Retention,
};
use onesum_storage::{BlobName, StoreChanges, StoreId};

#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the other fields mirror records of the ledger")]
pub struct BackupManifest {
    /// The digest of the task in epoch 0.
    pub task_digest: Digest,
    /// The first round without an outcome when the backup began.
    pub pending_round: RoundNumber,
    pub decisions: Decisions,
    /// The revoke commands that `decisions` includes.
    pub commands: CommandHistory,
    pub epochs: EpochChain,
    /// The ledger's latest outcome. Unlike its blob, it is in every partial copy of the backup.
    pub last_certificate: Option<Certificate<Outcome>>,
    pub store_changes: StoreChanges,
    /// The id of each path or URL of the deployment that `store_changes` applies to.
    pub store_locations: BTreeMap<String, StoreId>,
    pub retention: Retention,
    /// The certificates and retained results. Each was intact when the manifest was written.
    pub blobs: BTreeSet<BlobName>,
    /// The finished rounds of which both the backup and every store lacked a file.
    pub lost_rounds: Vec<Range<RoundNumber>>,
}

impl Document for BackupManifest {
    const NAME: &'static str = "backup manifest";
    const MAGIC: [u8; 4] = *b"1SBK";
    const VERSION: u8 = 4;
}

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
    epochs: EpochChain,
    last_certificate: Option<Certificate<Outcome>>,
    store_changes: StoreChanges,
    store_locations: BTreeMap<String, StoreId>,
    retention: Retention,
    blobs: BTreeSet<BlobName>,
    lost_rounds: Vec<Range<RoundNumber>>,
}

impl Document for BackupManifestV3 {
    const NAME: &'static str = BackupManifest::NAME;
    const MAGIC: [u8; 4] = BackupManifest::MAGIC;
    const VERSION: u8 = 3;
}

impl From<BackupManifestV3> for BackupManifest {
    fn from(old: BackupManifestV3) -> Self {
        Self {
            epochs: old.epochs,
            last_certificate: old.last_certificate,
            store_changes: old.store_changes,
            store_locations: old.store_locations,
            retention: old.retention,
            blobs: old.blobs,
            lost_rounds: old.lost_rounds,
            ..Self::from_version_2(old.version_2, old.reinstated_devices)
        }
    }
}

#[allow(missing_docs, reason = "only tests use these outside this crate")]
impl BackupManifest {
    /// Returns the manifest of a backup without content.
    pub fn new(task_digest: Digest) -> Self {
        Self {
            task_digest,
            pending_round: RoundNumber::FIRST,
            decisions: Decisions::default(),
            commands: CommandHistory::default(),
            epochs: EpochChain::default(),
            last_certificate: None,
            store_changes: StoreChanges::default(),
            store_locations: BTreeMap::new(),
            retention: Retention::default(),
            blobs: BTreeSet::new(),
            lost_rounds: Vec::new(),
        }
    }

    /// Encodes the document, followed by its digest.
    pub fn encode_file(&self) -> Vec<u8> {
        let mut bytes = self.to_bytes();
        bytes.extend(Digest::hash_bytes(&bytes).0);
        bytes
    }

    /// Decodes a file of any version. Versions 1 and 2 end without a digest.
    pub fn decode_file(bytes: &[u8]) -> Result<Self, DecodeError> {
        let old = (BackupManifestV1::from_bytes(bytes).map(|fields| BackupManifestV2(fields, 0)))
            .or_else(|_| BackupManifestV2::from_bytes(bytes));
        if let Ok(old) = old {
            let mut manifest = Self::from_version_2(old, Vec::new());
            let command_count = manifest.commands.migrated_count;
            manifest.decisions.unverified_baseline = Some(Baseline {
                version: DecisionVersion::from_command_count(manifest.pending_round, command_count),
                shards: (0..=u8::MAX).collect(),
            });
            return Ok(manifest);
        }
        let (document, digest) = bytes.split_last_chunk().unwrap_or((bytes, &[0; 32]));
        let manifest = (BackupManifestV3::from_bytes(document).map(Self::from))
            .or_else(|_| Self::from_bytes(document))?;
        (Digest::hash_bytes(document).0 == *digest)
            .then_some(manifest)
            .ok_or_else(|| DecodeError::Malformed {
                name: Self::NAME,
                reason: "its content does not match its digest".into(),
            })
    }

    fn from_version_2(old: BackupManifestV2, reinstated_devices: Vec<DeviceId>) -> Self {
        let BackupManifestV2(fields, command_count) = old;
        let BackupManifestV1(task_digest, pending_round, revoked_devices) = fields;
        let version = DecisionVersion::from_command_count(pending_round, command_count);
        let mut manifest = Self {
            pending_round,
            commands: CommandHistory::from_count(command_count, None),
            ..Self::new(task_digest)
        };
        for (device_ids, is_revoked) in [(reinstated_devices, false), (revoked_devices, true)] {
            let decision = Decision {
                version,
                is_revoked,
            };
            (manifest.decisions.devices).extend(device_ids.into_iter().map(|id| (id, decision)));
        }
        (manifest.commands).record_uncounted_devices(&manifest.decisions);
        manifest
    }

    /// Drops the retention if `task` has forked from the backup's epochs. That boundary says nothing
    /// about its rounds of the same numbers.
    pub fn drop_forked_retention(&mut self, task: &Task) {
        let own_epochs = task.to_chain().0;
        if (own_epochs.iter().zip(&self.epochs.0)).any(|(own, saved)| own.epoch != saved.epoch) {
            self.retention = Retention::default();
        }
    }

    /// Whether `name` is a result that has passed `retained_rounds`.
    pub fn is_expired(&self, name: &BlobName) -> bool {
        name.directory.starts_with(RESULTS)
            && parse_round(name).is_some_and(|round| self.retention.is_expired(round))
    }

    /// Names the records that would be lost if this manifest replaced `previous`.
    pub fn find_regression(&self, previous: &Self) -> Option<&'static str> {
        // The digests of two lists have no order, so the caller compares the devices.
        let mut commands = previous.commands.clone();
        commands.uncounted_digest = None;
        if previous.epochs.check_successor(&self.epochs).is_err() {
            Some("an epoch")
        } else if self.commands.count_lost_commands(&commands) > 0 {
            Some("revocations")
        } else {
            (previous.pending_round > self.pending_round).then_some("rounds")
        }
    }

    /// Whether an earlier backup has reported `round` as incomplete.
    pub fn is_lost(&self, round: RoundNumber) -> bool {
        self.lost_rounds.iter().any(|lost| lost.contains(&round))
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::fingerprint_layout;

    use super::*;

    #[test]
    fn no_format_changes_without_its_version() {
        assert_eq!(
            fingerprint_layout::<BackupManifest>(),
            "backup manifest 4: 7e47b318"
        );
    }

    #[test]
    fn every_changed_or_truncated_file_is_rejected() {
        let bytes = BackupManifest::new(Digest([7; 32])).encode_file();
        BackupManifest::decode_file(&bytes).unwrap();
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(BackupManifest::decode_file(&changed).is_err());
            assert!(BackupManifest::decode_file(&bytes[..index]).is_err());
        }
    }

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
    fn version_3_keeps_its_layout() {
        let actual = fingerprint_layout::<BackupManifestV3>();
        assert_eq!(actual, "backup manifest 3: 9a27f5bb");
    }
}
