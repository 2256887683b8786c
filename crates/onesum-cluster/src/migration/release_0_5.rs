//! The migration from release 0.5.0, which keeps the replicas' log and every unfinished round.
//!
//! No enclave binary of that release works with this one, so the roster must accept this release's. A recovery
//! cannot add a binary. The replicas therefore decide that change first, without the ledger, and release 0.5.0
//! can take the deployment back until they have. The nodes' files, the deployment file and last the ledger follow.

use std::path::Path;
use std::time::{Duration, Instant};

use onesum_admin::{ChainReserve, sign_roster_change};
use onesum_log::VerifiedState;
use onesum_migrate::{ConversionError, LedgerOf0_5};
use onesum_protocol::{Digest, Document, OWNER_THRESHOLD, SigningKey, Trust};
use onesum_quorum::{LinkRequest, Quorum};
use onesum_state::StateError;
use onesum_state::retry::RETRY_INTERVAL;
use tokio::time::sleep;

use super::writes::{MigrationWrite, WriteReporter};
use super::{MigrationError, MigrationOptions};
use crate::chain_file::{read_chain, store_chain};
use crate::files::Mode;
use crate::ledger_connection::LedgerConnection;
use crate::permits::PERMIT_TIMEOUT;
use crate::replica_inspection::wait_for_started_replicas;
use crate::roster_change::RosterChangeFile;
use crate::{ClusterError, Deployment, Role, layout};

/// How long the replicas that the command has started may take to decide.
const DECISION_TIMEOUT: Duration = Duration::from_secs(30);

/// The roster change that adds this release's enclave binary.
struct BinaryChange {
    measurement: Digest,
    owner_keys: [SigningKey; OWNER_THRESHOLD],
    /// The ledger's state of the log. It is never given to a replica, since that would hide a reverted disk.
    recorded_state: VerifiedState,
}

impl BinaryChange {
    /// Returns `None` if the roster of `state` has the binary.
    fn sign_request(&self, state: &VerifiedState) -> Result<Option<LinkRequest>, ClusterError> {
        let signing = sign_roster_change(
            state,
            self.owner_keys.each_ref(),
            ChainReserve::Use,
            |roster| {
                if !roster.measurements.contains(&self.measurement) {
                    roster.measurements.push(self.measurement);
                }
            },
        );
        Ok(signing?)
    }
}

impl Deployment {
    /// `binary` is this release's enclave binary.
    pub(super) async fn migrate_from_0_5(
        &mut self,
        program: &Path,
        binary: &[u8],
        mut connection: LedgerConnection,
        ledger: &LedgerOf0_5,
        options: &MigrationOptions,
        writes: &mut WriteReporter<'_>,
    ) -> Result<(), ClusterError> {
        if self.spec.topology.has_separate_hosts() {
            // A firewall, or a changed `listen`, hides an aggregator's port.
            sleep(options.clock_observation_time).await;
            if ledger.has_clock_changed(&*connection.ledger).await? {
                return Err(ConversionError::LedgerInUse.into());
            }
        }
        let change = self.plan_binary_change(Digest::hash_bytes(binary), ledger, options)?;
        // Once the roster has changed, release 0.5.0 cannot take the deployment back.
        if change.is_some() {
            self.check_aggregator_memory(&*connection.ledger).await?;
        }
        if change.is_some() || self.needs_migration() || self.has_incompatible_enclave_binary() {
            self.install_enclave_binary(binary, writes)?;
        }
        if let Some(change) = change {
            let trust =
                (self.decide_binary_change(program, &mut connection, &change, writes)).await?;
            store_chain(&self.authority_directory, &trust)?;
            writes.report_write(MigrationWrite::Roster)?;
        }
        for directory in self.convert_cross_certificates()? {
            writes.report_write(MigrationWrite::File(directory))?;
        }
        self.update_deployment_file(None, writes)?;
        ledger.migrate_ledger(&*connection.ledger).await?;
        writes.report_write(MigrationWrite::Ledger)
    }

