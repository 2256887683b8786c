//! `onesum etcd`: runs an etcd member, and enforces the policy's TLS authorities and revocations for it.
//!
//! etcd reads its certificate and its revocation list at each handshake, but its authorities only at its start,
//! and it never checks an open connection again. So this process restarts it after a change.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use onesum_policy::PolicyGuard;
use onesum_protocol::{Document, TrustAnchor};
use onesum_state::PolicyInbox;
use onesum_transport::pki::{
    CertificateUsage, SerialNumber, build_revocation_list, parse_serial_number, split_certificates,
};
use onesum_transport::{ClientTls, RevokedCertificates};
use tokio::process::Child;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use zeroize::Zeroizing;

use crate::certificate_records::get_file_stem;
use crate::process::{spawn_child, stop_child};
use crate::{ClusterError, files, layout};

const AUTHORITIES_FILE: &str = "policy/authorities.pem";
const REVOCATION_LIST_FILE: &str = "policy/revoked.crl";
const CONFIG_FILE: &str = "policy/etcd.yaml";
/// The contents of [`layout::ETCD_JOIN_FILE`] under which etcd has written [`MEMBER_DIRECTORY`].
const MEMBER_ID_FILE: &str = "data/member-id";
const MEMBER_DIRECTORY: &str = "data/member";

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The time between the restarts of two consecutive members, so that the others keep their quorum.
const RESTART_SPACING: Duration = Duration::from_secs(2);
/// Suffices for a leader to hand over its role. etcd would then serve its open connections for 7 s more.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(700);

/// Whom etcd accepts.
#[derive(PartialEq, Eq)]
struct AccessRules {
    authorities: BTreeSet<String>,
    revoked: BTreeSet<SerialNumber>,
}

struct Member {
    name: String,
    guard: PolicyGuard,
    revoked: RevokedCertificates,
    inbox: PolicyInbox,
    restart_delay: Duration,
    /// The version of the policy that the running etcd enforces.
    enforced_version: watch::Sender<u64>,
}

/// Runs `program` with the config file at `config_path`, in the member's directory, until `shutdown` is cancelled.
/// Returns the status of etcd if that exits first. etcd is killed when the calling thread ends.
pub async fn run_guarded_etcd(
    program: &Path,
    config_path: &Path,
    shutdown: CancellationToken,
) -> Result<Option<ExitStatus>, ClusterError> {
    let mut config = files::read_text(config_path)?.replace("\r\n", "\n");
    if Path::new(layout::ETCD_JOIN_FILE).exists() {
        discard_removed_member()?;
        config = config.replace("cluster-state: new", "cluster-state: existing");
    }
    let member = Member::open(&config, config_path).await?;
    tokio::select! {
        result = member.run_process(program, &config, &shutdown) => result,
        never = member.receive_policies() => match never {},
        never = member.acknowledge_policies() => match never {},
    }
}

/// Deletes etcd's data if a repeated `onesum replace-host` has removed its member, and added another for this host.
fn discard_removed_member() -> Result<(), ClusterError> {
    let (member_id, path) = (
        files::read_text(layout::ETCD_JOIN_FILE.as_ref())?,
        Path::new(MEMBER_ID_FILE),
    );
    let held_id = path.exists().then(|| files::read_text(path)).transpose()?;
    // Release 0.5.0 wrote no id.
    if held_id.unwrap_or_default() == member_id {
        return Ok(());
    }
    files::remove_directory(MEMBER_DIRECTORY.as_ref())?;
    // Its rename syncs the directory, and so also the deletion.
    write_changed_file(MEMBER_ID_FILE, member_id.as_bytes())
}

