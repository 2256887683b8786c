//! Sealed states, and those of earlier releases.

mod common;

use borsh::BorshDeserialize;
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use common::*;
use onesum_enclave::message::Registry;
use onesum_enclave::{DurableState, MigrationError, Sealer, Secret, UnsealError};
use onesum_protocol::AbortReason::TooFewMembers;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Certificate, EpochChain, Outcome, RoundNumber, TaskParameters, v1};

/// Sealed by the first release. Deployed disks hold this format, so never regenerate it.
const SEALED_V1: &str = include_str!("fixtures/sealed-v1.hex");

/// The next round of [`SEALED_V1`], in which it has voted.
const OPEN_ROUND: RoundNumber = RoundNumber(2);

#[test]
fn version_1_state_keeps_only_the_outcome_before_first_round() {
    for (first_round, has_votes, expected) in [
        (OPEN_ROUND, false, Some((ROUND, Some(TooFewMembers)))),
        (OPEN_ROUND.next(), false, None),
        (OPEN_ROUND.next(), true, None),
    ] {
        let fixture = migrate_fixture(|parameters| parameters.first_round = first_round);
        let sealed = seal_version_1(&fixture, has_votes);
        let (_, state) = create_sealer(&fixture).unseal_state(&sealed).unwrap();
        let reply = inspect_replica(&start_in_task(&fixture, 0, 0, 0, Some(state)));
        assert_eq!(reply.status, None);
        let previous = reply.participant.unwrap().statement.previous_outcome;
        let previous = previous.map(|previous| *previous.verify(&fixture.trust.task).unwrap());
        assert_eq!(
            previous.map(|outcome| (outcome.round(), outcome.verdict.abort_reason())),
            expected
        );
    }
    assert_eq!(
        Secret::from_bytes([1; 32])
            .derive_voting_key()
            .public_key()
            .to_string(),
        "f9419e5bac3505d29db5755860a93af6ebbb0bcd3d612cbb766d547d65445e64"
    );
}

#[test]
fn first_round_must_follow_every_version_1_outcome_and_vote() {
    let unseal_at = |first_round, has_votes| {
        let fixture = migrate_fixture(|parameters| parameters.first_round = first_round);
        let sealed = seal_version_1(&fixture, has_votes);
        create_sealer(&fixture).unseal_state(&sealed).map(drop)
    };
    for (first_round, has_votes) in [(ROUND, false), (OPEN_ROUND, true)] {
        let next_round = first_round.next();
        let expected = MigrationError::FirstRoundTooEarly {
            first_round,
            next_round,
        };
        assert_eq!(unseal_at(first_round, has_votes), Err(expected.into()));
        assert_eq!(unseal_at(next_round, has_votes), Ok(()));
    }
}

#[test]
fn version_2_state_opens_unless_a_version_1_round_is_unfinished() {
    let fixture = migrate_fixture(|_| {});
    let unseal_at = |round| create_sealer(&fixture).unseal_state(&seal_version_2(&fixture, round));
    assert!(matches!(
        unseal_at(OPEN_ROUND),
        Ok((_, DurableState::Active(_)))
    ));
    let expected = MigrationError::UnfinishedVersion1Round {
        first_round: OPEN_ROUND,
        next_round: ROUND,
    };
    assert_eq!(unseal_at(ROUND).err(), Some(expected.into()));
}

#[test]
fn version_3_states_open_whole() {
    let fixture = migrate_fixture(|_| {});
    let task = &fixture.trust.task;
    let key = Secret::from_bytes([1; 32]).derive_secret("onesum v3 sealing key", &[]);
    let unseal_version_3 = |state: Vec<u8>| {
        let prefix = (task.digest(), OPEN_ROUND, EpochChain::default());
        let sealed = encrypt_state(3, &key, &[borsh::to_vec(&prefix).unwrap(), state].concat());
        let (_, state) = create_sealer(&fixture).unseal_state(&sealed).unwrap();
        inspect_replica(&start_in_task(&fixture, 0, 0, 0, Some(state)))
    };
    let candidate = (0_u8, None::<()>, 2_u8, [7_u8; 32]);
    let participant = unseal_version_3(borsh::to_vec(&candidate).unwrap()).participant;
    assert!(participant.unwrap().statement.has_candidate);

    let ratchet = (OPEN_ROUND, [7_u8; 32], [8_u8; 32]);
    let active = (
        2_u8,
        ratchet,
        None::<()>,
        0_u32,
        Registry::default(),
        0_u32,
        None::<()>,
        5_u64,
    );
    let status = unseal_version_3(borsh::to_vec(&active).unwrap()).status;
    let status = status.unwrap().statement;
    assert_eq!(
        (
            status.ratchet_id.0,
            status.ratchet_export_count,
            status.unconfirmed_start
        ),
        ([8; 32], 5, None)
    );
}

