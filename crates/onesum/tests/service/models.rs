//! A task with models: only the trainer chooses one, and a round waits for it.

use std::time::Duration;

use onesum_client::{Wait, hash_model_file};
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{AbortReason, ModelDigest, RoundNumber};
use onesum_testing::{wait_until, wait_until_async};
use tokio::time::sleep;

use crate::harness::{FLOOR, Service, apply_timeout, build_options};
use crate::phones::Cohort;

fn build_options_with_models() -> InitOptions {
    InitOptions {
        has_models: Some(true),
        ..build_options(Backend::Local)
    }
}

fn write_model(service: &Service, round: u64) -> ModelDigest {
    (service.workspace).write_file("model.bin", format!("the model of round {round}"));
    hash_model_file(service.workspace.resolve("model.bin")).unwrap()
}

fn format_assignment(round: u64) -> String {
    format!("set-model model.bin --round {round} --trainer-key task/authority/trainer.key")
}

async fn count_model_pending_replies(service: &Service) -> u64 {
    let metrics = service.fetch_text("/metrics").await;
    let series = r#"onesum_error_replies_total{code="model_pending"} "#;
    let value = metrics.lines().find_map(|line| line.strip_prefix(series));
    value.unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn phone_that_arrives_before_the_trainer_does_not_choose_the_model() {
    let service = Service::start(build_options_with_models()).await;
    let client = service.build_client();
    let assert_wrong_model = async |round| {
        let phones = service.prepare_phones(&round, 1);
        let error = client.upload(&phones[0].upload).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::WrongModel));
    };
    for number in 1..=2 {
        let round = service.wait_for_round(number).await.round;
        assert_wrong_model(round.clone()).await;

        // These phones have the model before the aggregators do, and retry until then.
        let model = write_model(&service, number);
        let mut cohort = Cohort::new(round.clone().with_model(model));
        let phones = service.prepare_phones(&cohort.round, FLOOR);
        let assign_model = async {
            let reply_count = count_model_pending_replies(&service).await;
            wait_until_async("a phone is told to retry", async || {
                count_model_pending_replies(&service).await > reply_count
            })
            .await;
            service.run_client_command(&format_assignment(number));
        };
        tokio::join!(cohort.upload_all(&client, &phones), assign_model);

        wait_until("the status shows the model", || {
            (service.run_client_command("status")).contains(&format!(", model {model}\n"))
        });
        assert_wrong_model(round.clone()).await;
        assert_wrong_model(round.with_model(ModelDigest([1; 32]))).await;
        service.publish_round(&cohort).await;
        let audit = client.audit_round(RoundNumber(number), None, Wait::UntilFinal);
        assert_eq!(apply_timeout(audit).await.unwrap().0.model_digest(), model);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_task_is_ready_and_ends_no_round_until_it_gets_a_model_or_is_closed() {
    let service = Service::start(InitOptions {
        round_seconds: 1,
        ..build_options_with_models()
    })
    .await;
    sleep(Duration::from_secs(3)).await;
    let status = service.run_client_command("status");
    assert!(status.contains("round 1     awaits its model"), "{status}");
    let metrics = service.fetch_text("/metrics").await;
    assert!(metrics.contains("\nonesum_awaiting_model 1\n"), "{metrics}");
    assert!(metrics.contains("\nonesum_ready 1\n"), "{metrics}");

    write_model(&service, 1);
    service.run_client_command(&format_assignment(1));
    service.expect_abort(1, AbortReason::TooFewMembers).await;
    service.wait_for_round(2).await;
    service.run_operator_command("close 2");
    assert_eq!(service.expect_abort(2, AbortReason::TooFewMembers).await, 0);
    service.wait_for_round(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn task_without_models_tells_the_trainer_how_to_get_them() {
    let service = Service::start(build_options(Backend::Local)).await;
    write_model(&service, 1);
    let (assignment, url) = (format_assignment(1), service.get_url());
    let command = format!("{assignment} --trust task/trust.toml --url {url}");
    (service.workspace).expect_failure(&command, 1, "`onesum init --models`");
}
