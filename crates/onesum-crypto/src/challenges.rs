//! The Fiat-Shamir transcript, and the challenges that precede the claim.
//!
//! Every message has a length that the round fixes, so concatenation is unambiguous.

use bytemuck::{bytes_of, cast_slice};
use curve25519_dalek::Scalar;

use crate::carry::{CHECK_WORD_COUNT, CODEWORD_COUNT, CheckMatrix, Combinations};
use crate::group::EncodedPoint;
use crate::group::scalars::{Words, multiply_wide, sample_wide_weights, widen_weight};
use crate::header::Header;
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::link::GAMMA_COUNT;
use crate::projection::PROJECTION_LENGTH;
use crate::proof::Proof;

#[derive(Clone)]
pub(crate) struct Transcript(blake3::Hasher);

impl Transcript {
    /// Starts with the header, so that `Pi` and `Gamma` follow the seeds, the body and the commitments.
    pub fn new(header: &Header) -> Self {
        Self(blake3::Hasher::new_derive_key("onesum v3 transcript"))
            .append_message(&[&header.compute_digest()])
    }

    /// Returns the longer transcript.
    pub fn append_message(&self, parts: &[&[u8]]) -> Self {
        let mut hasher = self.0.clone();
        for part in parts {
            hasher.update(part);
        }
        Self(hasher)
    }

    pub fn compute_digest(&self) -> [u8; 32] {
        self.0.finalize().into()
    }

    pub fn open_stream(&self, nonce: u64) -> Keystream {
        Keystream::new("onesum v3 challenge", &self.compute_digest(), nonce)
    }

    /// Appends `commitments`, and returns a uniform scalar.
    pub fn draw_challenge(&mut self, commitments: &[EncodedPoint; 3]) -> Scalar {
        let mut bytes = [[0_u8; 64]];
        self.0.update(bytes_of(commitments));
        self.open_stream(0).fill(&mut bytes);
        Scalar::from_bytes_mod_order_wide(&bytes[0])
    }
}

/// The challenges after the header.
pub(crate) struct Matrices {
    transcript: Transcript,
    layout: Layout,
}

impl Matrices {
    pub fn derive(header: &Header) -> Self {
        Self {
            transcript: Transcript::new(header),
            layout: header.id.round.layout,
        }
    }

    /// Opens the stream whose bytes are the stripes of `Pi`.
    pub fn open_projection_matrix(&self) -> Keystream {
        self.transcript.open_stream(0)
    }

    /// Returns `Gamma`.
    pub fn sample_combinations(&self) -> Combinations {
        Combinations::sample(self.transcript.open_stream(1), self.layout.syndrome_length)
    }

    /// Returns `C`, or `None` without the carry code.
    pub fn build_check_matrix(&self) -> Option<CheckMatrix> {
        (self.layout.syndrome_length > 0)
            .then(|| CheckMatrix::new(&self.sample_combinations(), self.layout.stripe_count()))
    }
}

/// The challenges after the auxiliary commitments.
pub(crate) struct Challenges {
    transcript: Transcript,
    pub matrices: Matrices,
    /// The weights of the rows of `Pi`.
    pub gammas: [[u32; PROJECTION_LENGTH]; GAMMA_COUNT],
    /// The weights of the rows of `C`.
    pub deltas: [[u32; CHECK_WORD_COUNT]; GAMMA_COUNT],
    /// `r`, for each packed run.
    pub packed_run_weights: Vec<u128>,
}

impl Challenges {
    pub fn derive(proof: &Proof) -> Self {
        let (layout, matrices) = (&proof.id.round.layout, Matrices::derive(&proof.to_header()));
        let transcript = matrices
            .transcript
            .append_message(&[cast_slice(&proof.auxiliary_commitments)]);
        let mut keystream = transcript.open_stream(0);
        Self {
            gammas: cast_slice(
                &layout
                    .degree
                    .sample_weights(&mut keystream, GAMMA_COUNT * PROJECTION_LENGTH),
            )[0],
            deltas: cast_slice(
                &layout
                    .degree
                    .sample_weights(&mut keystream, GAMMA_COUNT * CHECK_WORD_COUNT),
            )[0],
            packed_run_weights: sample_wide_weights(&mut keystream, layout.packed_run_count()),
            transcript,
            matrices,
        }
    }

    /// Opens 32 rows of `M`, as 4 bytes for each entry of the word rows.
    pub fn open_range_band(&self, band_index: usize) -> Keystream {
        self.transcript.open_stream(1 + band_index as u64)
    }
}

/// The challenges after the range values, `w` and the shares.
pub(crate) struct FingerprintWeights {
    pub transcript: Transcript,
    pub run_weights: Vec<u128>,
    /// For a run's integer of each `gamma`, and then of each codeword.
    pub form_weights: Vec<u128>,
    /// For the blinding of each folded row.
    pub folded_weights: Vec<u128>,
    /// For each integer of `w`: the product of its run's and its form's weight, unreduced.
    pub integer_weights: Vec<Words>,
    /// For the blinding of each committed row: the product of `r` and its folded row's weight, unreduced.
    pub blinding_weights: Vec<Words>,
}

impl FingerprintWeights {
    pub fn derive(proof: &Proof, challenges: &Challenges) -> Self {
        let layout = &proof.id.round.layout;
        let transcript = challenges
            .transcript
            .append_message(&proof.list_link_fields());
        let mut keystream = transcript.open_stream(0);
        let [run_weights, form_weights, folded_weights] = [
            layout.projected_run_count(),
            GAMMA_COUNT + CODEWORD_COUNT,
            layout.rows_per_run(),
        ]
        .map(|count| sample_wide_weights(&mut keystream, count));
        let (gamma_weights, codeword_weights) = form_weights.split_at(GAMMA_COUNT);
        let products = [
            multiply_pairs(&run_weights, gamma_weights),
            multiply_pairs(&run_weights[..layout.coded_run_count()], codeword_weights),
        ];
        Self {
            transcript,
            integer_weights: products.concat(),
            blinding_weights: multiply_pairs(&challenges.packed_run_weights, &folded_weights),
            run_weights,
            form_weights,
            folded_weights,
        }
    }
}

/// Returns the product of each of `outer` with each of `inner`, in that order.
fn multiply_pairs(outer: &[u128], inner: &[u128]) -> Vec<Words> {
    let multiply = |left: u128, right: u128| {
        let [a, b, c, d, ..] = multiply_wide::<2>(&widen_weight(left), &bytemuck::cast(right));
        [a, b, c, d]
    };
    (outer.iter())
        .flat_map(|left| inner.iter().map(move |right| multiply(*left, *right)))
        .collect()
}