impl Member {
    async fn open(config: &str, config_path: &Path) -> Result<Self, ClusterError> {
        let read_setting = |key: &str| {
            let value = (config.lines()).find_map(|line| {
                line.trim_start_matches([' ', '\u{feff}'])
                    .strip_prefix(key)?
                    .strip_prefix(':')
            });
            let value = value.and_then(|value| value.split_whitespace().next());
            (value.map(|value| value.trim_matches(['"', '\'']))).ok_or_else(|| {
                ClusterError::from_contents(config_path, format!("it has no key {key}"))
            })
        };
        let (anchor_path, revoked) = (
            Path::new(layout::TRUST_ANCHOR_FILE),
            RevokedCertificates::default(),
        );
        let anchor = fs::read(anchor_path).map_err(files::map_io_error("read", anchor_path))?;
        let anchor = TrustAnchor::from_bytes(&anchor)
            .map_err(|error| ClusterError::from_contents(anchor_path, error))?;
        let guard = PolicyGuard::open(anchor, layout::REVOCATIONS_FILE.into(), revoked.clone());
        let urls = read_setting("advertise-client-urls")?
            .split(',')
            .map(str::parse);
        let urls = urls
            .collect::<Result<_, _>>()
            .map_err(|error| ClusterError::from_contents(config_path, error))?;
        let tls = ClientTls::new(
            layout::TLS_AUTHORITY_FILE.into(),
            read_setting("cert-file")?.into(),
            read_setting("key-file")?.into(),
        );
        let name = read_setting("name")?;
        let index = name
            .rsplit('-')
            .next()
            .and_then(|index| index.parse::<u8>().ok());
        Ok(Self {
            name: name.to_owned(),
            guard: guard.map_err(files::map_io_error(
                "read",
                layout::REVOCATIONS_FILE.as_ref(),
            ))?,
            revoked,
            inbox: PolicyInbox::open(urls, &tls).await?,
            restart_delay: RESTART_SPACING * index.unwrap_or(0).into(),
            enforced_version: watch::Sender::default(),
        })
    }

    async fn run_process(
        &self,
        program: &Path,
        config: &str,
        shutdown: &CancellationToken,
    ) -> Result<Option<ExitStatus>, ClusterError> {
        loop {
            let (rules, version) = self.write_rules()?;
            let config = add_policy_files(&select_certificate_file(config));
            write_changed_file(CONFIG_FILE, config.as_bytes())?;
            let mut child = start_etcd(program)?;
            self.enforced_version.send_replace(version);
            let stop_timeout = tokio::select! {
                biased;
                () = shutdown.cancelled() => Duration::MAX,
                status = child.wait() => return status.map(Some).map_err(files::map_io_error("wait for", program)),
                () = self.wait_for_change(&rules) => HANDOVER_TIMEOUT,
            };
            stop_child(&mut child, stop_timeout).await;
            if shutdown.is_cancelled() {
                return Ok(None);
            }
            tracing::info!(
                "restarting etcd, since the TLS authorities or the revoked certificates have changed"
            );
        }
    }

    /// Returns when it is this member's turn to restart. etcd refuses a revoked certificate's new connections earlier.
    async fn wait_for_change(&self, enforced: &AccessRules) {
        loop {
            sleep(CHECK_INTERVAL).await;
            match self.read_rules() {
                Ok((rules, version)) if rules == *enforced => {
                    self.enforced_version
                        .send_if_modified(|held| std::mem::replace(held, version) != version);
                }
                _ => match self.write_rules() {
                    Ok(_) => return sleep(self.restart_delay).await,
                    Err(error) => tracing::warn!("{error}"),
                },
            }
        }
    }

    /// Also returns the version of the policy.
    fn read_rules(&self) -> Result<(AccessRules, u64), ClusterError> {
        let (policy, revoked) = (self.guard.get_policy(), self.revoked.list_serial_numbers());
        let path = Path::new(layout::TLS_AUTHORITY_FILE);
        let rotated = policy
            .as_ref()
            .and_then(|policy| policy.tls_authority.as_deref());
        let pem = files::read_text(path)? + rotated.unwrap_or_default();
        let is_valid =
            |pem: &String| parse_serial_number(pem).is_ok_and(|serial| !revoked.contains(&serial));
        let authorities = BTreeSet::from_iter(split_certificates(&pem).filter(is_valid));
        if authorities.is_empty() {
            return Err(ClusterError::from_contents(
                path,
                "it has no authority that is not revoked",
            ));
        }
        Ok((
            AccessRules {
                authorities,
                revoked,
            },
            policy.map_or(0, |policy| policy.version),
        ))
    }

