//! No replica obtains its own seed, and only the header's seeds are summed or forwarded.

use super::harness::*;
use crate::carry::MODULUS;
use crate::envelope::{EnvelopeContext, Seed};
use crate::prover::Step;
use crate::shares::{Share, ShareSum};
use crate::*;

/// One valid upload with its header and all of its seeds.
struct Dealing {
    fixture: Fixture,
    upload: Upload,
    header: Header,
    seeds: Vec<Seed>,
}

impl Dealing {
    fn new(seed_count: usize) -> Self {
        let layout = create_layout(
            &create_integer_task(769, 32, 1000),
            Degree::N16384,
            true,
            None,
        );
        let fixture = Fixture::with_layout(&layout, seed_count, 32);
        let (upload, seeds) = (
            fixture.build_valid_upload(0),
            fixture
                .start_attempt(0, &fixture.commit_values(&fixture.values))
                .seeds
                .to_vec(),
        );
        Self {
            header: upload.parse_proof().to_header(),
            fixture,
            upload,
            seeds,
        }
    }

    /// Seals any `seeds`, as anyone can who has the recipient's public key.
    fn seal_seeds(
        &self,
        sender_index: Option<usize>,
        recipient_index: usize,
        seeds: &[Seed],
    ) -> Vec<u8> {
        let context = EnvelopeContext {
            member_digest: self.upload.id.member_digest,
            sender_index,
            recipient_index,
        };
        context.seal_seeds(
            &self.fixture.keys[recipient_index % 4].to_public_key(),
            seeds,
            &[],
        )
    }

    fn open_envelope(&self, index: usize, envelope: &[u8]) -> Result<CheckedSeeds, SeedError> {
        CheckedSeeds::open_envelope(&self.header, index, &self.fixture.keys[index % 4], envelope)
    }

    fn forward_seeds(
        &self,
        sender_index: usize,
        recipient_index: usize,
    ) -> Result<Vec<u8>, SeedError> {
        let key = self.fixture.keys[recipient_index % self.fixture.keys.len()].to_public_key();
        self.fixture
            .open_seeds(&self.upload, sender_index)
            .forward_seeds(recipient_index, &key)
    }

    fn open_forwarded(
        &self,
        index: usize,
        replies: [(usize, &[u8]); 2],
    ) -> Result<CheckedSeeds, SeedError> {
        CheckedSeeds::open_forwarded(&self.header, index, &self.fixture.keys[index], replies)
    }
}

#[test]
fn any_two_replicas_repair_any_other_with_exactly_its_own_seeds() {
    for seed_count in [4, 6] {
        let dealing = Dealing::new(seed_count);
        for recipient in 0..seed_count {
            let expected = Vec::from_iter(
                dealing
                    .seeds
                    .iter()
                    .enumerate()
                    .filter(|(index, _)| *index != recipient),
            );
            assert_eq!(
                Vec::from_iter(
                    dealing
                        .fixture
                        .open_seeds(&dealing.upload, recipient)
                        .list_seeds()
                ),
                expected
            );
            let replies =
                Vec::from_iter(expected.iter().map(|(sender, _)| {
                    (*sender, dealing.forward_seeds(*sender, recipient).unwrap())
                }));
            for (first, second) in replies
                .iter()
                .flat_map(|first| replies.iter().map(move |second| (first, second)))
            {
                assert_eq!(first.1.len(), dealing.fixture.round.envelope_size() - 32);
                let repaired =
                    dealing.open_forwarded(recipient, [(first.0, &first.1), (second.0, &second.1)]);
                let result = repaired
                    .as_ref()
                    .map(|seeds| Vec::from_iter(seeds.list_seeds()))
                    .map_err(|error| *error);
                assert_eq!(
                    result,
                    if first.0 == second.0 {
                        Err(SeedError::Digest(first.0))
                    } else {
                        Ok(expected.clone())
                    }
                );
            }
        }
    }
}

