//! Shows that no aggregator runs on the ledger that `onesum activate` is about to replace.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::marks::{LedgerMarks, describe_replica_error};
use super::summary::LedgerSummary;
use crate::error::{Result, StateError};
use crate::ledger::Head;
use crate::retry::RETRY_INTERVAL;

/// A running aggregator clears a contested mark within this time, also if one replica hangs: the rest
/// of one probe, the interval and the next probe take 2 s each.
const CONTEST_DURATION: Duration = Duration::from_secs(8);

impl LedgerMarks {
    /// Contests the marks that may name another ledger than that of `head`. Fails with
    /// [`StateError::OtherLedgerInUse`] if an aggregator clears one within `CONTEST_DURATION`.
    pub async fn require_idle_other_ledger(&self, head: &Head) -> Result<()> {
        let ledger_id = self.summarize(head).await?.ledger_id;
        let may_be_other = |marked: &LedgerSummary| {
            marked.ledger_id != ledger_id
                || marked.lineage.generation > head.get_lineage().generation
                || self.check_ledger_in_map(&ledger_id, head).is_err()
        };
        let peer_count = self.quorum.peer_count();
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
                        Ok(reply) if reply.held.as_ref() == Some(&new) => {}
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
                // `peer_count` replicas include one of every quorum that an aggregator can reach.
                if contested.insert(index, sequence).is_none() && contested.len() <= peer_count {
                    deadline = Instant::now() + CONTEST_DURATION;
                }
            }
            let has_expired = is_last_pass && Instant::now() >= deadline;
            match last_error {
                None if contested.is_empty() => return Ok(()),
                Some(error) if has_expired && contested.len() < peer_count => {
                    return Err(error);
                }
                _ if has_expired => return Ok(()),
                _ => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
