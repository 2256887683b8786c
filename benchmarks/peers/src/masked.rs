//! onesum's vector operations, with its mask or its commitment replaced by the textbook one.
//!
//! Signatures and key encapsulation are left out. They are the same in every variant.

use anyhow::ensure;
use onesum_crypto::Commitment;
use onesum_crypto::baseline::{PlainPedersen, add_aes_mask};
use onesum_crypto::v1::{
    Blinding, KeySum, Layout, MaskSeed, add_masked, commit_update, mask_update, unmask_sum,
    verify_opening,
};

use crate::{Cost, measure_cpu};

const CONTEXT: [u8; 32] = [0; 32];
/// An AES-masked value is sent modulo 2^48, which holds the sum of 65,536 32-bit values.
const AES_VALUE_BYTES: usize = 6;

#[derive(Clone, Copy)]
pub enum MaskScheme {
    KeyHomomorphic,
    /// The trusted component expands each client's seed to the size of the model.
    Aes,
}

pub enum CommitmentScheme {
    Hashed,
    Pedersen(PlainPedersen),
}

/// Returns the sum of `updates`, verified against their commitments.
pub fn run_round(
    layout: &Layout,
    mask: MaskScheme,
    commitment: &CommitmentScheme,
    updates: &[Vec<i32>],
) -> anyhow::Result<(Vec<i64>, Cost)> {
    let mut cost = Cost::default();
    let (mut blinding_sum, mut commitment_sum) = (Blinding::default(), Commitment::default());
    for update in updates {
        let blinding = Blinding::from_uniform_bytes(&rand::random());
        commitment_sum += measure_cpu(&mut cost.client, || match commitment {
            CommitmentScheme::Hashed => commit_update(layout, update, &blinding),
            CommitmentScheme::Pedersen(scheme) => Ok(scheme.commit_update(update, &blinding)),
        })?;
        blinding_sum += &blinding;
    }
    let sum = match mask {
        MaskScheme::KeyHomomorphic => sum_with_homomorphic_masks(layout, updates, &mut cost)?,
        MaskScheme::Aes => sum_with_aes_masks(layout, updates, &mut cost)?,
    };
    let member_count = updates.len().try_into()?;
    let is_verified = measure_cpu(&mut cost.round, || match commitment {
        CommitmentScheme::Hashed => {
            verify_opening(layout, member_count, &sum, &blinding_sum, &commitment_sum).is_ok()
        }
        CommitmentScheme::Pedersen(scheme) => {
            scheme.verify_opening(&sum, &blinding_sum, &commitment_sum)
        }
    });
    ensure!(is_verified, "the sum does not open the commitments");
    Ok((sum, cost))
}

fn sum_with_homomorphic_masks(
    layout: &Layout,
    updates: &[Vec<i32>],
    cost: &mut Cost,
) -> anyhow::Result<Vec<i64>> {
    let mut masked_sum = allocate_resident(layout.upload_size());
    let mut upload = allocate_resident(layout.upload_size());
    let mut key_sum = KeySum::default();
    for update in updates {
        let seed = MaskSeed::from_bytes(rand::random());
        measure_cpu(&mut cost.client, || {
            mask_update(layout, &CONTEXT, &seed, update, &mut upload)
        })?;
        transfer_upload(&upload, cost)?;
        measure_cpu(&mut cost.server, || add_masked(&mut masked_sum, &upload));
        measure_cpu(&mut cost.trusted, || key_sum.add_seed(&seed));
    }
    let member_count = updates.len().try_into()?;
    Ok(measure_cpu(&mut cost.round, || {
        unmask_sum(layout, &CONTEXT, &key_sum, member_count, &masked_sum)
    })?)
}

fn sum_with_aes_masks(
    layout: &Layout,
    updates: &[Vec<i32>],
    cost: &mut Cost,
) -> anyhow::Result<Vec<i64>> {
    let [mut masked_sum, mut mask_sum, mut values] =
        [(); 3].map(|()| allocate_resident::<i64>(layout.dimension()));
    let mut upload = allocate_resident::<u8>(layout.dimension() * AES_VALUE_BYTES);
    for update in updates {
        let seed = MaskSeed::from_bytes(rand::random());
        measure_cpu(&mut cost.client, || {
            for (value, &input) in values.iter_mut().zip(update) {
                *value = input.into();
            }
            add_aes_mask(&seed, &mut values);
            for (bytes, value) in upload.chunks_exact_mut(AES_VALUE_BYTES).zip(&values) {
                bytes.copy_from_slice(&value.to_le_bytes()[..AES_VALUE_BYTES]);
            }
        });
        transfer_upload(&upload, cost)?;
        measure_cpu(&mut cost.server, || {
            for (sum, bytes) in masked_sum
                .iter_mut()
                .zip(upload.chunks_exact(AES_VALUE_BYTES))
            {
                let mut word = [0; 8];
                word[..AES_VALUE_BYTES].copy_from_slice(bytes);
                *sum = sum.wrapping_add(i64::from_le_bytes(word));
            }
        });
        measure_cpu(&mut cost.trusted, || add_aes_mask(&seed, &mut mask_sum));
    }
    let unused_bits = 64 - 8 * AES_VALUE_BYTES;
    Ok(measure_cpu(&mut cost.round, || {
        let pairs = masked_sum.iter().zip(&mask_sum);
        pairs
            .map(|(sum, mask)| sum.wrapping_sub(*mask) << unused_bits >> unused_bits)
            .collect()
    }))
}

/// The client hashes its upload for its signature, and the server checks that digest.
fn transfer_upload(upload: &[u8], cost: &mut Cost) -> anyhow::Result<()> {
    cost.upload_bytes += upload.len();
    let signed_digest = measure_cpu(&mut cost.client, || blake3::hash(upload));
    let digest = measure_cpu(&mut cost.server, || blake3::hash(upload));
    ensure!(digest == signed_digest, "the upload's digest changed");
    Ok(())
}

/// Returns zeros whose pages are already mapped, as a long-running process has them.
fn allocate_resident<T: Copy + Default>(length: usize) -> Vec<T> {
    (0..length)
        .map(|_| std::hint::black_box(T::default()))
        .collect()
}
