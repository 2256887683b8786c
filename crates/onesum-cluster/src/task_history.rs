//! Reads the copies of the tasks that the owners and the delegates have kept, so that a recovery from an older
//! backup undoes no change of a task.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use onesum_admin::{Admin, OwnerRecords, ReplicaInspection};
use onesum_client::authority::{
    build_delegate_history_path, build_history_schema_path, build_key_history_path,
    list_history_paths,
};
use onesum_client::{
    find_first_delegate_key, find_recovery_digest, verify_schema_reply, write_history_file,
};
use onesum_fs::ignore_not_found;
use onesum_protocol::catalogue::TaskVersion;
use onesum_protocol::{Digest, Document, FIRST_TASK_NAME, Hashable, PublicKey, RoundNumber, Trust};
use onesum_quorum::{BaseExtension, CertifiedState, LinkRequest, RecoveryBase, VerifiedState};
use onesum_state::catalogue::{TaskHistory, TaskRecord};

use crate::{ClusterError, Deployment, RecoveryOptions, files, layout};

/// One file that `Client::store_task_history` has written.
pub(crate) struct StoredHistory {
    pub history: TaskHistory,
    directory: PathBuf,
    /// The delegate that has supplied it, unless it comes from the authority's directory.
    delegate_key: Option<PublicKey>,
}

/// Returns where the authority of the deployment at `directory` keeps the tasks, if `directory` has one.
pub fn find_task_history_directory(directory: &Path) -> Option<PathBuf> {
    let authority_directory = directory.join(layout::AUTHORITY_DIRECTORY);
    (authority_directory.join(layout::DEPLOYMENT_FILE).exists())
        .then(|| authority_directory.join(layout::TASK_HISTORY_DIRECTORY))
}

impl StoredHistory {
    /// Reads the intact schemas beside the file.
    pub fn read_schemas(&self) -> Result<Vec<(Digest, Vec<u8>)>, ClusterError> {
        let mut schemas = Vec::new();
        for digest in (self.history.records.iter()).flat_map(TaskRecord::list_live_schemas) {
            let path = build_history_schema_path(&self.directory, digest);
            let json =
                ignore_not_found(fs::read(&path)).map_err(files::map_io_error("read", &path))?;
            let intact = json.filter(|json| verify_schema_reply(digest, 200, json).is_ok());
            schemas.extend(intact.map(|json| (digest, json)));
        }
        Ok(schemas)
    }

    /// Drops the records that the recovery `request` must not get. No signature covers a record, so a delegate
    /// supplies only those of its own tasks, and the first spec of each other.
    pub fn select_records(&mut self, request: &LinkRequest, trust: &Trust) {
        let Some(key) = self.delegate_key else {
            return;
        };
        let (base, state) = (find_base(request), &self.history.certified.state);
        // An earlier recovery has included or undone each of these changes.
        let is_outdated =
            base.is_some_and(|(base, _)| state.recovery_count < base.state.recovery_count);
        let delegate = (state.list_delegates().iter()).find(|delegate| delegate.key == key);
        let name_prefix = (delegate.filter(|_| !is_outdated)).map(|one| &one.name_prefix);
        let trust = derive_trust(trust, &self.history.certified);
        let is_valid = |record: &TaskRecord| {
            (trust.as_ref()).is_some_and(|trust| record.derive_trust(trust).is_ok())
        };
        self.history.records.retain_mut(|record| {
            // The task's id binds its first version, and so that version's name.
            let name = match record.is_first_task() {
                true => FIRST_TASK_NAME,
                false => &record.versions[0].definition.spec.name,
            };
            if name_prefix.is_some_and(|prefix| name.starts_with(prefix)) {
                return is_valid(record);
            }
            let first = base.and_then(|(base, _)| extract_first_version(record, base));
            first
                .filter(is_valid)
                .map(|first| *record = first)
                .is_some()
        });
    }
}