#[test]
fn a_replica_beyond_the_seed_count_receives_nothing() {
    let dealing = Dealing::new(4);
    let fixture = &dealing.fixture;
    let expected = Some(SeedError::ReplicaIndex {
        replica_index: 4,
        seed_count: 4,
    });
    let (update, grown_keys) = (
        fixture.commit_values(&fixture.values),
        [&fixture.round_keys[..], &fixture.round_keys[..2]].concat(),
    );
    assert_eq!(
        UploadAttempt::new(&fixture.round, &grown_keys, &[0], &update, &[0; 32], 0).err(),
        expected
    );
    assert_eq!(dealing.forward_seeds(0, 4).err(), expected);
    assert_eq!(
        dealing
            .open_envelope(4, &dealing.seal_seeds(None, 4, &dealing.seeds))
            .err(),
        expected
    );
    let reply = dealing.seal_seeds(Some(4), 0, &dealing.seeds[1..]);
    assert_eq!(
        dealing.open_forwarded(0, [(4, &reply), (4, &reply)]).err(),
        expected
    );
    assert_eq!(ReplicaSum::new(&fixture.round, 4).err(), expected);
    assert_eq!(dealing.forward_seeds(1, 1).err(), Some(SeedError::Mismatch));
}

#[test]
fn a_device_seals_only_to_the_replicas_that_have_round_keys() {
    let fixture = Dealing::new(4).fixture;
    let (update, mut round_keys) = (
        fixture.commit_values(&fixture.values),
        fixture.round_keys[..3].to_vec(),
    );
    round_keys[1] = None;
    let attempt =
        UploadAttempt::new(&fixture.round, &round_keys, &[0], &update, &[0; 32], 0).unwrap();
    assert_eq!(
        Vec::from_iter(attempt.envelopes().iter().map(Vec::len)),
        [1232, 0, 1232, 0]
    );
    assert_eq!(
        UploadAttempt::new(&fixture.round, &round_keys[..2], &[0], &update, &[0; 32], 0).err(),
        Some(SeedError::KeyCount(1))
    );
    assert_ne!(
        compute_envelopes_digest(&[&b"a"[..], b""]),
        compute_envelopes_digest(&[&b""[..], b"a"])
    );
}

#[test]
fn short_long_repeated_reordered_and_substituted_seeds_are_refused() {
    let dealing = Dealing::new(4);
    let get_error = |indexes: &[usize]| {
        let seeds = Vec::from_iter(
            indexes
                .iter()
                .map(|index| dealing.seeds.get(*index).copied().unwrap_or_default()),
        );
        dealing
            .open_envelope(1, &dealing.seal_seeds(None, 1, &seeds))
            .err()
    };
    assert_eq!(get_error(&[0, 2, 3]), None);
    for indexes in [&[][..], &[0, 2], &[0, 2, 3, 1]] {
        assert_eq!(get_error(indexes), Some(SeedError::Envelope));
    }
    for (indexes, wrong_index) in [([2, 2, 3], 0), ([0, 3, 2], 2), ([0, 2, 99], 3)] {
        assert_eq!(get_error(&indexes), Some(SeedError::Digest(wrong_index)));
    }
}

/// Otherwise the difference between two replicas' sums would unmask this one member.
#[test]
fn a_substituted_repair_or_header_is_refused_at_a_rebuild() {
    let dealing = Dealing::new(4);
    let (reply, substitute) = (
        dealing.forward_seeds(1, 0).unwrap(),
        dealing.seal_seeds(Some(2), 0, &[[9; 32], dealing.seeds[3]]),
    );
    assert_eq!(
        dealing
            .open_forwarded(0, [(1, &reply), (2, &substitute)])
            .err(),
        Some(SeedError::Digest(1))
    );

    let (id, bytes, signed_digest) = (
        &dealing.upload.id,
        dealing.header.to_bytes(),
        dealing.header.compute_digest(),
    );
    assert_eq!(
        Header::from_bytes(id, &bytes, &signed_digest).as_ref(),
        Ok(&dealing.header)
    );
    let other_id = UploadId::new(&dealing.fixture.round, &[0], &[0; 32]);
    assert_eq!(
        Header::from_bytes(&other_id, &bytes, &signed_digest),
        Err(Rejection::Damaged)
    );
    for index in (0..bytes.len()).step_by(16) {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert_eq!(
            Header::from_bytes(id, &altered, &signed_digest),
            Err(Rejection::Damaged)
        );
        assert_eq!(
            Header::from_bytes(id, &bytes[..index], &signed_digest),
            Err(Rejection::Damaged)
        );
    }
    // The device signed a header with too few seeds.
    let mut short = dealing.header.clone();
    short.seed_digests.pop();
    assert_eq!(
        Header::from_bytes(id, &short.to_bytes(), &short.compute_digest()),
        Err(Rejection::Damaged)
    );
}

