//! Decisions that other aggregators began, split or compete for, and replicas that lie about them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{Reply, Request};
use onesum_log::{self as log, Acceptor, Ballot, Command, Lock, Proposal};
use onesum_protocol::AbortReason::{CommitmentMismatch, StorageLost, TooFewMembers};
use onesum_protocol::{Digest, Hashable, ModelDigest, Outcome, Vote};
use onesum_quorum::QuorumError;
use onesum_quorum::testing::{TestReplicas, build_outcome};
use tokio::time::Instant;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn three_different_votes_do_not_halt_the_round() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    let (outcome, _) = cohort.open_sum(&quorum, Digest::default()).await;
    wait_until_idle().await;
    for (count, replica) in (1..).zip(&enclave.replicas[..3]) {
        let abort = name_release(build_abort(&round, StorageLost, count), outcome.members);
        cast_vote(replica, &build_command(&enclave, abort));
    }
    enclave.replicas[3].stop();
    assert_eq!(decide_outcome(&quorum, &outcome).await, outcome);
}

#[tokio::test(start_paused = true)]
async fn stray_release_vote_is_outvoted_with_one_replica_down_and_one_restarted() {
    let (enclave, quorum, round) = start_round().await;
    cast_vote(&enclave.replicas[1], &build_empty_release(&enclave));
    enclave.replicas[0].stop();
    enclave.replicas[2].restart();
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    cohort.publish(&quorum, Digest::default()).await;
}

#[tokio::test(start_paused = true)]
async fn stray_release_vote_is_outvoted_by_a_join_and_then_with_one_replica_down() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    cast_vote(&enclave.replicas[1], &build_empty_release(&enclave));
    enclave.replicas[2].wipe();
    assert_all_vote(&quorum).await;
    enclave.replicas[0].stop();
    cohort.publish(&quorum, Digest::default()).await;
}

