//! Verifies the results that earlier releases published. Nothing here creates an upload.

pub(crate) mod pedersen;
pub mod v1;
pub mod v2;
