//! Upload format 2, of releases 0.2.0 to 0.4.0: [`RoundResult`] verifies a stored sum.
//! `spec/stored-format-2.md` defines every byte.

mod integers;
mod key;
mod layout;
mod result;
mod ring;
mod round;
#[cfg(test)]
mod tests;

pub use key::KeySum;
pub use layout::{Layout, LayoutError};
pub use result::{CertifiedSum, ResultError, RoundResult};
pub use round::RoundParameters;

pub use super::pedersen::Commitment;
