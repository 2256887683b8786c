//! Changes of key, binary, aggregators and model, as `docs/operations.md` describes them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use onesum_client::npy;

use onesum_client::ClientError;
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::ModelDigest;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::api::{CurrentRound, decode_base64};
use onesum_protocol::{Announcement, Digest, Document, Receipt, Trust};
use onesum_testing::wait_until_async;

use crate::harness::{AGGREGATORS, ENCLAVES, FLOOR, Service, build_options};
use crate::phones::{format_upload_head, start_upload};
use crate::support::{build_http_client, list_files};

impl Service {
    /// Waits until every aggregator's announcement of the open round attests only `measurement`.
    pub async fn wait_for_attestation(&self, measurement: Digest) {
        let trust = self.workspace.read_trust();
        let (client, base_path) = (build_http_client(&trust), trust.build_base_path().unwrap());
        for url in self.cluster.get_aggregator_urls() {
            let url = url.join(&format!("{base_path}/rounds/current")).unwrap();
            wait_until_async("the open round attests the binary", async || {
                let reply = client.get(url.clone()).send().await.unwrap();
                let current = serde_json::from_slice(&reply.bytes().await.unwrap());
                current.is_ok_and(|current: CurrentRound| {
                    let announcement: Announcement = decode_base64(&current.announcement).unwrap();
                    (announcement.round_keys.iter())
                        .all(|key| key.statement.attestation.measurement == measurement)
                })
            })
            .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn receipt_key_changes_during_a_round_for_devices_with_their_first_trust_file() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let (client, first_trust) = (
        service.build_client(),
        service.workspace.read_text("task/trust.toml"),
    );
    service.workspace.write_file("first.toml", first_trust);
    let old_cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&old_cohort).await;
    service.run_client_command("result 1 --output old-bundle --wait");
    let mut cohort = service.fill_round(2, FLOOR / 2).await;
    let old_key = fs::read(service.workspace.resolve("task/authority/receipt.key")).unwrap();

    let command = "rotate-receipt-key task";
    (service.workspace).expect_failure(&format!("{command} --activate"), 1, "without --activate");
    // Each client learns of the policy only when an aggregator refuses its upload.
    for option in ["", "--activate"] {
        (service.workspace).expect_success(&format!("{command} {option}"));
        let phones = service.prepare_phones(&cohort.round, FLOOR / 4);
        let rotate = async || match option {
            "" => _ = service.workspace.expect_success(command),
            _ => service.restart_in_turn(&AGGREGATORS).await,
        };
        cohort.upload_during(&client, &phones, rotate).await;
    }
    cohort
        .upload_all(&client, &service.prepare_phones(&cohort.round, 1))
        .await;
    service
        .workspace
        .expect_success(&format!("{command} --retire"));
    service.publish_round(&cohort).await;

    let (workspace, trust) = (&service.workspace, service.fetch_trust().await);
    assert_eq!((trust.policy_version(), trust.receipt_keys.len()), (2, 2));
    let receipts = [
        &old_cohort.receipts[0],
        &cohort.receipts[0],
        cohort.receipts.last().unwrap(),
    ];
    assert_eq!(
        receipts.map(|one| one.signer),
        [0, 0, 1].map(|index| trust.receipt_keys[index])
    );
    for (receipt, bundle) in receipts.into_iter().zip(["old-bundle", "bundle", "bundle"]) {
        workspace.write_file("receipt", receipt.to_bytes());
        let options = "--trust first.toml --receipt receipt";
        workspace.expect_success(&format!(
            "result {} --output fetched {options} --url {}",
            receipt.statement.round,
            service.get_url()
        ));
        if !workspace.resolve(bundle).exists() {
            fs::rename(workspace.resolve("fetched"), workspace.resolve(bundle)).unwrap();
        }
        workspace.expect_success(&format!("verify {bundle} {options}"));
    }

    // An aggregator with the retired key gets no upload in the next round, and leaves the load balancer.
    workspace.write_file("task/aggregator-0/receipt.key", old_key);
    service.restart_in_turn(&AGGREGATORS[..1]).await;
    let (round, client) = (
        service.wait_for_round(3).await.round,
        service.build_client_of(vec![service.get_url()]),
    );
    let open_round = client.fetch_open_round().await.unwrap();
    assert!(matches!(
        open_round.bind_model(ModelDigest::NONE),
        Err(ClientError::UntrustedReceiptKey(_))
    ));
    let phone = service.prepare_phones(&round, 1).remove(0);
    let error = client.upload(&phone.upload).await.unwrap_err();
    assert_eq!(
        error.code(),
        Some(ErrorCode::UntrustedReceiptKey),
        "{error}"
    );
    let readiness = service.fetch_text("readyz").await;
    assert!(
        readiness.contains("has retired the aggregator's receipt key"),
        "{readiness}"
    );
    let receipt = client.fetch_receipt(round.number(), phone.upload.ticket.entry.device_id());
    assert_eq!(receipt.await.unwrap(), None);
    service.build_client().upload(&phone.upload).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn enclave_is_upgraded_during_a_round_for_devices_with_their_first_trust_file() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let (client, first_trust) = (
        service.build_client(),
        service.workspace.read_text("task/trust.toml"),
    );
    service.workspace.write_file("first.toml", first_trust);
    let old_cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&old_cohort).await;
    service.run_client_command("result 1 --output old-bundle --wait");
    let mut cohort = service.wait_for_round(2).await;

