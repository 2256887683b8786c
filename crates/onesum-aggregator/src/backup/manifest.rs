//! The file that lists a backup's blobs, and holds the ledger's lasting records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, DecodeError, DeviceId, Digest, Document, EpochChain, Outcome, RoundNumber, Task,
};
use onesum_storage::{BlobName, StoreChanges, StoreId};

use crate::blobs::{RESULTS, parse_round};
use crate::ledger::{Retention, SavedRevocations};

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BackupManifest {
    /// The digest of the task in epoch 0.
    pub task_digest: Digest,
    /// The first round without an outcome when the backup began.
    pub pending_round: RoundNumber,
    pub revoked_devices: Vec<DeviceId>,
    /// How many revoke commands `revoked_devices` includes. Version 1 lacks it and all below.
    pub revocation_count: u64,
    /// The devices whose latest revoke command was an undo. Version 2 lacks it and all below.
    pub reinstated_devices: Vec<DeviceId>,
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
    /// Whether the file has version 1 or 2.
    #[borsh(skip)]
    pub is_earlier_version: bool,
}

impl Document for BackupManifest {
    const NAME: &'static str = "backup manifest";
    const MAGIC: [u8; 4] = *b"1SBK";
    const VERSION: u8 = 3;
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BackupManifestV1(Digest, RoundNumber, Vec<DeviceId>);

impl Document for BackupManifestV1 {
    const NAME: &'static str = BackupManifest::NAME;
    const MAGIC: [u8; 4] = BackupManifest::MAGIC;
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BackupManifestV2(BackupManifestV1, u64);

impl Document for BackupManifestV2 {
    const NAME: &'static str = BackupManifest::NAME;
    const MAGIC: [u8; 4] = BackupManifest::MAGIC;
    const VERSION: u8 = 2;
}

impl BackupManifest {
    /// Returns the manifest of a backup without content.
    pub fn new(task_digest: Digest) -> Self {
        Self {
            task_digest,
            pending_round: RoundNumber::FIRST,
            revoked_devices: Vec::new(),
            revocation_count: 0,
            reinstated_devices: Vec::new(),
            epochs: EpochChain::default(),
            last_certificate: None,
            store_changes: StoreChanges::default(),
            store_locations: BTreeMap::new(),
            retention: Retention::default(),
            blobs: BTreeSet::new(),
            lost_rounds: Vec::new(),
            is_earlier_version: false,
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
        let Ok(BackupManifestV2(fields, revocation_count)) = old else {
            let (document, digest) = bytes.split_last_chunk().unwrap_or((bytes, &[0; 32]));
            let manifest = Self::from_bytes(document)?;
            return (Digest::hash_bytes(document).0 == *digest)
                .then_some(manifest)
                .ok_or_else(|| DecodeError::Malformed {
                    name: Self::NAME,
                    reason: "its content does not match its digest".into(),
                });
        };
        let BackupManifestV1(task_digest, pending_round, revoked_devices) = fields;
        Ok(Self {
            pending_round,
            revoked_devices,
            revocation_count,
            is_earlier_version: true,
            ..Self::new(task_digest)
        })
    }

    /// Returns the revocations, for a ledger in the epoch of `task`.
    pub fn to_revocations(&self, task: &Task) -> SavedRevocations<'_> {
        SavedRevocations {
            revoked_devices: &self.revoked_devices,
            reinstated_devices: &self.reinstated_devices,
            revocation_count: self.revocation_count,
            is_of_earlier_epoch: self.pending_round < task.parameters().first_round
                && task.epoch().is_some(),
        }
    }

    /// Whether `name` is a result that has passed `retained_rounds`.
    pub fn is_expired(&self, name: &BlobName) -> bool {
        name.directory.starts_with(RESULTS)
            && parse_round(name).is_some_and(|round| self.retention.is_expired(round))
    }

    /// Names the records that would be lost if this manifest replaced `previous`.
    pub fn find_regression(&self, previous: &Self) -> Option<&'static str> {
        if previous.epochs.check_successor(&self.epochs).is_err() {
            Some("an epoch")
        } else if previous.revocation_count > self.revocation_count {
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
            "backup manifest 3: 9a27f5bb"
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
        assert_eq!(manifest.revoked_devices, [DeviceId([1; 16])]);
        assert_eq!(manifest.revocation_count, 3);
    }
}
