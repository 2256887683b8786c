//! Why a run could not start or finish. A wrong answer from the service is a
//! [`Discrepancy`](crate::discrepancy::Discrepancy) instead.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use onesum_client::{ClientError, FileError};
use onesum_cluster::ClusterError;
use onesum_protocol::{EpochError, RoundNumber};

use crate::ScenarioError;

/// Why a run stopped. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SimulationError {
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    #[error("a running deployment needs deployment.{0}, or deployment.directory to take it from")]
    MissingSetting(&'static str),
    #[error(
        "a shard needs a running deployment, and assign_models = true or the same --start-round for every shard"
    )]
    UncoordinatedShard,
    #[error(
        "with --shard, [tasks] needs assign_models = true, and late_count, reshaped_count and retired_count of 0"
    )]
    UncoordinatedTasks,
    #[error("the trust file has has_models = {has_models}; add --set assign_models={has_models}")]
    ModelsMismatch { has_models: bool },
    #[error(
        "faults need the run's own cluster; for a running deployment, remove concurrency, down_replica and corrupted_replica from [faults]"
    )]
    FaultsOnDeployment,
    #[error("the service's definition of a task is invalid: {0}")]
    TaskDefinition(#[from] EpochError),
    #[error("cannot start the proxy of an internal link: {0}")]
    Proxy(io::Error),
    #[error("{path}: {reason}")]
    File { path: PathBuf, reason: String },
    #[error("the enrolment key is not an enrolment_key of the task")]
    ForeignEnrolmentKey,
    #[error("round {expected} is too far along to join; the open round is {open}")]
    RoundPassed {
        expected: RoundNumber,
        open: RoundNumber,
    },
    #[error("round {round} has no {awaited} after {:.0} s; see generator.timeout_seconds", .timeout.as_secs_f64())]
    Timeout {
        round: RoundNumber,
        awaited: &'static str,
        timeout: Duration,
    },
    #[error("the result of round {round} failed the full audit: {cause}")]
    Audit {
        round: RoundNumber,
        cause: Box<ClientError>,
    },
    #[error("cannot close round {round}: {reason}")]
    Close { round: RoundNumber, reason: String },
    #[error("the service reports that {0}")]
    Halted(String),
    #[error("for task {name}, the service reports that {reason}")]
    CreatedTaskHalted { name: String, reason: String },
    #[error("the run was interrupted")]
    Interrupted,
    #[error("cannot allocate an upload buffer: {0}")]
    Memory(io::Error),
    #[error("cannot apply cluster.replica_core_count: {0}")]
    Affinity(io::Error),
    #[error("cannot start the worker threads: {0}")]
    Threads(rayon::ThreadPoolBuildError),
    #[error(transparent)]
    Client(Box<ClientError>),
    #[error(transparent)]
    TrustFile(#[from] FileError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
}

impl SimulationError {
    pub(crate) fn from_file(path: &Path, reason: impl ToString) -> Self {
        Self::File {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}

impl From<ClientError> for SimulationError {
    fn from(error: ClientError) -> Self {
        Self::Client(Box::new(error))
    }
}