/// Returns a record with only the first spec of `record`, if `base` continues that task with a later one. The log
/// forgets the first spec, without which the task cannot run. Any other record of the task supersedes this one.
fn extract_first_version(record: &TaskRecord, base: &CertifiedState) -> Option<TaskRecord> {
    let definition = record.versions[0].definition.clone();
    let plan = base
        .state
        .tasks
        .get(&definition.compute_id())?
        .plan
        .as_ref()?;
    let is_needed = !definition.is_first_task()
        && definition.spec.version == 1
        && plan.definition.spec.version > 1;
    is_needed.then(|| TaskRecord {
        log_position: (0, 0),
        versions: vec![TaskVersion {
            first_round: RoundNumber::FIRST,
            definition,
        }],
        round_settings: plan.round_settings,
        last_round: None,
        has_ended: false,
        last_outcome: None,
        first_retained_round: None,
    })
}

impl Deployment {
    /// Keeps the current tasks and their schemas in the authority's directory. It needs no aggregator.
    pub(crate) async fn store_task_history(&self, admin: &Admin) -> Result<(), ClusterError> {
        let (history, schemas) = admin.read_task_history().await?;
        let directory = (self.authority_directory).join(layout::TASK_HISTORY_DIRECTORY);
        write_history_file(&directory, &history.certified, &history.to_bytes())
            .map_err(|error| ClusterError::from_contents(&directory, error))?;
        for (digest, json) in schemas {
            let paths = [build_history_schema_path(&directory, digest)];
            files::replace_files(&paths, &json, files::Mode::Public)?;
        }
        Ok(())
    }

    /// Removes each of `histories` that follows a recovery of which the ledger, the replicas and the authority
    /// have no record. A recovered copy of the deployment has written it. Returns the highest `recovery_count`
    /// among those that it removes.
    pub(crate) async fn remove_foreign_histories(
        &self,
        histories: &mut Vec<StoredHistory>,
        admin: &Admin,
        records: &OwnerRecords,
        inspection: &ReplicaInspection,
    ) -> Result<Option<u32>, ClusterError> {
        let own_directory = (self.authority_directory).join(layout::TASK_HISTORY_DIRECTORY);
        let own_states = (histories.iter())
            .filter(|stored| stored.directory == own_directory)
            .map(|stored| &stored.history.certified);
        let (ledger_links, pending) = admin.read_ledger_links().await?;
        let requests = Vec::from_iter(pending.iter().chain(&records.request));
        let base_states = (requests.iter()).filter_map(|request| Some(find_base(request)?.0));
        let known_digests = BTreeSet::from_iter(
            (records.states.iter().chain(own_states).chain(base_states))
                .flat_map(|certified| &certified.links)
                .chain(&ledger_links)
                .chain(records.chain.links())
                .chain((inspection.list_records()).flat_map(|(_, one)| one.trust.task.links()))
                .map(|signed| signed.link.proposal.digest())
                .chain((requests.iter()).map(|request| request.to_proposal().digest())),
        );
        let is_foreign = |stored: &mut StoredHistory| {
            find_recovery_digest(&stored.history.certified.links)
                .is_some_and(|digest| !known_digests.contains(&digest))
        };
        let mut max_count = None;
        for stored in histories.extract_if(.., is_foreign) {
            let certified = &stored.history.certified;
            let count = certified.state.recovery_count;
            tracing::warn!(
                "ignoring a state in {}: this deployment has no record of its recovery {count}, so it is of a recovered copy, or DIR/authority is outdated",
                stored.directory.display()
            );
            max_count = max_count.max(derive_trust(&self.trust, certified).map(|_| count));
        }
        Ok(max_count)
    }

