//! The operations that `onesum bench` times, on full-range random 32-bit values.

use std::hint::black_box;

use anyhow::{Context, ensure};
use onesum_crypto::{MaskedSum, ReplicaSum, SeedChecker};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    BatchSigner, CertifiedBatch, Digest, Document, MemberList, Release, Round, RoundNumber,
    Submission, UploadCache, UploadPrefix, VerifiedOutcome, open_sum, prepare_submission,
};
use rand::prelude::*;
use rayon::prelude::*;

use super::{Measurement, time_operation};

/// What one of three aggregators commits at once, with 28,000 uploads in 180 s. At the default
/// dimension they exceed a last-level cache, so each is read from memory.
const BATCH_LENGTH: usize = 26;
/// Shortens a batch of larger uploads.
const MAX_BATCH_BYTES: usize = 512 << 20;
/// The rows of a phone's routine check.
const SAMPLED_ROW_COUNT: usize = 4;

type Operation = fn(&Workload) -> anyhow::Result<Measurement>;

pub(super) const OPERATIONS: [Operation; 10] = [
    Workload::measure_submission,
    Workload::measure_row_check,
    Workload::measure_sum_check,
    Workload::measure_audit,
    Workload::measure_validation,
    Workload::measure_addition,
    Workload::measure_unmasking,
    |workload| workload.measure_vote("enclave: check one upload's seeds", false),
    |workload| workload.measure_vote("enclave: and its proof", true),
    Workload::measure_seed_sum,
];

/// One batch of uploads, and a published round in which they are the only members with a body. The
/// time to check an entry does not depend on the other members' updates.
pub(super) struct Workload {
    fixture: Fixture,
    round: Round,
    update: Vec<i32>,
    submissions: Vec<Submission>,
    batch: CertifiedBatch,
    members: MemberList,
    outcome: VerifiedOutcome,
    result: Vec<u8>,
}

impl Workload {
    pub fn generate(dimension: u32, member_count: u32) -> anyhow::Result<Self> {
        let fixture = Fixture::new(dimension);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let update: Vec<i32> = rand::rng().random_iter().take(dimension as usize).collect();
        let batch_length = BATCH_LENGTH.min(MAX_BATCH_BYTES.div_ceil(round.upload_size())) as u64;
        let submissions: Vec<_> = ((0..batch_length).into_par_iter())
            .map(|index| fixture.prepare(&round, index, &update))
            .collect();
        let mut entries = Vec::from_iter(submissions.iter().map(|submission| submission.entry));
        let indexes = (batch_length..u64::from(member_count)).into_par_iter();
        entries.par_extend(indexes.map(|index| fixture.sign_cheap_entry(&round, index)));
        let mut members = MemberList::default();
        entries
            .into_iter()
            .try_for_each(|entry| members.push(entry))?;
        let (outcome, result) =
            fixture.publish_sum(&round, Digest::default(), &members, &submissions);
        Ok(Self {
            outcome: VerifiedOutcome::new(fixture.certify(outcome), round.task(), round.number())?,
            batch: fixture.certify_batch(&round, &submissions),
            fixture,
            round,
            update,
            submissions,
            members,
            result,
        })
    }

    fn measure_submission(&self) -> anyhow::Result<Measurement> {
        let (device, round) = (self.fixture.derive_device(0), &self.round);
        let prepare = || {
            Ok(prepare_submission(
                round,
                &device,
                &self.update,
                &mut rand::rng(),
            )?)
        };
        Ok(time_operation("client: mask, prove and sign", prepare)?.into())
    }

    fn measure_row_check(&self) -> anyhow::Result<Measurement> {
        let check_rows = || {
            let range = self
                .outcome
                .locate_index()
                .context("the result has no index")?;
            let index = self.outcome.verify_index(&self.result[range])?;
            for row_index in index.sample_rows(SAMPLED_ROW_COUNT, &rand::random()) {
                let range = index
                    .locate_row(row_index)
                    .context("the index lacks a row")?;
                index.check_row(row_index, &self.result[range])?;
            }
            Ok(())
        };
        Ok(time_operation("verifier: check sampled rows", check_rows)?.into())
    }

    fn measure_sum_check(&self) -> anyhow::Result<Measurement> {
        let check_sum = || Ok(self.outcome.verify_sum(&self.result)?);
        let scale_value = |&value| i64::from(value) * self.submissions.len() as i64;
        let values = check_sum()?.into_values().into_iter();
        ensure!(
            values.eq(self.update.iter().map(scale_value)),
            "unmasking gave a wrong sum"
        );
        Ok(time_operation("verifier: check the sum", check_sum)?.into())
    }

