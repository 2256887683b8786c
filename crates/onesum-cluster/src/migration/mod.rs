//! `onesum migrate`: upgrades a stopped deployment of an earlier release.
//!
//! [`release_0_5`] has the steps from release 0.5.0. From any release before that, the command
//! makes every check before its first write. It then saves the cluster map, labels the stores, saves the genesis,
//! replaces the nodes' files, raises the deployment file's version, and last the ledger's. Until that write, no
//! aggregator of this release serves; after it, none of an earlier one. A later call repeats whatever is not known
//! to be done. The aggregators complete the genesis with the replicas at their first start.
//!
//! No blob moves, and no sealed state is written: each replica converts its own.

mod aggregators;
mod error;
mod genesis;
mod ledger_check;
mod memory;
mod release_0_5;
mod storage;
mod version_1;
mod writes;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use onesum_admin::StoragePlan;
use onesum_launcher::read_enclave_binary;
use onesum_migrate::{LedgerSnapshot, StoredProgress};
use onesum_protocol::{Digest, RoundNumber, Task, TaskParameters, Trust, Version, legacy};
use onesum_quorum::LinkRequest;
use onesum_storage::{StoreAddress, StoreId, VolumeOpener};

use crate::files::{self, Mode};
use crate::node_files::write_trust_anchor;
use crate::storage_plan::apply_pending_format;
use crate::{ClusterError, Deployment, Role, layout};
use aggregators::AggregatorFiles;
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
    /// For a task of release 0.1.0, the fewest members of a new round. The default is [`onesum_protocol::MIN_MEMBER_COUNT`].
    pub min_member_count: Option<u32>,
    /// For such a task, the Euclidean norm to which devices clip their updates, if any.
    pub norm_bound: Option<u64>,
    /// Whether the trainer assigns every round a model. The default is what the ledger shows.
    pub has_models: Option<bool>,
    /// Whether rounds without an outcome become a gap, instead of failing the migration.
    pub abandons_unfinished_rounds: bool,
    /// Files of the owner's keys, in addition to those in the authority's directory.
    pub owner_key_files: Vec<PathBuf>,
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
            owner_key_files: Vec::new(),
            declared_stores: BTreeMap::new(),
            clock_observation_time: CLOCK_OBSERVATION_TIME,
        }
    }
}

/// What a migration found.
#[derive(Clone, Debug)]
pub struct MigrationReport {
    /// The new trust file.
    pub trust: Trust,
    /// The rounds that count as aborted. The range may be empty. If a genesis was signed, it ends with that
    /// genesis's first round.
    pub gap: Range<RoundNumber>,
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
    /// 0.5.0, whose deployment file has version 5.
    V0_5,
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
        let _lock = files::lock_host_directory(&self.directory)?;
        self.require_stopped_nodes(Role::Aggregator).await?;
        let has_separate_hosts = self.spec.topology.has_separate_hosts();
        if !has_separate_hosts {
            self.require_stopped_nodes(Role::Enclave).await?;
        }
        let aggregators = self.read_aggregator_files()?;
        let connection = self.connect_ledger(program).await?;
        let writes = &mut WriteReporter {
            observer: &mut observer,
            file_count: 0,
        };
        if let Some(ledger) = self.read_ledger_of_0_5(&*connection.ledger).await? {
            if requested_task != self.trust.task
                || options.has_models.or(self.trust.has_models) != self.trust.has_models
                || options.abandons_unfinished_rounds
                || !options.declared_stores.is_empty()
            {
                return Err(ClusterError::InvalidOption(
                    "a migration from release 0.5.0 keeps every task, round and store, so its only option is --owner-key".to_owned(),
                ));
            }
            (self.migrate_from_0_5(program, &binary, connection, &ledger, options, writes)).await?;
            return Ok(MigrationReport {
                trust: self.trust,
                gap: RoundNumber::FIRST..RoundNumber::FIRST,
                old_release: Release::V0_5,
                is_up_to_date: false,
                storage: None,
                waiting_stores: BTreeMap::new(),
                absent_configs: Vec::new(),
            });
        }
        // A migration from release 0.5.0 needs these replicas, so an interrupted one leaves them running.
        if has_separate_hosts {
            self.require_stopped_nodes(Role::Enclave).await?;
        }
        let snapshot = self.read_idle_ledger(&*connection.ledger, options).await?;
        let snapshot = snapshot.as_ref();
        let old_release = self.detect_release(snapshot);
        let _stores = self.start_stores(program).await?;
        let opener = aggregators.open_volumes(&connection.access.internal_tls)?;

        let needs_new_task = old_release == Release::V0_1 && !self.is_task_final(snapshot);
        let is_file_current = self.spec.version == layout::FormatVersion::CURRENT;
        let is_migrated = snapshot.is_some_and(LedgerSnapshot::is_migrated);
        let saved_genesis = self.read_saved_genesis(snapshot)?.filter(|_| {
            !needs_new_task
                && (is_file_current || is_migrated || aggregators.has_converted_config())
        });
        let lacks_binary = |genesis: &LinkRequest| {
            !(genesis.to_proposal().roster.measurements).contains(&Digest::hash_bytes(&binary))
        };
        if !is_file_current && !is_migrated && saved_genesis.as_ref().is_some_and(lacks_binary) {
            return Err(MigrationError::UnfinishedEarlierStart.into());
        }
        if is_migrated && saved_genesis.is_none() {
            return Err(MigrationError::GenesisMissing(self.get_genesis_path()).into());
        }
        let step = self
            .plan_storage(&connection, snapshot, &aggregators, &opener, options)
            .await;
        let has_gap = match saved_genesis {
            // A missing mount of the ledger explains why the replicas are ahead of it.
            None if snapshot.is_some() || step.is_ok() || old_release == Release::V0_1 => {
                self.check_rounds(snapshot, old_release, &aggregators, &opener, options)
                    .await?
            }
            _ => false,
        };
        let has_models = self.choose_has_models(options, old_release, snapshot)?;
        if !needs_new_task && requested_task != self.trust.task {
            return Err(ClusterError::InvalidOption(
                "the task has another min_member_count or norm_bound; a migration cannot change them, unless it is from release 0.1.0".to_owned(),
            ));
        }
        let step = step?;
        if saved_genesis.is_none() && self.trust.task.version() != Version::V1 {
            self.read_first_owner_keys(&options.owner_key_files)?;
        }

