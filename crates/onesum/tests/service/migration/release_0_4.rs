//! Deployments of release 0.4.0.

use onesum_storage::{ClusterMap, StoreId, VolumeOpener};
use onesum_testing::wait_until_async;

use super::fixture::Fixture;
use super::release_0_3::{assert_commands_are_refused, start_on_adopted_ledger};
use super::release_0_4_early::compute_sum;
use super::*;
use crate::harness::{CONFIG_ARGUMENT, FLOOR, empty_directory, find_activate_command};
use crate::s3::start_minio;

impl Fixture {
    /// Extracts `v6/NAME` after release 0.4.0 has published its open round. The state before that is under `unfinished/`.
    fn extract(name: &str) -> Self {
        let workspace = Workspace::new();
        extract_fixture(&format!("v6/{name}"), &workspace.resolve(""));
        fs::create_dir(workspace.resolve("unfinished")).unwrap();
        for entry in fs::read_dir(workspace.resolve("finished")).unwrap() {
            let name = entry.unwrap().file_name();
            let [current, unfinished, finished] =
                ["", "unfinished", "finished"].map(|parent| workspace.resolve(parent).join(&name));
            fs::rename(&current, unfinished).unwrap();
            fs::rename(finished, current).unwrap();
        }
        save_device_trust(&workspace);
        Self::open(workspace)
    }

    /// Checks the stored data up to `last_round`, and finishes the next round with one member.
    fn check_service(&self, last_round: u64) {
        let workspace = &self.workspace;
        self.wait_for_hosts();
        self.run_operator_command("confirm");
        let trust = "--trust task/trust.toml";
        workspace.expect_success(&format!(
            "verify bundle {trust} --receipt receipts/1-0.receipt"
        ));
        workspace.expect_failure(&format!("verify bundle-aborted {trust}"), 3, "");
        self.run_operator_command("restore backup");
        assert_eq!(
            self.run_operator_command("revoke --list"),
            workspace.read_text("revoked-id.txt")
        );
        let read_bundle = |name| fs::read(workspace.resolve(name).join("sum.npy")).unwrap();
        for (round, expected) in [(1, "bundle"), (last_round, "bundle-finished")] {
            self.run_client_command(&format!(
                "result {round} --wait --output result --receipt receipts/{round}-0.receipt --device devices/0.json"
            ));
            assert_eq!(read_bundle("result"), read_bundle(expected));
        }
        let update = match workspace.resolve("schema.json").exists() {
            true => "4-0.safetensors --schema schema.json --metric loss=1 --model models/1000002",
            false => {
                assert_eq!(read_sum(workspace, "result"), compute_sum(3, [0; 4], 0));
                "4-0.npy"
            }
        };
        self.run_client_command(&format!(
            "submit updates/{update} --device devices/0.json --receipt next.receipt"
        ));
        let next_round = last_round + 1;
        self.run_operator_command(&format!("close {next_round}"));
        self.run_client_command(&format!("audit --wait --from 1 --to {next_round}"));
        self.run_operator_command("repair");
    }
}

/// Returns the version and the settings of the migrated map, and one line for each store.
pub fn describe_map(workspace: &Workspace) -> Vec<String> {
    let bytes = fs::read(workspace.resolve("task/authority/migrated-map.bin")).unwrap();
    let ClusterMap {
        version,
        task,
        next_store_id,
        stores,
        ..
    } = ClusterMap::decode(&bytes).unwrap();
    let (seconds, count) = (task.round_seconds, task.retained_rounds);
    let mut lines = vec![format!(
        "version {version}, {seconds} s, {count} rounds, then {next_store_id}"
    )];
    let root = workspace.resolve("").canonicalize().unwrap();
    for (id, store) in stores {
        let address = store
            .address
            .to_string()
            .replace(root.to_str().unwrap(), "");
        let role = if store.is_archive { "archive" } else { "other" };
        lines.push(format!(
            "{id} {address} {} {role} {:?}",
            store.zone, store.state
        ));
    }
    lines
}

