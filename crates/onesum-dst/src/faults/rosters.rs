//! The owners' changes of the replicas and the keys of a running deployment.

use std::ops::Range;

use onesum_protocol::{Policy, Roster};

use super::FaultInjector;
use super::storage::MIN_DOWNTIME;
use crate::network::{Host, sleep_randomly};
use crate::operator::{complete_roster_change, repeat_command_with_kill};

/// The time between the changes at two hosts, in milliseconds.
const HOST_INTERVAL_MS: Range<f64> = 10.0..2_000.0;

impl FaultInjector<'_> {
    pub(super) async fn replace_replica(&self, selector: usize, is_lost: bool) {
        let (cluster, _guard) = (self.cluster, self.replica_state_lock.lock().await);
        let index = selector % usize::from(cluster.get_trust().task.replica_set().replica_count());
        let host = &cluster.replicas[index];
        if is_lost {
            host.destroy_original();
        }
        let successor = cluster.keyring.start_replica(&host.get_original(), index);
        host.add_successor(successor.instance.clone());
        let edit = |roster: &mut Roster| successor.enter_roster(roster);
        complete_roster_change(cluster, "replace-replica", edit).await;
        for aggregator_count in 0..=cluster.plan.aggregator_count {
            host.route_to_successor(aggregator_count);
            sleep_randomly(HOST_INTERVAL_MS).await;
        }
        host.remove_instance(true);
        self.wait_for_repair(&[index]).await;
    }

    pub(super) async fn add_replicas(&self) {
        let cluster = self.cluster;
        let indexes = cluster.plan.count_replicas()..cluster.replicas.len();
        if cluster.get_trust().task.voting_keys().len() == indexes.end {
            return;
        }
        let edit = |roster: &mut Roster| {
            (cluster.spare_replicas.iter()).for_each(|spare| spare.enter_roster(roster))
        };
        complete_roster_change(cluster, "add-replicas", edit).await;
        self.wait_for_repair(&Vec::from_iter(indexes)).await;
    }

    pub(super) async fn rotate_owner_keys(&self) {
        let keys = std::array::from_fn(|_| self.cluster.keyring.generate_key().public_key());
        let edit = |roster: &mut Roster| roster.authorities.owner_keys = keys;
        complete_roster_change(self.cluster, "rotate-owner-keys", edit).await;
        self.change_policy("rotate-owner-keys", |_| ()).await;
    }

    pub(super) async fn rotate_receipt_key(&self) {
        let cluster = self.cluster;
        let key = cluster.staged_receipt_key.public_key();
        (self.change_policy("rotate-receipt-key", |policy| policy.add_receipt_key(key))).await;
        *cluster.receipt_key.lock() = cluster.staged_receipt_key.clone();
        *cluster.outdated_host.lock() = None;
        for index in 0..cluster.plan.aggregator_count {
            sleep_randomly(HOST_INTERVAL_MS).await;
            self.crash_hosts(vec![Host::Aggregator(index)], MIN_DOWNTIME)
                .await;
        }
        repeat_command_with_kill(cluster, "rotate-receipt-key --retire", async |admin| {
            let (ledger, owner_keys) = (admin.verify_ledger().await?, cluster.list_owner_keys());
            let positions = ledger.list_task_positions().await?;
            let edit = |policy: &mut Policy| policy.retire_receipt_keys(key, &positions);
            ledger.change_policy(owner_keys.each_ref(), edit).await
        })
        .await;
    }

    async fn change_policy(&self, name: &str, edit: impl Fn(&mut Policy)) {
        repeat_command_with_kill(self.cluster, name, async |admin| {
            let (ledger, owner_keys) =
                (admin.verify_ledger().await?, self.cluster.list_owner_keys());
            ledger.change_policy(owner_keys.each_ref(), &edit).await
        })
        .await;
    }
}
