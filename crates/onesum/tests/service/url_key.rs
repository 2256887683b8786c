//! What the service shows to a client without the trust file.

use std::fs;

use onesum_cluster::Backend;
use onesum_protocol::api;

use crate::harness::{FLOOR, Service, build_options};
use crate::support::build_http_client;

#[tokio::test(flavor = "multi_thread")]
async fn client_without_the_url_key_gets_no_result_or_receipt_and_cannot_learn_the_key() {
    let mut service = Service::create(build_options(Backend::Local));
    service
        .cluster
        .set_environment_variable("ONESUM_LOG", "debug");
    service.start_nodes().await;
    let cohort = service.fill_round(1, FLOOR).await;
    let trust = service.cluster.get_trust();
    let (round, device_id) = (
        cohort.round.number(),
        cohort.receipts[0].statement.device_id,
    );

    let (key, mut other_key) = (trust.url_key.unwrap().to_segment(), trust.url_key.unwrap());
    other_key.0[15] ^= 1;
    let wrong_base_paths = [
        String::new(),
        api::TASKS_PATH.to_owned(),
        format!("{}/", api::TASKS_PATH),
        format!("{}/{}", api::TASKS_PATH, &key[..31]),
        format!("{}/%ff", api::TASKS_PATH),
        format!("{}/{}", api::TASKS_PATH, other_key.to_segment()),
    ];
    let client = build_http_client(trust);
    let fetch_status_code = async |base_path: &str, path: &str| {
        let url = service.get_url().join(&[base_path, path].concat()).unwrap();
        client.get(url).send().await.unwrap().status()
    };
    let assert_key_is_required = async |path: &str| {
        let base_path = trust.build_base_path().unwrap();
        assert_eq!(fetch_status_code(&base_path, path).await, 200, "{path}");
        for base_path in &wrong_base_paths {
            assert_eq!(
                fetch_status_code(base_path, path).await,
                404,
                "{base_path}{path}"
            );
        }
    };
    assert_key_is_required(&api::build_update_path(round, device_id)).await;
    service.publish_round(&cohort).await;
    service.run_client_command("result 1 --output bundle --wait");
    for path in [
        api::CURRENT_ROUND_PATH.to_owned(),
        api::build_outcome_path(round),
        api::build_sum_path(round),
        api::build_members_path(round),
        api::build_proof_path(round, device_id),
        api::build_refusals_path(round),
    ] {
        assert_key_is_required(&path).await;
    }

    for path in [api::STATUS_PATH, "/metrics", "/", "/readyz"] {
        assert_eq!(fetch_status_code("", path).await, 200, "{path}");
        assert!(!service.fetch_text(path).await.contains(&key), "{path}");
    }
    for node in service.cluster.get_nodes() {
        let log = fs::read_to_string(service.cluster.get_log_path(&node.name)).unwrap();
        assert!(!log.contains(&key), "{}", node.name);
    }
}
