//! Simulated phones that load a deployment and check its answers. `contributing/simulation.md` is the guide.
//!
//! A run has four layers, each of which uses only those before it:
//!
//! 1. **Plan.** A [`Scenario`] and its seed fix every phone's device, update, link and behavior.
//! 2. **Phones.** Each runs `onesum-client` over its own paced and faulty link.
//! 3. **[`history`].** One record per phone and round holds every request and reply.
//! 4. **[`discrepancy`] and [`report`].** Both are computed from those records and the published result.
//!
//! [`run_scenario`] drives the layers against a cluster that it starts, or a running deployment.
//! Beside the phones it can inject faults and run observers, whose evidence joins the history that
//! the [`checker`] holds against each promise. `contributing/fault-testing.md` is the guide to those.

mod audit;
pub mod checker;
mod closer;
pub mod discrepancy;
mod error;
mod faults;
mod halt;
mod harness;
pub mod history;
mod observer;
mod overlap;
mod phone;
mod plan;
mod population;
mod prover;
pub mod report;
mod resources;
mod round;
mod run;
mod scenario;
mod schedule;
mod seed;
mod shard;
pub mod soak;
mod target;
mod tasks;
mod trainer;
mod update;
mod workers;

pub use audit::derive_update;
pub use error::SimulationError;
pub use faults::{FaultKind, FaultSettings};
pub use observer::{EventLog, FetchStatus, PublicReader};
pub use phone::Recorder;
pub use plan::Behavior;
pub use population::Population;
pub use run::{RunOptions, run_scenario};
pub use scenario::{
    Arrivals, ClusterSettings, DeploymentSettings, Downloads, Dropouts, FaultyPhones,
    GeneratorSettings, Links, MisbehavingPhones, OutcomeKind, Retries, Scenario, ScenarioError,
    TaskSettings,
};
pub use seed::derive_rng;
pub use shard::{ParseShardError, Shard};
