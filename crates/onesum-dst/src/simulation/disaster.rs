//! Ends epoch 0 with a loss of the quorum or a revert, and continues the seed after a recovery.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all};
use onesum_client::Wait;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Hashable, Receipt};
use onesum_sim::history::Timestamp;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::gap_checker::{GapChecker, Revert};
use super::{FAULT_PHASE_TIMEOUT, RECOVERY_TIMEOUT, Simulation, apply_timeout};
use crate::client::create_client;
use crate::devices::{LongLivedDevice, WitnessDelivery};
use crate::faults::FaultInjector;
use crate::network::{Host, HostFault, Rule};
use crate::operator::{Backup, wait_for_halt};
use crate::plan::{Disaster, DisasterKind, PhonePlan, SeedPlan, Trigger};
use crate::trace;

impl Simulation {
    pub(super) async fn run_disaster(&self, plan: &SeedPlan, disaster: &Disaster) {
        let (cluster, injector) = (&self.cluster, FaultInjector::new(&self.cluster));
        let (receipts, backup) = (Mutex::new(Vec::new()), Backup::new());
        let submit_update = async |&start| {
            injector.wait_for_trigger(start).await;
            let (device, submitted_at) = (LongLivedDevice::new(cluster), cluster.clock.read());
            if let Ok(receipt) = device.submit_update().await {
                receipts.lock().push((device, submitted_at, receipt));
            }
        };
        let clients = join(
            join_all(disaster.submissions.iter().map(submit_update)),
            self.permit_releases(&injector, plan.first_release),
        );
        let revert = {
            let halt = async {
                let revert = self.halt_task(&injector, disaster, &backup).await;
                sleep(disaster.operator_delay).await;
                revert
            };
            let step = "the disaster to halt the task";
            let limit =
                compute_halt_timeout(disaster) + plan.compute_extension_time(self.cluster.plan);
            let halt = apply_timeout(step, limit, halt);
            let mut halt = pin!(self.run_observed(halt));
            tokio::select! {
                result = &mut halt => result,
                _ = clients => halt.await,
            }
        };
        let revert = match revert {
            Ok(revert) => revert,
            Err(error) => return trace::record_violation(error),
        };
        self.release_delay.lock().take();
        let absent_hosts = disaster.absent_indexes.iter().copied().map(Host::Replica);
        let absence = injector.start_rule(Rule::Hosts(HostFault::Crash, absent_hosts.collect()));
        let last_round = cluster.get_last_round();
        cluster.recover(&disaster.absent_indexes).await;
        if cluster.get_first_round() <= last_round {
            return trace::record_violation(format!(
                "P6: the recovery uses round {last_round} again"
            ));
        }

        let mut checker = GapChecker::new(cluster.trust_file.task.id(), revert);
        while let Ok(event) = self.events.lock().try_recv() {
            checker.add_event(event);
        }
        (checker.list_violations().iter()).for_each(trace::record_violation);
        let next_epoch = Self::new(cluster.clone(), self.events.clone());
        let after_start = async {
            if let DisasterKind::TotalLoss { .. } = disaster.kind {
                self.repeat_restore(&backup).await;
            }
            let checks = next_epoch.check_gap(&checker, receipts.into_inner());
            let step = "a final answer to each receipt of the earlier epoch";
            let result = apply_timeout(step, RECOVERY_TIMEOUT, checks).await;
            result.unwrap_or_else(trace::record_violation);
            // The next faults assume that no replica is without its state.
            drop(absence);
            let indexes: Vec<_> = (0..cluster.replicas.len()).collect();
            let step = "every replica to join the epoch";
            let result = apply_timeout(step, RECOVERY_TIMEOUT, injector.wait_for_repair(&indexes));
            result.await.unwrap_or_else(trace::record_violation);
        };
        next_epoch.run_last_epoch(plan, after_start).await;
    }

    async fn halt_task(
        &self,
        injector: &FaultInjector<'_>,
        disaster: &Disaster,
        backup: &Backup,
    ) -> Option<Revert> {
        match disaster.kind {
            DisasterKind::TotalLoss { start, is_repeated } => {
                injector.wait_for_trigger(start).await;
                injector
                    .lose_all_disks(backup, disaster.operator_delay)
                    .await;
                if is_repeated {
                    trace::add_count("repeated recoveries", 1);
                    self.cluster.recover(&[]).await;
                    let (device, round) = (
                        LongLivedDevice::new(&self.cluster),
                        self.cluster.get_first_round(),
                    );
                    device.witness_outcome(round).await;
                    self.repeat_restore(backup).await;
                    injector
                        .lose_all_disks(backup, disaster.operator_delay)
                        .await;
                }
                None
            }
            DisasterKind::QuorumLoss {
                start,
                ref replica_indexes,
                disk,
            } => {
                injector.wait_for_trigger(start).await;
                trace::add_count(
                    format!("faults: lose {} replicas", replica_indexes.len()),
                    1,
                );
                injector.wipe_replicas(replica_indexes, disk);
                None
            }
            DisasterKind::SnapshotRevert {
                snapshot,
                witness_delay,
                reboots_hosts,
            } => Some(
                self.revert_deployment(injector, snapshot, witness_delay, reboots_hosts)
                    .await,
            ),
        }
    }