pub const LOCAL_MAP: [&str; 4] = [
    "version 1, 3600 s, 600 rounds, then store-3",
    "store-0 blobs-0 store-0 archive Active",
    "store-1 blobs-1 store-1 archive Active",
    "store-2 /task/disks/moved store-2 archive Active",
];

#[test]
fn rounds_continue_in_directories() {
    let mut fixture = Fixture::extract("local");
    let workspace = &fixture.workspace;
    assert_commands_are_refused(workspace, &[&format!("close 4 {CONFIG_ARGUMENT}")]);
    migrate_one_host(workspace, Rounds::Finished);
    assert_eq!(describe_map(workspace), LOCAL_MAP);
    fixture.start_on_copied_ledger();
    fixture.check_service(3);
}

#[tokio::test(flavor = "multi_thread")]
async fn next_round_is_published_in_the_same_outcome_chain() {
    let workspace = extract_finished_deployment();
    save_device_trust(&workspace);
    let output = workspace.expect_success("migrate task");
    assert!(
        output.contains("continue in round 4,") && !output.contains("aborted"),
        "{output}"
    );
    let service = start_on_adopted_ledger(workspace).await;
    service
        .publish_round(&service.fill_round(4, FLOOR).await)
        .await;
    run_device_command(&service, "audit --from 1 --to 4");
}

#[tokio::test(flavor = "multi_thread")]
async fn round_with_receipts_is_refused_or_abandoned() {
    let workspace = extract_deployment(&["v6/local"], "task");
    save_device_trust(&workspace);
    expect_refusal(&workspace, "", 1, "round 3 has 1000 receipts");
    migrate_one_host(&workspace, Rounds::Abandoned);
    let service = start_on_adopted_ledger(workspace).await;
    assert_result(
        &service,
        1,
        compute_sum(1, [1, 0, i32::MAX.into(), i32::MIN.into()], 2),
    )
    .await;
    assert_abandoned(&service, 3);
    run_device_command(
        &service,
        &format!(
            "submit updates/4-0.npy --round {GAP_END} --device devices/0.json --receipt next.receipt"
        ),
    );
}

#[test]
fn ledger_from_before_the_last_outcome_is_refused() {
    let workspace = extract_finished_deployment();
    let earlier = extract_deployment(&["v6/local"], "task");
    let path = "task/storage/ledger";
    fs::remove_dir_all(workspace.resolve(path)).unwrap();
    fs::rename(earlier.resolve(path), workspace.resolve(path)).unwrap();
    expect_refusal(
        &workspace,
        "--abandon-unfinished-rounds",
        1,
        "behind the replicas",
    );
}

#[test]
fn rounds_continue_after_a_recovery() {
    let mut fixture = Fixture::extract("recovered");
    migrate_one_host(&fixture.workspace, Rounds::Finished);
    fixture.start_on_copied_ledger();
    fixture.check_service(1_000_001);
}

/// The ledger keeps its id, so the first start replaces the replicas' old mark without an operator.
#[test]
fn rounds_continue_with_added_draining_removed_and_moved_stores() {
    let mut fixture = Fixture::extract("stores");
    migrate_one_host(&fixture.workspace, Rounds::Finished);
    let expected = [
        "version 4, 3600 s, 600 rounds, then store-6",
        "store-0 https://127.0.0.1:16135 store-0 archive Active",
        "store-2 https://127.0.0.1:16158 store-2 archive Active",
        "store-3 https://127.0.0.1:16138 store-3 archive Draining",
        "store-4 https://127.0.0.1:16145 store-4 archive Active",
        "store-5 https://127.0.0.1:16146 store-5 other Active",
    ];
    assert_eq!(describe_map(&fixture.workspace), expected);
    fixture.start_hosts();
    fixture.check_service(3);
    fixture.run_operator_command("remove-store store-3");
}

