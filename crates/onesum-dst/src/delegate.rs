//! Reshapes the task with the real client, and checks the outcomes against what it was told.
//!
//! No other client of the simulation gets a spec from here, so each must learn it from the service.

use std::sync::Arc;

use onesum_client::TaskOptions;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::TaskVersion;
use onesum_protocol::{FIRST_TASK_NAME, Outcome, RoundNumber, Task, TaskDefinition, TaskSpec};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

use crate::client::create_client;
use crate::cluster::Cluster;
use crate::plan::PhonePlan;
use crate::trace;

/// The choices for version 2 in a prefix. One is below the trust file's, and one makes uploads larger.
pub const PREFIX_DIMENSIONS: [u32; 2] = [3, 1_100];
/// The choices for a seed's own reshape, which gives version 2 or 3.
pub const SEED_DIMENSIONS: [u32; 2] = [5, 2_100];

pub struct Delegate {
    cluster: Arc<Cluster>,
    /// The reshapes that the service has acknowledged in this epoch.
    acknowledged: Mutex<Vec<TaskVersion>>,
}

impl Delegate {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let acknowledged = Mutex::default();
        Self {
            cluster,
            acknowledged,
        }
    }

    /// Requests one of `dimensions`. Only a pending reshape may prevent that.
    pub async fn reshape_task(&self, dimensions: [u32; 2]) {
        let options = TaskOptions {
            dimension: dimensions.choose(&mut rand::rng()).copied(),
            ..TaskOptions::default()
        };
        let client = create_client(&self.cluster, PhonePlan::RELIABLE, None);
        let key = &self.cluster.delegate_key;
        match client.reshape_task(FIRST_TASK_NAME, &options, key).await {
            Ok(mut entry) => {
                let version = entry.versions.pop().expect("the client has found the spec");
                let (number, round) = (version.definition.spec.version, version.first_round);
                trace::record_event(format_args!("version {number} begins at round {round}"));
                trace::add_count("reshapes acknowledged", 1);
                self.acknowledged.lock().push(version);
            }
            Err(error)
                if error.code() == Some(ErrorCode::TaskConflict)
                    && self.cluster.plan.has_prefix_reshape =>
            {
                trace::add_count("reshapes refused while one is pending", 1);
            }
            Err(error) => trace::record_violation(format!("the reshape failed: {error}")),
        }
    }

    /// Returns the task with every spec that a delegate can have requested.
    pub fn list_specs(&self) -> Task {
        let trust = self.cluster.get_trust();
        let original = TaskSpec {
            trainer_keys: Vec::from_iter(
                trust
                    .trainer_keys
                    .iter()
                    .copied()
                    .filter(|_| self.cluster.plan.has_models),
            ),
            ..TaskSpec::from_parameters(FIRST_TASK_NAME, self.cluster.trust_file.task.parameters())
        };
        let define_version = |version, dimension| TaskVersion {
            first_round: RoundNumber(u64::MAX),
            definition: TaskDefinition::for_first_task(
                trust.task.deployment_id(),
                TaskSpec {
                    version,
                    dimension,
                    ..original.clone()
                },
            ),
        };
        let versions = [
            (2, PREFIX_DIMENSIONS),
            (2, SEED_DIMENSIONS),
            (3, SEED_DIMENSIONS),
        ]
        .into_iter()
        .filter(|_| self.cluster.plan.has_delegate)
        .flat_map(|(version, dimensions)| {
            dimensions.map(|dimension| define_version(version, dimension))
        });
        (trust.for_versions(&Vec::from_iter(versions)))
            .expect("only the dimension differs from the trust file's")
            .task
    }

    /// Requires each acknowledged reshape to begin at the round that the service named. `task` comes from
    /// [`Self::list_specs`].
    pub fn check_outcome(&self, task: &Task, outcome: &Outcome) {
        // The checker reports an unknown spec.
        let Some(version) = (task.for_descriptor(&outcome.descriptor)).map(Task::spec_version)
        else {
            return;
        };
        let round = outcome.round();
        for TaskVersion {
            first_round,
            definition,
        } in &*self.acknowledged.lock()
        {
            let expected = definition.spec.version;
            if (round >= *first_round) != (version >= expected) {
                trace::record_violation(format!(
                    "round {round} has version {version}, but version {expected} was to begin at round {first_round}"
                ));
            }
        }
        if version > 1 && outcome.verdict.abort_reason().is_none() {
            trace::add_count("rounds published after a reshape", 1);
        }
    }
}
