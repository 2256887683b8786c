//! The keys of the ledger.
//!
//! | Key | Value | Written |
//! |---|---|---|
//! | `catalogue/TASK` | `TaskRecord` | after each change of a created task in the replicas' log |
//! | `decision-clock` | `DecisionClock` | before a series of changes under `revoked/` |
//! | `confirmations/NONCE/DIGEST` | `ConfirmationBatch` | while `head/replicas/unconfirmed` exists, and deleted with it |
//! | `head/schedule` | `Schedule` | when a round closes; every batch requires its version |
//! | `head/catalogue` | empty | with every change under `catalogue/` |
//! | `head/final` | empty | once a created task has ended, with its last round and its final `head/retention` |
//! | `head/last-round` | `LastRound` | once the task is retired |
//! | `head/settings` | `RoundSettings` | with the first schedule of a created task |
//! | `head/clock` | `RoundTimerRecord` | twice a second by the leader |
//! | `head/nodes/NAME` | `NodeRecord` | by each node, at each deadline and after it loses uploads |
//! | `head/announcer`, `head/finalizer`, `head/maintainer` | `LeaseRecord` | once a second by a node whose duty takes longer than that |
//! | `head/lineage` | `Lineage` | by `onesum revoke`, `onesum restore` and `onesum activate` |
//! | `head/links` | the chain, and any pending link | by a command that requests a link, and once the replicas have created one |
//! | `head/loss-notice` | empty | with the repair fence, by a node that finds a checkpoint or batch file of the open round lost |
//! | `head/lost/N` | empty | by recovery, if the log of round N lacks members |
//! | `head/map` | the cluster map | by commands, and again after a restore has lost it |
//! | `head/models/N` | `RoundModel` | once, for the trainer |
//! | `head/outcome` | the latest outcome certificate | when a round ends |
//! | `head/plans/N` | `PlanRecord` | once, for the trainer |
//! | `head/replicas/earlier-watermarks` | `EarlierWatermarks` | by `onesum activate`, once a quorum of replicas holds the new generation |
//! | `head/replicas/repair-fence` | empty | before the repair of a replica that has joined; every batch requires the version that preceded its certificate |
//! | `head/replicas/unconfirmed` | `UnconfirmedStart` | after a reboot of the replicas' hosts; deleted once their states are confirmed |
//! | `head/reservations/N` | `Reservations` | by each node, before it grants more than its share covers |
//! | `head/retention` | `Retention` | with each change of the map, and after a restore has lowered the boundary |
//! | `head/revocation-fence` | empty | after a series of revocations; every batch requires its version |
//! | `head/revocations` | empty | with every change under `revoked/` |
//! | `head/rollback` | a witness | if it shows that the replicas were rolled back |
//! | `head/witness` | a witness | if it is ahead of the ledger; deleted once it is compared with the replicas |
//! | `log-state` | the latest certified state of the replicas' log | before each outcome and link, and by `onesum restore` |
//! | `refusals/N/PROCESS/K` | `Refusals` | only by release 0.2; kept for `retained_rounds` |
//! | `reinstated/DEVICE` | `DecisionVersion` | by `onesum revoke --undo` |
//! | `restored-revocations` | a count | only by the first build of 0.4.0 |
//! | `refusals/N/list` | `RefusalRecord` | before the outcome of a round with refusals; kept for `retained_rounds` |
//! | `revocations/XX` | empty | with every change of a device whose id begins with the byte XX |
//! | `revoked/DEVICE` | `DecisionVersion` | by `onesum revoke` |
//! | `rounds/N/announcement` | the round's announcement | ahead of the round |
//! | `rounds/N/log/PROCESS/K` | `Batch` | once, by group commit |
//! | `rounds/N/coverage` | `CoveredPrefix` | after each watermark, normally by the leader |
//! | `rounds/N/ranges/I` | `RangeRecord` | after the close, by the node that adds range I of the checkpoints |
//! | `rounds/N/abort` | empty | by the operator |
//! | `schemas/DIGEST`, `schema-names/DIGEST` | a schema's JSON, and an empty value for listings | before the record that names it; deleted once no round can have it |
//! | `uncounted-merge` | empty | by `onesum restore`, until the devices that it changes count as a command |
//!
//! The transaction that records a round's outcome deletes its records under `head/` and the
//! leases. Maintenance then deletes `rounds/N/`, or else the next outcome does.

