//! The genesis with which the replicas' log continues an earlier release's rounds.
//!
//! It is saved in the authority's directory before any node's file changes, and is final once one has.
//! A ledger that is restored from before the upgrade then gets the same genesis, and no replica a second permit.

use std::fs;
use std::path::PathBuf;

use onesum_fs::ignore_not_found;
use onesum_log::RecoveryBase;
use onesum_migrate::LedgerSnapshot;
use onesum_protocol::{
    Document, EpochChain, GenesisTask, LinkKind, OWNER_THRESHOLD, RoundNumber, SigningKey, Trust,
};
use onesum_quorum::LinkRequest;

use super::MigrationError;
use super::writes::{MigrationWrite, WriteReporter};
use crate::files::{self, Mode};
use crate::owners::read_request;
use crate::permits::write_permit;
use crate::{ClusterError, Deployment, Role, layout};

/// After a gap, rounds continue above a multiple of this.
const ROUND_BLOCK_SIZE: u64 = 1_000_000;

/// A ledger that is this many rounds behind still repeats no round. At 180 s a round, that is 2.8 years.
const MIN_GAP_ROUND_COUNT: u64 = ROUND_BLOCK_SIZE / 2;

impl Deployment {
    /// Returns the genesis of `init` or of an earlier call, unless the ledger has rounds that it would repeat.
    pub(super) fn read_saved_genesis(
        &self,
        snapshot: Option<&LedgerSnapshot>,
    ) -> Result<Option<LinkRequest>, ClusterError> {
        let path = self.get_genesis_path();
        let saved = path.exists().then(|| read_request(&path)).transpose()?;
        let follows_ledger = |start: GenesisTask| {
            snapshot.is_none_or(|snapshot| {
                snapshot.is_migrated()
                    || (snapshot.open_round, snapshot.member_count) <= (start.first_round, 0)
            })
        };
        Ok(saved.filter(|request| {
            request.to_proposal().roster.deployment_id == self.trust.task.deployment_id()
                && find_start(request).is_some_and(follows_ledger)
        }))
    }

    /// Describes the rounds that have closed or have receipts, and lack an outcome.
    pub(super) fn find_unfinished_rounds(
        &self,
        snapshot: &LedgerSnapshot,
    ) -> Option<MigrationError> {
        let LedgerSnapshot {
            pending_round,
            open_round,
            member_count,
            ..
        } = *snapshot;
        let first_round = self.trust.task.parameters().first_round;
        if pending_round < first_round {
            return Some(MigrationError::UnfinishedMigration {
                pending_round,
                first_round,
            });
        }
        (pending_round < open_round || member_count > 0).then_some(
            MigrationError::UnfinishedRounds {
                pending_round,
                open_round,
                member_count,
            },
        )
    }

    /// Signs and saves the genesis that takes over the open round, or with `has_gap` skips far beyond it.
    pub(super) fn sign_genesis(
        &self,
        snapshot: Option<&LedgerSnapshot>,
        has_gap: bool,
        owner_keys: &[SigningKey; OWNER_THRESHOLD],
        writes: &mut WriteReporter,
    ) -> Result<LinkRequest, ClusterError> {
        let trust = match snapshot {
            Some(snapshot) if !snapshot.is_version_1 => Trust {
                task: snapshot.task.clone(),
                ..self.trust.clone()
            },
            Some(_) => self.trust.clone(),
            None => self.load_saved_epochs()?,
        };
        let epoch_start = trust.task.parameters().first_round;
        let open_round =
            snapshot.map_or(epoch_start, |snapshot| snapshot.open_round.max(epoch_start));
        let first_round = if has_gap {
            skip_rounds(open_round)
        } else {
            open_round
        };
        let last_outcome = snapshot.and_then(|snapshot| snapshot.last_outcome.clone());
        let mut base = RecoveryBase::for_migration(&trust, last_outcome, first_round)
            .map_err(|_| ClusterError::MigrationRequired(self.directory.clone()))?;
        if let (RecoveryBase::Genesis { genesis, .. }, Some(snapshot)) = (&mut base, snapshot) {
            // Abandoned rounds of version 1 precede the trust file's first_round.
            genesis.tasks[0].gap_start = snapshot.pending_round;
        }
        let owners = owner_keys.each_ref().map(|key| {
            let index = (trust.owner_keys.iter()).position(|owner| *owner == key.public_key());
            (index.expect("the key is an owner's") as u8, key)
        });
        let delegate_path = self.authority_directory.join(layout::DELEGATE_KEY_FILE);
        let base = base.with_delegate(files::read_or_generate_key(&delegate_path)?.public_key());
        let request = LinkRequest::sign_recovery(base, 0, owners);
        writes.replace_file(&self.get_genesis_path(), request.to_bytes(), Mode::Public)?;
        Ok(request)
    }

    pub(super) fn permit_genesis(
        &self,
        genesis: &LinkRequest,
        writes: &mut WriteReporter,
    ) -> Result<(), ClusterError> {
        for replica in self.spec.topology.select_nodes(Role::Enclave) {
            let directory = replica.resolve_directory(&self.directory);
            let path = write_permit(&directory, &self.spec, &genesis.to_proposal())?;
            writes.report_write(MigrationWrite::File(path))?;
        }
        Ok(())
    }

    pub(super) fn get_genesis_path(&self) -> PathBuf {
        self.authority_directory.join(layout::GENESIS_FILE)
    }

    /// Returns the trust at the last epoch that an earlier release's `onesum recover` saved.
    fn load_saved_epochs(&self) -> Result<Trust, ClusterError> {
        let path = self.authority_directory.join(layout::EPOCHS_FILE);
        let bytes =
            ignore_not_found(fs::read(&path)).map_err(files::map_io_error("read", &path))?;
        let chain = (bytes
            .map(|bytes| EpochChain::from_bytes(&bytes))
            .transpose())
        .map_err(|error| ClusterError::from_contents(&path, error))?;
        (self.trust.with_epochs(&chain.unwrap_or_default()))
            .map_err(|error| ClusterError::from_contents(&path, error))
    }
}

/// Returns where the task starts, if `request` is a genesis.
pub(super) fn find_start(request: &LinkRequest) -> Option<GenesisTask> {
    match request.to_proposal().kind {
        LinkKind::Genesis(genesis) => genesis.tasks.first().copied(),
        _ => None,
    }
}

/// Returns the first round after a gap that begins by `open_round`.
fn skip_rounds(open_round: RoundNumber) -> RoundNumber {
    let block_count = (open_round.advance_by(MIN_GAP_ROUND_COUNT).0).div_ceil(ROUND_BLOCK_SIZE);
    RoundNumber(block_count.saturating_mul(ROUND_BLOCK_SIZE)).next()
}
