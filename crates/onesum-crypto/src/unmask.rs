//! Removes the mask from a round's sum, and corrects the carries between its slots.

use crate::body::Mask;
use crate::buffer::{Buffer, collect_buffer};
use crate::carry::{MODULUS, add_symbols, compute_encoded_size, decode_symbols, find_carries};
use crate::executor::Executor;
use crate::layout::Layout;
use crate::masked_sum::MaskedSum;
use crate::modular::{Modulus, scale_residues};
use crate::opened_sum::OpenedSum;
use crate::packing::Decoder;
use crate::release::ReplicaSum;
use crate::result::{CertifiedResult, encode_result};
use crate::row_sums::RowSums;
use crate::shares::ShareSum;
use crate::simd::dispatch;
use crate::tile::{TILE_LENGTH, add_tile, unpack_tile};

/// A round's result, and the digests that its outcome must certify.
pub struct UnmaskedResult {
    /// The row index, and then each row.
    pub bytes: Vec<u8>,
    /// What a device checks `bytes` against.
    pub certified: CertifiedResult,
    /// The replicas whose releases opened the commitments.
    pub replica_indexes: [usize; 2],
}

/// No result could be computed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnmaskError {
    /// The round has too many members.
    #[error(transparent)]
    MemberCount(#[from] crate::MemberCountError),
    /// A release is missing or false, or the sum has other members than the releases.
    #[error(
        "none of the {pair_count} pairs of releases opens row_sums; wait for another replica, or rebuild the sum"
    )]
    NoOpening {
        /// The pairs that were tried.
        pair_count: usize,
    },
}

impl MaskedSum {
    /// Removes the mask with the first pair of `releases` that opens `row_sums`. It succeeds if any
    /// two are true, and the result then passes [`crate::verify_result`].
    pub fn unmask(
        &self,
        releases: &[ReplicaSum],
        member_count: u32,
        row_sums: &RowSums,
    ) -> Result<UnmaskedResult, UnmaskError> {
        self.unmask_on(Executor::CurrentThread, releases, member_count, row_sums)
    }

    pub(crate) fn unmask_on(
        &self,
        executor: Executor,
        releases: &[ReplicaSum],
        member_count: u32,
        row_sums: &RowSums,
    ) -> Result<UnmaskedResult, UnmaskError> {
        let layout = &self.round.layout;
        layout.shape.check_member_count(member_count)?;
        let releases = Vec::from_iter(
            releases
                .iter()
                .filter(|release| release.round == self.round),
        );
        let pairs = Vec::from_iter(
            (releases
                .iter()
                .flat_map(|first| releases.iter().map(move |second| (*first, *second))))
            .filter(|(first, second)| first.replica_index < second.replica_index),
        );
        let row_sums = row_sums.to_bytes();
        let open_sum = |(first, second): &(&ReplicaSum, &ReplicaSum)| {
            let opened = self.remove_mask(executor, &first.complete_with(second)?)?;
            opened.is_bounded(layout, member_count).then_some(())?;
            let (bytes, certified) =
                encode_result(executor, layout, &opened, member_count, &row_sums);
            let result = UnmaskedResult {
                bytes,
                certified,
                replica_indexes: [first.replica_index, second.replica_index],
            };
            opened
                .opens_commitments(executor, layout, &certified, &row_sums)
                .then_some(result)
        };
        pairs
            .iter()
            .find_map(open_sum)
            .ok_or(UnmaskError::NoOpening {
                pair_count: pairs.len(),
            })
    }

    /// `total` is the sum of all seeds of all members. Returns `None` if a run's carries do not decode.
    pub(crate) fn remove_mask(&self, executor: Executor, total: &ShareSum) -> Option<OpenedSum> {
        let layout = &self.round.layout;
        let negated_key = collect_buffer(
            total
                .key
                .iter()
                .map(|coefficient| coefficient.wrapping_neg()),
        );
        let (mask, decoder) = (Mask::new(&self.round, &negated_key), Decoder::new(layout));
        let mut syndromes = vec![0; layout.symbol_count()];
        let length = layout.syndrome_length.max(1);
        let encodings = self.body[layout.tiles_size()..].chunks(compute_encoded_size(length));
        for (symbols, bytes) in syndromes.chunks_mut(length).zip(encodings) {
            decode_symbols(bytes, symbols).then_some(())?;
        }
        add_symbols(
            &mut syndromes,
            &collect_buffer(total.pads.iter().map(|pad| MODULUS - pad)),
        );
        let mut values = vec![0; layout.run_count() * layout.run_length()];
        let blocks = values
            .chunks_mut(layout.slot_count * layout.run_length())
            .enumerate();
        let verdicts = executor.run_jobs(blocks, |(block_index, runs)| {
            self.decode_block(&mask, &decoder, block_index, runs);
            let start = block_index * layout.slot_count * layout.syndrome_length;
            layout.syndrome_length == 0
                || correct_block(layout, runs, &syndromes[start..]).is_some()
        });
        (!verdicts.contains(&false)).then(|| OpenedSum {
            values,
            blindings: total.blindings.to_vec(),
        })
    }

    /// Writes the centered digits of a block plus `mask`.
    fn decode_block(&self, mask: &Mask, decoder: &Decoder, block_index: usize, runs: &mut [i64]) {
        let layout = &self.round.layout;
        let length = layout.degree.coefficient_count();
        let (mut terms, mut tile) = (
            Buffer::<u32>::new(layout.prime_count * length),
            [0; TILE_LENGTH],
        );
        for (&prime, terms) in layout.primes().iter().zip(terms.chunks_mut(length)) {
            mask.write_block(block_index, prime, terms);
            let tiles = self.body[..layout.tiles_size()].as_chunks().0
                [prime.index * layout.block_count + block_index..]
                .iter()
                .step_by(layout.tiles_per_stripe());
            dispatch!(
                |simd| for (sums, packed) in terms.as_chunks_mut().0.iter_mut().zip(tiles) {
                    unpack_tile(packed, &mut tile);
                    add_tile(Modulus::new(simd, prime), sums, &tile);
                }
            );
            scale_residues(
                prime,
                &mut terms[..layout.run_length()],
                prime.invert_cofactor(layout.primes(), 1),
            );
        }
        for stripe_index in 0..layout.stripe_count() {
            let tiles = Vec::from_iter(
                terms
                    .chunks(length)
                    .map(|terms| &terms.as_chunks().0[stripe_index]),
            );
            decoder.decode_stripe(&tiles, stripe_index, runs);
        }
    }
}

/// Turns the centered digits of a block into its true runs, from slot 0 upwards.
fn correct_block(layout: &Layout, runs: &mut [i64], syndromes: &[u32]) -> Option<()> {
    let (slot_bits, excess_bits) = (layout.slot_bits, i64::BITS - layout.slot_bits);
    // What the lower slots' overflows added to this slot.
    let mut overflows = vec![0_i64; layout.run_length()];
    for (run, syndrome) in runs
        .chunks_mut(layout.run_length())
        .zip(syndromes.chunks(layout.syndrome_length))
    {
        for (value, overflow) in run.iter_mut().zip(&mut overflows) {
            let difference = *value - *overflow;
            *value = difference << excess_bits >> excess_bits;
            *overflow = (*value - difference) >> slot_bits;
        }
        let carries = find_carries(run, slot_bits, syndrome)?;
        for ((value, overflow), carry) in run.iter_mut().zip(&mut overflows).zip(carries) {
            *value = value.wrapping_add(i64::from(carry) << slot_bits);
            *overflow += i64::from(carry);
        }
    }
    Some(())
}
