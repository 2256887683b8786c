//! `onesum revoke-node`, against a copy of the aggregator's credentials.

use std::fs;
use std::time::Duration;

use onesum_cluster::{Backend, Role, read_cluster_access};
use onesum_state::ledger::read_map;
use onesum_testing::wait_until_async;
use onesum_transport::{ClientTls, build_client};
use tokio::time::timeout;
use url::Url;

use crate::harness::{AGGREGATORS, ETCD_MEMBERS, FLOOR, Service, build_options};

/// Whether the server at `url` sends any reply.
async fn has_access(client: &reqwest::Client, url: &Url) -> bool {
    client.get(url.clone()).send().await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_certificate_gets_nothing_and_no_round_aborts() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let client = service.build_client_of(service.cluster.get_aggregator_urls()[..2].to_vec());
    let mut cohort = service.fill_round(1, FLOOR / 2).await;

    let mut access = read_cluster_access(&service.cluster.get_config_path(AGGREGATORS[2])).unwrap();
    let ClientTls {
        authority,
        certificate,
        private_key,
    } = &mut access.internal_tls;
    for path in [authority, certificate, private_key] {
        let copy = service.workspace.resolve(path.file_name().unwrap());
        fs::copy(&*path, &copy).unwrap();
        *path = copy;
    }
    let list_urls = |role| {
        let nodes = service.cluster.get_nodes().iter();
        Vec::from_iter(
            nodes
                .filter(|node| node.role == role)
                .map(|node| node.url.clone()),
        )
    };
    let urls = [list_urls(Role::Enclave), list_urls(Role::Store)].concat();
    let (stolen_client, stolen_ledger) = (
        build_client(Some(&access.internal_tls)).unwrap(),
        access.open_ledger().await.unwrap(),
    );
    assert!(read_map(&*stolen_ledger).await.is_ok());

    service.kill_nodes(&[AGGREGATORS[2], "store-2"]);
    let (absent_url, running_urls) = urls.split_last().unwrap();
    // Each of these requests has begun on an open connection, and never ends by itself.
    let mut open_requests = Vec::new();
    for url in running_urls {
        assert!(has_access(&stolen_client, url).await, "{url}");
        let body =
            reqwest::Body::wrap_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
        open_requests.push(tokio::spawn(
            stolen_client
                .post(url.join("policy").unwrap())
                .body(body)
                .send(),
        ));
    }
    (service.workspace).expect_failure("revoke-node task store-0", 2, "--certificate");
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
    for (url, request) in running_urls.iter().zip(open_requests) {
        assert!(
            request.await.unwrap().is_err() && !has_access(&stolen_client, url).await,
            "{url}"
        );
    }

    // Without an aggregator, only its own record tells a restarted server.
    service.kill_nodes(&[AGGREGATORS[0], AGGREGATORS[1], "enclave-0", "store-0"]);
    let own_access = read_cluster_access(&service.cluster.get_config_path(AGGREGATORS[0])).unwrap();
    let own_client = build_client(Some(&own_access.internal_tls)).unwrap();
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
        assert_eq!(has_access(&stolen_client, url).await, is_accepted, "{name}");
    }
    for name in ETCD_MEMBERS {
        service.kill_nodes(&[name]);
        service.start_node(name).await;
    }
    for name in &AGGREGATORS[..2] {
        service.start_node(name).await;
    }
    wait_until_async("the policy is redelivered", async || {
        !has_access(&stolen_client, absent_url).await
    })
    .await;
    for ledger in [stolen_ledger, access.open_ledger().await.unwrap()] {
        let read = timeout(Duration::from_secs(3), read_map(&*ledger)).await;
        assert!(!matches!(read, Ok(Ok(_))));
    }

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