#[tokio::test(flavor = "multi_thread")]
async fn rounds_continue_in_a_bucket() {
    let mut fixture = Fixture::extract("bucket");
    let workspace = &fixture.workspace;
    let (_minio, config, address) = start_minio(workspace);
    for name in AGGREGATORS {
        let path = format!("task/{name}/config.toml");
        let authority = config.authority.as_ref().unwrap();
        let settings = format!("\"{}\"\nauthority = {authority:?}", config.endpoint);
        let text = (workspace.read_text(&path)).replace("\"http://127.0.0.1:16202\"", &settings);
        workspace.write_file(&path, text);
    }
    let volume = VolumeOpener::new(None, &[config], None)
        .unwrap()
        .open(&address);
    let bucket = volume.unwrap().open_backend(None);
    let directory = workspace.resolve("bucket/task");
    for path in list_files(&directory) {
        let name = path.strip_prefix(&directory).unwrap().to_str().unwrap();
        let (name, content) = (name.parse().unwrap(), fs::read(&path).unwrap());
        wait_until_async("the object is stored", async || {
            bucket.put(&name, content.clone().into()).await.is_ok()
        })
        .await;
    }
    // The extracted ledger is a copy, and its original could be in service on the same bucket.
    expect_refusal(workspace, "", 1, "bound to another ledger");
    migrate_with_crashes(
        workspace,
        "task",
        &[(StoreId(0), address)],
        Rounds::Finished,
    );
    fixture.start_on_copied_ledger();
    fixture.check_service(3);
}

#[test]
fn rounds_continue_on_separate_hosts() {
    let mut fixture = Fixture::extract("hosts");
    let workspace = &fixture.workspace;
    let start_nodes = |host: &String| start_storage_nodes(workspace, host);
    let nodes = Vec::from_iter(fixture.hosts.iter().map(start_nodes));
    expect_refusal(
        workspace,
        "",
        1,
        "task/hosts/host-b/aggregator-1/config.toml",
    );
    let copy_config = |name| {
        let path = format!("{}/config.toml", fixture.find_node(name).unwrap());
        copy_file(
            &workspace.resolve(&path),
            &workspace.resolve("task").join(&path),
        );
    };
    // The ledger shows the retention of aggregator-1, whose file is converted by a later run.
    copy_config("aggregator-0");
    copy_config("aggregator-2");
    migrate_with_crashes(workspace, "task", &[], Rounds::Finished);
    copy_config("aggregator-1");
    let output = workspace.expect_success("migrate task");
    assert!(
        output.contains("aggregator-1/config.toml; copy it to its host"),
        "{output}"
    );
    drop(nodes);
    let expected = [
        "version 2, 7200 s, 600 rounds, then store-4",
        "store-0 https://127.0.0.11:16257 host-a archive Active",
        "store-1 https://127.0.0.12:16257 host-b archive Active",
        "store-2 https://127.0.0.13:16257 host-c archive Active",
        "store-3 https://127.0.0.18:16256 host-h other Active",
    ];
    assert_eq!(describe_map(workspace), expected);
    copy_directory(workspace, "task/hosts", "hosts");
    assert!(
        (workspace.read_text("hosts/host-b/aggregator-1/config.toml"))
            .contains("zone = \"host-b\"")
    );
    fixture.start_hosts();
    fixture.check_service(3);
}

