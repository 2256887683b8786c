//! Sealed states, and those of earlier releases.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use onesum_enclave::message::{Refusal, Reply, Request, Role};
use onesum_enclave::testing::{MemoryPlatform, derive_root};
use onesum_enclave::{
    EarlierState, Enclave, Platform, Secret, StartError, StartReport, StateSummary, StoredState,
    UnsealError,
};
use onesum_log::RecoveryBase;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Certificate, Digest, Hashable, Outcome, RoundNumber, SigningKey, TaskParameters, legacy, v1,
};

use crate::common::*;

/// Sealed by the first release. Deployed disks hold this format, so never regenerate it.
const SEALED_V1: &str = include_str!("../fixtures/sealed-v1.hex");

/// The next round of [`SEALED_V1`], in which it has voted.
const OPEN_ROUND: RoundNumber = RoundNumber(2);

const SEALING_KEY_CONTEXT: &str = "onesum v3 sealing key";

#[test]
fn version_1_state_shows_its_last_outcome_and_its_vote() {
    let fixture = migrate_fixture(|_| {});
    for (has_votes, first_unused_round) in [(false, OPEN_ROUND), (true, OPEN_ROUND.next())] {
        let state = summarize_state(&fixture, seal_version_1(&fixture, has_votes));
        assert_eq!((state.format_version, state.next_round), (1, OPEN_ROUND));
        assert_eq!(state.first_unused_round, first_unused_round);
        assert!(state.last_outcome_digest.is_some());
    }
    assert_eq!(
        derive_root(0).derive_voting_key().public_key().to_string(),
        "f9419e5bac3505d29db5755860a93af6ebbb0bcd3d612cbb766d547d65445e64"
    );
}

#[test]
fn first_round_must_follow_every_version_1_outcome_and_vote() {
    let is_accepted_at = |first_round, has_votes| {
        let fixture = migrate_fixture(|parameters| parameters.first_round = first_round);
        let sealed = seal_version_1(&fixture, has_votes);
        let last_outcome_digest = summarize_state(&fixture, sealed.clone()).last_outcome_digest;
        let mut base = RecoveryBase::for_migration(&fixture.trust, None, first_round).unwrap();
        if let RecoveryBase::Genesis { genesis, .. } = &mut base {
            genesis.tasks[0].gap_start = first_round;
            genesis.tasks[0].last_outcome_digest = last_outcome_digest.unwrap();
        }
        is_genesis_offered(&start_replica(&fixture, StoredState::Current(sealed)), base)
    };
    for (first_round, has_votes) in [(ROUND, false), (OPEN_ROUND, true)] {
        assert!(!is_accepted_at(first_round, has_votes));
        assert!(is_accepted_at(first_round.next(), has_votes));
    }
}

#[test]
fn versions_2_and_3_open_whole() {
    let fixture = migrate_fixture(|_| {});
    let binding = (fixture.trust.task.digest(), OPEN_ROUND);
    let progress = (None::<()>, 0_u32, EMPTY_REGISTRY, 0_u32);
    let version_2 = (binding, ROUND, [7_u8; 32], progress, 0_u64);
    let candidate = (binding, 0_u32, 0_u8, None::<()>, 2_u8, [7_u8; 32]);
    let active = (
        binding,
        0_u32,
        2_u8,
        RoundNumber(5),
        [7_u8; 64],
        progress,
        None::<()>,
        5_u64,
    );
    let key = derive_root(0).derive_secret(SEALING_KEY_CONTEXT, &[]);
    for (format_version, sealed, next_round) in [
        (
            2,
            encrypt_state(2, &derive_earlier_key(&fixture), &version_2),
            ROUND,
        ),
        (3, encrypt_state(3, &key, &candidate), OPEN_ROUND),
        (3, encrypt_state(3, &key, &active), RoundNumber(5)),
    ] {
        let expected = EarlierState {
            format_version,
            next_round,
            first_unused_round: next_round,
            last_outcome_digest: None,
            is_unconfirmed: false,
        };
        assert_eq!(summarize_state(&fixture, sealed), expected);
    }
}

