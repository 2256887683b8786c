//! Announcements, with their certificates and round keys.

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;
use serde::{Deserialize, Serialize};

use crate::case::{Case, Hex, Input, Step, alter, assert_cases, flip_each_byte};
use crate::scenario::*;

#[derive(Serialize, Deserialize)]
pub struct AnnouncementInput {
    announcement: Hex,
}

impl Input for AnnouncementInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        let verdict = self.announcement.decode::<Announcement>()?.verify(trust);
        verdict.map(drop).map_err(|error| match error {
            AnnouncementError::Certificate(_) | AnnouncementError::UnknownSpec => Step::Certificate,
            AnnouncementError::OutdatedLink => Step::LastLink,
            AnnouncementError::TooFewKeys { .. } => Step::KeyCount,
            AnnouncementError::IndexWithoutSeeds { .. } => Step::KeyIndex,
            AnnouncementError::ForeignKey { .. } => Step::KeyBinding,
            AnnouncementError::MalformedKey { .. } => Step::KeyEncoding,
            AnnouncementError::Attestation(error) => match error {
                AttestationError::InvalidSignature { .. } => Step::KeySignature,
                AttestationError::OtherDeployment { .. } => Step::Deployment,
                AttestationError::UnknownMeasurement { .. } => Step::Measurement,
                AttestationError::MemoryCapTooLarge { .. } => Step::MemoryCap,
            },
        })
    }
}

/// Announces [`ROUND`] with the keys of replicas 0, 1 and 2.
fn announce_quorum() -> Announcement {
    alter(&FIXTURE.announce(&ROUND), |announcement| {
        announcement.round_keys.truncate(3)
    })
}

/// Signs `statement` with the platform, voting and ballot key in `keys`.
fn sign_round_key(statement: RoundKeyStatement, keys: [&SigningKey; 3]) -> RoundKey {
    let attestation = Signed::sign(statement.attestation, keys[0]);
    RoundKey {
        signatures: ProcessSignatures::sign(&statement, &attestation, keys[1], keys[2]),
        statement,
    }
}

