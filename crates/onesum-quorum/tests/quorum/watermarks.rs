//! The replicas' watermark registers.

use futures::future::join_all;
use onesum_enclave::message::Request;
use onesum_protocol::{MemberSet, RoundNumber, Signed};
use onesum_quorum::testing::{TestReplicas, create_task};
use onesum_quorum::{Refusal, ReplicaError, Watermark};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn watermark_changes_only_by_a_matching_swap_and_survives_a_wipe() {
    let (enclave, quorum, _) = start_round().await;
    let [low, high] = [5, 9].map(|count| sign_watermark(&enclave, ROUND, count));
    for (index, expected, new, held) in [
        (0, Some(low.statement), &high, None),
        (0, None, &low, Some(&low)),
        (0, None, &high, Some(&low)),
        (1, None, &low, Some(&low)),
        (1, Some(low.statement), &high, Some(&high)),
        (3, None, &high, Some(&high)),
    ] {
        let result = quorum
            .swap_watermark(index, expected, new.clone(), |_| true)
            .await;
        assert_eq!(result.unwrap().held.as_ref(), held);
    }
    enclave.replicas[2].wipe();
    quorum.probe_replicas().await;
    enclave.replicas[0].restart();
    let states = quorum.probe_replicas().await;
    for (state, expected) in states.into_iter().zip([low, high.clone(), high]) {
        assert_eq!(state.unwrap().watermarks, [expected]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_swaps_of_several_tasks_share_a_call_and_get_their_own_replies() {
    let (enclave, creator, _) = start_round().await;
    let counter = RequestCounter::new(|request| {
        matches!(
            request,
            Request::SwapWatermark { .. } | Request::SwapWatermarks(_)
        )
    });
    let (first_quorum, mut swaps) = (counter.connect(&enclave), Vec::new());
    let low = sign_watermark(&enclave, ROUND, 1).statement;
    let finished_round = RoundNumber(0);
    for (name, round, expected) in [
        ("a", ROUND, None),
        ("b", finished_round, None),
        ("c", ROUND, Some(low)),
        ("d", ROUND, None),
    ] {
        let trust = create_task(&creator, &enclave.fixture, name, |_| {})
            .await
            .trust;
        let watermark = Watermark {
            task_id: trust.task.id(),
            round,
            ..low
        };
        let new = Signed::sign(watermark, &enclave.fixture.receipt_key);
        swaps.push((first_quorum.add_task(trust), expected, new));
    }
    assert_all_vote(&first_quorum).await;
    let replies = join_all(swaps.iter().map(async |(quorum, expected, new)| {
        let reply = quorum.swap_watermark(0, *expected, new.clone(), |_| true);
        reply.await.map(|reply| reply.held)
    }))
    .await;
    let [first, last] = [0, 3].map(|index| Some(swaps[index].2.clone()));
    let refusal = Refusal::RoundFinished { next_round: ROUND };
    assert_eq!(
        replies,
        [
            Ok(first.clone()),
            Err(refusal.into()),
            Ok(None),
            Ok(last.clone())
        ]
    );
    assert_eq!(counter.take_count(), 1);

    enclave.replicas[0].restart();
    for (index, expected) in [(0, first), (3, last)] {
        let state = swaps[index].0.fetch_replica_state(0).await.unwrap();
        assert_eq!(state.watermarks, Vec::from_iter(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn the_tasks_of_a_process_send_a_silent_replica_one_status_request() {
    let (enclave, creator, _) = start_round().await;
    let counter = RequestCounter::new(|request| matches!(request, Request::GetStatus { .. }));
    let (first_quorum, mut quorums) = (counter.connect(&enclave), Vec::new());
    for name in ["a", "b", "c", "d"] {
        let fixture = create_task(&creator, &enclave.fixture, name, |_| {}).await;
        quorums.push(first_quorum.add_task(fixture.trust));
    }
    assert_all_vote(&first_quorum).await;
    enclave.replicas[3].set_paused(true);
    counter.take_count();
    // Each task stops waiting for that replica at another time.
    join_all(quorums.iter().zip(1..).map(|(quorum, seconds)| {
        let timeout = std::time::Duration::from_secs(seconds);
        tokio::time::timeout(timeout, quorum.fetch_replica_states(4))
    }))
    .await;
    enclave.replicas[3].set_paused(false);
    wait_until_idle().await;
    assert_eq!(counter.take_count(), 4);
}

#[tokio::test(start_paused = true)]
async fn two_replicas_swap_watermarks_after_missing_an_outcome() {
    let (enclave, quorum, round) = start_round().await;
    let others = connect_without(&enclave, &enclave.replicas, 0);
    abort_round(&others, &round).await;
    enclave.replicas[2].stop();
    enclave.replicas[3].stop();
    let [first, second, ninth] =
        [1, 2, 9].map(|round| sign_watermark(&enclave, RoundNumber(round), 1));
    let swap_watermark =
        |new: &Signed<Watermark>| quorum.swap_watermark(0, None, new.clone(), |_| true);
    swap_watermark(&first).await.unwrap();
    swap_watermark(&second).await.unwrap();
    assert_eq!(
        swap_watermark(&ninth).await,
        Err(Refusal::Behind { next_round: ROUND }.into())
    );

    quorum.observe_state(others.get_state().unwrap().certified());
    swap_watermark(&ninth).await.unwrap();
    let next_round = ROUND.next();
    let refusal = Refusal::RoundFinished { next_round };
    assert_eq!(swap_watermark(&first).await, Err(refusal.into()));
    let state = quorum.probe_replicas().await.swap_remove(0);
    assert_eq!(state.unwrap().watermarks, [second, ninth]);
}

#[tokio::test(start_paused = true)]
async fn removed_process_acknowledges_a_watermark_only_in_an_epoch_that_has_no_quorum() {
    let (enclave, quorum, round) = start_round().await;
    abort_round(&quorum, &round).await;
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    assert_all_vote(&connect_to(&enclave, &replicas)).await;
    enclave.replicas[3].stop();

    // The new member has caught up, so it and replica 3 would both lack this.
    let watermark = sign_watermark(&enclave, ROUND.next(), 1);
    let swap_watermark = async |index| {
        let reply = quorum
            .swap_watermark(index, None, watermark.clone(), |_| true)
            .await;
        reply.map(|reply| reply.epoch)
    };
    for (index, expected) in [
        (0, Ok(0)),
        (1, Ok(1)),
        (2, Ok(1)),
        (0, Err(ReplicaError::NotMember)),
    ] {
        assert_eq!(swap_watermark(index).await, expected);
    }
    let certificate = quorum.get_last_outcome().unwrap();
    expect_failures(enclave.connect().relay_outcome(&certificate).await);
    expect_failures(enclave.connect().fetch_replica_states(3).await);
}

#[tokio::test(start_paused = true)]
async fn removed_process_that_answers_first_is_in_no_quorum_of_states() {
    let (enclave, quorum, _) = start_round().await;
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    assert_all_vote(&connect_to(&enclave, &replicas)).await;
    let states = quorum.fetch_replica_states(3).await.unwrap();
    let epochs = states
        .into_iter()
        .map(|(index, state)| (index, state.epoch));
    assert!(epochs.eq([(1, 1), (2, 1), (3, 1)]));
}

#[tokio::test(start_paused = true)]
async fn replacement_inherits_the_watermarks_up_to_its_join() {
    let (enclave, quorum, _) = start_round().await;
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    let [low, high] = [5, 9].map(|count| sign_watermark(&enclave, ROUND, count));
    for (expected, new) in [(None, &low), (Some(low.statement), &high)] {
        connect_without(&enclave, &replicas, 3)
            .probe_replicas()
            .await;
        for index in 0..3 {
            let swap = quorum.swap_watermark(index, expected, new.clone(), |_| true);
            assert_eq!(swap.await.unwrap().epoch, 0);
        }
    }
    let mut states = connect_to(&enclave, &replicas).probe_replicas().await;
    assert_eq!(states.swap_remove(0).unwrap().watermarks, [high]);
}

#[tokio::test(start_paused = true)]
async fn reverted_replica_adopts_the_watermarks_of_the_peers_that_confirm_it() {
    let (enclave, quorum, _) = start_round().await;
    let [low, high] = [5, 9].map(|count| sign_watermark(&enclave, ROUND, count));
    let mut snapshots = Vec::new();
    for (expected, new) in [(None, &low), (Some(low.statement), &high)] {
        for index in 0..3 {
            let swap = quorum.swap_watermark(index, expected, new.clone(), |_| true);
            swap.await.unwrap();
        }
        snapshots.push(enclave.replicas[0].take_snapshot());
    }
    enclave.replicas[0].roll_back(&snapshots[0]);
    enclave.replicas[0].reboot();
    let state = quorum.probe_replicas().await.swap_remove(0).unwrap();
    assert_eq!(state.unconfirmed_start, None);
    assert_eq!(state.watermarks, [high]);
}

#[tokio::test(start_paused = true)]
async fn total_reboot_is_confirmed_by_evidence_and_then_by_enough_peers() {
    for replica_count in [4, 6] {
        let (enclave, quorum, _) = start_round_with(replica_count).await;
        (enclave.replicas.iter()).for_each(|replica| replica.reboot());
        let states = quorum.probe_replicas().await.into_iter();
        let starts = Vec::from_iter(
            (0..).zip(states.map(|state| state.unwrap().unconfirmed_start.unwrap())),
        );
        let peers = &starts[1..=quorum.peer_count()];
        let indexes = Vec::from_iter(peers.iter().map(|&(index, _)| index));
        quorum.confirm_states(&peers[1..]).await.unwrap();
        expect_failures(quorum.confirm_from_peers(0, &indexes).await);
        quorum.confirm_states(peers).await.unwrap();
        quorum.confirm_from_peers(0, &indexes).await.unwrap();
        assert_eq!(
            quorum
                .fetch_replica_state(0)
                .await
                .unwrap()
                .unconfirmed_start,
            None
        );
    }
}

pub fn sign_watermark(enclave: &TestReplicas, round: RoundNumber, count: u32) -> Signed<Watermark> {
    let watermark = Watermark {
        task_id: enclave.fixture.trust.task.id(),
        round,
        members: MemberSet {
            count,
            ..MemberSet::default()
        },
        generation: 0,
        exclusion: onesum_quorum::Exclusion::None,
    };
    Signed::sign(watermark, &enclave.fixture.receipt_key)
}