        let waiting_stores = match &step {
            StorageStep::Migrate(map) => self.label_stores(map, &opener, writes).await?,
            _ => BTreeMap::new(),
        };
        let old_trust = self.trust.clone();
        if needs_new_task {
            let task = choose_first_round(&requested_task, snapshot, has_gap)?;
            self.upgrade_from_0_1(task, writes)?;
        }
        let needs_permits = saved_genesis.is_none() || !(is_file_current || is_migrated);
        if needs_permits {
            // Results and sealed states name no measurement, and no earlier binary can join the log.
            self.trust.measurements = vec![Digest::hash_bytes(&binary)];
        }
        let genesis = match saved_genesis {
            Some(genesis) => genesis,
            None => self.sign_genesis(
                snapshot,
                has_gap,
                &self.read_first_owner_keys(&options.owner_key_files)?,
                writes,
            )?,
        };
        let plan = step.build_plan(&genesis);
        if let Some(plan) = &plan {
            let needs_format = matches!(step, StorageStep::Format(..));
            self.convert_aggregators(&aggregators, plan, needs_format, writes)?;
        }
        // A replica's directory can also come back from a backup of an earlier release.
        if old_release != Release::Current || self.has_incompatible_enclave_binary() {
            self.replace_enclave_binary(&binary, writes)?;
        }
        if needs_permits {
            self.permit_genesis(&genesis, writes)?;
            let nodes = self.spec.topology.nodes.iter();
            for node in nodes.filter(|node| matches!(node.role, Role::Store | Role::Etcd)) {
                let path =
                    write_trust_anchor(&node.resolve_directory(&self.directory), &self.trust)?;
                writes.report_write(MigrationWrite::File(path))?;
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
                .migrate_ledger(
                    &*connection.ledger,
                    &self.trust,
                    map,
                    &genesis,
                    &waiting_ids,
                )
                .await?;
            writes.report_write(MigrationWrite::Ledger)?;
        }
        if matches!(step, StorageStep::Format(..)) {
            // After a crash, `onesum up` does this.
            apply_pending_format(&aggregators.paths[0]).await?;
        }
        let start = genesis::find_start(&genesis).expect("the request is a genesis");
        Ok(MigrationReport {
            trust: self.trust,
            gap: start.gap_start..start.first_round,
            old_release,
            is_up_to_date: writes.file_count == 0,
            storage: plan.filter(|_| !matches!(step, StorageStep::Keep(_))),
            waiting_stores,
            absent_configs: aggregators.absent_paths,
        })
    }

    /// Returns whether the genesis must leave a gap, because rounds may have begun that have no outcome.
    async fn check_rounds(
        &self,
        snapshot: Option<&LedgerSnapshot>,
        old_release: Release,
        aggregators: &AggregatorFiles,
        opener: &VolumeOpener,
        options: &MigrationOptions,
    ) -> Result<bool, ClusterError> {
        let unfinished_rounds = snapshot.and_then(|snapshot| self.find_unfinished_rounds(snapshot));
        let mut refusal = unfinished_rounds.or(self.compare_with_replicas(snapshot)?);
        if old_release == Release::V0_1
            && (snapshot.is_some() || !aggregators.has_converted_config())
        {
            let addresses = self.list_version_1_stores(aggregators)?;
            let progress = StoredProgress::read_from_stores(opener, &addresses).await?;
            refusal = refusal.or(find_unconfirmed_round(snapshot, progress)?);
        }
        match refusal {
            Some(error) if !options.abandons_unfinished_rounds => Err(error.into()),
            Some(_) => Ok(true),
            // From release 0.3 on, a task that never ran has the files of one that has lost every disk.
            None => {
                Ok(snapshot.is_none() && self.inspect_replica_states().iter().any(Option::is_none))
            }
        }
    }

    fn apply_task_options(&self, options: &MigrationOptions) -> Result<Task, ClusterError> {
        let current = self.trust.task.parameters();
        let build_task = match self.trust.task.version() {
            Version::V1 | Version::V2 => legacy::build_task,
            Version::V3 => Task::new,
        };
        let requested_task = build_task(TaskParameters {
            min_member_count: options.min_member_count.unwrap_or(current.min_member_count),
            norm_bound: options.norm_bound.or(current.norm_bound),
            ..current.clone()
        })?;
        if requested_task.parameters().norm_bound == current.norm_bound {
            return Ok(requested_task);
        }
        if current.schema_digest.is_some() {
            return Err(ClusterError::InvalidOption(
                "norm_bound counts encoded integers, so it could erase the updates of this task's schema for good; migrate without it, and give a new task's schema a clip_norm".to_owned(),
            ));
        }
        requested_task.parameters().check_norm_bound()?;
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
