//! Faulty uploads and forged results, for tests and simulations. Nothing here is constant-time.

use std::sync::OnceLock;

use crate::envelope::EnvelopeContext;
use crate::executor::Executor;
use crate::group::Generators;
use crate::group::scalars::{add_words, to_scalar, to_words};
use crate::keystream::Keystream;
use crate::proof::Proof;
use crate::prover::{Step, run_prover, write_header};
use crate::result::encode_result;
use crate::seeds::{compute_seed_digests, select_seeds};
use crate::{
    CertifiedResult, CommitmentTable, CommittedUpdate, Header, Layout, ResultIndex,
    RoundParameters, RoundPublicKey, SeedError, UploadAttempt, UploadId, compute_envelopes_digest,
};

/// If set, it receives each value that derives from a secret at the moment that it becomes public.
pub static DECLASSIFIER: OnceLock<fn(&mut [u8])> = OnceLock::new();

/// If set, it receives each secret that the crate draws or decrypts by itself.
pub static CLASSIFIER: OnceLock<fn(&mut [u8])> = OnceLock::new();

/// A defect of a device. Its upload has correct digests, and fails exactly one [`Check`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The mask's key is not the sum of the seeds' keys.
    WrongKey,
    /// One bit of the tiles changes before they are hashed.
    FlippedBit,
    /// The noise is far above its bound, and the proof claims none.
    OversizedNoise,
    /// A residue is not below its prime.
    NonCanonicalBody,
    /// A run's words exceed their threshold, like those of a run that is too long.
    OversizedNorm,
    /// A row commitment is that of other values.
    WrongCommitment,
    /// The last scalar of the proof is wrong.
    WrongOpening,
    /// A point of the proof does not decode.
    InvalidPoint,
    /// The link share of this seed is wrong, and that of the next seed cancels the error. Every
    /// replica holds one of the two.
    WrongLinkShare {
        /// The first of the two seeds.
        seed_index: usize,
    },
    /// A row's blinding is not that of the seeds, and this seed's fingerprint hides the error. Every
    /// replica but the one at `seed_index` finds it.
    WrongBlinding {
        /// The seed with the wrong fingerprint.
        seed_index: usize,
    },
    /// One replica's envelope holds a seed that is not the header's.
    WrongSeed {
        /// The recipient of the envelope.
        replica_index: usize,
    },
    /// One replica's envelope does not decrypt.
    UnreadableEnvelope {
        /// The recipient of the envelope.
        replica_index: usize,
    },
}

/// A check of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// [`crate::BodyValidator`].
    Body,
    /// [`crate::BatchVerifier`].
    Proof,
    /// [`crate::SeedChecker`].
    Seeds,
    /// [`crate::CheckedSeeds::open_envelope`], at one replica. The other replicas can repair it.
    Envelope,
}

impl Fault {
    /// Every fault, at index 0 if it has an index.
    pub const ALL: [Self; 12] = [
        Self::WrongKey,
        Self::FlippedBit,
        Self::OversizedNoise,
        Self::NonCanonicalBody,
        Self::OversizedNorm,
        Self::WrongCommitment,
        Self::WrongOpening,
        Self::InvalidPoint,
        Self::WrongLinkShare { seed_index: 0 },
        Self::WrongBlinding { seed_index: 0 },
        Self::WrongSeed { replica_index: 0 },
        Self::UnreadableEnvelope { replica_index: 0 },
    ];

    /// The check that refuses the upload.
    pub fn failing_check(self) -> Check {
        match self {
            Self::WrongKey | Self::FlippedBit | Self::OversizedNoise | Self::NonCanonicalBody => {
                Check::Body
            }
            Self::OversizedNorm
            | Self::WrongCommitment
            | Self::WrongOpening
            | Self::InvalidPoint => Check::Proof,
            Self::WrongLinkShare { .. } | Self::WrongBlinding { .. } => Check::Seeds,
            Self::WrongSeed { .. } | Self::UnreadableEnvelope { .. } => Check::Envelope,
        }
    }
}

