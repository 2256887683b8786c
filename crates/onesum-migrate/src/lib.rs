//! Reads what earlier releases stored, and converts it for this one.

mod ledger;

pub use ledger::{LedgerSnapshot, StoredProgress, migrate_ledger, read_snapshot};