use onesum_protocol::{DeviceId, Digest, RoundNumber, TaskId};

use super::records::{Duty, ProcessId};

pub(crate) const DECISION_CLOCK: &str = "decision-clock";
/// The prefix of the devices' confirmations of a start.
pub const CONFIRMATION_PREFIX: &str = "confirmations/";
/// The key of the epoch chain of releases 0.3 and 0.4.
pub const LEGACY_EPOCHS: &str = "epochs";
/// The key of the chain and the pending link.
pub const LINKS: &str = "head/links";
/// The key of the latest certified state of the replicas' log.
pub const LOG_STATE: &str = "log-state";
/// The prefix of the records that make up a [`Head`](super::Head).
pub const HEAD_PREFIX: &str = "head/";
/// The key of the [`Schedule`](super::Schedule).
pub const SCHEDULE: &str = "head/schedule";
/// The key of the open round's [`RoundTimerRecord`](super::RoundTimerRecord).
pub const CLOCK: &str = "head/clock";
pub(crate) const CATALOGUE_PREFIX: &str = "catalogue/";
pub(crate) const CATALOGUE: &str = "head/catalogue";
pub(crate) const SCHEMA_NAME_PREFIX: &str = "schema-names/";
pub(crate) const FINAL: &str = "head/final";
pub(crate) const LAST_ROUND: &str = "head/last-round";
pub(crate) const SETTINGS: &str = "head/settings";
/// The key of the cluster map.
pub const MAP: &str = "head/map";
/// The key of the latest outcome certificate.
pub const OUTCOME: &str = "head/outcome";
/// The key of the [`Retention`](super::Retention) boundary.
pub const RETENTION: &str = "head/retention";
/// The key whose version changes with every revocation and reinstatement.
pub const REVOCATIONS: &str = "head/revocations";
pub(crate) const REVOCATION_FENCE: &str = "head/revocation-fence";
/// The key of the [`Lineage`](super::Lineage).
pub const LINEAGE: &str = "head/lineage";
/// The key of the witness that halts the epoch.
pub const ROLLBACK: &str = "head/rollback";
/// The key of the witness that has yet to be compared with the replicas.
pub const PENDING_WITNESS: &str = "head/witness";
pub(crate) const REPLICA_PREFIX: &str = "head/replicas/";
pub(crate) const EARLIER_WATERMARKS: &str = "head/replicas/earlier-watermarks";
pub(crate) const REPAIR_FENCE: &str = "head/replicas/repair-fence";
pub(crate) const UNCONFIRMED_START: &str = "head/replicas/unconfirmed";
/// The prefix of the [`NodeRecord`](super::NodeRecord)s.
pub const NODE_PREFIX: &str = "head/nodes/";
/// The prefix of the [`RoundModel`](super::RoundModel)s.
pub const MODEL_PREFIX: &str = "head/models/";
pub(crate) const PLAN_PREFIX: &str = "head/plans/";
pub(crate) const RESERVATION_PREFIX: &str = "head/reservations/";
pub(crate) const LOSS_NOTICE: &str = "head/loss-notice";
pub(crate) const LOST_PREFIX: &str = "head/lost/";
pub(crate) const REVOCATION_SHARD_PREFIX: &str = "revocations/";
/// The prefix of the revoked devices.
pub const REVOKED_PREFIX: &str = "revoked/";
pub(crate) const REINSTATED_PREFIX: &str = "reinstated/";
pub(crate) const UNCOUNTED_MERGE: &str = "uncounted-merge";
pub(crate) const RESTORED_REVOCATIONS: &str = "restored-revocations";
pub(crate) const ROUND_PREFIX: &str = "rounds/";

/// The keys of the deployment. A [`TaskLedger`](super::TaskLedger) prefixes every other.
pub(crate) const SHARED_PREFIXES: [&str; 13] = [
    CATALOGUE,
    CATALOGUE_PREFIX,
    DECISION_CLOCK,
    LINEAGE,
    LINKS,
    LOG_STATE,
    MAP,
    REINSTATED_PREFIX,
    REVOCATION_FENCE,
    REVOCATION_SHARD_PREFIX,
    REVOCATIONS,
    REVOKED_PREFIX,
    UNCOUNTED_MERGE,
];