    /// Reads the histories in the authority's directory, and those that `options` name.
    pub(crate) fn read_task_histories(
        &self,
        options: &RecoveryOptions,
    ) -> Result<Vec<StoredHistory>, ClusterError> {
        let deployment_id = self.trust.task.deployment_id();
        let key_path = self.authority_directory.join(layout::DELEGATE_KEY_FILE);
        let key_path = fs::canonicalize(&key_path).unwrap_or(key_path);
        let mut histories = Vec::new();
        for directory in [
            self.authority_directory
                .join(layout::TASK_HISTORY_DIRECTORY),
            build_delegate_history_path(&build_key_history_path(&key_path), deployment_id),
        ] {
            histories.extend(read_histories(&directory, None)?);
        }
        for (key, path) in &options.delegate_histories {
            let directory = build_delegate_history_path(path, deployment_id);
            let supplied = read_histories(&directory, Some(*key))?;
            let is_authentic = |stored: &StoredHistory| {
                let certified = &stored.history.certified;
                derive_trust(&self.trust, certified).is_some()
                    && (certified.state.list_delegates().iter()).any(|one| one.key == *key)
            };
            if supplied.is_empty() || !supplied.iter().all(is_authentic) {
                let reason = format!("it is no history of the delegate {key} in this deployment");
                return Err(ClusterError::from_contents(path, reason));
            }
            histories.extend(supplied);
        }
        Ok(histories)
    }

    /// Fails unless `options` account for each delegate of the base of `request` whose key is not the authority's.
    /// If too few replicas have kept their state, only such a delegate may know of its latest changes.
    pub(crate) fn require_delegate_histories(
        &self,
        request: &LinkRequest,
        options: &RecoveryOptions,
    ) -> Result<(), ClusterError> {
        let Some((base, extension)) = find_base(request) else {
            return Ok(());
        };
        let key_path = self.authority_directory.join(layout::DELEGATE_KEY_FILE);
        let own_key = (key_path.exists().then(|| files::read_key(&key_path))).transpose()?;
        // Clients refuse a copy of only the genesis's key, so a key that has replaced it may have copies.
        let own_key = (own_key.map(|key| key.public_key()))
            .filter(|&key| find_first_delegate_key(&base.links) == Some(key));
        let known_keys = BTreeSet::from_iter(
            (options.delegate_histories.iter().map(|(key, _)| *key))
                .chain(options.absent_delegate_keys.iter().copied())
                .chain(own_key),
        );
        // A later policy may have removed a delegate after its change.
        let later_delegates = (extension.policy.iter()).flat_map(|signed| &signed.policy.delegates);
        let missing = BTreeSet::from_iter(
            (base.state.list_delegates().iter().chain(later_delegates))
                .filter(|delegate| !known_keys.contains(&delegate.key))
                .map(|delegate| {
                    format!("{} (name prefix {:?})", delegate.key, delegate.name_prefix)
                }),
        );
        match missing.is_empty() {
            true => Ok(()),
            false => Err(ClusterError::DelegatesUnasked(
                Vec::from_iter(missing).join(", "),
            )),
        }
    }
}

fn read_histories(
    directory: &Path,
    delegate_key: Option<PublicKey>,
) -> Result<Vec<StoredHistory>, ClusterError> {
    let read_history = |path: &PathBuf| {
        let bytes = fs::read(path).map_err(files::map_io_error("read", path))?;
        Ok(StoredHistory {
            history: (TaskHistory::from_bytes(&bytes))
                .map_err(|error| ClusterError::from_contents(path, error))?,
            directory: directory.to_owned(),
            delegate_key,
        })
    };
    (list_history_paths(directory)?.iter().map(read_history)).collect()
}

/// Returns `trust` with the chain of `certified`, if that is authentic.
fn derive_trust(trust: &Trust, certified: &CertifiedState) -> Option<Trust> {
    let state = VerifiedState::verify(&trust.to_anchor().ok()?, certified).ok()?;
    state.to_trust(trust).ok()
}

fn find_base(request: &LinkRequest) -> Option<(&CertifiedState, &BaseExtension)> {
    match request {
        LinkRequest::Recovery {
            base:
                RecoveryBase::State {
                    certified,
                    extension,
                    ..
                },
            ..
        } => Some((certified, extension)),
        _ => None,
    }
}
