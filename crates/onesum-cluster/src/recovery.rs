//! `onesum recover`: continues a deployment whose replicas were lost or rolled back.
//!
//! The owners sign an epoch, and the ledger's change to it commits the recovery. No node's file
//! changes: aggregators and replicas follow the signed chain, as devices do.
//!
//! The permission to generate the epoch's ratchet must be in no copy. On one host it is bound to files
//! of the replicas. On separate hosts it is never stored, and the command relays the generation itself.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use onesum_admin::{Admin, ReplicaInspection};
use onesum_aggregator::AggregatorError;
use onesum_protocol::{
    Certificate, Document, EpochChain, OWNER_THRESHOLD, Outcome, REPLICA_COUNT, SigningKey, Task,
};
use url::Url;

use crate::files::{self, Mode};
use crate::ledger_connection::LedgerConnection;
use crate::readiness::Prober;
use crate::{ClusterError, Deployment, Role, layout};

/// The choices of a recovery.
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// Files of the owner's keys, in addition to those in the authority's directory.
    pub owner_key_files: Vec<PathBuf>,
    /// A replica without which the other three begin the epoch.
    pub absent_replica: Option<u8>,
    /// Whether to recover although an aggregator takes uploads, or only awaits `onesum restore`.
    pub is_forced: bool,
}

impl Deployment {
    /// Begins a new epoch, and returns its task. On one host the nodes may be stopped. `program` is
    /// the `onesum` binary. A call after an error or a crash is safe, and begins another epoch.
    pub async fn recover(
        &self,
        program: &Path,
        options: &RecoveryOptions,
    ) -> Result<Task, ClusterError> {
        self.require_current_release()?;
        let base_path = (self.trust.build_base_path())
            .map_err(|_| ClusterError::MigrationRequired(self.directory.clone()))?;
        let owner_keys = self.read_owner_keys(&options.owner_key_files)?;
        if !options.is_forced {
            self.require_halt(&base_path).await?;
        }
        let connection = self.connect_ledger(program).await?;
        // A firewall, or a changed `listen` or certificate, hides an aggregator from the probes.
        if !options.is_forced && (connection.admin.is_clock_running().await).map_err(Box::new)? {
            return Err(ClusterError::NotHalted("an aggregator".into()));
        }
        let LedgerConnection { admin, tls, .. } = &connection;
        let (urls, absent_replica) = (self.list_replica_urls()?, options.absent_replica);
        self.require_remote_ledger(admin).await?;
        let mut inspection = self.inspect_replicas(&connection, absent_replica).await?;
        if !options.is_forced {
            self.check_ledger(&connection, &inspection).await?;
        }
        let has_running_quorum = inspection.has_quorum();
        // Stopped replicas prevent no recovery, but the epoch erases their certificate too.
        (self.inspect_stopped_replicas(program, &connection, absent_replica, &mut inspection))
            .await?;
        self.store_later_epoch(admin, &inspection).await?;
        let last_outcome = inspection.find_last_outcome();
        let task = (self.begin_epoch(admin, &owner_keys, last_outcome, absent_replica)).await?;
        if !self.spec.topology.has_separate_hosts() {
            // An aggregator that sees the directory under another path is outside the recovery's scope.
            if options.is_forced || has_running_quorum {
                admin.relay_epoch(&urls, tls).await.map_err(Box::new)?;
            }
            return Ok(task);
        }
        (admin.generate_ratchet(&urls, tls).await)
            .map_err(|error| ClusterError::GenerationFailed(error.into()))?;
        Ok(task)
    }

    /// Signs the epoch after the ledger's and after every one that this authority has signed. On
    /// separate hosts, it permits no aggregator to generate the epoch's ratchet.
    pub(crate) async fn begin_epoch(
        &self,
        admin: &Admin,
        owner_keys: &[SigningKey; OWNER_THRESHOLD],
        replica_outcome: Option<&Certificate<Outcome>>,
        absent_replica: Option<u8>,
    ) -> Result<Task, ClusterError> {
        let path = self.authority_directory.join(layout::EPOCHS_FILE);
        let known_epochs = read_epochs(&path)?;
        let signing = admin.sign_recovery(
            owner_keys.each_ref(),
            &known_epochs,
            replica_outcome,
            absent_replica,
        );
        let task = signing.await.map_err(Box::new)?.task;
        // Stored first, so that no later epoch has this one's recovery_count or first round.
        let chain = task.to_chain();
        files::replace_files(&[path], &chain.to_bytes(), Mode::Public)?;
        let round_duration =
            self.choose_round_duration(admin.read_round_duration().await.map_err(Box::new)?)?;
        // A file copy of an etcd cluster keeps its id, so the ledger's permit alone does not reveal it.
        if !self.spec.topology.has_separate_hosts() {
            admin.permit_generation(&task).await.map_err(Box::new)?;
            self.write_permits(&task)?;
            let (config, directory) = self.read_aggregator_config()?;
            let trust_path = directory.join(&config.trust);
            (admin
                .record_recovery_scope(&task, &trust_path, &config.enclave_urls)
                .await)
                .map_err(Box::new)?;
        }
        (admin
            .begin_epoch_after(replica_outcome, &chain, round_duration)
            .await)
            .map_err(Box::new)?;
        Ok(task)
    }

