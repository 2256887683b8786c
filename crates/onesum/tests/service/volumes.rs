//! A node signs for, and deletes from, only the volumes whose labels the cluster map names.

use std::fs;
use std::path::{Path, PathBuf};

use onesum_cluster::{Backend, Cluster, read_cluster_access};
use onesum_protocol::Digest;
use onesum_storage::StoreAddress;
use onesum_testing::{wait_until, wait_until_async};

use crate::backup::{abort_empty_round, restore_ledger};
use crate::copies::{FIRST_RECOVERED_ROUND, copy_contents, stop_nodes, wait_for_epoch};
use crate::harness::{
    AGGREGATORS, CONFIG_ARGUMENT, ENCLAVES, ETCD_MEMBERS, FLOOR, Service, build_options,
    empty_directory, find_activate_command, restore_etcd_snapshot,
};
use crate::ledger_copies::{replace_etcd_ledger, save_etcd_ledger, wait_until_unready};
use crate::replacement::start_store;
use crate::s3::start_minio;
use crate::support::{ChildGuard, Workspace, get_program, list_files};

const STORES: [&str; 3] = ["store-0", "store-1", "store-2"];

fn plan_only_store(service: &Service, address: &StoreAddress) {
    service.edit_storage_plan(|plan| {
        plan.stores.truncate(1);
        plan.stores[0].address = address.clone();
    });
}

/// Makes the directory `path` the only store. It is outside the deployment, as a bucket is.
fn plan_external_store(service: &Service, path: &Path) {
    fs::create_dir_all(path).unwrap();
    plan_only_store(service, &path.to_str().unwrap().parse().unwrap());
    for name in AGGREGATORS {
        service.edit_aggregator_config(name, |config| config.store_directories = vec![path.into()]);
    }
}

/// Makes a bucket the only store. Its secret is a file of each aggregator.
fn plan_bucket(service: &mut Service) -> (ChildGuard, StoreAddress) {
    let (minio, mut bucket, address) = start_minio(&service.workspace);
    let secret_path = std::mem::replace(&mut bucket.secret_access_key_file, "s3.key".into());
    for name in AGGREGATORS {
        let config_path = service.cluster.get_config_path(name);
        fs::copy(&secret_path, config_path.with_file_name("s3.key")).unwrap();
        service.edit_aggregator_config(name, |config| config.buckets = vec![bucket.clone()]);
    }
    plan_only_store(service, &address);
    (service.cluster).set_environment_variable("NO_PROXY", "127.0.0.1");
    (minio, address)
}

fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let read_file = |path: PathBuf| (path.clone(), fs::read(path).unwrap());
    list_files(directory).into_iter().map(read_file).collect()
}

async fn assert_store_names(service: &Service, expected: [&str; 3]) {
    service.run_operator_command("repair");
    wait_until_async("the status lists the stores", async || {
        let stores = service.fetch_status().await.stores;
        stores.iter().map(|store| &*store.name).eq(expected)
    })
    .await;
}

