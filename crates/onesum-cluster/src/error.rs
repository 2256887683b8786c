//! Errors from creating, changing or running a deployment.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use onesum_admin::AdminError;
use onesum_protocol::TaskError;
use onesum_state::StateError;
use onesum_transport::TransportError;

/// A deployment could not be created, changed or run. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum ClusterError {
    #[error("cannot fetch the chain")]
    ChainUnavailable(#[source] Box<onesum_client::ClientError>),
    #[error("{0}")]
    InvalidOption(String),
    #[error(transparent)]
    Enrolment(#[from] onesum_enrolment::EnrolmentError),
    #[error(transparent)]
    InvalidTask(#[from] TaskError),
    #[error("{path} is invalid: {reason}")]
    InvalidFile { path: PathBuf, reason: String },
    #[error("{0} already exists with contents, which are never overwritten; choose another path")]
    AlreadyExists(PathBuf),
    #[error(
        "{0} not found; pass a directory that `onesum init` created or, for separate hosts, one under its hosts/"
    )]
    NoManifest(PathBuf),
    #[error("{0} not found; pass the directory that `onesum init` created, not a host's directory")]
    NoAuthority(PathBuf),
    #[error("another `onesum up` is running in {0}; stop it first")]
    AlreadyRunning(PathBuf),
    #[error(
        "{0} is a deployment of an earlier release; stop every node, and run `onesum migrate` on the directory that `onesum init` created"
    )]
    MigrationRequired(PathBuf),
    #[error(transparent)]
    Migration(#[from] crate::MigrationError),
    #[error(transparent)]
    Conversion(#[from] onesum_migrate::ConversionError),
    #[error(
        "{0}; on separate hosts, run `onesum etcd --config etcd-N/etcd.yaml` for each member, and let this machine reach their client ports"
    )]
    EtcdUnavailable(onesum_storage::LedgerError),
    #[error(
        "enclave replica {index} does not answer at {url}, and nothing was changed. It may hold what the ledger lacks, and must sign the recovery: start or resume it and let this machine reach its port, or declare it lost with --without-replica {index}"
    )]
    ReplicaUnreachable { index: u8, url: String },
    #[error(
        "enclave replica {0} cannot start, and nothing was changed. It may hold what the ledger lacks, and must sign the recovery: repair it, or declare it lost with --without-replica {0}. The cause: {1}"
    )]
    ReplicaUnstartable(u8, Box<ClusterError>),
    #[error(
        "the recovery has begun, but the replicas have not all signed it: {0}. Run `onesum recover` again once they are up"
    )]
    RecoveryIncomplete(Box<AdminError>),
    #[error(
        "the replicas have not decided the roster change: {0}. Run the command again once a quorum of them is up and has its permit"
    )]
    RosterChangeIncomplete(Box<AdminError>),
    #[error(
        "enclave replica {index} {reason}, so no binary was retired; run this command with --activate, and restart that replica first"
    )]
    BinaryInUse { index: u8, reason: &'static str },
    #[error(
        "enclave replica {0} does not vote with the new binary, so no other was restarted; see its log. To roll back, run this command with the old binary"
    )]
    ActivationTimeout(usize),
    #[error(
        "the trust file or the roster does not list {0}; run this command without --activate first"
    )]
    NotStaged(String),
    #[error(
        "no new receipt key is staged; if --activate has already run, restart the aggregators and pass --retire; otherwise run this command without --activate first"
    )]
    NoStagedReceiptKey,
    #[error(
        "nothing was retired, since the active receipt key is the only one or has a successor; run this command without options, then with --activate, and restart the aggregators first"
    )]
    ReceiptKeyNotActivated,
    #[error(
        "nothing was retired, since no new key is in use yet; first run `onesum {0}` without --retire"
    )]
    FirstStepIncomplete(&'static str),
    #[error("--retire needs a new TLS authority; run this command without --retire first")]
    NoNewTlsAuthority,
    #[error(
        "these nodes still have a certificate from the old authority: {0}; copy their new files to their hosts"
    )]
    OldCertificates(String),
    #[error("no replica answers")]
    NoReplicaAnswers,
    #[error("the command for host {0} failed ({1}), so its files were kept")]
    UpdateFailed(String, std::process::ExitStatus),
    #[error("the files are in place, but {0} has not restarted; restart it")]
    RestartTimeout(String),
    #[error("the node is not admitted: {0}")]
    JoinRefused(String),
    #[error("cannot join or renew the certificates: {0}")]
    JoinFailed(String),
    #[error(
        "{0} takes uploads, so the task is not halted. A recovery aborts every round without an outcome; if the deployment was rolled back, pass --force"
    )]
    NotHalted(String),
    #[error(
        "{0} has another ledger than the enclave replicas recorded; run `onesum restore` and `onesum activate` instead. A recovery would abort the rounds that a restore can still finish; to accept that, pass --force"
    )]
    RestoreRequired(String),
    #[error(
        "etcd has no ledger under the key prefix {0:?}. If the aggregators use another, set it as key_prefix under [aggregator] in authority/deployment.toml; if the ledger was lost, run `onesum restore` first"
    )]
    UnknownKeyPrefix(String),
    #[error(
        "the ledger is empty or missing; run `onesum restore` first, after `onesum format` if the stores are empty too"
    )]
    LedgerMissing,
    #[error(
        "too few replicas have kept their state, so only these delegates may have a record of their latest changes of tasks: {0}. For each, copy the directory FILE.history beside its key file, and pass --delegate-history KEY=DIRECTORY; or pass --without-delegate KEY if it has changed no task since the last backup, or has lost that directory"
    )]
    DelegatesUnasked(String),
    #[error(
        "the surviving replicas have recorded {lost_count} revoke command(s) that the backup lacks, so the recovered ledger is not in use yet. Repeat this command with a later backup. Without one, run `onesum activate --replace {ledger_id} --accept-lost-revocations` with an aggregator's config, and with --revoke FILE for those devices, and then repeat this command"
    )]
    BackupLacksRevocations {
        lost_count: u64,
        ledger_id: onesum_storage::LedgerId,
    },
    #[error(
        "this command needs two distinct owner keys, but found {0}; name their files with --owner-key"
    )]
    TooFewOwnerKeys(usize),
    #[error("another command is changing {0}; retry when it has finished")]
    ConcurrentChange(PathBuf),
    #[error("{node} cannot listen on {address}: {cause}; {}", suggest_bind_fix(.cause))]
    PortUnavailable {
        node: String,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("no block of loopback ports is free for a temporary deployment")]
    NoFreePorts,
    #[error("cannot start etcd: it is not on PATH; the cluster backend needs etcd 3.4 or later")]
    EtcdNotFound,
    #[error("cannot start {program}: {cause}")]
    Spawn { program: PathBuf, cause: io::Error },
    #[error("the deployment has no node named {0}")]
    UnknownNode(String),
    #[error("{0} is not running")]
    NotRunning(String),
    #[error("{node} exited during start-up; the end of {log_path}:\n{log_tail}")]
    StartupFailed {
        node: String,
        log_path: PathBuf,
        log_tail: String,
    },
    #[error("not ready after {timeout:?}: {reason}")]
    NotReady { timeout: Duration, reason: String },
    #[error(transparent)]
    Admin(Box<AdminError>),
    #[error(transparent)]
    State(Box<StateError>),
    #[error(transparent)]
    Ledger(#[from] onesum_storage::LedgerError),
    #[error(transparent)]
    Blob(#[from] onesum_storage::BlobError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Launcher(#[from] onesum_launcher::LauncherError),
    #[error(transparent)]
    DeviceFile(#[from] onesum_client::DeviceError),
    #[error(transparent)]
    File(#[from] onesum_client::FileError),
    #[error("cannot apply the Landlock ruleset: {0}")]
    Landlock(landlock::RulesetError),
    #[error("cannot install the seccomp filter; the kernel needs CONFIG_SECCOMP_FILTER: {0}")]
    Seccomp(seccompiler::Error),
    #[error(
        "this node can read the secret {0}, and the kernel has no Landlock (Linux 5.13 or later) to confine it; enable Landlock, or run each role as its own user. For a trial without private data, set ONESUM_ALLOW_UNCONFINED=true"
    )]
    SecretWithoutLandlock(PathBuf),
    #[error(
        "this node can read the secret {0} despite its confinement; move that out of /etc, the system's library directories and the directories that the node's config names"
    )]
    SecretInReadableDirectory(PathBuf),
    #[error(
        "{0} is still on this machine, and with a second one decrypts every update; copy its host's directory to that host, and delete it here"
    )]
    OriginalSecretRemains(PathBuf),
    #[error(
        "the trust file of {0} pins no genesis, so its devices cannot tell the service from a second installation; start the hosts, run `onesum pin-genesis DIR`, and give devices the trust file afterwards"
    )]
    GenesisUnpinned(PathBuf),
}