#[test]
fn an_envelope_opens_only_for_its_round_model_device_sender_and_recipient() {
    let dealing = Dealing::new(4);
    let (key, envelope) = (&dealing.fixture.keys[1], &dealing.upload.envelopes[1]);
    let context = EnvelopeContext {
        member_digest: dealing.upload.id.member_digest,
        sender_index: None,
        recipient_index: 1,
    };
    assert!(context.open_seeds(key, envelope, 3).is_ok());
    let other_members = [(0, 8, 0), (7, 0, 0), (7, 8, 1)].map(|(descriptor, model, device)| {
        let round =
            RoundParameters::new(&dealing.fixture.layout, 4, &[descriptor; 32], &[model; 32])
                .unwrap();
        EnvelopeContext {
            member_digest: UploadId::new(&round, &[device], &[0; 32]).member_digest,
            ..context
        }
    });
    for context in other_members.into_iter().chain([
        EnvelopeContext {
            sender_index: Some(0),
            ..context
        },
        EnvelopeContext {
            recipient_index: 2,
            ..context
        },
    ]) {
        assert_eq!(
            context.open_seeds(key, envelope, 3).err(),
            Some(SeedError::Envelope)
        );
    }
    for index in [0, 1119, 1120, envelope.len() - 1] {
        let mut altered = envelope.clone();
        altered[index] ^= 1;
        assert_eq!(
            dealing.open_envelope(1, &altered).err(),
            Some(SeedError::Envelope)
        );
        assert_eq!(
            dealing.open_envelope(1, &envelope[..index]).err(),
            Some(SeedError::Envelope)
        );
    }
    let bytes = key.to_public_key().to_bytes();
    assert_eq!(
        RoundPublicKey::from_bytes(&bytes),
        Some(key.to_public_key())
    );
    assert_eq!(RoundPublicKey::from_bytes(&bytes[1..]), None);
    assert_eq!(
        RoundPublicKey::from_bytes(&[0xff; RoundPublicKey::ENCODED_SIZE]),
        None
    );
}

#[test]
fn seeds_of_another_replica_round_or_upload_are_neither_summed_nor_checked() {
    let dealing = Dealing::new(4);
    let (fixture, seeds) = (
        &dealing.fixture,
        dealing.fixture.open_seeds(&dealing.upload, 0),
    );
    let other_round = RoundParameters::new(&fixture.layout, 4, &[0; 32], &[0; 32]).unwrap();
    for mut sum in [
        ReplicaSum::new(&fixture.round, 1).unwrap(),
        ReplicaSum::new(&other_round, 0).unwrap(),
    ] {
        assert_eq!(sum.add_seeds(&seeds), Err(SeedError::Mismatch));
        assert_eq!(
            sum.add_sum(&ReplicaSum::new(&fixture.round, 0).unwrap()),
            Err(SeedError::Mismatch)
        );
    }
    for (round, upload) in [
        (&fixture.round, &fixture.build_valid_upload(1)),
        (&other_round, &dealing.upload),
    ] {
        let verdict = SeedChecker::new(round)
            .unwrap()
            .check_seeds(&ExpandedProof::new(upload.parse_proof()), &seeds);
        assert_eq!(verdict, Err(Rejection::Damaged));
    }
}

