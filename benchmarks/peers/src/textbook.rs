//! One-pass aggregation from textbook parts. It validates no upload, and its trusted component
//! expands each client's seed to the size of the model. Signatures and key encapsulation are left out.

use aes::Aes256;
use anyhow::ensure;
use ctr::cipher::{KeyIvInit, StreamCipher};
use curve25519_dalek::{RistrettoPoint, Scalar};
use onesum_crypto::Layout;

use crate::pedersen::Pedersen;
use crate::{Cost, allocate_resident, measure_cpu};

/// An AES-masked value is sent modulo 2^48, which holds the sum of 65,536 32-bit values.
const AES_VALUE_BYTES: usize = 6;

/// Returns the sum of `updates`, verified against their commitments if there is a `scheme`.
pub fn run_round(
    layout: &Layout,
    scheme: Option<Pedersen>,
    updates: &[Vec<i32>],
) -> anyhow::Result<(Vec<i64>, Cost)> {
    let mut cost = Cost::default();
    let sum = sum_with_aes_masks(layout, updates, &mut cost)?;
    let Some(scheme) = scheme else {
        return Ok((sum, cost));
    };
    let (mut blinding_sum, mut commitment_sum) = (Scalar::ZERO, RistrettoPoint::default());
    for update in updates {
        let blinding = Scalar::from_bytes_mod_order_wide(&rand::random());
        commitment_sum += measure_cpu(&mut cost.client, || scheme.commit_update(update, blinding));
        blinding_sum += blinding;
    }
    let is_verified = measure_cpu(&mut cost.round, || {
        scheme.verify_opening(&sum, blinding_sum, commitment_sum)
    });
    ensure!(is_verified, "the sum does not open the commitments");
    Ok((sum, cost))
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
        let seed = rand::random();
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

/// Adds the AES-256-CTR keystream of `seed` to `sum`, one 64-bit word for each value.
fn add_aes_mask(seed: &[u8; 32], sum: &mut [i64]) {
    const CHUNK_LENGTH: usize = 1024;
    let mut cipher = ctr::Ctr32BE::<Aes256>::new(seed.into(), &Default::default());
    let mut masks = [[0; 8]; CHUNK_LENGTH];
    for sums in sum.chunks_mut(CHUNK_LENGTH) {
        cipher.write_keystream(masks.as_flattened_mut());
        for (sum, &mask) in sums.iter_mut().zip(&masks) {
            *sum = sum.wrapping_add(i64::from_le_bytes(mask));
        }
    }
}

/// The client hashes its upload for its signature, and the server checks that digest.
fn transfer_upload(upload: &[u8], cost: &mut Cost) -> anyhow::Result<()> {
    cost.upload_bytes += upload.len();
    let signed_digest = measure_cpu(&mut cost.client, || blake3::hash(upload));
    let digest = measure_cpu(&mut cost.server, || blake3::hash(upload));
    ensure!(digest == signed_digest, "the upload's digest changed");
    Ok(())
}
