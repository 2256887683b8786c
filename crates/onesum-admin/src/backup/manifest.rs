//! The file that lists a backup's blobs, and holds the ledger's lasting records.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, DecodeError, Digest, Document, EpochChain, Outcome, RoundNumber, Task,
};
use onesum_quorum::CertifiedState;
use onesum_state::blobs::{can_expire, is_expired_commitment_page, parse_round};
use onesum_state::ledger::{CommandHistory, Decisions, Head};
use onesum_storage::{BlobName, ClusterMap};

use super::earlier_manifests::{decode_version_1_or_2, decode_version_3_or_4};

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
    /// The base of a recovery after the loss of every replica. Releases before 0.5 saved none.
    pub log_state: Option<CertifiedState>,
    /// The ledger's latest outcome. Unlike its blob, it is in every partial copy of the backup.
    pub last_certificate: Option<Certificate<Outcome>>,
    /// Releases before 0.5 saved none.
    pub map: Option<ClusterMap>,
    pub retention: SavedRetention,
    /// The certificates and retained results. Each was intact when the manifest was written.
    pub blobs: BTreeSet<BlobName>,
    /// The finished rounds of which both the backup and every store lacked a file.
    pub lost_rounds: Vec<Range<RoundNumber>>,
}

impl Document for BackupManifest {
    const NAME: &'static str = "backup manifest";
    const MAGIC: [u8; 4] = *b"1SBK";
    const VERSION: u8 = 7;
}

/// Which rounds of a backup had expired when it was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedRetention {
    /// The results of every earlier round have expired.
    pub first_retained_round: Option<RoundNumber>,
    /// It is unknown in a backup of a release before 0.4.
    pub retained_rounds: Option<u64>,
}

impl SavedRetention {
    pub(super) fn is_expired(&self, round: RoundNumber) -> bool {
        Some(round) < self.first_retained_round
    }

    /// Raises the boundary to that of `pending_round`.
    pub(super) fn advance_to(mut self, task: &Task, pending_round: RoundNumber) -> Self {
        let boundary =
            (self.retained_rounds).and_then(|count| task.count_back(pending_round, count));
        self.first_retained_round = self.first_retained_round.max(boundary);
        self
    }

    /// Returns the round with whose outcome `round` expires, if that is in a gap.
    pub(super) fn find_expiry_in_gap(
        &self,
        task: &Task,
        round: RoundNumber,
    ) -> Option<RoundNumber> {
        let expiry_round = round.advance_by(self.retained_rounds?);
        task.find_gap(expiry_round).map(|_| expiry_round)
    }
}

impl BackupManifest {
    /// Returns the manifest of a backup without content.
    pub fn new(task_digest: Digest) -> Self {
        Self {
            task_digest,
            pending_round: RoundNumber::FIRST,
            decisions: Decisions::default(),
            commands: CommandHistory::default(),
            epochs: EpochChain::default(),
            log_state: None,
            last_certificate: None,
            map: None,
            retention: SavedRetention::default(),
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
        if let Some(manifest) = decode_version_1_or_2(bytes) {
            return Ok(manifest);
        }
        let (document, digest) = bytes.split_last_chunk().unwrap_or((bytes, &[0; 32]));
        let manifest =
            decode_version_3_or_4(document).map_or_else(|| Self::from_bytes(document), Ok)?;
        let reason = match manifest.map.as_ref().map(ClusterMap::validate) {
            _ if Digest::hash_bytes(document).0 != *digest => {
                "its content does not match its digest".into()
            }
            Some(Err(error)) => error.to_string(),
            _ => return Ok(manifest),
        };
        let name = Self::NAME;
        Err(DecodeError::Malformed { name, reason })
    }

    /// Raises the boundary to that of `head`. A manifest without `retained_rounds` takes the map's.
    pub(super) fn apply_ledger_retention(&mut self, task: &Task, head: &Head) {
        let retention = &mut self.retention;
        if retention.retained_rounds.is_none() {
            retention.retained_rounds = Some(head.settings.retained_rounds);
            let end = match head.last_round {
                Some(_) => self.pending_round.min(head.find_retention_end()),
                None => self.pending_round,
            };
            *retention = retention.advance_to(task, end);
        }
        retention.first_retained_round =
            (retention.first_retained_round).max(head.retention.first_retained_round);
    }

    /// Drops the retention if `task` has forked from the backup's epochs. That boundary says nothing
    /// about its rounds of the same numbers.
    pub fn drop_forked_retention(&mut self, task: &Task) {
        let (own, saved) = (task.to_chain(), &self.epochs);
        let mut epochs = own.legacy_epochs().iter().zip(saved.legacy_epochs());
        let mut links = own.links().iter().zip(saved.links());
        if epochs.any(|(own, saved)| own.epoch != saved.epoch)
            || links.any(|(own, saved)| own.link != saved.link)
        {
            self.retention.first_retained_round = None;
        }
    }

    /// Whether `name` is a result that has passed `retained_rounds`, or an expired page of commitments.
    pub fn is_expired(&self, name: &BlobName) -> bool {
        can_expire(name)
            && (parse_round(name).is_some_and(|round| self.retention.is_expired(round))
                || is_expired_commitment_page(name, self.pending_round))
    }

    /// Names the records that would be lost if this manifest replaced `previous`.
    pub fn find_regression(&self, previous: &Self) -> Option<&'static str> {
        // The digests of two lists have no order, so the caller compares the devices.
        let mut commands = previous.commands.clone();
        commands.uncounted_digest = None;
        if previous.epochs.check_successor(&self.epochs).is_err() {
            Some("a link or an epoch")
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
            "backup manifest 7: 2b53aed0"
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
}
