//! `onesum update-host` and `apply-update`: move what the authority has written for a separate host to that host.
//!
//! The update travels on the standard input of a command that the operator names, such as `ssh`. Its files leave
//! the authority's directory only after that command has succeeded, and applying an update again changes no file.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, fchown};
use std::os::unix::process::ExitStatusExt;
use std::path::{Component, Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_fs::{TemporaryFile, get_parent_directory, ignore_not_found};
use onesum_launcher::LauncherError::RecoveryCountPermitted;
use onesum_protocol::{Digest, Document, LinkProposal};
use tokio::time::sleep;
use zeroize::Zeroizing;

use crate::files::{self, Mode};
use crate::host_addresses::set_host_addresses;
use crate::permits::permit_request;
use crate::readiness::is_listening;
use crate::{ClusterError, Node, Role, layout, manifest};

/// A node reads these only at its start.
const STARTUP_FILES: [&str; 3] = [
    layout::CONFIG_FILE,
    layout::RECEIPT_KEY_FILE,
    layout::ENCLAVE_BINARY_FILE,
];
/// Covers an aggregator's drain, and a supervisor's delay.
pub(crate) const RESTART_TIMEOUT: Duration = Duration::from_secs(100);
/// Shorter than the time for which a restarting node's port is closed.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RESTART_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);
const SIGKILL: i32 = rustix::process::Signal::KILL.as_raw();

#[derive(BorshSerialize, BorshDeserialize)]
struct HostUpdate {
    deployment_id: Digest,
    /// Each directory precedes its contents.
    entries: Vec<UpdateEntry>,
}

impl Document for HostUpdate {
    const NAME: &'static str = "host update";
    const MAGIC: [u8; 4] = *b"1SHU";
}

#[derive(BorshSerialize, BorshDeserialize)]
struct UpdateEntry {
    /// Relative to the host's directory.
    path: String,
    mode: u32,
    /// A directory has none.
    contents: Option<Vec<u8>>,
}

impl Drop for UpdateEntry {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.contents);
    }
}

/// What [`apply_host_update`] has done.
#[derive(Debug, Default)]
pub struct UpdateReport {
    /// The files that have changed.
    pub written_paths: Vec<PathBuf>,
    /// The links that the host's replica may now support.
    pub permitted_proposals: Vec<LinkProposal>,
    /// The nodes that were restarted.
    pub restarted_names: Vec<String>,
}

/// Writes the files under `hosts/NAME` of the deployment in `directory` to the input of `command`, and deletes
/// them once that succeeds. It takes no lock, since another command may be waiting for this update.
pub fn send_host_update(
    directory: &Path,
    name: &str,
    mut command: Command,
) -> Result<(), ClusterError> {
    let (hosts_directory, deployment_id) = (
        directory.join(layout::HOSTS_DIRECTORY),
        files::read_trust(directory)?.task.deployment_id(),
    );
    let host_directory = hosts_directory.join(name);
    if host_directory.parent() != Some(&hosts_directory)
        || !is_relative_path(name)
        || !host_directory.is_dir()
    {
        return Err(ClusterError::InvalidOption(format!(
            "{} has no files for a host named {name:?}",
            hosts_directory.display()
        )));
    }
    let mut update = HostUpdate {
        deployment_id,
        entries: Vec::new(),
    };
    read_entries(&host_directory, Path::new(""), &mut update.entries)
        .map_err(files::map_io_error("read", &host_directory))?;
    let document = Zeroizing::new(update.to_bytes());
    let mut status = run_update_command(&mut command, &document)?;
    // A node that is process 1 of a container ends `apply-update` by its restart. A repetition sees that restart.
    if status.signal() == Some(SIGKILL) || status.code() == Some(128 + SIGKILL) {
        let deadline = Instant::now() + RESTART_TIMEOUT;
        while !status.success() && Instant::now() < deadline {
            std::thread::sleep(REPEAT_INTERVAL);
            status = run_update_command(&mut command, &document)?;
        }
    }
    if !status.success() {
        return Err(ClusterError::UpdateFailed(name.to_owned(), status));
    }
    // A file that another command has written meanwhile stays, with its directories.
    for entry in update.entries.iter().rev() {
        let path = host_directory.join(&entry.path);
        match &entry.contents {
            None => drop(fs::remove_dir(&path)),
            Some(contents) if has_contents(&path, contents) => {
                ignore_not_found(fs::remove_file(&path))
                    .map_err(files::map_io_error("remove", &path))?;
            }
            Some(_) => {}
        }
    }
    drop(fs::remove_dir(&host_directory));
    files::sync_filesystem(directory)
}

fn run_update_command(command: &mut Command, document: &[u8]) -> Result<ExitStatus, ClusterError> {
    let program = PathBuf::from(command.get_program());
    let mut child =
        (command.stdin(Stdio::piped()).spawn()).map_err(|cause| ClusterError::Spawn {
            program: program.clone(),
            cause,
        })?;
    let writing = (child.stdin.take()).map(|mut input| input.write_all(document));
    let status = child
        .wait()
        .map_err(files::map_io_error("wait for", &program))?;
    (writing.filter(|_| status.success()).transpose())
        .map_err(files::map_io_error("write to", &program))?;
    Ok(status)
}

