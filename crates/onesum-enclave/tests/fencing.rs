//! Registration of incarnations, against an aggregator that withholds, replays and invents claims.

mod common;

use common::*;
use onesum_enclave::Replica;
use onesum_enclave::message::{Ack, Refusal, Request, Role};
use onesum_protocol::Signed;

#[test]
fn replacement_on_another_host_votes_only_after_all_three_peers_registered_it() {
    let [mut old, mut first, mut second, mut third] = start_voters();
    let vote = build_vote(build_abort_value(0), 0);
    let mut new = start_on_host(0, 1, 1, None);
    for boot_count in [2, 3] {
        assert_eq!(
            join_peers(&mut new, [&mut first, &mut second]),
            Role::Learner
        );
        exchange_statuses(&mut new, &mut [&mut first, &mut second, &mut third]);
        exchange_statuses(&mut new, &mut [&mut first, &mut second]);
        assert_eq!(expect_refusal(&new, &vote), Refusal::NotRegistered);
        // Neither its state nor its host makes the next start a mere restart.
        new = start_on_host(0, boot_count, 1, new.durable_state().cloned());
    }
    join_peers(&mut new, [&mut first, &mut second, &mut third]);
    let acks = [&mut old, &mut third, &mut new].map(|replica| expect_ack(replica, &vote));
    assert!(!Ack::are_consistent(&acks[..2]) && Ack::are_consistent(&acks[1..]));
}

#[test]
fn superseded_process_stops_and_never_displaces_its_successor() {
    let [mut old, mut first, mut second, _] = start_voters();
    let mut clone = start_replica(0, 1, old.durable_state().cloned());
    join_peers(&mut clone, [&mut first, &mut second]);
    join_peers(&mut old, [&mut first, &mut second]);
    assert_eq!(
        expect_refusal(&old, &Request::DescribeRound(ROUND)),
        Refusal::Superseded
    );
    assert_quorum([&mut clone, &mut first, &mut second]);

    let mut restarted = start_replica(0, 2, old.durable_state().cloned());
    join_peers(&mut restarted, [&mut first, &mut second]);
    assert_quorum([&mut restarted, &mut first, &mut second]);
}

#[test]
fn withheld_or_invented_claims_do_not_fence_a_live_replica() {
    for host in [0, 1] {
        let [_, mut first, mut second, mut third] = start_voters();
        let (mut claims, mut disk) = (Vec::new(), None);
        for boot_count in 1..5 {
            let mut dead = start_on_host(0, boot_count, host, disk);
            let Role::Candidate(claim) =
                exchange_statuses(&mut dead, &mut [&mut first, &mut second, &mut third])
            else {
                panic!("expected a claim");
            };
            claims.push(*claim);
            disk = dead.durable_state().cloned();
        }
        let mut live = start_on_host(0, 5, host, None);
        join_peers(&mut live, [&mut first, &mut second, &mut third]);

        let mut invented = claims[0].clone();
        invented.statement.incarnation.generation = u64::MAX;
        let signed_by_peer = Signed::sign(invented.statement, &FIXTURE.voting_keys[2]);
        for claim in [invented, signed_by_peer] {
            assert_eq!(
                expect_refusal(&first, &Request::Register(claim)),
                Refusal::InvalidRegistration
            );
        }
        for request in claims.into_iter().map(Request::Register) {
            live.handle_request(&request);
            first.handle_request(&request);
        }
        assert_quorum([&mut live, &mut first, &mut second]);
    }
}

#[test]
fn start_outbids_a_dead_process_that_claimed_the_same_incarnation() {
    let [_, mut first, mut second, mut third] = start_voters();
    let [mut dead, mut live] = [1, 2].map(|boot_count| start_replica(0, boot_count, None));
    exchange_statuses(&mut live, &mut [&mut first, &mut second]);
    join_peers(&mut dead, [&mut second, &mut third]);
    let role = exchange_statuses(&mut live, &mut [&mut first, &mut second]);
    assert!(matches!(role, Role::Candidate(_)));
    exchange_statuses(&mut live, &mut [&mut first, &mut second]);
    assert_quorum([&mut live, &mut second, &mut third]);
}

#[test]
fn wiped_replica_is_no_source_until_it_has_become_a_voter() {
    let [_, _, mut second, mut third] = start_voters();
    let [mut wiped, mut other] = [0, 1].map(|index| start_replica(index, 1, None));
    exchange_statuses(&mut wiped, &mut [&mut second, &mut third]);
    assert_eq!(
        join_peers(&mut other, [&mut wiped, &mut third]),
        Role::Learner
    );
    exchange_statuses(&mut wiped, &mut [&mut second, &mut third]);
    assert_eq!(
        join_peers(&mut other, [&mut wiped, &mut third]),
        Role::Voter
    );
}

#[test]
fn concurrent_replacements_do_not_admit_each_other() {
    // Otherwise neither old process would learn of a replacement. They could then admit a wiped third
    // replica, and form a second quorum with it.
    let [_, _, mut second, mut third] = start_voters();
    let [mut new, mut other] = [0, 1].map(|index| start_on_host(index, 1, 1, None));
    exchange_statuses(&mut other, &mut [&mut second, &mut third]);
    let roles = [
        join_peers(&mut new, [&mut second, &mut third, &mut other]),
        join_peers(&mut other, [&mut second, &mut third, &mut new]),
    ];
    assert_eq!(roles, [Role::Learner, Role::Learner]);
}

#[test]
fn replacement_that_loses_its_disk_on_its_own_host_needs_two_peers() {
    let [_, mut first, mut second, mut third] = start_voters();
    let [mut new, mut wiped] = [1, 2].map(|boot_count| start_on_host(0, boot_count, 1, None));
    join_peers(&mut new, [&mut first, &mut second, &mut third]);
    join_peers(&mut wiped, [&mut first, &mut second]);
    assert_quorum([&mut wiped, &mut first, &mut second]);
}

#[track_caller]
fn assert_quorum(replicas: [&mut Replica; 3]) {
    let vote = build_vote(build_abort_value(0), 0);
    assert!(Ack::are_consistent(
        &replicas.map(|replica| expect_ack(replica, &vote))
    ));
}