/// Waits until the first aggregator reports the store's wrong label, with the command that fixes it.
async fn wait_for_label_error(service: &Service, name: &str) {
    let remedy = format!("onesum set-store {name}");
    wait_until_async("the status names the remedy", async || {
        let mut stores = service.fetch_status().await.stores.into_iter();
        stores.any(|store| store.error.is_some_and(|error| error.contains(&remedy)))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_its_mount_stops_no_other_node() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let mut cohort = service.wait_for_round(1).await;
    let phones = service.prepare_phones(&cohort.round, FLOOR);
    let mount_point = service.workspace.resolve("mount");
    fs::create_dir(&mount_point).unwrap();
    service.kill_nodes(&AGGREGATORS[2..]);
    service.edit_aggregator_config(AGGREGATORS[2], |config| {
        config.storage_root = Some(mount_point.clone())
    });
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 2, "onesum set-store").await;
    cohort.upload_all(&service.build_client(), &phones).await;
    service.publish_round(&cohort).await;
    wait_until_unready(&service, 2, "onesum set-store").await;
    assert_eq!(fs::read_dir(mount_point).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_mount_is_refused_until_it_is_formatted() {
    let mut service = Service::create(build_options(Backend::Cluster));
    let [mount_point, disk] = ["store", "disk"].map(|path| service.workspace.resolve(path));
    plan_external_store(&service, &mount_point);
    service.start_nodes().await;
    let cohort = service.fill_round(1, FLOOR).await;
    service.run_operator_command("backup saved");
    service.run_operator_command(&format!(
        "add-store --address {}",
        service.workspace.resolve("added").display()
    ));

    service.kill_nodes(&AGGREGATORS);
    fs::rename(&mount_point, &disk).unwrap();
    fs::create_dir(&mount_point).unwrap();
    service.cluster.start(AGGREGATORS[0]).unwrap();
    wait_until_unready(&service, 0, "onesum set-store store-0").await;
    for command in [
        "backup saved",
        "repair",
        "remove-store store-0",
        "restore saved",
    ] {
        service.expect_operator_failure(command, "onesum set-store store-0");
    }
    service.expect_operator_failure("format", "already formatted");
    assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0);

    service.kill_nodes(&AGGREGATORS[..1]);
    fs::rename(&disk, &mount_point).unwrap();
    service.start_nodes().await;
    // The refused removal has not begun a drain, after which the archive would need the added store.
    assert!(
        !service
            .run_operator_command("configure")
            .contains("draining")
    );
    service.publish_round(&cohort).await;

    service.kill_nodes(&AGGREGATORS);
    empty_directory(&mount_point);
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum set-store store-0").await;
    service.run_operator_command("set-store store-0 --format");
    service.start_nodes().await;
    service
        .publish_round(&service.fill_round(2, FLOOR).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn swapped_disks_are_named_and_keep_their_files() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let cohort = service.fill_round(1, FLOOR).await;
    service.kill_nodes(&STORES[..2]);
    let [first, second] = [0, 1].map(|index| service.cluster.get_data_directory(STORES[index]));
    let swap_disks = || {
        let spare = first.with_extension("spare");
        for (source, destination) in [(&first, &spare), (&second, &first), (&spare, &second)] {
            fs::rename(source, destination).unwrap();
        }
    };
    swap_disks();
    let files = [read_files(&first), read_files(&second)];
    for name in &STORES[..2] {
        start_store(&mut service, name).await;
        wait_for_label_error(&service, name).await;
    }
    service.run_operator_command("close 1");
    service.expect_operator_failure("repair", "onesum set-store store-0");
    service.expect_operator_failure("set-store store-0 --format", "only an empty volume");
    assert!([read_files(&first), read_files(&second)] == files);

    service.kill_nodes(&STORES[..2]);
    swap_disks();
    service.start_nodes().await;
    cohort.assert_published(&service.build_client()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_moved_store_excludes_its_original_also_after_the_loss_of_the_ledger() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let cohort = service.fill_round(1, FLOOR).await;
    service.kill_nodes(&AGGREGATORS);
    copy_contents(&service, "task/storage/blobs-0", "task/storage/moved");
    service.run_operator_command("set-store store-0 --address moved");
    let original = service.workspace.resolve("task/storage/blobs-0");
    let files = read_files(&original);
    service.expect_operator_failure(
        "set-store store-0 --address blobs-0",
        "a copy from before store-0 moved",
    );
    service.start_nodes().await;
    service.publish_round(&cohort).await;

    service.kill_nodes(&AGGREGATORS);
    empty_directory(&service.workspace.resolve("task/storage/ledger"));
    restore_ledger(&service, "restore");
    assert!(
        service
            .run_operator_command("configure")
            .contains("store-0: moved,")
    );
    assert!(read_files(&original) == files);

    // A store may return to an earlier address, and have its disk replaced there.
    empty_directory(&original);
    copy_contents(&service, "task/storage/moved", "task/storage/blobs-0");
    service.run_operator_command("set-store store-0 --address blobs-0");
    empty_directory(&original);
    service.run_operator_command("set-store store-0 --format");
    service.run_operator_command("repair");
    service.start_nodes().await;
    cohort.assert_published(&service.build_client()).await;
    service
        .publish_round(&service.fill_round(2, FLOOR).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_added_aggregator_gets_the_bucket_of_the_others() {
    let mut service = Service::create(build_options(Backend::Local));
    let _minio = plan_bucket(&mut service);
    service.workspace.expect_success("add-aggregator task");
    service.cluster.load_added_nodes().unwrap();
    service.start_nodes().await;
    let config_path = service.cluster.get_config_path("aggregator-3");
    let [bucket] = &read_cluster_access(&config_path).unwrap().buckets[..] else {
        panic!("expected one bucket");
    };
    assert_eq!(
        bucket.secret_access_key_file,
        config_path.with_file_name("s3.key")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_task_is_refused_the_store_of_the_first() {
    let mut first = Service::create(build_options(Backend::Local));
    let store = first.workspace.resolve("store");
    plan_external_store(&first, &store);
    first.start_nodes().await;
    let second = Service::create(build_options(Backend::Local));
    plan_external_store(&second, &store);
    second.expect_operator_failure("format", "already has the label");
    abort_empty_round(&first, 1).await;
    wait_until("the certificate is stored", || {
        let entries = fs::read_dir(store.join("outcomes/0/1"))
            .into_iter()
            .flatten();
        (entries.flatten()).any(|entry| !entry.file_name().to_string_lossy().starts_with('.'))
    });
    first.kill_nodes(&AGGREGATORS);
    second.expect_operator_failure("restore", "another task");

    // A release before 0.5 writes no label.
    fs::remove_file(store.join("_label")).unwrap();
    let files = read_files(&store);
    second.expect_operator_failure("restore", "the volume has no label");
    second.expect_operator_failure("format", "the volume is not empty");
    assert!(read_files(&store) == files);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_copy_uses_the_store_of_the_original_only_after_set_store() {
    check_copy_with_shared_store(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_from_before_the_first_start_uses_the_store_only_after_set_store() {
    check_copy_with_shared_store(false).await;
}

/// A copy without the original's genesis must find that in the store.
async fn check_copy_with_shared_store(has_genesis: bool) {
    let mut original = Service::create(build_options(Backend::Local));
    let store = original.workspace.resolve("store");
    plan_external_store(&original, &store);
    original.run_operator_command("format");
    if has_genesis {
        original.start_nodes().await;
        stop_nodes(&mut original);
    }
    let workspace = Workspace::new();
    copy_contents(
        &original,
        "task",
        workspace.resolve("task").to_str().unwrap(),
    );
    original.start_nodes().await;
    let cohort = original.fill_round(1, FLOOR).await;
    wait_for_blob(&store.join("log-states"));
    stop_nodes(&mut original);

    // The copy has the same ports, so the two deployments run in turn.
    let cluster = Cluster::open(&workspace.resolve("task"), Path::new(get_program())).unwrap();
    let mut copy = Service::new(workspace, cluster);
    let command = format!("set-store store-0 --address {}", store.display());
    copy.workspace.expect_success("recover task --force");
    copy.cluster.start_all().unwrap();
    wait_until_unready(&copy, 0, "onesum set-store store-0").await;
    stop_nodes(&mut copy);

    original.start_nodes().await;
    original.publish_round(&cohort).await;
    wait_for_blob(&store.join("outcomes"));
    stop_nodes(&mut original);

    copy.cluster.start_all().unwrap();
    wait_until_unready(&copy, 0, "onesum set-store store-0").await;
    run_once_servers_answer(&copy, &command);
    wait_for_epoch(&mut copy, 1).await;
    cohort.assert_published(&copy.build_client()).await;
    copy.publish_round(&copy.fill_round(FIRST_RECOVERED_ROUND, FLOOR).await)
        .await;
}

/// Waits for a complete file below `directory`. Aggregators archive states and certificates in the background.
fn wait_for_blob(directory: &Path) {
    let is_complete = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_str().unwrap();
        name.parse::<Digest>().is_ok()
    };
    wait_until(&format!("{} has a blob", directory.display()), || {
        directory.exists() && list_files(directory).iter().any(is_complete)
    });
}

/// Repeats a command until the servers that have just started answer it, and returns its standard output.
fn run_once_servers_answer(service: &Service, command: &str) -> String {
    let mut stdout = Vec::new();
    wait_until(command, || {
        let mut command = service
            .workspace
            .build_command(&format!("{command} {CONFIG_ARGUMENT}"));
        let output = command.output().unwrap();
        stdout = output.stdout;
        output.status.success()
    });
    String::from_utf8(stdout).unwrap()
}

/// An etcd cluster with the same token and peer URLs has the same id, as in a restore test on an isolated network.
async fn assert_bucket_joins_a_recovery_only_on_request(is_ledger_emptied: bool) {
    let mut service = Service::create(build_options(Backend::Cluster));
    let (_minio, address) = plan_bucket(&mut service);
    service.start_nodes().await;
    save_etcd_ledger(&service);
    replace_etcd_ledger(&mut service);
    stop_nodes(&mut service);
    for name in ENCLAVES {
        empty_directory(&service.cluster.get_data_directory(name));
    }
    if is_ledger_emptied {
        empty_etcd(&mut service);
        run_once_servers_answer(&service, "restore");
        stop_nodes(&mut service);
    }
    service.workspace.expect_success("recover task --force");
    service.cluster.start_all().unwrap();
    let command = format!("set-store store-0 --address {address}");
    wait_until_unready(&service, 0, "onesum set-store store-0").await;
    run_once_servers_answer(&service, &command);
    wait_for_epoch(&mut service, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_on_an_etcd_snapshot_with_the_same_id_does_not_take_the_bucket() {
    assert_bucket_joins_a_recovery_only_on_request(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_on_an_empty_ledger_with_the_same_id_does_not_take_the_bucket() {
    assert_bucket_joins_a_recovery_only_on_request(true).await;
}

/// Restarts every member with an empty disk.
fn empty_etcd(service: &mut Service) {
    service.kill_nodes(&ETCD_MEMBERS);
    for name in ETCD_MEMBERS {
        empty_directory(&service.cluster.get_data_directory(name));
        service.cluster.start(name).unwrap();
    }
}

/// Saves an etcd snapshot, and then replaces store-0 with store-3.
async fn replace_first_store() -> Service {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    save_etcd_ledger(&service);
    service.run_operator_command("backup earlier");
    service.workspace.expect_success("add-store task");
    service.cluster.load_added_nodes().unwrap();
    service.start_nodes().await;
    service.run_operator_command("remove-store store-0");
    service.kill_nodes(&AGGREGATORS);
    service
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_keep_their_ids_when_the_ledger_is_rolled_back_or_lost() {
    const EXPECTED: [&str; 3] = ["store-1", "store-2", "store-3"];
    let mut service = replace_first_store().await;
    replace_etcd_ledger(&mut service);
    service.start_nodes().await;
    assert_store_names(&service, EXPECTED).await;

    service.kill_nodes(&AGGREGATORS);
    empty_etcd(&mut service);
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum restore").await;
    service.run_operator_command("restore earlier");
    service.start_nodes().await;
    assert_store_names(&service, EXPECTED).await;
    service
        .publish_round(&service.fill_round(1, FLOOR).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_does_not_return_the_task_to_a_removed_store() {
    let mut service = replace_first_store().await;
    service.run_operator_command("backup saved");
    // Only the removed store answers, and its last map has it draining.
    service.kill_nodes(&[&ETCD_MEMBERS[..], &["store-1", "store-2", "store-3"]].concat());
    for name in ETCD_MEMBERS {
        fs::remove_dir_all(service.cluster.get_data_directory(name)).unwrap();
    }
    restore_etcd_snapshot(service.cluster.get_directory());
    for name in [&ETCD_MEMBERS[..], &AGGREGATORS[..1]].concat() {
        service.cluster.start(name).unwrap();
    }
    let reason = "has lost version 4 of the cluster map";
    wait_until_unready(&service, 0, reason).await;
    // Three new changes would give the ledger the version of the replicas' marks.
    (service.workspace).expect_failure("add-store task", 1, reason);
    service.expect_operator_failure("remove-store store-0", reason);
    let output = service.run_operator_command("restore");
    let activate = find_activate_command(&output);
    service.expect_operator_failure(&activate, "--accept-lost-map");
    service.expect_operator_failure(
        "restore saved",
        "the ledger is restored, but the stores are not",
    );
    assert!(
        !service
            .run_operator_command("configure")
            .contains("store-0")
    );
    service.start_nodes().await;
    assert_store_names(&service, ["store-1", "store-2", "store-3"]).await;
}
