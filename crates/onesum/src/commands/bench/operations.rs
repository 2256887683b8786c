//! The operations that `onesum bench` times, on full-range random 32-bit values.

use std::hint::black_box;
use std::num::NonZeroUsize;

use anyhow::{Context, ensure};
use onesum_crypto::baseline::{Blinding, PlainPedersen, add_aes_mask};
use onesum_crypto::testing::{MemoryUpload, prepare_with_restarts};
use onesum_crypto::{
    CertifiedSum, Challenge, ClippedUpdate, Commitment, Header, KeySum, ProvenUpload, Reply,
    Responder, RoundParameters, RunningSum, Seed, UploadClaim, Validator, check_batch,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Digest, Document, MemberList, Round, RoundNumber, VerifiedOutcome, prepare_submission,
};
use rand::prelude::*;
use rayon::prelude::*;

use super::{Measurement, time_operation};

const UPLOAD_ID: &[u8] = b"device";
const CHALLENGE_SEED: [u8; 32] = [1; 32];
/// What one of three aggregators commits at once, with 28,000 uploads in 180 s. At the default
/// dimension they exceed a last-level cache, so each is read from memory.
const BATCH_LENGTH: usize = 26;
/// Shortens a batch of larger uploads.
const MAX_BATCH_BYTES: usize = 512 << 20;

type Operation = fn(&Workload) -> anyhow::Result<Measurement>;

pub(super) const OPERATIONS: [Operation; 8] = [
    Workload::measure_submission,
    Workload::measure_sum_check,
    Workload::measure_audit,
    Workload::measure_validation,
    Workload::measure_addition,
    Workload::measure_unmasking,
    Workload::measure_reply,
    Workload::measure_key_sum,
];

/// One upload, and a published round in which it is the only member with a body. The time to check
/// a sum or an entry does not depend on the other members' updates.
pub(super) struct Workload {
    fixture: Fixture,
    round: Round,
    parameters: RoundParameters,
    update: Vec<i32>,
    body: Vec<u8>,
    seed: Seed,
    claim: UploadClaim,
    responder: Responder,
    members: MemberList,
    outcome: VerifiedOutcome,
    result: Vec<u8>,
    pedersen: PlainPedersen,
}

impl Workload {
    pub fn generate(dimension: u32, member_count: u32) -> anyhow::Result<Self> {
        let fixture = Fixture::new(dimension);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let (layout, parameters) = (*round.task().layout(), round.to_parameters());
        let update: Vec<i32> = rand::rng().random_iter().take(layout.dimension()).collect();
        let mut body = vec![0; layout.upload_size()];
        let clipped = ClippedUpdate::new(&layout, &update, &[], &[0; 32])?;
        let (seed, claim) = prepare_with_restarts(&parameters, UPLOAD_ID, &clipped, &mut body);
        drop(clipped);

        let submission = fixture.prepare(&round, 0, &update);
        let mut entries = vec![submission.entry];
        let indexes = (1..u64::from(member_count)).into_par_iter();
        entries.par_extend(indexes.map(|index| fixture.sign_cheap_entry(&round, index)));
        let mut members = MemberList::default();
        entries
            .into_iter()
            .try_for_each(|entry| members.push(entry))?;
        let (outcome, result) =
            fixture.publish_sum(&round, Digest::default(), &members, &[submission]);
        Ok(Self {
            outcome: VerifiedOutcome::new(fixture.certify(outcome), round.task(), round.number())?,
            responder: Responder::new(NonZeroUsize::MIN),
            pedersen: PlainPedersen::new_packed(&layout),
            fixture,
            round,
            parameters,
            update,
            body,
            seed,
            claim,
            members,
            result,
        })
    }

    fn measure_submission(&self) -> anyhow::Result<Measurement> {
        let device = self.fixture.derive_device(0);
        Ok(Measurement {
            timing: time_operation("client: mask, prove and sign", || {
                Ok(prepare_submission(
                    &self.round,
                    &device,
                    &self.update,
                    &mut rand::rng(),
                )?)
            })?,
            baseline: Some(time_operation("packed Pedersen alone", || {
                Ok(self.commit_with_baseline())
            })?),
        })
    }

    /// The baseline's time depends on the size of the sum, so its members all have the same update.
    fn measure_sum_check(&self) -> anyhow::Result<Measurement> {
        let member_count = self.members.count();
        let scale_value = |&value| i64::from(value) * i64::from(member_count);
        let sum: Vec<_> = self.update.iter().map(scale_value).collect();
        let commitment =
            std::iter::repeat_n(self.commit_with_baseline(), member_count as usize).sum();
        Ok(Measurement {
            timing: time_operation("verifier: check the sum", || {
                Ok(self.outcome.verify_sum(&self.result)?)
            })?,
            baseline: Some(time_operation("packed Pedersen", || {
                let is_valid =
                    self.pedersen
                        .verify_opening(&sum, &Blinding::default(), &commitment);
                ensure!(is_valid, "the baseline rejected a correct sum");
                Ok(())
            })?),
        })
    }

