//! Replicas, owners and enrolment keys change in service, for devices that hold only their first trust file.

use std::fs;
use std::process::Stdio;
use std::sync::Arc;

use onesum_client::{Client, ClientError, DeviceFile, SubmitOptions};
use onesum_cluster::{Backend, Enroller, layout};
use onesum_protocol::{AbortReason, DESCRIPTOR_LOOKAHEAD};
use onesum_testing::wait_until_async;

use crate::copies::{FIRST_RECOVERED_ROUND, copy_contents, wait_for_epoch};
use crate::harness::{AGGREGATORS, ENCLAVES, FLOOR, Service, build_options};
use crate::phones::Cohort;
use crate::support::ChildGuard;

impl Service {
    /// Runs a command that adds replicas, and starts those as a supervisor does.
    async fn run_with_new_replicas(&mut self, command: &str, names: &[&str]) {
        let mut command = self.workspace.build_command(command);
        let mut process = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
        wait_until_async("the command has ended", async || {
            self.cluster.load_added_nodes().unwrap();
            for name in names {
                if self
                    .cluster
                    .get_nodes()
                    .iter()
                    .any(|node| node.name == *name)
                {
                    self.cluster.start(name).unwrap();
                }
            }
            process.0.try_wait().unwrap().is_some()
        })
        .await;
        assert!(process.0.wait().unwrap().success());
    }

