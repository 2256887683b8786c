//! A signer's check that its seeds give the proof's fingerprints, link shares and syndrome shares.
//!
//! Any two signers cover every seed. It runs in constant time, except through its verdicts.

use subtle::ConstantTimeEq;

use crate::buffer::{Buffer, collect_buffer};
use crate::challenges::Matrices;
use crate::column_weights::{ColumnStream, Columns, Gammas};
use crate::constant_time::declassify_choice;
use crate::envelope::Seed;
use crate::errors::{RandomnessError, Rejection};
use crate::header::Header;
use crate::keystream::draw_randomness;
use crate::link::{LinkResidues, add_packed_integers, compute_syndrome_shares};
use crate::link_check::{LinkChecker, LinkSum, MAX_UPLOAD_COUNT};
use crate::round::{RoundParameters, UploadId};
use crate::seeds::CheckedSeeds;
use crate::shares::{Share, sample_key};
use crate::verifier::ExpandedProof;

/// One replica's private weights for link shares. They serve a whole round. With several blocks they
/// take `8 * P * N` bytes: 4.7 MB for 2,000,000 int32 values.
///
/// A false link share passes with a probability below 2^-56.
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
/// it takes 2 MB, and 11 kB for each upload.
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
    seed_indexes: Vec<usize>,
    seeds: Buffer<Seed>,
    /// `t_j + pack(u_j)`, by seed, prime and block.
    claims: Buffer<LinkResidues>,
}

impl PendingUpload {
    /// Derives the columns and the keys again, and adds the upload to `sum`.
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
        let seeds = self.seed_indexes.iter().zip(self.seeds.iter());
        let keys = Vec::from_iter(seeds.map(|(index, seed)| sample_key(&id, *index, seed)));
        checker.add_upload(
            sum,
            &Columns::from_stream(&round.layout, stream),
            &keys,
            &self.claims,
        );
    }
}

impl SeedBatch<'_> {
    /// Checks `seeds` against the fingerprints and the syndrome shares of `proof`. If they pass, the
    /// upload joins the batch, and **is valid only if [`Self::finalize`] does not list it.**
    ///
    /// It returns [`Rejection::Damaged`] if the two belong to different uploads, or to another round.
    pub fn add_upload(
        &mut self,
        proof: &ExpandedProof,
        seeds: &CheckedSeeds,
    ) -> Result<(), Rejection> {
        let ExpandedProof {
            proof,
            challenges,
            weights,
            columns,
        } = proof;
        let (round, layout) = (&self.checker.round, &self.checker.round.layout);
        if proof.id.round != *round || seeds.header != proof.to_header() {
            return Err(Rejection::Damaged);
        }
        let (combinations, link_length) = (
            challenges.matrices.sample_combinations(),
            layout.tiles_per_stripe(),
        );
        let mut claims = Buffer::<LinkResidues>::new((round.seed_count - 1) * link_length);
        let mut keys = Vec::new();
        for ((seed_index, seed), claims) in seeds.list_seeds().zip(claims.chunks_mut(link_length)) {
            let share = Share::new(&proof.id, seed_index, seed);
            let fingerprint = share.compute_fingerprint(weights);
            if !declassify_choice(fingerprint.ct_eq(&proof.fingerprints[seed_index])) {
                return Err(Rejection::Fingerprint(seed_index));
            }
            let syndrome_shares = compute_syndrome_shares(layout, &combinations, &share);
            let claimed_shares =
                proof.syndrome_shares[seed_index * syndrome_shares.len()..].as_flattened();
            let differences = syndrome_shares
                .as_flattened()
                .iter()
                .zip(claimed_shares)
                .fold(0, |bits, (left, right)| bits | (left ^ right));
            if !declassify_choice(differences.ct_eq(&0)) {
                return Err(Rejection::SyndromeShares(seed_index));
            }
            claims.copy_from_slice(&proof.link_shares[seed_index * link_length..][..link_length]);
            add_packed_integers(layout, &share.masks, 0, 1, claims);
            keys.push(share.key);
        }
        if self.pending.len() == MAX_UPLOAD_COUNT {
            self.check_pending();
        }
        (self.checker).add_upload(&mut self.sum, columns, &keys, &claims);
        let (seed_indexes, held_seeds): (_, Vec<_>) = seeds.list_seeds().unzip();
        self.pending.push(PendingUpload {
            index: self.accepted_count,
            digests: [proof.id.member_digest, proof.id.digest],
            header: seeds.header.to_bytes(),
            header_digest: seeds.header.compute_digest(),
            gammas: Box::new(challenges.gammas),
            seed_indexes,
            seeds: collect_buffer(held_seeds.into_iter().copied()),
            claims,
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
