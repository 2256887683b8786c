//! One task whose first round is aborted and whose second is published with exactly 1,000 members.

use std::sync::LazyLock;
use std::thread;

use onesum_protocol::testing::{Fixture, sign_votes};
use onesum_protocol::*;

pub const DIMENSION: usize = 7;

/// The model of [`ROUND`].
pub const MODEL: &[u8] = b"model";

pub const STORAGE_LOST: Verdict = Verdict::Aborted {
    reason: AbortReason::StorageLost,
    released: None,
};

/// The first round after one recovery.
pub const RECOVERED_ROUND: RoundNumber = RoundNumber(ROUNDS_PER_RECOVERY + 1);

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::with_parameters(set_parameters));

/// The round that most cases refer to.
pub static ROUND: LazyLock<Round> = LazyLock::new(|| {
    FIXTURE
        .derive_round(RoundNumber(2))
        .with_model(ModelDigest::hash_model(MODEL))
});

/// Round 1, aborted with three members.
pub static ABORTED: LazyLock<FinishedRound> = LazyLock::new(|| {
    let round = FIXTURE.derive_round(RoundNumber::FIRST);
    let entries = list_selected(&round)
        .take(3)
        .map(|index| prepare(&round, index).entry);
    let members = build_list(entries);
    let outcome = FIXTURE.build_aborted_outcome(&round, Digest::default(), &members);
    FinishedRound {
        members,
        outcome,
        result: Vec::new(),
        commitments: Vec::new(),
    }
});

/// Round 2. Its uploads pass the replicas' checks, and its sum is unmasked as an aggregator does it.
pub static PUBLISHED: LazyLock<FinishedRound> = LazyLock::new(|| {
    let device_indexes = Vec::from_iter(list_selected(&ROUND).take(MIN_MEMBER_COUNT as usize));
    let certify = |indexes: &[u64]| {
        let submissions = Vec::from_iter(indexes.iter().map(|&index| prepare(&ROUND, index)));
        (FIXTURE.certify_batch(&ROUND, &submissions), submissions)
    };
    let (batches, submissions): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let chunks = device_indexes.chunks(MAX_BATCH_SIZE);
        let threads = Vec::from_iter(chunks.map(|indexes| scope.spawn(|| certify(indexes))));
        threads.into_iter().map(|one| one.join().unwrap()).unzip()
    });
    let members = build_list(
        batches
            .iter()
            .flat_map(|batch| batch.list_entries().copied()),
    );
    let masked_sum = FIXTURE.sum_submissions(&ROUND, &submissions.concat());
    let accumulators = [1, 3].map(|index| accumulate_batches(&FIXTURE, &ROUND, index, &batches));
    let OpenedSum { result, verdict } = open_accumulators(&masked_sum, &accumulators);
    let list_digest = Digest::hash_bytes(&members.to_bytes());
    let outcome = Outcome::new(
        &ROUND,
        ABORTED.outcome.digest(),
        members.to_set(),
        list_digest,
        verdict,
    );
    assert!(outcome.is_consistent_with(Some(&accumulators[0].1.to_release())));
    FinishedRound {
        members,
        outcome,
        result,
        commitments: FIXTURE.encode_commitments(&ROUND, &submissions.concat()),
    }
});

pub struct FinishedRound {
    pub members: MemberList,
    pub outcome: Outcome,
    /// The result file, which is empty after an abort.
    pub result: Vec<u8>,
    /// The commitment list, which is empty after an abort.
    pub commitments: Vec<u8>,
}

/// Returns an outcome and a result with the members of [`PUBLISHED`], and the sum of another update.
pub fn publish_other_sum() -> (Outcome, Vec<u8>) {
    let other_update = FIXTURE.prepare(&ROUND, find_first_selected(), &[1; DIMENSION]);
    let previous_digest = PUBLISHED.outcome.previous_digest;
    FIXTURE.publish_sum(&ROUND, previous_digest, &PUBLISHED.members, &[other_update])
}

pub fn set_parameters(parameters: &mut TaskParameters) {
    parameters.dimension = DIMENSION as u32;
    parameters.selection_ppm = 750_000;
}

/// Lists the indexes of the devices in the cohort of `round`.
pub fn list_selected(round: &Round) -> impl Iterator<Item = u64> {
    (0..).filter(|&index| round.is_selected(FIXTURE.derive_device(index).id()))
}