pub(crate) fn get_lease_key(duty: Duty) -> &'static str {
    match duty {
        Duty::Announce => "head/announcer",
        Duty::Finalize => "head/finalizer",
        Duty::Maintain => "head/maintainer",
    }
}

pub(crate) fn build_catalogue_key(task_id: TaskId) -> String {
    format!("{CATALOGUE_PREFIX}{task_id}")
}

/// Returns the key that lists a schema, and that of its content.
pub(crate) fn build_schema_keys(digest: Digest) -> [String; 2] {
    [
        format!("{SCHEMA_NAME_PREFIX}{digest}"),
        format!("schemas/{digest}"),
    ]
}

pub(crate) fn build_plan_key(round: RoundNumber) -> String {
    format!("{PLAN_PREFIX}{round}")
}

pub(crate) fn build_reservation_key(round: RoundNumber) -> String {
    format!("{RESERVATION_PREFIX}{round}")
}

pub(crate) fn build_confirmation_prefix(nonce: Digest) -> String {
    format!("{CONFIRMATION_PREFIX}{nonce}/")
}

pub(crate) fn build_node_key(node_name: &str) -> String {
    format!("{NODE_PREFIX}{node_name}")
}

pub(crate) fn build_lost_key(round: RoundNumber) -> String {
    format!("{LOST_PREFIX}{round}")
}

/// Returns the key of the model of `round`.
pub fn build_model_key(round: RoundNumber) -> String {
    format!("{MODEL_PREFIX}{round}")
}

pub(crate) fn build_refusals_prefix(round: RoundNumber) -> String {
    format!("refusals/{round}/")
}

/// Returns the prefix of the announcement, log, coverage, ranges and abort request of `round`.
pub fn build_round_prefix(round: RoundNumber) -> String {
    format!("{ROUND_PREFIX}{round}/")
}

/// Returns the key of the announcement of `round`.
pub fn build_announcement_key(round: RoundNumber) -> String {
    build_round_prefix(round) + "announcement"
}

/// Returns the prefix of the batches of `round`.
pub fn build_log_prefix(round: RoundNumber) -> String {
    build_round_prefix(round) + "log/"
}

/// The padding makes key order equal index order.
pub(crate) fn build_batch_key(round: RoundNumber, process: ProcessId, batch_index: u32) -> String {
    format!("{}{process}/{batch_index:010}", build_log_prefix(round))
}

pub(crate) fn build_coverage_key(round: RoundNumber) -> String {
    build_round_prefix(round) + "coverage"
}

/// The kinds of a round's records that the view follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RoundKey {
    Announcement,
    Log,
    Coverage,
}

pub(crate) fn parse_round_key(key: &str) -> Option<(RoundNumber, RoundKey)> {
    let mut parts = key.strip_prefix(ROUND_PREFIX)?.split('/');
    let round = parts.next()?.parse().ok()?;
    let kind = match parts.next()? {
        "announcement" => RoundKey::Announcement,
        "log" => RoundKey::Log,
        "coverage" => RoundKey::Coverage,
        _ => return None,
    };
    Some((round, kind))
}

pub(crate) fn build_range_prefix(round: RoundNumber) -> String {
    build_round_prefix(round) + "ranges/"
}

pub(crate) fn build_abort_key(round: RoundNumber) -> String {
    build_round_prefix(round) + "abort"
}

/// Returns the key that exists while `device_id` is revoked.
pub fn build_revocation_key(device_id: DeviceId) -> String {
    format!("{REVOKED_PREFIX}{device_id}")
}

pub(crate) fn build_reinstatement_key(device_id: DeviceId) -> String {
    format!("{REINSTATED_PREFIX}{device_id}")
}

/// Returns the key whose version changes with each device that has the first byte of `device_id`.
pub fn build_revocation_shard_key(device_id: DeviceId) -> String {
    format!("{REVOCATION_SHARD_PREFIX}{:02x}", device_id.0[0])
}
