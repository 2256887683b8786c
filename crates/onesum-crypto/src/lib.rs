//! Key-homomorphic masks and additive vector commitments. No I/O, and threads only in `parallel`.

#[cfg(target_endian = "big")]
compile_error!(
    "onesum-crypto reads keystream bytes as native integers, so it needs a little-endian target"
);

#[cfg(feature = "baseline")]
pub mod baseline;
mod buffer;
mod keystream;
mod modular;
mod ntt;
mod pedersen;
mod prime;
mod shape;
mod simd;
pub mod v1;

pub use pedersen::Commitment;
pub use shape::{LayoutError, MAX_CLIENTS, MAX_DIMENSION, MemberCountError, UpdateError};
pub use simd::Backend;
