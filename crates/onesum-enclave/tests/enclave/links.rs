//! Permits, and what a genesis or recovery erases and keeps.

use onesum_enclave::message::{Refusal, Reply, Request, Role};
use onesum_log::{RecoveryBase, Response};
use onesum_protocol::{Hashable, ROUNDS_PER_RECOVERY, RoundNumber};

use crate::common::*;
use crate::sealing::{holds_secret, read_ratchet_link};

/// Returns a file copy of every replica of `deployment`, after the owners have recovered it.
pub fn recover_copy(deployment: &Deployment, recovery_count: u32) -> Deployment {
    let mut copy = deployment.clone();
    copy.replicas = (deployment
        .replicas
        .iter()
        .map(|replica| replica.start_copy(9)))
    .collect();
    copy.begin_log(copy.to_recovery_base(&[]), recovery_count);
    copy
}

#[test]
fn recovered_copy_erases_nothing_at_the_original() {
    let copy = recover_copy(&FOUR, 1);
    let adoption = build_adoption(copy.state().certified());
    let proposal_digest = FOUR.to_recovery_base(&[]).to_proposal(1).digest();
    let expected = Refusal::RecoveryNotPermitted { proposal_digest };
    assert_eq!(expect_refusal(&FOUR.replicas[0], &adoption), expected);

    // The original signs the same proposal, and so uses up its permits.
    let mut original = FOUR.clone();
    original.replicas[1] = original.replicas[1].start_replacement(1);
    let request = original.prepare_link(original.to_recovery_base(&[]), 1);
    let certified = original.sign_link(&request);
    for replica in &original.replicas {
        let mut replica = replica.restart();
        assert_eq!(expect_refusal(&replica, &adoption), expected);
        replica.handle_request(&build_adoption(&certified));
        assert_eq!(replica.get_status().role, Role::Starting);
    }
}

#[test]
fn second_genesis_erases_nothing_and_is_refused_by_a_copied_state() {
    let base = RecoveryBase::for_new_task(&FOUR.replicas[0].platform().trust).unwrap();
    let mut second = FOUR.clone();
    second.replicas = (FOUR
        .replicas
        .iter()
        .map(|replica| replica.start_replacement(1)))
    .collect();
    let mut restored = second.clone();
    second.begin_log(base.clone(), 1);
    let refusal = expect_refusal(
        &FOUR.replicas[0],
        &build_adoption(second.state().certified()),
    );
    assert!(
        matches!(refusal, Refusal::RecoveryNotPermitted { .. }),
        "{refusal}"
    );

    restored.replicas[0] = FOUR.replicas[0].start_copy(1);
    let request = Box::new(restored.prepare_link(base, 0));
    let reply =
        restored.replicas[0].handle_request(&Request::Log(onesum_log::Request::SignLink(request)));
    assert!(
        matches!(
            reply,
            Reply::Log(Response(Err(onesum_log::Refusal::LaterState(_))))
        ),
        "{reply:?}"
    );
}

#[test]
fn owners_alone_get_no_offer_and_a_permit_is_used_once() {
    let (base, mut replica) = (FOUR.to_recovery_base(&[]), FOUR.replicas[0].clone());
    let proposal_digest = base.to_proposal(1).digest();
    let request = Request::OfferForLink {
        base: Box::new(base.clone()),
        recovery_count: 1,
    };
    replica.set_permit(Some(base.to_proposal(2).digest()));
    assert_eq!(
        replica.handle_request(&request),
        Reply::Log(Response(Err(onesum_log::Refusal::NotPermitted {
            proposal_digest
        })))
    );

    let mut deployment = FOUR.clone();
    let request = deployment.prepare_link(base, 1);
    assert_eq!(
        deployment.replicas[0].platform().evidence.permits.unused,
        Some(proposal_digest)
    );
    deployment.sign_link(&request);
    assert_eq!(
        deployment.replicas[0].platform().evidence.permits.unused,
        None
    );

    // A permit that comes after its link is erased too.
    let mut signer = deployment.replicas[0].restart();
    signer.handle_request(&Request::Log(onesum_log::Request::GetState));
    signer.set_permit(Some(proposal_digest));
    signer.handle_request(&Request::Log(onesum_log::Request::GetState));
    assert_eq!(signer.platform().evidence.permits.unused, None);
}