#[test]
fn unmounted_store_keeps_its_data_and_joins_through_set_store() {
    let mut fixture = Fixture::extract("local");
    let [store, disk] =
        ["task/storage/blobs-1", "disk"].map(|path| fixture.workspace.resolve(path));
    fs::rename(&store, &disk).unwrap();
    fs::create_dir(&store).unwrap();
    let output = fixture.workspace.expect_success("migrate task");
    assert!(output.contains("`onesum set-store store-1 "), "{output}");
    assert_eq!(describe_map(&fixture.workspace), LOCAL_MAP);
    fixture.start_on_copied_ledger();
    fixture.wait_for_hosts();
    assert_eq!(list_files(&store), [] as [PathBuf; 0]);

    // An unlabelled copy of another store, or of one that has its label, does not pass for it.
    copy_directory(
        &fixture.workspace,
        "unfinished/task/storage/blobs-0",
        "task/storage/copy",
    );
    for (name, expected) in [("store-1", "bound as store-0"), ("store-0", "no label")] {
        let command = fixture.format_operator_command(&format!("set-store {name} --address copy"));
        fixture.workspace.expect_failure(&command, 1, expected);
    }
    fs::rename(&disk, &store).unwrap();
    let expected = list_files(&store.join("results"));
    fixture.run_operator_command("set-store store-1 --address blobs-1");
    assert_eq!(list_files(&store.join("results")), expected);
    fixture.check_service(3);
}

#[test]
fn backup_restores_the_results_after_the_loss_of_all_storage() {
    let mut fixture = Fixture::extract("recovered");
    let workspace = &fixture.workspace;
    workspace.expect_success("migrate task");
    empty_directory(&workspace.resolve("task/storage"));
    fixture.run_operator_command("format");
    fixture.start_hosts();
    let mut output = String::new();
    wait_until("the replicas answer", || {
        let command = fixture.format_operator_command("restore backup");
        let result = fixture.workspace.build_command(&command).output().unwrap();
        output = String::from_utf8(result.stdout).unwrap();
        output.contains("onesum activate --replace")
    });
    // The backup precedes the reinstatement.
    let activation = find_activate_command(&output);
    fixture.run_operator_command(&format!("{activation} --accept-lost-revocations"));
    fixture.wait_for_hosts();
    fixture.run_client_command("result 1 --output result --receipt receipts/1-0.receipt");
    assert_eq!(
        fixture
            .run_operator_command("revoke --list")
            .lines()
            .count(),
        2
    );
}

#[test]
fn deployment_that_never_ran_is_formatted() {
    let mut fixture = Fixture::extract("local");
    let workspace = &fixture.workspace;
    fs::remove_dir_all(workspace.resolve("task")).unwrap();
    fs::rename(workspace.resolve("unused/task"), workspace.resolve("task")).unwrap();
    workspace.expect_success("migrate task");
    fixture.start_hosts();
    fixture.wait_for_hosts();
    fixture.run_client_command(
        "submit updates/4-0.npy --device devices/unused.json --receipt new.receipt",
    );
}

/// The aggregators' files no longer list the stores, so only the saved map can serve.
#[test]
fn ledger_from_before_the_upgrade_is_migrated_again() {
    let mut fixture = Fixture::extract("local");
    copy_directory(&fixture.workspace, "task/storage/ledger", "earlier");
    fixture.workspace.expect_success("migrate task");
    fixture.start_on_copied_ledger();
    fixture.wait_for_hosts();
    fixture.run_operator_command("configure --retained-rounds 700");
    fixture.supervisors.clear();

    let workspace = &fixture.workspace;
    wait_until("the nodes have exited", || {
        let output = workspace.build_command("migrate task").output();
        output.unwrap().status.success()
    });
    fs::remove_file(workspace.resolve("task/processes.json")).unwrap();
    empty_directory(&workspace.resolve("task/storage/ledger"));
    copy_directory(workspace, "earlier", "task/storage/ledger");
    let output = workspace.expect_success("migrate task");
    assert!(output.contains("migrated the ledger"), "{output}");
    fixture.start_on_copied_ledger();
    fixture.wait_for_hosts();
    let output = fixture.run_operator_command("configure");
    assert!(output.contains("retained_rounds: 700"), "{output}");
    fixture.run_client_command("result 3 --wait --output result --receipt receipts/3-0.receipt");
    assert_eq!(
        read_sum(&fixture.workspace, "result"),
        compute_sum(3, [0; 4], 0)
    );
}
