//! Unmasking and verification on rayon's current thread pool.
//!
//! Invariant: each function returns exactly what its namesake in the parent module returns. Jobs
//! take a few milliseconds, so that they do not delay the pool's other work.

use rayon::prelude::*;

use crate::Commitment;
use crate::buffer::Buffer;
use crate::v1::commitment::verify_with_hash;
use crate::v1::hash::{HASH_DEGREE, compute_hash};
use crate::v1::key::KEY_DEGREE;
use crate::v1::prf::Prf;
use crate::v1::unmask::{allocate_sum, unmask_blocks};
use crate::v1::word::Word;
use crate::v1::{Blinding, KeySum, Layout, OpeningError, UnmaskError, WORD_SIZE};

/// A job first transforms the key, which takes about as long as one block.
const MASK_BLOCKS_PER_JOB: usize = 8;

/// A job ends with inverse transforms and a reconstruction, which take as long as a few blocks.
const HASH_BLOCKS_PER_JOB: usize = 64;

/// See [`crate::v1::unmask_sum`].
pub fn unmask_sum(
    layout: &Layout,
    context: &[u8; 32],
    key_sum: &KeySum,
    member_count: u32,
    masked_sum: &[u8],
) -> Result<Vec<i64>, UnmaskError> {
    const WORDS_PER_JOB: usize = MASK_BLOCKS_PER_JOB * KEY_DEGREE;

    let mut sum = allocate_sum(layout, member_count, masked_sum)?;
    sum.par_chunks_mut(WORDS_PER_JOB * layout.get_packing().slot_count)
        .zip(masked_sum.par_chunks(WORDS_PER_JOB * WORD_SIZE))
        .enumerate()
        .with_max_len(1)
        .for_each(|(job_index, (sum, masked_sum))| {
            let prf = Prf::new(context, key_sum, job_index * MASK_BLOCKS_PER_JOB);
            unmask_blocks(layout, prf, member_count, masked_sum, sum);
        });
    Ok(sum)
}

/// See [`crate::v1::verify_opening`].
pub fn verify_opening(
    layout: &Layout,
    member_count: u32,
    sum: &[i64],
    blinding: &Blinding,
    commitment: &Commitment,
) -> Result<(), OpeningError> {
    let hash_sum = || {
        sum.par_chunks(HASH_BLOCKS_PER_JOB * HASH_DEGREE)
            .enumerate()
            .with_max_len(1)
            .map(|(job_index, values)| {
                compute_hash(
                    values,
                    layout.shape.sum_bits(),
                    job_index * HASH_BLOCKS_PER_JOB,
                )
            })
            .reduce_with(add_hashes)
            .expect("the dimension is positive")
    };
    verify_with_hash(layout, member_count, sum, blinding, commitment, hash_sum)
}

fn add_hashes(mut sum: Buffer<Word>, addend: Buffer<Word>) -> Buffer<Word> {
    for (sum, addend) in sum.iter_mut().zip(addend.iter()) {
        *sum = *sum + *addend;
    }
    sum
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::v1::{MaskSeed, commit_update, mask_update};

    #[test]
    fn several_jobs_recover_and_verify_the_update() {
        let (context, seed) = ([7; 32], MaskSeed::from_bytes([1; 32]));
        let blinding = Blinding::from_uniform_bytes(&[2; 64]);
        let mut key_sum = KeySum::default();
        key_sum.add_seed(&seed);
        for (dimension, value_bits) in [(1, 32), (700_001, 32), (1 << 20, 8)] {
            let layout = Layout::new(dimension, value_bits, 65_535).unwrap();
            let values = StdRng::seed_from_u64(1)
                .random_iter::<i32>()
                .take(dimension);
            let update: Vec<_> = values.map(|value| value >> (32 - value_bits)).collect();
            let mut upload = vec![0; layout.upload_size()];
            mask_update(&layout, &context, &seed, &update, &mut upload).unwrap();
            let commitment = commit_update(&layout, &update, &blinding).unwrap();

            let mut sum = unmask_sum(&layout, &context, &key_sum, 1, &upload).unwrap();
            assert!(sum.iter().copied().eq(update.into_iter().map(i64::from)));
            let verify_sum = |sum: &[i64]| verify_opening(&layout, 1, sum, &blinding, &commitment);
            assert_eq!(verify_sum(&sum), Ok(()));
            sum[dimension - 1] ^= 1;
            assert_eq!(verify_sum(&sum), Err(OpeningError::Mismatch));
        }
    }
}
