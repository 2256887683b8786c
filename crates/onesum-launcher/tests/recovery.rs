//! Rounds on real processes that are killed and come back with current, old or empty disks.

mod common;

use std::fs;
use std::io::Write;

use common::{Cluster, ENCLAVE_BINARY};
use onesum_launcher::{LauncherError, STATE_FILE_NAME, StateFile, measure_binary, run_launcher};
use onesum_protocol::{Digest, REPLICA_COUNT, RoundChallenge};
use onesum_quorum::QuorumError;
use onesum_quorum::testing::{build_entries, build_outcome, build_query, share_members};
use onesum_testing::wait_until_async;
use rustix::process::Signal;
use tokio_util::sync::CancellationToken;

#[tokio::test(flavor = "multi_thread")]
async fn one_set_is_released_across_kills_and_lost_disks() {
    let mut cluster = Cluster::start(2_000).await;
    let state_paths =
        (cluster.configs.each_ref()).map(|config| config.state_directory.join(STATE_FILE_NAME));
    let genesis = StateFile::new(&cluster.configs[0].state_directory).load_state();
    let genesis = genesis.unwrap().into_current().unwrap();
    let round = cluster.fetch_round(1).await;
    let entries = build_entries(&cluster.fixture, &round, 0..1_001);
    let (members, other_members) = (share_members(&entries), share_members(&entries[1..]));
    let quorum = cluster.connect();
    let (release, key) = quorum
        .release_key(&round, &members, Digest::default())
        .await
        .unwrap();

    for index in 0..REPLICA_COUNT {
        let error = cluster.kill_replica(index).await;
        assert!(matches!(error, LauncherError::EnclaveExited(_)), "{error}");
    }
    for index in 0..REPLICA_COUNT {
        cluster.start_replica(index).await;
    }
    cluster.wait_until_ready().await;
    assert_conflict(
        quorum
            .release_key(&round, &other_members, Digest::default())
            .await,
    );

    for (index, path) in state_paths.iter().enumerate() {
        cluster.kill_replica(index).await;
        match index {
            // As after a block-level rollback, the old state has a valid binding.
            0 => StateFile::new(path.parent().unwrap()).store_state(&genesis),
            1 => StateFile::new(path.parent().unwrap()).store_state(b"corrupt"),
            2 => fs::remove_file(path),
            _ => fs::remove_dir_all(path.parent().unwrap()),
        }
        .unwrap();
        cluster.start_replica(index).await;
        cluster.wait_until_ready().await;
    }
    assert_conflict(
        quorum
            .release_key(&round, &other_members, Digest::default())
            .await,
    );

    cluster.signal_enclave(2, Signal::STOP);
    let (_, repeated_key) = quorum
        .release_key(&round, &members, Digest::default())
        .await
        .unwrap();
    assert_eq!(repeated_key, key);
    let outcome = build_outcome(&release, Digest::default());
    let certificate = quorum.decide_outcome(&outcome).await.unwrap();
    quorum.relay_outcome(&certificate).await.unwrap();
    assert_eq!(
        quorum.fetch_last_outcome().await.unwrap(),
        Some(certificate)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_and_state_survive_a_binary_upgrade() {
    let mut cluster = Cluster::start(1_000).await;
    let descriptor = *cluster.fetch_round(1).await.descriptor();
    let upgraded_path = cluster.directory.path().join("upgraded");
    fs::copy(ENCLAVE_BINARY, &upgraded_path).unwrap();
    let file = fs::OpenOptions::new().append(true).open(&upgraded_path);
    file.unwrap().write_all(b"another build").unwrap();
    cluster.fixture.trust.measurements = vec![measure_binary(&upgraded_path).unwrap()];
    cluster.write_trust_file();
    // All four stop first, so that the ratchet can come only from the sealed states.
    for index in 0..REPLICA_COUNT {
        cluster.stop_replica(index).await;
    }
    for index in 0..REPLICA_COUNT {
        cluster.configs[index].binary = Some(upgraded_path.clone());
        cluster.start_replica(index).await;
    }
    assert_eq!(*cluster.fetch_round(1).await.descriptor(), descriptor);
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_cannot_store_its_state_answers_queries_but_does_not_vote() {
    let mut cluster = Cluster::start(1_000).await;
    cluster.wait_until_ready().await;
    let round = cluster.fetch_round(1).await;
    let outcome =
        (cluster.fixture).build_aborted_outcome(&round, Digest::default(), &Default::default());
    cluster.stop_replica(3).await;
    // A directory at the temporary file's path fails every store, for root too.
    let conflicting_path = cluster.configs[0].state_directory.join("state.sealed.new");
    fs::create_dir(&conflicting_path).unwrap();
    let quorum = cluster.connect();
    let error = quorum.decide_outcome(&outcome).await.unwrap_err();
    assert!(
        error
            .to_string()
            .contains("replica 0: the replica cannot store"),
        "{error}"
    );
    let query = build_query(
        &cluster.fixture,
        &round,
        &RoundChallenge::new(&round, &[1; 32]),
        0,
    );
    let (replica_index, _) = quorum
        .fetch_validation_reply(|_| &query, &[1, 2, 3])
        .await
        .unwrap();
    assert_eq!(replica_index, 0);
    fs::remove_dir(&conflicting_path).unwrap();
    quorum.decide_outcome(&outcome).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_cannot_write_its_pid_file_still_serves() {
    let mut cluster = Cluster::start(1_000).await;
    cluster.stop_replica(0).await;
    let (config, shutdown) = (cluster.configs[0].clone(), CancellationToken::new());
    let conflicting_path = config.pid_file.with_added_extension("new");
    fs::create_dir(&conflicting_path).unwrap();
    let launcher = tokio::spawn(run_launcher(config.clone(), shutdown.clone()));
    cluster.wait_until_ready().await;

    fs::remove_dir(&conflicting_path).unwrap();
    wait_until_async("the pid file exists", async || config.pid_file.exists()).await;
    shutdown.cancel();
    launcher.await.unwrap().unwrap();
}

fn assert_conflict<T>(result: Result<T, QuorumError>) {
    let error = result.err();
    assert!(
        matches!(error, Some(QuorumError::OtherRelease)),
        "{error:?}"
    );
}
