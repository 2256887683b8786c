//! Nodes behind slow links.

use std::path::Path;
use std::time::Duration;

use onesum_cluster::{Backend, Cluster, Link};
use onesum_testing::wait_for_value;

use crate::delay::DelayedNetwork;
use crate::harness::{FLOOR, Service, build_options};
use crate::support::{Workspace, get_program};

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_etcd_leader_loses_its_role_while_a_round_takes_uploads() {
    let (workspace, mut network) = (Workspace::new(), DelayedNetwork::default());
    let cluster = Cluster::create_with_routes(
        &workspace.resolve("task"),
        Path::new(get_program()),
        build_options(Backend::Cluster),
        |link: &Link| match link.target.starts_with("etcd") {
            true => network.add_proxy(link),
            false => link.address,
        },
    );
    let mut service = Service::new(workspace, cluster.unwrap());
    service.start_nodes().await;
    let find_leader = async || {
        let members = service.fetch_status().await.ledger_members;
        members.into_iter().find(|member| member.is_leader)
    };
    let slow_name = wait_for_value(find_leader).await.name;
    network.set_round_trip(&slow_name, Duration::from_millis(200));

    let wait_for_successor = wait_for_value(async || {
        let members = service.fetch_status().await.ledger_members;
        let slow = members.iter().find(|member| member.name == slow_name)?;
        (slow.latency_us? >= 200_000 && !slow.is_leader).then_some(())?;
        members.into_iter().find(|member| member.is_leader)
    });
    let (cohort, _) = tokio::join!(service.fill_round(1, FLOOR), wait_for_successor);
    service.publish_round(&cohort).await;
    let status = service.run_client_command("status");
    for expected in [
        "healthy, leader, latency ",
        "archive, latency ",
        "MB, latency ",
    ] {
        assert!(status.contains(expected), "{status}");
    }
}
