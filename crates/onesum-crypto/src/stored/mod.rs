//! Verifies the results that earlier releases published. Nothing here creates an upload.

mod pedersen;
pub mod v1;
pub mod v2;