pub fn build_cases() -> Vec<Case<AnnouncementInput>> {
    use Step::*;
    let (valid, descriptor) = (announce_quorum(), *ROUND.descriptor());
    let edit = |edit: &dyn Fn(&mut Announcement)| AnnouncementInput {
        announcement: Hex::encode(&alter(&valid, edit)),
    };
    let keys = [
        &FIXTURE.platform_keys,
        &FIXTURE.voting_keys,
        &FIXTURE.ballot_keys,
    ]
    .map(|keys| &keys[2]);
    let sign_with = |keys, edit_statement: &dyn Fn(&mut RoundKeyStatement)| {
        let round_key = sign_round_key(alter(&valid.round_keys[2].statement, edit_statement), keys);
        edit(&|announcement| announcement.round_keys[2] = round_key.clone())
    };
    let sign = |edit_statement: &dyn Fn(&mut RoundKeyStatement)| sign_with(keys, edit_statement);
    let replace_signer = |index: usize| {
        sign_with(
            alter(&keys, |keys| keys[index] = &FIXTURE.receipt_key),
            &|_| (),
        )
    };
    let certify = |edit_descriptor: fn(&mut Descriptor)| {
        edit(&|it| it.certificate = FIXTURE.certify(alter(&descriptor, edit_descriptor)))
    };
    let replace_last_voter = |it: &mut Announcement| {
        let linked = Linked::new(it.certificate.link_digest, &descriptor);
        it.certificate.votes[2] = Vote::sign(&linked, 3, &FIXTURE.voting_keys[3]);
    };
    // With the identity as the key and as `R`, and zero as `S`, every message verifies.
    let weak_key = {
        let statement = alter(&valid.round_keys[2].statement, |statement| {
            statement.attestation.ballot_key =
                PublicKey(std::array::from_fn(|index| (index == 0).into()));
        });
        alter(&sign_round_key(statement, keys), |key| {
            key.signatures.ballot_signature =
                Signature(std::array::from_fn(|index| (index == 0).into()));
        })
    };
    let other_task = Fixture::new(8);
    let other_descriptor = *other_task.derive_round(ROUND.number()).descriptor();
    let edit_bytes = |edit: fn(&mut Vec<u8>)| AnnouncementInput {
        announcement: Hex(alter(&valid.to_bytes(), edit)),
    };
    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("replicas 0, 1 and 2", edit(&|_| ())),
        accept("votes of replicas 0, 1 and 3", edit(&replace_last_voter)),
        accept(
            "four round keys",
            edit(&|it| *it = FIXTURE.announce(&ROUND)),
        ),
        accept(
            "lower memory cap",
            sign(&|key| key.attestation.memory_cap_bytes /= 2),
        ),
        reject("wrong magic", Decode, edit_bytes(|bytes| bytes[3] ^= 1)),
        reject("version 1", Decode, edit_bytes(|bytes| bytes[4] = 1)),
        reject("trailing byte", Decode, edit_bytes(|bytes| bytes.push(0))),
        reject("truncated", Decode, edit_bytes(|bytes| _ = bytes.pop())),
        reject(
            "substituted selection seed",
            Certificate,
            edit(&|it| it.certificate.statement.selection_seed = [9; 32]),
        ),
        reject(
            "votes by the receipt key",
            Certificate,
            edit(&|it| it.certificate = certify_with_receipt_key(descriptor)),
        ),
        reject(
            "two votes",
            Certificate,
            edit(&|it| _ = it.certificate.votes.pop()),
        ),
        reject(
            "repeated vote",
            Certificate,
            edit(&|it| it.certificate.votes[1] = it.certificate.votes[0]),
        ),
        reject(
            "descending votes",
            Certificate,
            edit(&|it| it.certificate.votes.reverse()),
        ),
        reject(
            "signer index 4",
            Certificate,
            edit(&|it| it.certificate.votes[2].signer_index = 4),
        ),
        reject(
            "another task with the same keys",
            Certificate,
            edit(&|it| it.certificate = other_task.certify(other_descriptor)),
        ),
        reject(
            "another spec",
            Certificate,
            certify(|descriptor| descriptor.spec_digest.0[0] ^= 1),
        ),
        reject(
            "five seeds",
            Certificate,
            certify(|descriptor| descriptor.seed_count = 5),
        ),
        reject(
            "more seeds than replicas",
            Certificate,
            certify(|descriptor| descriptor.seed_count = 6),
        ),
        reject(
            "two round keys",
            KeyCount,
            edit(&|it| _ = it.round_keys.pop()),
        ),
        reject(
            "round keys out of order",
            KeyCount,
            edit(&|it| it.round_keys.swap(0, 1)),
        ),
        reject(
            "repeated round key",
            KeyCount,
            edit(&|it| it.round_keys[2] = it.round_keys[1].clone()),
        ),
        reject(
            "round key of index 4",
            KeyIndex,
            sign(&|key| key.attestation.replica_index = 4),
        ),
        reject(
            "round key of another round",
            KeyBinding,
            sign(&|key| key.descriptor_digest = other_descriptor.digest()),
        ),
        reject(
            "round key of another link",
            KeyBinding,
            sign(&|key| key.link_digest.0[0] ^= 1),
        ),
        reject(
            "substituted round key",
            KeySignature,
            edit(&|it| {
                it.round_keys[2].statement.public_key =
                    it.round_keys[0].statement.public_key.clone()
            }),
        ),
        reject(
            "one replica's key at another index",
            KeySignature,
            sign(&|key| key.attestation.replica_index = 3),
        ),
        reject("another platform key", KeySignature, replace_signer(0)),
        reject("another voting key", KeySignature, replace_signer(1)),
        reject("another ballot key", KeySignature, replace_signer(2)),
        reject(
            "ballot key of small order",
            KeySignature,
            edit(&|it| it.round_keys[2] = weak_key.clone()),
        ),
        reject(
            "attestation of another deployment",
            Deployment,
            sign(&|key| key.attestation.deployment_id = other_descriptor.task_digest),
        ),
        reject(
            "unknown binary",
            Measurement,
            sign(&|key| key.attestation.measurement = Digest::default()),
        ),
        reject(
            "memory cap one byte too large",
            MemoryCap,
            sign(&|key| key.attestation.memory_cap_bytes += 1),
        ),
        reject(
            "truncated round key",
            KeyEncoding,
            sign(&|key| _ = key.public_key.pop()),
        ),
    ]
}