    fn write_rules(&self) -> Result<(AccessRules, u64), ClusterError> {
        let (rules, version) = self.read_rules()?;
        write_changed_file(
            AUTHORITIES_FILE,
            String::from_iter(rules.authorities.iter().cloned()).as_bytes(),
        )?;
        let list = build_revocation_list(rules.revoked.iter().copied())?;
        // A full disk must not keep a member from starting that has nothing to refuse.
        if !rules.revoked.is_empty() || !Path::new(REVOCATION_LIST_FILE).exists() {
            write_changed_file(REVOCATION_LIST_FILE, &list)?;
        }
        Ok((rules, version))
    }

    async fn receive_policies(&self) -> Infallible {
        loop {
            let apply_chain = |document: &[u8]| {
                if let Err(error) = self.guard.apply_chain(document) {
                    tracing::debug!("ignored a policy: {error}");
                }
            };
            if let Err(error) = self.inbox.watch_chains(apply_chain).await {
                tracing::debug!("cannot read the policy: {error}");
                sleep(CHECK_INTERVAL).await;
            }
        }
    }

    async fn acknowledge_policies(&self) -> Infallible {
        // The acknowledgement is repeated, since a restore of etcd loses it.
        const REPEAT_INTERVAL: Duration = Duration::from_secs(10);
        let mut versions = self.enforced_version.subscribe();
        loop {
            let version = *versions.borrow_and_update();
            match version == 0
                || self
                    .inbox
                    .acknowledge_version(&self.name, version)
                    .await
                    .is_ok()
            {
                true => drop(timeout(REPEAT_INTERVAL, versions.changed()).await),
                false => sleep(CHECK_INTERVAL).await,
            }
        }
    }
}

/// Returns `config` with the chain in the key's file, if that has one. The other file is replaced a moment later.
fn select_certificate_file(config: &str) -> String {
    let stem = get_file_stem(CertificateUsage::Peer);
    let key = fs::read_to_string(format!("{stem}.key")).map(Zeroizing::new);
    let has_chain = key.is_ok_and(|key| split_certificates(&key).next().is_some());
    match has_chain && config.contains(&format!("key-file: {stem}.key")) {
        true => config.replace(
            &format!("cert-file: {stem}.pem"),
            &format!("cert-file: {stem}.key"),
        ),
        false => config.to_owned(),
    }
}

/// Returns `config` with this process's authorities and revocation list, for clients and for peers. etcd takes no
/// flag beside a config file, and that has the list only under the names of etcd's own fields.
fn add_policy_files(config: &str) -> String {
    let format_setting = |path| format!("trusted-ca-file: {path}");
    let mut config = config.replace(
        &format_setting(layout::TLS_AUTHORITY_FILE),
        &format_setting(AUTHORITIES_FILE),
    );
    for table in ["\nClientTLSInfo:", "\nPeerTLSInfo:"] {
        let extended = format!("{table}\n  CRLFile: {REVOCATION_LIST_FILE}");
        config = match config.contains(table) {
            true => config.replacen(table, &extended, 1),
            false => config + &extended,
        };
    }
    config + "\n"
}

fn start_etcd(program: &Path) -> Result<Child, ClusterError> {
    let mut command = Command::new(program);
    command.args(["--config-file", CONFIG_FILE]);
    let child = spawn_child(command)?;
    if let Err(error) = write_changed_file(
        layout::ETCD_PID_FILE,
        child.id().unwrap_or_default().to_string().as_bytes(),
    ) {
        tracing::warn!("{error}");
    }
    Ok(child)
}

fn write_changed_file(path: &str, contents: &[u8]) -> Result<(), ClusterError> {
    if fs::read(path).is_ok_and(|stored| stored == contents) {
        return Ok(());
    }
    onesum_fs::replace_file(path.as_ref(), contents)
        .map_err(files::map_io_error("write", path.as_ref()))
}
