//! The fault harness against real processes: the service passes, and a defective one does not.

mod proxy;
mod support;

use onesum_enclave::message::Reply;
use onesum_launcher::{StateFile, get_memory_directory};
use onesum_log::{Reply as LogReply, Response};
use onesum_protocol::RoundNumber;
use onesum_sim::checker::Promise;
use onesum_sim::history::{DocumentKind, Event};
use onesum_testing::wait_until_async;

use self::proxy::{Defect, start_proxy};
use self::support::{Deployment, Workspace, assert_violation};

/// An aborted round has receipts and a member list too, and needs few phones.
const SMALL_ROUND: &str = r#"
phone_count = 40
expected_outcome = "aborted"
arrivals = { stampede_share = 1.0, burst_seconds = 0.0 }
downloads.member_share = 0.0
"#;

const FULL_ROUNDS: &str = r"
phone_count = 1050
round_count = 2
arrivals = { stampede_share = 1.0, burst_seconds = 0.0 }
downloads.member_share = 0.0
generator.reuse_segments = true
";

#[tokio::test]
async fn etcd_and_stores_keep_every_promise_under_seeded_faults() {
    let workspace = Workspace::create(include_str!("../../../../scenarios/faults-ci.toml")).await;
    let run = workspace.start_simulate("scenario.toml --history 0.jsonl");
    run.assert_exit_code(0).await;

    let coverage = workspace.check_histories("0.jsonl", 0).await.coverage;
    assert_eq!((coverage.exact_sum_count, coverage.abort_count), (4, 0));
    assert!(coverage.fault_counts.len() >= 8, "{coverage}");
    assert!(coverage.floor_request_count > 0 && coverage.scanned_bytes > 0);
    assert!(coverage.invalid_upload_count > 0 && coverage.wrong_model_count > 0);
    assert!(coverage.model_receipt_count >= 4_000, "{coverage}");
}

#[tokio::test]
async fn the_histories_of_shards_pass_together_under_faults_from_outside() {
    let workspace = Workspace::create(SMALL_ROUND).await;
    let mut deployment = Deployment::start(&workspace, 10).await;
    let shards = [0, 1].map(|index| {
        let target = deployment.format_arguments(&[]);
        workspace.start_simulate(&format!(
            "{target} --start-round 2 --shard {index}/2 --history {index}.jsonl"
        ))
    });
    let has_members = async || {
        let open_round = deployment.fetch_status().await.open_round;
        open_round.is_some_and(|round| round.round > RoundNumber(2) || round.member_count > 0)
    };
    wait_until_async("the round has members", has_members).await;
    deployment.cluster.kill("aggregator-2").unwrap();
    for shard in shards {
        shard.assert_exit_code(0).await;
    }

    let coverage = workspace
        .check_histories("1.jsonl 0.jsonl", 0)
        .await
        .coverage;
    assert!(coverage.round_count == 1 && coverage.receipt_count >= 40);
    workspace
        .start_simulate("--check 0.jsonl")
        .assert_exit_code(1)
        .await;
}

#[tokio::test]
async fn a_receipt_before_its_commit_is_caught() {
    let workspace = Workspace::create(SMALL_ROUND).await;
    let deployment = Deployment::start(&workspace, 8).await;
    let (url, _proxy) = start_proxy(&deployment.cluster, Defect::ReceiptBeforeCommit).await;
    let arguments = deployment.format_arguments(&[url]) + " --history 0.jsonl";
    workspace
        .start_simulate(&arguments)
        .assert_exit_code(1)
        .await;

    let report = workspace.check_histories("0.jsonl", 1).await;
    assert_violation(&report, Promise::P1, "a receipt before its commit");
    assert_violation(&report, Promise::P1, "omits the receipted entry");
}

#[tokio::test]
async fn one_node_with_an_off_by_one_member_list_is_caught() {
    let workspace = Workspace::create(SMALL_ROUND).await;
    let deployment = Deployment::start(&workspace, 8).await;
    let (url, _proxy) = start_proxy(&deployment.cluster, Defect::ListWithoutLastMember).await;
    // Clients fail over to the correct node, so only the observers can notice.
    let urls = [deployment.cluster.get_aggregator_urls().remove(1), url];
    let arguments = deployment.format_arguments(&urls) + " --history 0.jsonl";
    workspace
        .start_simulate(&arguments)
        .assert_exit_code(1)
        .await;

    let report = workspace.check_histories("0.jsonl", 1).await;
    assert_violation(&report, Promise::P5, "member list at URL 1 is invalid");
    assert_violation(&report, Promise::P6, "differs from the one served before");
}

