//! One task whose first round is aborted and whose second is published with exactly 1,000 members.

use std::sync::LazyLock;

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

pub const DIMENSION: usize = 7;

/// The model of [`ROUND`].
pub const MODEL: &[u8] = b"model";

pub const STORAGE_LOST: Verdict = Verdict::Aborted {
    reason: AbortReason::StorageLost,
    released: None,
};

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    Fixture::with_parameters(|parameters| {
        parameters.dimension = DIMENSION as u32;
        parameters.selection_ppm = 750_000;
    })
});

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
        sum: Vec::new(),
        opening: Vec::new(),
    }
});

/// Round 2. Its sum is unmasked from the uploads, as an aggregator computes it.
pub static PUBLISHED: LazyLock<FinishedRound> = LazyLock::new(|| {
    let device_indexes = list_selected(&ROUND).take(MIN_MEMBER_COUNT as usize);
    let submissions: Vec<_> = device_indexes.map(|index| prepare(&ROUND, index)).collect();
    let members = build_list(submissions.iter().map(|submission| submission.entry));
    let masked_sum = FIXTURE.sum_submissions(&ROUND, &submissions).unwrap();
    let mut accumulator =
        MemberAccumulator::new(ROUND.clone(), FIXTURE.derive_round_key(ROUND.number()));
    for entries in members.entries().chunks(300) {
        let sums = accumulator.round_key().sum_entries(&ROUND, entries);
        accumulator.add_sums(&sums.unwrap());
    }
    let release = accumulator.to_release(masked_sum.compute_digest());
    let OpenedSum { result, verdict } = masked_sum
        .open_sum(&release, &accumulator.export_key())
        .unwrap();
    let list_digest = Digest::hash_bytes(&members.to_bytes());
    let outcome = Outcome::new(
        &ROUND,
        ABORTED.outcome.digest(),
        members.to_set(),
        list_digest,
        verdict,
    );
    assert!(outcome.is_consistent_with(Some(&release)));
    let (sum, opening) = split_result(&result, DIMENSION).unwrap();
    FinishedRound {
        members,
        outcome,
        sum,
        opening: opening.into(),
    }
});

pub struct FinishedRound {
    pub members: MemberList,
    pub outcome: Outcome,
    /// Empty after an abort.
    pub sum: Vec<i64>,
    /// Empty after an abort.
    pub opening: Vec<u8>,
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
    Entry::sign(
        &ROUND,
        device,
        entry.encapsulation,
        entry.commitment,
        entry.body_digest,
    )
}

/// Signs all three votes with the receipt key, the only key that an aggregator holds.
pub fn certify_with_receipt_key<T: Statement>(statement: T) -> Certificate<T> {
    let votes = [0, 1, 2].map(|index| Vote::sign(&statement, index, &FIXTURE.receipt_key));
    Certificate { statement, votes }
}