    /// Makes every check that needs no replica. Returns `None` if an earlier call has changed the roster.
    fn plan_binary_change(
        &self,
        measurement: Digest,
        ledger: &LedgerOf0_5,
        options: &MigrationOptions,
    ) -> Result<Option<BinaryChange>, ClusterError> {
        let trust = (self.trust.with_epochs(&ledger.chain)).map_err(StateError::from)?;
        let chain = read_chain(&self.authority_directory)?;
        let has_measurement = |trust: &Trust, measurement| {
            (trust.task.roster()).is_some_and(|roster| roster.measurements.contains(&measurement))
        };
        // The ledger has that roster only if release 0.5.0 has run since. Its rounds lack their commitments, which
        // an audit accepts only before a link that adds a measurement. No binary has this one.
        let measurement = match trust.task.link_digest() {
            Some(link_digest) if !ledger.is_migrated() && has_measurement(&trust, measurement) => {
                Digest::hash_bytes(format!("onesum migration after link {link_digest}").as_bytes())
            }
            _ => measurement,
        };
        let has_binary = |trust: Trust| has_measurement(&trust, measurement);
        if !chain.links().is_empty() && self.trust.with_epochs(&chain).is_ok_and(has_binary) {
            return Ok(None);
        }
        if ledger.has_pending_link {
            return Err(MigrationError::PendingLink.into());
        }
        if ledger.is_halted {
            return Err(MigrationError::HaltedTask.into());
        }
        let verify_state =
            || VerifiedState::verify(&trust.to_anchor().ok()?, ledger.log_state.as_ref()?).ok();
        let change = BinaryChange {
            measurement,
            owner_keys: self.read_owner_keys(&options.owner_key_files)?,
            recorded_state: verify_state().ok_or(MigrationError::StaleLedger)?,
        };
        // The owner keys may be outdated, or the roster may have no room for another binary.
        change.sign_request(&change.recorded_state)?;
        Ok(Some(change))
    }

    /// A launcher starts only a binary that its host's trust file lists, so those files come first.
    fn install_enclave_binary(
        &mut self,
        binary: &[u8],
        writes: &mut WriteReporter,
    ) -> Result<(), ClusterError> {
        self.add_measurement(binary);
        let replicas = self.spec.topology.select_nodes(Role::Enclave);
        let mut directories =
            Vec::from_iter(replicas.map(|node| node.host.resolve_directory(&self.directory)));
        directories.retain(|directory| *directory != self.directory);
        for directory in directories.iter().chain([&self.directory]) {
            let path = directory.join(layout::TRUST_FILE);
            writes.replace_file(&path, self.trust.to_toml(), Mode::Secret)?;
        }
        self.replace_enclave_binary(binary, writes)
    }

    /// Returns the trust with a chain whose roster has the binary, once a quorum of replicas holds that.
    async fn decide_binary_change(
        &self,
        program: &Path,
        connection: &mut LedgerConnection,
        change: &BinaryChange,
        writes: &mut WriteReporter<'_>,
    ) -> Result<Trust, ClusterError> {
        let access = &mut connection.access;
        let started = self.start_stopped_replicas(program, &[], access)?;
        wait_for_started_replicas(&started).await;
        let to_trust =
            |state: &VerifiedState| state.to_trust(&self.trust).map_err(StateError::from);
        let trust = to_trust(&change.recorded_state)?;
        let quorum = Quorum::connect(trust, &access.enclave_urls, &access.internal_tls);
        let quorum = quorum.map_err(StateError::from)?;
        let deadline = Instant::now()
            + match self.spec.topology.has_separate_hosts() {
                true => PERMIT_TIMEOUT,
                false => DECISION_TIMEOUT,
            };
        let mut permitted_request = None;
        loop {
            // A replica that has restarted votes only after a probe has caught it up.
            quorum.probe_replicas().await;
            let held = quorum.fetch_state().await;
            // Separate hosts get the permit with the binary, before their replicas can answer.
            let state = held.as_ref().unwrap_or(&change.recorded_state);
            if change.recorded_state.state().is_later_than(state.state()) {
                return Err(MigrationError::RevertedReplicas.into());
            }
            let request = change.sign_request(state)?;
            if let Some(request) = &request
                && (held.is_ok() || permitted_request.is_none())
                && permitted_request.as_ref() != Some(request)
            {
                let file = RosterChangeFile {
                    chain: to_trust(state)?.task.to_chain(),
                    request: permitted_request.insert(request.clone()).clone(),
                };
                self.permit_binary_change(&file, writes)?;
            }
            let decision = match (held, &request) {
                (Ok(_), Some(request)) => quorum.complete_link(request).await,
                (held, _) => held,
            };
            match decision {
                Ok(state) => return Ok(to_trust(&state)?),
                Err(error) if Instant::now() >= deadline => {
                    return Err(MigrationError::NoQuorum(error).into());
                }
                Err(error) => tracing::info!("waiting for the replicas: {error}"),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn permit_binary_change(
        &self,
        file: &RosterChangeFile,
        writes: &mut WriteReporter,
    ) -> Result<(), ClusterError> {
        if !self.spec.topology.has_separate_hosts() {
            return self.write_local_permits(&file.request);
        }
        self.preserve_missed_recoveries()?;
        for path in self.list_node_paths(Role::Enclave, layout::PERMIT_REQUEST_FILE) {
            writes.replace_file(&path, file.to_bytes(), Mode::Public)?;
        }
        writes.report_write(MigrationWrite::ReplicaUpdates)
    }
}
