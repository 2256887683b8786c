//! Format version 1, for stored results: [`verify_opening`] checks an old sum.
//! `spec/stored-format-1.md` defines every byte.

pub(crate) mod commitment;
mod hash;
mod layout;
mod word;

pub use commitment::{OpeningError, verify_opening};
pub use layout::Layout;

pub use crate::stored::pedersen::Blinding;
