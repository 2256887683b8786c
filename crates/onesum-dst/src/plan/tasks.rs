//! Scripts that change the tasks, write backups, and lose the disks at any later time.

use std::time::Duration;

use onesum_aggregator::DEFAULT_RETAINED_ROUNDS;
use onesum_protocol::DESCRIPTOR_LOOKAHEAD;
use rand::RngExt;

use super::{Fault, Planner, Trigger, choose_weighted};
use crate::network::draw_log_uniform;

/// One step of a script. A `selector` chooses among the tasks that take uploads.
#[derive(Clone, Copy, Debug, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum TaskStep {
    /// With `is_recorded`, the command has the authority's directory, and keeps the tasks' history there.
    Change {
        change: TaskChange,
        is_recorded: bool,
    },
    /// Each round gets a receipt, is closed, and serves its result.
    FinishRounds {
        selector: usize,
        round_count: u64,
    },
    /// A device gets a receipt, and its round stays open.
    Submit {
        selector: usize,
    },
    Wait(Duration),
    WriteBackup,
    /// Takes the snapshot for the next [`DiskLoss::Ledger`].
    SnapshotLedger,
    /// The operator follows the runbook after `operator_delay`. Every receipt must then have an answer.
    LoseDisks {
        loss: DiskLoss,
        operator_delay: Duration,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum TaskChange {
    /// It takes the first name that is free, which can be that of an ended task.
    Create {
        retained_rounds: u64,
    },
    Reshape {
        selector: usize,
    },
    Retire {
        selector: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum DiskLoss {
    /// The ledger returns to the script's snapshot, or is empty if there is none.
    Ledger,
    AllStores,
    LedgerAndStores,
    AllReplicas,
    EveryDisk,
}

impl DiskLoss {
    pub fn includes_stores(self) -> bool {
        !matches!(self, Self::Ledger | Self::AllReplicas)
    }

    pub fn includes_replicas(self) -> bool {
        matches!(self, Self::AllReplicas | Self::EveryDisk)
    }
}

impl Planner {
    /// Draws one to three losses. Other steps precede each, and may follow the last backup.
    pub(super) fn draw_task_steps(&mut self) -> Vec<TaskStep> {
        let sections = self.draw_list(1..4, |planner| {
            let mut steps = planner.draw_list(2..10, Self::draw_task_step);
            steps.push(TaskStep::LoseDisks {
                loss: planner.choose(&[
                    DiskLoss::Ledger,
                    DiskLoss::AllStores,
                    DiskLoss::LedgerAndStores,
                    DiskLoss::AllReplicas,
                    DiskLoss::EveryDisk,
                ]),
                operator_delay: draw_log_uniform(&mut planner.rng, 100.0..20_000.0),
            });
            steps
        });
        sections.concat()
    }

    pub(super) fn draw_task_fault(&mut self) -> Fault {
        Fault {
            kind: self.draw_transient_fault(),
            start: Trigger::AfterPrefix(draw_log_uniform(&mut self.rng, 500.0..60_000.0)),
            duration: self.draw_fault_duration(),
        }
    }

    fn draw_task_step(&mut self) -> TaskStep {
        let (selector, is_recorded) = (self.rng.random_range(0..12), self.rng.random());
        let build_change = |change| TaskStep::Change {
            change,
            is_recorded,
        };
        let retained_rounds = self.choose(&[2, 4, DEFAULT_RETAINED_ROUNDS]);
        // The largest count reaches the first round of a reshape.
        let round_count = self.choose(&[1, 1, 2, 3, DESCRIPTOR_LOOKAHEAD + 1]);
        let delay = draw_log_uniform(&mut self.rng, 100.0..20_000.0);
        let steps = [
            (build_change(TaskChange::Create { retained_rounds }), 3),
            (build_change(TaskChange::Reshape { selector }), 2),
            (build_change(TaskChange::Retire { selector }), 3),
            (
                TaskStep::FinishRounds {
                    selector,
                    round_count,
                },
                5,
            ),
            (TaskStep::Submit { selector }, 3),
            (TaskStep::Wait(delay), 2),
            (TaskStep::WriteBackup, 3),
            (TaskStep::SnapshotLedger, 1),
        ];
        choose_weighted(&mut self.rng, &steps)
    }
}
