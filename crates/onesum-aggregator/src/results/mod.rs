//! Finished rounds: their archive, their downloads, and the devices that wait for them.

mod archive;
mod downloads;

pub(crate) use archive::Archive;
pub(crate) use downloads::{Downloads, ResultFile};
