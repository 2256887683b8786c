//! Several tasks on one deployment: their lifecycle, their limits, and their separation.

use onesum_client::{Client, Wait, read_key_file};
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::api::{ENTRY_HEADER, ErrorCode, Problem, encode_base64};
use onesum_protocol::catalogue::{CATALOGUE_PATH, TaskChange, TaskPhase};
use onesum_protocol::{
    AbortReason, CertificateError, ReceiptError, RoundNumber, Signed, SigningKey, TaskRequest,
};
use onesum_testing::{wait_for_value, wait_until_async};

use crate::harness::{
    AGGREGATORS, ETCD_MEMBERS, FLOOR, Service, apply_timeout, build_options, empty_directory,
};
use crate::phones::{Cohort, prepare_phones};
use crate::support::{TIMEOUT, build_http_client, select_model_option};

impl Service {
    /// Runs `onesum task create`, and returns a client of the task.
    pub async fn create_task(&self, name: &str, options: &str) -> Client {
        let models = select_model_option(options);
        (self.workspace).expect_success(&format!("task create task {name} {models} {options}"));
        self.connect_task(name).await
    }

    pub async fn connect_task(&self, name: &str) -> Client {
        (apply_timeout(self.build_client().for_task(name)).await).unwrap()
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
        wait_until_async("the catalogue shows the end", async || {
            let entries = self.build_client().fetch_catalogue().await.unwrap();
            entries.find_task(name).unwrap().state == TaskPhase::Ended
        })
        .await;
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
    // A replica that joins needs no seeds of the ended task.
    service.erase_replicas(&["enclave-1"]);
    service.start_nodes().await;
    service.wait_for_members(2).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn a_request_beyond_a_limit_or_replayed_names_the_limit_and_changes_nothing() {
    let service = Service::start(build_options(Backend::Local)).await;
    let (workspace, url) = (&service.workspace, service.get_url());
    let limits = "--name-prefix kb. --max-task-count 1 --max-dimension 50 --max-clients 2000 --max-selection-rate 0.5 --min-member-count 1100";
    workspace.expect_success(&format!("task add-delegate task --key team.key {limits}"));
    let remote = format!("--trust task/trust.toml --url {url} --key team.key");
    let valid = [
        "--dimension 50",
        "--max-clients 2000",
        "--selection-rate 0.5",
        "--min-member-count 1100",
    ];
    let build_command = |name: &str, options: [&str; 4]| {
        format!(
            "task create {name} --no-models {} {remote}",
            options.join(" ")
        )
    };
    for (index, option, limit) in [
        (0, "--dimension 51", "max_dimension"),
        (1, "--max-clients 2001", "max_clients"),
        (2, "--selection-rate 0.500001", "max_selection_ppm"),
        (3, "--min-member-count 1099", "min_member_count"),
    ] {
        let mut options = valid;
        options[index] = option;
        workspace.expect_failure(&build_command("kb.de", options), 1, limit);
    }
    workspace.expect_failure(&build_command("de", valid), 1, "name_prefix");
    workspace.expect_failure(&format!("task retire default {remote}"), 1, "name_prefix");
    workspace.expect_failure("task create task default", 1, "has this name");
    workspace.expect_failure("task create task DE", 1, "lowercase");
    let client = service.build_client();
    assert_eq!(
        client.fetch_catalogue().await.unwrap().created_task_count,
        1
    );

    workspace.expect_success(&build_command("kb.de", valid));
    let catalogue = client.fetch_catalogue().await.unwrap();
    workspace.expect_failure(&build_command("kb.de", valid), 1, "has this name");
    workspace.expect_failure(&build_command("kb.fr", valid), 1, "max_task_count");
    workspace.expect_failure(
        &format!("task reshape kb.de --dimension 51 {remote}"),
        1,
        "max_dimension",
    );
    let (entry, key) = (
        &catalogue.tasks[1],
        read_key_file(workspace.resolve("team.key")).unwrap(),
    );
    let replay = TaskRequest::Create {
        deployment_id: client.trust().task.deployment_id(),
        created_task_count: 1,
        spec: entry.latest_definition().unwrap().spec.clone(),
        round_settings: entry.round_settings,
    };
    let path = client.trust().build_base_path().unwrap() + CATALOGUE_PATH;
    for (key, code, detail) in [
        (&key, ErrorCode::StaleRequest, "created_task_count is 2"),
        (
            &SigningKey::generate(),
            ErrorCode::InvalidSignature,
            "delegate",
        ),
    ] {
        let change = TaskChange {
            request: Signed::sign(replay.clone(), key),
            schema: None,
        };
        let request = build_http_client(client.trust()).post(url.join(&path).unwrap());
        let problem: Problem = request
            .json(&change)
            .send()
            .await
            .unwrap()
            .json()
            .await
            .unwrap();
        assert!(
            problem.code == code && problem.detail.contains(detail),
            "{problem:?}"
        );
    }
    let public_key = key.public_key().to_string();
    assert!(
        service
            .run_client_command("task list-delegates")
            .contains(&public_key)
    );
    workspace.expect_success(&format!("task remove-delegate task {public_key}"));
    workspace.expect_failure(&format!("task retire kb.de {remote}"), 1, "by a delegate");
    assert_eq!(client.fetch_catalogue().await.unwrap(), catalogue);

    service.run_operator_command("configure --task kb.de --round-seconds 77");
    let tasks = client.fetch_catalogue().await.unwrap().tasks;
    assert_eq!(
        Vec::from_iter(tasks.iter().map(|task| task.round_settings.round_seconds)),
        [3600, 77]
    );
    service.expect_operator_failure("close 1 --task kb.fr", "no task has the name");
    wait_until_async("the status shows the task", async || {
        service
            .run_client_command("status")
            .contains("kb.de: active, round 1, 0 members")
    })
    .await;
    assert!(
        service
            .run_client_command("status --task kb.de")
            .contains("dimension 50")
    );
}

/// The two created tasks differ only in their name, and so have uploads of one size.
#[tokio::test(flavor = "multi_thread")]
async fn tasks_stay_apart_and_lose_nothing_in_a_store_removal_a_key_rotation_or_a_restore() {
    let options = InitOptions {
        store_count: 4,
        ..build_options(Backend::Cluster)
    };
    let mut service = Service::start(options).await;
    let first = service.build_client();
    let german = service.create_task("de", "--dimension 101").await;
    let french = service
        .create_task("fr", "--dimension 101 --retained-rounds 1")
        .await;
    let (german_cohort, french_cohort) = tokio::join!(
        service.fill_task_round(&german, 1, FLOOR),
        service.fill_task_round(&french, 1, FLOOR)
    );
    service.workspace.expect_success("task retire task fr");
    service.run_operator_command("close 1 --task fr");
    service.wait_for_deletion("fr").await;

    let outcome = french
        .fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal)
        .await
        .unwrap();
    let stranger = service.prepare_phones(&french_cohort.round, 1).remove(0);
    for other in [&first, &german] {
        let trust = other.fetch_epochs().await.unwrap();
        let receipt = french_cohort.receipts[0].verify_receipt(&trust);
        assert_eq!(receipt, Err(ReceiptError::WrongTask));
        assert_eq!(
            outcome.certificate().verify(&trust.task),
            Err(CertificateError::WrongTask)
        );
        let (ticket, body) = (&stranger.upload.ticket, stranger.upload.body.clone());
        let path = trust.build_base_path().unwrap() + &ticket.build_path();
        let request = (build_http_client(&trust).put(service.get_url().join(&path).unwrap()))
            .header(ENTRY_HEADER, encode_base64(&ticket.entry));
        let problem: Problem = request
            .body(body)
            .send()
            .await
            .unwrap()
            .json()
            .await
            .unwrap();
        assert_eq!(problem.code, ErrorCode::InvalidSignature);
    }

    // Only a repair of each task keeps its files, since each disk is replaced or removed in turn.
    for name in ["store-0", "store-1", "store-2"] {
        service.kill_nodes(&[name]);
        empty_directory(&service.cluster.get_data_directory(name));
        service.cluster.start(name).unwrap();
        service.cluster.wait_until_ready(TIMEOUT).await.unwrap();
        service.run_operator_command(&format!("set-store {name} --format"));
        service.run_operator_command("repair");
    }
    service.run_operator_command("remove-store store-1");
    service.run_operator_command("close 1 --task de");
    german_cohort.assert_published(&german).await;

    let italian = service.create_task("it", "--dimension 1").await;
    service.run_operator_command("close 1 --task it");
    let fetch_first_outcome = async |client: &Client| {
        *apply_timeout(client.fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal))
            .await
            .unwrap()
            .outcome()
    };
    let italian_outcome = fetch_first_outcome(&italian).await;
    let revoked = service.enroll_devices(1);
    service.run_operator_command(&format!("revoke {}", revoked[0].id()));
    for step in ["", "--activate", "--retire"] {
        (service.workspace).expect_success(&format!("rotate-receipt-key task {step}"));
    }
    let output = service.run_operator_command("backup saved");
    assert!(
        output.contains("task de: last round 1") && output.contains("task fr: last round 8"),
        "{output}"
    );

    // The backup lacks the end of this task, and then the ledger and every store are lost.
    service.workspace.expect_success("task retire task it");
    service.run_operator_command("close 2 --task it");
    service.wait_for_deletion("it").await;
    service.kill_nodes(&AGGREGATORS);
    let lost_nodes = [
        &ETCD_MEMBERS[..],
        &["store-0", "store-1", "store-2", "store-3"],
    ]
    .concat();
    service.kill_nodes(&lost_nodes);
    for name in lost_nodes {
        empty_directory(&service.cluster.get_data_directory(name));
        service.cluster.start(name).unwrap();
    }
    service.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    service.replace_storage("restore saved");
    service.start_nodes().await;
    let (german, french) = (
        service.connect_task("de").await,
        service.connect_task("fr").await,
    );
    german_cohort.assert_published(&german).await;
    french_cohort.assert_published(&french).await;
    service.wait_for_deletion("it").await;
    assert_eq!(fetch_first_outcome(&italian).await, italian_outcome);
    let round = service.fill_task_round(&german, 2, 1).await.round;
    let error = german
        .upload(&prepare_phones(&round, &revoked)[0].upload)
        .await
        .unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Revoked));
}