#[test]
fn genesis_must_continue_from_the_last_outcome_or_a_later_certified_one() {
    let deployment = install_legacy();
    let fixture = &deployment.fixture;
    let [first, second] = certify_outcomes(fixture, Digest::default());
    let [other_first, _] = certify_outcomes(fixture, Digest([1; 32]));
    let mut forged = second.clone();
    forged.votes = first.votes.clone();
    let recovered = fixture.recover_legacy(Some(&first.statement), RoundNumber(100));
    // The replica has the outcome of round 1, and perhaps receipts or a vote in round 2.
    for (has_receipts, has_vote) in [(false, false), (true, false), (false, true)] {
        let is_unused = !has_receipts && !has_vote;
        let sealed = seal_version_4(fixture, 0, &first, has_receipts.into(), has_vote);
        for stored_state in [
            StoredState::Current(sealed.clone()),
            StoredState::Foreign(sealed),
        ] {
            let replica = start_replica(fixture, stored_state);
            for (fixture, last_outcome, first_round, is_continued) in [
                (fixture, Some(&first), 2, is_unused),
                (fixture, Some(&first), 3, true),
                (fixture, Some(&second), 3, true),
                (&recovered, None, 100, true),
                (fixture, None, 1, false),
                (fixture, None, 2, is_unused),
                (fixture, None, 3, true),
                (fixture, Some(&other_first), 3, false),
                (fixture, Some(&forged), 3, false),
            ] {
                let base = RecoveryBase::for_migration(
                    &fixture.trust,
                    last_outcome.cloned(),
                    RoundNumber(first_round),
                );
                let case = (
                    has_receipts,
                    has_vote,
                    last_outcome.map(|last| last.statement.round()),
                    first_round,
                );
                assert_eq!(
                    is_genesis_offered(&replica, base.unwrap()),
                    is_continued,
                    "{case:?}"
                );
            }
        }
    }
}

#[test]
fn genesis_erases_the_shared_ratchet_and_keeps_the_ledger_mark() {
    let mut deployment = install_legacy();
    let [first, _] = certify_outcomes(&deployment.fixture, Digest::default());
    let seal_state = |index, member_count| {
        seal_version_4(&deployment.fixture, index, &first, member_count, false)
    };
    let replicas = (deployment.replicas.iter().zip(0..)).map(|(replica, index)| {
        replica.restart_with(|platform| {
            platform.stored_state = StoredState::Current(seal_state(index, 0))
        })
    });
    let receipted = start_replica(&deployment.fixture, StoredState::Current(seal_state(0, 1)));
    deployment.replicas = replicas.collect();
    let mut restored = deployment.replicas[0].start_copy(1);
    let base =
        RecoveryBase::for_migration(&deployment.fixture.trust, Some(first.clone()), OPEN_ROUND)
            .unwrap();
    let (mut replica, target_digest) =
        (deployment.replicas[0].clone(), base.to_proposal(0).digest());
    replica.set_permit(Some(target_digest));
    let refusal = expect_refusal(
        &replica,
        &Request::Log(onesum_log::Request::OfferKey { target_digest }),
    );
    assert!(matches!(refusal, Refusal::EarlierState(_)) && replica.get_status().has_earlier_state);

    deployment.begin_log(base, 0);
    let status = deployment.replicas[0].restart().get_status();
    assert_eq!(
        (
            status.has_earlier_state,
            status.ledger_marks.values().next().cloned()
        ),
        (false, Some(sign_mark(1, 1)))
    );
    assert!(!holds_secret(&deployment.replicas[0], &[7; 32]));
    let task = &deployment.state().state().tasks[&deployment.task_id()];
    assert_eq!(
        (task.next_round, task.last_outcome_digest),
        (OPEN_ROUND, first.statement.digest())
    );
    deployment.abort_round();

    // A state from before the migration follows the log, unless that repeats one of its rounds.
    let adoption = build_adoption(deployment.state().certified());
    assert!(matches!(
        expect_refusal(&receipted, &adoption),
        Refusal::EarlierState(_)
    ));
    deployment.fetch_offer(&mut restored);
}

