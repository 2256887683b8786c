//! One-pass aggregation from textbook parts. It validates no upload, and its trusted component
//! expands each client's seed to the size of the model. Signatures and key encapsulation are left out.

use anyhow::ensure;
use onesum_crypto::baseline::{Blinding, PlainPedersen, add_aes_mask};
use onesum_crypto::{Commitment, Layout, Seed};

use crate::{Cost, allocate_resident, measure_cpu};

/// An AES-masked value is sent modulo 2^48, which holds the sum of 65,536 32-bit values.
const AES_VALUE_BYTES: usize = 6;

/// Returns the sum of `updates`, verified against their commitments if there is a `scheme`.
pub fn run_round(
    layout: &Layout,
    scheme: Option<PlainPedersen>,
    updates: &[Vec<i32>],
) -> anyhow::Result<(Vec<i64>, Cost)> {
    let mut cost = Cost::default();
    let sum = sum_with_aes_masks(layout, updates, &mut cost)?;
    let Some(scheme) = scheme else {
        return Ok((sum, cost));
    };
    let (mut blinding_sum, mut commitment_sum) = (Blinding::default(), Commitment::default());
    for update in updates {
        let blinding = Blinding::from_uniform_bytes(&rand::random());
        commitment_sum += measure_cpu(&mut cost.client, || scheme.commit_update(update, &blinding));
        blinding_sum += &blinding;
    }
    let is_verified = measure_cpu(&mut cost.round, || {
        scheme.verify_opening(&sum, &blinding_sum, &commitment_sum)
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
        let seed = Seed::from_bytes(rand::random());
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
