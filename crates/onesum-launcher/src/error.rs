//! Why a launcher or a key ceremony failed.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use onesum_enclave::MemoryLockError;
use onesum_protocol::{Digest, ENCLAVE_MEMORY_CAP_BYTES, MigrationRequired};
use onesum_transport::TransportError;

/// Why a launcher or a key ceremony failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum LauncherError {
    #[error("cannot {action} {}: {cause}", path.display())]
    File {
        action: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("replica_index is {replica_index}; expected a value below {replica_count}")]
    ReplicaIndexOutOfRange {
        replica_index: u8,
        replica_count: usize,
    },
    #[error(
        "this host has already permitted a genesis or recovery with recovery_count {recovery_count}; a second link with that count could repeat its rounds, so have the owners sign a higher one"
    )]
    RecoveryCountPermitted { recovery_count: u32 },
    #[error(
        "the platform secret {} is not that of replica {replica_index} in the trust file; check replica_index and platform_secret. A replica with a new key needs a new task",
        path.display()
    )]
    ForeignPlatformSecret { path: PathBuf, replica_index: u8 },
    #[error(
        "another launcher holds the platform secret {}; stop it first, because a replica must run only once",
        .0.display()
    )]
    AlreadyRunning(PathBuf),
    #[error(
        "the file system of the platform secret {} cannot lock it, as on NFS; keep it on a local file system",
        .0.display()
    )]
    LockUnsupported(PathBuf),
    #[error(
        "cannot keep the state in {}: {cause}. Set state_directory to another file system, or accept that risk with allow_any_file_system = true",
        path.display()
    )]
    UnsupportedFileSystem { path: PathBuf, cause: String },
    #[error(
        "the enclave binary {} does not exist; install it from the source checkout with `make install` or `cargo install --locked --path crates/onesum-enclave`",
        .0.display()
    )]
    BinaryNotFound(PathBuf),
    #[error(
        "the enclave binary {} has the measurement {measurement}, which is not in the trust file; if you trust this binary, add \"{measurement}\" to `measurements` in every copy of the trust file",
        path.display()
    )]
    UntrustedBinary { path: PathBuf, measurement: Digest },
    #[error(
        "the enclave binary {} is of release {release}, but this program is of release {own}{suffix}; install both programs of one release with `make install`. A deployment of an earlier release then needs `onesum migrate`",
        path.display(),
        own = env!("CARGO_PKG_VERSION"),
        suffix = crate::binary::format_call_suffix()
    )]
    WrongRelease { path: PathBuf, release: String },
    #[error(
        "server.tls.client_authority is not set; a replica serves only authenticated aggregators"
    )]
    ClientAuthenticationRequired,
    #[error("cannot {action}: {cause}")]
    Process {
        action: &'static str,
        cause: io::Error,
    },
    #[error(
        "the enclave process ended ({0}); SIGABRT can mean that it reached its cap of {ENCLAVE_MEMORY_CAP_BYTES} bytes"
    )]
    EnclaveExited(ExitStatus),
    #[error(transparent)]
    MemoryLock(#[from] MemoryLockError),
    #[error(transparent)]
    MigrationRequired(#[from] MigrationRequired),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

/// Returns a function that wraps the error of an `action` on `path`.
pub(crate) fn map_file_error(
    action: &'static str,
    path: &Path,
) -> impl FnOnce(io::Error) -> LauncherError {
    move |cause| LauncherError::File {
        action,
        path: path.to_owned(),
        cause,
    }
}

/// Returns a function that wraps the error of an `action` that starts or supervises the enclave.
pub(crate) fn map_process_error(action: &'static str) -> impl FnOnce(io::Error) -> LauncherError {
    move |cause| LauncherError::Process { action, cause }
}
