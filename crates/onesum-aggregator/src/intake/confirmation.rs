//! Distinguishes a round that too few devices joined from one in which a node failed at the deadline.
//!
//! A node that crashes, stalls or loses its storage just before the deadline takes uploads with
//! it, and cannot say so. So each node confirms every deadline that it passes with no upload left
//! to commit, and a round under the floor counts a missing confirmation as a fault. A node that
//! refused an upload as `overloaded` withholds its confirmation too, since it kept a device out.

use onesum_protocol::{Document, MIN_MEMBER_COUNT, RoundNumber};
use onesum_storage::Transaction;

use crate::error::Result;
use crate::ledger::{DeadlineConfirmation, Head, keys};
use crate::node::Node;

/// A node that misses this many deadlines is taken to have been removed.
const MAX_MISSED_ROUND_COUNT: u64 = 3;

/// Keeps a close within the ledger's limit on operations.
const MAX_REMOVALS_PER_CLOSE: usize = 64;

/// Registers a ready node, or confirms the open round's deadline, if either is due.
pub(super) async fn record_confirmation(node: &Node, head: &Head, member_count: u32) -> Result<()> {
    let key = keys::build_confirmation_key(&node.settings.name);
    let was_overloaded = *node.health.last_overloaded_round.lock() == Some(head.open_round());
    let is_confirmed = node.estimate_remaining(head).is_zero()
        && (member_count >= MIN_MEMBER_COUNT || (node.commit_queue.is_idle() && !was_overloaded));
    let confirmation = DeadlineConfirmation {
        next_round: RoundNumber(head.open_round().0 + u64::from(is_confirmed)),
    };
    if (head.confirmations.get(&key)).is_none_or(|last| last.next_round < confirmation.next_round) {
        let put = head.require_open_round().put(key, confirmation.to_bytes());
        let _ = node.ledger.commit(put).await?;
    }
    Ok(())
}

/// Whether every registered node has confirmed the open round's deadline.
pub(super) fn is_deadline_confirmed(head: &Head) -> bool {
    (head.confirmations.values()).all(|confirmation| confirmation.next_round > head.open_round())
}

/// Adds to `close` the removal of nodes that have been absent for long.
pub(super) fn remove_absent_nodes(head: &Head, close: Transaction) -> Transaction {
    let has_left = |confirmation: &DeadlineConfirmation| {
        confirmation.next_round.advance_by(MAX_MISSED_ROUND_COUNT) <= head.open_round().next()
    };
    (head.confirmations.iter())
        .filter(|(_, confirmation)| has_left(confirmation))
        .take(MAX_REMOVALS_PER_CLOSE)
        .fold(close, |close, (key, _)| close.delete(key))
}
