//! Rounds on real processes that are killed and come back with current, old or empty disks.

mod common;

use std::fs;
use std::io::Write;
use std::sync::Arc;

use common::{Cluster, ENCLAVE_BINARY};
use onesum_launcher::{
    LauncherError, PermitScope, STATE_FILE_NAME, StateFile, measure_binary, run_launcher,
};
use onesum_protocol::{Digest, open_sum};
use onesum_quorum::testing::{MemoryBatches, add_members, build_outcome, build_prefixes};
use onesum_quorum::{LinkRequest, QuorumError};
use onesum_testing::wait_until_async;
use rustix::process::Signal;
use tokio_util::sync::CancellationToken;

#[tokio::test(flavor = "multi_thread")]
async fn one_set_is_released_across_kills_and_lost_disks() {
    let mut cluster = Cluster::start(2_000).await;
    let state_paths = Vec::from_iter(
        (cluster.configs.iter()).map(|config| config.state_directory.join(STATE_FILE_NAME)),
    );
    let genesis = StateFile::new(&cluster.configs[0].state_directory).load_state();
    let genesis = genesis.unwrap().into_current().unwrap();
    let round = cluster.fetch_round(1).await;
    let [(source, masked_sum), (other_source, _)] = [0..1_001, 1..1_001].map(|devices| {
        let source = Arc::new(MemoryBatches::default());
        let masked_sum = add_members(&cluster.fixture, &round, devices, &source);
        (source, masked_sum)
    });
    let quorum = cluster.connect();
    let release_sums = async |source: &Arc<MemoryBatches>| {
        let members = source.get_members(round.number());
        quorum.release_sums(&round, &members, source.clone()).await
    };
    let release = release_sums(&source).await.unwrap().release;

    for index in 0..4 {
        let error = cluster.kill_replica(index).await;
        assert!(matches!(error, LauncherError::EnclaveExited(_)), "{error}");
    }
    cluster.start_replicas().await;
    cluster.wait_until_ready().await;
    assert_conflict(release_sums(&other_source).await);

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
        let is_repaired = async || {
            let states = quorum.probe_replicas().await;
            (states.iter()).all(|state| state.as_ref().is_ok_and(|state| !state.needs_repair))
        };
        tokio::select! {
            never = quorum.run_feeder(&*source) => match never {},
            () = wait_until_async("the replica has joined and is repaired", is_repaired) => {}
        }
    }
    assert_conflict(release_sums(&other_source).await);

    cluster.signal_enclave(2, Signal::STOP);
    let released = release_sums(&source).await.unwrap();
    assert_eq!(released.release, release);
    open_sum(&masked_sum, &release, &released.row_sums, &released.sums()).unwrap();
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
    let round = cluster.fetch_round(1).await;
    let upgraded_path = cluster.directory.path().join("upgraded");
    fs::copy(ENCLAVE_BINARY, &upgraded_path).unwrap();
    let file = fs::OpenOptions::new().append(true).open(&upgraded_path);
    file.unwrap().write_all(b"another build").unwrap();
    let state = cluster.connect().fetch_state().await.unwrap();
    let mut roster = state.state().roster.clone();
    roster.measurements = vec![measure_binary(&upgraded_path).unwrap()];
    cluster.fixture.trust.measurements = roster.measurements.clone();
    let [first_key, second_key, _] = &cluster.fixture.owner_keys;
    let change =
        LinkRequest::sign_roster_change(state.state(), roster, [(0, first_key), (1, second_key)]);
    cluster.permit_link(&change, PermitScope::Directory);
    cluster.write_trust_file();
    // All four stop first, so that the ratchets can come only from the sealed states.
    for index in 0..4 {
        cluster.stop_replica(index).await;
    }
    for index in 0..4 {
        cluster.configs[index].binary = Some(upgraded_path.clone());
        cluster.start_replica(index).await;
    }
    cluster.complete_link(&change).await;
    let upgraded = cluster.fetch_round(1).await;
    assert_eq!(upgraded.descriptor(), round.descriptor());
    assert_eq!(upgraded.round_keys(), round.round_keys());
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_cannot_store_its_state_signs_batches_but_does_not_vote() {
    let mut cluster = Cluster::start(1_000).await;
    cluster.wait_until_ready().await;
    let round = cluster.fetch_round(1).await;
    let outcome = cluster.build_abort().await;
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
    let uploads = build_prefixes(&cluster.fixture, &round, 0..1);
    let certification = quorum.certify_batch(&round, &uploads).await.unwrap();
    assert!(certification.batch.is_some());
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
