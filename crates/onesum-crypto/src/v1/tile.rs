//! Consecutive 256-bit words, stored limb by limb so that access to their bit fields vectorizes.

use bytemuck::{Pod, Zeroable};

use crate::v1::word::Word;

/// The number of words in a tile.
pub(crate) const TILE_LENGTH: usize = 64;

/// One value for each word of a tile.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Row(pub [u64; TILE_LENGTH]);

impl Row {
    pub const ZERO: Self = Self([0; TILE_LENGTH]);
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Tile([Row; 4]);

impl Tile {
    pub const ZERO: Self = Self([Row::ZERO; 4]);

    #[inline(always)]
    pub fn get_word(&self, index: usize) -> Word {
        let [a, b, c, d] = &self.0;
        Word([a.0[index], b.0[index], c.0[index], d.0[index]])
    }

    #[inline(always)]
    pub fn set_word(&mut self, index: usize, word: Word) {
        for (limbs, limb) in self.0.iter_mut().zip(word.0) {
            limbs.0[index] = limb;
        }
    }

    #[inline(always)]
    pub fn extract_field(&self, field: Field) -> Row {
        let mut values = Row::ZERO;
        for (limb_index, limbs) in self.0.iter().enumerate() {
            if let Some((limb_offset, field_offset)) = field.find_overlap(limb_index) {
                for (limb, value) in limbs.0.iter().zip(&mut values.0) {
                    *value |= limb >> limb_offset << field_offset & field.get_mask();
                }
            }
        }
        values
    }
}

/// A public range of fewer than 64 bit positions. Positions outside the word are ignored.
#[derive(Clone, Copy)]
pub(crate) struct Field {
    pub start: i32,
    pub width: u32,
}

impl Field {
    /// Sets these bits of `word`, which must be zero, to the low bits of `value`.
    #[inline(always)]
    pub fn insert(self, word: &mut Word, value: u64) {
        for (limb_index, limb) in word.0.iter_mut().enumerate() {
            if let Some((limb_offset, field_offset)) = self.find_overlap(limb_index) {
                *limb |= (value & self.get_mask()) >> field_offset << limb_offset;
            }
        }
    }

    #[inline(always)]
    fn get_mask(self) -> u64 {
        (1 << self.width) - 1
    }

    /// Returns the position of the first shared bit within the limb, and within the field.
    #[inline(always)]
    fn find_overlap(self, limb_index: usize) -> Option<(i32, i32)> {
        let offset = self.start - 64 * limb_index as i32;
        (-self.width.cast_signed() < offset && offset < 64)
            .then_some((offset.max(0), (-offset).max(0)))
    }
}
