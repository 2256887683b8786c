//! What devices and auditors are told after a loss of files.

use std::fs;

use onesum_client::Wait;
use onesum_cluster::Backend;
use onesum_protocol::RoundNumber;
use onesum_protocol::api::ErrorCode;

use crate::copies::{assert_round_is_in_gap, stop_nodes, wait_for_epoch};
use crate::harness::{AGGREGATORS, Service, build_options, empty_directory};
use crate::support::list_files;

/// Ends rounds 1 to 4. Every store then loses the files of rounds 2 and 3, and the certificate of round 2.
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
        if ["outcomes/0/2", "results/2", "results/3"]
            .into_iter()
            .any(is_in)
        {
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

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_certificate_inside_a_gap_hides_no_later_round() {
    let mut service = start_with_lost_rounds().await;
    stop_nodes(&mut service);
    // Two recoveries see no certificate, so both gaps begin at round 1. The certificates then return.
    let storage = service.workspace.resolve("task/storage");
    let blobs: Vec<_> = (list_files(&storage).into_iter())
        .filter(|path| {
            path.iter()
                .any(|component| component == "outcomes" || component == "results")
        })
        .map(|path| (fs::read(&path).unwrap(), path))
        .collect();
    empty_directory(&storage);
    service.run_operator_command("format");
    for _ in 0..2 {
        service.workspace.expect_success("recover task --force");
    }
    wait_for_epoch(&mut service, 2).await;
    for (contents, path) in blobs {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }

    let audit = format!(
        "audit --from 2 --trust task/trust.toml --url {}",
        service.get_url()
    );
    service.workspace.expect_failure(&audit, 1, "lost");
    let audit = service.run_client_command("audit --from 4");
    assert!(audit.contains("1 members; verified"), "{audit}");
    assert_round_is_in_gap(&service, 5).await;
    assert_eq!(service.run_client_command("suspects"), "suspects: 0\n");
}
