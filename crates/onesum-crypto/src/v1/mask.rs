//! Masks one update. No stored data needs this file.

use crate::shape::UpdateError;
use crate::simd::dispatch;
use crate::v1::key::{KeySum, MaskSeed};
use crate::v1::layout::Layout;
use crate::v1::prf::Prf;
use crate::v1::tile::TILE_LENGTH;

/// Overwrites `output` with `update`, packed and masked, in time independent of `seed` and `update`.
///
/// All members of a round use one `context`. Never use `seed` for two different updates: the
/// difference of the uploads would be the difference of the updates.
pub fn mask_update(
    layout: &Layout,
    context: &[u8; 32],
    seed: &MaskSeed,
    update: &[i32],
    output: &mut [u8],
) -> Result<(), UpdateError> {
    layout.check_update(update)?;
    if output.len() != layout.upload_size() {
        return Err(UpdateError::OutputSize {
            expected: layout.upload_size(),
            actual: output.len(),
        });
    }
    let mut key = KeySum::default();
    key.add_seed(seed);
    let packing = layout.get_packing();
    let mut prf = Prf::new(context, &key, 0);
    let words = output.as_chunks_mut().0.chunks_mut(TILE_LENGTH);
    for (words, values) in words.zip(update.chunks(TILE_LENGTH * packing.slot_count)) {
        let masks = prf.compute_next_tile();
        dispatch!(|_simd| packing.pack_masked(values, masks, words));
    }
    Ok(())
}
