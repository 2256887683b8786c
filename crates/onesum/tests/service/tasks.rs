//! Several tasks on one deployment: their lifecycle, their limits, and their separation.

use std::sync::Arc;

use onesum_client::{Client, Wait};
use onesum_cluster::Backend;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::TaskPhase;
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_testing::{wait_for_value, wait_until_async};

use crate::harness::{AGGREGATORS, FLOOR, Service, apply_timeout, build_options};
use crate::phones::Cohort;

impl Service {
    /// Runs `onesum task create`, and returns a client of the task.
    pub async fn create_task(&self, name: &str, options: &str) -> Client {
        (self.workspace).expect_success(&format!("task create task {name} {options}"));
        self.connect_task(name).await
    }

    pub async fn connect_task(&self, name: &str) -> Client {
        let first = self.build_client();
        let entry = apply_timeout(first.fetch_task(name)).await.unwrap();
        let trust = first.trust().for_task(entry.latest_definition().unwrap());
        Client::new(Arc::new(trust.unwrap()), self.cluster.get_aggregator_urls()).unwrap()
    }

    /// Gives `count` new devices a receipt in round `number` of the task of `client`.
    pub async fn fill_task_round(&self, client: &Client, number: u64, count: usize) -> Cohort {
        let round = wait_for_value(async || {
            let round = client.fetch_open_round().await.ok()?.round;
            (round.number() == RoundNumber(number)).then_some(round)
        });
        let mut cohort = Cohort::new(round.await);
        let phones = self.prepare_phones(&cohort.round, count);
        cohort.upload_all(client, &phones).await;
        cohort
    }

    /// Waits until the task `name` has ended, and the log no longer has it.
    pub async fn wait_for_deletion(&self, name: &str) {
        let quorum = self.connect_quorum(self.fetch_trust().await);
        wait_until_async("the log has deleted the task", async || {
            (quorum.fetch_state().await).is_ok_and(|state| state.state().find_task(name).is_none())
        })
        .await;
        let entries = self.build_client().fetch_catalogue().await.unwrap();
        assert_eq!(entries.find_task(name).unwrap().state, TaskPhase::Ended);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_is_created_and_retired_through_kills_and_keeps_its_results() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&AGGREGATORS[2..]);
    let german = (service.create_task("de", "--dimension 7 --retained-rounds 1")).await;
    let mut cohort = service.fill_task_round(&german, 1, FLOOR - 1).await;

    // Only the node that was absent from the creation remains.
    service.kill_nodes(&AGGREGATORS[..2]);
    service.start_node(AGGREGATORS[2]).await;
    service.workspace.expect_success("task retire task de");
    service.kill_nodes(&AGGREGATORS[2..]);
    service.start_nodes().await;
    let late_phones = service.prepare_phones(&cohort.round, 2);
    cohort.upload_all(&german, &late_phones[..1]).await;
    service.run_operator_command("close 1 --task de");
    cohort.assert_published(&german).await;
    service.kill_nodes(&AGGREGATORS);
    service.start_nodes().await;
    service.wait_for_deletion("de").await;

    let assert_ended = async |german: &Client| {
        cohort.assert_published(german).await;
        let last = german.audit_round(RoundNumber(8), None, Wait::UntilFinal);
        let (last, _) = apply_timeout(last).await.unwrap();
        assert_eq!(
            (last.abort_reason(), last.member_count()),
            (Some(AbortReason::TooFewMembers), 0)
        );
        let errors = [
            german.fetch_open_round().await.map(drop),
            german
                .fetch_outcome(RoundNumber(9), Wait::UntilFinal)
                .await
                .map(drop),
            german.upload(&late_phones[1].upload).await.map(drop),
        ];
        let expected = [
            ErrorCode::TaskRetired,
            ErrorCode::TaskRetired,
            ErrorCode::RoundClosed,
        ];
        assert_eq!(
            errors.map(|result| result.unwrap_err().code()),
            expected.map(Some)
        );
        assert_eq!(
            german.upload(&late_phones[0].upload).await.ok().as_ref(),
            cohort.receipts.last()
        );
    };
    assert_ended(&german).await;
    service.expect_operator_failure("close 9 --task de", "is retired");

    // The name is free, and the first task can end while the new one goes on.
    let successor = service.create_task("de", "--dimension 3").await;
    assert_ne!(successor.trust().task.id(), german.trust().task.id());
    service.workspace.expect_success("task retire task default");
    service.run_operator_command("close 1");
    assert_eq!(service.expect_abort(8, AbortReason::TooFewMembers).await, 0);
    service.kill_nodes(&AGGREGATORS);
    service.start_nodes().await;
    let error = service.build_client().fetch_open_round().await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::TaskRetired));
    service.workspace.expect_success("rotate-owner-keys task");
    let cohort = service.fill_task_round(&successor, 1, FLOOR).await;
    service.run_operator_command("close 1 --task de");
    cohort.assert_published(&successor).await;

    // A recovery ends a retired task at once.
    service.workspace.expect_success("task retire task de");
    service.kill_nodes(&AGGREGATORS);
    service.workspace.expect_success("recover task --force");
    service.start_nodes().await;
    service.wait_for_deletion("de").await;
    let successor = service.connect_task("de").await;
    cohort.assert_published(&successor).await;
    assert_ended(
        &service
            .connect_task(&german.trust().task.id().to_string())
            .await,
    )
    .await;
    let french = service.create_task("fr", "--dimension 2").await;
    service.fill_task_round(&french, 1_000_000_001, 1).await;
    let list = service.run_client_command("task list");
    let rows = list
        .lines()
        .map(|line| Vec::from_iter(line.split_whitespace().take(2)).join(" "));
    assert_eq!(
        Vec::from_iter(rows),
        [
            "name state",
            "default ended",
            "de ended",
            "de ended",
            "fr active"
        ]
    );
}
