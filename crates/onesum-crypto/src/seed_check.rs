//! A signer's check that its seeds give the proof's fingerprints, link shares and syndrome shares.
//!
//! Any two signers cover the sum of all seeds. It runs in constant time, except through its verdicts.

use subtle::ConstantTimeEq;

use crate::buffer::{Buffer, collect_buffer};
use crate::carry::{CODEWORD_COUNT, MODULUS, decode_symbols, reduce_wide};
use crate::challenges::Matrices;
use crate::column_weights::{ColumnStream, Columns, Gammas};
use crate::constant_time::declassify_choice;
use crate::envelope::Seed;
use crate::errors::{RandomnessError, Rejection};
use crate::header::Header;
use crate::keystream::draw_randomness;
use crate::link::{
    LinkResidues, MaskedInteger, add_packed_integers, get_syndrome_integers, reduce_integer,
};
use crate::link_check::{LinkChecker, LinkSum, MAX_UPLOAD_COUNT};
use crate::proof::SyndromeShare;
use crate::round::{RoundParameters, UploadId};
use crate::seeds::CheckedSeeds;
use crate::shares::{Share, WeightedSeeds};
use crate::verifier::ExpandedProof;

/// One replica's private weights for link shares. They serve a whole round. With several blocks they
/// take `8 * P * N` bytes: 4.7 MB for 2,000,000 int32 values.
///
/// A false weighted sum of link shares passes with a probability below 2^-56.
pub struct SeedChecker(LinkChecker);

impl SeedChecker {
    /// Draws the weights, which never leave this value.
    pub fn new(round: &RoundParameters) -> Result<Self, RandomnessError> {
        Ok(Self::with_randomness(round, &*draw_randomness()?))
    }

    /// The memory of a checker of `round`, in bytes.
    pub fn get_memory_size(round: &RoundParameters) -> usize {
        LinkChecker::get_memory_size(round)
    }

    pub(crate) fn with_randomness(round: &RoundParameters, randomness: &[u8; 32]) -> Self {
        Self(LinkChecker::new(round, randomness))
    }

    /// Starts an empty batch.
    pub fn start_batch(&self) -> SeedBatch<'_> {
        SeedBatch {
            checker: &self.0,
            sum: self.0.create_sum(),
            pending: Vec::new(),
            accepted_count: 0,
            invalid_indexes: Vec::new(),
        }
    }

    /// Checks a batch of one upload.
    pub fn check_seeds(
        &self,
        proof: &ExpandedProof,
        seeds: &CheckedSeeds,
    ) -> Result<(), Rejection> {
        let mut batch = self.start_batch();
        batch.add_upload(proof, seeds)?;
        (batch.finalize().is_empty().then_some(())).ok_or(Rejection::LinkShares)
    }
}

/// Checks the seeds of several uploads, and their link shares all at once. For 2,000,000 int32 values
/// it takes 2 MB, and 7 kB for each upload.
pub struct SeedBatch<'a> {
    checker: &'a LinkChecker,
    sum: LinkSum,
    /// The uploads in `sum`.
    pending: Vec<PendingUpload>,
    accepted_count: usize,
    invalid_indexes: Vec<usize>,
}

/// What it takes to check one upload's link shares again. It has no padding, which would carry bytes of
/// the stack into the heap.
struct PendingUpload {
    index: usize,
    /// Those of the [`UploadId`].
    digests: [[u8; 32]; 2],
    header: Vec<u8>,
    header_digest: [u8; 32],
    gammas: Box<Gammas>,
    replica_index: usize,
    /// By index.
    seeds: Buffer<Seed>,
    /// [`WeightedClaims::links`].
    claims: Buffer<LinkResidues>,
}

impl PendingUpload {
    /// Derives the columns and the key again, and adds the upload to `sum`.
    fn add_to_sum(&self, checker: &LinkChecker, sum: &mut LinkSum) {
        let ([member_digest, digest], round) = (self.digests, checker.round);
        let id = UploadId {
            round,
            member_digest,
            digest,
        };
        let header = Header::from_bytes(&id, &self.header, &self.header_digest)
            .expect("the header was encoded with this id");
        let stream = ColumnStream::new(&Matrices::derive(&header), &self.gammas);
        let seeds = WeightedSeeds {
            id: &id,
            replica_index: self.replica_index,
            seeds: &self.seeds,
        };
        checker.add_upload(
            sum,
            &Columns::from_stream(&round.layout, stream),
            &seeds.sample_key(),
            &self.claims,
        );
    }
}

/// What a proof claims about a replica's [`WeightedSeeds`].
pub(crate) struct WeightedClaims {
    /// The weighted sum of `t_j + pack(u_j)`, by prime and block.
    pub links: Buffer<LinkResidues>,
    /// The weighted sum of `s_j + u_j`, by run.
    syndromes: Buffer<[u32; CODEWORD_COUNT]>,
}

