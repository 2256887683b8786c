//! Whole deployments that are moved, deployed again or reverted to a snapshot.
//!
//! None may publish a round twice, and `onesum recover` must lead out of every halt. Devices keep
//! the first trust file throughout.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use onesum_client::{Wait, npy};
use onesum_cluster::{Backend, layout};
use onesum_launcher::{
    PermitScope, STATE_FILE_NAME, StateFile, StoredState, get_memory_directory, grant_permit,
};
use onesum_protocol::api::{STATUS_PATH, Status, build_outcome_path};
use onesum_protocol::{Document, ROUNDS_PER_RECOVERY, RoundNumber};
use onesum_quorum::LinkRequest;
use onesum_testing::wait_until_async;

use crate::harness::{ENCLAVES, FLOOR, Service, build_options, empty_directory};
use crate::support::{TIMEOUT, build_http_client, list_files};

pub const FIRST_RECOVERED_ROUND: u64 = ROUNDS_PER_RECOVERY + 1;

#[tokio::test(flavor = "multi_thread")]
async fn moved_deployment_halts_and_recovers_with_its_history() {
    check_moved_deployment(Backend::Local).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn moved_deployment_with_etcd_halts_and_recovers_with_its_history() {
    check_moved_deployment(Backend::Cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deploying_the_output_of_init_again_loses_nothing() {
    let mut service = Service::create(build_options(Backend::Local));
    copy_contents(&service, "task", "image");
    service.start_nodes().await;
    let published = service.fill_round(1, FLOOR).await;
    service.publish_round(&published).await;
    let cohort = service.fill_round(2, FLOOR).await;
    // A clean exit moves the ledger's write-ahead log into its file.
    service.cluster.stop_all(TIMEOUT).await;
    copy_contents(&service, "image", "task");
    service.start_nodes().await;
    published.assert_published(&service.build_client()).await;
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reverted_snapshot_halts_once_a_device_returns_its_witness() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let mut cohort = service.fill_round(1, FLOOR).await;
    stop_nodes(&mut service);
    copy_contents(&service, "task", "snapshot");
    service.start_nodes().await;
    let late_phones = service.prepare_phones(&cohort.round, 1);
    cohort
        .upload_all(&service.build_client(), &late_phones)
        .await;
    service.publish_round(&cohort).await;
    service.wait_for_round(2).await;
    enroll_device(&service);
    submit_update(&service, 1).unwrap();

    stop_nodes(&mut service);
    revert_to_snapshot(&service);
    erase_host_memory(&service);
    service.start_nodes().await;
    assert_eq!(
        service.fetch_status().await.open_round.unwrap().round,
        RoundNumber(1)
    );
    submit_update(&service, 2).unwrap_err();
    wait_for_halt(&mut service).await;
    // Publishing round 1 now would reveal the late phone's update.
    service.run_operator_command("close 1");

    service.workspace.expect_success("recover task");
    wait_for_epoch(&mut service, 1).await;
    // The witness shows that round 1 was published, so it does not count as aborted.
    let client = service.build_client();
    let outcome = client
        .fetch_outcome(RoundNumber(1), Wait::UntilFinal)
        .await
        .unwrap();
    assert_eq!(outcome.outcome().members.count as usize, FLOOR + 1);
    assert_round_is_in_gap(&service, 2).await;
    submit_update(&service, 2).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_from_before_the_first_start_shares_no_round_key_and_no_update() {
    let mut service = Service::create(build_options(Backend::Local));
    copy_contents(&service, "task", "image");
    service.start_nodes().await;
    let original_round = service.wait_for_round(1).await.round;
    enroll_device(&service);
    submit_update(&service, 1).unwrap();

    stop_nodes(&mut service);
    empty_directory(&service.workspace.resolve("task"));
    copy_contents(&service, "image", "task");
    renew_permits(&service);
    service.start_nodes().await;
    let repeated_round = service.wait_for_round(1).await.round;
    let [original_keys, repeated_keys] = [original_round, repeated_round].map(|round| {
        BTreeSet::from_iter(
            round
                .round_keys()
                .iter()
                .flatten()
                .map(|key| key.to_bytes()),
        )
    });
    assert!(original_keys.len() >= 3 && original_keys.is_disjoint(&repeated_keys));
    submit_update(&service, 1).unwrap_err();
    submit_update(&service, 2).unwrap_err();
    wait_for_halt(&mut service).await;

    service.workspace.expect_success("recover task");
    wait_for_epoch(&mut service, 1).await;
    submit_update(&service, 2).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_deployment_recovers_without_a_replica_that_is_gone() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    service.fill_round(1, 5).await;
    stop_nodes(&mut service);
    for name in ENCLAVES {
        empty_directory(&service.cluster.get_data_directory(name));
    }
    let platform_secret = Path::new("task")
        .join(ENCLAVES[3])
        .join(layout::PLATFORM_SECRET_FILE);
    let platform_secret = service.workspace.resolve(platform_secret);
    fs::remove_file(&platform_secret).unwrap();
    // As on a failed disk, its permit cannot be written.
    fs::create_dir(platform_secret.with_extension("permit")).unwrap();

    (service.workspace).expect_failure("recover task", 1, "--without-replica 3");
    (service.workspace).expect_success("recover task --without-replica 3");
    wait_for_epoch(&mut service, 1).await;
    let cohort = service.fill_round(FIRST_RECOVERED_ROUND, FLOOR).await;
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn absent_replica_with_its_state_joins_only_with_a_permit() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&[ENCLAVES[3]]);
    let directory = format!("task/{}", ENCLAVES[3]);
    (service.workspace).expect_success("recover task --force --without-replica 3");
    // `recover` has written its permit, which it cannot do on a separate host.
    let permit_path = (service.workspace).resolve(format!("{directory}/platform.permit"));
    fs::remove_file(permit_path.with_extension("recovery")).unwrap();
    fs::remove_file(permit_path).unwrap();
    wait_for_statuses(&mut service, "replica 3 lacks a permit", |status| {
        let error = status.replicas.get(3).and_then(|one| one.error.as_ref());
        status.epoch == 1 && error.is_some_and(|error| error.contains("`onesum permit FILE`"))
    })
    .await;
    (service.workspace).expect_success(&format!(
        "permit task/authority/recovery.bin --config {directory}/config.toml"
    ));
    wait_for_statuses(&mut service, "replica 3 is in the epoch", |status| {
        let next_round = status.replicas.get(3).and_then(|one| one.next_round);
        next_round == Some(RoundNumber(FIRST_RECOVERED_ROUND))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_needs_two_owner_keys_and_a_halt_or_force() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let workspace = &service.workspace;
    workspace.expect_failure("recover task", 1, "is not halted");
    for name in &layout::OWNER_KEY_FILES[1..] {
        let stored_path = workspace.resolve("task/authority").join(name);
        fs::rename(stored_path, workspace.resolve(name)).unwrap();
    }
    let command = "recover task --force --owner-key";
    workspace.expect_failure(
        &format!("{command} task/authority/owner-0.key"),
        1,
        "found 1",
    );
    workspace.expect_failure(
        &format!("{command} task/authority/trainer.key"),
        1,
        "owner_keys",
    );
    assert_eq!(service.fetch_status().await.epoch, 0);

    // The second recovery supersedes one that has no outcome.
    for epoch in [1, 2] {
        (service.workspace).expect_success(&format!("{command} owner-2.key"));
        wait_for_epoch(&mut service, epoch).await;
    }
    assert_round_is_in_gap(&service, FIRST_RECOVERED_ROUND).await;
    let cohort = service.fill_round(2 * ROUNDS_PER_RECOVERY + 1, FLOOR).await;
    service.publish_round(&cohort).await;
}

async fn check_moved_deployment(backend: Backend) {
    let mut service = Service::start(build_options(backend)).await;
    let published = service.fill_round(1, FLOOR).await;
    service.publish_round(&published).await;
    service.fill_round(2, FLOOR).await;
    enroll_device(&service);
    let revoked_id = service.enroll_devices(1)[0].id();
    service.run_operator_command(&format!("revoke {revoked_id}"));

    stop_nodes(&mut service);
    copy_contents(&service, "task", "larger-disk");
    fs::remove_dir_all(service.workspace.resolve("task")).unwrap();
    let [source, destination] = ["larger-disk", "task"].map(|path| service.workspace.resolve(path));
    fs::rename(source, destination).unwrap();
    wait_for_halt(&mut service).await;

    let output = service.workspace.expect_success("recover task");
    assert!(
        output.contains("Epoch 1 begins with round 1000000001"),
        "{output}"
    );
    wait_for_epoch(&mut service, 1).await;
    assert_round_is_in_gap(&service, 2).await;
    let cohort = service.fill_round(FIRST_RECOVERED_ROUND, FLOOR).await;
    service.publish_round(&cohort).await;
    submit_update(&service, 1).unwrap();

    published.assert_published(&service.build_client()).await;
    assert!((service.run_operator_command("revoke --list")).contains(&revoked_id.to_string()));
    for round in [1, FIRST_RECOVERED_ROUND] {
        service.run_client_command(&format!("result {round} --output bundle-{round}"));
        (service.workspace)
            .expect_success(&format!("verify bundle-{round} --trust task/trust.toml"));
    }
    let audit = service.run_client_command("audit");
    assert!(
        audit.contains(&FIRST_RECOVERED_ROUND.to_string()),
        "{audit}"
    );
}

fn enroll_device(service: &Service) {
    (service.workspace).expect_success("enroll task --count 1 --output devices");
}

/// Runs `onesum submit` on the enrolled device, with an update of `value`. Returns a failure's message.
fn submit_update(service: &Service, value: i64) -> Result<(), String> {
    let workspace = &service.workspace;
    let dimension = service.cluster.get_trust().task.layout().dimension();
    let update_path = format!("update-{value}.npy");
    if !workspace.resolve(&update_path).exists() {
        workspace.write_file(&update_path, npy::encode_sum(&vec![value; dimension]));
    }
    let device_path = list_files(&workspace.resolve("devices")).remove(0);
    let arguments = format!(
        "submit {update_path} --device {} --receipt {value}.receipt --trust task/trust.toml --url {}",
        device_path.display(),
        service.get_url(),
    );
    let output = workspace.build_command(&arguments).output().unwrap();
    (output.status.success().then_some(())).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

pub async fn assert_round_is_in_gap(service: &Service, round: u64) {
    let base_path = service.cluster.get_trust().build_base_path().unwrap();
    let (path, mut reply) = (
        base_path + &build_outcome_path(RoundNumber(round)),
        String::new(),
    );
    // The verdict needs an answer from every store, so a slow one delays it.
    wait_until_async("the round has a verdict", async || {
        reply = service.fetch_text(&path).await;
        !reply.contains("\"unavailable\"")
    })
    .await;
    assert!(reply.contains("round_in_gap"), "{reply}");
    let url = service.get_url();
    let command = format!("result {round} --output gap --trust task/trust.toml --url {url}");
    let output = service.workspace.build_command(&command).output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert!(String::from_utf8(output.stdout).unwrap().contains("gap"));
}

pub async fn wait_for_halt(service: &mut Service) {
    wait_for_statuses(service, "every aggregator names the way out", |status| {
        (status.unready_reason.iter()).any(|reason| reason.contains("onesum recover"))
    })
    .await;
}

pub async fn wait_for_epoch(service: &mut Service, epoch: u64) {
    wait_for_statuses(
        service,
        "every aggregator is ready in the epoch",
        |status| status.epoch == epoch && status.unready_reason.is_none(),
    )
    .await;
}

/// Starts each node that is not running meanwhile, as a supervisor does.
async fn wait_for_statuses(
    service: &mut Service,
    description: &str,
    is_expected: impl Fn(&Status) -> bool,
) {
    let client = build_http_client(service.cluster.get_trust());
    // One thread forks the nodes of all tests in turn. That queue must not count toward the timeout.
    service.cluster.start_all().unwrap();
    for url in service.cluster.get_aggregator_urls() {
        wait_until_async(description, async || {
            service.cluster.start_all().unwrap();
            match client.get(url.join(STATUS_PATH).unwrap()).send().await {
                Ok(response) => response
                    .json()
                    .await
                    .is_ok_and(|status| is_expected(&status)),
                Err(_) => false,
            }
        })
        .await;
    }
}

pub fn stop_nodes(service: &mut Service) {
    for node in service.cluster.get_nodes().to_vec() {
        service.kill_nodes(&[&node.name]);
    }
}

/// Runs `cp -a`, which overwrites an existing file in place.
pub fn copy_contents(service: &Service, source: &str, destination: &str) {
    let paths = [source, destination].map(|path| service.workspace.resolve(path));
    let status = Command::new("cp").arg("-aT").args(paths).status();
    assert!(status.unwrap().success());
}

/// Gives `task` the contents of `snapshot`. As after the revert of a block device, every file keeps
/// its identity, and each sealed state is bound to the file that holds it.
pub fn revert_to_snapshot(service: &Service) {
    let [task, snapshot] = ["task", "snapshot"].map(|path| service.workspace.resolve(path));
    for path in list_files(&task) {
        let saved_path = snapshot.join(path.strip_prefix(&task).unwrap());
        if !saved_path.exists() {
            fs::remove_file(path).unwrap();
        }
    }
    for saved_path in list_files(&snapshot) {
        let path = task.join(saved_path.strip_prefix(&snapshot).unwrap());
        if path.ends_with(STATE_FILE_NAME) {
            let [saved, current] =
                [&saved_path, &path].map(|path| StateFile::new(path.parent().unwrap()));
            let StoredState::Foreign(sealed_state) = saved.load_state().unwrap() else {
                panic!("a copy of a sealed state was not recognized");
            };
            current.store_state(&sealed_state).unwrap();
        } else if fs::read(&path).ok() != fs::read(&saved_path).ok() {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::copy(saved_path, path).unwrap();
        }
    }
}

/// Deletes what the stopped launchers keep in memory, as a reboot does.
pub fn erase_host_memory(service: &Service) {
    for platform_key in &service.cluster.get_trust().platform_keys {
        fs::remove_dir_all(get_memory_directory(platform_key)).unwrap();
    }
}

/// Lets empty replicas sign the genesis again, as a snapshot from before the first start does after a reboot.
pub fn renew_permits(service: &Service) {
    let proposal = read_genesis(service).to_proposal();
    for name in ENCLAVES {
        let path =
            (service.cluster.get_config_path(name)).with_file_name(layout::PLATFORM_SECRET_FILE);
        fs::remove_file(path.with_extension("recovery")).unwrap();
        grant_permit(&path, &proposal, PermitScope::Directory).unwrap();
    }
}

pub fn read_genesis(service: &Service) -> LinkRequest {
    let path = service
        .workspace
        .resolve("task/authority")
        .join(layout::GENESIS_FILE);
    LinkRequest::from_bytes(&fs::read(path).unwrap()).unwrap()
}
