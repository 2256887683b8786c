//! A device's seeds for one attempt, and the envelopes that deal them to the replicas.
//!
//! Invariant: the seeds are a function of everything that an envelope or a challenge depends on. So
//! they never answer two challenges, even if the device's random generator repeats.

use zeroize::Zeroizing;

use crate::body::BodyGenerator;
use crate::buffer::{Buffer, collect_buffer};
use crate::constant_time::declassify_choice;
use crate::envelope::{EnvelopeContext, RoundPublicKey, Seed, compute_envelopes_digest};
use crate::errors::SeedError;
use crate::keystream::Keystream;
use crate::proof::Proof;
use crate::prover::run_prover;
use crate::round::{RoundParameters, UploadId, compute_member_digest};
use crate::sampling::sample_binomial;
use crate::seeds::select_seeds;
use crate::shares::{Share, ShareSum, expand_seed};
use crate::update::CommittedUpdate;

/// The proof of this attempt would leak. Repeat it with the next `attempt_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the attempt must be repeated with new seeds")]
pub struct Restart;

/// One attempt to upload an update. Its seeds are erased on drop.
pub struct UploadAttempt<'a> {
    pub(crate) id: UploadId,
    pub(crate) update: &'a CommittedUpdate<'a>,
    pub(crate) seeds: Buffer<Seed>,
    /// One seed, for the noise and the proof's randomness. No replica receives it.
    pub(crate) private_seed: Buffer<Seed>,
    pub(crate) envelopes: Vec<Vec<u8>>,
}

impl<'a> UploadAttempt<'a> {
    /// Derives the seeds, and seals an envelope to each of `round_keys`, which are by replica index.
    /// `randomness` must be secret. After a [`Restart`], repeat with the next `attempt_index`.
    ///
    /// The same arguments give the same upload.
    ///
    /// # Panics
    ///
    /// If `update` was committed for another layout.
    pub fn new(
        round: &RoundParameters,
        round_keys: &[Option<RoundPublicKey>],
        device_id: &[u8],
        update: &'a CommittedUpdate<'a>,
        randomness: &[u8; 32],
        attempt_index: u32,
    ) -> Result<Self, SeedError> {
        assert_eq!(
            update.table.layout, round.layout,
            "update was committed for another layout"
        );
        let keys = Vec::from_iter(
            (round_keys.iter().enumerate()).filter_map(|(index, key)| Some((index, key.as_ref()?))),
        );
        if keys.len() < 2 {
            return Err(SeedError::KeyCount(keys.len()));
        }
        let member_digest = compute_member_digest(round, device_id);
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key("onesum v3 seed material"));
        hasher
            .update(&member_digest)
            .update(update.digests.as_flattened())
            .update(randomness)
            .update(&attempt_index.to_le_bytes());
        for &(index, key) in &keys {
            round.check_replica_index(index)?;
            hasher.update(&[index as u8]).update(&key.to_bytes());
        }
        let material = Zeroizing::new(*hasher.finalize().as_bytes());
        let (mut seeds, mut private_seed) = (Buffer::new(round.seed_count), Buffer::<Seed>::new(1));
        let mut keystream = Keystream::new("onesum v3 seeds", &*material, 0);
        keystream.fill(&mut seeds);
        keystream.fill(&mut private_seed);

        let mut envelopes = vec![Vec::new(); round.seed_count];
        for (recipient_index, key) in keys {
            let context = EnvelopeContext {
                member_digest,
                sender_index: None,
                recipient_index,
            };
            let dealt_seeds = select_seeds(&seeds, round.list_seed_indexes([recipient_index]));
            envelopes[recipient_index] = context.seal_seeds(key, &dealt_seeds, &private_seed[0]);
        }
        let id = UploadId::new(round, device_id, &compute_envelopes_digest(&envelopes));
        Ok(Self {
            id,
            update,
            seeds,
            private_seed,
            envelopes,
        })
    }

    /// The upload's id.
    pub fn id(&self) -> &UploadId {
        &self.id
    }

    /// The envelope of each replica. It is empty for a replica without a round key.
    pub fn envelopes(&self) -> &[Vec<u8>] {
        &self.envelopes
    }

    /// Overwrites `body` with the masked update, and returns the proof. On [`Restart`], which has a
    /// probability of about 2^-32, it erases `body`: send nothing of this attempt.
    ///
    /// # Panics
    ///
    /// If `body` is not [`crate::Layout::body_size`] bytes long.
    pub fn prepare_upload(&self, body: &mut [u8]) -> Result<Proof, Restart> {
        let (proof, is_sendable) = run_prover(self, body, &mut |_| ());
        if !declassify_choice(is_sendable) {
            body.fill(0);
            return Err(Restart);
        }
        Ok(proof)
    }

    /// For load generators: returns what regenerates the body of [`Self::prepare_upload`] in parts.
    pub fn create_body_generator(&self) -> BodyGenerator<'a> {
        let mut total = ShareSum::new(&self.id.round.layout);
        for (index, seed) in self.seeds.iter().enumerate() {
            total.add_share(&Share::new(&self.id, index, seed));
        }
        self.attach_noise(total)
    }

    /// `total` is the sum over all seeds.
    pub(crate) fn attach_noise(&self, total: ShareSum) -> BodyGenerator<'a> {
        let layout = &self.id.round.layout;
        let noise = sample_binomial(
            self.expand_private_seed("onesum v3 mask noise"),
            layout.block_count * layout.run_length(),
        );
        BodyGenerator {
            round: self.id.round,
            executor: self.update.executor,
            runs: &self.update.runs,
            syndromes: &self.update.syndromes,
            total,
            noise: collect_buffer(noise.iter().map(|value| (*value).into())),
        }
    }

    pub(crate) fn expand_private_seed(&self, label: &str) -> Keystream {
        expand_seed(label, &self.id, self.seeds.len(), &self.private_seed[0])
    }
}
