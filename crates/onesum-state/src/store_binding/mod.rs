//! Binds each store to one task, one ledger and one id.
//!
//! Blob names hold no task, and maintenance deletes by round number. So each store holds a *binding*
//! that names its owner, and the ledger records which store has each id. A node writes to and
//! deletes from only a store on which the two agree. `docs/storage.md` has the rules.

mod binder;
mod binding;
mod commands;
mod count;
mod directories;
mod disks;
mod moves;

pub use binder::{BINDING_DIRECTORY, DISK_CHANGE_DIRECTORY, StoreBinder, assign_directory_ids};
pub use commands::ForeignStores;
