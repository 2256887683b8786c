//! A node signs for, and deletes from, only the stores that are bound to its task and ledger.

use std::fs;
use std::path::{Path, PathBuf};

use onesum_aggregator::AggregatorConfig;
use onesum_cluster::{Backend, Cluster, read_toml};
use onesum_storage::BackendConfig;

use crate::backup::abort_empty_round;
use crate::copies::{FIRST_RECOVERED_ROUND, copy_contents, stop_nodes, wait_for_epoch};
use crate::harness::{
    AGGREGATORS, ENCLAVES, ETCD_MEMBERS, FLOOR, Service, build_options, empty_directory,
};
use crate::ledger_copies::{replace_etcd_ledger, save_etcd_ledger, wait_until_unready};
use crate::replacement::start_store;
use crate::s3::start_minio;
use crate::support::{Workspace, get_program};

fn configure_directory(service: &Service, names: &[&str], path: &Path) {
    for name in names {
        let path = path.to_owned();
        service.edit_aggregator_config(name, |config| {
            config.stores = vec![BackendConfig::Directory { path }]
        });
    }
}

/// Creates a deployment whose only store is outside its directory, as a bucket is.
fn create_with_external_store() -> Service {
    let service = Service::create(build_options(Backend::Local));
    configure_directory(&service, &AGGREGATORS, &service.workspace.resolve("store"));
    service
}