#[tokio::test(start_paused = true)]
async fn round_ends_after_the_ledger_is_lost_at_any_step_of_its_outcome() {
    for (vote_count, hold_count) in [(2, 0), (3, 0), (3, 2), (3, 3)] {
        let (enclave, quorum, round) = start_round().await;
        let cohort = Cohort::new(&enclave, &round, 0..1_000);
        let (published, _) = cohort.open_sum(&quorum, Digest::default()).await;
        wait_until_idle().await;
        lock_command(
            &enclave,
            build_command(&enclave, published),
            vote_count,
            hold_count,
        );
        (enclave.replicas.iter()).for_each(|replica| replica.restart());

        let (quorum, abort) = (enclave.connect(), build_abort(&round, StorageLost, 0));
        let outcome = decide_outcome(&quorum, &abort).await;
        let expected = match hold_count {
            0 => name_release(abort, published.members),
            _ => published,
        };
        assert_eq!(outcome, expected);
        assert_eq!(
            decide_outcome(&enclave.connect(), &published).await,
            outcome
        );
        abort_round(&quorum, &fetch_round(&quorum, ROUND.next()).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn withheld_outcome_survives_a_wipe_of_each_replica_in_turn() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    let (published, _) = cohort.open_sum(&quorum, Digest::default()).await;
    wait_until_idle().await;
    // It is decided, but no state has been signed.
    lock_command(&enclave, build_command(&enclave, published), 3, 3);
    for replica in &enclave.replicas {
        replica.wipe();
        assert_all_vote(&enclave.connect()).await;
    }
    let abort = build_abort(&round, StorageLost, 0);
    assert_eq!(decide_outcome(&quorum, &abort).await, published);
}

#[tokio::test(start_paused = true)]
async fn outcome_that_one_replica_holds_is_returned_only_once_a_quorum_has_adopted_it() {
    let (enclave, quorum, round) = start_round().await;
    let mut copies = Vec::from_iter(enclave.replicas.iter().map(|replica| replica.start_clone()));
    copies[2] = Arc::clone(&enclave.replicas[2]);
    let outcome = abort_round(&connect_to(&enclave, &copies), &round).await;
    enclave.replicas[3].stop();
    assert_eq!(
        quorum
            .fetch_last_outcome()
            .await
            .unwrap()
            .unwrap()
            .statement,
        outcome
    );
    for replica in &enclave.replicas[..3] {
        assert_eq!(replica.read_state().unwrap().outcomes.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn new_client_finds_the_release_that_a_verdict_must_agree_with() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    let mismatch = Outcome {
        members: cohort.to_set(),
        ..build_abort(&round, CommitmentMismatch, 0)
    };
    assert_other_release(quorum.decide_outcome(&mismatch).await);

    enclave.replicas[0].stop();
    cohort.release_sums(&enclave.connect()).await.unwrap();
    (enclave.replicas.iter()).for_each(|replica| replica.restart());
    enclave.replicas[3].stop();
    for reason in [TooFewMembers, CommitmentMismatch] {
        let abort = build_abort(&round, reason, 5);
        assert_other_release(enclave.connect().decide_outcome(&abort).await);
    }
    // Its state is from before the release.
    assert_eq!(
        decide_outcome(&quorum, &mismatch).await,
        name_release(mismatch, mismatch.members)
    );
}

#[tokio::test(start_paused = true)]
async fn no_sum_is_released_after_an_abort_that_names_no_release() {
    for reason in [TooFewMembers, StorageLost] {
        let (enclave, quorum, round) = start_round().await;
        let abort = build_abort(&round, reason, 999);
        let cohort = Cohort::new(&enclave, &round, 0..1_000);
        let proposal = name_release(abort, cohort.to_set());
        assert_eq!(decide_outcome(&quorum, &proposal).await, abort);
        let error = cohort.release_sums(&enclave.connect()).await.err();
        assert!(
            matches!(error, Some(QuorumError::RoundFinished { .. })),
            "{error:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_sum_is_released_after_a_lock_on_releasing_nothing() {
    let (enclave, quorum, round) = start_round().await;
    lock_command(&enclave, build_empty_release(&enclave), 3, 3);
    assert_other_release(
        Cohort::new(&enclave, &round, 0..1_000)
            .release_sums(&quorum)
            .await,
    );
}

#[tokio::test(start_paused = true)]
async fn release_fixes_the_set_and_a_later_abort_names_its_set_and_model() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_056);
    let release = cohort.release_sums(&quorum).await.unwrap().release;
    assert_other_release(cohort.select_batches(1..33).release_sums(&quorum).await);

    let abort = Outcome {
        members: release.members,
        ..build_abort(&round, StorageLost, 0)
    };
    let proposal = Outcome {
        model_digest: ModelDigest::NONE,
        ..abort
    };
    assert_eq!(
        decide_outcome(&enclave.connect(), &proposal).await,
        name_release(abort, release.members)
    );
}

#[tokio::test(start_paused = true)]
async fn concurrent_proposers_agree() {
    let endorsements = RequestCounter::new(is_endorsement);
    for seed in 0..60_u32 {
        let (enclave, _, round) = start_round_with(4 + 2 * (seed as usize % 2)).await;
        let run_proposer = async |proposer_index: u32| {
            let links = (0..).zip(endorsements.wrap_links(&enclave));
            let links = links.map(|(index, link)| jitter_link(link, [seed, proposer_index, index]));
            let abort = build_abort(&round, StorageLost, proposer_index);
            decide_outcome(&connect_links(&enclave, links), &abort).await
        };
        let outcomes = join_all((0..4).map(&run_proposer)).await;
        assert_eq!(outcomes, [outcomes[0]; 4], "seed {seed}");
    }
    assert!(endorsements.take_count() > 0);
}

#[tokio::test(start_paused = true)]
async fn equal_commands_open_no_ballot() {
    let endorsements = RequestCounter::new(is_endorsement);
    for seed in 0..20_u32 {
        let (enclave, _, round) = start_round().await;
        // Otherwise the proposers could collect different seed shares.
        enclave.replicas[seed as usize % 4].stop();
        let run_proposer = async |proposer_index: u32| {
            let links = (0..).zip(endorsements.wrap_links(&enclave));
            let links = links.map(|(index, link)| jitter_link(link, [seed, proposer_index, index]));
            let abort = build_abort(&round, StorageLost, 0);
            assert_eq!(
                decide_outcome(&connect_links(&enclave, links), &abort).await,
                abort
            );
        };
        join_all((0..4).map(&run_proposer)).await;
        assert_eq!(endorsements.take_count(), 0, "seed {seed}");
    }
}

/// With every replica up, two proposers of one outcome can collect different seed shares.
#[tokio::test(start_paused = true)]
async fn only_different_seed_shares_open_a_ballot_among_equal_proposers() {
    let mut uncontested_count = 0;
    for seed in 0..20_u32 {
        let (enclave, _, round) = start_round().await;
        let requests = Arc::new(std::sync::Mutex::new(Vec::new()));
        let abort = build_abort(&round, StorageLost, 0);
        let run_proposer = async |proposer_index: u32| {
            let links = (0..).zip(enclave.to_links()).map(|(index, link)| {
                let requests = Arc::clone(&requests);
                let link = build_link(link, move |request, _| {
                    requests.lock().unwrap().push(request.clone())
                });
                jitter_link(link, [seed, proposer_index, index])
            });
            assert_eq!(
                decide_outcome(&connect_links(&enclave, links), &abort).await,
                abort
            );
        };
        join_all((0..4).map(&run_proposer)).await;

        // By state: its proposed commands, and whether a later ballot was requested.
        let mut states = BTreeMap::<Digest, (Vec<Command>, bool)>::new();
        for request in requests.lock().unwrap().drain(..) {
            match request {
                Request::Log(log::Request::CastVote {
                    state_digest,
                    command,
                    ..
                }) => states.entry(state_digest).or_default().0.push(command),
                Request::Log(log::Request::EndorseBallot { state_digest, .. }) => {
                    states.entry(state_digest).or_default().1 = true
                }
                _ => {}
            }
        }
        assert_eq!(states.len(), 2, "seed {seed}");
        for (mut commands, has_later_ballot) in states.into_values() {
            commands.dedup();
            if commands.len() == 1 {
                assert!(!has_later_ballot, "seed {seed}");
                uncontested_count += 1;
                continue;
            }
            let is_abort = |command: &Command| matches!(command, Command::Outcome { outcome, .. } if **outcome == abort);
            assert!(commands.iter().all(is_abort), "seed {seed}");
        }
    }
    assert!(uncontested_count >= 20);
}

#[tokio::test(start_paused = true)]
async fn false_conflicts_and_states_of_one_replica_force_no_value_and_no_ballot() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    let release = cohort.release_sums(&quorum).await.unwrap().release;
    wait_until_idle().await;
    let published = build_outcome(&release, Digest::default());
    let abort = name_release(build_abort(&round, StorageLost, 0), release.members);
    let (command, state) = (
        build_command(&enclave, abort),
        enclave.replicas[0].read_state().unwrap(),
    );
    let acks = vec![cast_vote(&enclave.replicas[0].start_clone(), &command); 3];
    let proposal = Proposal {
        state_digest: state.state.digest(),
        ballot_number: 0,
        command,
    };
    let claim_conflict = |ballot, lock| {
        let mut acceptor = Acceptor::default();
        (acceptor.ballot, acceptor.lock) = (ballot, lock);
        log::Refusal::Conflict(Box::new(acceptor))
    };
    let false_ballot = Ballot {
        number: u64::MAX,
        endorsements: acks.clone(),
    };
    let mut false_state = state.clone();
    false_state.state.log_index += 1;
    for refusal in [
        claim_conflict(Ballot::default(), None),
        claim_conflict(false_ballot, None),
        claim_conflict(Ballot::default(), Some(Lock { proposal, acks })),
        log::Refusal::LaterState(Box::new(false_state)),
        log::Refusal::LaterState(Box::new(state)),
        log::Refusal::OtherState,
    ] {
        let copy = TestReplicas {
            fixture: enclave.fixture.clone(),
            replicas: enclave
                .replicas
                .iter()
                .map(|replica| replica.start_clone())
                .collect(),
        };
        let endorsements = RequestCounter::new(is_endorsement);
        // The honest replicas are the slower ones.
        let mut links = Vec::from_iter(
            (endorsements.wrap_links(&copy).into_iter())
                .map(|link| delay_link(link, |_| Duration::from_millis(100))),
        );
        let lie = Reply::Log(log::Response(Err(refusal)));
        links[0] = build_link(Arc::clone(&copy.replicas[0]) as _, move |request, reply| {
            if !matches!(
                request,
                Request::Log(log::Request::AdoptState(_) | log::Request::GetState)
            ) {
                *reply = lie.clone();
            }
        });
        assert_eq!(
            decide_outcome(&connect_links(&copy, links), &published).await,
            published
        );
        assert_eq!(endorsements.take_count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn fed_round_takes_ten_round_trips_from_its_close_to_its_outcome() {
    let (enclave, _, round) = start_round().await;
    let round_trip = Duration::from_millis(10);
    let quorum = connect_remotely(&enclave, round_trip).await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    cohort.feed_until_idle(&enclave.connect()).await;
    let start = Instant::now();
    cohort.publish(&quorum, Digest::default()).await;
    // One to describe the release, one for the sums and the seed shares, and four for each command.
    assert_eq!(start.elapsed(), 10 * round_trip);
}

fn is_endorsement(request: &Request) -> bool {
    matches!(request, Request::Log(log::Request::EndorseBallot { .. }))
}

fn build_empty_release(enclave: &TestReplicas) -> Command {
    Command::Release {
        task_id: enclave.fixture.trust.task.id(),
        round: ROUND,
        release: None,
    }
}

/// Builds the command of `outcome`, with the seed shares of replicas 0 to 2.
fn build_command(enclave: &TestReplicas, outcome: Outcome) -> Command {
    let request = log::Request::GetSeedShare {
        task_id: enclave.fixture.trust.task.id(),
        round: ROUND,
    };
    let fetch_share = |replica: &Arc<_>| match send_log_request(replica, request.clone()) {
        log::Reply::Vote(vote) => vote,
        reply => panic!("expected a seed share, got {reply:?}"),
    };
    Command::Outcome {
        outcome: Box::new(outcome),
        seed_shares: enclave.replicas[..3].iter().map(fetch_share).collect(),
    }
}

/// Has the first `vote_count` replicas vote for `command`, and the first `hold_count` hold its lock.
fn lock_command(enclave: &TestReplicas, command: Command, vote_count: usize, hold_count: usize) {
    let voters = enclave.replicas[..vote_count].iter();
    let acks: Vec<Vote> = voters.map(|voter| cast_vote(voter, &command)).collect();
    let proposal = Proposal {
        state_digest: enclave.replicas[0].read_state().unwrap().state.digest(),
        ballot_number: 0,
        command,
    };
    let lock = Lock { proposal, acks };
    for replica in &enclave.replicas[..hold_count] {
        send_log_request(replica, log::Request::HoldLock(lock.clone()));
    }
}

/// A reboot may come with a reverted disk, at any time after an aggregator has read the statuses.
#[tokio::test(start_paused = true)]
async fn a_round_is_decided_only_while_every_quorum_has_a_confirmed_replica() {
    for (replica_count, rebooted_count, is_decided) in
        [(4, 2, true), (4, 3, false), (6, 3, true), (6, 4, false)]
    {
        let (enclave, quorum, round) = start_round_with(replica_count).await;
        (enclave.replicas[..rebooted_count].iter()).for_each(|replica| replica.reboot());
        let result = quorum
            .decide_outcome(&build_abort(&round, TooFewMembers, 0))
            .await;
        assert_eq!(result.is_ok(), is_decided, "{rebooted_count}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reboot_of_every_replica_stops_both_the_release_and_the_outcome() {
    for is_released in [false, true] {
        let (enclave, quorum, round) = start_round().await;
        let cohort = Cohort::new(&enclave, &round, 0..1_000);
        if is_released {
            cohort.release_sums(&quorum).await.unwrap();
        }
        wait_until_idle().await;
        let state = enclave.replicas[0].read_state();
        (enclave.replicas.iter()).for_each(|replica| replica.reboot());
        assert_eq!(cohort.release_sums(&quorum).await.is_ok(), is_released);
        let abort = build_abort(&round, StorageLost, 0);
        assert!(quorum.decide_outcome(&abort).await.is_err());
        assert_eq!(enclave.replicas[0].read_state(), state);
    }
}