/// A snapshot from before a published round would otherwise get that round's number again.
#[test]
fn genesis_confirms_an_earlier_state_only_if_it_skips_its_rounds() {
    for recovery_count in [0, 1] {
        let mut deployment = install_legacy();
        let [first, _] = certify_outcomes(&deployment.fixture, Digest::default());
        for (replica, index) in deployment.replicas.iter_mut().zip(0..) {
            let sealed = seal_version_4(&deployment.fixture, index, &first, 0, false);
            *replica = replica
                .restart_with(|platform| platform.stored_state = StoredState::Current(sealed));
        }
        deployment.replicas[1] = deployment.replicas[1].reboot();
        deployment.replicas[2] = deployment.replicas[2].start_copy(1);
        deployment.replicas[3] = deployment.replicas[3].reboot();
        let base = RecoveryBase::for_migration(&deployment.fixture.trust, Some(first), OPEN_ROUND);
        deployment.begin_log(base.unwrap(), recovery_count);
        for (replica, index) in deployment.replicas.iter().zip(0..) {
            let start = replica.get_status().tasks[&deployment.task_id()].unconfirmed_start;
            assert_eq!(start.is_some(), recovery_count == 0 && index > 0, "{index}");
        }
    }
}

#[test]
fn state_of_another_trust_file_is_not_mistaken_for_a_corrupt_one() {
    let fixture = migrate_fixture(|_| {});
    let [outcome, _] = certify_outcomes(&install_legacy().fixture, Digest::default());
    let mut current = start_replica(&fixture, StoredState::Missing);
    let base = RecoveryBase::for_migration(&fixture.trust, None, OPEN_ROUND).unwrap();
    current.set_permit(Some(base.to_proposal(0).digest()));
    current.handle_request(&build_offer_request(base));
    let edits: [fn(&mut TaskParameters); 4] = [
        |parameters| parameters.first_round = RoundNumber(9),
        |parameters| parameters.min_member_count = 1_001,
        |parameters| parameters.norm_bound = Some(1 << 20),
        |parameters| parameters.dimension = 2,
    ];
    for other in edits.map(migrate_fixture) {
        let expected = UnsealError::OtherTask {
            sealed_first_round: OPEN_ROUND,
            first_round: other.trust.task.parameters().first_round,
        };
        let earlier = StoredState::Current(seal_version_4(&fixture, 0, &outcome, 0, false));
        for stored_state in [earlier, current.platform().stored_state.clone()] {
            let error = Enclave::start(build_platform(&other, stored_state)).err();
            assert!(
                matches!(&error, Some(StartError::State(error)) if *error == expected),
                "{error:?}"
            );
        }
    }
}

#[test]
fn sealed_state_opens_only_unaltered_for_its_replica() {
    let earlier = StoredState::Current(hex::decode(SEALED_V1.trim()).unwrap());
    for platform in [
        build_platform(&migrate_fixture(|_| {}), earlier),
        FOUR.replicas[0].platform().clone(),
    ] {
        let sealed = platform.stored_state.clone().into_current().unwrap();
        let is_opened = |root_index, bytes: &[u8]| {
            let mut provision = platform.clone().load_provision().unwrap();
            provision.root_secret = derive_root(root_index);
            provision.stored_state = StoredState::Current(bytes.to_vec());
            provision.summarize_state().is_some()
        };
        assert!(is_opened(0, &sealed) && !is_opened(1, &sealed));
        for index in 0..sealed.len() {
            let mut altered = sealed.clone();
            altered[index] ^= 1;
            assert!(!is_opened(0, &altered), "byte {index}");
            assert!(!is_opened(0, &sealed[..index]), "length {index}");
        }
        let corrupt = MemoryPlatform {
            stored_state: StoredState::Current(sealed[1..].to_vec()),
            ..platform
        };
        let (enclave, report) = Enclave::start(corrupt).unwrap();
        assert!(matches!(report, StartReport::Discarded(_)));
        assert_eq!(TestReplica(enclave).get_status().role, Role::Outsider);
    }
}

/// The log's record is last in a sealed state, and its ballot seed is last in that.
pub fn read_ballot_key(replica: &TestReplica) -> SigningKey {
    SigningKey::from_seed(read_plaintext(replica).last_chunk().unwrap())
}

