//! A replica's sums over certified batches, the repair of its envelopes, and its release.

use std::sync::LazyLock;

use onesum_crypto::MaskedSum;
use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

use crate::case::alter;
use crate::scenario::*;

/// A round whose `max_clients` is its `min_member_count`, with 1,000 members that submit zeros.
struct FullRound {
    fixture: Fixture,
    round: Round,
    batches: Vec<CertifiedBatch>,
    masked_sum: MaskedSum,
}

impl FullRound {
    fn new(replica_count: usize) -> Self {
        let fixture =
            Fixture::with_replica_count(replica_count, |parameters| parameters.max_clients = 1000);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let (batches, masked_sum) = fixture.certify_cheap_batches(&round, 0..1000);
        Self {
            fixture,
            round,
            batches,
            masked_sum,
        }
    }

    fn accumulate(&self, replica_index: u8, batches: &[CertifiedBatch]) -> (u8, MemberAccumulator) {
        accumulate_batches(&self.fixture, &self.round, replica_index, batches)
    }

    fn sum(&self, replica_index: u8, batch: &BatchView) -> Result<BatchSums, BatchError> {
        sum_view(&self.fixture, &self.round, replica_index, batch)
    }

    /// Returns what replicas 0 and 1 forward to replica 3 for the first member of `batch`.
    fn forward_seeds(&self, batch: &CertifiedBatch, recipient_key: &RoundSecretKey) -> Envelope {
        Envelope::Forwarded([0, 1].map(|index| {
            let round_key = self.fixture.derive_round_key(self.round.number(), index);
            let seeds = batch.to_view(index).members[0].open_seeds(&self.round, index, &round_key);
            (
                index,
                seeds
                    .unwrap()
                    .forward_seeds(3, &recipient_key.to_public_key())
                    .unwrap(),
            )
        }))
    }
}

static FULL: LazyLock<FullRound> = LazyLock::new(|| FullRound::new(4));

#[test]
fn any_two_of_four_or_six_replicas_open_the_same_result() {
    for full in [&FULL, &FullRound::new(6)] {
        let accumulators = Vec::from_iter(
            (0..full.round.seed_count()).map(|index| full.accumulate(index, &full.batches)),
        );
        let expected = open_accumulators(&full.masked_sum, &accumulators).result;
        for (index, first) in accumulators.iter().enumerate() {
            for second in &accumulators[..index] {
                let opened = open_accumulators(&full.masked_sum, &[second.clone(), first.clone()]);
                assert_eq!(opened.result, expected);
            }
        }
    }
}

#[test]
fn a_key_is_exported_only_for_the_whole_set_and_only_from_the_floor_on() {
    let (_, partial) = FULL.accumulate(0, &FULL.batches[1..]);
    assert_eq!(partial.export_key(&partial.to_release()), None);

    let (_, whole) = FULL.accumulate(0, &FULL.batches);
    let release = whole.to_release();
    assert_eq!(
        format!("{:?}", whole.export_key(&release)),
        "Some(ReleasedKey(..))"
    );
    assert_eq!(partial.export_key(&release), None);
    let edits: [fn(&mut Release); 4] = [
        |release| release.members.root.0[0] ^= 1,
        |release| release.row_sums_digest.0[0] ^= 1,
        |release| release.model_digest.0[0] ^= 1,
        |release| release.descriptor.round.0 += 1,
    ];
    for edit in edits {
        assert_eq!(whole.export_key(&alter(&release, edit)), None);
    }
}

#[test]
fn a_refused_append_changes_nothing() {
    let FullRound {
        fixture,
        round,
        batches,
        ..
    } = &*FULL;
    let (_, mut accumulator) = FULL.accumulate(0, &batches[..31]);
    let sum_devices = |round: &Round, index, devices| {
        let (batches, _) = fixture.certify_cheap_batches(round, devices);
        sum_view(fixture, round, index, &batches[0].to_view(index)).unwrap()
    };
    let mut doubled = sum_devices(round, 0, 992..993);
    doubled.add_sums(&sum_devices(round, 0, 992..994));
    let repeat_device = |index| AppendError::RepeatedDevice(fixture.derive_device(index).id());
    let other_model = round.clone().with_model(ModelDigest([1; 32]));
    for (sums, expected) in [
        (sum_devices(round, 0, 991..993), repeat_device(991)),
        (doubled, repeat_device(992)),
        (
            sum_devices(round, 0, 992..1001),
            AppendError::TooManyMembers,
        ),
        (sum_devices(round, 1, 992..993), AppendError::OtherRound),
        (
            sum_devices(&other_model, 0, 992..993),
            AppendError::OtherRound,
        ),
    ] {
        assert_eq!(accumulator.add_sums(&sums), Err(expected));
    }
    accumulator
        .add_sums(&sum_devices(round, 0, 992..1000))
        .unwrap();
    let (_, expected) = FULL.accumulate(0, batches);
    let release = expected.to_release();
    assert_eq!(
        accumulator.export_key(&release).unwrap(),
        expected.export_key(&release).unwrap()
    );
}

