//! A migration whose sources disagree names the candidates and writes nothing.

use super::release_0_4::{LOCAL_MAP, describe_map};
use super::*;
use crate::harness::empty_directory;

const STORE_TABLE: &str = "[[stores]]\ntype = \"directory\"\npath = ";

fn edit_config(workspace: &Workspace, name: &str, old: &str, new: &str) {
    let path = format!("task/{name}/config.toml");
    let text = workspace.read_text(&path);
    assert!(text.contains(old), "{text}");
    workspace.write_file(&path, text.replace(old, new));
}

fn edit_all_configs(workspace: &Workspace, old: &str, new: &str) {
    for name in AGGREGATORS {
        edit_config(workspace, name, old, new);
    }
}

fn swap_first_stores(workspace: &Workspace, name: &str) {
    for (old, new) in [
        ("blobs-0", "swapped"),
        ("blobs-1", "blobs-0"),
        ("swapped", "blobs-1"),
    ] {
        edit_config(workspace, name, old, new);
    }
}

#[test]
fn bindings_give_the_ids_whatever_the_order_of_the_lists() {
    let workspace = extract_finished_deployment();
    swap_first_stores(&workspace, "aggregator-0");
    // The ledger identifies a store that does not answer.
    fs::remove_dir_all(workspace.resolve("task/storage/blobs-1")).unwrap();
    workspace.expect_success("migrate task");
    assert_eq!(describe_map(&workspace), LOCAL_MAP);
    assert!(!workspace.resolve("task/storage/blobs-1").exists());
}

#[test]
fn lists_in_different_orders_are_refused_without_bindings() {
    let workspace = extract_deployment(&["v3/73a71b8-local"], "task");
    swap_first_stores(&workspace, "aggregator-2");
    expect_refusal(
        &workspace,
        "--abandon-unfinished-rounds",
        1,
        "blobs-0: listed as store-0 or store-1",
    );
    workspace.expect_success(&format!(
        "{ABANDON_COMMAND} --store store-0=blobs-0 --store store-1=blobs-1"
    ));
    assert_eq!(describe_map(&workspace)[1..3], LOCAL_MAP[1..3]);
}

#[test]
fn store_with_two_addresses_is_refused_until_one_is_declared() {
    let workspace = extract_finished_deployment();
    copy_directory(&workspace, "task/storage/blobs-0", "task/storage/copy");
    edit_config(&workspace, "aggregator-1", "blobs-0", "copy");
    let output = expect_refusal(&workspace, "", 1, "store-0 has 2 addresses");
    assert!(
        output.contains("copy: listed as store-0, bound as store-0"),
        "{output}"
    );
    expect_refusal(&workspace, "--store store-1=copy", 1, "bound as store-0");
    workspace.expect_success("migrate task --store store-0=blobs-0");
    assert_eq!(describe_map(&workspace), LOCAL_MAP);
    assert!(!workspace.resolve("task/storage/copy/_label").exists());
    expect_refusal(&workspace, "--store store-0=copy", 1, "onesum set-store");
}

#[test]
fn copy_from_before_a_move_is_refused() {
    let workspace = extract_finished_deployment();
    fs::remove_dir_all(workspace.resolve("task/disks/moved/tokens")).unwrap();
    expect_refusal(&workspace, "", 1, "this is an earlier copy");
}

#[test]
fn disks_that_were_swapped_are_refused() {
    let workspace = extract_finished_deployment();
    for (old, new) in [
        ("blobs-0", "swapped"),
        ("blobs-1", "blobs-0"),
        ("swapped", "blobs-1"),
    ] {
        let [old, new] = [old, new].map(|name| workspace.resolve("task/storage").join(name));
        fs::rename(old, new).unwrap();
    }
    expect_refusal(&workspace, "", 1, "blobs-0 may not be store-1");
}

#[test]
fn store_of_another_task_is_refused_even_if_declared() {
    for fixture in ["v6/recovered", "v3/73a71b8-local"] {
        let workspace = extract_finished_deployment();
        let other = extract_deployment(&[fixture], "task");
        let path = "task/storage/blobs-0";
        fs::remove_dir_all(workspace.resolve(path)).unwrap();
        fs::rename(other.resolve(path), workspace.resolve(path)).unwrap();
        for options in ["", "--store store-0=blobs-0"] {
            expect_refusal(&workspace, options, 1, "the data of another task");
        }
    }
}

#[test]
fn store_that_another_migration_has_labelled_is_refused() {
    let [workspace, other] = [(); 2].map(|()| extract_finished_deployment());
    other.expect_success("migrate task");
    let path = "task/storage/blobs-0/_label";
    workspace.write_file(path, other.read_text(path));
    expect_refusal(
        &workspace,
        "",
        1,
        "another migration or cluster has labelled it",
    );
}

#[test]
fn list_with_more_or_fewer_stores_than_the_ledger_is_refused() {
    let workspace = extract_finished_deployment();
    let extra_table = format!("{STORE_TABLE}\"../storage/extra\"\n\n[staging]");
    edit_config(&workspace, "aggregator-2", "[staging]", &extra_table);
    expect_refusal(&workspace, "", 1, "The ledger has 3 stores, not 4");
    edit_config(&workspace, "aggregator-2", &extra_table, "[staging]");
    edit_all_configs(&workspace, &format!("{STORE_TABLE}\"../disks/moved\""), "");
    expect_refusal(&workspace, "", 1, "store-2 has no address");
}

#[test]
fn different_round_durations_are_refused() {
    let workspace = extract_finished_deployment();
    edit_config(
        &workspace,
        "aggregator-2",
        "round_seconds = 3600",
        "round_seconds = 60",
    );
    expect_refusal(&workspace, "", 1, "aggregator-2/config.toml: 60");
}

#[test]
fn missing_mounts_are_refused() {
    let workspace = extract_finished_deployment();
    for name in ["blobs-0", "blobs-1"] {
        empty_directory(&workspace.resolve("task/storage").join(name));
    }
    expect_refusal(
        &workspace,
        "",
        1,
        "most of the archive is unreachable or empty",
    );
    empty_directory(&workspace.resolve("task/storage"));
    expect_refusal(
        &workspace,
        "",
        1,
        "the ledger is empty, but enclave-0 has data",
    );
    for name in ENCLAVES {
        empty_directory(&workspace.resolve(format!("task/{name}/data")));
    }
    expect_refusal(&workspace, "", 1, "disks/moved has data");
    assert_eq!(
        list_files(&workspace.resolve("task/storage")),
        [] as [PathBuf; 0]
    );
}

#[test]
fn converted_config_keeps_its_comments_whatever_its_encoding() {
    let workspace = extract_finished_deployment();
    edit_all_configs(&workspace, "blobs-0", "./blobs-0/");
    let path = "task/aggregator-0/config.toml";
    let text = format!("\u{feff}# A comment.\n{}", workspace.read_text(path));
    workspace.write_file(path, text.replace('\n', "\r\n"));
    workspace.expect_success("migrate task");
    assert_eq!(describe_map(&workspace), LOCAL_MAP);
    assert!(workspace.read_text(path).contains("# A comment."));
    onesum_cluster::read_toml::<onesum_aggregator::AggregatorConfig>(&workspace.resolve(path))
        .unwrap();
}