impl ClusterError {
    /// Whether the caller's options are at fault, rather than a file or the machine.
    pub fn is_usage_error(&self) -> bool {
        matches!(self, Self::InvalidOption(_) | Self::InvalidTask(_))
    }

    pub(crate) fn from_contents(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile {
            path: path.to_owned(),
            reason: reason.to_string().trim_end().to_owned(),
        }
    }
}

impl From<AdminError> for ClusterError {
    fn from(error: AdminError) -> Self {
        Self::Admin(error.into())
    }
}

impl From<StateError> for ClusterError {
    fn from(error: StateError) -> Self {
        Self::State(error.into())
    }
}

fn suggest_bind_fix(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrNotAvailable => {
            "this machine does not have that address; run this directory on its own host, or set `listen` in the hosts file"
        }
        io::ErrorKind::PermissionDenied => "run `onesum init` with a --base-port of 1024 or more",
        _ => "stop the program that uses the port, or run `onesum init` with another --base-port",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bind_error_suggests_the_fix_for_its_cause() {
        for (kind, expected) in [
            (io::ErrorKind::AddrInUse, "stop the program"),
            (io::ErrorKind::AddrNotAvailable, "on its own host"),
            (io::ErrorKind::PermissionDenied, "1024 or more"),
        ] {
            let error = ClusterError::PortUnavailable {
                node: "aggregator-0".to_owned(),
                address: ([127, 0, 0, 1], 80).into(),
                cause: kind.into(),
            };
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