/// Applies the update `document` to `host_directory`, which it creates for a new host. It adds nodes to the
/// manifest, changes addresses, grants permits, and then restarts each running node that needs it, one at a time.
pub async fn apply_host_update(
    host_directory: &Path,
    document: &[u8],
) -> Result<UpdateReport, ClusterError> {
    let update = HostUpdate::from_bytes(document)
        .map_err(|error| ClusterError::from_contents("the input".as_ref(), error))?;
    let find_file = |name: &str| {
        (update.entries.iter().find(|entry| entry.path == name))
            .and_then(|entry| entry.contents.as_deref())
    };
    let old_nodes = match manifest::read_manifest(host_directory) {
        Err(ClusterError::NoManifest(_)) if find_file(layout::MANIFEST_FILE).is_some() => {
            Vec::new()
        }
        result => result?,
    };
    let added_nodes = find_file(layout::MANIFEST_FILE)
        .map(manifest::parse_manifest)
        .transpose()?
        .unwrap_or_default();
    update.check_target(host_directory, &[&old_nodes[..], &added_nodes].concat())?;

    let mut report = UpdateReport::default();
    fs::create_dir_all(host_directory).map_err(files::map_io_error("create", host_directory))?;
    let instructions = [
        layout::MANIFEST_FILE,
        layout::ADDRESSES_FILE,
        layout::MISSED_RECOVERY_FILE,
        layout::PERMIT_REQUEST_FILE,
    ];
    let is_instruction = |path: &Path| instructions.iter().any(|name| path.ends_with(name));
    for entry in (update.entries.iter()).filter(|entry| !is_instruction(entry.path.as_ref())) {
        let path = host_directory.join(&entry.path);
        if entry
            .contents
            .as_ref()
            .is_none_or(|contents| !has_contents(&path, contents))
        {
            entry
                .write_to(&path)
                .map_err(files::map_io_error("write", &path))?;
            report
                .written_paths
                .extend(entry.contents.as_ref().map(|_| path));
        }
    }
    // A running supervisor starts a node as soon as the manifest lists it.
    files::sync_filesystem(host_directory)?;
    (added_nodes.into_iter())
        .try_for_each(|node| manifest::append_to_manifest(host_directory, node))?;
    if let Some(list) = find_file(layout::ADDRESSES_FILE) {
        report
            .written_paths
            .extend(set_host_addresses(host_directory, list)?);
    }
    files::sync_filesystem(host_directory)?;
    for node in &manifest::read_manifest(host_directory)? {
        let directory = host_directory.join(&node.name);
        let find_node_file = |name: &str| find_file(&format!("{}/{name}", node.name));
        // The second permit replaces the first, but the host's record of the recovery stays.
        for name in [layout::MISSED_RECOVERY_FILE, layout::PERMIT_REQUEST_FILE] {
            let Some(request) = find_node_file(name) else {
                continue;
            };
            let path = directory.join(name);
            match permit_request(&directory.join(layout::CONFIG_FILE), &path, request) {
                // An interrupted call or `onesum permit` may have granted it.
                Err(ClusterError::Launcher(error @ RecoveryCountPermitted { .. })) => {
                    tracing::warn!("{} gets no new permit: {error}", node.name);
                }
                result => report.permitted_proposals.push(result?),
            }
        }
        // The update decides, not what this call has changed: an interrupted one may have written the files.
        let needs_restart = (STARTUP_FILES.into_iter()).any(|name| find_node_file(name).is_some())
            || (node.role == Role::Aggregator && find_file(layout::ADDRESSES_FILE).is_some());
        if needs_restart
            && old_nodes.contains(node)
            && restart_node(&directory, node, Digest::hash_bytes(document)).await?
        {
            report.restarted_names.push(node.name.clone());
        }
    }
    Ok(report)
}

/// Returns a future that ends once [`apply_host_update`] has asked, after this call, for a restart of the node in
/// `directory`, which must be the working directory by then. That command cannot signal the node, whose
/// supervisor and process it does not know.
///
/// Call it before the node reads any of its files.
pub fn watch_restart_request(directory: &Path) -> impl Future<Output = ()> + use<> {
    let get_version = |file: io::Result<fs::Metadata>| {
        (file.ok().filter(fs::Metadata::is_file)).map(|file| (file.ino(), file.modified().ok()))
    };
    let path = directory.join(layout::RESTART_REQUEST_FILE);
    let first_version = get_version(fs::metadata(&path));
    async move {
        while get_version(tokio::fs::metadata(layout::RESTART_REQUEST_FILE).await)
            .is_none_or(|version| Some(version) == first_version)
        {
            sleep(RESTART_CHECK_INTERVAL).await;
        }
    }
}

/// Returns the start time of process 1, if that is a node with `role`, as in a container.
fn read_container_start(role: Role) -> Option<u64> {
    /// The index of `starttime` among the fields after the program's name.
    const START_TIME_INDEX: usize = 19;
    let command_line = fs::read_to_string("/proc/1/cmdline").ok()?;
    (command_line.split('\0').nth(1)).filter(|subcommand| *subcommand == role.to_string())?;
    let status = fs::read_to_string("/proc/1/stat").ok()?;
    let mut fields = status.rsplit_once(')')?.1.split_whitespace();
    fields.nth(START_TIME_INDEX)?.parse().ok()
}

