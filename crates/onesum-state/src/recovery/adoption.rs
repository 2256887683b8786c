//! Makes a ledger the task's, for `onesum restore`.

use std::collections::BTreeMap;
use std::time::Duration;

use onesum_protocol::{Digest, QUORUM_SIZE, RoundNumber};
use onesum_storage::CommitStatus;
use tokio::time::{Instant, sleep};

use super::marks::{LedgerMarks, build_first_models, describe_replica_error};
use super::summary::LedgerSummary;
use crate::error::{LedgerMismatch, Result, StateError};
use crate::ledger::{CommandHistory, Head, Lineage, hash_revoked_devices, read_revoked_devices};
use crate::retry::RETRY_INTERVAL;

/// A running aggregator clears a contested mark within this time, also if one replica hangs: the rest
/// of one probe, the interval and the next probe take 2 s each.
const CONTEST_DURATION: Duration = Duration::from_secs(8);

/// What [`LedgerMarks::adopt_ledger`] does if the ledger lacks acknowledged revocations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostRevocations {
    /// It fails with [`StateError::RevocationsLost`].
    Refuse,
    /// It goes on without them.
    Accept,
}

impl LedgerMarks {
    /// Makes this ledger the task's, unless it is that already, and thereby excludes every other.
    /// Returns whether it changed. `saved_digest` is the `uncounted_digest` of a backup that it includes.
    pub async fn adopt_ledger(
        &self,
        saved_digest: Option<Digest>,
        lost_revocations: LostRevocations,
    ) -> Result<bool> {
        let (mut is_adopted, mut is_other_ledger_idle) = (false, false);
        loop {
            let mut marks = self.fetch_marks().await?;
            let attempt = async {
                self.persist_head(&self.reconcile_ledger(&marks).await?)
                    .await
            };
            if !needs_adoption(attempt.await)? {
                return Ok(is_adopted);
            }
            // The mismatch may be with the one replica that `marks` lacks.
            let states = (0..).zip(self.quorum.probe_replicas().await);
            marks
                .extend(states.filter_map(|(index, state)| Some((index, state.ok()?.ledger_mark))));
            let summaries = (marks.values())
                .filter_map(|held| self.open_mark(held).transpose())
                .collect::<Result<Vec<_>, _>>()?;
            let head = self.read_head().await?;
            let list_digest = hash_revoked_devices(&read_revoked_devices(&*self.ledger).await?);
            let lineage = plan_lineage(
                &head,
                &summaries,
                &self.list_earlier_lineages(&marks),
                [saved_digest, list_digest],
                lost_revocations,
            )?;
            if !is_other_ledger_idle {
                self.require_idle_other_ledger(&head).await?;
                is_other_ledger_idle = true;
                continue;
            }
            // The marks' models come first, since they do not count for a later generation.
            let first_round = (summaries.iter().map(|marked| marked.pending_round))
                .fold(head.open_round(), RoundNumber::max);
            let mut models = BTreeMap::new();
            for marked in &summaries {
                models.extend(marked.models.range(first_round..));
            }
            models.retain(|round, _| !head.models.contains_key(round));
            if models.is_empty() {
                let status = self
                    .ledger
                    .commit(head.build_lineage_change(lineage))
                    .await?;
                is_adopted |= status != CommitStatus::Conflict;
            } else {
                let _read_back = self
                    .ledger
                    .commit(build_first_models(&head, &models))
                    .await?;
            }
        }
    }