#[test]
fn state_of_one_replica_has_no_ratchet_link_of_another() {
    for (holder_index, holder) in FOUR.replicas.iter().enumerate() {
        for (owner_index, owner) in FOUR.replicas.iter().enumerate() {
            assert_eq!(
                holds_secret(holder, &read_ratchet_link(owner)),
                holder_index == owner_index,
                "replica {holder_index}, link of {owner_index}"
            );
        }
    }
}

/// Returns the link of a member's first task, which follows the binding, two flags, the number of
/// tasks, the task's id and its next round.
pub fn read_ratchet_link(replica: &TestReplica) -> [u8; 32] {
    type Prefix = ([u8; 40], Option<(bool, u32, Digest, RoundNumber, [u8; 32])>);
    let (_, membership) = Prefix::deserialize(&mut &read_plaintext(replica)[..]).unwrap();
    membership.unwrap().4
}

pub fn holds_secret(replica: &TestReplica, secret: &[u8; 32]) -> bool {
    read_plaintext(replica)
        .windows(32)
        .any(|bytes| bytes == secret)
}

fn read_plaintext(replica: &TestReplica) -> Vec<u8> {
    let platform = replica.platform();
    let key = platform.root_secret.derive_secret(SEALING_KEY_CONTEXT, &[]);
    decrypt_state(&key, &platform.stored_state.clone().into_current().unwrap())
}

/// An incarnation, a flag and four missing registrations.
const EMPTY_REGISTRY: [u8; 21] = [0; 21];

/// Migrates the task of [`SEALED_V1`] to version 2 at [`OPEN_ROUND`], and applies `edit`.
fn migrate_fixture(edit: impl FnOnce(&mut TaskParameters)) -> Fixture {
    Fixture::with_legacy_parameters(|parameters| {
        parameters.max_clients = 1_001;
        parameters.first_round = OPEN_ROUND;
        edit(parameters);
    })
}

/// Returns the empty replicas of a task that release 0.4.0 created.
fn install_legacy() -> Deployment {
    let voting_keys = Vec::from_iter((0..4).map(|index| derive_root(index).derive_voting_key()));
    let mut fixture = Fixture::with_legacy_parameters(|parameters| {
        parameters.voting_keys = voting_keys.iter().map(SigningKey::public_key).collect();
    });
    fixture.voting_keys = voting_keys;
    Deployment::from_fixture(fixture)
}

/// Certifies the aborts of rounds 1 and 2, as release 0.4.0 did.
fn certify_outcomes(fixture: &Fixture, mut previous_digest: Digest) -> [Certificate<Outcome>; 2] {
    [ROUND, OPEN_ROUND].map(|number| {
        let outcome = fixture.build_aborted_outcome(
            &fixture.derive_round(number),
            previous_digest,
            &Default::default(),
        );
        previous_digest = outcome.digest();
        fixture.certify(outcome)
    })
}

fn build_platform(fixture: &Fixture, stored_state: StoredState) -> MemoryPlatform {
    MemoryPlatform {
        trust: fixture.trust.clone(),
        stored_state,
        ..FOUR.replicas[0].platform().clone()
    }
}

fn start_replica(fixture: &Fixture, stored_state: StoredState) -> TestReplica {
    TestReplica::start(build_platform(fixture, stored_state)).unwrap()
}

fn summarize_state(fixture: &Fixture, sealed: Vec<u8>) -> EarlierState {
    let provision = build_platform(fixture, StoredState::Current(sealed)).load_provision();
    match provision.unwrap().summarize_state() {
        Some(StateSummary::Earlier(state)) => state,
        summary => panic!("expected an earlier state, got {summary:?}"),
    }
}

fn build_offer_request(base: RecoveryBase) -> Request {
    Request::OfferForLink {
        base: Box::new(base),
        recovery_count: 0,
    }
}

