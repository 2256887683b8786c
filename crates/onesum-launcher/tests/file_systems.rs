//! A replica starts only on a file system that can tell its state from a copy.

mod common;

use std::path::PathBuf;

use common::Cluster;
use onesum_launcher::run_launcher;
use onesum_testing::MountNamespace;
use tokio_util::sync::CancellationToken;

/// procfs assigns inode numbers at run time, as FUSE does, and needs no privilege.
#[tokio::test]
async fn inode_numbers_that_may_not_persist_are_refused() {
    let state_directory = "/proc/missing/state".into();
    check_refusal(state_directory, "keep inode numbers across a remount").await;
}

#[tokio::test]
async fn ext4_without_birth_times_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let script = "mkdir disk && truncate -s 4M image
        mkfs.ext4 -q -I 128 image >&2
        mount -o loop image disk";
    if let Some(mounts) = MountNamespace::create(directory.path(), script) {
        check_refusal(mounts.resolve("disk/state"), "no birth times").await;
    }
}

async fn check_refusal(state_directory: PathBuf, expected_cause: &str) {
    let mut cluster = Cluster::install(1_000);
    cluster.configs[0].state_directory = state_directory;
    // A launcher that accepts the directory stops at once.
    let shutdown = CancellationToken::new();
    shutdown.cancel();
    let result = run_launcher(cluster.configs[0].clone(), shutdown).await;
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_cause), "{message}");
    assert!(message.contains("allow_any_file_system"), "{message}");

    cluster.configs[0].allow_any_file_system = true;
    cluster.start_replica(0).await;
    cluster.stop_replica(0).await;
}
