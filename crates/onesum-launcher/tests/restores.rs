//! A state that was copied or restored counts as empty, whichever tool restored it.

mod common;

use std::fs;
use std::process::Command;

use common::{Cluster, build_call, encode_status_request, send_call};
use onesum_enclave::message::{Reply, Role};
use onesum_launcher::{
    LauncherError, PermitScope, STATE_FILE_NAME, StateFile, StateSummary, get_memory_directory,
    grant_permit, inspect_state, read_permitted_count,
};
use onesum_log::RecoveryBase;
use onesum_protocol::RoundNumber;
use onesum_quorum::ReplicaError;
use onesum_testing::wait_until_async;
use onesum_transport::build_client;

#[tokio::test(flavor = "multi_thread")]
async fn copied_directory_counts_as_empty() {
    check_restore("cp -a 0 backup", "rm -r 0 && cp -a backup 0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn extracted_archive_counts_as_empty() {
    check_restore("tar -cf backup.tar 0", "tar -xf backup.tar").await;
}

/// This is how `rsync` replaces a file.
#[tokio::test(flavor = "multi_thread")]
async fn copy_renamed_over_the_state_counts_as_empty() {
    check_restore("cp -a 0 backup", "mv backup/* 0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn state_overwritten_in_place_counts_as_empty() {
    check_restore("cp -a 0 backup", "cp -a backup/. 0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hard_link_backup_counts_as_empty() {
    check_restore("cp -al 0 backup", "rm -r 0 && mv backup 0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn renamed_directory_keeps_its_state() {
    let mut cluster = Cluster::start(1_000).await;
    abort_round_and_stop(&mut cluster).await;
    run_shell(&cluster, "mv 0 renamed");
    cluster.configs[0].state_directory.set_file_name("renamed");
    assert_eq!(read_next_round(&mut cluster).await, Some(RoundNumber(2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_that_is_renamed_back_counts_as_empty() {
    let mut cluster = Cluster::start(1_000).await;
    cluster.wait_until_ready().await;
    cluster.stop_replica(0).await;
    run_shell(&cluster, "mv 0 old");
    cluster.start_replica(0).await;
    abort_round_and_stop(&mut cluster).await;
    run_shell(&cluster, "rm -r 0 && mv old 0");
    assert_eq!(read_next_round(&mut cluster).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn reverted_state_counts_as_empty_after_the_platform_secret_was_rewritten() {
    let mut cluster = Cluster::start(1_000).await;
    cluster.wait_until_ready().await;
    cluster.stop_replica(0).await;
    let state_file = StateFile::new(&cluster.configs[0].state_directory);
    let old_state = state_file.load_state().unwrap().into_current().unwrap();
    run_shell(&cluster, "cd ../secrets && mv 0 old && cp old 0");
    cluster.start_replica(0).await;
    abort_round_and_stop(&mut cluster).await;
    run_shell(&cluster, "cd ../secrets && mv old 0");
    state_file.store_state(&old_state).unwrap();
    assert_eq!(read_next_round(&mut cluster).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn state_from_before_an_upgrade_is_unconfirmed_after_a_reboot() {
    /// The document that precedes the sealed state from release 0.4.0 on.
    const STATE_VERSION_BYTES: usize = 45;
    let mut cluster = Cluster::start(1_000).await;
    cluster.wait_until_ready().await;
    cluster.stop_replicas().await;
    for (config, platform_key) in cluster
        .configs
        .iter()
        .zip(&cluster.fixture.trust.platform_keys)
    {
        let state_file = StateFile::new(&config.state_directory);
        let state = state_file.load_state().unwrap().into_current().unwrap();
        state_file
            .store_state(&state[STATE_VERSION_BYTES..])
            .unwrap();
        fs::remove_dir_all(get_memory_directory(platform_key)).unwrap();
    }
    cluster.start_replicas().await;
    cluster.wait_until_ready().await;
    let state = cluster.connect().fetch_replica_state(0).await.unwrap();
    assert!(state.unconfirmed_start.is_some());
}

/// A deployment that is created twice from one image must not repeat a round's key. The second
/// signs no genesis at all while a host remembers the first.
#[tokio::test(flavor = "multi_thread")]
async fn two_starts_from_one_installation_share_no_round_key() {
    let mut cluster = Cluster::install(1_000);
    let (genesis, file_trust) = (cluster.sign_genesis(), cluster.fixture.trust.clone());
    let paths = cluster.permit_link(&genesis, PermitScope::Transferable);
    let permits = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    cluster.start_replicas().await;
    cluster.complete_link(&genesis).await;
    let first_round = cluster.fetch_round(1).await;
    cluster.stop_replicas().await;
    fs::remove_dir_all(cluster.directory.path().join("state")).unwrap();
    for (path, contents) in paths.iter().zip(permits) {
        fs::write(path, contents).unwrap();
    }
    cluster.fixture.trust = file_trust;
    cluster.start_replicas().await;
    let error = cluster.connect().complete_link(&genesis).await.unwrap_err();
    assert!(error.to_string().contains("permit"), "{error}");

    cluster.stop_replicas().await;
    for platform_key in &cluster.fixture.trust.platform_keys {
        fs::remove_dir_all(get_memory_directory(platform_key)).unwrap();
    }
    cluster.start_replicas().await;
    cluster.complete_link(&genesis).await;
    let second_round = cluster.fetch_round(1).await;
    assert_ne!(second_round.descriptor(), first_round.descriptor());
    assert!((second_round.round_keys().iter()).all(|key| !first_round.round_keys().contains(key)));
}

#[tokio::test(flavor = "multi_thread")]
async fn copied_deployment_runs_only_after_a_permitted_recovery() {
    let mut cluster = Cluster::start(1_000).await;
    cluster.stop_replicas().await;
    run_shell(&cluster, "cp -a 0 copy && rm -r 0 1 2 3 && mv copy 0");
    let config = cluster.configs[0].clone();
    let summary = inspect_state(
        &cluster.fixture.trust,
        &config.platform_secret,
        &config.state_directory,
    );
    let Some(StateSummary::Certified(certified)) = summary else {
        panic!("expected a certified state, got {summary:?}");
    };
    cluster.start_replicas().await;
    assert!((cluster.connect().probe_replicas().await.iter()).all(Result::is_err));

    let [recovery, other] = [1, 2].map(|nonce_byte| {
        let base = RecoveryBase::State {
            certified: certified.clone(),
            extension: Default::default(),
            absent_indexes: Vec::new(),
            nonce: [nonce_byte; 32],
        };
        cluster.sign_recovery(base, 1)
    });
    let error = cluster
        .connect()
        .complete_link(&recovery)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("permit"), "{error}");
    // The launchers are running. An unused permit can be renewed, but its count stays with it.
    let assert_refused = |request: &onesum_quorum::LinkRequest| {
        let result = grant_permit(
            &config.platform_secret,
            &request.to_proposal(),
            PermitScope::Directory,
        );
        assert!(
            matches!(
                result,
                Err(LauncherError::RecoveryCountPermitted { recovery_count: 1 })
            ),
            "{result:?}"
        );
    };
    cluster.permit_link(&recovery, PermitScope::Directory);
    assert_refused(&other);
    cluster.permit_link(&recovery, PermitScope::Directory);
    cluster.complete_link(&recovery).await;

    // The permits are used up, and the replica that has lost its disk needs none.
    cluster.stop_replicas().await;
    run_shell(&cluster, "rm -r 0 && ! ls ../secrets/*.permit");
    assert_refused(&recovery);
    assert_refused(&cluster.sign_genesis());
    assert_eq!(
        read_permitted_count(&config.platform_secret).unwrap(),
        Some(1)
    );
    cluster.start_replicas().await;
    cluster.wait_until_ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn original_still_votes_after_its_copy_failed_with_another_replica_lost() {
    let mut cluster = Cluster::start(1_000).await;
    cluster.wait_until_ready().await;
    cluster.stop_replica(3).await;
    cluster.stop_replica(0).await;
    let original = cluster.configs[0].clone();
    run_shell(
        &cluster,
        "cp -a 0 copy && cp -a ../secrets/0 ../secrets/copy",
    );
    cluster.configs[0].state_directory.set_file_name("copy");
    cluster.configs[0].platform_secret.set_file_name("copy");
    cluster.start_replica(0).await;
    let quorum = cluster.connect();
    // Two members cannot decide its join.
    wait_until_async("the copy has failed to join", async || {
        let results = quorum.probe_replicas().await;
        assert!(results[0].is_err());
        matches!(results[0], Err(ReplicaError::NotMember))
    })
    .await;

    cluster.stop_replica(0).await;
    cluster.configs[0] = original;
    cluster.start_replica(0).await;
    let outcome = cluster.build_abort().await;
    cluster.connect().decide_outcome(&outcome).await.unwrap();
}

/// Backs replica 0 up during round 1, and restores it after that round.
async fn check_restore(backup_command: &str, restore_command: &str) {
    let mut cluster = Cluster::start(1_000).await;
    cluster.wait_until_ready().await;
    run_shell(&cluster, backup_command);
    abort_round_and_stop(&mut cluster).await;
    run_shell(&cluster, restore_command);

    let state_path = cluster.configs[0].state_directory.join(STATE_FILE_NAME);
    let restored_bytes = fs::read(&state_path).unwrap();
    assert_eq!(read_next_round(&mut cluster).await, None);
    assert_eq!(fs::read(&state_path).unwrap(), restored_bytes);

    cluster.start_replicas().await;
    cluster.wait_until_ready().await;
    cluster.stop_replicas().await;
    assert_eq!(read_next_round(&mut cluster).await, Some(RoundNumber(2)));
}

async fn abort_round_and_stop(cluster: &mut Cluster) {
    let outcome = cluster.build_abort().await;
    let quorum = cluster.connect();
    let certificate = quorum.decide_outcome(&outcome).await.unwrap();
    quorum.relay_outcome(&certificate).await.unwrap();
    wait_until_async("replica 0 has adopted the outcome", async || {
        matches!(&quorum.probe_replicas().await[0], Ok(state) if state.next_round == RoundNumber(2))
    })
    .await;
    cluster.stop_replicas().await;
}

/// Runs replica 0 without peers. Returns `None` unless it is a member.
async fn read_next_round(cluster: &mut Cluster) -> Option<RoundNumber> {
    cluster.start_replica(0).await;
    let client = build_client(Some(&cluster.client_tls)).unwrap();
    let call = build_call(cluster, &client, &encode_status_request(cluster, 0));
    let Reply::Status(reply) = send_call(call).await else {
        panic!("expected a status");
    };
    cluster.stop_replica(0).await;
    let status = reply.status.statement;
    assert_eq!(status.tasks.is_empty(), status.role == Role::Outsider);
    status
        .tasks
        .into_values()
        .next()
        .map(|task| task.next_round)
}

/// Runs `command` in the parent of the state directories, which are named by replica index.
fn run_shell(cluster: &Cluster, command: &str) {
    let mut shell = Command::new("sh");
    shell.current_dir(cluster.directory.path().join("state"));
    assert!(shell.args(["-c", command]).status().unwrap().success());
}
