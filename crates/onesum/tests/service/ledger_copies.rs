//! Aggregators on a ledger that is not the task's, or that lacks acknowledged commands.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use onesum_aggregator::RoundControl;
use onesum_cluster::{Backend, Cluster, InitOptions};
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_storage::{LedgerConfig, open_ledger};
use onesum_testing::{find_program, wait_until, wait_until_async};
use url::Url;

use crate::backup::restore_ledger;
use crate::copies::{copy_contents, stop_nodes};
use crate::harness::{
    AGGREGATORS, ENCLAVES, ETCD_MEMBERS, FLOOR, Service, build_options, empty_directory,
    find_activate_command, restore_etcd_snapshot, run_etcdctl,
};
use crate::support::{ChildGuard, TIMEOUT, Workspace, build_http_client, get_program};

const LEDGER_PATH: &str = "task/storage/ledger/ledger.sqlite";
const DEVICE_ID: &str = "00112233445566778899aabbccddeeff";

#[tokio::test(flavor = "multi_thread")]
async fn replaced_sqlite_file_stops_its_aggregators_and_aborts_no_round() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let cohort = service.fill_round(1, FLOOR).await;
    save_sqlite_ledger(&service, &service.workspace.resolve("saved.sqlite"));
    replace_sqlite_ledger(&service, &service.workspace.resolve("saved.sqlite"));
    for name in AGGREGATORS {
        wait_until("the node has exited", || !service.cluster.is_running(name));
    }

    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum restore").await;
    let output = service.run_operator_command("restore");
    assert!(service.activate_ledger(&output, "").contains("now uses"));
    assert!(
        service
            .activate_ledger(&output, "")
            .contains("already uses")
    );
    service.start_nodes().await;
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregators_on_an_empty_ledger_and_on_a_current_copy_harm_no_round() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let mut cohort = service.fill_round(1, FLOOR).await;
    for (index, directory) in [(1, "empty"), (2, "copy")] {
        let path = service.workspace.resolve(directory).join("ledger.sqlite");
        fs::create_dir(service.workspace.resolve(directory)).unwrap();
        if directory == "copy" {
            save_sqlite_ledger(&service, &path);
        }
        let name = AGGREGATORS[index];
        service.kill_nodes(&[name]);
        service
            .edit_aggregator_config(name, |config| config.ledger = LedgerConfig::Sqlite { path });
        service.cluster.start(name).unwrap();
        wait_until_unready(&service, index, "onesum restore").await;
    }
    for command in ["close 1", "abort 1", "repair"] {
        let command = format!("{command} --config task/aggregator-2/config.toml");
        (service.workspace).expect_failure(&command, 1, "the task uses another ledger");
    }
    let path = service.workspace.resolve("copy/ledger.sqlite");
    let copy = open_ledger(&LedgerConfig::Sqlite { path }, None).await;
    let control = RoundControl::new(copy.unwrap(), service.workspace.read_trust());
    (control
        .set_remaining_time(RoundNumber(1), Duration::ZERO)
        .await)
        .unwrap();

    let client = service.build_client_of(vec![service.get_url()]);
    let phones = service.prepare_phones(&cohort.round, 5);
    cohort.upload_all(&service.build_client(), &phones).await;
    service.run_operator_command("close 1");
    cohort.assert_published(&client).await;

    // The other ledger is activated only while the first is idle. That stops the first's aggregators.
    let config = "--config task/aggregator-1/config.toml";
    let output = (service.workspace).expect_success(&format!("restore {config}"));
    let activate = format!("{} {config}", find_activate_command(&output));
    (service.workspace).expect_failure(&activate, 1, "stop those aggregators");
    service.cluster.pause(AGGREGATORS[0]).unwrap();
    service.workspace.expect_success(&activate);
    service.cluster.resume(AGGREGATORS[0]).unwrap();
    wait_until("the node has exited", || {
        !service.cluster.is_running(AGGREGATORS[0])
    });
    let client = service.build_client_of(vec![service.cluster.get_aggregator_urls().remove(1)]);
    let open_round = client.fetch_open_round().await.unwrap().round;
    assert_eq!(open_round.number(), RoundNumber(2));
}