/// Commits to `values` as a hostile device does: they may exceed `value_bits` and every norm bound.
pub fn commit_unchecked<'a>(table: &'a CommitmentTable, values: &'a [i32]) -> CommittedUpdate<'a> {
    let mut layout = table.layout;
    layout.shape.value_bits = i32::BITS;
    let mut runs = Vec::from_iter(values.chunks(layout.values_per_run));
    runs.resize(layout.run_count(), &[]);
    let wide_table = CommitmentTable::get_shared(&layout);
    let wide =
        CommittedUpdate::from_runs(Executor::CurrentThread, &wide_table, runs.clone(), &[0; 32]);
    CommittedUpdate {
        executor: Executor::CurrentThread,
        table,
        runs,
        syndromes: wide.syndromes,
        points: wide.points,
        digests: wide.digests,
    }
}

/// The first [`UploadAttempt`], with `fault` if that concerns an envelope.
///
/// # Panics
///
/// If the replica of `fault` has no round key.
pub fn start_attempt<'a>(
    round: &RoundParameters,
    round_keys: &[Option<RoundPublicKey>],
    device_id: &[u8],
    update: &'a CommittedUpdate<'a>,
    randomness: &[u8; 32],
    fault: Option<Fault>,
) -> Result<UploadAttempt<'a>, SeedError> {
    let mut attempt = UploadAttempt::new(round, round_keys, device_id, update, randomness, 0)?;
    match fault {
        Some(Fault::WrongSeed { replica_index }) => {
            let context = EnvelopeContext {
                member_digest: attempt.id.member_digest,
                sender_index: None,
                recipient_index: replica_index,
            };
            let mut seeds = select_seeds(&attempt.seeds, round.list_seed_indexes([replica_index]));
            seeds[0][0] ^= 1;
            let key = round_keys[replica_index]
                .as_ref()
                .expect("replica_index has a round key");
            attempt.envelopes[replica_index] = context.seal_seeds(key, &seeds, randomness);
        }
        Some(Fault::UnreadableEnvelope { replica_index }) => {
            attempt.envelopes[replica_index][0] ^= 1
        }
        _ => return Ok(attempt),
    }
    attempt.id = UploadId::new(
        round,
        device_id,
        &compute_envelopes_digest(&attempt.envelopes),
    );
    Ok(attempt)
}

/// Scales `values` to `factor` times the norm that their runs may have, as far as `value_bits` allows, and
/// commits to them without a check.
pub fn commit_oversized_update<'a>(
    table: &'a CommitmentTable,
    values: &'a mut [i32],
    factor: u32,
) -> CommittedUpdate<'a> {
    let layout = &table.layout;
    let squared_norm: f64 = values.iter().map(|&value| f64::from(value).powi(2)).sum();
    let max_norm = layout.run_bound() as f64 * (layout.run_count() as f64).sqrt();
    let scale = f64::from(factor) * max_norm / squared_norm.sqrt().max(1.0);
    let max_value = i32::MAX >> (i32::BITS - layout.value_bits());
    for value in &mut *values {
        *value = ((f64::from(*value) * scale) as i32).clamp(-max_value, max_value);
    }
    let mut runs = Vec::from_iter(values.chunks(layout.values_per_run));
    runs.resize(layout.run_count(), &[]);
    CommittedUpdate::from_runs(Executor::CurrentThread, table, runs, &[0; 32])
}

/// [`UploadAttempt::prepare_upload`] with `fault`. It never restarts.
pub fn prepare_upload(attempt: &UploadAttempt, fault: Option<Fault>, body: &mut [u8]) -> Proof {
    let Some(fault) = fault else {
        return run_prover(attempt, body, &mut |_| ()).0;
    };
    let (mut proof, _) = run_prover(attempt, body, &mut |step| {
        alter_step(&attempt.id.round, fault, step)
    });
    match fault {
        Fault::WrongOpening => {
            let scalar = proof.opening.last_mut().expect("an opening is not empty");
            *scalar = add_words(*scalar, [1, 0, 0, 0]);
        }
        Fault::InvalidPoint => proof.final_commitments[0] = [0xff; 32],
        _ => (),
    }
    proof
}

/// Returns a header with the attempt's seed digests, and zero for those of its body and commitments.
/// It suffices for a replica to open and sum the seeds, and takes microseconds in every layout.
pub fn build_seed_header(attempt: &UploadAttempt) -> Header {
    Header {
        id: attempt.id,
        seed_digests: compute_seed_digests(&attempt.id, &attempt.seeds),
        body_digest: [0; 32],
        commitments_digest: [0; 32],
    }
}

