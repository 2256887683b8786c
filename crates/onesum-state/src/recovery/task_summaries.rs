//! Reads the ledger marks of a created task that may have no record and no head.

use onesum_protocol::{TaskDefinition, Trust};
use onesum_quorum::Quorum;

use super::summary::LedgerSummary;
use crate::error::Result;

/// Returns the authentic summaries, of any epoch, that a quorum of replicas holds for the created task of
/// `definition`, which may have any version. `quorum` and `trust` are the first task's.
pub async fn fetch_task_summaries(
    quorum: &Quorum,
    trust: &Trust,
    definition: &TaskDefinition,
) -> Result<Vec<LedgerSummary>> {
    let trust = trust.for_task(definition)?;
    let (quorum, keys) = (
        quorum.add_task(trust.clone()),
        trust.list_known_receipt_keys(),
    );
    let states = quorum.fetch_replica_states(quorum.quorum_size()).await?;
    let marks =
        (states.iter()).filter_map(|(_, state)| state.ledger_mark.as_ref()?.verify(&keys).ok());
    Ok(marks
        .filter_map(|mark| LedgerSummary::decode(&mark.content).ok())
        .filter(|marked| marked.is_of_task(&trust.task))
        .collect())
}
