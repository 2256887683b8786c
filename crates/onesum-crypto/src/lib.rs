//! Key-homomorphic masks and additive vector commitments. No I/O, and threads only in `parallel`.
//!
//! A client hides its update with [`mask_update`] and binds itself to it with [`commit_update`].
//! Uploads, keys, blindings and commitments all add. Whoever holds the sum of the keys recovers the
//! exact sum of the updates with [`unmask_sum`], and anyone checks it with [`verify_opening`].
//! `docs/cryptography.md` defines every byte.
//!
//! ```
//! use onesum_crypto::*;
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let layout = Layout::new(3, 32, 1000)?;
//! let context = [7; 32];
//! let mut masked_sum = vec![0; layout.upload_size()];
//! let mut key_sum = KeySum::default();
//! let mut blinding_sum = Blinding::default();
//! let mut commitment_sum = Commitment::default();
//!
//! for (client, update) in [(1, [1, -2, i32::MAX]), (2, [10, -20, i32::MAX])] {
//!     // Real seeds and blindings are secret, random and used once.
//!     let seed = MaskSeed::from_bytes([client; 32]);
//!     let blinding = Blinding::from_uniform_bytes(&[client; 64]);
//!     let mut upload = vec![0; layout.upload_size()];
//!     mask_update(&layout, &context, &seed, &update, &mut upload)?;
//!     commitment_sum += commit_update(&layout, &update, &blinding)?;
//!     add_masked(&mut masked_sum, &upload);
//!     key_sum.add_seed(&seed);
//!     blinding_sum += &blinding;
//! }
//!
//! let sum = unmask_sum(&layout, &context, &key_sum, 2, &masked_sum)?;
//! assert_eq!(sum, [11, -22, 4_294_967_294]);
//! verify_opening(&layout, 2, &sum, &blinding_sum, &commitment_sum)?;
//! # Ok(())
//! # }
//! ```

#[cfg(target_endian = "big")]
compile_error!(
    "onesum-crypto reads keystream bytes as native integers, so it needs a little-endian target"
);

#[cfg(feature = "baseline")]
pub mod baseline;
mod buffer;
mod commitment;
mod hash;
mod key;
mod keystream;
mod layout;
mod mask;
mod modular;
mod ntt;
mod packing;
#[cfg(feature = "parallel")]
pub mod parallel;
mod pedersen;
mod prf;
mod prime;
mod simd;
mod tile;
mod word;

pub use commitment::{OpeningError, commit_update, verify_opening};
pub use key::{KeySum, MaskSeed};
pub use layout::{Layout, LayoutError, MAX_CLIENTS, MAX_DIMENSION, MemberCountError, UpdateError};
pub use mask::{UnmaskError, mask_update, unmask_sum};
pub use pedersen::{Blinding, Commitment};
pub use simd::Backend;
pub use word::{WORD_SIZE, add_masked, add_masked_batch};
