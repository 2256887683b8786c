//! Swaps, joins and catch-up, against an aggregator that chooses, replays and alters statuses.

use onesum_enclave::message::{
    EpochId, LedgerMark, MAX_LEDGER_MARK_BYTES, Refusal, Reply, Request, Role, TaskStatus,
};
use onesum_log::{RecoveryBase, Response};
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Digest, GenesisTask, Hashable, Signed, TaskId};

use crate::common::*;

#[test]
fn outsider_only_reports_and_a_starting_member_takes_no_swap() {
    let (task_id, epoch) = (FOUR.task_id(), RELEASED.epoch());
    let swaps = [
        build_swap(epoch, None, &sign_watermark(&FOUR, ROUND, 1)),
        build_mark_swap(epoch, None, &sign_mark(1, 1)),
    ];
    let member = RELEASED.replicas[0].restart();
    for request in &swaps {
        assert_eq!(expect_refusal(&member, request), Refusal::NotCaughtUp);
    }
    let requests = [
        Request::DescribeRound {
            task_id,
            round: ROUND,
        },
        MEMBERS.build_append(0, 0..1),
        build_describe_release(&member, ROUND, RELEASE.members),
        build_key_request(&FOUR, ROUND),
    ];
    for outsider in [member.start_replacement(1), member.start_copy(1)] {
        assert_eq!(outsider.get_status().role, Role::Outsider);
        let catch_up = outsider.build_catch_up(&RELEASED.replicas[1..]);
        for request in swaps.iter().chain(&requests).chain([&catch_up]) {
            assert_eq!(expect_refusal(&outsider, request), Refusal::NotMember);
        }
    }
}

#[test]
fn swap_needs_the_held_value_and_a_described_round() {
    let (mut replica, epoch) = (FOUR.replicas[0].clone(), FOUR.epoch());
    let [first, second] = [1, 2].map(|member_count| sign_watermark(&FOUR, ROUND, member_count));
    for (expected, new, held) in [
        (Some(&first), &second, None),
        (None, &first, Some(&first)),
        (None, &second, Some(&first)),
        (Some(&first), &second, Some(&second)),
    ] {
        let reply = replica.handle_request(&build_swap(epoch, expected, new));
        assert_eq!(reply, Reply::Watermark(held.cloned()));
        assert_eq!(get_task(&replica.restart()).watermarks.first(), held);
    }
    let undescribed = sign_watermark(&FOUR, ROUND.advance_by(DESCRIPTOR_LOOKAHEAD), 1);
    let refusal = expect_refusal(&replica, &build_swap(epoch, None, &undescribed));
    assert_eq!(refusal, Refusal::Behind { next_round: ROUND });

    let [longest, too_long] = [0, 1].map(|excess| sign_mark(1, MAX_LEDGER_MARK_BYTES + excess));
    let refusal = expect_refusal(&replica, &build_mark_swap(epoch, None, &too_long));
    assert!(matches!(refusal, Refusal::Malformed(_)));
    for new in [&longest, &sign_mark(2, 1)] {
        let reply = replica.handle_request(&build_mark_swap(epoch, None, new));
        assert_eq!(reply, Reply::LedgerMark(Some(longest.clone())));
    }

    let mut deployment = FOUR.clone();
    deployment.replicas[0] = replica;
    deployment.abort_round();
    let status = deployment.replicas[0].restart().get_status();
    assert_eq!(status.tasks[&FOUR.task_id()].watermarks, []);
    assert_eq!(status.ledger_marks.values().next().cloned(), Some(longest));
}