/// Returns `false` if `node` is not running. The request names the update and the container that got it, so that
/// the repetition of a call that the restart has killed requests no further one.
async fn restart_node(
    directory: &Path,
    node: &Node,
    update_digest: Digest,
) -> Result<bool, ClusterError> {
    let is_running = async || is_listening(&node.listen[..]).await;
    let path = directory.join(layout::RESTART_REQUEST_FILE);
    let start_time = read_container_start(node.role);
    let request = format!("{update_digest} {}", start_time.unwrap_or_default());
    let has_restarted = start_time.is_some()
        && fs::read_to_string(&path)
            .is_ok_and(|held| held.starts_with(&update_digest.to_string()) && held != request);
    let expected_states: &[bool] = if has_restarted {
        &[true]
    } else {
        // A node that does not listen yet may have read its earlier files.
        let was_running = is_running().await;
        files::write_file(&path, request, Mode::Public)?;
        if !was_running {
            return Ok(false);
        }
        &[false, true]
    };
    let deadline = Instant::now() + RESTART_TIMEOUT;
    for &is_expected in expected_states {
        while is_running().await != is_expected {
            if Instant::now() >= deadline {
                return Err(ClusterError::RestartTimeout(node.name.clone()));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(true)
}

impl HostUpdate {
    /// Fails unless the update is for the deployment of `host_directory`, and for one of `nodes`.
    fn check_target(&self, host_directory: &Path, nodes: &[Node]) -> Result<(), ClusterError> {
        let has_trust = host_directory.join(layout::TRUST_FILE).exists();
        let mut node_names = (self.entries.iter())
            .filter(|entry| entry.contents.is_none() && !entry.path.contains('/'))
            .peekable();
        let reason = if has_trust
            && files::read_trust(host_directory)?.task.deployment_id() != self.deployment_id
        {
            "the update is for another deployment"
        } else if !self
            .entries
            .iter()
            .all(|entry| is_relative_path(&entry.path))
        {
            "the update names a path outside the directory"
        } else if node_names.peek().is_some()
            && !node_names.any(|entry| nodes.iter().any(|node| node.name == entry.path))
        {
            "the update is for the nodes of another host"
        } else {
            return Ok(());
        };
        Err(ClusterError::from_contents(host_directory, reason))
    }
}

impl UpdateEntry {
    /// A replaced file keeps its owner and mode. A new entry gets the owner of its directory, if this process may do that.
    fn write_to(&self, path: &Path) -> io::Result<()> {
        let (replaced, parent) = (
            ignore_not_found(fs::metadata(path))?,
            fs::metadata(get_parent_directory(path))?,
        );
        let permissions =
            Permissions::from_mode(replaced.as_ref().map_or(self.mode, MetadataExt::mode) & 0o777);
        let owner = replaced.as_ref().unwrap_or(&parent);
        let (user, group) = (Some(owner.uid()), Some(owner.gid()));
        match &self.contents {
            None if replaced.is_some() => Ok(()),
            None => {
                fs::create_dir(path)?;
                let _needs_root = chown(path, user, group);
                fs::set_permissions(path, permissions)
            }
            Some(contents) => {
                let file = TemporaryFile::create(path)?;
                let _needs_root = fchown(file.as_file(), user, group);
                file.as_file().set_permissions(permissions)?;
                file.as_file().write_all(contents)?;
                file.as_file().sync_all()?;
                file.replace_destination()
            }
        }
    }
}

fn read_entries(
    root: &Path,
    relative_directory: &Path,
    entries: &mut Vec<UpdateEntry>,
) -> io::Result<()> {
    let mut children: Vec<_> =
        fs::read_dir(root.join(relative_directory))?.collect::<Result<_, _>>()?;
    // A `.key` file has its chain too, so it must precede its `.pem` file.
    children.sort_by_key(fs::DirEntry::file_name);
    for child in children {
        let relative_path = relative_directory.join(child.file_name());
        let metadata = fs::metadata(root.join(&relative_path))?;
        entries.push(UpdateEntry {
            path: (relative_path
                .to_str()
                .ok_or(io::ErrorKind::InvalidFilename)?)
            .to_owned(),
            mode: metadata.mode(),
            contents: (!metadata.is_dir())
                .then(|| fs::read(root.join(&relative_path)))
                .transpose()?,
        });
        if metadata.is_dir() {
            read_entries(root, &relative_path, entries)?;
        }
    }
    Ok(())
}

fn has_contents(path: &Path, contents: &[u8]) -> bool {
    fs::read(path).is_ok_and(|stored| *Zeroizing::new(stored) == contents)
}

/// Whether `path` stays within the directory that it starts at.
pub(crate) fn is_relative_path(path: &str) -> bool {
    Path::new(path)
        .components()
        .all(|part| matches!(part, Component::Normal(_)))
}
