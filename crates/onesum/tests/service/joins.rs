//! Replicas that lose their disks join again, and no operator acts.

use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::api::Membership;
use onesum_testing::wait_until_async;

use crate::copies::{assert_round_is_in_gap, erase_host_memory, stop_nodes};
use crate::harness::{ENCLAVES, FLOOR, Service, apply_timeout, build_options, empty_directory};
use crate::phones::Cohort;
use crate::recoveries::recover_and_publish;

impl Service {
    /// Kills the replicas `names`, and empties their disks.
    pub fn erase_replicas(&mut self, names: &[&str]) {
        self.kill_nodes(names);
        for name in names {
            empty_directory(&self.cluster.get_data_directory(name));
        }
    }

    /// Waits until the log has had `change_count` joins and links after its genesis, and every replica is healthy.
    pub async fn wait_for_members(&self, change_count: u64) {
        wait_until_async("every replica is a member", async || {
            let status = self.fetch_status().await;
            status.log_epoch == Some(change_count)
                && (status.replicas.iter()).all(|one| one.membership == Some(Membership::Member))
        })
        .await;
    }

    /// Lets the deadline close the cohort's round, which must then publish exactly that cohort.
    async fn publish_at_deadline(&self, cohort: &Cohort) {
        let control = self.connect_round_control().await;
        let closure = control.pass_deadlines(cohort.round.number());
        apply_timeout(closure).await.unwrap();
        cohort.assert_published(&self.build_client()).await;
    }
}

fn build_six_replica_options() -> InitOptions {
    InitOptions {
        replica_count: 6,
        ..build_options(Backend::Cluster)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn three_disks_are_replaced_in_turn_under_load_within_one_round() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let (client, mut cohort) = (service.build_client(), service.wait_for_round(1).await);
    for (change_count, name) in (1..).zip(&ENCLAVES[..3]) {
        // These uploads are sealed to the key that is about to be lost.
        let round = service.wait_for_round(1).await.round;
        let phones = service.prepare_phones(&round, FLOOR.div_ceil(3));
        let replace_disk = async || {
            service.erase_replicas(&[name]);
            service.cluster.start(name).unwrap();
        };
        cohort.upload_during(&client, &phones, replace_disk).await;
        service.wait_for_members(change_count).await;
    }
    // No replica that remains has the key to which the first uploads were sealed, and a restart drops their sums.
    service.kill_nodes(&ENCLAVES);
    for name in &ENCLAVES[..3] {
        service.cluster.start(name).unwrap();
    }
    service.publish_at_deadline(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn six_replicas_lose_two_disks_directly_after_receipts() {
    let mut service = Service::start(build_six_replica_options()).await;
    let first = service.fill_round(1, FLOOR).await;
    service.erase_replicas(&ENCLAVES[..2]);
    service.publish_at_deadline(&first).await;

    // The two join during the next round, which then needs them for its quorum.
    let second = service.fill_round(2, FLOOR).await;
    service.start_nodes().await;
    service.wait_for_members(2).await;
    service.erase_replicas(&ENCLAVES[2..]);
    service.publish_at_deadline(&second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_replicas_that_lose_two_disks_halt_until_a_recovery() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.fill_round(1, FLOOR).await;
    service.erase_replicas(&ENCLAVES[..2]);
    recover_and_publish(&mut service, 1).await;
    assert_round_is_in_gap(&service, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn total_power_loss_under_load_needs_no_operator() {
    let mut service = Service::start(build_six_replica_options()).await;
    let (client, mut cohort) = (service.build_client(), service.wait_for_round(1).await);
    // The uploads after the reboot confirm the replicas' states.
    let phones = service.prepare_phones(&cohort.round, FLOOR * 17 / 10);
    let cut_power = async || {
        stop_nodes(&mut service);
        erase_host_memory(&service);
        service.start_nodes().await;
    };
    cohort.upload_during(&client, &phones, cut_power).await;
    service.publish_at_deadline(&cohort).await;
    // Every replica has kept its ballot key.
    service.wait_for_members(0).await;
}
