//! Votes in version 1 states, which may already be part of a certificate.

use std::io;

use borsh::BorshSerialize;
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use onesum_enclave::Secret;
use onesum_protocol::AbortReason::{StorageLost, TooFewMembers};
use onesum_protocol::{Digest, Hashable, Outcome, Release, Round, Version};
use onesum_quorum::testing::{DiskSnapshot, TestReplicas, build_entries, share_members};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn outcome_with_two_version_1_votes_is_completed_without_entries() {
    for (vote_count, is_binding) in [(1, false), (2, true), (3, true)] {
        let (enclave, round, published) = start_upgraded(vote_count).await;
        let abort = build_abort(&round, StorageLost, 0);
        let expected = if is_binding { published } else { abort };
        assert_eq!(decide_outcome(&enclave.connect(), &abort).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn version_1_decisions_survive_a_wipe_of_each_replica_in_turn() {
    let (enclave, round, published) = start_upgraded(3).await;
    let quorum = enclave.connect();
    quorum.probe_replicas().await;
    for (wiped_index, absent_index) in [(0, 2), (1, 2), (2, 1)] {
        enclave.replicas[wiped_index].wipe();
        let quorum = connect_without(&enclave, &enclave.replicas, absent_index);
        assert!(quorum.probe_replicas().await[wiped_index].is_ok());
    }
    let other_set = share_members(&build_entries(&enclave.fixture, &round, 1..1_001));
    assert_other_release(
        quorum
            .release_key(&round, &other_set, Digest::default())
            .await,
    );
    assert_other_release(
        quorum
            .decide_outcome(&build_abort(&round, TooFewMembers, 0))
            .await,
    );
    assert_eq!(decide_outcome(&quorum, &published).await, published);
}

#[tokio::test(start_paused = true)]
async fn open_version_1_round_is_finalized_and_followed_by_version_2() {
    let (enclave, _, published) = start_upgraded(0).await;
    let (quorum, mut previous_digest) = (enclave.connect(), Digest::default());
    for (number, version) in [(ROUND, Version::V1), (ROUND.next(), Version::V2)] {
        let round = fetch_round(&enclave, &quorum, number).await;
        let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
        let certificate = finalize_round(&quorum, &round, &members, previous_digest).await;
        let outcome = *certificate.verify(round.task()).unwrap();
        assert_eq!(
            (outcome.version, outcome == published),
            (version, number == ROUND)
        );
        previous_digest = outcome.digest();
    }
}

fn start_migrated_task() -> TestReplicas {
    TestReplicas::with_parameters(|parameters| parameters.first_round = ROUND.next())
}

/// Starts replicas 0 to 2 from version 1 states that hold a release. The first `vote_count` have
/// also voted for the returned outcome, which publishes it.
async fn start_upgraded(vote_count: usize) -> (TestReplicas, Round, Outcome) {
    let (enclave, quorum, round) = start_round_on(start_migrated_task()).await;
    let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
    let published = finalize_round(&quorum, &round, &members, Digest::default())
        .await
        .statement;
    let enclave = start_migrated_task();
    for index in 0..3 {
        let outcome = (index < vote_count).then_some(published);
        let state = seal_version_1(&enclave, index, published.to_release().unwrap(), outcome);
        enclave.replicas[index].roll_back(&DiskSnapshot(Some(state)));
    }
    (enclave, round, published)
}

/// Follows `docs/enclave.md`, with the root secrets and the ratchet of [`TestReplicas`].
fn seal_version_1(
    enclave: &TestReplicas,
    index: usize,
    release: Release,
    outcome: Option<Outcome>,
) -> Vec<u8> {
    let (fixture, last_outcome) = (&enclave.fixture, None::<()>);
    let releases = vec![Unversioned(fixture.certify(release))];
    let state = (
        ROUND,
        [0xff_u8; 32],
        last_outcome,
        Some(Unversioned(release)),
        releases,
        outcome.map(Unversioned),
    );
    let key = Secret::from_bytes([index as u8; 32]).derive_secret(
        "onesum v1 sealing key",
        &fixture.trust.task.for_round(ROUND).digest().0,
    );
    let (header, nonce) = (*b"1SSS\x01", [0_u8; 24]);
    let payload = Payload {
        msg: &borsh::to_vec(&state).unwrap(),
        aad: &header,
    };
    let ciphertext = XChaCha20Poly1305::new(key.as_bytes().into()).encrypt(&nonce.into(), payload);
    borsh::to_vec(&(header, nonce, ciphertext.unwrap())).unwrap()
}

/// Encodes a value without its leading version byte.
struct Unversioned<T>(T);

impl<T: BorshSerialize> BorshSerialize for Unversioned<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&borsh::to_vec(&self.0)?[1..])
    }
}
