//! `onesum revoke-node`, against copies of the nodes' certificates.

use std::fs;

use onesum_cluster::{Backend, InitOptions, Role};
use onesum_testing::wait_until_async;
use onesum_transport::build_client;

use crate::harness::{AGGREGATORS, FLOOR, Service, build_options, run_etcdctl};
use crate::thief::{Thief, has_access, is_refused_by_device, start_impostor};

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_certificate_gets_nothing_and_no_round_aborts() {
    let mut service = Service::start(InitOptions {
        tls: true,
        ..build_options(Backend::Cluster)
    })
    .await;
    let client = service.build_client_of(service.cluster.get_aggregator_urls()[..2].to_vec());
    let mut cohort = service.fill_round(1, FLOOR / 2).await;

    let directory = service.cluster.get_directory().join(AGGREGATORS[2]);
    let stolen_tls = service.steal_identity(&directory, "client");
    let impostor_url = start_impostor(&service.steal_identity(&directory, "server")).await;
    assert!(!is_refused_by_device(service.fetch_trust().await, &impostor_url).await);
    let urls = [
        service.list_urls(Role::Enclave),
        service.list_urls(Role::Store),
    ]
    .concat();
    service.kill_nodes(&[AGGREGATORS[2], "store-2"]);
    let (absent_url, running_urls) = urls.split_last().unwrap();
    let mut thief = Thief::connect(&service, &stolen_tls, running_urls).await;

    (service.workspace).expect_failure("revoke-node task store-9", 2, "never had a node named");
    let phones = service.prepare_phones(&cohort.round, FLOOR / 4);
    let revoke = async || {
        let output = service
            .workspace
            .expect_success("revoke-node task aggregator-2");
        assert_eq!(output.matches("has not stored").count(), 1, "{output}");
        assert!(
            output.contains(&format!("{absent_url} has not stored")),
            "{output}"
        );
    };
    cohort.upload_during(&client, &phones, revoke).await;
    thief.assert_refused().await;
    assert!(is_refused_by_device(service.fetch_trust().await, &impostor_url).await);

    // Without an aggregator, only its own record tells a restarted server.
    service.kill_nodes(&[
        AGGREGATORS[0],
        AGGREGATORS[1],
        "enclave-0",
        "store-0",
        "etcd-0",
    ]);
    service.cluster.start("etcd-0").unwrap();
    let own_client = build_client(Some(&service.read_access().internal_tls)).unwrap();
    for (name, url, is_accepted) in [
        ("enclave-0", &urls[0], false),
        ("store-0", &urls[4], false),
        ("store-2", absent_url, true),
    ] {
        service.cluster.start(name).unwrap();
        wait_until_async("the server answers", async || {
            has_access(&own_client, url).await
        })
        .await;
        assert_eq!(has_access(&thief.client, url).await, is_accepted, "{name}");
    }
    for name in &AGGREGATORS[..2] {
        service.start_node(name).await;
    }
    wait_until_async("the policy is redelivered", async || {
        !has_access(&thief.client, absent_url).await
    })
    .await;
    thief.assert_refused().await;

    cohort
        .upload_all(&client, &service.prepare_phones(&cohort.round, FLOOR / 4))
        .await;
    assert_ne!(cohort.receipts[0].signer, cohort.receipts[FLOOR - 1].signer);
    service
        .workspace
        .expect_success("rotate-receipt-key task --retire");
    service.run_operator_command("close 1");
    cohort.assert_published(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_and_an_etcd_member_are_revoked_and_return_with_new_certificates() {
    let service = Service::start(build_options(Backend::Cluster)).await;
    let (client, mut cohort) = (service.build_client(), service.wait_for_round(1).await);
    let task_directory = service.cluster.get_directory();
    let stolen_peer = service.steal_identity(&task_directory.join("etcd-1"), "peer");
    let mut thief = Thief::connect(&service, &stolen_peer, &[]).await;
    let peer_url =
        crate::harness::read_etcd_setting(task_directory, "etcd-0", "initial-advertise-peer-urls")
            .parse()
            .unwrap();
    assert!(has_access(&thief.client, &peer_url).await);
    let phones = service.prepare_phones(&cohort.round, FLOOR / 2);
    let revoke = async || drop(service.workspace.expect_success("revoke-node task etcd-1"));
    cohort.upload_during(&client, &phones, revoke).await;
    thief.assert_refused().await;
    assert!(!has_access(&thief.client, &peer_url).await);
    run_etcdctl(task_directory, "etcd-1", "endpoint health").unwrap();

    // The store goes on with the revoked certificate, as the thief would at its address.
    let store_directory = task_directory.join("store-0");
    let stolen_store = service.steal_identity(&store_directory, "server");
    let stolen_path = stolen_store.certificate.display();
    service
        .workspace
        .expect_success(&format!("revoke-node task --certificate {stolen_path}"));
    wait_until_async("the aggregator leaves its open connection", async || {
        service.fetch_status().await.stores[0].error.is_some()
    })
    .await;
    let phones = service.prepare_phones(&cohort.round, FLOOR / 2);
    let revoke = async || drop(service.workspace.expect_success("revoke-node task store-0"));
    cohort.upload_during(&client, &phones, revoke).await;
    assert_ne!(
        fs::read(store_directory.join("server.pem")).unwrap(),
        fs::read(&stolen_store.certificate).unwrap()
    );
    wait_until_async("the store is back", async || {
        service.fetch_status().await.stores[0].error.is_none()
    })
    .await;
    service.publish_round(&cohort).await;
}