/// Replicas 1 and 2 gave the new member their statuses, so it would never learn of this watermark.
#[test]
fn removed_process_gets_no_quorum_for_a_watermark_after_a_join() {
    let (mut deployment, old_epoch) = (FOUR.clone(), FOUR.epoch());
    let mut removed = deployment.join_replica(deployment.replicas[0].start_replacement(1));
    deployment.catch_up_members();
    let (watermark, new_epoch) = (sign_watermark(&FOUR, ROUND, 1), deployment.epoch());
    let build_swaps = |epoch| {
        [
            build_swap(epoch, None, &watermark),
            build_mark_swap(epoch, None, &sign_mark(1, 1)),
        ]
    };
    for (old_swap, new_swap) in build_swaps(old_epoch).iter().zip(&build_swaps(new_epoch)) {
        assert!(is_accepted(&removed.handle_request(old_swap)));
        assert_eq!(
            expect_refusal(&deployment.replicas[1], old_swap),
            Refusal::OtherEpoch(new_epoch)
        );
        assert_eq!(
            expect_refusal(&removed, new_swap),
            Refusal::OtherEpoch(old_epoch)
        );
    }
    let other_link = EpochId {
        link_digest: Digest::default(),
        ..old_epoch
    };
    let refusal = expect_refusal(&removed, &build_swap(other_link, None, &watermark));
    assert_eq!(refusal, Refusal::OtherEpoch(old_epoch));
}

#[test]
fn statuses_must_be_fresh_authentic_and_from_enough_other_admitted_members_of_the_epoch() {
    let mut deployment = FOUR.clone();
    let replaced = deployment.join_replica(deployment.replicas[3].start_replacement(1));
    let replica = deployment.replicas[0].restart();
    let boot_nonce = replica.fetch_status(Digest::default()).boot_nonce;
    let fetch_signed = |peer: &TestReplica| peer.fetch_status(boot_nonce).status;
    let [own, first, second, joined] =
        [0, 1, 2, 3].map(|index| fetch_signed(&deployment.replicas[index]));
    let mut altered = joined.clone();
    altered.statement.is_admitted = true;
    let mut outdated = replaced.get_status();
    (outdated.challenge, outdated.position) = (boot_nonce, first.statement.position);
    let build_request = |statuses| Request::CatchUp {
        statuses,
        receipt_keys: Vec::new(),
    };
    for invalid in [
        None,
        Some(own),
        Some(first.clone()),
        Some(joined),
        Some(altered),
        Some(
            deployment.replicas[2]
                .fetch_status(Digest::default())
                .status,
        ),
        Some(fetch_signed(&FOUR.replicas[2])),
        Some(Signed::sign(
            outdated,
            &crate::sealing::read_ballot_key(&replaced),
        )),
        Some(Signed::sign(
            second.statement.clone(),
            &FOUR.fixture.voting_keys[2],
        )),
    ] {
        let request = build_request([first.clone()].into_iter().chain(invalid).collect());
        assert_eq!(expect_refusal(&replica, &request), Refusal::InvalidStatus);
    }
    assert_eq!(
        send_request(&replica, &build_request(vec![first, second])),
        Reply::Role(Role::Voter)
    );

    let replica = SIX.replicas[0].restart();
    let catch_up = |peer_count| {
        send_request(
            &replica,
            &replica.build_catch_up(&SIX.replicas[1..][..peer_count]),
        )
    };
    assert_eq!(
        [2, 3].map(catch_up),
        [
            Reply::Refused(Refusal::InvalidStatus),
            Reply::Role(Role::Voter)
        ]
    );
}