#[test]
fn only_the_certified_members_and_row_sums_are_added() {
    let valid = FULL.batches[0].to_view(3);
    let other = FULL.batches[1].to_view(3);
    type Edit<'a> = &'a dyn Fn(&mut BatchView);
    let edits: [Edit; 5] = [
        &|batch| _ = batch.members.pop(),
        &|batch| batch.members.swap(0, 1),
        &|batch| batch.members[0] = other.members[0].clone(),
        &|batch| batch.members[0].header[0] ^= 1,
        &|batch| batch.row_sums.clone_from(&other.row_sums),
    ];
    for edit in edits {
        assert_eq!(
            FULL.sum(3, &alter(&valid, edit)).err(),
            Some(BatchError::OtherContents)
        );
    }
    let unsigned = alter(&valid, |batch| batch.certificate.checker_votes.clear());
    assert_eq!(
        FULL.sum(3, &unsigned).err(),
        Some(VoteError::WrongCount { expected_count: 3 }.into())
    );
}

/// Anyone can seal an envelope. With known seeds at two replicas, the difference of the releases
/// would unmask the member.
#[test]
fn a_substituted_envelope_or_repair_is_refused() {
    let FullRound { fixture, round, .. } = &*FULL;
    let [genuine, substitute] =
        [1, 2].map(|value| fixture.certify_batch(round, &[fixture.prepare(round, 0, &[value])]));
    let round_key = fixture.derive_round_key(round.number(), 3);
    let sum_with = |envelope| {
        FULL.sum(
            3,
            &alter(&genuine.to_view(3), |batch| {
                batch.members[0].envelope = envelope
            }),
        )
        .err()
    };
    assert_eq!(sum_with(FULL.forward_seeds(&genuine, &round_key)), None);
    let mut substitute_view = substitute.to_view(3).members.remove(0);
    substitute_view.envelope = FULL.forward_seeds(&substitute, &round_key);
    for envelope in [
        substitute.to_view(3).members[0].envelope.clone(),
        substitute_view.envelope.clone(),
    ] {
        assert_eq!(sum_with(envelope), Some(BatchError::NeedsSeeds(vec![0])));
    }
    let with_header = alter(&genuine.to_view(3), |batch| {
        batch.members[0] = MemberView {
            entry: batch.members[0].entry,
            ..substitute_view
        };
    });
    assert_eq!(
        FULL.sum(3, &with_header).err(),
        Some(BatchError::OtherContents)
    );
}

#[test]
fn an_upload_that_precedes_a_join_enters_the_new_member_s_sum() {
    let FullRound {
        fixture,
        round,
        batches,
        ..
    } = &*FULL;
    let (last_batches, _) = fixture.certify_cheap_batches(round, 992..999);
    let (_, mut accumulator) = FULL.accumulate(3, &[&batches[..31], &last_batches].concat());
    // Replica 3 was down, so the announcement had no key of its index.
    let announcement = alter(&fixture.announce(round), |it| it.round_keys.truncate(3));
    let submission = fixture.prepare(&announcement.verify(&fixture.trust).unwrap(), 999, &[42]);
    assert!(!fixture.parse_prefix(round, &submission).has_envelope(3));
    let batch = fixture.certify_batch(round, std::slice::from_ref(&submission));

    let (mut view, new_key) = (batch.to_view(3), RoundSecretKey::derive(&[7; 32]));
    let mut sums = BatchSums::new(round, 3).unwrap();
    assert_eq!(
        sums.add_batch(&view, &new_key, &Default::default()),
        Err(BatchError::NeedsSeeds(vec![0]))
    );
    view.members[0].envelope = FULL.forward_seeds(&batch, &new_key);
    sums.add_batch(&view, &new_key, &Default::default())
        .unwrap();
    accumulator.add_sums(&sums).unwrap();

    let (cheap_batches, mut masked_sum) = fixture.certify_cheap_batches(round, 0..999);
    masked_sum
        .add_bodies(&[&submission.body[round.body_offset()..]])
        .unwrap();
    let other = FULL.accumulate(0, &[cheap_batches, vec![batch]].concat());
    let opened = open_accumulators(&masked_sum, &[other, (3, accumulator.clone())]);
    let outcome = Outcome::new(
        round,
        Digest::default(),
        accumulator.to_set(),
        Digest::default(),
        opened.verdict,
    );
    assert_eq!(
        verify_outcome(fixture, outcome)
            .verify_sum(&opened.result)
            .unwrap()
            .values(),
        [42]
    );
}