    let measurement = service.workspace.write_new_enclave_binary();
    let command = "upgrade-enclave task --binary new-enclave";
    (service.workspace).expect_failure(&format!("{command} --activate"), 1, "without --activate");
    for option in ["", "--activate", "--retire"] {
        let round = client.fetch_open_round().await.unwrap().round;
        let phones = service.prepare_phones(&round, FLOOR.div_ceil(3));
        let run_step = async || {
            for _ in 0..2 {
                (service.workspace).expect_success(&format!("{command} {option}"));
            }
            if option == "--activate" {
                service.restart_in_turn(&ENCLAVES[..3]).await;
                let retirement = format!("{command} --retire");
                (service.workspace).expect_failure(&retirement, 1, "replica 3 runs another binary");
                service.restart_in_turn(&ENCLAVES[3..]).await;
                service.wait_for_attestation(measurement).await;
            }
        };
        cohort.upload_during(&client, &phones, run_step).await;
    }
    // The repeated commands have made no link, and no replica had to join.
    service.wait_for_members(2).await;
    let trust = service.fetch_trust().await;
    assert_eq!(trust.task.roster().unwrap().measurements, [measurement]);
    assert_eq!(trust.measurements, [measurement]);

    // This device first contacts the service after its trust file's binary was retired.
    let (workspace, update) = (&service.workspace, vec![0; cohort.sum.len()]);
    workspace.expect_success("enroll task --count 1 --output devices");
    workspace.write_file("update.npy", npy::encode_sum(&update));
    let device = list_files(&workspace.resolve("devices")).remove(0);
    let options = format!(
        "--trust first.toml --url {} --device {} --receipt r",
        service.get_url(),
        device.display()
    );
    workspace.expect_success(&format!("submit update.npy {options}"));
    let receipt = Receipt::from_bytes(&fs::read(workspace.resolve("r")).unwrap());
    cohort.receipts.push(receipt.unwrap());
    service.run_operator_command("close 2");
    workspace.expect_success(&format!("result 2 --wait --output bundle {options}"));
    for bundle in ["old-bundle", "bundle"] {
        workspace.expect_success(&format!("verify {bundle} --trust first.toml"));
    }
    for cohort in [&old_cohort, &cohort] {
        cohort.assert_published(&client).await;
    }
    service
        .restart_in_turn(&[&AGGREGATORS[..], &ENCLAVES].concat())
        .await;
    service.fill_round(3, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn enclave_is_upgraded_while_the_deployment_is_stopped() {
    let mut service = Service::create(build_options(Backend::Local));
    let (client, measurement) = (
        service.build_client(),
        service.workspace.write_new_enclave_binary(),
    );
    for option in ["", "--activate", "--retire"] {
        (service.workspace).expect_success(&format!(
            "upgrade-enclave task --binary new-enclave {option}"
        ));
    }
    service.start_nodes().await;
    service.wait_for_attestation(measurement).await;
    let mut cohort = service.wait_for_round(1).await;
    let phones = service.prepare_phones(&cohort.round, 1);
    cohort.upload_all(&client, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregators_are_added_drained_and_restarted_during_a_round() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let mut cohort = service.fill_round(1, FLOOR / 4).await;
    service.workspace.expect_success("add-aggregator task");
    service.cluster.load_added_nodes().unwrap();
    service.start_nodes().await;
    let added_url = service.cluster.get_aggregator_urls().remove(3);
    let phones = service.prepare_phones(&cohort.round, FLOOR / 4);
    let added_client = service.build_client_of(vec![added_url]);
    cohort.upload_all(&added_client, &phones).await;

    let client = service.build_client();
    let phones = service.prepare_phones(&cohort.round, FLOOR / 2);
    let restart = async || service.restart_in_turn(&AGGREGATORS).await;
    cohort.upload_during(&client, &phones, restart).await;

    // An upload that is in progress at SIGTERM still gets its receipt from that node.
    let (phone, url) = (
        service.prepare_phones(&cohort.round, 1).remove(0),
        service.get_url(),
    );
    let mut socket = TcpStream::connect(url.authority()).unwrap();
    let body = &phone.upload.body;
    socket
        .write_all(
            format_upload_head(service.cluster.get_trust(), &phone, body.len() as u64).as_bytes(),
        )
        .unwrap();
    socket.write_all(&body[..1]).unwrap();
    wait_until_async("the upload is admitted", async || {
        let metrics = service.fetch_text("/metrics").await;
        metrics.contains("onesum_staging_used_slots 1\n")
    })
    .await;
    service.cluster.terminate(AGGREGATORS[0]).unwrap();
    // The drain closes a connection that it finds idle.
    wait_until_async("the node drains", async || {
        let request =
            build_http_client(service.cluster.get_trust()).get(url.join("/readyz").unwrap());
        let text = async { request.send().await?.text().await };
        text.await.is_ok_and(|text| text.contains("shutting down"))
    })
    .await;
    assert_eq!(service.fetch_text("/healthz").await, "ok\n");
    socket.write_all(&body[1..]).unwrap();
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).unwrap();
    assert!(
        reply.starts_with(b"HTTP/1.1 200"),
        "{}",
        reply.escape_ascii()
    );
    drop(socket);
    service.wait_for_clean_exit(AGGREGATORS[0]);

    let (phone, result) = start_upload(&client, &phone).await;
    assert!(reply.ends_with(&result.as_ref().unwrap().to_bytes()));
    cohort.record_upload((phone, result));
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_task_with_another_dimension_keeps_the_enrolled_devices() {
    let old_service = Service::start(build_options(Backend::Local)).await;
    let old_workspace = &old_service.workspace;
    old_workspace.expect_success("enroll task --count 1 --output devices");
    let device = list_files(&old_workspace.resolve("devices")).remove(0);
    let submit_update = |service: &Service, dimension| {
        let update = npy::encode_sum(&vec![7; dimension]);
        service.workspace.write_file("update.npy", update);
        let device = device.display();
        service.run_client_command(&format!("submit update.npy --device {device} --receipt r"));
    };
    submit_update(&old_service, 101);

    let key_path = "task/authority/enrolment.key";
    let service = Service::start(InitOptions {
        dimension: 203,
        enrolment_key: Some(old_workspace.resolve(key_path)),
        ..build_options(Backend::Local)
    })
    .await;
    submit_update(&service, 203);

    old_workspace.expect_success(&format!(
        "init next --dimension 5 --enrolment-key {key_path}"
    ));
    let next_trust = Trust::from_toml(&old_workspace.read_text("next/trust.toml")).unwrap();
    let old_trust = old_workspace.read_trust();
    let (next, old) = (next_trust.task.parameters(), old_trust.task.parameters());
    assert_eq!(next.enrolment_key, old.enrolment_key);
    assert_ne!(next.voting_keys, old.voting_keys);
}