#[test]
fn joined_or_reverted_replica_takes_the_highest_values_and_any_other_keeps_its_own() {
    let mut deployment = FOUR.clone();
    for (replica, count) in deployment.replicas.iter_mut().zip([1, 3, 2]) {
        replica.handle_request(&build_swap(
            FOUR.epoch(),
            None,
            &sign_watermark(&FOUR, ROUND, count),
        ));
        replica.handle_request(&build_mark_swap(
            FOUR.epoch(),
            None,
            &sign_mark(count.into(), 1),
        ));
    }
    let read_after_catch_up = |mut replica: TestReplica, peers: &[TestReplica]| {
        replica.handle_request(&replica.build_catch_up(peers));
        let status = replica.restart().get_status();
        let watermark = &status.tasks[&FOUR.task_id()].watermarks[0];
        (
            watermark.statement.members.count,
            status
                .ledger_marks
                .values()
                .next()
                .cloned()
                .unwrap()
                .statement
                .sequence,
        )
    };
    let (own, peers) = (&deployment.replicas[0], &deployment.replicas[1..3]);
    assert_eq!(read_after_catch_up(own.restart(), peers), (1, 1));
    assert_eq!(read_after_catch_up(own.reboot(), peers), (3, 3));
    assert_eq!(
        read_after_catch_up(deployment.replicas[3].restart(), peers),
        (3, 3)
    );
    deployment.join_replica(own.start_replacement(1));
    assert_eq!(
        read_after_catch_up(deployment.replicas[0].clone(), &deployment.replicas[1..3]),
        (3, 3)
    );
}

#[test]
fn catch_up_prefers_a_later_generation_to_more_members() {
    let mut later = sign_watermark(&FOUR, ROUND, 2).statement;
    later.generation = 1;
    let later = Signed::sign(later, &FOUR.fixture.receipt_key);
    let mut peers = [1, 2].map(|index| FOUR.replicas[index].clone());
    for (peer, watermark) in (peers.iter_mut()).zip([&later, &sign_watermark(&FOUR, ROUND, 3)]) {
        peer.handle_request(&build_swap(FOUR.epoch(), None, watermark));
    }
    let mut replica = FOUR.replicas[0].restart();
    replica.handle_request(&replica.build_catch_up(&peers));
    assert_eq!(get_task(&replica.restart()).watermarks, [later]);
}

