//! `onesum restore`: returns a backup's content to the ledger and the stores. It activates no ledger.

use std::path::PathBuf;
use std::sync::Arc;

use onesum_protocol::{ModelDigest, RoundNumber, Witness};
use onesum_quorum::{CertifiedState, VerifiedState};
use onesum_state::StateError;
use onesum_state::blobs::{build_model_directory, is_expired_commitment_page};
use onesum_state::catalogue::{
    TaskRecord, import_records, list_deleted_tasks, list_missing_schemas, read_records,
};
use onesum_state::certificates::read_latest_certificate;
use onesum_state::ledger::{Head, LedgerTrust, build_witness, run_transaction};
use onesum_state::recovery::{
    LedgerMarks, read_archived_states, record_log_state, store_log_state,
};
use onesum_storage::{LedgerId, StoreAddress};

use super::contents::{BackupReport, copy_blobs};
use super::directory::BackupDirectory;
use super::manifest::BackupManifest;
use crate::Admin;
use crate::activation::Register;
use crate::error::{AdminError, Result};
use crate::revocations::merge_revocations;
use crate::verified_ledger::fetch_marks;

/// Where [`Admin::restore`] finds data.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// The directory of a backup.
    pub backup: Option<PathBuf>,
    /// Stores that may hold the cluster map, beside those that the ledger and the backup name.
    pub store_addresses: Vec<StoreAddress>,
}

/// What a restore did.
#[derive(Clone, Debug, PartialEq)]
pub struct RestoreReport {
    /// What it copied, if it had a backup.
    pub backup: Option<BackupReport>,
    /// The id of the restored ledger.
    pub ledger_id: LedgerId,
    /// If the ledger needs an activation, the ledger that this would replace.
    pub replaced_ledger_id: Option<LedgerId>,
    /// Why a quorum of replicas could not say whether the ledger needs an activation, if they could not.
    pub replica_error: Option<String>,
    /// The models of unfinished rounds whose file no store has. A trainer need not have published one.
    pub missing_models: Vec<(RoundNumber, ModelDigest)>,
}

impl Admin {
    /// Gives the ledger the replicas' epoch and the task's map, and adds the backup's records and blobs.
    /// It needs no replica, so that a recovery can follow it.
    pub async fn restore(&self, options: RestoreOptions) -> Result<RestoreReport> {
        let directory = options.backup.as_deref().map(BackupDirectory::open);
        let manifest = (directory.as_ref())
            .map(|directory| directory.read_manifest(self.get_root_task()))
            .transpose()?;
        let saved_map = manifest.as_ref().and_then(|manifest| manifest.map.as_ref());
        self.start_empty_ledger(saved_map, &options.store_addresses)
            .await?;
        self.follow_replicas().await?;
        let marks = self.open_marks_with_genesis().await?;
        let (register, replica_error) = match fetch_marks(&marks).await {
            Ok(held_marks) => (Register::open(&marks, &held_marks)?, None),
            Err(error @ (AdminError::ReplicasUnavailable(_) | AdminError::LinkPending)) => {
                (Register::default(), Some(error.to_string()))
            }
            Err(error) => return Err(error),
        };
        if replica_error.is_none() {
            record_log_state(self.get_ledger(), &marks.trust, &marks.quorum).await?;
        }
        self.update_map(&marks, &register, saved_map, &options.store_addresses)
            .await?;

        let mut backup = directory.zip(manifest);
        if let Some((_, manifest)) = &mut backup {
            manifest.drop_forked_retention(&marks.trust.get().task);
            restore_records(&marks, &register, manifest).await?;
        }
        let copy = async {
            let anchor = marks.trust.file().to_anchor()?;
            let archived_states = match read_archived_states(self.get_blobs(), &anchor).await {
                // A quorum of replicas has just given the ledger its state.
                Err(_) if replica_error.is_none() => Vec::new(),
                result => result?,
            };
            for state in archived_states {
                store_log_state(self.get_ledger(), state.certified()).await?;
            }
            let report = match &mut backup {
                Some((directory, manifest)) => {
                    let mut report = self
                        .restore_blobs(&marks, &register, directory, manifest)
                        .await?;
                    report.tasks = self.restore_created_tasks(directory, manifest).await?;
                    let records = read_records(self.get_ledger()).await?;
                    report.lost_schemas =
                        list_missing_schemas(self.get_blobs(), &self.trust, &records).await?;
                    Some(report)
                }
                None => None,
            };
            Ok((report, self.list_missing_models(&marks, &register).await?))
        };
        let copy_result = copy.await;
        let replaced_ledger_id = match replica_error.is_none() && !self.finish_activation().await? {
            true => Some(register.get_ledger_id(&marks.read_head().await?)),
            false => None,
        };
        if (&replica_error, &replaced_ledger_id) == (&None, &None)
            && matches!(copy_result, Ok((Some(_), _)))
            && let Err(error) = self.prune_accepted_losses().await
        {
            tracing::warn!(%error, "cannot update the accepted losses; run `onesum repair`");
        }
        match copy_result {
            Ok((backup, missing_models)) => Ok(RestoreReport {
                backup,
                ledger_id: self.read_ledger_id().await?,
                replaced_ledger_id,
                replica_error,
                missing_models,
            }),
            Err(AdminError::State(StateError::Blob(error))) => Err(AdminError::StoresNotRestored {
                error,
                replaced_ledger_id,
            }),
            Err(error) => Err(error),
        }
    }

