//! `onesum migrate`: upgrades a stopped deployment from protocol version 1.
//!
//! The deployment's trust file is replaced last, and that commits the migration. Before it no node
//! of this release starts, and a repeated call reads the ledger again and keeps the keys. Nothing
//! here writes to the ledger, the stores or a sealed state: each node converts its own data.

mod open_round;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use onesum_protocol::{Digest, RoundNumber, Task, TaskParameters, Trust, Version};

use crate::files::{self, Mode};
use crate::readiness::is_listening;
use crate::task_keys::TaskKeys;
use crate::{ClusterError, Deployment, Role, layout};

/// The choices of a migration.
#[derive(Clone, Debug, Default)]
pub struct MigrationOptions {
    /// The fewest members of a version 2 round. The default is [`onesum_protocol::MIN_MEMBER_COUNT`].
    pub min_member_count: Option<u32>,
    /// The Euclidean norm to which devices clip their updates, if any.
    pub norm_bound: Option<u64>,
}

/// What a migration found and wrote.
#[derive(Clone, Debug)]
pub struct MigrationReport {
    /// The last version 1 round. It closes when an aggregator starts.
    pub open_round: RoundNumber,
    /// The members of `open_round`.
    pub member_count: u32,
    /// The trust files and enclave binaries, in the order of writing.
    pub written_paths: Vec<PathBuf>,
}

impl Deployment {
    /// Migrates the deployment, or returns `None` if it already has version 2. `program` is the
    /// `onesum` binary, which has the enclave binary beside it. Every file is durable on return,
    /// and the call can be repeated after an error or a crash.
    pub async fn migrate(
        mut self,
        program: &Path,
        options: &MigrationOptions,
    ) -> Result<Option<MigrationReport>, ClusterError> {
        let current = self.trust.task.parameters();
        let parameters = TaskParameters {
            min_member_count: options.min_member_count.unwrap_or(current.min_member_count),
            norm_bound: options.norm_bound.or(current.norm_bound),
            ..current.clone()
        };
        // Invalid options must fail before etcd is started.
        let requested_task = Task::new(parameters.clone())?;
        if self.trust.task.version() != Version::V1 {
            return match requested_task == self.trust.task {
                true => Ok(None),
                false => Err(ClusterError::InvalidOption(
                    "the task already uses protocol version 2, with another min_member_count or norm_bound; a migration cannot change them".to_owned(),
                )),
            };
        }
        let binary_path = program.with_file_name(layout::ENCLAVE_BINARY_FILE);
        let binary = fs::read(&binary_path).map_err(files::map_io_error("read", &binary_path))?;
        let _lock = self.require_stopped_nodes().await?;
        let (open_round, member_count) = self.read_open_round(program).await?;
        let task = Task::new(TaskParameters {
            first_round: open_round.next(),
            ..parameters
        })?;
        Ok(Some(MigrationReport {
            open_round,
            member_count,
            written_paths: self.install_task(task, &binary)?,
        }))
    }

    /// Returns the lock that keeps `onesum up` from starting.
    async fn require_stopped_nodes(&self) -> Result<File, ClusterError> {
        let lock = files::lock_host_directory(&self.directory)?;
        // Nodes under systemd or on other hosts do not hold that lock.
        for placement in &self.spec.topology.nodes {
            let node = self.spec.describe_node(placement)?;
            if matches!(node.role, Role::Aggregator | Role::Enclave)
                && is_listening((placement.host.address.as_str(), placement.port)).await
            {
                return Err(ClusterError::StillRunning {
                    url: node.format_url(),
                    node: node.name,
                });
            }
        }
        Ok(lock)
    }

    fn install_task(&mut self, task: Task, binary: &[u8]) -> Result<Vec<PathBuf>, ClusterError> {
        let keys = TaskKeys::generate().store_if_absent(&self.authority_directory)?;
        let old_trust = files::read_text(&self.directory.join(layout::TRUST_FILE))?;
        let mut paths = vec![self.directory.join(layout::VERSION_1_TRUST_FILE)];
        files::replace_files(&paths, old_trust.as_bytes(), Mode::Public)?;
        paths.extend(self.install_enclave_binary(binary)?);
        self.trust = Trust {
            version: Trust::VERSION,
            url_key: Some(keys.url_key),
            owner_keys: keys.list_owner_public_keys(),
            trainer_keys: vec![keys.trainer_key.public_key()],
            has_models: Some(false),
            // No stored data needs an old measurement: results and sealed states name none, and
            // aggregators fetch an announcement again if its measurement is not listed.
            measurements: vec![Digest::hash_bytes(binary)],
            task,
            ..self.trust.clone()
        };
        paths.extend(self.write_trust_files()?);
        Ok(paths)
    }
}
