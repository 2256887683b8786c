//! Replacement of stores, etcd members and replicas, as `docs/runbooks.md` describes it.

use std::fs;
use std::time::Duration;

use onesum_client::Wait;
use onesum_cluster::Backend;
use onesum_launcher::StateFile;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_testing::{wait_until, wait_until_async};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::backup::abort_empty_round;
use crate::harness::{
    AGGREGATORS, ENCLAVES, FLOOR, Service, build_options, empty_directory, read_etcd_setting,
    run_etcdctl,
};
use crate::support::list_files;

#[tokio::test(flavor = "multi_thread")]
async fn the_only_store_is_not_removed_while_its_mount_is_missing() {
    let mut options = build_options(Backend::Cluster);
    options.store_count = 1;
    let mut service = Service::start(options).await;
    abort_empty_round(&service, 1).await;
    service.workspace.expect_success("add-store task");
    service.cluster.load_added_nodes().unwrap();
    service.kill_nodes(&AGGREGATORS);
    service.kill_nodes(&["store-0"]);
    // An earlier copy of the disk has its label.
    let directory = service.cluster.get_data_directory("store-0");
    fs::remove_dir_all(directory.join("results")).unwrap();
    for name in ["store-0", "store-1"] {
        start_store(&mut service, name).await;
    }
    let (command, reason) = ("remove-store store-0", "has all files of round 1");
    service.expect_operator_failure(command, reason);

    service.kill_nodes(&["store-0"]);
    empty_directory(&directory);
    start_store(&mut service, "store-0").await;
    service.expect_operator_failure(command, "the volume has no label");
    service.run_operator_command("set-store store-0 --format");
    service.start_nodes().await;
    service.expect_operator_failure(command, reason);
    service.run_operator_command("remove-store store-0 --accept-lost-results");
    service.kill_nodes(&["store-0"]);
    abort_empty_round(&service, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unreachable_store_with_the_only_copy_of_a_result_is_not_removed() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    service.workspace.expect_success("add-store task");
    service.cluster.load_added_nodes().unwrap();
    service.start_nodes().await;
    // Store 2 misses the round, and store 1 loses its disk before a repair.
    service.kill_nodes(&["store-2"]);
    let cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&cohort).await;
    service.kill_nodes(&[&AGGREGATORS[..], &["store-0", "store-1"]].concat());
    empty_directory(&service.cluster.get_data_directory("store-1"));
    for name in ["store-1", "store-2"] {
        start_store(&mut service, name).await;
    }
    service.run_operator_command("set-store store-1 --format");
    service.expect_operator_failure("remove-store store-0", "has all files of round 1");

    start_store(&mut service, "store-0").await;
    service.run_operator_command("remove-store store-0");
    service.kill_nodes(&["store-0"]);
    service.start_node(AGGREGATORS[0]).await;
    cohort.assert_published(&service.build_client()).await;
}

