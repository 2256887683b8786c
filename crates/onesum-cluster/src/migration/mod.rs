//! `onesum migrate`: upgrades a stopped deployment of an earlier release.
//!
//! It makes every check before its first write. It then saves the cluster map, labels the stores, replaces the
//! nodes' files, raises the deployment file's version, and last the ledger's. Until that write, no aggregator of
//! this release serves; after it, none of an earlier one. A later call repeats whatever is not known to be done.
//!
//! No blob moves, and no sealed state is written: each replica converts its own.

mod aggregators;
mod error;
mod ledger_check;
mod storage;
mod version_1;
mod writes;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use onesum_admin::{Admin, StoragePlan};
use onesum_launcher::read_enclave_binary;
use onesum_migrate::{LedgerSnapshot, StoredProgress};
use onesum_protocol::{Task, TaskParameters, Trust, Version};
use onesum_storage::{StoreAddress, StoreId};

use crate::files::Mode;
use crate::storage_plan::apply_pending_format;
use crate::{ClusterError, Deployment, Role, layout};
pub use error::MigrationError;
use storage::StorageStep;
use version_1::{choose_first_round, find_unconfirmed_round};
pub use writes::MigrationWrite;
use writes::WriteReporter;

/// A running aggregator of any release writes the round's clock at least twice in this time.
const CLOCK_OBSERVATION_TIME: Duration = Duration::from_secs(2);

/// The choices of a migration.
#[derive(Clone, Debug)]
pub struct MigrationOptions {
    /// The fewest members of a version 2 round. The default is [`onesum_protocol::MIN_MEMBER_COUNT`].
    pub min_member_count: Option<u32>,
    /// The Euclidean norm to which devices clip their updates, if any.
    pub norm_bound: Option<u64>,
    /// Whether the trainer assigns every round a model. The default is what the ledger shows.
    pub has_models: Option<bool>,
    /// Whether version 1 rounds without an outcome become a gap, instead of failing the migration.
    pub abandons_unfinished_rounds: bool,
    /// The volume of each store for which the operator overrides the aggregators' files and the bindings.
    pub declared_stores: BTreeMap<StoreId, StoreAddress>,
    /// How long the ledger must stay unchanged, where an aggregator may run unseen.
    pub clock_observation_time: Duration,
}

impl Default for MigrationOptions {
    fn default() -> Self {
        Self {
            min_member_count: None,
            norm_bound: None,
            has_models: None,
            abandons_unfinished_rounds: false,
            declared_stores: BTreeMap::new(),
            clock_observation_time: CLOCK_OBSERVATION_TIME,
        }
    }
}

