//! The memory of a real, capped process at the limits of a task.

mod common;

use common::Cluster;
use common::load::Load;
use futures::future::join_all;
use onesum_crypto::{MAX_CLIENTS, MAX_DIMENSION};
use onesum_enclave::MAX_WORKER_COUNT;
use onesum_launcher::PermitScope;
use onesum_log::RecoveryBase;
use onesum_protocol::{Digest, ENCLAVE_MEMORY_CAP_BYTES, MAX_TASK_COUNT};
use onesum_quorum::LinkRequest;
use onesum_quorum::testing::create_task;

/// Its proofs take the most memory to verify.
const NORM_BOUND: u64 = 1 << 38;

/// Filling the device tables needs up to 1,000,000 members, so the test leaves memory for them
/// instead: 3.6 MB while a table grows, besides the tables that fit the accumulators' budget.
const GROWTH_BYTES: u64 = 3_600_000;

/// For a task whose tables stay small.
const MIN_RESERVED_BYTES: u64 = 6_500_000;

/// Two full tables fit beside two rounds' sums.
const FULL_TABLE_BYTES: u64 = 4_450_000;

#[tokio::test(flavor = "multi_thread")]
async fn largest_task_fits_the_cap_while_feeders_reset_each_other() {
    let cluster = Cluster::start_with(6, |parameters| {
        (parameters.dimension, parameters.max_clients) = (MAX_DIMENSION as u32, MAX_CLIENTS);
        parameters.norm_bound = Some(NORM_BOUND);
    })
    .await;
    let load = Load::prepare(&cluster).await;
    load.release_first_round().await;
    let run_feeder = async |_| {
        for _ in 0..4 {
            assert!(load.feed_batches(&load.batches[0]).await);
        }
    };
    let feeders = join_all((0..2 * MAX_WORKER_COUNT).map(run_feeder));
    tokio::join!(feeders, load.run_everything(3));
    assert_peak_fits(&cluster, 2 * FULL_TABLE_BYTES + GROWTH_BYTES);
}

fn assert_peak_fits(cluster: &Cluster, reserved_bytes: u64) {
    let peak_bytes = cluster.read_process_status(0).vmpeak.unwrap() << 10;
    println!("{peak_bytes} bytes of address space");
    assert!(
        peak_bytes <= ENCLAVE_MEMORY_CAP_BYTES - reserved_bytes,
        "{peak_bytes}"
    );
}

/// Its proofs are small, so several batches fit a request's limit, but their claims are not.
const UNCODED_NORM_BOUND: u64 = 1 << 34;

/// With the most tasks, these links nearly fill the chain.
const ROSTER_CHANGE_COUNT: u8 = 125;
const RECOVERY_COUNT: u32 = 12;

async fn change_roster(cluster: &mut Cluster, change_index: u8) {
    let state = cluster.connect().fetch_state().await.unwrap();
    let mut roster = state.state().roster.clone();
    roster.measurements.truncate(2);
    roster.measurements.push(Digest([change_index; 32]));
    let [first_key, second_key, _] = &cluster.fixture.owner_keys;
    let owners = [(0, first_key), (1, second_key)];
    let request = LinkRequest::sign_roster_change(state.state(), roster, owners);
    cluster.permit_link(&request, PermitScope::Directory);
    cluster.complete_link(&request).await;
}

async fn recover_log(cluster: &mut Cluster, recovery_count: u32) {
    let state = cluster.connect().fetch_state().await.unwrap();
    let base = RecoveryBase::State {
        certified: Box::new(state.certified().clone()),
        extension: Default::default(),
        absent_indexes: Vec::new(),
        nonce: [0; 32],
    };
    let request = cluster.sign_recovery(base, recovery_count);
    cluster.permit_link(&request, PermitScope::Directory);
    cluster.complete_link(&request).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn large_claims_fit_the_cap_beside_the_most_tasks_and_a_long_chain() {
    let mut cluster = Cluster::start_with(4, |parameters| {
        (parameters.dimension, parameters.max_clients) = (MAX_DIMENSION as u32, 40_000);
        parameters.norm_bound = Some(UNCODED_NORM_BOUND);
    })
    .await;
    let quorum = cluster.connect();
    for task_index in 1..MAX_TASK_COUNT {
        let name = task_index.to_string();
        create_task(&quorum, &cluster.fixture, &name, |spec| spec.dimension = 8).await;
    }
    for change_index in 0..ROSTER_CHANGE_COUNT {
        change_roster(&mut cluster, change_index).await;
    }
    for recovery_count in 1..=RECOVERY_COUNT {
        recover_log(&mut cluster, recovery_count).await;
    }
    let load = Load::prepare(&cluster).await;
    load.release_first_round().await;
    load.run_everything(1).await;
    assert_peak_fits(&cluster, MIN_RESERVED_BYTES);
}