    fn measure_audit(&self) -> anyhow::Result<Measurement> {
        let members = self.members.to_bytes();
        let audit = || Ok(self.outcome.audit_members(&members)?);
        Ok(time_operation("verifier: audit the member list", audit)?.into())
    }

    fn measure_validation(&self) -> anyhow::Result<Measurement> {
        let Submission { entry, body, .. } = &self.submissions[0];
        let validate = || {
            let (prefix, masked_body) = body.split_at(self.round.body_offset());
            let mut validator = UploadPrefix::parse(&self.round, entry, prefix)?.create_validator();
            validator.update(masked_body);
            Ok(validator.finalize()?)
        };
        Ok(Measurement {
            timing: time_operation("aggregator: validate one upload", validate)?,
            baseline: Some(time_operation("BLAKE3 (hash roofline)", || {
                Ok(Digest::hash_bytes(body))
            })?),
        })
    }

    fn measure_addition(&self) -> anyhow::Result<Measurement> {
        let offset = self.round.body_offset();
        let bodies = Vec::from_iter(self.submissions.iter().map(|one| &one.body[offset..]));
        let timing = time_operation("aggregator: add one upload", || {
            Ok(MaskedSum::new(&self.round.to_parameters()).add_bodies(&bodies)?)
        })?;
        let mut sum = bodies[0].to_vec();
        let baseline = time_operation("XOR (memory roofline)", || {
            for &body in &bodies {
                black_box(&mut sum)
                    .iter_mut()
                    .zip(body)
                    .for_each(|(sum, addend)| *sum ^= addend);
            }
            Ok(())
        })?;
        Ok(Measurement {
            timing: timing.divide_by(bodies.len()),
            baseline: Some(baseline.divide_by(bodies.len())),
        })
    }

    fn measure_unmasking(&self) -> anyhow::Result<Measurement> {
        let masked_sum = self.fixture.sum_submissions(&self.round, &self.submissions);
        let row_sums = self.batch.decode_row_sums(&self.round)?;
        let release = Release {
            descriptor: *self.round.descriptor(),
            members: self.members.to_set(),
            model_digest: self.round.model_digest(),
            row_sums_digest: Digest(row_sums.compute_digest()),
        };
        let replica_sums = [self.sum_seeds(0)?, self.sum_seeds(1)?];
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
        let unmask =
            || Ok(pool.install(|| open_sum(&masked_sum, &release, &row_sums, &replica_sums))?);
        Ok(time_operation("aggregator: unmask one round", unmask)?.into())
    }

    fn measure_vote(
        &self,
        name: &'static str,
        verifies_proofs: bool,
    ) -> anyhow::Result<Measurement> {
        let Self { fixture, round, .. } = self;
        let signer = BatchSigner {
            round,
            link_digest: round
                .task()
                .link_digest()
                .context("the task has no genesis")?,
            replica_index: 0,
            round_key: &fixture.derive_round_key(round.number(), 0),
            voting_key: &fixture.voting_keys[0],
            seed_checker: &SeedChecker::new(&round.to_parameters())?,
            cache: &UploadCache::default(),
        };
        let views =
            (self.submissions.iter()).map(|one| fixture.parse_prefix(round, one).to_view(0));
        let views = Vec::from_iter(views);
        let timing = time_operation(name, || {
            // A cache of an earlier iteration would skip the checks.
            let cache = &UploadCache::default();
            let reply =
                BatchSigner { cache, ..signer }.sign_batch(views.clone(), verifies_proofs)?;
            ensure!(reply.rejections.is_empty(), "a valid upload was rejected");
            Ok(())
        })?;
        Ok(timing.divide_by(views.len()).into())
    }

    fn measure_seed_sum(&self) -> anyhow::Result<Measurement> {
        let round_key = self.fixture.derive_round_key(self.round.number(), 0);
        let view = self.batch.to_view(0);
        let timing = time_operation("enclave: add one member's seeds", || {
            Ok(view.sum_batch(&self.round, 0, &round_key)?)
        })?;
        Ok(timing.divide_by(self.submissions.len()).into())
    }

    fn sum_seeds(&self, replica_index: u8) -> anyhow::Result<ReplicaSum> {
        let round_key = (self.fixture).derive_round_key(self.round.number(), replica_index);
        let mut sum = ReplicaSum::new(&self.round.to_parameters(), replica_index.into())?;
        for member in self.batch.to_view(replica_index).members {
            sum.add_seeds(&member.open_seeds(&self.round, replica_index, &round_key)?)?;
        }
        Ok(sum)
    }
}
