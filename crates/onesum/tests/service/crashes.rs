//! SIGKILL of aggregators, replicas and launchers.

use std::time::Duration;

use onesum_cluster::Backend;
use onesum_quorum::{QuorumError, StoredBatch};
use onesum_testing::wait_until;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::harness::{AGGREGATORS, ENCLAVES, FLOOR, Service, apply_timeout, build_options};
use crate::phones::{certify_phones, release_batches};
use crate::support::{is_alive, send_signal};

#[tokio::test(flavor = "multi_thread")]
async fn killing_any_or_all_nodes_loses_no_receipted_update() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let client = service.build_client();
    let mut cohort = service.wait_for_round(1).await;
    let all_nodes = [&AGGREGATORS[..], &ENCLAVES].concat();
    let groups = [&AGGREGATORS[..], &ENCLAVES, &all_nodes];
    for names in all_nodes.chunks(1).chain(groups) {
        let phones = service.prepare_phones(&cohort.round, FLOOR / 10);
        let crash = async || {
            service.kill_nodes(names);
            service.start_nodes().await;
        };
        cohort.upload_during(&client, &phones, crash).await;
    }

    // The last crash interrupts the finalization, and leaves only a bare quorum.
    service.run_operator_command("close 1");
    service.kill_nodes(&all_nodes);
    for name in [AGGREGATORS[1]].iter().chain(&ENCLAVES[1..]) {
        service.cluster.start(name).unwrap();
    }
    cohort.assert_published(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn round_with_600_receipts_survives_an_outage_past_its_deadline() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let client = service.build_client();
    let mut cohort = service.fill_round(1, 600).await;
    service.kill_nodes(&AGGREGATORS);
    let (admin, round) = (service.connect_round_control().await, cohort.round.number());
    let remaining = Duration::from_secs(2);
    admin.set_remaining_time(round, remaining).await.unwrap();
    sleep(2 * remaining).await;
    service.start_nodes().await;
    let phones = service.prepare_phones(&cohort.round, FLOOR - 600);
    cohort.upload_all(&client, &phones).await;
    apply_timeout(admin.pass_deadlines(round)).await.unwrap();
    cohort.assert_published(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_refuse_a_second_client_set_also_after_a_restart() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let round = service.wait_for_round(1).await.round;
    let trust = service.fetch_trust().await;
    service.kill_nodes(&AGGREGATORS);
    let phones = service.prepare_phones(&round, FLOOR + 1);
    // The difference of these sets' sums would be the first phone's update.
    let quorum = service.connect_quorum(trust.clone());
    let second_set = certify_phones(&quorum, &round, &phones[1..]).await;
    let first_set = [
        certify_phones(&quorum, &round, &phones[..1]).await,
        second_set.clone(),
    ]
    .concat();

    let release_key = async |service: &Service, batches: &[StoredBatch]| {
        release_batches(&service.connect_quorum(trust.clone()), &round, batches).await
    };
    let release = release_key(&service, &first_set).await.unwrap();
    assert_conflict(release_key(&service, &second_set).await.unwrap_err());

    service.kill_nodes(&ENCLAVES);
    for name in ENCLAVES {
        service.start_node(name).await;
    }
    assert_conflict(release_key(&service, &second_set).await.unwrap_err());
    assert!(release_key(&service, &first_set).await.unwrap() == release);
}

#[track_caller]
fn assert_conflict(error: QuorumError) {
    assert!(matches!(error, QuorumError::OtherRelease), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_launcher_leaves_no_enclave() {
    let service = Service::start(build_options(Backend::Local)).await;
    // A stopped enclave cannot notice that its input has closed.
    for (name, signal) in [(ENCLAVES[0], Signal::CONT), (ENCLAVES[1], Signal::STOP)] {
        let enclave_pid = service.cluster.get_pid(name).unwrap();
        send_signal(enclave_pid, signal);
        send_signal(service.cluster.get_child_pid(name).unwrap(), Signal::KILL);
        wait_until("the enclave has ended", || !is_alive(enclave_pid));
    }
}