/// Two replicas that are rolled back at once are beyond the fault model. With a third that missed
/// the round, they form a quorum that knows nothing of it.
#[tokio::test]
async fn the_double_vote_of_two_rolled_back_replicas_is_caught() {
    let workspace = Workspace::create(FULL_ROUNDS).await;
    let mut deployment = Deployment::start(&workspace, 20).await;
    let run = workspace.start_simulate(&format!(
        "{} --start-round 2 --history 0.jsonl --set deployment.aggregator_config='cluster/aggregator-0/config.toml'",
        deployment.format_arguments(&[])
    ));
    wait_until_async("every replica is at round 2", async || {
        let replicas = deployment.fetch_status().await.replicas;
        let is_at_round_2 = |index: usize| {
            replicas.get(index).and_then(|replica| replica.next_round) == Some(RoundNumber(2))
        };
        (0..4).all(is_at_round_2)
    })
    .await;
    let cluster = &mut deployment.cluster;
    cluster.kill("enclave-3").unwrap();
    let backups = ["enclave-0", "enclave-1"].map(|name| {
        let file = StateFile::new(&cluster.get_data_directory(name));
        (
            name,
            file.load_state().unwrap().into_current().unwrap(),
            file,
        )
    });
    let list_exchanges = || {
        workspace
            .read_events("0.jsonl")
            .filter_map(|event| match event {
                Event::Replica(exchange) => Some(exchange),
                _ => None,
            })
    };
    let has_finished_round_2 = |index| {
        list_exchanges().any(|seen| seen.replica_index == index && seen.round > RoundNumber(2))
    };
    wait_until_async("three replicas have finished round 2", async || {
        (0..3).all(has_finished_round_2)
    })
    .await;

    wait_until_async("the outcome of round 2 has been served", async || {
        workspace.read_events("0.jsonl").any(|event| {
            matches!(event, Event::Document(document)
                if (document.round, document.kind) == (RoundNumber(2), DocumentKind::Outcome))
        })
    })
    .await;

    // An honest aggregator would bring the replicas up to date.
    let aggregators = ["aggregator-0", "aggregator-1", "aggregator-2"];
    for name in aggregators
        .iter()
        .chain(&["enclave-0", "enclave-1", "enclave-2"])
    {
        cluster.kill(name).unwrap();
    }
    // A host that has not rebooted would detect the rollback.
    for platform_key in &cluster.get_trust().platform_keys[..2] {
        std::fs::remove_dir_all(get_memory_directory(platform_key)).unwrap();
    }
    for (name, state, file) in backups {
        // As after a block-level rollback, the old state has a valid binding.
        file.store_state(&state).unwrap();
        cluster.start(name).unwrap();
    }
    cluster.start("enclave-3").unwrap();
    let count_replies = |predicate: fn(&Reply) -> bool| {
        list_exchanges()
            .filter(|seen| predicate(&seen.reply))
            .count()
    };
    wait_until_async("a replica has given out a key", async || {
        let is_state_vote =
            |reply: &Reply| matches!(reply, Reply::Log(Response(Ok(LogReply::StateVote(_)))));
        // Three votes on each of the second release and the second outcome.
        count_replies(|reply| matches!(reply, Reply::Key { .. })) > 0
            && count_replies(is_state_vote) >= 6
    })
    .await;
    // An aggregator that starts now may see the fork and halt the task, so the run need not end.
    workspace.copy_history("0.jsonl", "fork.jsonl", RoundNumber(2));
    drop(run);

    let report = workspace.check_histories("fork.jsonl", 1).await;
    assert_violation(&report, Promise::P3, "2 member sets were certified");
    assert_violation(&report, Promise::P3, "the key of a second set");
    assert_violation(
        &report,
        Promise::P6,
        "replica 0 voted for two different outcomes",
    );
}
