//! Replicas that lose their ballot keys, or are replaced while their old processes still run.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{Reply, Request};
use onesum_log as log;
use onesum_protocol::{AbortReason, Digest, Hashable};
use onesum_quorum::ReplicaError;
use onesum_quorum::testing::TestReplica;
use tokio::time::{Instant, sleep};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn three_replacements_before_or_after_the_release_allow_one_set() {
    let start_copy = |replica: &TestReplica| {
        let copy = replica.start_clone();
        copy.restart_from_copy();
        copy
    };
    for start_process in [TestReplica::start_replacement, start_copy] {
        for is_released_first in [true, false] {
            let (enclave, _, round) = start_round().await;
            let old_set = Cohort::new(&enclave, &round, 0..1_056);
            let new_set = old_set.select_batches(1..33);
            let old_quorum = connect_without(&enclave, &enclave.replicas, 3);
            let new_processes = [0, 1, 2].map(|index| start_process(&enclave.replicas[index]));
            if is_released_first {
                old_set.release_sums(&old_quorum).await.unwrap();
            }
            let mut replicas = enclave.replicas.clone();
            for (index, process) in new_processes.into_iter().enumerate() {
                replicas[index] = process;
                let quorum = connect_to(&enclave, &replicas);
                assert!(quorum.probe_replicas().await[index].is_ok());
                new_set.feed_until_idle(&quorum).await;
            }

            expect_failures(old_set.release_sums(&old_quorum).await);
            let result = new_set
                .release_sums(&connect_without(&enclave, &replicas, 3))
                .await;
            match is_released_first {
                true => assert_other_release(result),
                false => assert_eq!(result.unwrap().release.members.count, 1_024),
            }
            assert_eq!(
                old_quorum.probe_replicas().await[0],
                Err(ReplicaError::Replaced)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_is_listed_twice_counts_once() {
    let (enclave, quorum, round) = start_round().await;
    abort_round(&quorum, &round).await;
    let mut replicas = enclave.replicas.clone();
    replicas[2] = replicas[1].clone();
    let misconfigured = connect_without(&enclave, &replicas, 3);
    let error = misconfigured
        .relay_outcome(&quorum.get_last_outcome().unwrap())
        .await
        .unwrap_err();
    assert!(error.to_string().contains("each replica once"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn two_replacements_form_no_second_quorum_across_a_partition() {
    let (enclave, _, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    for (replaced_index, absent_index) in [(0, 3), (1, 2)] {
        let mut replicas = enclave.replicas.clone();
        replicas[replaced_index] = replicas[replaced_index].start_replacement();
        let quorum = connect_without(&enclave, &replicas, absent_index);
        assert_eq!(
            quorum.probe_replicas().await[replaced_index],
            Err(ReplicaError::NotMember)
        );
        expect_failures(cohort.release_sums(&quorum).await);
    }
}

#[tokio::test(start_paused = true)]
async fn two_lost_disks_of_four_halt_the_log() {
    let (enclave, quorum, round) = start_round().await;
    (enclave.replicas[..2].iter()).for_each(|replica| replica.wipe());
    for _ in 0..2 {
        let states = quorum.probe_replicas().await;
        assert_eq!(states[..2], [const { Err(ReplicaError::NotMember) }; 2]);
    }
    assert_eq!(quorum.get_epoch(), Some(0));
    let expected = [0, 1].map(|index| (index, ReplicaError::NotMember));
    assert_eq!(
        expect_failures(quorum.fetch_announcement(ROUND).await),
        expected
    );
    let abort = build_abort(&round, AbortReason::TooFewMembers, 0);
    assert_eq!(
        expect_failures(quorum.decide_outcome(&abort).await),
        expected
    );
}

#[tokio::test(start_paused = true)]
async fn replacement_that_cannot_join_does_not_displace_the_original() {
    let (enclave, quorum, round) = start_round().await;
    enclave.replicas[3].stop();
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    let states = connect_to(&enclave, &replicas).probe_replicas().await;
    assert_eq!(states[0], Err(ReplicaError::NotMember));

    enclave.replicas[0].restart();
    abort_round(&quorum, &round).await;
}

#[tokio::test(start_paused = true)]
async fn original_at_the_same_address_does_not_vote_for_its_replacement() {
    let (enclave, quorum, round) = start_round().await;
    enclave.replicas[3].stop();
    let (mut links, replacement) = (enclave.to_links(), enclave.replicas[0].start_replacement());
    links[0] = build_link(Arc::clone(&links[0]), move |request, reply| {
        let other_reply = replacement.handle_request(request);
        if let Request::GetStatus { .. } | Request::Log(log::Request::OfferKey { .. }) = request {
            *reply = other_reply;
        }
    });
    let states = connect_links(&enclave, links).probe_replicas().await;
    assert_eq!(states[0], Err(ReplicaError::NotMember));
    abort_round(&quorum, &round).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_return_to_their_former_hosts_form_no_quorum() {
    let (enclave, _, round) = start_round().await;
    let mut replicas = enclave.replicas.clone();
    for index in 0..4 {
        replicas[index].stop();
        replicas[index] = replicas[index].start_replacement();
        assert_all_vote(&connect_to(&enclave, &replicas)).await;
    }
    abort_round(&connect_to(&enclave, &replicas), &round).await;

    for start_process in [TestReplica::restart, TestReplica::reboot] {
        (enclave.replicas.iter()).for_each(|replica| start_process(replica));
        let quorum = enclave.connect();
        quorum.probe_replicas().await;
        let states = quorum.probe_replicas().await;
        assert!(states.iter().flatten().count() < 3, "{states:?}");
        let abort = build_abort(&round, AbortReason::StorageLost, 0);
        expect_failures(quorum.decide_outcome(&abort).await);
    }
}

#[tokio::test(start_paused = true)]
async fn one_replica_can_return_to_its_former_host() {
    let (enclave, quorum, _) = start_round().await;
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    assert_all_vote(&connect_to(&enclave, &replicas)).await;
    quorum.probe_replicas().await;
    assert_eq!(
        quorum.probe_replicas().await[0],
        Err(ReplicaError::Replaced)
    );
    enclave.replicas[0].restart();
    assert_all_vote(&quorum).await;
    assert_eq!(quorum.get_epoch(), Some(2));
}

#[tokio::test(start_paused = true)]
async fn aggregators_that_probe_at_once_decide_one_join() {
    for seed in 0..20 {
        let (enclave, _, _) = start_round().await;
        enclave.replicas[1].wipe();
        let probe_replicas = async |client_index| {
            let links = (0..).zip(enclave.to_links());
            let links = links.map(|(index, link)| jitter_link(link, [seed, client_index, index]));
            let states = connect_links(&enclave, links).probe_replicas().await;
            Vec::from_iter(
                states
                    .into_iter()
                    .map(|state| state.map(|state| state.epoch)),
            )
        };
        for epochs in join_all((0..4).map(probe_replicas)).await {
            assert_eq!(epochs, [const { Ok(1) }; 4], "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_keeps_offering_keys_gets_few_joins_and_starves_no_round() {
    let (enclave, _, _) = start_round().await;
    let (quorums, start) = ([(); 3].map(|()| enclave.connect()), Instant::now());
    let probe_replicas = async || {
        for quorum in &quorums {
            enclave.replicas[0].wipe();
            quorum.probe_replicas().await;
        }
    };
    join_all(quorums.iter().map(|quorum| quorum.probe_replicas())).await;
    for offset in 0..20 {
        probe_replicas().await;
        abort_round(
            &quorums[0],
            &fetch_round(&quorums[0], ROUND.advance_by(offset)).await,
        )
        .await;
        sleep(Duration::from_secs(3)).await;
    }
    assert_eq!(start.elapsed().as_secs(), 60);
    // Four at once, and one for each 15 s.
    assert_eq!(quorums[0].get_epoch(), Some(7));

    // The limit is of one index.
    sleep(Duration::from_secs(15)).await;
    assert_all_vote(&quorums[0]).await;
    enclave.replicas[1].wipe();
    assert_all_vote(&quorums[0]).await;
}

#[tokio::test(start_paused = true)]
async fn invalid_offer_is_reported_and_not_proposed() {
    let (enclave, _, _) = start_round().await;
    enclave.replicas[0].wipe();
    let votes = RequestCounter::new(|request| {
        matches!(request, Request::Log(log::Request::CastVote { .. }))
    });
    let mut links = votes.wrap_links(&enclave);
    links[0] = build_link(Arc::clone(&links[0]), |_, reply| {
        if let Reply::Log(log::Response(Ok(log::Reply::Offer(offer)))) = reply {
            offer.statement.target_digest = Digest::default();
        }
    });
    let quorum = connect_links(&enclave, links);
    let error = quorum.probe_replicas().await.swap_remove(0).unwrap_err();
    assert!(
        error.to_string().contains("the offer of index 0"),
        "{error}"
    );
    assert_eq!(votes.take_count(), 0);
    assert_eq!(
        quorum.get_state().unwrap().digest(),
        enclave.replicas[1].read_state().unwrap().state.digest()
    );
}
