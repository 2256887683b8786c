//! Format version 1, for stored data: it verifies an old sum with [`verify_opening`], and finalizes
//! a round that was open at an upgrade with [`KeySum`], [`add_masked`] and [`unmask_sum`].
//! `docs/cryptography-v1.md` defines every byte.

pub(crate) mod commitment;
mod hash;
mod key;
mod layout;
mod packing;
mod prf;
mod tile;
mod unmask;
mod word;

pub use commitment::{OpeningError, verify_opening};
pub use key::{KeySum, MaskSeed};
pub use layout::Layout;
pub use unmask::{UnmaskError, unmask_sum};
pub use word::{WORD_SIZE, add_masked};

pub use crate::pedersen::Blinding;