#[test]
fn with_constant_randomness_each_input_changes_every_seed() {
    let fixture = Dealing::new(4).fixture;
    let (mut other_values, mut other_keys) = (fixture.values.clone(), fixture.round_keys.clone());
    (other_values[768], other_keys[3]) =
        (0, Some(RoundSecretKey::derive(&[9; 32]).to_public_key()));
    let (update, other_update) = (
        fixture.commit_values(&fixture.values),
        fixture.commit_values(&other_values),
    );
    let [other_descriptor, other_model] = [(0, 8), (7, 0)].map(|(descriptor, model)| {
        RoundParameters::new(&fixture.layout, 4, &[descriptor; 32], &[model; 32]).unwrap()
    });
    let (round, keys) = (&fixture.round, &fixture.round_keys[..]);
    let inputs = [
        (round, keys, 0, &update, 0, 0),
        (&other_descriptor, keys, 0, &update, 0, 0),
        (&other_model, keys, 0, &update, 0, 0),
        (round, &other_keys, 0, &update, 0, 0),
        (round, &keys[..3], 0, &update, 0, 0),
        (round, keys, 1, &update, 0, 0),
        (round, keys, 0, &other_update, 0, 0),
        (round, keys, 0, &update, 1, 0),
        (round, keys, 0, &update, 0, 1),
    ];
    let seeds = std::collections::BTreeSet::from_iter(inputs.iter().flat_map(
        |&(round, keys, device, update, randomness, attempt_index)| {
            let attempt = UploadAttempt::new(
                round,
                keys,
                &[device],
                update,
                &[randomness; 32],
                attempt_index,
            )
            .unwrap();
            [&attempt.seeds[..], &attempt.private_seed].concat()
        },
    ));
    assert_eq!(seeds.len(), 5 * inputs.len());
}

/// Equal pads would show which runs are zero, and enough proofs would give every value.
#[test]
fn the_same_seeds_under_another_id_give_other_pads() {
    let fixture = Fixture::with_short_rows();
    let (update, mut body) = (
        fixture.commit_values(&[]),
        vec![0; fixture.layout.body_size()],
    );
    let [first, second] = [0, 1].map(|digest| {
        let mut attempt = fixture.start_attempt(0, &update);
        attempt.id = UploadId::new(&fixture.round, &[0], &[digest; 32]);
        let (share, mut fields) = (
            Share::new(&attempt.id, 0, &attempt.seeds[0]),
            Vec::<Vec<u8>>::new(),
        );
        let (proof, _) = prover::run_prover(&attempt, &mut body, &mut |step| match step {
            Step::Secrets { noise, .. } => fields.push(bytemuck::cast_slice(noise).to_vec()),
            Step::AuxiliaryRows { rows, .. } => {
                fields.push(bytemuck::cast_slice(&rows[rows.len() - 1]).to_vec())
            }
            _ => (),
        });
        let mut sum = ShareSum::new(&fixture.layout);
        sum.add_share(&share);
        let parts: [&[u8]; 5] = [
            bytemuck::cast_slice(&sum.key),
            bytemuck::cast_slice(&sum.blindings),
            bytemuck::cast_slice(&sum.pads),
            bytemuck::cast_slice(&share.fingerprint_pad),
            bytemuck::bytes_of(&proof.masked_integers[0]),
        ];
        [fields, parts.map(<[u8]>::to_vec).to_vec()].concat()
    });
    assert!(first.len() == 7 && first.iter().zip(&second).all(|(left, right)| left != right));
}

/// Pads that are added over the integers would distinguish updates with equal sums.
#[test]
fn released_pads_are_reduced() {
    let fixture = Fixture::with_short_rows();
    let sums = fixture.sum_uploads(&[0, 1].map(|index| fixture.build_valid_upload(index)));
    assert!(
        sums.releases[0]
            .complete_with(&sums.releases[1])
            .unwrap()
            .pads
            .iter()
            .all(|pad| *pad < MODULUS)
    );
}