    /// First gives the ledger the backup's epochs, and the latest certificates of the backup and the stores.
    /// That needs no replica, so a recovery that follows continues after them.
    async fn restore_blobs(
        &self,
        marks: &LedgerMarks,
        register: &Register,
        directory: &BackupDirectory,
        manifest: &mut BackupManifest,
    ) -> Result<BackupReport> {
        let trust = marks.trust.get();
        let (task, saved_task) = (&trust.task, trust.with_epochs(&manifest.epochs)?.task);
        let witness = Witness {
            epochs: manifest.epochs.clone(),
            outcome: (manifest.last_certificate.clone()).filter(|last| last.has_votes_of(task)),
            descriptor: None,
        };
        let mut names = directory.list_blobs().await?;
        let latest =
            read_latest_certificate(&directory.blobs, task, names.iter().cloned().collect());
        // The copy reports a certificate that cannot be read.
        let latest = latest.await.unwrap_or_default();
        let witness = witness.merge(&latest.map(build_witness).unwrap_or_default());
        let history = self.build_history(marks);
        history.record_witness(&witness).await?;
        history.record_stored_certificate().await?;

        let mut head = marks.read_head().await?;
        // The activation may return a higher `retained_rounds`.
        if register.find_lost_map(&head.map.value).is_some() {
            head.retention = head.get_recorded_retention();
        }
        manifest.apply_ledger_retention(task, &head);
        names.extend(manifest.blobs.iter().cloned());
        names.retain(|name| !manifest.is_expired(name));
        let contents = copy_blobs(&directory.blobs, self.get_blobs(), names, async |_| {
            Ok(false)
        })
        .await?;
        let is_earlier = task.descends_from(saved_task.epoch_digest())
            && task.links().len() >= saved_task.links().len();
        Ok(contents.build_report(if is_earlier { task } else { &saved_task }, manifest))
    }

    /// The stores now have the backup's records. A task that had no outcome when the backup began needs no directory.
    async fn restore_created_tasks(
        &self,
        backup: &BackupDirectory,
        manifest: &BackupManifest,
    ) -> Result<Vec<(String, Result<BackupReport, String>)>> {
        let (records, mut reports) = (
            import_records(self.get_ledger(), self.get_blobs()).await?,
            Vec::new(),
        );
        for record in records.values().filter(|record| !record.is_first_task()) {
            let directory = backup.open_task(record);
            let last_round = find_saved_round(manifest, record);
            // An interrupted backup leaves no manifest for a task that it copied for the first time.
            let is_saved = match has_ended_before(manifest, record) {
                true => directory.exists(),
                false => directory.has_manifest(),
            };
            if is_saved || last_round.is_some() {
                let result = self.restore_task(&directory, record, last_round).await;
                reports.push((
                    record.name().into(),
                    result.map_err(|error| error.to_string()),
                ));
            }
        }
        Ok(reports)
    }