/// A new epoch has no ledger mark, so the first aggregator that wrote one would take the task.
#[tokio::test(flavor = "multi_thread")]
async fn aggregator_on_another_ledger_does_not_take_over_after_a_recovery() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&AGGREGATORS);
    service.workspace.expect_success("recover task");

    fs::create_dir(service.workspace.resolve("other")).unwrap();
    let path = service.workspace.resolve("other/ledger.sqlite");
    save_sqlite_ledger(&service, &path);
    let ledger = LedgerConfig::Sqlite { path };
    service.edit_aggregator_config(AGGREGATORS[2], |config| config.ledger = ledger);
    service.cluster.start(AGGREGATORS[2]).unwrap();
    wait_until_unready(&service, 2, "onesum restore").await;

    service.kill_nodes(&AGGREGATORS[2..]);
    service.start_node(AGGREGATORS[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_etcd_that_lost_a_revocation_takes_no_upload() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    save_etcd_ledger(&service);
    service.run_operator_command(&format!("revoke {DEVICE_ID}"));
    replace_etcd_ledger(&mut service);
    wait_until_unready(&service, 0, "lost 1 revoke command").await;

    let activate = find_activate_command(&service.run_operator_command("restore"));
    service.expect_operator_failure(&activate, "--accept-lost-revocations");
    service.expect_operator_failure(&format!("revoke {DEVICE_ID}"), "lost 1 revoke command");
    service.workspace.write_file("revoked.txt", DEVICE_ID);
    service.run_operator_command(&format!(
        "{activate} --accept-lost-revocations --revoke revoked.txt"
    ));
    service.start_nodes().await;
    assert_eq!(
        service.run_operator_command("revoke --list").trim(),
        DEVICE_ID
    );
    service.fill_round(1, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn model_assignment_survives_a_restore_of_etcd() {
    check_model_survives(Backend::Cluster, save_etcd_ledger, replace_etcd_ledger).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn model_assignment_survives_the_loss_of_the_ledger_and_all_stores() {
    let restore = |service: &mut Service| {
        service.kill_nodes(&AGGREGATORS);
        empty_directory(&service.workspace.resolve("task/storage"));
        service.run_operator_command("format");
        let output = service.run_operator_command("restore");
        assert!(output.contains("round 1 has model"), "{output}");
        service.activate_ledger(&output, "");
    };
    check_model_survives(Backend::Local, |_| {}, restore).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_changes_a_ledger_that_two_replicas_confirm() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&ENCLAVES[2..]);
    expect_commands_to_fail(&service, 0, "a quorum of enclave replicas");
    let output = service.run_operator_command("restore");
    assert!(output.contains("a quorum of enclave replicas"), "{output}");
    service.start_nodes().await;
    service.fill_round(1, 1).await;
}

fn expect_commands_to_fail(service: &Service, aggregator_index: usize, expected_message: &str) {
    for command in [
        "close 1",
        "abort 1",
        "confirm",
        "repair",
        "backup saved",
        &format!("revoke {DEVICE_ID}"),
        "revoke --list",
        "configure --retained-rounds 1",
        "set-store store-0 --zone other",
        "remove-store store-0",
    ] {
        let command = format!("{command} --config task/aggregator-{aggregator_index}/config.toml");
        (service.workspace).expect_failure(&command, 1, expected_message);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn model_assignment_survives_a_restore_of_etcd_at_new_endpoints() {
    let restore = |service: &mut Service| {
        service.kill_nodes(&AGGREGATORS);
        for name in AGGREGATORS {
            let urls = set_endpoints(service, name, Vec::new());
            let aliases = urls.iter().map(|url| url.join("moved").unwrap());
            set_endpoints(service, name, aliases.collect());
        }
        replace_etcd_ledger(service);
        restore_ledger(service, "restore");
    };
    check_model_survives(Backend::Cluster, save_etcd_ledger, restore).await;
}

fn set_endpoints(service: &Service, name: &str, urls: Vec<Url>) -> Vec<Url> {
    let mut previous = urls;
    service.edit_aggregator_config(name, |config| {
        if let LedgerConfig::Etcd { endpoints, .. } = &mut config.ledger {
            std::mem::swap(endpoints, &mut previous);
        }
    });
    previous
}

/// A one-member cluster on a copy of a member's data directory.
struct EtcdCopy {
    url: Url,
    _process: ChildGuard,
    _ports: Workspace,
}

fn start_etcd_copy(service: &mut Service) -> EtcdCopy {
    // The read makes the member apply every commit, and `defrag` makes it write its database.
    for command in ["get onesum/ --keys-only", "defrag"] {
        wait_until("the member answers", || {
            run_etcdctl(service.cluster.get_directory(), "etcd-2", command).is_ok()
        });
    }
    service.kill_nodes(&["etcd-2"]);
    copy_contents(service, "task/etcd-2/data", "etcd-copy");
    service.cluster.start("etcd-2").unwrap();
    let ports = Workspace::new();
    let [client_url, peer_url] =
        [0, 1].map(|offset| format!("http://127.0.0.1:{}", ports.get_base_port() + offset));
    let copy = Command::new(find_program("etcd"))
        .current_dir(service.workspace.resolve("etcd-copy"))
        .args([
            "--data-dir",
            ".",
            "--force-new-cluster",
            "--listen-peer-urls",
            &peer_url,
        ])
        .args([
            "--listen-client-urls",
            &client_url,
            "--advertise-client-urls",
            &client_url,
        ])
        .stderr(Stdio::null())
        .spawn();
    EtcdCopy {
        url: client_url.parse().unwrap(),
        _process: ChildGuard(copy.unwrap()),
        _ports: ports,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_works_on_a_file_copy_of_etcd_from_the_open_round() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    service.fill_round(1, 5).await;
    let copy = start_etcd_copy(&mut service);
    service.start_nodes().await;
    service.fill_round(1, 5).await;

    service.kill_nodes(&AGGREGATORS[1..2]);
    set_endpoints(&service, AGGREGATORS[1], vec![copy.url.clone()]);
    service.cluster.start(AGGREGATORS[1]).unwrap();
    wait_until_unready(&service, 1, "it may be a copy").await;
    service.kill_nodes(&AGGREGATORS[1..2]);
    expect_commands_to_fail(&service, 1, "it may be a copy");
    service.run_operator_command("close 1");
    assert_eq!(
        service.expect_abort(1, AbortReason::TooFewMembers).await,
        10
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_process_on_a_recovered_file_copy_of_etcd_moves_a_replica() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    service.fill_round(1, 5).await;
    let copy = start_etcd_copy(&mut service);
    stop_nodes(&mut service);
    let live_urls = set_endpoints(&service, AGGREGATORS[0], vec![copy.url.clone()]);
    copy_contents(&service, "task", "restore_test");
    service
        .workspace
        .expect_success("recover restore_test --force");
    let restore_test = Cluster::open(
        &service.workspace.resolve("restore_test"),
        get_program().as_ref(),
    );
    let mut restore_test = restore_test.unwrap();
    for name in [
        &ENCLAVES[..],
        &["store-0", "store-1", "store-2", AGGREGATORS[0]],
    ]
    .concat()
    {
        restore_test.start(name).unwrap();
    }
    restore_test.wait_until_ready(TIMEOUT).await.unwrap();
    drop(restore_test);
    wait_for_foreign_replicas(&mut service).await;
    service.kill_nodes(&AGGREGATORS);
    (service.workspace).expect_failure("recover task", 1, "onesum restore");
    (service.workspace).expect_failure("add-store task", 1, "another ledger");

    set_endpoints(&service, AGGREGATORS[0], live_urls);
    service.start_nodes().await;
    service.run_operator_command("confirm");
    service.run_operator_command("close 1");
    assert_eq!(service.expect_abort(1, AbortReason::TooFewMembers).await, 5);
}

/// Starts the nodes as a supervisor does, until the first aggregator reports replicas of another ledger.
async fn wait_for_foreign_replicas(service: &mut Service) {
    let url = service.get_url().join("/readyz").unwrap();
    let http = build_http_client(service.cluster.get_trust());
    // The first starts do not count toward the timeout.
    service.cluster.start_all().unwrap();
    wait_until_async("the aggregator refuses the replicas", async || {
        service.cluster.start_all().unwrap();
        let Ok(reply) = http.get(url.clone()).send().await else {
            return false;
        };
        (reply.text().await).is_ok_and(|text| text.contains("hold another chain of links"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_copy_of_etcd_is_refused_and_another_address_of_the_original_is_not() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    service.kill_nodes(&AGGREGATORS[..1]);
    let copy = start_etcd_copy(&mut service);
    let live_urls = set_endpoints(&service, AGGREGATORS[0], vec![copy.url.clone()]);
    // The copy lacks nothing at first, and later the receipts.
    service.cluster.start(AGGREGATORS[0]).unwrap();
    wait_until_unready(&service, 0, "it may be a copy").await;
    service.kill_nodes(&AGGREGATORS[..1]);
    let activate = find_activate_command(&service.run_operator_command("restore"));
    service.expect_operator_failure(&activate, "on which aggregators are running");

    // A path makes another URL of the same server.
    let build_aliases = |path| Vec::from_iter(live_urls.iter().map(|url| url.join(path).unwrap()));
    let copy_urls = set_endpoints(&service, AGGREGATORS[0], build_aliases("first"));
    let urls = [live_urls.clone(), build_aliases("first")].concat();
    let urls = Vec::from_iter(urls.iter().map(Url::as_str)).join(",");
    let config = "--config task/aggregator-1/config.toml";
    (service.workspace).expect_success(&format!("configure --ledger-endpoints {urls} {config}"));
    service.start_nodes().await;
    let cohort = service.fill_round(1, FLOOR).await;
    service.kill_nodes(&AGGREGATORS);
    set_endpoints(&service, AGGREGATORS[0], copy_urls);
    service.cluster.start(AGGREGATORS[0]).unwrap();
    wait_until_unready(&service, 0, "it may be a copy").await;

    service.kill_nodes(&AGGREGATORS[..1]);
    for name in AGGREGATORS {
        set_endpoints(&service, name, build_aliases("second"));
    }
    restore_ledger(&service, "restore");
    service.start_nodes().await;
    service.publish_round(&cohort).await;
}

async fn check_model_survives(
    backend: Backend,
    save: impl FnOnce(&Service),
    restore: impl FnOnce(&mut Service),
) {
    let mut service = Service::start(InitOptions {
        has_models: Some(true),
        ..build_options(backend)
    })
    .await;
    save(&service);
    let assignment = "set-model model.bin --round 1 --trainer-key task/authority/trainer.key";
    service.workspace.write_file("model.bin", "first");
    let acknowledgement = service.run_client_command(assignment);
    restore(&mut service);
    service.start_nodes().await;

    service.workspace.write_file("model.bin", "second");
    let command = format!(
        "{assignment} --trust task/trust.toml --url {}",
        service.get_url()
    );
    let (_, model) = acknowledgement.trim().rsplit_once(' ').unwrap();
    (service.workspace).expect_failure(&command, 1, &format!("already has model {model}"));
}

pub fn save_sqlite_ledger(service: &Service, destination: &Path) {
    let ledger = rusqlite::Connection::open(service.workspace.resolve(LEDGER_PATH)).unwrap();
    (ledger.execute("VACUUM INTO ?1", [destination.to_str()])).unwrap();
}

pub fn replace_sqlite_ledger(service: &Service, source: &Path) {
    let path = service.workspace.resolve(LEDGER_PATH);
    empty_directory(path.parent().unwrap());
    fs::copy(source, path).unwrap();
}

pub fn save_etcd_ledger(service: &Service) {
    let directory = service.cluster.get_directory();
    run_etcdctl(directory, "etcd-0", "snapshot save ../saved.db").unwrap();
}

/// Restarts etcd from the snapshot, and the aggregators.
pub fn replace_etcd_ledger(service: &mut Service) {
    service.kill_nodes(&[AGGREGATORS, ETCD_MEMBERS].concat());
    for name in ETCD_MEMBERS {
        fs::remove_dir_all(service.cluster.get_data_directory(name)).unwrap();
    }
    restore_etcd_snapshot(service.cluster.get_directory());
    service.cluster.start_all().unwrap();
}

/// Waits until the readiness check of an aggregator fails with `expected_message`.
pub async fn wait_until_unready(service: &Service, index: usize, expected_message: &str) {
    let url = service.cluster.get_aggregator_urls()[index]
        .join("/readyz")
        .unwrap();
    let http = build_http_client(service.cluster.get_trust());
    wait_until_async("the aggregator says why it is not ready", async || {
        let Ok(reply) = http.get(url.clone()).send().await else {
            return false;
        };
        assert!(!reply.status().is_success(), "the aggregator is ready");
        (reply.text().await).is_ok_and(|text| text.contains(expected_message))
    })
    .await;
}