    fn measure_audit(&self) -> anyhow::Result<Measurement> {
        let members = self.members.to_bytes();
        Ok(Measurement {
            timing: time_operation("verifier: audit the member list", || {
                Ok(self.outcome.audit_members(&members)?)
            })?,
            baseline: None,
        })
    }

    fn measure_validation(&self) -> anyhow::Result<Measurement> {
        Ok(Measurement {
            timing: time_operation("aggregator: validate one upload", self.build_validation()?)?,
            baseline: Some(time_operation("BLAKE3 (hash roofline)", || {
                Ok(Digest::hash_bytes(&self.body))
            })?),
        })
    }

    fn measure_addition(&self) -> anyhow::Result<Measurement> {
        let proven = self.build_validation()?()?;
        let batch_length = BATCH_LENGTH.min(MAX_BATCH_BYTES.div_ceil(self.body.len()));
        let (bodies, mut sum) = (vec![self.body.clone(); batch_length], self.body.clone());
        let timing = time_operation("aggregator: add one upload", || {
            self.add_bodies(&proven, &bodies)
        })?;
        let baseline = time_operation("XOR (memory roofline)", || {
            for body in &bodies {
                black_box(&mut sum)
                    .iter_mut()
                    .zip(body)
                    .for_each(|(sum, addend)| *sum ^= addend);
            }
            Ok(())
        })?;
        Ok(Measurement {
            timing: timing.divide_by(batch_length),
            baseline: Some(baseline.divide_by(batch_length)),
        })
    }

    fn measure_unmasking(&self) -> anyhow::Result<Measurement> {
        let mut key_sum = KeySum::default();
        key_sum.add_seed(&self.seed);
        let sum = self.add_bodies(
            &self.build_validation()?()?,
            std::slice::from_ref(&self.body),
        )?;
        let sum = sum.close(1, &self.claim.commitment)?;
        let certified = CertifiedSum {
            member_count: 1,
            commitment_sum: self.claim.commitment,
            key_digest: key_sum.compute_digest(),
            masked_sum_digest: sum.compute_digest(),
        };
        let values = sum.decode_result(&key_sum).verify(&certified)?;
        ensure!(
            values
                .into_iter()
                .eq(self.update.iter().copied().map(i64::from)),
            "unmasking gave a wrong sum"
        );
        Ok(Measurement {
            timing: time_operation("aggregator: unmask one round", || {
                Ok(sum.decode_result(&key_sum))
            })?,
            baseline: None,
        })
    }

    fn measure_reply(&self) -> anyhow::Result<Measurement> {
        Ok(Measurement {
            timing: time_operation("enclave: answer one query", || self.answer_query())?,
            baseline: None,
        })
    }

    fn measure_key_sum(&self) -> anyhow::Result<Measurement> {
        let (mut key_sum, mut mask_sum) = (KeySum::default(), vec![0; self.update.len()]);
        Ok(Measurement {
            timing: time_operation("enclave: add one member's key", || {
                black_box(&mut key_sum).add_seed(&self.seed);
                Ok(())
            })?,
            baseline: Some(time_operation("AES mask per member", || {
                add_aes_mask(&self.seed, black_box(&mut mask_sum));
                Ok(())
            })?),
        })
    }

    fn commit_with_baseline(&self) -> Commitment {
        self.pedersen
            .commit_update(&self.update, &Blinding::default())
    }

    fn answer_query(&self) -> anyhow::Result<Reply> {
        let header = Header::from_bytes(self.body.first_chunk().context("a body has a header")?);
        Ok(self.responder.answer_query(
            &self.parameters,
            UPLOAD_ID,
            &self.seed,
            &header,
            &CHALLENGE_SEED,
        )?)
    }

    /// Returns the aggregator's part of validating the upload.
    fn build_validation(&self) -> anyhow::Result<impl Fn() -> anyhow::Result<ProvenUpload>> {
        let challenge = Challenge::new(&self.parameters, &CHALLENGE_SEED);
        let reply = self.answer_query()?;
        Ok(move || {
            // An aggregator folds under the challenges of two replicas.
            let mut validator = Validator::with_challenges([&challenge; 2], UPLOAD_ID, &self.claim);
            validator.update(&self.body);
            Ok(validator.finalize()?.check_reply(&reply)?)
        })
    }

    /// Checks the commitments of `bodies` as one batch, and adds them.
    fn add_bodies(&self, proven: &ProvenUpload, bodies: &[Vec<u8>]) -> anyhow::Result<RunningSum> {
        let uploads = bodies.iter().map(|body| MemoryUpload {
            proven: proven.clone(),
            body,
        });
        let batch = check_batch(&self.parameters, uploads.collect())?;
        ensure!(
            batch.refused.is_empty(),
            "the batch check refused a valid upload"
        );
        let mut sum = RunningSum::new(&self.parameters);
        sum.add_batch(batch.accepted)?;
        Ok(sum)
    }
}