    /// Copies the blobs of a created task. Its start compares those certificates with the replicas.
    /// It fails afterwards if `directory` ends before `last_round`.
    async fn restore_task(
        &self,
        directory: &BackupDirectory,
        record: &TaskRecord,
        last_round: Option<RoundNumber>,
    ) -> Result<BackupReport> {
        let trust = record.derive_trust(&self.trust)?;
        let mut manifest = directory.read_manifest(&trust.task)?;
        let (task, head) = (
            trust.with_epochs(&manifest.epochs)?.task,
            self.read_head().await?,
        );
        manifest.drop_forked_retention(&head.trust.task);
        let blobs = self.dependencies.for_task(&trust).blobs;
        blobs.stores().apply_map(&head.map.value)?;
        blobs.stores().skip_silent_stores();
        let mut names = directory.list_blobs().await?;
        names.extend(manifest.blobs.iter().cloned());
        names.retain(|name| !manifest.is_expired(name));
        // No aggregator deletes the pages of a task that has ended since the backup.
        if let Some(last) = record.last_outcome.as_ref().filter(|_| record.has_ended) {
            names.retain(|name| !is_expired_commitment_page(name, last.statement.round().next()));
        }
        let contents = copy_blobs(&directory.blobs, &blobs, names, async |_| Ok(false)).await?;
        let (mut record, first_retained_round) =
            (record.clone(), manifest.retention.first_retained_round);
        // A backup of all outcomes has the final boundary, which this ledger's settings may not give.
        if (record.last_outcome.iter()).any(|last| last.statement.round() < manifest.pending_round)
        {
            (record.first_retained_round)
                .get_or_insert(first_retained_round.unwrap_or(RoundNumber::FIRST));
        }
        // Without a link, the task cannot have a head yet.
        if (first_retained_round.is_some() || record.has_ended)
            && head.links.has_epoch_link()
            && record.derive_trust(&head.trust).is_ok()
        {
            let admin = self.connect_task(&record).await?;
            raise_retention(
                admin.get_ledger(),
                &admin.open_trust(),
                first_retained_round,
            )
            .await?;
        }
        if let Some(round) = last_round.filter(|&round| round >= manifest.pending_round) {
            return Err(directory.describe_error(format!(
                "it ends before round {round}, which had an outcome when the backup began; restore a complete copy of the backup"
            )));
        }
        Ok(contents.build_report(&task, &manifest))
    }

    async fn list_missing_models(
        &self,
        marks: &LedgerMarks,
        register: &Register,
    ) -> Result<Vec<(RoundNumber, ModelDigest)>> {
        let head = marks.read_head().await?;
        let mut models = register.list_lost_models(&head);
        let first_round = register.find_pending_round().max(head.open_round());
        models.extend(
            (head.models.range(first_round..)).map(|(&round, model)| (round, model.value.0)),
        );
        let mut missing = Vec::new();
        for (round, digest) in models {
            let directory = build_model_directory(round, digest);
            // After a format, a slow store may have the only copy.
            if self.get_blobs().list(&directory).await?.is_empty()
                && (self.get_blobs().list_every_store(&directory).await?).is_empty()
            {
                missing.push((round, digest));
            }
        }
        Ok(missing)
    }
}

/// Returns the last round with an outcome that the task of `record` had in the state of the first task's `manifest`.
fn find_saved_round(manifest: &BackupManifest, record: &TaskRecord) -> Option<RoundNumber> {
    let (certified, task_id) = (manifest.log_state.as_ref()?, record.compute_id());
    let is_deleted = list_deleted_tasks(certified).any(|(deleted_id, _)| deleted_id == task_id);
    (certified.outcomes.get(&task_id))
        .or(record.last_outcome.as_ref().filter(|_| is_deleted))
        .map(|last| last.statement.round())
}

/// Whether the task of `record` had ended in the state of the first task's `manifest`, which may no longer list it.
fn has_ended_before(manifest: &BackupManifest, record: &TaskRecord) -> bool {
    (manifest.log_state.iter()).all(|CertifiedState { state, .. }| {
        record.has_ended && record.log_position <= (state.recovery_count, state.log_index)
    })
}

/// Merges the log's state, the retention boundary and the revocations of `manifest` into the ledger.
async fn restore_records(
    marks: &LedgerMarks,
    register: &Register,
    manifest: &BackupManifest,
) -> Result<()> {
    let anchor = marks.trust.file().to_anchor()?;
    if let Some(certified) = &manifest.log_state
        && VerifiedState::verify(&anchor, certified).is_ok()
    {
        store_log_state(&*marks.ledger, certified).await?;
    }
    let marked_rounds = register
        .summaries
        .iter()
        .map(|marked| marked.first_retained_round);
    let boundary = marked_rounds.fold(manifest.retention.first_retained_round, Ord::max);
    raise_retention(&*marks.ledger, &marks.trust, boundary).await?;
    merge_revocations(
        marks,
        &register.summaries,
        &manifest.decisions,
        &manifest.commands,
    )
    .await
}

async fn raise_retention(
    ledger: &dyn onesum_storage::Ledger,
    trust: &LedgerTrust,
    boundary: Option<RoundNumber>,
) -> Result<()> {
    let plan_raise = |head: Arc<Head>| async move {
        let lost = boundary
            .filter(|&round| Some(round) > head.get_recorded_retention().first_retained_round);
        Ok::<_, AdminError>(lost.map(|round| head.build_retention_raise(round)))
    };
    run_transaction(ledger, trust, plan_raise).await.map(drop)
}
