//! Rounds of one device, whose secrets are known, and the servers' processing of its upload.

use std::sync::LazyLock;

use onesum_crypto::{MaskedSum, ReplicaSum, RowSums, UnmaskedResult};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{CertifiedBatch, Round, RoundNumber, Submission, TaskParameters, ValueType};

/// Layouts of few values, of narrow values with six seeds, and of floats.
pub static ROUNDS: LazyLock<[TestRound; 3]> = LazyLock::new(|| {
    [
        TestRound::new(4, |parameters| parameters.dimension = 7),
        TestRound::new(6, |parameters| {
            (parameters.dimension, parameters.value_bits) = (700, 2);
        }),
        TestRound::new(4, |parameters| {
            parameters.dimension = 1_500;
            parameters.value_type = ValueType::Floats {
                level: 2,
                scalar_count: 2,
                scalar_bound: 300,
            };
        }),
    ]
});

/// Returns the round that the first byte of `input` selects, and the remaining bytes.
pub fn select_round(input: &[u8]) -> (&'static TestRound, &[u8]) {
    let (&index, rest) = input.split_first().unwrap_or((&0, input));
    (&ROUNDS[usize::from(index) % ROUNDS.len()], rest)
}

/// Returns each round's seed, behind the byte that [`select_round`] reads.
pub fn build_round_seeds(build_seed: impl Fn(&TestRound) -> Vec<u8>) -> Vec<Vec<u8>> {
    (0..)
        .zip(ROUNDS.iter())
        .map(|(index, round)| [vec![index], build_seed(round)].concat())
        .collect()
}

/// A round with one honest upload.
pub struct TestRound {
    pub fixture: Fixture,
    pub round: Round,
    pub submission: Submission,
    pub batch: CertifiedBatch,
    pub masked_sum: MaskedSum,
    pub row_sums: RowSums,
    /// Those of replicas 0 and 1.
    pub replica_sums: [ReplicaSum; 2],
    pub result: UnmaskedResult,
}

impl TestRound {
    fn new(replica_count: usize, edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let fixture = Fixture::with_replica_count(replica_count, edit);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let dimension = round.task().parameters().dimension as usize;
        let update = Vec::from_iter((-2..2).cycle().take(dimension));
        let submissions = [fixture.prepare(&round, 0, &update)];
        let batch = fixture.certify_batch(&round, &submissions);
        let replica_sums = [0, 1].map(|index| {
            let round_key = fixture.derive_round_key(round.number(), index);
            let seeds = batch.to_view(index).members[0].open_seeds(&round, index, &round_key);
            let mut sum = ReplicaSum::new(&round.to_parameters(), index.into()).unwrap();
            sum.add_seeds(&seeds.unwrap()).unwrap();
            sum
        });
        let masked_sum = fixture.sum_submissions(&round, &submissions);
        let row_sums = batch.decode_row_sums(&round).unwrap();
        let [submission] = submissions;
        Self {
            result: masked_sum.unmask(&replica_sums, 1, &row_sums).unwrap(),
            fixture,
            round,
            submission,
            batch,
            masked_sum,
            row_sums,
            replica_sums,
        }
    }

    /// Asserts that the sums give the honest result, or none.
    pub fn check_unmasking(&self, masked_sum: &MaskedSum, replica_sums: &[ReplicaSum]) {
        if let Ok(result) = masked_sum.unmask(replica_sums, 1, &self.row_sums) {
            assert!(result.bytes == self.result.bytes);
        }
    }
}
