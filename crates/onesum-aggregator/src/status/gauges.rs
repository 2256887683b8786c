//! The metrics that are read from the node's state when they are scraped.

use onesum_protocol::api::{Membership, Status};
use onesum_state::ledger::{Head, ProcessId};
use prometheus::{Gauge, Opts, Registry};

use crate::ingest::{Admission, Staging};
use crate::memory::MemoryBudget;
use crate::metrics::{create_task_registry, register};

/// Only the first task, which has no `task_name`, reports on the node and on what it depends on.
pub(super) fn collect_gauges(
    task_name: Option<&str>,
    status: &Status,
    process: ProcessId,
    head: Option<&Head>,
    admission: &Admission,
    staging: &Staging,
    budget: &MemoryBudget,
) -> Registry {
    let gauges = create_task_registry(task_name);
    let add_labelled = |name, help, labels: &[(&str, String)], value: f64| {
        let options = labels
            .iter()
            .fold(Opts::new(name, help), |options, (label, value)| {
                options.const_label(*label, value)
            });
        register(&gauges, Gauge::with_opts(options)).set(value);
    };
    let add = |name, help, value| add_labelled(name, help, &[], value);

    let usage = staging.measure_usage();
    add(
        "onesum_ready",
        "Whether this node takes uploads.",
        status.unready_reason.is_none().into(),
    );
    add(
        "onesum_awaiting_confirmation",
        "Whether results wait for uploads or an operator, after a reboot of the replicas' hosts.",
        status.delay_reason.is_some().into(),
    );
    add(
        "onesum_leader",
        "Whether this node holds the lease.",
        head.is_some_and(|head| head.is_led_by(process)).into(),
    );
    add(
        "onesum_upload_limit",
        "The uploads that may await a verdict before this node refuses new ones.",
        admission.compute_window_size() as f64,
    );
    add(
        "onesum_staging_slots",
        "The most uploads that this node can hold.",
        staging.slot_count() as f64,
    );
    add(
        "onesum_staging_used_slots",
        "Uploads that are open, broken or queued.",
        usage.slot_count as f64,
    );
    add(
        "onesum_staging_memory_bytes",
        "Memory that holds bodies.",
        usage.memory_bytes as f64,
    );
    add(
        "onesum_staging_allocated_bytes",
        "Memory that holds bodies, or is kept for them.",
        usage.allocated_bytes as f64,
    );
    add(
        "onesum_staging_spill_bytes",
        "Spill space that holds bodies.",
        usage.spill_bytes as f64,
    );
    if let Some(open) = &status.open_round {
        add(
            "onesum_open_round",
            "The round that takes uploads.",
            open.round.0 as f64,
        );
        add(
            "onesum_open_round_members",
            "Members of the open round, at all nodes.",
            open.member_count.into(),
        );
        add(
            "onesum_awaiting_model",
            "Whether the open round is paused until the trainer assigns its model.",
            open.is_awaiting_model.into(),
        );
    }
    if head.is_some() {
        add(
            "onesum_unfinalized_rounds",
            "Closed rounds without an outcome.",
            status.unfinalized_round_count as f64,
        );
    }
    // The rounds that a retirement aborts are no failure.
    if let Some(last) =
        (status.outcomes.first()).filter(|_| head.is_none_or(|head| head.last_round.is_none()))
    {
        add(
            "onesum_last_outcome_round",
            "The latest round with an outcome.",
            last.round.0 as f64,
        );
        add(
            "onesum_last_outcome_members",
            "Members of that round.",
            last.member_count.into(),
        );
        add(
            "onesum_last_outcome_aborted",
            "Whether that round was aborted.",
            last.abort_reason.is_some().into(),
        );
    }
    if task_name.is_some() {
        return gauges;
    }
    add(
        "onesum_memory_budget_bytes",
        "The most memory that this process uses.",
        budget.total_bytes as f64,
    );
    add(
        "onesum_max_connections",
        "The most connections that this node keeps open.",
        budget.max_connections as f64,
    );
    add(
        "onesum_pending_link",
        "Whether the replicas have yet to sign a genesis, recovery or roster change.",
        status.has_pending_link.into(),
    );
    if let Some(log_epoch) = status.log_epoch {
        add(
            "onesum_log_epoch",
            "The number of joins, roster changes and recoveries since the genesis.",
            log_epoch as f64,
        );
    }
    if let Some(version) = status.map_version {
        add(
            "onesum_cluster_map_version",
            "The version of the cluster map that this node uses.",
            version as f64,
        );
    }
    for (index, replica) in status.replicas.iter().enumerate() {
        let labels = [("replica", index.to_string())];
        add_labelled(
            "onesum_replica_up",
            "Whether an enclave replica can vote, and holds the seeds of the unfinished rounds.",
            &labels,
            replica.error.is_none().into(),
        );
        if let Some(bytes) = replica.peak_memory_bytes {
            add_labelled(
                "onesum_replica_peak_memory_bytes",
                "A replica's peak resident memory.",
                &labels,
                bytes as f64,
            );
        }
        add_labelled(
            "onesum_replica_member",
            "Whether an enclave replica answers as a member of the log, and so can vote.",
            &labels,
            matches!(
                replica.membership,
                Some(Membership::Member | Membership::Repairing)
            )
            .into(),
        );
    }
    for (index, member) in status.ledger_members.iter().enumerate() {
        add_labelled(
            "onesum_ledger_member_up",
            "Whether an etcd member answers and reaches a quorum.",
            &[("member", index.to_string())],
            member.error.is_none().into(),
        );
    }
    for store in &status.stores {
        let labels = [("store", store.name.replace("store-", ""))];
        add_labelled(
            "onesum_store_up",
            "Whether a blob store takes writes.",
            &labels,
            store.error.is_none().into(),
        );
        add_labelled(
            "onesum_store_label_mismatch",
            "Whether a blob store's volume lacks the label that the cluster map gives it.",
            &labels,
            store.has_label_mismatch.into(),
        );
    }

    gauges
}