#[tokio::test(flavor = "multi_thread")]
async fn an_aggregator_with_other_stores_stays_unready() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&AGGREGATORS[2..]);
    // With another number of stores, the count alone would refuse the node.
    let paths = [0, 1, 2].map(|index| service.workspace.resolve(format!("other-{index}")));
    service.edit_aggregator_config(AGGREGATORS[2], |config| {
        config.stores = paths.map(|path| BackendConfig::Directory { path }).into()
    });
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 2, "not the one that the ledger has recorded").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_added_aggregator_gets_the_bucket_of_the_others() {
    let mut service = Service::create(build_options(Backend::Local));
    let (_minio, mut bucket) = start_minio(&service.workspace);
    let secret_path = std::mem::replace(&mut bucket.secret_access_key_file, "s3.key".into());
    for name in AGGREGATORS {
        fs::copy(
            &secret_path,
            service
                .cluster
                .get_config_path(name)
                .with_file_name("s3.key"),
        )
        .unwrap();
        service.edit_aggregator_config(name, |config| {
            config.stores = vec![BackendConfig::S3(bucket.clone())]
        });
    }
    (service.cluster).set_environment_variable("NO_PROXY", "127.0.0.1");
    service.workspace.expect_success("add-aggregator task");
    service.cluster.load_added_nodes().unwrap();
    service.start_nodes().await;
    let config: AggregatorConfig =
        read_toml(&service.cluster.get_config_path("aggregator-3")).unwrap();
    assert_eq!(config.stores, [BackendConfig::S3(bucket)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_task_is_refused_the_store_of_the_first() {
    let mut first = create_with_external_store();
    first.start_nodes().await;
    let mut second = Service::create(build_options(Backend::Local));
    configure_directory(&second, &AGGREGATORS, &first.workspace.resolve("store"));
    second.cluster.start_all().unwrap();
    wait_until_unready(&second, 0, "another task").await;
    second.expect_operator_failure("restore --take-over-stores", "another task");
    abort_empty_round(&first, 1).await;

    // A release before 0.4 writes no binding.
    let store = first.workspace.resolve("store");
    onesum_testing::wait_until("the certificate is stored", || {
        let entries = fs::read_dir(store.join("outcomes/0/1"))
            .into_iter()
            .flatten();
        entries
            .flatten()
            .any(|entry| !entry.file_name().to_string_lossy().starts_with('.'))
    });
    first.kill_nodes(&AGGREGATORS);
    fs::remove_dir_all(store.join("binding")).unwrap();
    second.expect_operator_failure("restore", "another task");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_copy_uses_the_store_of_the_original_only_after_taking_it_over() {
    let mut original = create_with_external_store();
    let workspace = Workspace::new();
    copy_contents(
        &original,
        "task",
        workspace.resolve("task").to_str().unwrap(),
    );
    original.start_nodes().await;
    let cohort = original.fill_round(1, FLOOR).await;
    stop_nodes(&mut original);

    // The copy has the same ports, so the two deployments run in turn.
    let cluster = Cluster::open(&workspace.resolve("task"), Path::new(get_program())).unwrap();
    let mut copy = Service::new(workspace, cluster);
    copy.workspace.expect_success("recover task --force");
    copy.cluster.start_all().unwrap();
    wait_until_unready(&copy, 0, "--take-over-stores").await;
    stop_nodes(&mut copy);

    original.start_nodes().await;
    original.publish_round(&cohort).await;
    stop_nodes(&mut original);

    copy.cluster.start_all().unwrap();
    wait_until_unready(&copy, 0, "--take-over-stores").await;
    copy.expect_operator_failure("restore", "--take-over-stores");
    copy.run_operator_command("restore --take-over-stores");
    wait_for_epoch(&mut copy, 1).await;
    cohort.assert_published(&copy.build_client()).await;
    copy.publish_round(&copy.fill_round(FIRST_RECOVERED_ROUND, FLOOR).await)
        .await;
}

async fn assert_store_names(service: &Service, expected: [&str; 3]) {
    service.run_operator_command("repair");
    onesum_testing::wait_until_async("the status lists the stores", async || {
        let stores = service.fetch_status().await.stores;
        stores.iter().map(|store| &*store.name).eq(expected)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_keep_their_ids_when_the_list_is_edited() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let spec_path = "task/authority/deployment.toml";
    let first_spec = service.workspace.read_text(spec_path);
    service.workspace.expect_success("add-store task");
    service.cluster.load_added_nodes().unwrap();
    service.start_nodes().await;
    service.run_operator_command("remove-store store-1");
    save_etcd_ledger(&service);
    service.kill_nodes(&AGGREGATORS);
    let url = service.cluster.get_nodes().last().unwrap().url.clone();
    for name in AGGREGATORS {
        service.edit_aggregator_config(name, |config| {
            config.stores.remove(1);
            config
                .stores
                .push(BackendConfig::Store { url: url.clone() });
        });
    }
    replace_etcd_ledger(&mut service);
    service.start_nodes().await;
    assert_store_names(&service, ["store-0", "store-2", "store-3"]).await;

    service.kill_nodes(&AGGREGATORS);
    service.kill_nodes(&ETCD_MEMBERS);
    for name in ETCD_MEMBERS {
        empty_directory(&service.cluster.get_data_directory(name));
    }
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "lost an `add-store` or `remove-store`").await;
    service.kill_nodes(&["store-0"]);
    service.expect_operator_failure("restore", "may be one that `onesum remove-store` removed");
    start_store(&mut service, "store-0").await;
    service.run_operator_command("restore");
    service.start_nodes().await;
    assert_store_names(&service, ["store-0", "store-2", "store-3"]).await;

    // With an aggregator on its port, the next store has the id of store-3 and another URL.
    service.workspace.write_file(spec_path, first_spec);
    service.workspace.expect_success("add-aggregator task");
    (service.workspace).expect_failure("add-store task", 1, "to another store");
}

/// An etcd cluster with the same token and peer URLs has the same id, as in a drill on an isolated network.
async fn assert_recovery_must_take_over_the_bucket(emptied_nodes: &[&str]) {
    let mut service = Service::create(build_options(Backend::Cluster));
    let (_minio, bucket) = start_minio(&service.workspace);
    for name in AGGREGATORS {
        service.edit_aggregator_config(name, |config| {
            config.stores = vec![BackendConfig::S3(bucket.clone())]
        });
    }
    (service.cluster).set_environment_variable("NO_PROXY", "127.0.0.1");
    service.start_nodes().await;
    save_etcd_ledger(&service);
    replace_etcd_ledger(&mut service);
    stop_nodes(&mut service);
    for name in emptied_nodes {
        empty_directory(&service.cluster.get_data_directory(name));
    }
    service.workspace.expect_success("recover task --force");
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "--take-over-stores").await;
    service.run_operator_command("restore --take-over-stores");
    wait_for_epoch(&mut service, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_on_an_etcd_snapshot_with_the_same_id_must_take_over_the_bucket() {
    assert_recovery_must_take_over_the_bucket(&ENCLAVES).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_on_an_empty_ledger_with_the_same_id_must_take_over_the_bucket() {
    assert_recovery_must_take_over_the_bucket(&[&ENCLAVES[..], &ETCD_MEMBERS].concat()).await;
}

/// Each aggregator reaches the directory `store` through a link of its own, as through a mount. Returns the links.
async fn start_on_mounted_store() -> (Service, [PathBuf; 3]) {
    let mut service = Service::create(build_options(Backend::Cluster));
    let shared = service.workspace.resolve("store");
    fs::create_dir(&shared).unwrap();
    let links = AGGREGATORS.map(|name| {
        service
            .cluster
            .get_config_path(name)
            .with_file_name("mount")
    });
    (links.iter()).for_each(|link| std::os::unix::fs::symlink(&shared, link).unwrap());
    configure_directory(&service, &AGGREGATORS, Path::new("/proc/self/cwd/mount"));
    service.start_nodes().await;
    (service, links)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_its_mount_stops_no_other_node() {
    let (mut service, links) = start_on_mounted_store().await;
    let mut cohort = service.wait_for_round(1).await;
    let phones = service.prepare_phones(&cohort.round, FLOOR);
    service.kill_nodes(&AGGREGATORS[2..]);
    fs::remove_file(&links[2]).unwrap();
    service.cluster.start_all().unwrap();
    let reason = "does not name the directory";
    wait_until_unready(&service, 2, reason).await;
    // An earlier build displaced the directory after 6 s.
    let delay = tokio::time::sleep(std::time::Duration::from_secs(9));
    let client = service.build_client();
    tokio::join!(cohort.upload_all(&client, &phones), delay);
    service.publish_round(&cohort).await;
    wait_until_unready(&service, 2, reason).await;
    assert!(!links[2].join("binding").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_mount_is_refused_until_it_is_taken_over() {
    let (mut service, links) = start_on_mounted_store().await;
    let shared = service.workspace.resolve("store");
    let cohort = service.fill_round(1, FLOOR).await;

    // No node that sees the directory is running. The commands use the first node's config.
    service.kill_nodes(&AGGREGATORS);
    fs::remove_file(&links[0]).unwrap();
    fs::create_dir(&links[0]).unwrap();
    service.cluster.start(AGGREGATORS[0]).unwrap();
    let reason = "does not name the directory";
    wait_until_unready(&service, 0, reason).await;
    service.workspace.expect_success("add-store task");
    service.cluster.load_added_nodes().unwrap();
    service.cluster.start("store-3").unwrap();
    // An earlier build displaced the directory after 6 s.
    tokio::time::sleep(std::time::Duration::from_secs(9)).await;
    for command in ["backup saved", "repair", "remove-store store-0", "restore"] {
        service.expect_operator_failure(command, reason);
    }
    assert!(!links[0].join("binding").exists());

    service.kill_nodes(&AGGREGATORS[..1]);
    fs::remove_dir_all(&links[0]).unwrap();
    std::os::unix::fs::symlink(&shared, &links[0]).unwrap();
    service.start_nodes().await;
    // The refused removal has not begun a drain, after which the archive would need this store.
    service.kill_nodes(&["store-3"]);
    service.publish_round(&cohort).await;

    service.kill_nodes(&AGGREGATORS);
    empty_directory(&shared);
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, reason).await;
    onesum_testing::wait_until_async("the added store answers", async || {
        let stores = service.fetch_status().await.stores;
        stores
            .iter()
            .any(|store| store.name == "store-3" && store.error.is_none())
    })
    .await;
    service.run_operator_command("restore --take-over-stores");
    service.start_nodes().await;
    abort_empty_round(&service, 2).await;
}

/// Replaces store-0 with store-3, writes the backup `saved`, and restores an earlier etcd snapshot.
async fn lose_store_replacement() -> Service {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    save_etcd_ledger(&service);
    service.workspace.expect_success("add-store task");
    service.cluster.load_added_nodes().unwrap();
    service.start_nodes().await;
    service.run_operator_command("remove-store store-0");
    service.run_operator_command("backup saved");

    service.kill_nodes(&AGGREGATORS);
    replace_etcd_ledger(&mut service);
    service
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_does_not_return_the_task_to_a_removed_store() {
    let mut service = lose_store_replacement().await;
    let reason = "lost an `add-store` or `remove-store`";
    wait_until_unready(&service, 0, reason).await;
    service.expect_operator_failure("restore", "`onesum remove-store` removed it");
    // Two new changes would give the ledger the count of the replicas' marks.
    (service.workspace).expect_failure("add-store task", 1, reason);
    service.expect_operator_failure("remove-store store-0", reason);
    service.kill_nodes(&["store-0"]);
    service.expect_operator_failure("restore", "`onesum remove-store` removed it");
    service.run_operator_command("restore saved");
    service.start_nodes().await;
    assert_store_names(&service, ["store-1", "store-2", "store-3"]).await;

    // Nothing would show that this ledger is a snapshot.
    service.kill_nodes(&ENCLAVES[1..]);
    service.expect_operator_failure("remove-store store-0", "fewer than two enclave replicas");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_updated_backup_drops_the_store_changes_that_a_restore_has_undone() {
    let mut service = lose_store_replacement().await;
    wait_until_unready(&service, 0, "lost an `add-store` or `remove-store`").await;
    for command in [
        "restore --take-over-stores",
        "backup saved",
        "restore saved",
    ] {
        service.run_operator_command(command);
    }
    service.kill_nodes(&AGGREGATORS);
    service.start_nodes().await;
    assert_store_names(&service, ["store-0", "store-1", "store-2"]).await;
}