impl WeightedClaims {
    /// Fails unless each seed gives its fingerprint. It expands one seed at a time, which bounds its memory.
    pub fn derive(expanded: &ExpandedProof, seeds: &WeightedSeeds) -> Result<Self, Rejection> {
        let (proof, layout) = (&expanded.proof, &expanded.proof.id.round.layout);
        let (link_length, run_count) = (layout.tiles_per_stripe(), layout.coded_run_count());
        let combine_tile = |tile_index: usize| {
            let modulus = i64::from(layout.get_tile_prime(tile_index).value);
            std::array::from_fn(|gamma_index| {
                let terms = seeds.list_weights().map(|(seed_index, weight)| {
                    let residues = &proof.link_shares[seed_index * link_length + tile_index];
                    i64::from(weight) * i64::from(residues[gamma_index])
                });
                terms.sum::<i64>().rem_euclid(modulus) as u32
            })
        };
        let mut claims = Self {
            links: collect_buffer((0..link_length).map(combine_tile)),
            syndromes: Buffer::new(run_count),
        };
        for (seed_index, weight) in seeds.list_weights() {
            let share = Share::without_key(&proof.id, seed_index, &seeds.seeds[seed_index]);
            let fingerprint = share.compute_fingerprint(&expanded.weights);
            if !declassify_choice(fingerprint.ct_eq(&proof.fingerprints[seed_index])) {
                return Err(Rejection::Fingerprint(seed_index));
            }
            add_packed_integers(layout, &share.masks, 0, weight.into(), &mut claims.links);
            let encodings = &proof.syndrome_shares[seed_index * run_count..];
            let masks = get_syndrome_integers(layout, &share.masks);
            claims.add_syndrome_shares(encodings, masks, weight)?;
        }
        Ok(claims)
    }

    fn add_syndrome_shares(
        &mut self,
        encodings: &[SyndromeShare],
        masks: &[[MaskedInteger; CODEWORD_COUNT]],
        weight: i8,
    ) -> Result<(), Rejection> {
        let factor = u64::from(MODULUS.wrapping_add_signed(weight.into()));
        for ((sums, bytes), masks) in self.syndromes.iter_mut().zip(encodings).zip(masks) {
            let mut symbols = [0; CODEWORD_COUNT];
            (decode_symbols(bytes, &mut symbols).then_some(())).ok_or(Rejection::SyndromeShares)?;
            for ((sum, symbol), mask) in sums.iter_mut().zip(symbols).zip(masks) {
                let term = factor * u64::from(symbol + reduce_integer(*mask));
                *sum = reduce_wide(u64::from(*sum) + term);
            }
        }
        Ok(())
    }

    /// Compares the syndromes with `Gamma` times the weighted sum of the `pad_j`.
    fn check_syndromes(&self, matrices: &Matrices, seeds: &WeightedSeeds) -> Result<(), Rejection> {
        let (combinations, mut differences) = (matrices.sample_combinations(), 0);
        seeds.sample_pads(|run_index, words| {
            let symbols = combinations.combine_symbols(words);
            for (symbol, claim) in symbols.into_iter().zip(self.syndromes[run_index]) {
                differences |= symbol ^ claim;
            }
        });
        (declassify_choice(differences.ct_eq(&0)).then_some(())).ok_or(Rejection::SyndromeShares)
    }
}

impl SeedBatch<'_> {
    /// Checks `seeds` against the fingerprints and the syndrome shares of `expanded`. If they pass, the
    /// upload joins the batch, and **is valid only if [`Self::finalize`] does not list it.**
    ///
    /// It returns [`Rejection::Damaged`] if the two belong to different uploads, or to another round.
    pub fn add_upload(
        &mut self,
        expanded: &ExpandedProof,
        seeds: &CheckedSeeds,
    ) -> Result<(), Rejection> {
        let ExpandedProof {
            proof,
            challenges,
            columns,
            ..
        } = expanded;
        if proof.id.round != self.checker.round || seeds.header != proof.to_header() {
            return Err(Rejection::Damaged);
        }
        let weighted = seeds.to_weighted();
        let claims = WeightedClaims::derive(expanded, &weighted)?;
        claims.check_syndromes(&challenges.matrices, &weighted)?;
        if self.pending.len() == MAX_UPLOAD_COUNT {
            self.check_pending();
        }
        (self.checker).add_upload(
            &mut self.sum,
            columns,
            &weighted.sample_key(),
            &claims.links,
        );
        self.pending.push(PendingUpload {
            index: self.accepted_count,
            digests: [proof.id.member_digest, proof.id.digest],
            header: seeds.header.to_bytes(),
            header_digest: seeds.header.compute_digest(),
            gammas: Box::new(challenges.gammas),
            replica_index: seeds.replica_index,
            seeds: seeds.seeds.clone(),
            claims: claims.links,
        });
        self.accepted_count += 1;
        Ok(())
    }

    /// Returns the uploads with a false link share, in ascending order. An index counts the calls to
    /// [`Self::add_upload`] that succeeded.
    #[must_use]
    pub fn finalize(mut self) -> Vec<usize> {
        self.check_pending();
        self.invalid_indexes
    }

    /// If the sum is wrong, it checks each upload alone. Unlike a bisection, that gives a false upload
    /// only one more chance.
    fn check_pending(&mut self) {
        let (checker, sum) = (self.checker, &mut self.sum);
        let pending = std::mem::take(&mut self.pending);
        if pending.is_empty() || declassify_choice(checker.finalize_sum(sum)) {
            return;
        }
        let is_false = |upload: &&PendingUpload| {
            upload.add_to_sum(checker, sum);
            !declassify_choice(checker.finalize_sum(sum))
        };
        match &pending[..] {
            [upload] => self.invalid_indexes.push(upload.index),
            uploads => (self.invalid_indexes)
                .extend(uploads.iter().filter(is_false).map(|upload| upload.index)),
        }
    }
}
