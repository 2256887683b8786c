//! `onesum migrate`: upgrades a stopped deployment of an earlier release.
//!
//! It replaces the nodes' files, then the deployment file's version, and last the ledger's. Each
//! version shows a later call that the writes before it are done. Until the last, no aggregator of
//! this release starts; after it, none of an earlier one.
//!
//! While the ledger names the version 1 task, every call computes `first_round` again and rewrites the
//! files, so a crash or a postponement leaves nothing stale. The exception is a task that may have run
//! since: a restored version 1 ledger must neither replace it nor permit a second ratchet.
//!
//! No stores and no sealed states are written: each replica converts its own.

mod error;
mod ledger_check;
mod store_check;

use std::path::{Path, PathBuf};

use onesum_admin::Admin;
use onesum_launcher::read_enclave_binary;
use onesum_migrate::LedgerSnapshot;
use onesum_protocol::{Digest, RoundNumber, Task, TaskParameters, Trust, Version};

use crate::files::{self, Mode};
use crate::task_keys::TaskKeys;
use crate::{ClusterError, Deployment, Role, layout};
pub use error::MigrationError;
use store_check::find_unconfirmed_round;

/// The choices of a migration.
#[derive(Clone, Debug, Default)]
pub struct MigrationOptions {
    /// The fewest members of a version 2 round. The default is [`onesum_protocol::MIN_MEMBER_COUNT`].
    pub min_member_count: Option<u32>,
    /// The Euclidean norm to which devices clip their updates, if any.
    pub norm_bound: Option<u64>,
    /// Whether the trainer assigns every round a model. The default is what the ledger shows.
    pub has_models: Option<bool>,
    /// Whether version 1 rounds without an outcome become a gap, instead of failing the migration.
    pub abandons_unfinished_rounds: bool,
}

/// What a migration found and wrote.
#[derive(Clone, Debug)]
pub struct MigrationReport {
    /// The new trust file, at the epoch that ends the gap if there is one.
    pub trust: Trust,
    /// The release whose files were replaced.
    pub old_release: Release,
    /// The trust files and enclave binaries, in the order of writing. It is empty if they
    /// were up to date.
    pub written_paths: Vec<PathBuf>,
    /// Whether an earlier release had written the ledger last.
    pub had_old_ledger: bool,
    /// Whether the deployment has never run, or has lost its ledger.
    pub has_empty_ledger: bool,
    /// Whether the call began an epoch on separate hosts, for which only `onesum recover` can have keys generated.
    pub needs_recovery: bool,
}

/// The release that last wrote a deployment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// 0.1.0, with protocol version 1.
    V0_1,
    /// 0.2.0, whose trust file lacks `has_models`.
    V0_2,
    /// 0.3.0, whose deployment file has version 1.
    V0_3,
    /// 0.4.0, whose deployment file has version 4, or 2 or 3 in its earlier builds.
    V0_4,
    /// This one.
    Current,
}

