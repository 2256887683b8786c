//! Unpacks values from the 256-bit words of an upload, a tile at a time.
//!
//! From the least significant bit, a word holds guard bits, which absorb the rounding error of the
//! masks, and then slots of `value - min_value`. Unused bits are zero.

use crate::v1::tile::{Field, Tile};
use crate::v1::word::{WORD_BITS, WORD_SIZE, Word};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Packing {
    pub slot_count: usize,
    guard_bits: u32,
    slot_bits: u32,
    min_value: i32,
}

impl Packing {
    /// Both widths are between 1 and 62.
    pub fn new(guard_bits: u32, slot_bits: u32, min_value: i32) -> Self {
        let slot_count = ((WORD_BITS - guard_bits) / slot_bits) as usize;
        Self {
            slot_count,
            guard_bits,
            slot_bits,
            min_value,
        }
    }

    /// Unpacks `words - masks`: a sum of `member_count` packed words, less an error that fits the
    /// guard bits. Adding the largest such error prevents a borrow from the first slot.
    #[inline(always)]
    pub fn unpack_masked(
        self,
        words: &[[u8; WORD_SIZE]],
        masks: &Tile,
        member_count: u32,
        sums: &mut [i64],
    ) {
        let max_error = Word::from_signed((1 << self.guard_bits) - 1);
        let min_sum = i64::from(member_count) * i64::from(self.min_value);
        let mut tile = Tile::ZERO;
        for (index, word) in words.iter().enumerate() {
            tile.set_word(
                index,
                Word::from_bytes(word) - masks.get_word(index) + max_error,
            );
        }
        for slot_index in 0..self.slot_count.min(sums.len()) {
            let slots = tile.extract_field(self.get_slot(slot_index));
            for (slot, sums) in slots
                .0
                .iter()
                .zip(sums[slot_index..].chunks_mut(self.slot_count))
            {
                sums[0] = slot.cast_signed() + min_sum;
            }
        }
    }

    #[inline(always)]
    fn get_slot(self, index: usize) -> Field {
        Field {
            start: (self.guard_bits + index as u32 * self.slot_bits).cast_signed(),
            width: self.slot_bits,
        }
    }
}
