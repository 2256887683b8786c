//! In-memory storage and fault injection, for tests of code that uses this crate.
//!
//! ```
//! # use std::sync::Arc;
//! # use onesum_storage::testing::{CallKind, Fault, FaultInjector, MemoryLedger};
//! # use onesum_storage::{Ledger, Transaction};
//! # #[tokio::main(flavor = "current_thread")] async fn main() {
//! let faults = FaultInjector::new();
//! let ledger = faults.wrap_ledger(Arc::new(MemoryLedger::new()));
//!
//! // The next commit times out, and applies when the test says so.
//! let fault = faults.inject_once(Fault::ApplyLate, |call| call.kind == CallKind::Commit);
//! assert!(ledger.commit(Transaction::new().put("key", "value")).await.is_err());
//! assert_eq!(ledger.get("key").await, Ok(None));
//! fault.release().await;
//! assert!(ledger.get("key").await.unwrap().is_some());
//! # }
//! ```

mod faults;
mod faulty;
mod memory;
mod volumes;

pub use faults::{Call, CallKind, Fault, FaultHandle, FaultInjector};
pub use faulty::list_written_keys;
pub use memory::MemoryLedger;
pub use volumes::{MemoryBackend, MemoryVolumes, build_map};
