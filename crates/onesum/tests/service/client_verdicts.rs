//! What devices and auditors are told after a loss of files or a key rotation.

use std::fs;

use onesum_client::ClientError;
use onesum_client::{Client, Wait};
use onesum_cluster::Backend;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{ModelDigest, RoundNumber};

use crate::harness::{AGGREGATORS, Service, build_options};
use crate::support::{build_client_options, list_files};

#[tokio::test(flavor = "multi_thread")]
async fn a_device_without_the_new_receipt_key_does_not_become_a_member() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let round = service.wait_for_round(1).await.round;
    let phone = service.prepare_phones(&round, 1).remove(0);
    let build_client = |service: &Service| {
        let (trust, urls) = (
            service.workspace.read_trust(),
            service.cluster.get_aggregator_urls(),
        );
        Client::with_options(trust, urls, build_client_options()).unwrap()
    };
    let old_client = build_client(&service);
    service.kill_nodes(&AGGREGATORS);
    for command in [
        "rotate-receipt-key task",
        "rotate-receipt-key task --activate",
    ] {
        service.workspace.expect_success(command);
    }
    service.start_nodes().await;

    let open = old_client.fetch_open_round().await.unwrap();
    assert!(matches!(
        open.bind_model(ModelDigest::NONE),
        Err(ClientError::UntrustedReceiptKey(_))
    ));
    // The announcement for this upload still named the old key.
    let error = old_client.upload(&phone.upload).await.unwrap_err();
    assert_eq!(
        error.code(),
        Some(ErrorCode::UntrustedReceiptKey),
        "{error}"
    );

    let (client, device_id) = (
        build_client(&service),
        phone.upload.ticket.entry.device_id(),
    );
    assert_eq!(
        client
            .fetch_receipt(round.number(), device_id)
            .await
            .unwrap(),
        None
    );
    client.upload(&phone.upload).await.unwrap();
}

/// Ends rounds 1 to 4. Every store then loses the files and the certificate of round 2.
async fn start_with_lost_rounds() -> Service {
    let mut service = Service::start(build_options(Backend::Local)).await;
    for round in 1..=4 {
        service.fill_round(round, 1).await;
        service.run_operator_command(&format!("close {round}"));
        service.wait_for_outcome(round).await;
    }
    service.kill_nodes(&AGGREGATORS);
    for path in list_files(&service.workspace.resolve("task/storage")) {
        let is_in = |directory| path.parent().unwrap().ends_with(directory);
        if ["outcomes/0/2", "results/2"].into_iter().any(is_in) {
            fs::remove_file(path).unwrap();
        }
    }
    service.start_nodes().await;
    service
}

#[tokio::test(flavor = "multi_thread")]
async fn suspects_skips_lost_rounds() {
    let service = start_with_lost_rounds().await;
    let client = service.build_client();
    for round in [2, 3].map(RoundNumber) {
        let error = client
            .audit_round(round, None, Wait::NonBlocking)
            .await
            .unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::OutcomeLost), "{error}");
    }
    assert_eq!(service.run_client_command("suspects"), "suspects: 0\n");
}
