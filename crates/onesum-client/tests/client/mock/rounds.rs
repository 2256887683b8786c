//! Finished rounds with real entries.

use std::sync::LazyLock;

use onesum_client::ResultFiles;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Document, Hashable, MIN_MEMBER_COUNT, MemberList, ModelDigest, Outcome, Receipt, RoundNumber,
};

pub const PUBLISHED_DIMENSION: u32 = 40;
pub const PUBLISHED_MODEL: ModelDigest = ModelDigest([7; 32]);

#[derive(Clone)]
pub struct FinishedRound {
    pub previous: Outcome,
    pub outcome: Outcome,
    pub members: MemberList,
    pub sum: Vec<i64>,
    pub result: Vec<u8>,
    pub commitments: Vec<u8>,
}

/// Round 2, published with the fewest members, after an empty round 1.
pub fn get_published_round() -> &'static FinishedRound {
    static ROUND: LazyLock<FinishedRound> = LazyLock::new(|| {
        let fixture = Fixture::new(PUBLISHED_DIMENSION);
        let mut members = MemberList::default();
        let previous = fixture.build_aborted_outcome(
            &fixture.derive_round(RoundNumber(1)),
            Default::default(),
            &members,
        );
        let round = fixture
            .derive_round(RoundNumber(2))
            .with_model(PUBLISHED_MODEL);
        let mut submissions = Vec::new();
        let mut sum = vec![0; PUBLISHED_DIMENSION as usize];
        for device_index in 0..MIN_MEMBER_COUNT as i32 {
            let update: Vec<i32> = (0..PUBLISHED_DIMENSION as i32)
                .map(|index| (index - 20) * (100_000_000 - device_index))
                .collect();
            let submission = fixture.prepare(&round, device_index as u64, &update);
            members.push(submission.entry).unwrap();
            submissions.push(submission);
            sum.iter_mut()
                .zip(update)
                .for_each(|(total, value)| *total += i64::from(value));
        }
        let (outcome, result) =
            fixture.publish_sum(&round, previous.digest(), &members, &submissions);
        FinishedRound {
            previous,
            outcome,
            members,
            result,
            commitments: fixture.encode_commitments(&round, &submissions),
            sum,
        }
    });
    &ROUND
}

impl FinishedRound {
    pub fn to_files(&self, fixture: &Fixture) -> ResultFiles {
        ResultFiles {
            epochs: Some(fixture.trust.task.to_chain().to_bytes().into()),
            outcome: fixture.certify(self.outcome).to_bytes().into(),
            previous_outcome: Some(fixture.certify(self.previous).to_bytes().into()),
            sum: Some(self.result.clone().into()),
            inclusion_proof: None,
            members: Some(self.members.to_bytes().into()),
        }
    }

    pub fn sign_member_receipt(&self, fixture: &Fixture) -> Receipt {
        fixture.sign_receipt(self.outcome.round(), &self.members.entries()[7])
    }

    /// Signs a receipt for an entry of `device_index` that the round does not contain.
    pub fn sign_omitted_receipt(&self, fixture: &Fixture, device_index: u64) -> Receipt {
        let round = fixture.derive_round(self.outcome.round());
        let entry = fixture
            .prepare(&round, device_index, &[1; PUBLISHED_DIMENSION as usize])
            .entry;
        fixture.sign_receipt(round.number(), &entry)
    }
}
