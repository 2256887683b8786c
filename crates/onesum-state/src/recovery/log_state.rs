//! Copies the replicas' log: its chain to the ledger, and its latest state to the ledger and the stores, as
//! the base of a recovery.
//!
//! No state ever goes from the ledger to the replicas, since that would hide replicas that were reverted.

use std::sync::Arc;

use onesum_protocol::{Document, TrustAnchor};
use onesum_quorum::{CertifiedState, Quorum, VerifiedState};
use onesum_storage::{BlobError, BlobName, BlobStore, CommitStatus, Ledger, Transaction};

use crate::blobs::LOG_STATES;
use crate::error::{LedgerMismatch, Result, StateError};
use crate::ledger::{
    Head, LedgerTrust, Versioned, compute_epoch_digest, keys, require_unchanged, run_transaction,
};

/// Makes one attempt to have the replicas create the pending link of `head`, and then records the link.
/// Any number of processes may do so at once, and may repeat it.
pub async fn complete_pending_link(
    ledger: &dyn Ledger,
    trust: &LedgerTrust,
    quorum: &Quorum,
    head: &Head,
) -> Result<()> {
    if let Some(request) = &head.links.pending {
        quorum.complete_link(request).await?;
        record_log_state(ledger, trust, quorum).await?;
    }
    Ok(())
}

/// Records the latest state that `quorum` has seen, and its chain. Returns whether the chain that this
/// process had read lacked a link or the policy.
///
/// It fails with [`LedgerMismatch::LostEpoch`] if that state is of a later epoch than the ledger.
pub async fn record_log_state(
    ledger: &dyn Ledger,
    trust: &LedgerTrust,
    quorum: &Quorum,
) -> Result<bool> {
    let Some(state) = quorum.get_state() else {
        return Ok(false);
    };
    let is_known = (trust.get_links()).is_some_and(|links| {
        links.trust.task.link_digest() == Some(state.state().link_digest)
            && links.trust.task.policy() == state.chain().policy()
    });
    if is_known {
        store_log_state(ledger, state.certified()).await?;
    } else {
        let plan_step = |head| plan_chain_change(ledger, quorum, head, &state);
        run_transaction(ledger, trust, plan_step).await?;
    }
    Ok(!is_known)
}

async fn plan_chain_change(
    ledger: &dyn Ledger,
    quorum: &Quorum,
    head: Arc<Head>,
    state: &VerifiedState,
) -> Result<Option<Transaction>> {
    let task = head.trust.task.with_chain(state.chain())?;
    let (held, offered) = (head.trust.task.to_chain(), task.to_chain());
    if offered.rank() <= held.rank() {
        return Ok(None);
    }
    if head.links.precedes_epoch_of(&task) {
        return Err(LedgerMismatch::LostEpoch.into());
    }
    // The replicas are in an earlier epoch while a recovery is pending.
    if compute_epoch_digest(&task, None) != head.links.epoch_digest {
        return Ok(None);
    }
    // A device may see the chain from now on, and then halts the task unless a quorum holds it.
    quorum.relay_state(state).await?;
    store_log_state(ledger, state.certified()).await?;
    Ok(Some(match head.links.awaits_recovery() {
        true => {
            let last_outcome = state.certified().outcomes.get(&task.id());
            head.build_epoch_start(&task, last_outcome, Some(state.certified()))
        }
        false => head.build_chain_extension(&task),
    }))
}

/// Reads the latest state that the ledger knows of, without verifying it. After a restore, it may be of
/// a later epoch than the ledger.
pub async fn read_log_state(ledger: &dyn Ledger) -> Result<Option<Versioned<CertifiedState>>> {
    let record = ledger.get(keys::LOG_STATE).await?;
    record.as_ref().map(Versioned::decode).transpose()
}

/// Gives the ledger `certified`, which the caller has verified, unless it holds that or a later state.
pub async fn store_log_state(ledger: &dyn Ledger, certified: &CertifiedState) -> Result<()> {
    /// Each conflict is the write of another state.
    const MAX_ATTEMPT_COUNT: usize = 16;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let held = read_log_state(ledger).await?;
        if (held.as_ref()).is_some_and(|held| !certified.state.is_later_than(&held.value.state)) {
            return Ok(());
        }
        let put = require_unchanged(Transaction::new(), keys::LOG_STATE, &held)
            .put(keys::LOG_STATE, certified.to_bytes());
        if ledger.commit(put).await? != CommitStatus::Conflict {
            return Ok(());
        }
    }
    Err(StateError::LedgerContended)
}

/// Writes the ledger's state to every store of the archive, and then deletes the earlier ones there.
pub async fn archive_log_state(ledger: &dyn Ledger, blobs: &BlobStore) -> Result<()> {
    let Some(certified) = read_log_state(ledger).await?.map(|record| record.value) else {
        return Ok(());
    };
    // The padding makes the order of the directories that of the states.
    let (recovery_count, log_index) = (certified.state.recovery_count, certified.state.log_index);
    let directory = format!("{LOG_STATES}/{recovery_count:010}-{log_index:020}");
    blobs.put(&directory, certified.to_bytes().into()).await?;
    let is_earlier = |name: &&BlobName| name.directory < directory;
    for name in blobs.list(LOG_STATES).await?.iter().filter(is_earlier) {
        blobs.delete(name).await?;
    }
    Ok(())
}

/// Reads the states in the stores that verify from `anchor`.
pub async fn read_archived_states(
    blobs: &BlobStore,
    anchor: &TrustAnchor,
) -> Result<Vec<VerifiedState>> {
    let mut states = Vec::new();
    for name in blobs.list(LOG_STATES).await? {
        let certified = match blobs.get(&name).await {
            Err(BlobError::NotFound(_)) => continue,
            content => CertifiedState::from_bytes(&content?).ok(),
        };
        states.extend(certified.and_then(|one| VerifiedState::verify(anchor, &one).ok()));
    }
    Ok(states)
}