    /// Requires `onesum restore` to succeed.
    async fn repeat_restore(&self, backup: &Backup) {
        let restore = async {
            while backup.restore(&self.cluster).await.replica_error.is_some() {
                sleep(Duration::from_secs(1)).await;
            }
            trace::add_count("backups restored", 1);
        };
        let result = apply_timeout("the restore", RECOVERY_TIMEOUT, restore).await;
        result.unwrap_or_else(trace::record_violation);
    }

    /// Returns once the witness is delivered, or the service has gone on without noticing it.
    async fn revert_deployment(
        &self,
        injector: &FaultInjector<'_>,
        snapshot: Trigger,
        witness_delay: Duration,
        reboots_hosts: bool,
    ) -> Revert {
        let cluster = &self.cluster;
        injector.wait_for_trigger(snapshot).await;
        let head = cluster.read_ledger().read_head().await;
        let head = head.expect("the prefix has written the ledger");
        let (snapshot, round) = (injector.snapshot_deployment(), cluster.get_last_round());
        // This member is missing after the revert, so that a second outcome differs from the first.
        self.phones.run_phone(PhonePlan::RELIABLE).await;
        let device = LongLivedDevice::new(cluster);
        device.witness_outcome(round).await;
        trace::add_count("faults: revert everything", 1);
        trace::add_count("reverts with a reboot", reboots_hosts.into());
        let time = cluster.clock.read();
        injector.revert_deployment(snapshot, reboots_hosts).await;
        sleep(witness_delay).await;

        let is_open = async || cluster.read_ledger().read_open_round().await == Some(round);
        let device = device.restart();
        let delivery = tokio::select! {
            delivery = timeout(RECOVERY_TIMEOUT, device.wait_for_delivery()) => delivery.ok(),
            // Another device's witness came first, and a halted service presents no round to refute.
            () = wait_for_halt(cluster) => WitnessDelivery::observe(cluster).await,
            never = device.follow_rounds() => never,
        };
        trace::record_event(format_args!("the witness's delivery: {delivery:?}"));
        if delivery.is_none() && is_open().await {
            trace::record_violation(format!("the witness of round {round} was not delivered"));
        }
        Revert {
            time,
            delivery,
            first_removed_round: head.pending_round(),
            reboots_hosts,
        }
    }

    /// Requires each certificate of the earlier epoch to stand, and each receipt to get a final answer.
    async fn check_gap(
        &self,
        checker: &GapChecker,
        receipts: Vec<(LongLivedDevice, Timestamp, Receipt)>,
    ) {
        let client = create_client(&self.cluster, PhonePlan::RELIABLE, None);
        for (round, digest) in checker.list_durable_outcomes() {
            let outcome = client.fetch_outcome(round, Wait::NonBlocking).await;
            if !outcome.is_ok_and(|outcome| outcome.outcome().digest() == digest) {
                trace::record_violation(format!(
                    "P6, round {round}: the recovery lost its outcome"
                ));
            }
        }
        for (device, submitted_at, receipt) in receipts {
            let round = receipt.statement.round;
            match device.fetch_final_answer(&receipt).await {
                Ok(true) => trace::add_count("receipts in a gap", 1),
                Ok(false) => {}
                Err(_) if checker.may_lack_submission(round, submitted_at) => {
                    trace::add_count("receipts that a reverted memory image dropped", 1);
                }
                Err(error)
                    if error.code() == Some(ErrorCode::OutcomeLost)
                        && checker.is_removed_by_revert(round) =>
                {
                    trace::add_count("receipts whose result a revert removed", 1);
                }
                Err(error) => trace::record_violation(format!(
                    "P1, round {round}: a receipt got no final answer after the recovery: {error}"
                )),
            }
        }
    }
}

/// A repeated loss has three of the operator's delays, which alone can exceed [`FAULT_PHASE_TIMEOUT`].
fn compute_halt_timeout(disaster: &Disaster) -> Duration {
    match disaster.kind {
        DisasterKind::TotalLoss {
            is_repeated: true, ..
        } => FAULT_PHASE_TIMEOUT.max(3 * (disaster.operator_delay + RECOVERY_TIMEOUT)),
        _ => FAULT_PHASE_TIMEOUT,
    }
}