/// The index of the first member of [`ROUND`].
pub fn find_first_selected() -> u64 {
    list_selected(&ROUND).next().unwrap()
}

pub fn build_update(device_index: u64) -> [i32; DIMENSION] {
    let index = device_index as i32;
    [
        i32::MIN,
        i32::MAX,
        0,
        -1,
        index,
        -index * index,
        index.wrapping_mul(0x3c6e_f373),
    ]
}

pub fn prepare(round: &Round, device_index: u64) -> Submission {
    FIXTURE.prepare(round, device_index, &build_update(device_index))
}

pub fn build_list(entries: impl IntoIterator<Item = Entry>) -> MemberList {
    let mut list = MemberList::default();
    entries
        .into_iter()
        .for_each(|entry| list.push(entry).unwrap());
    list
}

/// Signs the fields of `entry` as `device` in [`ROUND`].
pub fn sign_again(device: &Device, entry: &Entry) -> Entry {
    Entry::sign(&ROUND, device, entry.header_digest, entry.proof_digest)
}

/// Signs all three votes with the receipt key, the only key that an aggregator holds.
pub fn certify_with_receipt_key<T: Statement>(statement: T) -> Certificate<T> {
    let link_digest = ROUND.task().link_digest().unwrap();
    let keys = vec![FIXTURE.receipt_key.clone(); 3];
    Certificate {
        votes: sign_votes(&Linked::new(link_digest, &statement), &keys),
        statement,
        link_digest,
    }
}

/// Certifies `outcome`, and runs the first part of its verification.
pub fn verify_outcome(fixture: &Fixture, outcome: Outcome) -> VerifiedOutcome {
    VerifiedOutcome::new(
        fixture.certify(outcome),
        &fixture.trust.task,
        outcome.round(),
    )
    .unwrap()
}

/// Aborts `round` of `fixture` without members.
pub fn abort_round(fixture: &Fixture, round: u64, previous_digest: Digest) -> VerifiedOutcome {
    let round = fixture.derive_round(RoundNumber(round));
    let outcome = fixture.build_aborted_outcome(&round, previous_digest, &MemberList::default());
    verify_outcome(fixture, outcome)
}

/// Sums `batch` as the replica at `replica_index`.
pub fn sum_view(
    fixture: &Fixture,
    round: &Round,
    replica_index: u8,
    batch: &BatchView,
) -> Result<BatchSums, BatchError> {
    let round_key = fixture.derive_round_key(round.number(), replica_index);
    batch.sum_batch(round, replica_index, &round_key)
}

/// Returns `replica_index` with its accumulator of `batches`.
pub fn accumulate_batches(
    fixture: &Fixture,
    round: &Round,
    replica_index: u8,
    batches: &[CertifiedBatch],
) -> (u8, MemberAccumulator) {
    let mut accumulator = MemberAccumulator::new(round.clone(), replica_index).unwrap();
    for batch in batches {
        let sums = sum_view(fixture, round, replica_index, &batch.to_view(replica_index));
        accumulator.add_sums(&sums.unwrap()).unwrap();
    }
    (replica_index, accumulator)
}

/// Releases the first accumulator's set at every replica, and unmasks `masked_sum`.
pub fn open_accumulators(
    masked_sum: &onesum_crypto::MaskedSum,
    accumulators: &[(u8, MemberAccumulator)],
) -> OpenedSum {
    let (_, first) = &accumulators[0];
    let (round, release) = (first.round(), first.to_release());
    let replica_sums = Vec::from_iter(accumulators.iter().map(|(index, accumulator)| {
        let key = accumulator.export_key(&release).unwrap();
        key.decode(round, *index).unwrap()
    }));
    let layout = round.task().layout();
    let row_sums = onesum_crypto::RowSums::from_bytes(layout, &first.encode_row_sums()).unwrap();
    open_sum(masked_sum, &release, &row_sums, &replica_sums).unwrap()
}

/// Replaces the voting key and the platform key of replica 0.
pub fn replace_first_replica(next: &mut Fixture) {
    next.voting_keys[0] = SigningKey::from_seed(&[1; 32]);
    next.platform_keys[0] = SigningKey::from_seed(&[2; 32]);
}