    /// Gives a third of a round's members their receipts, and runs `action` meanwhile.
    async fn upload_third_during(
        &mut self,
        client: &Client,
        cohort: &mut Cohort,
        action: impl AsyncFnOnce(&mut Self),
    ) {
        let round = client.fetch_open_round().await.unwrap().round;
        let phones = self.prepare_phones(&round, FLOOR.div_ceil(3));
        cohort
            .upload_during(client, &phones, async || action(self).await)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn three_replicas_are_replaced_under_load_and_a_removed_one_gets_nothing() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let (client, mut cohort) = (service.build_client(), service.wait_for_round(1).await);
    let first_trust = service.workspace.read_text("task/trust.toml");
    copy_contents(&service, "task/enclave-0", "stolen");
    (service.workspace).expect_failure("replace-replica task 4", 2, "an index below 4");
    for (change_count, old_name) in (1..).zip(&ENCLAVES[..3]) {
        let replace_replica = async |service: &mut Service| {
            // This one is lost with its platform secret. The others run until the roster has changed.
            if change_count == 2 {
                service.kill_nodes(&[old_name]);
                fs::remove_dir_all(service.workspace.resolve("task").join(old_name)).unwrap();
            }
            let command = format!("replace-replica task {}", change_count - 1);
            (service.run_with_new_replicas(&command, &[&format!("{old_name}-1")])).await;
            service.kill_nodes(&[old_name]);
        };
        (service.upload_third_during(&client, &mut cohort, replace_replica)).await;
        service.wait_for_members(change_count).await;
        assert!(!service.workspace.resolve("task").join(old_name).exists());
    }
    // Only the new replicas remain, and this aggregator has not seen them arrive.
    service.kill_nodes(&[ENCLAVES[3], AGGREGATORS[0]]);
    service.start_node(AGGREGATORS[0]).await;
    service.run_operator_command("close 1");
    cohort.assert_published(&client).await;
    assert_eq!(service.workspace.read_text("task/trust.toml"), first_trust);

    // The holder of the removed secret takes over the address of its index.
    service.start_node(ENCLAVES[3]).await;
    service.kill_nodes(&["enclave-0-1"]);
    let config_path = service.cluster.get_config_path("enclave-0-1");
    let mut config: toml::Table = fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config.remove("platform_key").unwrap();
    fs::write(&config_path, config.to_string()).unwrap();
    let secret_path = config_path.with_file_name(layout::PLATFORM_SECRET_FILE);
    fs::copy(
        service.workspace.resolve("stolen/platform.key"),
        secret_path,
    )
    .unwrap();
    service.erase_replicas(&["enclave-0-1"]);
    service.start_node("enclave-0-1").await;
    let cohort = service.fill_round(2, FLOOR).await;
    service.publish_round(&cohort).await;
    let status = service.fetch_status().await;
    assert_eq!(status.log_epoch, Some(3));
    assert!(status.replicas[0].error.is_some() && status.replicas[0].next_round.is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn four_replicas_grow_to_six_under_load_and_then_survive_the_loss_of_two() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let (client, mut cohort) = (service.build_client(), service.wait_for_round(1).await);
    let add_replicas = async |service: &mut Service| {
        (service.run_with_new_replicas("add-replicas task", &["enclave-4", "enclave-5"])).await;
    };
    (service.upload_third_during(&client, &mut cohort, add_replicas)).await;
    service.wait_for_members(1).await;
    assert_eq!(service.fetch_status().await.replicas.len(), 6);
    (service.workspace).expect_failure("add-replicas task", 2, "already has six");
    // The quorum now needs a new replica, and the round's four seeds still tolerate one loss.
    let kill_replica = async |service: &mut Service| service.kill_nodes(&ENCLAVES[..1]);
    (service.upload_third_during(&client, &mut cohort, kill_replica)).await;
    (service.upload_third_during(&client, &mut cohort, async |_: &mut Service| ())).await;
    service.run_operator_command("close 1");
    cohort.assert_published(&client).await;
    service.start_nodes().await;

    for round in 2..=DESCRIPTOR_LOOKAHEAD {
        service.run_operator_command(&format!("close {round}"));
        service
            .expect_abort(round, AbortReason::TooFewMembers)
            .await;
    }
    let mut cohort = service.wait_for_round(DESCRIPTOR_LOOKAHEAD + 1).await;
    assert_eq!(cohort.round.seed_count(), 6);
    let phones = service.prepare_phones(&cohort.round, FLOOR);
    let lose_replicas = async || service.erase_replicas(&ENCLAVES[..2]);
    cohort.upload_during(&client, &phones, lose_replicas).await;
    service.run_operator_command(&format!("close {}", cohort.round.number()));
    cohort.assert_published(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_keys_are_rotated_under_load_and_the_old_ones_sign_nothing() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let (client, mut cohort) = (service.build_client(), service.wait_for_round(1).await);
    copy_contents(&service, "task/authority", "old");
    let phones = service.prepare_phones(&cohort.round, FLOOR);
    let rotate_keys = async || drop(service.workspace.expect_success("rotate-owner-keys task"));
    cohort.upload_during(&client, &phones, rotate_keys).await;
    service.run_operator_command("close 1");
    cohort.assert_published(&client).await;

    let old_keys = "--owner-key old/owner-0.key --owner-key old/owner-1.key";
    for command in ["recover task --force", "rotate-owner-keys task"] {
        (service.workspace).expect_failure(&format!("{command} {old_keys}"), 1, "owner_keys");
    }
    service.workspace.expect_success("rotate-owner-keys task");
    service.workspace.expect_success("recover task --force");
    wait_for_epoch(&mut service, 1).await;
    let mut recovered = service.wait_for_round(FIRST_RECOVERED_ROUND).await;
    let phones = service.prepare_phones(&recovered.round, 1);
    recovered.upload_all(&client, &phones).await;
    cohort.assert_published(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn enrolment_key_is_rotated_and_retired_within_one_round() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let (client, mut cohort) = (service.build_client(), service.wait_for_round(1).await);
    let path = service.workspace.resolve("device.json");
    let device = service.enroll_devices(1).remove(0);
    DeviceFile::create(&path, &device).unwrap();
    let late_phone = service.prepare_phones(&cohort.round, 1).remove(0);

    // The old key's credentials are valid before, during and after the first step.
    let command = "rotate-enrolment-key task";
    let rotate_key = async |service: &mut Service| drop(service.workspace.expect_success(command));
    (service.upload_third_during(&client, &mut cohort, rotate_key)).await;
    let reload_key = async |service: &mut Service| service.reload_enroller();
    (service.upload_third_during(&client, &mut cohort, reload_key)).await;
    (service.workspace).expect_failure(command, 1, "retire the old key");
    let retire_key = async |service: &mut Service| {
        service
            .workspace
            .expect_success(&format!("{command} --retire"));
    };
    (service.upload_third_during(&client, &mut cohort, retire_key)).await;
    let error = client.upload(&late_phone.upload).await.unwrap_err();
    assert_eq!(
        error.to_string().matches("was not issued by").count(),
        AGGREGATORS.len(),
        "{error}"
    );

    // The device keeps its key and its file. Each client starts with only the first trust file.
    let submit_zeros = async |file: DeviceFile| {
        let (client, update) = (service.build_client(), vec![0; cohort.sum.len()]);
        (client.submit(Arc::new(file), update, &SubmitOptions::default())).await
    };
    let error = submit_zeros(DeviceFile::open(&path).unwrap())
        .await
        .unwrap_err();
    assert!(matches!(error, ClientError::ForeignCredential), "{error}");
    let enroller = Enroller::open(service.cluster.get_directory()).unwrap();
    let credential = enroller.issue_credential(device.signing_key().public_key());
    let renewed = DeviceFile::install_credential(&path, credential.unwrap()).unwrap();
    let new_file = DeviceFile::create(path.with_extension("new"), &enroller.enroll_device());
    let receipts = [
        submit_zeros(renewed).await,
        submit_zeros(new_file.unwrap()).await,
    ];
    cohort.receipts.extend(receipts.map(Result::unwrap));
    service.publish_round(&cohort).await;
    service.run_client_command("result 1 --output bundle");
}
