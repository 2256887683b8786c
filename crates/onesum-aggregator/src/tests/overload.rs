//! The memory budget, and the share of connections that waiting devices get.

mod request_bodies;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Task, TaskParameters};
use onesum_transport::CONNECTION_MEMORY_BYTES;
use tokio::io::AsyncWriteExt;

use super::harness::{Cluster, get_code};
use super::partial_upload::{read_reply, send_prefix, wait_for_prefix};
use crate::MemoryLimit::{Budget, HostShare};
use crate::{INITIAL_MAX_CONNECTIONS, MemoryBudget};

const GIB: u64 = 1 << 30;

fn build_full_size_task() -> Task {
    Task::new(TaskParameters {
        dimension: 2_000_000,
        max_clients: 65_535,
        ..Cluster::new(1).trust().task.parameters().clone()
    })
    .unwrap()
}

#[test]
fn every_limit_is_either_refused_or_holds_all_shares_and_an_upload() {
    let task = build_full_size_task();
    for limit_bytes in (0..8 * GIB).step_by(7 << 20).chain([u64::MAX]) {
        for limit in [Budget(limit_bytes), HostShare(limit_bytes)] {
            for max_staging_bytes in [None, Some(16 << 20), Some(u64::MAX)] {
                match MemoryBudget::plan(&task, false, limit, usize::MAX, max_staging_bytes) {
                    Ok(budget) => {
                        let connection_bytes =
                            budget.max_connections as u64 * CONNECTION_MEMORY_BYTES;
                        assert!(
                            budget.reserved_bytes + connection_bytes + budget.staging_bytes
                                < budget.total_bytes
                        );
                        assert!(budget.total_bytes <= limit_bytes);
                        assert!(budget.staging_bytes > task.compute_upload_size(6) as u64);
                        assert!(budget.max_connections > 256);
                        let member_count = if limit_bytes < 3 * GIB / 2 {
                            2_000
                        } else {
                            65_535
                        };
                        assert!(budget.has_room_for(member_count, 0));
                    }
                    Err(error) => assert!(limit_bytes < GIB / 2, "{error}"),
                }
            }
        }
    }
}

#[test]
fn default_budget_of_a_32_gb_host_holds_a_whole_cohort_of_long_polls() {
    let limit = HostShare(32_000_000_000);
    let budget = MemoryBudget::plan(
        &build_full_size_task(),
        false,
        limit,
        INITIAL_MAX_CONNECTIONS,
        None,
    )
    .unwrap();
    assert!(budget.max_connections / 4 * 3 > 40_000);
    assert!(budget.total_bytes < 17_000_000_000);
}

#[test]
fn configured_shares_are_kept_if_the_host_has_room_and_lowered_otherwise() {
    let task = build_full_size_task();
    let plan = |host_bytes| {
        MemoryBudget::plan(&task, false, HostShare(host_bytes), 16_384, Some(8 * GIB)).unwrap()
    };
    let (large, small) = (plan(16 * GIB), plan(4 * GIB));
    assert_eq!(
        (large.max_connections, large.staging_bytes),
        (16_384, 8 * GIB)
    );
    assert!(small.max_connections < 16_384 && small.total_bytes < 7 * GIB / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn members_beyond_a_small_budget_are_refused_and_every_receipt_is_published() {
    let mut cluster = Cluster::new(10);
    let plan = |limit| MemoryBudget::plan(&cluster.trust().task, false, limit, 1_000, None).ok();
    let (limit, budget) = ((1..).map(|mib| Budget(mib << 20)))
        .find_map(|limit| Some((limit, plan(limit)?)))
        .unwrap();
    cluster.settings.memory_limit = limit;
    let node = cluster.start_node().await;
    let member_count = budget.find_max_member_count() as usize;
    let round = cluster.fetch_open_round(&node).await;
    let phones = cluster.prepare_phones(&round, member_count + 1);
    let (members, excess) = phones.split_at(member_count);
    let (last_member, earlier_members) = members.split_last().unwrap();
    cluster.upload_all(&node, earlier_members).await;

    // An incomplete upload reserves no member's memory, or stalled devices could exclude all others.
    let mut stalled = send_prefix(&node, &excess[0], 1).await;
    wait_for_prefix(&node, &excess[0], 1).await;
    cluster.assert_receipt(last_member, &node.upload(last_member).await.unwrap());
    stalled.write_all(&excess[0].body[1..]).await.unwrap();
    assert!(read_reply(stalled).await.contains("no room for more"));
    assert_eq!(
        get_code(node.upload(&excess[0]).await),
        Some(ErrorCode::Overloaded)
    );
    cluster.assert_receipt(&members[0], &node.upload(&members[0]).await.unwrap());
    cluster.close_round().await;
    cluster.assert_published(&node, members).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn excess_long_polls_are_refused_and_the_others_outlast_the_uploads() {
    const POLL_PATH: &str = "/rounds/1/outcome?wait_ms=20000";
    let mut cluster = Cluster::new(10);
    cluster.settings.max_connections = 400;
    let node = cluster.start_node().await;
    let mut polls: FuturesUnordered<_> = (0..320).map(|_| node.get(POLL_PATH)).collect();
    for _ in 300..320 {
        assert_eq!(
            get_code(polls.next().await.unwrap()),
            Some(ErrorCode::Overloaded)
        );
    }
    let refusal = node
        .http
        .get(format!("{}{POLL_PATH}", node.url))
        .send()
        .await
        .unwrap();
    assert_eq!(refusal.headers()["retry-after"], "20");
    cluster.fill_round(&node, 20).await;
    cluster.close_round().await;
    assert_eq!(polls.map(get_code).collect::<Vec<_>>().await, [None; 300]);
}