#[test]
fn watermark_of_generation_zero_has_only_the_encoding_of_earlier_releases() {
    let first = sign_watermark(&FOUR, ROUND, 2).statement;
    let prefix = borsh::to_vec(&(first.task_id, first.round, first.members)).unwrap();
    let encode = |suffix: &[u8]| [&prefix, suffix].concat();
    let mut later = first;
    later.generation = 5;
    for (watermark, suffix) in [(first, &[0][..]), (later, &[3, 5, 0, 0, 0, 0, 0, 0, 0, 0])] {
        assert_eq!(borsh::to_vec(&watermark).unwrap(), encode(suffix));
        assert_eq!(borsh::from_slice(&encode(suffix)).ok(), Some(watermark));
    }
    let explicit_zero = encode(&[3, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    assert_ne!(borsh::from_slice(&explicit_zero).ok(), Some(first));
}

#[test]
fn catch_up_adopts_no_forged_value_and_no_watermark_of_another_task() {
    let (watermark, mark) = (sign_watermark(&FOUR, ROUND, 3), sign_mark(3, 1));
    let false_key = &FOUR.fixture.voting_keys[2];
    let forged_watermark = Signed::sign(sign_watermark(&FOUR, ROUND, 9).statement, false_key);
    let forged_mark = Signed::sign(sign_mark(9, 1).statement, false_key);
    let mut peers = [1, 2].map(|index| FOUR.replicas[index].clone());
    for (peer, (watermark, mark)) in
        (peers.iter_mut()).zip([(&watermark, &mark), (&forged_watermark, &forged_mark)])
    {
        peer.handle_request(&build_swap(FOUR.epoch(), None, watermark));
        peer.handle_request(&build_mark_swap(FOUR.epoch(), None, mark));
    }
    for mut replica in [FOUR.replicas[0].restart(), FOUR.replicas[0].reboot()] {
        let mut request = replica.build_catch_up(&peers);
        let Request::CatchUp { statuses, .. } = &mut request else {
            unreachable!()
        };
        let mut status = statuses.pop().unwrap().statement;
        let mut foreign = sign_watermark(&FOUR, ROUND, 8).statement;
        foreign.task_id = TaskId(Digest([1; 32]));
        let task = status.tasks.get_mut(&FOUR.task_id()).unwrap();
        (task.watermarks).push(Signed::sign(foreign, &FOUR.fixture.receipt_key));
        statuses.push(Signed::sign(
            status,
            &crate::sealing::read_ballot_key(&peers[1]),
        ));
        assert_eq!(replica.handle_request(&request), Reply::Role(Role::Voter));
        assert_eq!(
            get_task(&replica).watermarks,
            std::slice::from_ref(&watermark)
        );
        assert_eq!(replica.get_status().ledger_marks[&FOUR.task_id()], mark);
    }
}

#[test]
fn watermark_swap_must_name_the_held_ledger_mark() {
    let mut replica = FOUR.replicas[0].clone();
    let (earlier, held) = (sign_mark(1, 1), sign_mark(2, 1));
    replica.handle_request(&build_mark_swap(FOUR.epoch(), None, &held));
    let new = sign_watermark(&FOUR, ROUND, 1);
    let build_request = |mark: Option<&Signed<LedgerMark>>| Request::SwapWatermark {
        epoch: FOUR.epoch(),
        mark_digest: mark.map(|mark| mark.statement.digest()),
        expected: None,
        new: new.clone(),
    };
    for mark in [None, Some(&earlier)] {
        let refusal = expect_refusal(&replica, &build_request(mark));
        assert_eq!(refusal, Refusal::OtherLedgerMark(Box::new(held.clone())));
    }
    let reply = replica.handle_request(&build_request(Some(&held)));
    assert_eq!(reply, Reply::Watermark(Some(new.clone())));
}

#[test]
fn only_confirmed_peers_that_are_not_ahead_confirm_a_rebooted_replica() {
    let rebooted = FOUR.replicas[0].reboot();
    let mut ahead = FOUR.clone();
    ahead.abort_round();
    for (peer, is_confirmed) in [
        (FOUR.replicas[2].restart(), true),
        (FOUR.replicas[2].reboot(), false),
        (ahead.replicas[2].clone(), false),
    ] {
        let mut replica = rebooted.clone();
        let reply = replica.handle_request(&replica.build_catch_up([&FOUR.replicas[1], &peer]));
        assert_eq!(reply, Reply::Role(Role::Voter));
        assert_eq!(
            get_task(&replica.restart()).unconfirmed_start.is_none(),
            is_confirmed
        );
    }
}

/// Another task's devices may hold the only evidence that the disk was reverted.
#[test]
fn devices_confirm_only_their_own_task_and_start() {
    let mut deployment = Deployment::install(4, |_| {});
    let mut base = RecoveryBase::for_new_task(&deployment.fixture.trust).unwrap();
    if let RecoveryBase::Genesis { genesis, .. } = &mut base {
        genesis.tasks.push(GenesisTask {
            spec_digest: Digest([1; 32]),
            ..genesis.tasks[0]
        });
    }
    deployment.begin_log(base, 0);
    let (mut replica, task_id) = (deployment.replicas[0].reboot(), deployment.task_id());
    let start = replica.get_status().tasks[&task_id]
        .unconfirmed_start
        .unwrap();
    let mut list_unconfirmed_after = |unconfirmed_start| -> Vec<TaskId> {
        replica.handle_request(&Request::ConfirmState {
            task_id,
            unconfirmed_start,
        });
        let tasks = replica.restart().get_status().tasks.into_iter();
        tasks
            .filter_map(|(task_id, task)| task.unconfirmed_start.map(|_| task_id))
            .collect()
    };
    assert_eq!(list_unconfirmed_after(Digest::default()).len(), 2);
    let [other_id] = list_unconfirmed_after(start)[..] else {
        panic!("expected one unconfirmed task");
    };
    assert_ne!(other_id, task_id);
    let request = Request::DescribeRound {
        task_id: other_id,
        round: ROUND,
    };
    assert_eq!(expect_refusal(&replica, &request), Refusal::UnknownSpec);
}

#[test]
fn joined_replica_needs_repair_until_its_own_key_is_confirmed() {
    let mut deployment = FOUR.clone();
    let replaced = deployment.join_replica(deployment.replicas[0].start_replacement(1));
    let joined = &mut deployment.replicas[0];
    assert!(!replaced.get_status().needs_repair() && get_task(joined).unconfirmed_start.is_some());
    let get_key = |replica: &TestReplica| {
        replica
            .fetch_status(Digest::default())
            .attestation
            .statement
            .ballot_key
    };
    for (ballot_key, needs_repair) in [(get_key(&replaced), true), (get_key(joined), false)] {
        joined.handle_request(&Request::ConfirmRepair {
            task_id: FOUR.task_id(),
            ballot_key,
        });
        assert_eq!(joined.restart().get_status().needs_repair(), needs_repair);
    }
}

#[test]
fn replaced_voter_erases_its_ratchet_and_never_displaces_its_successor() {
    let mut deployment = FOUR.clone();
    let mut replaced = deployment.join_replica(deployment.replicas[0].start_replacement(1));
    let (stopped, link) = (
        replaced.restart(),
        crate::sealing::read_ratchet_link(&replaced),
    );
    let adoption = build_adoption(deployment.state().certified());
    replaced.handle_request(&adoption);
    let mut later = deployment.clone();
    later.abort_round();
    let mut still_replaced = replaced.clone();
    still_replaced.handle_request(&build_adoption(later.state().certified()));
    assert_eq!(still_replaced.get_status().role, Role::Replaced);
    assert!(!crate::sealing::holds_secret(&replaced, &link));
    let target_digest = deployment.state().digest();
    assert_eq!(
        replaced.handle_request(&Request::Log(onesum_log::Request::OfferKey {
            target_digest
        })),
        Reply::Log(Response(Err(onesum_log::Refusal::KeyReplaced)))
    );

    // A later start takes over, whether or not the disk already shows the replacement.
    for mut replica in [replaced.restart(), stopped] {
        let mut deployment = deployment.clone();
        replica.handle_request(&adoption);
        deployment.join_replica(replica);
        deployment.catch_up_members();
        assert_eq!(deployment.replicas[0].get_status().role, Role::Voter);
        assert_ne!(
            deployment.fetch_round(ROUND).round_keys()[0],
            FOUR.fetch_round(ROUND).round_keys()[0]
        );
    }
}

#[test]
fn two_starting_processes_displace_each_other_a_bounded_number_of_times() {
    let mut deployment = FOUR.clone();
    let mut waiting = deployment.replicas[0].start_replacement(1);
    deployment.replicas[0] = deployment.replicas[0].restart();
    for _ in 0..3 {
        waiting = deployment.join_replica(waiting);
    }
    waiting.handle_request(&build_adoption(deployment.state().certified()));
    assert_eq!(waiting.get_status().role, Role::Replaced);
}

#[test]
fn ballot_key_is_durable_before_it_is_offered_and_a_copy_stays_until_then() {
    let mut replica = FOUR.replicas[0].start_copy(1);
    let copy = replica.platform().stored_state.clone();
    replica.handle_request(&build_adoption(RELEASED.state().certified()));
    assert!(replica.platform().stored_state == copy);
    replica.set_disk_full(true);
    let target_digest = RELEASED.state().digest();
    let reply = replica.handle_request(&Request::Log(onesum_log::Request::OfferKey {
        target_digest,
    }));
    assert!(matches!(reply, Reply::Refused(Refusal::StorageFailed(_))));
    replica.set_disk_full(false);
    let offered_key = RELEASED
        .fetch_offer(&mut replica)
        .statement
        .attestation
        .ballot_key;
    assert_eq!(
        crate::sealing::read_ballot_key(&replica).public_key(),
        offered_key
    );
    assert_ne!(RELEASED.state().state().ballot_keys[0], Some(offered_key));
}

fn get_task(replica: &TestReplica) -> TaskStatus {
    replica.get_status().tasks.remove(&FOUR.task_id()).unwrap()
}