impl Deployment {
    /// Migrates the deployment. `program` is the `onesum` binary, which has the enclave binary beside
    /// it. Every write is durable on return, and the call can be repeated after an error or a crash.
    pub async fn migrate(
        mut self,
        program: &Path,
        options: &MigrationOptions,
    ) -> Result<MigrationReport, ClusterError> {
        let binary = read_enclave_binary(&program.with_file_name(layout::ENCLAVE_BINARY_FILE))?;
        let current = self.trust.task.parameters();
        // Invalid options must fail before etcd is started.
        let requested_task = Task::new(TaskParameters {
            min_member_count: options.min_member_count.unwrap_or(current.min_member_count),
            norm_bound: options.norm_bound.or(current.norm_bound),
            ..current.clone()
        })?;
        if current.schema_digest.is_some()
            && requested_task.parameters().norm_bound != current.norm_bound
        {
            return Err(ClusterError::InvalidOption(
                "norm_bound counts encoded integers, so it could erase the updates of this task's schema for good; migrate without it, and give a new task's schema a clip_norm".to_owned(),
            ));
        }
        let _lock = self.require_stopped_nodes().await?;
        let connection = self.connect_ledger(program).await?;
        let snapshot = self.read_idle_ledger(&connection.admin).await?;
        let snapshot = snapshot.as_ref();
        let old_release = self.detect_release(snapshot);
        let mut unfinished_rounds = self.find_unfinished_rounds(snapshot);
        if old_release == Release::V0_1 {
            let progress = self.read_stored_progress(program, &connection.tls).await?;
            unfinished_rounds = unfinished_rounds.or(find_unconfirmed_round(snapshot, progress)?);
        }
        let has_gap = match unfinished_rounds {
            Some(error) if !options.abandons_unfinished_rounds => return Err(error.into()),
            error => error.is_some(),
        };

        let has_models = (options.has_models.or(self.trust.has_models))
            .or((old_release == Release::V0_1).then_some(false))
            .or_else(|| snapshot?.infer_has_models())
            .ok_or(MigrationError::UnknownModels)?;
        if !has_models
            && self.trust.has_models != Some(false)
            && let Some(round) = snapshot.and_then(LedgerSnapshot::find_last_assigned_round)
        {
            return Err(MigrationError::AssignedModels(round).into());
        }
        let old_trust = self.trust.clone();
        let mut written_paths = match old_release {
            Release::V0_1 if !self.is_task_final(snapshot) => {
                let task = choose_first_round(&requested_task, snapshot, has_gap)?;
                self.upgrade_from_0_1(task, &binary)?
            }
            _ if requested_task != self.trust.task => {
                return Err(ClusterError::InvalidOption(
                    "the task already uses protocol version 2, with another min_member_count or norm_bound; a migration cannot change them".to_owned(),
                ));
            }
            // An interrupted call has not named the files that the hosts need.
            Release::V0_1 => [self.replace_enclave_binary(&binary)?, self.list_permits()].concat(),
            Release::V0_2 | Release::V0_3 | Release::V0_4 => {
                self.replace_enclave_binary(&binary)?
            }
            // A replica's directory can come back from a backup of an earlier release.
            Release::Current if self.has_incompatible_enclave_binary() => {
                self.replace_enclave_binary(&binary)?
            }
            Release::Current => Vec::new(),
        };
        self.trust.has_models = Some(has_models);
        if !written_paths.is_empty() || self.trust != old_trust {
            written_paths.extend(self.write_trust_files()?);
        }
        self.update_deployment_file()?;
        let task = self.update_ledger(&connection.admin, snapshot, has_gap);
        Ok(MigrationReport {
            needs_recovery: has_gap && self.spec.topology.has_separate_hosts(),
            trust: Trust {
                task: task.await?,
                ..self.trust
            },
            old_release,
            written_paths,
            has_empty_ledger: snapshot.is_none(),
            had_old_ledger: snapshot.is_some_and(|snapshot| !snapshot.is_migrated),
        })
    }

    fn detect_release(&self, snapshot: Option<&LedgerSnapshot>) -> Release {
        let has_old_ledger = snapshot.is_some_and(|snapshot| snapshot.is_version_1);
        if has_old_ledger || self.trust.task.version() == Version::V1 {
            Release::V0_1
        } else if self.trust.has_models.is_none() {
            Release::V0_2
        } else if self.spec.version.get_number() == 1 {
            Release::V0_3
        } else if self.needs_migration() {
            Release::V0_4
        } else {
            Release::Current
        }
    }

    /// Whether any release has written a version 2 task, and the ledger has nothing past its start.
    /// This one writes the permits first.
    fn is_task_final(&self, snapshot: Option<&LedgerSnapshot>) -> bool {
        let task = &self.trust.task;
        task.version() == Version::V2
            && snapshot.is_none_or(|snapshot| {
                (snapshot.open_round, snapshot.member_count) <= (task.parameters().first_round, 0)
            })
    }

    fn list_permits(&self) -> Vec<PathBuf> {
        (self.spec.topology.select_nodes(Role::Enclave))
            .map(|node| {
                node.resolve_directory(&self.directory)
                    .join(layout::PLATFORM_SECRET_FILE)
            })
            .map(|platform_secret| platform_secret.with_extension("permit"))
            .filter(|path| path.exists())
            .collect()
    }