/// Starts the store `name`, and waits until it listens.
pub async fn start_store(service: &mut Service, name: &str) {
    service.cluster.start(name).unwrap();
    let mut nodes = service.cluster.get_nodes().iter();
    let address = nodes.find(|node| node.name == name).unwrap().listen[0];
    wait_until_async("the store listens", async || {
        tokio::net::TcpStream::connect(address).await.is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_store_is_replaced_in_turn_during_a_round() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let finished_cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&finished_cohort).await;
    let cohort = service.fill_round(2, FLOOR).await;

    // With the aggregators down, only the command can restore copies.
    service.kill_nodes(&AGGREGATORS);
    service.run_operator_command("repair");
    for name in ["store-0", "store-1", "store-2"] {
        service.kill_nodes(&[name]);
        service.expect_operator_failure("repair", "replace no other store");
        empty_directory(&service.cluster.get_data_directory(name));
        start_store(&mut service, name).await;
        service.expect_operator_failure("repair", "replace no other store");
        service.run_operator_command(&format!("set-store {name} --format"));
        let output = service.run_operator_command("repair");
        assert!(!output.contains("copies written: 0"), "{output}");
    }

    let results = service
        .cluster
        .get_data_directory("store-1")
        .join("results");
    let path = list_files(&results).remove(0);
    let contents = fs::read(&path).unwrap();
    fs::write(&path, vec![0; contents.len()]).unwrap();
    let output = service.run_operator_command("repair --scrub");
    assert!(output.contains("copies written: 1\n"), "{output}");
    assert!(fs::read(&path).unwrap() == contents);

    service.start_nodes().await;
    service.publish_round(&cohort).await;
    finished_cohort
        .assert_published(&service.build_client())
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_are_added_and_removed_while_phones_upload() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let finished_cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&finished_cohort).await;
    service.expect_operator_failure("remove-store store-0", "add a store first");
    service.expect_operator_failure("remove-store store-9", "has no store-9");

    let (client, mut cohort) = (service.build_client(), service.wait_for_round(2).await);
    let (phones, stop) = (
        service.prepare_phones(&cohort.round, FLOOR),
        CancellationToken::new(),
    );
    let stopped = stop.clone();
    let uploads = tokio::spawn(async move {
        for phones in phones.chunks(10) {
            cohort.upload_all(&client, phones).await;
            (stopped.run_until_cancelled(sleep(Duration::from_millis(200)))).await;
        }
        cohort
    });
    for name in ["store-3", "store-4"] {
        service.workspace.expect_success("add-store task");
        service.cluster.load_added_nodes().unwrap();
        if name == "store-3" {
            // A drain cannot be undone, and would put the stopped store in the archive.
            service.expect_operator_failure("remove-store store-2", "store-3 takes no write");
        }
        service.start_node(name).await;
    }
    service.run_operator_command("remove-store store-0");
    // The second store is lost before its removal.
    service.kill_nodes(&["store-0", "store-1"]);
    service.run_operator_command("remove-store store-1");
    let stores = service.fetch_status().await.stores;
    assert!(stores.iter().all(|store| store.name != "store-0"));

    // Only the added stores remain, and one aggregator knows of them only from its start.
    service.kill_nodes(&["store-2", AGGREGATORS[0]]);
    service.start_node(AGGREGATORS[0]).await;
    stop.cancel();
    service.publish_round(&uploads.await.unwrap()).await;
    let client = service.build_client_of(vec![service.get_url()]);
    finished_cohort.assert_published(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn etcd_member_is_replaced_during_a_round() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let client = service.build_client();
    let mut cohort = service.wait_for_round(1).await;
    let phones = service.prepare_phones(&cohort.round, FLOOR);
    let replace_member = async || {
        service.kill_nodes(&["etcd-2"]);
        let cluster = &service.cluster;
        empty_directory(&cluster.get_data_directory("etcd-2"));
        // etcd refuses a change of members until its peers have been connected for five seconds.
        let run_until_accepted = |arguments: &str| {
            wait_until(arguments, || {
                run_etcdctl(cluster.get_directory(), "etcd-0", arguments).is_ok()
            });
        };
        run_until_accepted("endpoint health");
        let members = run_etcdctl(cluster.get_directory(), "etcd-0", "member list").unwrap();
        let line = members.lines().find(|line| line.contains(", etcd-2, "));
        let (member_id, _) = line.unwrap().split_once(',').unwrap();
        run_until_accepted(&format!("member remove {member_id}"));
        let peer_url = read_etcd_setting(
            cluster.get_directory(),
            "etcd-2",
            "initial-advertise-peer-urls",
        );
        run_until_accepted(&format!("member add etcd-2 --peer-urls {peer_url}"));
        let path = cluster.get_config_path("etcd-2");
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config.replace("state: new", "state: existing")).unwrap();
        service.start_nodes().await;
    };
    cohort.upload_during(&client, &phones, replace_member).await;

    // From here on, the ledger has a quorum only with the new member.
    wait_until("the new member is healthy", || {
        run_etcdctl(service.cluster.get_directory(), "etcd-2", "endpoint health").is_ok()
    });
    service.kill_nodes(&["etcd-0"]);
    wait_until("a leader is elected", || {
        run_etcdctl(service.cluster.get_directory(), "etcd-2", "endpoint health").is_ok()
    });
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_with_an_old_and_an_empty_disk_catch_up_and_vote() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let state_file = StateFile::new(&service.cluster.get_data_directory(ENCLAVES[0]));
    let old_state = state_file.load_state().unwrap().into_current().unwrap();
    let wait_for_replicas = async |service: &Service, next_round| {
        wait_until_async("every replica is current", async || {
            let quorum = service.connect_quorum(service.workspace.read_trust());
            quorum.probe_replicas().await.iter().all(|replica| {
                matches!(replica, Ok(state) if state.next_round == RoundNumber(next_round))
            })
        })
        .await;
    };
    service.run_operator_command("close 1");
    wait_for_replicas(&service, 2).await;

    service.kill_nodes(&[ENCLAVES[0]]);
    state_file.store_state(&old_state).unwrap();
    service.start_nodes().await;
    service.run_operator_command("close 2");
    wait_for_replicas(&service, 3).await;

    let cohort = service.fill_round(3, FLOOR).await;
    service.erase_replicas(&[ENCLAVES[1]]);
    service.start_nodes().await;
    service.wait_for_members(2).await;
    // With one of the others down, the round needs the votes of both restored replicas.
    service.kill_nodes(&[ENCLAVES[2]]);
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn round_without_checkpoints_waits_for_the_operator_to_abort_it() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.fill_round(1, FLOOR).await;
    service.expect_operator_failure("abort 1", "only a closed round");
    service.kill_nodes(&AGGREGATORS);
    for index in 0..3 {
        let store = service
            .workspace
            .resolve(format!("task/storage/blobs-{index}"));
        // A checkpoint is on only two of the stores.
        fs::create_dir_all(store.join("checkpoints")).unwrap();
        empty_directory(&store.join("checkpoints"));
    }
    service.start_nodes().await;
    service.run_operator_command("close 1");
    wait_until("the log names the remedy", || {
        AGGREGATORS.iter().any(|name| {
            let log = fs::read_to_string(service.cluster.get_log_path(name)).unwrap();
            log.contains("run `onesum abort 1`")
        })
    });
    let result = (service
        .build_client()
        .fetch_outcome(RoundNumber(1), Wait::NonBlocking))
    .await;
    assert_eq!(result.unwrap_err().code(), Some(ErrorCode::OutcomePending));

    service.run_operator_command("abort 1");
    assert_eq!(
        service.expect_abort(1, AbortReason::StorageLost).await,
        FLOOR
    );
    service.fill_round(2, 1).await;
}