/// What a migration found.
#[derive(Clone, Debug)]
pub struct MigrationReport {
    /// The new trust file, at the epoch that ends the gap if there is one.
    pub trust: Trust,
    /// The release whose files were replaced.
    pub old_release: Release,
    /// Whether nothing had to be written.
    pub is_up_to_date: bool,
    /// The stores and settings, if the call gave them to the ledger or planned the first start.
    pub storage: Option<StoragePlan>,
    /// The stores that wait for `onesum set-store`, each with its address and the reason.
    pub waiting_stores: BTreeMap<StoreId, String>,
    /// The aggregators' files that were not in the deployment's directory, and so were not converted.
    pub absent_configs: Vec<PathBuf>,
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
    /// Migrates the deployment. `program` is the `onesum` binary, which has the enclave binary beside it.
    /// `observer` gets each write once that is durable, and its error ends the call. The call can be repeated
    /// after an error or a crash.
    pub async fn migrate(
        mut self,
        program: &Path,
        options: &MigrationOptions,
        mut observer: impl FnMut(MigrationWrite) -> io::Result<()>,
    ) -> Result<MigrationReport, ClusterError> {
        let binary = read_enclave_binary(&program.with_file_name(layout::ENCLAVE_BINARY_FILE))?;
        // Invalid options must fail before etcd is started.
        let requested_task = self.apply_task_options(options)?;
        let _lock = self.require_stopped_nodes().await?;
        let aggregators = self.read_aggregator_files()?;
        let connection = self.connect_ledger(program).await?;
        let snapshot = self.read_idle_ledger(&*connection.ledger, options).await?;
        let snapshot = snapshot.as_ref();
        let old_release = self.detect_release(snapshot);
        let _stores = self.start_stores(program).await?;
        let opener = aggregators.open_volumes(&connection.access.internal_tls)?;

        let mut unfinished_rounds = self.find_unfinished_rounds(snapshot);
        if old_release == Release::V0_1
            && (snapshot.is_some() || !aggregators.has_converted_config())
        {
            let addresses = self.list_version_1_stores(&aggregators)?;
            let progress = StoredProgress::read_from_stores(&opener, &addresses).await?;
            unfinished_rounds = unfinished_rounds.or(find_unconfirmed_round(snapshot, progress)?);
        }
        let has_gap = match unfinished_rounds {
            Some(error) if !options.abandons_unfinished_rounds => return Err(error.into()),
            error => error.is_some(),
        };
        let has_models = self.choose_has_models(options, old_release, snapshot)?;
        let needs_new_task = old_release == Release::V0_1 && !self.is_task_final(snapshot);
        if !needs_new_task && requested_task != self.trust.task {
            return Err(ClusterError::InvalidOption(
                "the task already uses protocol version 2, with another min_member_count or norm_bound; a migration cannot change them".to_owned(),
            ));
        }
        let step = self
            .plan_storage(&connection, snapshot, &aggregators, &opener, options)
            .await?;

        let writes = &mut WriteReporter {
            observer: &mut observer,
            file_count: 0,
        };
        let mut waiting_stores = match &step {
            StorageStep::Migrate(map) => self.label_stores(map, &opener, writes).await?,
            _ => BTreeMap::new(),
        };
        let plan = step.build_plan();
        if let Some(plan) = &plan {
            let needs_format = matches!(step, StorageStep::Format(_));
            self.convert_aggregators(&aggregators, plan, needs_format, writes)?;
        }
        let old_trust = self.trust.clone();
        if needs_new_task {
            let task = choose_first_round(&requested_task, snapshot, has_gap)?;
            self.upgrade_from_0_1(task, &binary, writes)?;
        } else if old_release != Release::Current || self.has_incompatible_enclave_binary() {
            // A replica's directory can also come back from a backup of an earlier release.
            self.replace_enclave_binary(&binary, writes)?;
            if old_release == Release::V0_1 {
                self.report_permits(writes)?;
            }
        }
        self.trust.has_models = Some(has_models);
        if writes.file_count > 0 || self.trust != old_trust {
            for path in self.list_trust_paths() {
                writes.replace_file(&path, self.trust.to_toml(), Mode::Secret)?;
            }
        }
        self.update_deployment_file(plan.as_ref(), writes)?;
        if let (StorageStep::Migrate(map), Some(snapshot)) = (&step, snapshot) {
            let waiting_ids = waiting_stores.keys().copied().collect();
            snapshot
                .migrate_ledger(&*connection.ledger, &self.trust, map, &waiting_ids)
                .await?;
            writes.report_write(MigrationWrite::Ledger)?;
        }
        if matches!(step, StorageStep::Format(_)) {
            // After a crash, `onesum up` does this.
            apply_pending_format(&aggregators.paths[0]).await?;
        }
        if has_gap {
            // The connection was configured before the aggregators' files were converted.
            let (access, _key_file) = self.configure_access()?;
            let (admin, owner_keys) = (Admin::connect(&access).await?, self.read_owner_keys(&[])?);
            let recovery = self
                .begin_epoch(&admin, &access, &owner_keys, None, None)
                .await?;
            for (id, address) in recovery.excluded_stores {
                let reason = format!("{address}: it is outside the deployment's directory");
                waiting_stores.entry(id).or_insert(reason);
            }
            self.trust.task = recovery.task;
        }
        Ok(MigrationReport {
            needs_recovery: has_gap && self.spec.topology.has_separate_hosts(),
            trust: self.trust,
            old_release,
            is_up_to_date: writes.file_count == 0 && !has_gap,
            storage: plan.filter(|_| !matches!(step, StorageStep::Keep(_))),
            waiting_stores,
            absent_configs: aggregators.absent_paths,
            has_empty_ledger: snapshot.is_none(),
        })
    }

    fn apply_task_options(&self, options: &MigrationOptions) -> Result<Task, ClusterError> {
        let current = self.trust.task.parameters();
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
        Ok(requested_task)
    }

    fn choose_has_models(
        &self,
        options: &MigrationOptions,
        old_release: Release,
        snapshot: Option<&LedgerSnapshot>,
    ) -> Result<bool, ClusterError> {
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
        Ok(has_models)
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

    /// The old measurement stays, so that the trust file equals the one from `onesum upgrade-enclave`.
    fn replace_enclave_binary(
        &mut self,
        binary: &[u8],
        writes: &mut WriteReporter,
    ) -> Result<(), ClusterError> {
        self.add_measurement(binary);
        (self
            .list_node_paths(Role::Enclave, layout::ENCLAVE_BINARY_FILE)
            .iter())
        .try_for_each(|path| writes.replace_file(path, binary, Mode::Executable))
    }

    fn update_deployment_file(
        &mut self,
        plan: Option<&StoragePlan>,
        writes: &mut WriteReporter,
    ) -> Result<(), ClusterError> {
        if self.spec.version == layout::FormatVersion::CURRENT {
            return Ok(());
        }
        let mut spec = self.spec.clone();
        spec.version = layout::FormatVersion::CURRENT;
        if let Some(plan) = plan {
            spec.aggregator.round_seconds = plan.round_seconds;
            spec.aggregator.retained_rounds = plan.retained_rounds;
        }
        self.replace_spec(spec)?;
        writes.report_write(MigrationWrite::File(
            self.authority_directory.join(layout::DEPLOYMENT_FILE),
        ))
    }
}
