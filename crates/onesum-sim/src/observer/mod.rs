//! The parties other than phones that add evidence to a history.

mod disks;
mod hostile;
mod log;
mod public;
mod reader;
mod replicas;
mod second_set;

pub(crate) use self::disks::{list_cluster_files, scan_files};
pub(crate) use self::hostile::HostileObserver;
pub use self::log::EventLog;
pub(crate) use self::log::PendingCheck;
pub(crate) use self::public::PublicObserver;
pub use self::reader::{FetchStatus, PublicReader};
pub(crate) use self::replicas::{CALL_TIMEOUT, resolve_tls};
