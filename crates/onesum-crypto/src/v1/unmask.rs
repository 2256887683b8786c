//! Unmasks a sum of updates.
//!
//! An upload is `pack(update) + F(key)`, word by word. Invariant: the sum of up to `max_clients`
//! uploads decodes exactly, because the guard bits hold the worst-case rounding error of F.

use crate::shape::MemberCountError;
use crate::simd::dispatch;
use crate::v1::key::KeySum;
use crate::v1::layout::Layout;
use crate::v1::prf::Prf;
use crate::v1::tile::TILE_LENGTH;

/// The arguments of [`unmask_sum`] do not fit the layout.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnmaskError {
    /// The masked sum is not [`Layout::upload_size`] bytes long.
    #[error("the masked sum has {actual} bytes, but an upload has {expected}")]
    Length {
        /// The size of an upload in bytes.
        expected: usize,
        /// The size of the masked sum in bytes.
        actual: usize,
    },
    /// The sum has more members than the layout can hold.
    #[error(transparent)]
    MemberCount(#[from] MemberCountError),
}

/// Recovers the exact sum of `member_count` updates from the sums of their uploads and their keys.
///
/// Inconsistent arguments give a meaningless sum, not an error: check the result with
/// [`crate::v1::verify_opening`].
pub fn unmask_sum(
    layout: &Layout,
    context: &[u8; 32],
    key_sum: &KeySum,
    member_count: u32,
    masked_sum: &[u8],
) -> Result<Vec<i64>, UnmaskError> {
    if masked_sum.len() != layout.upload_size() {
        return Err(UnmaskError::Length {
            expected: layout.upload_size(),
            actual: masked_sum.len(),
        });
    }
    layout.shape.check_member_count(member_count)?;
    let (mut sum, mut prf) = (vec![0; layout.dimension()], Prf::new(context, key_sum));
    let packing = layout.get_packing();
    let words = masked_sum.as_chunks().0.chunks(TILE_LENGTH);
    for (words, sums) in words.zip(sum.chunks_mut(TILE_LENGTH * packing.slot_count)) {
        let masks = prf.compute_next_tile();
        dispatch!(|_simd| packing.unpack_masked(words, masks, member_count, sums));
    }
    Ok(sum)
}