    /// Describes the version 1 rounds that have closed or have receipts, and lack an outcome.
    fn find_unfinished_rounds(&self, snapshot: Option<&LedgerSnapshot>) -> Option<MigrationError> {
        let &LedgerSnapshot {
            is_version_1,
            pending_round,
            open_round,
            member_count,
            ..
        } = snapshot?;
        let first_round = self.trust.task.parameters().first_round;
        if pending_round < first_round {
            Some(MigrationError::UnfinishedMigration {
                pending_round,
                first_round,
            })
        } else if is_version_1 && (pending_round < open_round || member_count > 0) {
            Some(MigrationError::UnfinishedRounds {
                pending_round,
                open_round,
                member_count,
            })
        } else {
            None
        }
    }

    fn upgrade_from_0_1(
        &mut self,
        task: Task,
        binary: &[u8],
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let mut paths = Vec::new();
        if self.trust.task.version() == Version::V1 {
            let keys = TaskKeys::generate().store_if_absent(&self.authority_directory)?;
            paths.push(self.directory.join(layout::VERSION_1_TRUST_FILE));
            files::replace_files(&paths, self.trust.to_toml().as_bytes(), Mode::Public)?;
            self.trust.version = Trust::VERSION;
            self.trust.url_key = Some(keys.url_key);
            self.trust.owner_keys = keys.list_owner_public_keys();
            self.trust.trainer_keys = vec![keys.trainer_key.public_key()];
        }
        self.trust.task = task;
        // Results and sealed states name no measurement, and the old announcements are deleted.
        self.trust.measurements = vec![Digest::hash_bytes(binary)];
        paths.extend(self.install_enclave_binary(binary)?);
        paths.extend(self.write_permits(&self.trust.task)?);
        Ok(paths)
    }

    /// The old measurement stays, so that the trust file equals the one from `onesum upgrade-enclave`.
    fn replace_enclave_binary(&mut self, binary: &[u8]) -> Result<Vec<PathBuf>, ClusterError> {
        self.add_measurement(binary);
        self.install_enclave_binary(binary)
    }

    fn update_deployment_file(&mut self) -> Result<(), ClusterError> {
        if self.spec.version == layout::FormatVersion::CURRENT {
            return Ok(());
        }
        self.spec.version = layout::FormatVersion::CURRENT;
        let path = self.authority_directory.join(layout::DEPLOYMENT_FILE);
        let text = files::format_toml(&path, &self.spec)?;
        files::replace_files(&[path], text.as_bytes(), Mode::Public)
    }

    /// Commits the migration, and returns the task that takes the next upload.
    async fn update_ledger(
        &self,
        admin: &Admin,
        snapshot: Option<&LedgerSnapshot>,
        has_gap: bool,
    ) -> Result<Task, ClusterError> {
        let mut migrated_admin = None;
        if let Some(snapshot) = snapshot.filter(|snapshot| !snapshot.is_migrated) {
            let round_duration = self.choose_round_duration(None)?;
            let migration =
                onesum_migrate::migrate_ledger(admin, snapshot, &self.trust, round_duration);
            let admin = migration.await.map_err(Box::new)?;
            migrated_admin = Some(admin.ok_or(MigrationError::LedgerInUse)?);
        }
        if !has_gap {
            return Ok(self.trust.task.clone());
        }
        let admin = migrated_admin.as_ref().unwrap_or(admin);
        (self.begin_epoch(admin, &self.read_owner_keys(&[])?, None, None)).await
    }
}

/// Version 2 takes over the open round, unless that is abandoned: its receipts must still verify.
fn choose_first_round(
    task: &Task,
    snapshot: Option<&LedgerSnapshot>,
    has_gap: bool,
) -> Result<Task, ClusterError> {
    let open_round = snapshot.map_or(RoundNumber::FIRST, |snapshot| snapshot.open_round);
    let first_round = open_round.advance_by(has_gap.into());
    Ok(Task::new(TaskParameters {
        first_round: first_round.max(task.parameters().first_round),
        ..task.parameters().clone()
    })?)
}