#[test]
fn a_change_to_any_byte_is_rejected() {
    for (index, bytes) in flip_each_byte(&announce_quorum().to_bytes()).enumerate() {
        let input = AnnouncementInput {
            announcement: Hex(bytes),
        };
        assert!(input.check(&FIXTURE.trust).is_err(), "byte {index}");
    }
}

#[test]
fn each_case_fails_at_its_step() {
    assert_cases(&build_cases(), &FIXTURE.trust);
}

#[test]
fn assembly_counts_each_replica_once() {
    let (descriptor, link_digest) = (*ROUND.descriptor(), ROUND.task().link_digest().unwrap());
    let assemble = |indexes: &[u8]| {
        let linked = Linked::new(link_digest, &descriptor);
        let sign = |&index| Vote::sign(&linked, index, &FIXTURE.voting_keys[index as usize]);
        Certificate::assemble(descriptor, link_digest, indexes.iter().map(sign), 3)
    };
    assert_eq!(assemble(&[0, 1, 0, 1]), None);
    for indexes in [&[3, 1, 3, 0][..], &[3, 2, 1, 0]] {
        let certificate = assemble(indexes).unwrap();
        assert_eq!(certificate.verify(ROUND.task()), Ok(&descriptor));
    }
}

#[test]
fn six_replicas_need_four_votes_and_four_round_keys() {
    let fixture = Fixture::with_replica_count(6, |_| ());
    let valid = fixture.announce(&fixture.derive_round(RoundNumber::FIRST));
    let verify = |edit: fn(&mut Announcement)| alter(&valid, edit).verify(&fixture.trust);
    let round = verify(|it| it.round_keys.retain(|key| key.replica_index() % 3 != 0)).unwrap();
    let has_keys = Vec::from_iter(round.round_keys().iter().map(Option::is_some));
    assert_eq!(has_keys, [false, true, true, false, true, true]);
    assert_eq!(
        verify(|it| it.round_keys.truncate(3)).err(),
        Some(AnnouncementError::TooFewKeys { min_count: 4 })
    );
    let wrong_count = CertificateError::from(VoteError::WrongCount { expected_count: 4 });
    assert_eq!(
        verify(|it| it.certificate.votes.truncate(3)).err(),
        Some(wrong_count.into())
    );
}

/// A removed replica must get no seed of a round that is still open.
#[test]
fn only_the_last_link_announces_an_open_round() {
    let changed = FIXTURE.change_roster(None, replace_first_replica);
    let (before, after) = (
        FIXTURE.announce(&ROUND),
        changed.announce(&changed.derive_round(ROUND.number())),
    );
    assert_eq!(
        after.verify(&changed.trust).unwrap().descriptor(),
        ROUND.descriptor()
    );
    assert_eq!(
        before.verify(&changed.trust).err(),
        Some(AnnouncementError::OutdatedLink)
    );
    assert_eq!(
        after.verify(&FIXTURE.trust).err(),
        Some(CertificateError::UnknownLink.into())
    );
    let mixed = alter(&after, |it| it.round_keys[0] = before.round_keys[0].clone());
    assert_eq!(
        mixed.verify(&changed.trust).err(),
        Some(AnnouncementError::ForeignKey { replica_index: 0 })
    );
}

#[test]
fn the_roster_decides_which_binaries_are_accepted() {
    let upgraded =
        FIXTURE.change_roster(None, |next| next.trust.measurements = vec![Digest([9; 32])]);
    let device_trust = FIXTURE
        .trust
        .advance_to(&upgraded.trust.task.to_chain())
        .unwrap();
    let round = upgraded.derive_round(ROUND.number());
    assert!(upgraded.announce(&round).verify(&device_trust).is_ok());
    let error = AttestationError::UnknownMeasurement {
        replica_index: 0,
        measurement: FIXTURE.trust.measurements[0],
    };
    let retired = FIXTURE.with_trust(device_trust.clone()).announce(&round);
    assert_eq!(retired.verify(&device_trust).err(), Some(error.into()));
}