/// Writes the body of [`prepare_upload`], and returns its header and its encoded row commitments.
/// It skips the proof, which takes most of the time.
pub fn prepare_unproved(attempt: &UploadAttempt, body: &mut [u8]) -> (Header, Vec<u8>) {
    let proof = write_header(
        attempt,
        &mut attempt.create_body_generator(),
        body,
        &mut |_| (),
    );
    (proof.to_header(), proof.row_commitments().to_vec())
}

fn alter_step(round: &RoundParameters, fault: Fault, step: Step) {
    let layout = &round.layout;
    let words = crate::words::WordLayout::new(layout);
    match (fault, step) {
        (Fault::WrongKey, Step::Secrets { total, .. }) => total.key[0] += 1,
        (Fault::FlippedBit, Step::Body(body)) => body[0] ^= 1,
        (Fault::OversizedNoise, Step::Secrets { noise, .. }) => noise[0] = i16::MAX,
        (Fault::OversizedNoise, Step::Words(entries, _)) => entries
            [words.locate_run(layout.run_count())..][..crate::projection::PROJECTION_LENGTH]
            .fill(0),
        (Fault::NonCanonicalBody, Step::Body(body)) => body[..4].fill(0xff),
        (Fault::OversizedNorm, Step::Gaps(entries)) => {
            entries[words.list_groups()[0].words.end + crate::words::GAP_LENGTH - 1] += 1
        }
        (Fault::WrongCommitment, Step::RowCommitments(points)) => {
            points[0] = points[0].add_point(Generators::get().columns[0])
        }
        (Fault::WrongLinkShare { seed_index }, Step::LinkValues(proof)) => {
            let prime = layout.primes()[0].value;
            for (index, error) in [(seed_index, 1), (seed_index + 1, prime - 1)] {
                let residue =
                    &mut proof.link_shares[index % round.seed_count * layout.tiles_per_stripe()][0];
                *residue = (*residue + error) % prime;
            }
        }
        (Fault::WrongBlinding { .. }, Step::Secrets { total, .. }) => {
            total.blindings[0] = add_words(total.blindings[0], [1, 0, 0, 0])
        }
        (Fault::WrongBlinding { seed_index }, Step::Fingerprints(proof, weights)) => {
            proof.fingerprints[seed_index] = to_words(
                to_scalar(proof.fingerprints[seed_index]) + to_scalar(weights.blinding_weights[0]),
            )
        }
        _ => (),
    }
}

/// Returns the envelopes and the proof of a simulated device that will drop out, without any work.
///
/// Any body may follow. The aggregator treats it like a real one until its last byte, at which it is
/// [`crate::Rejection::Damaged`].
pub fn prepare_dropout(round: &RoundParameters, device_id: &[u8]) -> (Vec<Vec<u8>>, Proof) {
    let mut envelopes = vec![vec![0; round.envelope_size()]; round.seed_count];
    let mut keystream = Keystream::new("onesum v3 test dropout", device_id, 0);
    envelopes
        .iter_mut()
        .for_each(|envelope| keystream.fill(envelope));
    let id = UploadId::new(round, device_id, &compute_envelopes_digest(&envelopes));
    (envelopes, Proof::allocate(&id))
}

/// Returns what a dishonest aggregator publishes and has certified: `result` after `alter_values`,
/// with matching digests. If a value changed, it fails as [`crate::ResultError::Fraud`].
///
/// # Panics
///
/// If `result` is not the one of `certified`.
pub fn forge_result(
    layout: &Layout,
    certified: &CertifiedResult,
    result: &[u8],
    alter_values: impl FnOnce(&mut [i64]),
) -> (Vec<u8>, CertifiedResult) {
    let mut sum = ResultIndex::from_bytes(layout, certified, &result[..layout.index_size()])
        .and_then(|index| index.decode_rows(Executor::CurrentThread, result))
        .expect("result is certified and decodes");
    let locate_value =
        |index| index / layout.values_per_run * layout.run_length() + index % layout.values_per_run;
    let mut values =
        Vec::from_iter((0..layout.dimension()).map(|index| sum.values[locate_value(index)]));
    alter_values(&mut values);
    for (index, value) in values.into_iter().enumerate() {
        sum.values[locate_value(index)] = value;
    }
    let row_sums = &result[..crate::RowSums::get_encoded_size(layout)];
    encode_result(
        Executor::CurrentThread,
        layout,
        &sum,
        certified.member_count,
        row_sums,
    )
}