    pub(crate) fn read_owner_keys(
        &self,
        key_files: &[PathBuf],
    ) -> Result<[SigningKey; OWNER_THRESHOLD], ClusterError> {
        let stored_files = layout::OWNER_KEY_FILES.map(|name| self.authority_directory.join(name));
        let mut keys = Vec::<SigningKey>::new();
        for path in (key_files.iter()).chain(stored_files.iter().filter(|path| path.exists())) {
            let key = files::read_key(path)?;
            if !self.trust.owner_keys.contains(&key.public_key()) {
                let reason = "its key is not one of the trust file's owner_keys";
                return Err(ClusterError::from_contents(path, reason));
            }
            if (keys.iter()).all(|known| known.public_key() != key.public_key()) {
                keys.push(key);
            }
        }
        (keys.first_chunk().cloned()).ok_or(ClusterError::TooFewOwnerKeys(keys.len()))
    }

    /// Returns the duration that the aggregators give a round. Those on separate hosts show theirs only
    /// by `ledger_duration`, the open round's.
    pub(crate) fn choose_round_duration(
        &self,
        ledger_duration: Option<Duration>,
    ) -> Result<Duration, ClusterError> {
        let to_duration = |seconds: u32| Duration::from_secs(seconds.into());
        Ok(match self.spec.topology.has_separate_hosts() {
            true => ledger_duration.unwrap_or(to_duration(self.spec.aggregator.round_seconds)),
            false => to_duration(self.read_aggregator_config()?.0.round_seconds),
        })
    }

    /// On separate hosts, an empty ledger is more likely a wrong `key_prefix` than a loss.
    async fn require_remote_ledger(&self, admin: &Admin) -> Result<(), ClusterError> {
        if self.spec.topology.has_separate_hosts()
            && matches!(
                admin.read_open_round().await,
                Err(AggregatorError::EmptyLedger)
            )
        {
            let key_prefix = self.spec.aggregator.resolve_key_prefix();
            return Err(ClusterError::LedgerMissing(key_prefix));
        }
        Ok(())
    }

    /// Requires the ledger to be the task's, as far as `inspection` can tell.
    async fn check_ledger(
        &self,
        LedgerConnection { admin, tls, .. }: &LedgerConnection,
        inspection: &ReplicaInspection,
    ) -> Result<(), ClusterError> {
        let urls = self.list_replica_urls()?;
        let mismatch = admin.compare_with_replicas(inspection, &urls, tls).await;
        // Only on one host are this command's endpoints those of an aggregator.
        let may_be_copy = !self.spec.topology.has_separate_hosts()
            && inspection.has_quorum()
            && admin.has_new_endpoints().await.map_err(Box::new)?;
        match mismatch.map_err(Box::new)?.is_some() || may_be_copy {
            true => Err(ClusterError::RestoreRequired("this deployment".into())),
            false => Ok(()),
        }
    }

    /// Gives the authority the replicas' chain, unless its own is ahead. An epoch that forked from
    /// it would turn its published rounds into a gap.
    async fn store_later_epoch(
        &self,
        admin: &Admin,
        inspection: &ReplicaInspection,
    ) -> Result<(), ClusterError> {
        let path = self.authority_directory.join(layout::EPOCHS_FILE);
        let known_count = read_epochs(&path)?.recovery_count();
        match inspection.find_later_epoch(&admin.read_trust().await.map_err(Box::new)?) {
            Some(chain) if chain.recovery_count() >= known_count => {
                files::replace_files(&[path], &chain.to_bytes(), Mode::Public)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn list_replica_urls(&self) -> Result<[Url; REPLICA_COUNT], ClusterError> {
        if !self.spec.topology.has_separate_hosts() {
            return Ok(self.read_aggregator_config()?.0.enclave_urls);
        }
        let urls = (self.spec.topology.select_nodes(Role::Enclave))
            .map(|replica| Ok(self.spec.describe_node(replica)?.url))
            .collect::<Result<Vec<_>, ClusterError>>()?;
        let path = self.authority_directory.join(layout::DEPLOYMENT_FILE);
        (urls.try_into())
            .map_err(|_| ClusterError::from_contents(&path, "it does not list four replicas"))
    }

    async fn require_halt(&self, base_path: &str) -> Result<(), ClusterError> {
        let prober = Prober::new(&self.trust, base_path, self.spec.aggregator.tls)?;
        for placement in self.spec.topology.select_nodes(Role::Aggregator) {
            let node = self.spec.describe_node(placement)?;
            if prober.probe_aggregator(&node).await.is_ok() {
                return Err(ClusterError::NotHalted(node.name));
            }
            // A new epoch would erase the replicas' evidence of what the ledger has lost.
            if (prober.fetch_status(&node).await).is_some_and(|status| status.has_ledger_mismatch) {
                return Err(ClusterError::RestoreRequired(node.name));
            }
        }
        Ok(())
    }
}

fn read_epochs(path: &Path) -> Result<EpochChain, ClusterError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(EpochChain::default()),
        bytes => EpochChain::from_bytes(&bytes.map_err(files::map_io_error("read", path))?)
            .map_err(|error| ClusterError::from_contents(path, error)),
    }
}