#[test]
fn recovery_replaces_the_ratchets_and_keeps_only_the_ledger_mark() {
    let mut deployment = RELEASED.clone();
    let (mark, link) = (sign_mark(1, 1), read_ratchet_link(&deployment.replicas[0]));
    for request in [
        build_mark_swap(FOUR.epoch(), None, &mark),
        build_swap(FOUR.epoch(), None, &sign_watermark(&FOUR, ROUND, 1)),
    ] {
        deployment.replicas[0].handle_request(&request);
    }
    deployment.replicas[1] = deployment.replicas[1].reboot();
    for index in [2, 3] {
        deployment.replicas[index] = deployment.replicas[index].start_replacement(1);
    }
    deployment.begin_log(deployment.to_recovery_base(&[]), 1);
    let next_round = RoundNumber(ROUNDS_PER_RECOVERY + 1);
    for replica in &deployment.replicas {
        let status = replica.get_status();
        let task = &status.tasks[&FOUR.task_id()];
        assert_eq!(
            (
                task.next_round,
                task.watermarks.len(),
                task.unconfirmed_start
            ),
            (next_round, 0, None)
        );
        assert_eq!(
            (
                status.needs_repair(),
                status.ledger_marks.values().next().cloned()
            ),
            (false, Some(mark.clone()))
        );
        let refusal = expect_refusal(replica, &build_key_request(&FOUR, ROUND));
        assert_eq!(refusal, Refusal::RoundFinished { next_round });
    }
    assert!(!holds_secret(&deployment.replicas[0], &link));
    deployment.abort_round();
}

#[test]
fn absent_replica_joins_once_it_is_permitted_also_if_a_roster_change_has_replaced_that_permit() {
    let mut deployment = FOUR.clone();
    let base = deployment.to_recovery_base(&[3]);
    deployment.begin_log(base.clone(), 1);
    let absent = deployment.replicas[3].clone();
    assert_eq!(absent.get_status(), FOUR.replicas[3].get_status());
    let empty = absent.start_replacement(1);
    let proposal_digest = base.to_proposal(1).digest();
    let adoption = build_adoption(deployment.state().certified());
    for mut replica in [absent, empty] {
        let refusal = expect_refusal(&replica, &adoption);
        assert_eq!(refusal, Refusal::RecoveryNotPermitted { proposal_digest });
        replica.set_permit(Some(proposal_digest));
        let mut displaced = replica.clone();
        displaced.set_permit(Some(onesum_protocol::Digest([1; 32])));
        assert!(is_accepted(&displaced.handle_request(&adoption)));
        let mut deployment = deployment.clone();
        deployment.join_replica(replica);
        deployment.catch_up_members();
        let joined = &deployment.replicas[3];
        assert_eq!(
            (
                joined.get_status().role,
                joined.platform().evidence.permits.unused
            ),
            (Role::Voter, None)
        );
    }
}

#[test]
fn restart_keeps_the_round_keys_and_two_installations_share_none() {
    let mut restarted = FOUR.clone();
    restarted.replicas = FOUR.replicas.iter().map(TestReplica::reboot).collect();
    assert_eq!(
        restarted.fetch_announcement(ROUND),
        FOUR.fetch_announcement(ROUND)
    );

    let mut second = FOUR.clone();
    second.replicas = (FOUR
        .replicas
        .iter()
        .map(|replica| replica.start_replacement(1)))
    .collect();
    second.begin_log(
        RecoveryBase::for_new_task(&FOUR.replicas[0].platform().trust).unwrap(),
        0,
    );
    let rounds = [
        FOUR.fetch_round(ROUND),
        FOUR.fetch_round(ROUND.next()),
        second.fetch_round(ROUND),
    ];
    let keys = rounds
        .iter()
        .flat_map(|round| round.round_keys().iter().flatten());
    assert_eq!(
        std::collections::BTreeSet::from_iter(keys.map(|key| key.to_bytes())).len(),
        12
    );
}
