//! Orders one process's decisions, and groups the releases and outcomes that wait together.
//!
//! A caller whose command another caller has decided finds that in the last state when its turn comes. So no
//! result is passed between callers, and any of them may be cancelled. See `journal/grouped-decisions.md`.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use onesum_log::{Command, VerifiedState};
use onesum_protocol::Digest;
use onesum_runtime::record_progress;
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, watch};

use crate::Quorum;

#[derive(Default)]
pub(crate) struct DecisionQueue {
    /// Held during a decision. It has the last state that a caller decided.
    last_decided: tokio::sync::Mutex<Option<VerifiedState>>,
    waiting_commands: Mutex<Vec<Weak<WaitingCommand>>>,
    /// Notified when the log decides what this process has proposed.
    successes: watch::Sender<()>,
}

/// It may become part of a group until it is dropped.
pub(crate) struct WaitingCommand {
    pub command: Command,
    client: Quorum,
    /// That of the state for which the caller planned the command.
    link_digest: Digest,
    /// Set after its group has failed, so that one refused command does not hold up the others again.
    is_ungrouped: AtomicBool,
}

/// Two or more commands of different tasks, by ascending task id.
pub(crate) struct CommandGroup(Vec<Arc<WaitingCommand>>);

impl DecisionQueue {
    pub fn add_command(
        &self,
        client: &Quorum,
        state: &VerifiedState,
        command: Command,
    ) -> Arc<WaitingCommand> {
        let waiting = Arc::new(WaitingCommand {
            command,
            client: client.clone(),
            link_digest: state.state().link_digest,
            is_ungrouped: AtomicBool::new(false),
        });
        let mut commands = self.waiting_commands.lock();
        commands.retain(|other| other.strong_count() > 0);
        commands.push(Arc::downgrade(&waiting));
        waiting
    }

    /// Returns the lock of the last decided state. Waiting counts as progress only while this process's
    /// proposals succeed, so a node that is too far from the replicas to win a ballot loses its duties.
    pub async fn wait_for_turn(&self) -> MutexGuard<'_, Option<VerifiedState>> {
        let (mut lock, mut successes) =
            (pin!(self.last_decided.lock()), self.successes.subscribe());
        loop {
            tokio::select! {
                biased;
                _ = successes.changed() => record_progress(),
                guard = &mut lock => return guard,
            }
        }
    }

    pub fn record_success(&self) {
        self.successes.send_replace(());
    }

    /// Returns `first` with the waiting commands that are valid in `state`, if there are any. One quorum is
    /// expected to vote for all of them without a feed.
    pub fn build_group(
        &self,
        state: &VerifiedState,
        first: &Arc<WaitingCommand>,
    ) -> Option<CommandGroup> {
        let others = Vec::from_iter(
            self.waiting_commands
                .lock()
                .iter()
                .filter_map(Weak::upgrade),
        );
        (others.len() > 1).then_some(())?;
        let replica_set = state.replica_set();
        let mut voter_indexes = Vec::from_iter(0..replica_set.replica_count());
        let mut parts = BTreeMap::new();
        let mut add_part = |waiting: &Arc<WaitingCommand>| {
            let task_id = waiting.command.find_round_task()?;
            let mut remaining_indexes = voter_indexes.clone();
            remaining_indexes.retain(|&index| waiting.expects_vote(index));
            let is_eligible = !waiting.is_ungrouped.load(Ordering::Relaxed)
                && waiting.link_digest == state.state().link_digest
                && remaining_indexes.len() >= replica_set.quorum_size()
                && !parts.contains_key(&task_id)
                && state.apply_command(&waiting.command).is_ok();
            is_eligible.then(|| {
                voter_indexes = remaining_indexes;
                parts.insert(task_id, Arc::clone(waiting));
            })
        };
        add_part(first)?;
        for waiting in &others {
            add_part(waiting);
        }
        (parts.len() > 1).then(|| CommandGroup(parts.into_values().collect()))
    }
}

impl WaitingCommand {
    /// Whether the replica last answered, and holds the members if this is a release.
    fn expects_vote(&self, replica_index: u8) -> bool {
        let observed = self.client.lock_observations(replica_index);
        observed.is_working != Some(false)
            && match &self.command {
                Command::Release {
                    round,
                    release: Some(release),
                    ..
                } if replica_index < release.descriptor.seed_count => {
                    observed.progress.get(round) == Some(&release.members)
                }
                _ => true,
            }
    }
}

impl CommandGroup {
    pub fn to_command(&self) -> Command {
        Command::Group(self.0.iter().map(|part| part.command.clone()).collect())
    }

    /// Makes each caller propose its command alone.
    pub fn ungroup_commands(self) {
        for part in self.0 {
            part.is_ungrouped.store(true, Ordering::Relaxed);
        }
    }
}