/// Also checks that a refusal leaves the disk as it is, so that the earlier release can still run.
fn is_genesis_offered(replica: &TestReplica, base: RecoveryBase) -> bool {
    let mut permitted = replica.clone();
    permitted.set_permit(Some(base.to_proposal(0).digest()));
    let reply = permitted.handle_request(&build_offer_request(base));
    let is_refused = matches!(reply, Reply::Refused(Refusal::EarlierState(_)));
    assert_eq!(is_accepted(&reply), !is_refused, "{reply:?}");
    assert_eq!(
        permitted.platform().stored_state == replica.platform().stored_state,
        is_refused
    );
    !is_refused
}

/// Returns [`SEALED_V1`], or without `has_votes` that state before its first vote in [`OPEN_ROUND`].
fn seal_version_1(fixture: &Fixture, has_votes: bool) -> Vec<u8> {
    let sealed = hex::decode(SEALED_V1.trim()).unwrap();
    if has_votes {
        return sealed;
    }
    type Prefix = (
        RoundNumber,
        [u8; 32],
        Option<v1::Unversioned<Certificate<Outcome>>>,
    );
    let key = derive_earlier_key(fixture);
    let plaintext = decrypt_state(&key, &sealed);
    let mut votes = plaintext.as_slice();
    Prefix::deserialize(&mut votes).unwrap();
    let no_votes = borsh::to_vec(&(None::<()>, 0_u32, None::<()>)).unwrap();
    encrypt_bytes(
        1,
        &key,
        &[&plaintext[..plaintext.len() - votes.len()], &no_votes].concat(),
    )
}

/// Seals a state with the link `[7; 32]`, a ledger mark, and a watermark of `member_count` members.
fn seal_version_4(
    fixture: &Fixture,
    replica_index: u8,
    last_outcome: &Certificate<Outcome>,
    member_count: u32,
    has_vote: bool,
) -> Vec<u8> {
    let (task, next_round) = (&fixture.trust.task, last_outcome.statement.round().next());
    let prefix = (
        task.digest(),
        task.parameters().first_round,
        legacy::Chain::default(),
    );
    // The subject, ballot 0, the digest of the value that the replica voted for, and no lock.
    let acceptors =
        Vec::from_iter(has_vote.then_some((0_u8, None::<()>, 1_u8, [3_u8; 32], None::<()>)));
    let watermarks = vec![(next_round, sign_watermark(&FOUR, next_round, member_count))];
    let progress = (Some(last_outcome), acceptors, EMPTY_REGISTRY, watermarks);
    let state = (
        prefix,
        2_u8,
        next_round,
        [7_u8; 64],
        progress,
        Some(sign_mark(1, 1)),
        0_u64,
        None::<()>,
    );
    encrypt_state(
        4,
        &derive_root(replica_index).derive_secret(SEALING_KEY_CONTEXT, &[]),
        &state,
    )
}

fn derive_earlier_key(fixture: &Fixture) -> Secret {
    let base_task = v1::build_task(fixture.trust.task.parameters()).unwrap();
    derive_root(0).derive_secret("onesum v1 sealing key", &base_task.digest().0)
}

fn encrypt_state(version: u8, key: &Secret, state: &impl BorshSerialize) -> Vec<u8> {
    encrypt_bytes(version, key, &borsh::to_vec(state).unwrap())
}

fn encrypt_bytes(version: u8, key: &Secret, plaintext: &[u8]) -> Vec<u8> {
    let (header, nonce) = ([b'1', b'S', b'S', b'S', version], [0_u8; 24]);
    let payload = Payload {
        msg: plaintext,
        aad: &header,
    };
    let ciphertext = XChaCha20Poly1305::new(key.as_bytes().into()).encrypt(&nonce.into(), payload);
    borsh::to_vec(&(header, nonce, ciphertext.unwrap())).unwrap()
}

fn decrypt_state(key: &Secret, sealed: &[u8]) -> Vec<u8> {
    let (header, nonce, ciphertext): ([u8; 5], [u8; 24], Vec<u8>) =
        borsh::from_slice(sealed).unwrap();
    let payload = Payload {
        msg: &ciphertext,
        aad: &header,
    };
    (XChaCha20Poly1305::new(key.as_bytes().into()).decrypt(&nonce.into(), payload)).unwrap()
}
