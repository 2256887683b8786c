//! The replicas' watermark registers.

use onesum_protocol::{
    AbortReason, Digest, MemberList, MemberSet, RoundNumber, Signed, SigningKey,
};
use onesum_quorum::{Refusal, Watermark};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn watermark_changes_only_by_a_matching_swap_and_survives_a_wipe() {
    let (enclave, quorum, _) = start_round().await;
    let [low, high] = [5, 9].map(|count| sign_watermark(ROUND, count));
    for (index, expected, new, held) in [
        (0, Some(low.statement), &high, None),
        (0, None, &low, Some(&low)),
        (0, None, &high, Some(&low)),
        (1, None, &low, Some(&low)),
        (1, Some(low.statement), &high, Some(&high)),
    ] {
        let result = quorum.swap_watermark(index, expected, new.clone()).await;
        assert_eq!(result.unwrap().as_ref(), held);
    }
    enclave.replicas[3].stop();
    enclave.replicas[2].wipe();
    quorum.probe_replicas().await;
    enclave.replicas[0].restart();
    let states = quorum.probe_replicas().await;
    for (state, expected) in states.into_iter().zip([low, high.clone(), high]) {
        assert_eq!(state.unwrap().watermarks, [expected]);
    }
}

#[tokio::test(start_paused = true)]
async fn two_replicas_swap_watermarks_after_missing_an_outcome() {
    let (enclave, quorum, round) = start_round().await;
    quorum.probe_replicas().await;
    enclave.replicas[2].stop();
    enclave.replicas[3].stop();
    let [first, second, ninth] = [1, 2, 9].map(|round| sign_watermark(RoundNumber(round), 1));
    let swap_watermark = |new: &Signed<Watermark>| quorum.swap_watermark(0, None, new.clone());
    swap_watermark(&first).await.unwrap();
    swap_watermark(&second).await.unwrap();
    swap_watermark(&ninth).await.unwrap_err();

    let fixture = &enclave.fixture;
    let abort = fixture.build_aborted_outcome(&round, Digest::default(), &MemberList::default());
    quorum.observe_outcome(&fixture.certify(abort));
    swap_watermark(&ninth).await.unwrap();
    let next_round = ROUND.next();
    let refusal = Refusal::RoundFinished { next_round };
    assert_eq!(swap_watermark(&first).await, Err(refusal.into()));
    let state = quorum.probe_replicas().await.swap_remove(0);
    assert_eq!(state.unwrap().watermarks, [second, ninth]);
}

#[tokio::test(start_paused = true)]
async fn superseded_process_holds_no_watermark_or_outcome_for_a_quorum() {
    let (enclave, quorum, round) = start_round().await;
    let abort = build_abort(&round, AbortReason::TooFewMembers, 0);
    let certificate = quorum.decide_outcome(&abort).await.unwrap();
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    assert!(connect_to(&enclave, &replicas).probe_replicas().await[0].is_ok());
    enclave.replicas[3].stop();

    let swap_watermark =
        |index| quorum.swap_watermark(index, None, sign_watermark(ROUND.next(), 1));
    swap_watermark(1).await.unwrap();
    assert_eq!(swap_watermark(0).await, Err(Refusal::Superseded.into()));
    enclave
        .connect()
        .relay_outcome(&certificate)
        .await
        .unwrap_err();
    enclave.connect().fetch_replica_states(3).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn replacement_inherits_the_watermarks_up_to_its_registration() {
    let (enclave, quorum, _) = start_round().await;
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    let [low, high] = [5, 9].map(|count| sign_watermark(ROUND, count));
    for (expected, new) in [(None, &low), (Some(low.statement), &high)] {
        connect_without(&enclave, &replicas, 3)
            .probe_replicas()
            .await;
        for index in 0..3 {
            quorum
                .swap_watermark(index, expected, new.clone())
                .await
                .unwrap();
        }
    }
    let mut states = connect_to(&enclave, &replicas).probe_replicas().await;
    assert_eq!(states.swap_remove(0).unwrap().watermarks, [high]);
}

#[tokio::test(start_paused = true)]
async fn reverted_replica_adopts_the_watermarks_of_the_peers_that_confirm_it() {
    let (enclave, quorum, _) = start_round().await;
    let [low, high] = [5, 9].map(|count| sign_watermark(ROUND, count));
    let mut snapshots = Vec::new();
    for (expected, new) in [(None, &low), (Some(low.statement), &high)] {
        for index in 0..3 {
            let swap = quorum.swap_watermark(index, expected, new.clone());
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

fn sign_watermark(round: RoundNumber, count: u32) -> Signed<Watermark> {
    let watermark = Watermark {
        task_digest: Digest::default(),
        round,
        members: MemberSet {
            count,
            ..MemberSet::default()
        },
        exclusion: onesum_quorum::Exclusion::None,
    };
    Signed::sign(watermark, &SigningKey::from_seed(&[1; 32]))
}