#[test]
fn state_of_another_trust_file_is_not_mistaken_for_a_corrupt_one() {
    let sealed = seal_genesis(&migrate_fixture(|_| {}));
    let edits: [fn(&mut TaskParameters); 4] = [
        |parameters| parameters.first_round = RoundNumber(9),
        |parameters| parameters.min_member_count = MAX_CLIENTS,
        |parameters| parameters.norm_bound = Some(1 << 20),
        |parameters| parameters.dimension = 2,
    ];
    for other in edits.map(migrate_fixture) {
        let expected = MigrationError::OtherTask {
            sealed_first_round: OPEN_ROUND,
            first_round: other.trust.task.parameters().first_round,
        };
        assert_eq!(
            create_sealer(&other).unseal_state(&sealed).err(),
            Some(expected.into())
        );
    }
}

#[test]
fn sealed_state_opens_only_unaltered_for_its_replica() {
    let fixture = migrate_fixture(|_| {});
    let sealer = create_sealer(&fixture);
    let other_replica = Sealer::new(&Secret::from_bytes([2; 32]), &fixture.trust.task);
    for sealed in [
        hex::decode(SEALED_V1.trim()).unwrap(),
        seal_genesis(&fixture),
    ] {
        assert_eq!(
            other_replica.unseal_state(&sealed).err(),
            Some(UnsealError::NotAuthentic)
        );
        for index in 0..sealed.len() {
            let mut altered = sealed.clone();
            altered[index] ^= 1;
            assert!(sealer.unseal_state(&altered).is_err(), "byte {index}");
            assert!(
                sealer.unseal_state(&sealed[..index]).is_err(),
                "length {index}"
            );
        }
    }
}

/// Migrates the task of [`SEALED_V1`] at [`OPEN_ROUND`], and applies `edit`.
fn migrate_fixture(edit: impl FnOnce(&mut TaskParameters)) -> Fixture {
    Fixture::with_parameters(|parameters| {
        parameters.max_clients = MAX_CLIENTS;
        parameters.first_round = OPEN_ROUND;
        edit(parameters);
    })
}

fn create_sealer(fixture: &Fixture) -> Sealer {
    Sealer::new(&Secret::from_bytes([1; 32]), &fixture.trust.task)
}

/// Returns [`SEALED_V1`], or without `has_votes` that state before its first vote in [`OPEN_ROUND`].
fn seal_version_1(fixture: &Fixture, has_votes: bool) -> Vec<u8> {
    let sealed = hex::decode(SEALED_V1.trim()).unwrap();
    if has_votes {
        return sealed;
    }
    let (header, nonce, ciphertext): ([u8; 5], [u8; 24], Vec<u8>) =
        borsh::from_slice(&sealed).unwrap();
    let (key, payload) = (
        derive_earlier_key(fixture),
        Payload {
            msg: &ciphertext,
            aad: &header,
        },
    );
    let plaintext = XChaCha20Poly1305::new(key.as_bytes().into())
        .decrypt(&nonce.into(), payload)
        .unwrap();
    let mut votes = plaintext.as_slice();
    <(
        RoundNumber,
        [u8; 32],
        Option<v1::Unversioned<Certificate<Outcome>>>,
    )>::deserialize(&mut votes)
    .unwrap();
    let no_votes = borsh::to_vec(&(None::<()>, 0_u32, None::<()>)).unwrap();
    encrypt_state(
        1,
        &key,
        &[&plaintext[..plaintext.len() - votes.len()], &no_votes].concat(),
    )
}

fn derive_earlier_key(fixture: &Fixture) -> Secret {
    let base_digest = v1::build_task(fixture.trust.task.parameters())
        .unwrap()
        .digest();
    Secret::from_bytes([1; 32]).derive_secret("onesum v1 sealing key", &base_digest.0)
}

/// Seals a state without an outcome, a vote or a watermark, as release 0.2.0 did.
fn seal_version_2(fixture: &Fixture, next_round: RoundNumber) -> Vec<u8> {
    let task = &fixture.trust.task;
    let binding = (task.digest(), task.parameters().first_round);
    let state = (
        next_round,
        [7_u8; 32],
        None::<()>,
        0_u32,
        Registry::default(),
        0_u32,
        0_u64,
    );
    let key = derive_earlier_key(fixture);
    encrypt_state(2, &key, &borsh::to_vec(&(binding, state)).unwrap())
}

fn encrypt_state(version: u8, key: &Secret, plaintext: &[u8]) -> Vec<u8> {
    let (header, nonce) = ([b'1', b'S', b'S', b'S', version], [0_u8; 24]);
    let payload = Payload {
        msg: plaintext,
        aad: &header,
    };
    let ciphertext = XChaCha20Poly1305::new(key.as_bytes().into()).encrypt(&nonce.into(), payload);
    borsh::to_vec(&(header, nonce, ciphertext.unwrap())).unwrap()
}

fn seal_genesis(fixture: &Fixture) -> Vec<u8> {
    let epochs = EpochChain::default();
    create_sealer(fixture).seal_state(&epochs, &create_genesis(), &Secret::generate())
}