    /// Contests the marks that may name another ledger than that of `head`. Fails with
    /// [`StateError::OtherLedgerInUse`] if an aggregator clears one within `CONTEST_DURATION`.
    pub async fn require_idle_other_ledger(&self, head: &Head) -> Result<()> {
        let ledger_id = self.summarize(head).await?.ledger_id;
        let may_be_other = |marked: &LedgerSummary| {
            marked.ledger_id != ledger_id
                || marked.lineage.generation > head.get_lineage().generation
                || self.check_ledger_in_map(&ledger_id, head).is_err()
        };
        let (mut contested, mut deadline) = (BTreeMap::new(), Instant::now() + CONTEST_DURATION);
        loop {
            let (is_last_pass, mut last_error) = (Instant::now() >= deadline, None);
            let marks = self.fetch_marks().await?;
            for (index, held) in marks.clone() {
                let marked = (self.open_mark(&held)?).filter(may_be_other);
                let Some((mut marked, held)) = marked.zip(held) else {
                    continue;
                };
                // Another process may have contested a cleared mark again, which keeps its sequence.
                let sequence = held.statement.sequence;
                if (contested.get(&index))
                    .is_some_and(|&first| !marked.is_contested || first != sequence)
                {
                    return Err(StateError::OtherLedgerInUse);
                }
                if !std::mem::replace(&mut marked.is_contested, true) {
                    let new = self.sign_mark(
                        marked,
                        self.list_used_keys(&marks),
                        held.statement.sequence,
                    );
                    let expected = Some(held.statement);
                    match (self.quorum.swap_ledger_mark(index, expected, new.clone())).await {
                        Ok(held) if held.as_ref() == Some(&new) => {}
                        Ok(_) => {
                            last_error = Some(StateError::MarkContended(index));
                            continue;
                        }
                        Err(error) => {
                            last_error = Some(describe_replica_error(index)(error).into());
                            continue;
                        }
                    }
                }
                // Two replicas include one of every quorum that an aggregator can reach.
                if contested.insert(index, sequence).is_none() && contested.len() < QUORUM_SIZE {
                    deadline = Instant::now() + CONTEST_DURATION;
                }
            }
            let has_expired = is_last_pass && Instant::now() >= deadline;
            match last_error {
                None if contested.is_empty() => return Ok(()),
                Some(error) if has_expired && contested.len() < QUORUM_SIZE - 1 => {
                    return Err(error);
                }
                _ if has_expired => return Ok(()),
                _ => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}

/// Whether `result` is a mismatch that an adoption resolves. Any other error is passed on.
fn needs_adoption(result: Result<()>) -> Result<bool> {
    match result {
        Err(StateError::LedgerMismatch(
            LedgerMismatch::OtherLedger(_)
            | LedgerMismatch::OtherEndpoints(_)
            | LedgerMismatch::LostRevocations(_)
            | LedgerMismatch::LostMap(_)
            | LedgerMismatch::OtherMap(_)
            | LedgerMismatch::OtherModel(_),
        )) => Ok(true),
        result => result.map(|()| false),
    }
}

/// Returns the lineage that begins a generation above those of `head` and `summaries`. The marks of earlier
/// epochs hold `earlier_lineages`, and the ledger includes the lists of revoked devices with `list_digests`.
fn plan_lineage(
    head: &Head,
    summaries: &[LedgerSummary],
    earlier_lineages: &[Lineage],
    list_digests: [Option<Digest>; 2],
    lost_revocations: LostRevocations,
) -> Result<Lineage> {
    let mut own = head.get_lineage();
    let lineages = summaries.iter().map(|marked| &marked.lineage);
    let generation = (lineages.clone()).fold(own.generation, |max, next| max.max(next.generation));
    let mut marked = CommandHistory::default();
    (lineages.chain(earlier_lineages)).for_each(|lineage| marked.merge(&lineage.commands));
    if marked.uncounted_digest.is_some() && list_digests.contains(&marked.uncounted_digest) {
        own.commands.uncounted_digest = marked.uncounted_digest;
    }
    let lost_count = own.commands.count_lost_commands(&marked);
    if lost_count > 0 && lost_revocations == LostRevocations::Refuse {
        return Err(StateError::RevocationsLost(lost_count));
    }
    marked.merge(&own.commands);
    Ok(Lineage {
        generation: generation.saturating_add(1),
        commands: marked,
    })
}
