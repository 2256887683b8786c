//! The tasks of the adopted state, with their layouts and their chain.

use std::collections::BTreeMap;

use onesum_log::VerifiedState;
use onesum_protocol::{Descriptor, Digest, Task, TaskId};

use crate::message::Refusal;

/// One [`Task`] for each spec that a described round has.
#[derive(Clone)]
pub(super) struct TaskTable {
    /// The trust file's task, under the latest chain that it fits.
    pub first_task: Task,
    /// By id and spec digest.
    tasks: BTreeMap<(TaskId, Digest), Task>,
}

impl TaskTable {
    pub fn new(first_task: Task) -> Self {
        let tasks = BTreeMap::new();
        Self { first_task, tasks }
    }

    pub fn get_task(&self, descriptor: &Descriptor) -> Result<&Task, Refusal> {
        (self
            .tasks
            .get(&(descriptor.task_id(), descriptor.spec_digest)))
        .ok_or(Refusal::UnknownSpec)
    }

    /// Replaces the table with the tasks of `verified`.
    pub fn follow_state(&mut self, verified: &VerifiedState) {
        let (state, mut previous) = (verified.state(), std::mem::take(&mut self.tasks));
        if self.first_task.link_digest() != Some(state.link_digest) {
            let Ok(linked_task) = self.first_task.with_chain(verified.chain()) else {
                return;
            };
            self.first_task = linked_task;
            previous.clear();
        }
        let first_task = &self.first_task;
        (self.tasks).insert(
            (first_task.id(), first_task.spec_digest()),
            first_task.clone(),
        );
        for (&task_id, task) in &state.tasks {
            // Only a reshape changes the spec, and only one is pending.
            for descriptor in task
                .descriptors
                .first()
                .into_iter()
                .chain(task.descriptors.last())
            {
                let key = (task_id, descriptor.spec_digest);
                let derive_task =
                    || (first_task.apply_definition(&task.find_definition(descriptor.round)?)).ok();
                if !self.tasks.contains_key(&key) {
                    self.tasks.extend(
                        previous
                            .remove(&key)
                            .or_else(derive_task)
                            .map(|task| (key, task)),
                    );
                }
            }
        }
    }
}
