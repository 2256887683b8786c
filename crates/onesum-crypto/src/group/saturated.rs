//! The field on four 64-bit words, for sums of points without vector instructions: 21 multiplications instead of 25.

use bytemuck::{Pod, Zeroable};

use super::field::{Element, Field, LIMB_MASK};
use super::lanes::{Lanes, MULTIPLE_COUNT, Vector};
use super::scalars::{add_word_product, multiply_wide};

/// `2^256` modulo `p`.
const RADIX_RESIDUE: u64 = 38;

/// Any 256-bit representative of an element.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Saturated(pub [u64; 4]);

impl Saturated {
    /// Returns `words + overflow * 2^256`, for `overflow < 2^57`.
    #[inline(always)]
    fn reduce_overflow(mut words: [u64; 4], overflow: u64) -> Self {
        let (mut addend, mut carry) = (19 * (overflow << 1 | words[3] >> 63), false);
        words[3] &= u64::MAX >> 1;
        for word in &mut words {
            (*word, carry) = word.carrying_add(std::mem::take(&mut addend), carry);
        }
        Self(words)
    }
}

impl Field for Saturated {
    /// The limbs of `element` must be below 2^54.
    #[inline(always)]
    fn splat(element: &Element) -> Self {
        let (mut words, mut sum) = ([0; 4], u128::from(element.0[0]));
        for (index, word) in words.iter_mut().enumerate() {
            sum += u128::from(element.0[index + 1]) << (51 - 13 * index);
            (*word, sum) = (sum as u64, sum >> 64);
        }
        Self::reduce_overflow(words, sum as u64)
    }

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        let mut carry = false;
        for (word, addend) in self.0.iter_mut().zip(other.0) {
            (*word, carry) = word.carrying_add(addend, carry);
        }
        Self::reduce_overflow(self.0, carry.into())
    }

    /// `other` is below `2^255 + 2^64`, so subtracting the residue of a borrow cannot borrow again.
    #[inline(always)]
    fn subtract(mut self, other: Self) -> Self {
        let mut borrow = false;
        for (word, subtrahend) in self.0.iter_mut().zip(other.0) {
            (*word, borrow) = word.borrowing_sub(subtrahend, borrow);
        }
        let mut subtrahend = RADIX_RESIDUE * u64::from(std::mem::take(&mut borrow));
        for word in &mut self.0 {
            (*word, borrow) = word.borrowing_sub(std::mem::take(&mut subtrahend), borrow);
        }
        self
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        let [a, b, c, d, high @ ..] = multiply_wide(&self.0, &other.0);
        let mut sums = [a, b, c, d, 0];
        add_word_product(&mut sums, &high, RADIX_RESIDUE);
        let [words @ .., overflow] = sums;
        Self::reduce_overflow(words, overflow)
    }

    #[inline(always)]
    fn square(self) -> Self {
        self.multiply(self)
    }
}

impl Lanes for Saturated {
    type Vector = u64;
    type Limbs = [u64; 4];

    #[inline(always)]
    fn encode_element(element: &Element) -> Self::Limbs {
        Self::splat(element).0
    }

    #[inline(always)]
    fn decode_element(&[a, b, c, d]: &Self::Limbs) -> Element {
        let [first, second, third, fourth] =
            [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39]
                .map(|limb| limb & LIMB_MASK);
        Element([first, second, third, fourth, d >> 12])
    }
}

impl Vector for u64 {
    /// A mask for each candidate.
    type Selector = [u64; MULTIPLE_COUNT];

    #[inline(always)]
    fn splat(word: u64) -> Self {
        word
    }

    #[inline(always)]
    fn select(mask: Self, unset: Self, set: Self) -> Self {
        unset ^ (unset ^ set) & mask
    }

    /// The barrier keeps the compiler from turning the masks into branches.
    #[inline(always)]
    fn create_selector(index: Self) -> Self::Selector {
        let get_mask = |candidate| (((index ^ candidate as u64).cast_signed() - 1) >> 63) as u64;
        std::hint::black_box(std::array::from_fn(get_mask))
    }

    #[inline(always)]
    fn look_up(masks: Self::Selector, candidates: &[u64; MULTIPLE_COUNT]) -> Self {
        (candidates.iter().zip(masks)).fold(0, |word, (candidate, mask)| word | candidate & mask)
    }

    #[inline(always)]
    fn transpose(_rows: &mut [Self]) {}
}
