//! What all parties to a round agree on, and the identity of one upload in it.

use crate::envelope::compute_envelope_size;
use crate::errors::{LayoutError, SeedError};
use crate::keystream::{Keystream, derive_digest};
use crate::layout::Layout;
use crate::prime::Prime;
use crate::proof::compute_proof_size;
use crate::sampling::sample_residues;
use crate::words::WordLayout;

/// The public parameters of one round. Every polynomial, envelope and proof is bound to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundParameters {
    pub(crate) layout: Layout,
    pub(crate) seed_count: usize,
    pub(crate) digest: [u8; 32],
}

impl RoundParameters {
    /// `seed_count` is the descriptor's number of replicas, 4 or 6.
    pub fn new(
        layout: &Layout,
        seed_count: usize,
        descriptor_digest: &[u8; 32],
        model_digest: &[u8; 32],
    ) -> Result<Self, LayoutError> {
        if !matches!(seed_count, 4 | 6) {
            return Err(LayoutError::SeedCount(seed_count));
        }
        let parameters = layout.list_parameters();
        let parts = [
            descriptor_digest,
            model_digest,
            &[seed_count as u8][..],
            bytemuck::bytes_of(&parameters),
        ];
        Ok(Self {
            layout: *layout,
            seed_count,
            digest: derive_digest("onesum v3 round", &parts),
        })
    }

    /// The task's layout.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The number of seeds in an upload.
    pub fn seed_count(&self) -> usize {
        self.seed_count
    }

    /// The size of an encoded [`crate::Proof`] in bytes.
    pub fn proof_size(&self) -> usize {
        compute_proof_size(&self.layout, self.seed_count)
    }

    /// Bounds the bytes that a replica allocates for a batch, beside its request and its [`crate::SeedChecker`].
    /// That assumes that it frees each encoded proof after its check. `tests/memory.rs` measures it.
    pub fn estimate_batch_memory(&self, verifies_proofs: bool) -> usize {
        let layout = &self.layout;
        let common_bytes = 52 * layout.degree.coefficient_count() + 3 * self.proof_size();
        // A proof's claim has an integer for each column, and for each entry of the word rows.
        let word_count = WordLayout::new(layout).word_row_count() * layout.row_length;
        match verifies_proofs {
            true => common_bytes + 800_000 + 74 * layout.values_per_run + 17 * word_count,
            false => common_bytes + 500_000 + 44 * layout.values_per_run,
        }
    }

    /// The size in bytes of an envelope from a device.
    pub fn envelope_size(&self) -> usize {
        compute_envelope_size(self.seed_count - 1)
    }

    /// The size in bytes of an envelope from another replica.
    pub fn forwarded_envelope_size(&self) -> usize {
        compute_envelope_size(self.seed_count - 2)
    }

    /// The size in bytes of an envelope for each replica, a proof and a body.
    pub fn upload_size(&self) -> usize {
        self.seed_count * self.envelope_size() + self.proof_size() + self.layout.body_size()
    }

    /// An index at or above `seed_count` would exclude no seed, and so receive all of them.
    pub(crate) fn check_replica_index(&self, replica_index: usize) -> Result<(), SeedError> {
        let seed_count = self.seed_count;
        (replica_index < seed_count)
            .then_some(())
            .ok_or(SeedError::ReplicaIndex {
                replica_index,
                seed_count,
            })
    }

    /// Lists, in ascending order, the indexes of the seeds that each of `holders` has.
    pub(crate) fn list_seed_indexes<const COUNT: usize>(
        &self,
        holders: [usize; COUNT],
    ) -> impl Iterator<Item = usize> + use<COUNT> {
        (0..self.seed_count).filter(move |index| !holders.contains(index))
    }

    /// Writes the evaluations of `a_b`, below 4q.
    pub(crate) fn sample_mask_polynomial(
        &self,
        block_index: usize,
        prime: Prime,
        values: &mut [u32],
    ) {
        let nonce = (block_index * self.layout.prime_count + prime.index) as u64;
        sample_residues(
            Keystream::new("onesum v3 mask polynomial", &self.digest, nonce),
            prime,
            values,
        );
    }
}

/// Identifies a round, a device and the envelopes of its seeds. Every seed is expanded with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadId {
    pub(crate) round: RoundParameters,
    /// Covers the round and the device.
    pub(crate) member_digest: [u8; 32],
    pub(crate) digest: [u8; 32],
}

impl UploadId {
    /// `envelopes_digest` is [`crate::compute_envelopes_digest`] of the device's envelopes.
    pub fn new(round: &RoundParameters, device_id: &[u8], envelopes_digest: &[u8; 32]) -> Self {
        let member_digest = compute_member_digest(round, device_id);
        Self {
            round: *round,
            member_digest,
            digest: derive_digest("onesum v3 upload id", &[&member_digest, envelopes_digest]),
        }
    }
}

pub(crate) fn compute_member_digest(round: &RoundParameters, device_id: &[u8]) -> [u8; 32] {
    derive_digest("onesum v3 member", &[&round.digest, device_id])
}
