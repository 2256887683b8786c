//! Changes of key, binary, aggregators and model, as `docs/operations.md` describes them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use onesum_client::npy;
use onesum_cluster::{Backend, InitOptions, layout};
use onesum_protocol::api::{CurrentRound, decode_base64};
use onesum_protocol::{Announcement, Digest, Document, RoundNumber, Trust};
use onesum_testing::wait_until_async;

use crate::harness::{AGGREGATORS, ENCLAVES, FLOOR, Service, build_options, empty_directory};
use crate::phones::{format_upload_head, start_upload};
use crate::support::{Workspace, build_http_client, get_program, list_files};

/// Writes a working enclave binary with another measurement, and returns that.
fn write_new_binary(workspace: &Workspace) -> Digest {
    let path = Path::new(get_program()).with_file_name(layout::ENCLAVE_BINARY_FILE);
    let contents = [fs::read(path).unwrap(), b"next release".to_vec()].concat();
    workspace.write_file("new-enclave", &contents);
    Digest::hash_bytes(&contents)
}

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
                    (announcement.identities.iter())
                        .all(|identity| identity.statement.measurement == measurement)
                })
            })
            .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn receipt_key_and_enclave_binary_change_during_a_round() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let old_cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&old_cohort).await;
    service.run_client_command("result 1 --output bundle --wait");
    let mut cohort = service.fill_round(2, FLOOR / 4).await;

    let workspace = &service.workspace;
    workspace.write_file("old.receipt", old_cohort.receipts[0].to_bytes());
    let measurement = write_new_binary(workspace);
    let commands = [
        "rotate-receipt-key task",
        "upgrade-enclave task --binary new-enclave",
    ];
    for command in commands {
        workspace.expect_failure(&format!("{command} --activate"), 1, "without --activate");
        workspace.expect_success(command);
        workspace.expect_success(command);
    }
    let trust = workspace.read_trust();
    assert_eq!((trust.receipt_keys.len(), trust.measurements.len()), (2, 2));

    let client = service.build_client();
    let all_nodes = [&AGGREGATORS[..], &ENCLAVES].concat();
    for (command, names) in [
        (None, &all_nodes[..]),
        (Some(commands[0]), &AGGREGATORS),
        (Some(commands[1]), &ENCLAVES),
    ] {
        if let Some(command) = command {
            (service.workspace).expect_success(&format!("{command} --activate"));
        }
        let phones = service.prepare_phones(&cohort.round, FLOOR / 4);
        let restart = async || service.restart_in_turn(names).await;
        cohort.upload_during(&client, &phones, restart).await;
    }
    service.wait_for_attestation(measurement).await;
    service.publish_round(&cohort).await;
    service.wait_for_round(3).await;
    service.wait_for_attestation(measurement).await;

    let last_receipt = cohort.receipts.last().unwrap();
    last_receipt.verify(&trust.receipt_keys[1..]).unwrap();
    for receipt in &cohort.receipts {
        receipt.verify_receipt(&trust).unwrap();
    }
    // Every replica attests the new binary, so the old measurement can be retired.
    let trust = Trust {
        measurements: vec![measurement],
        ..trust
    };
    service
        .workspace
        .write_file("task/trust.toml", trust.to_toml());
    service.restart_in_turn(&all_nodes).await;
    assert_eq!(
        service.fill_round(3, 1).await.round.number(),
        RoundNumber(3)
    );
    service
        .workspace
        .expect_success("verify bundle --trust task/trust.toml --receipt old.receipt");
    old_cohort.assert_published(&service.build_client()).await;
}

#[test]
fn rollout_on_separate_hosts_writes_only_the_files_to_copy() {
    let workspace = Workspace::new();
    workspace.write_file("hosts.toml", include_str!("../../../../deploy/hosts.toml"));
    workspace.initialize("--hosts hosts.toml");
    empty_directory(&workspace.resolve("task/hosts"));
    write_new_binary(&workspace);
    for suffix in ["", "--activate"] {
        workspace.expect_success(&format!("rotate-receipt-key task {suffix}"));
        workspace.expect_success(&format!(
            "upgrade-enclave task --binary new-enclave {suffix}"
        ));
    }
    let aggregator_files = [
        ("aggregator-0/challenge.key", "task/authority/challenge.key"),
        ("aggregator-0/receipt.key", "task/authority/receipt.key"),
    ];
    let enclave_files = [("enclave-0/onesum-enclave", "new-enclave")];
    for (host, files) in [
        ("host-a", &aggregator_files[..]),
        ("host-d", &enclave_files),
    ] {
        let host = workspace.resolve("task/hosts").join(host);
        let expected = [files, &[("trust.toml", "task/trust.toml")]].concat();
        let paths: Vec<_> = expected.iter().map(|(path, _)| host.join(path)).collect();
        assert_eq!(list_files(&host), paths);
        for (copy, original) in expected {
            let original = fs::read(workspace.resolve(original)).unwrap();
            assert!(fs::read(host.join(copy)).unwrap() == original, "{copy}");
        }
    }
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
