//! Reads the open round from the ledger of a deployment whose aggregators are stopped.

use std::path::Path;
use std::time::{Duration, Instant};

use onesum_aggregator::{Admin, AggregatorConfig, AggregatorError};
use onesum_launcher::read_next_round;
use onesum_protocol::RoundNumber;
use onesum_storage::{LedgerConfig, LedgerError, open_ledger};
use onesum_transport::ClientTls;
use onesum_transport::pki::CertificateUsage;
use tokio::time::sleep;

use crate::cluster::{build_node_command, build_startup_error};
use crate::files::{self, Mode};
use crate::node_files::ETCD_KEY_PREFIX;
use crate::process::NodeProcess;
use crate::{ClusterError, Deployment, Role, layout, manifest, ports};

/// How long etcd may take to start and elect a leader.
const ETCD_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Deployment {
    /// Returns the open round and its member count.
    pub(super) async fn read_open_round(
        &self,
        program: &Path,
    ) -> Result<(RoundNumber, u32), ClusterError> {
        let replica_rounds = self.read_replica_rounds();
        let is_unused = replica_rounds
            .iter()
            .all(|&next| next == Some(RoundNumber::FIRST));
        match self.read_ledger(program).await? {
            Some((round, member_count))
                if replica_rounds.iter().all(|&next| next <= Some(round)) =>
            {
                Ok((round, member_count))
            }
            None if is_unused => Ok((RoundNumber::FIRST, 0)),
            _ => Err(ClusterError::StaleLedger),
        }
    }

    /// Returns `None` for an empty ledger.
    async fn read_ledger(
        &self,
        program: &Path,
    ) -> Result<Option<(RoundNumber, u32)>, ClusterError> {
        let parent = &self.authority_directory;
        let temporary =
            tempfile::tempdir_in(parent).map_err(files::map_io_error("write to", parent))?;
        let ((ledger, tls), members) = match self.spec.topology.has_separate_hosts() {
            true => (self.configure_remote_ledger(temporary.path())?, Vec::new()),
            false => (
                self.read_ledger_config()?,
                self.start_etcd_members(program)?,
            ),
        };
        let uses_etcd = matches!(ledger, LedgerConfig::Etcd { .. });
        let deadline = Instant::now() + ETCD_TIMEOUT;
        loop {
            let cause = match self.query_ledger(&ledger, &tls).await {
                Err(AggregatorError::Ledger(
                    cause @ (LedgerError::Timeout(_) | LedgerError::Unavailable(_)),
                )) if uses_etcd => cause,
                Err(AggregatorError::EmptyLedger) => return Ok(None),
                result => return Ok(Some(result.map_err(Box::new)?)),
            };
            let mut exited = members.iter().filter(|(_, process)| process.has_exited());
            if let Some((name, _)) = exited.nth(members.len() / 2) {
                return Err(build_startup_error(&self.directory, name));
            }
            if Instant::now() >= deadline {
                return Err(ClusterError::EtcdUnavailable(cause));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn query_ledger(
        &self,
        ledger: &LedgerConfig,
        tls: &ClientTls,
    ) -> Result<(RoundNumber, u32), AggregatorError> {
        let admin = Admin::new(open_ledger(ledger, Some(tls)).await?, self.trust.clone());
        let round = admin.read_open_round().await?;
        let max_clients = self.trust.task.parameters().max_clients;
        Ok((
            round,
            admin.read_members(round, max_clients).await?.read().count(),
        ))
    }

    /// Reads the first aggregator's settings, which the operator may have edited.
    fn read_ledger_config(&self) -> Result<(LedgerConfig, ClientTls), ClusterError> {
        let nodes = manifest::read_manifest(&self.directory)?;
        let aggregator = nodes.iter().find(|node| node.role == Role::Aggregator);
        let aggregator = aggregator.ok_or_else(|| {
            let path = self.directory.join(layout::MANIFEST_FILE);
            ClusterError::from_contents(&path, "it lists no aggregator")
        })?;
        let directory = self.directory.join(&aggregator.name);
        let config: AggregatorConfig = files::read_toml(&directory.join(layout::CONFIG_FILE))?;
        let ledger = match config.ledger {
            LedgerConfig::Sqlite { path } => LedgerConfig::Sqlite {
                path: directory.join(path),
            },
            etcd @ LedgerConfig::Etcd { .. } => etcd,
        };
        let tls = ClientTls {
            authority: directory.join(config.internal_tls.authority),
            certificate: directory.join(config.internal_tls.certificate),
            private_key: directory.join(config.internal_tls.private_key),
        };
        Ok((ledger, tls))
    }

    /// The aggregators' files are on their hosts, so this issues a certificate into `key_directory`.
    fn configure_remote_ledger(
        &self,
        key_directory: &Path,
    ) -> Result<(LedgerConfig, ClientTls), ClusterError> {
        let issued =
            (self.tls_authority).issue(&["migrate".to_owned()], CertificateUsage::Client)?;
        let tls = ClientTls {
            authority: self.authority_directory.join(layout::TLS_AUTHORITY_FILE),
            certificate: key_directory.join("client.pem"),
            private_key: key_directory.join("client.key"),
        };
        files::write_file(&tls.certificate, &issued.certificate_pem, Mode::Public)?;
        files::write_file(&tls.private_key, &issued.private_key_pem, Mode::Secret)?;
        let members = self.spec.topology.select_nodes(Role::Etcd);
        let endpoints = members.map(|member| member.host.build_url(member.port, true));
        let ledger = LedgerConfig::Etcd {
            endpoints: endpoints.collect::<Result<_, _>>()?,
            key_prefix: ETCD_KEY_PREFIX.to_owned(),
        };
        Ok((ledger, tls))
    }

    /// Starts the members that are not running, and returns their names. Dropping them kills them.
    fn start_etcd_members(
        &self,
        program: &Path,
    ) -> Result<Vec<(String, NodeProcess)>, ClusterError> {
        let nodes = manifest::read_manifest(&self.directory)?.into_iter();
        nodes
            .filter(|node| node.role == Role::Etcd && ports::check_ports(node).is_ok())
            .map(|node| {
                let command = build_node_command(&self.directory, program, &node)?;
                Ok((node.name, NodeProcess::spawn(command)?))
            })
            .collect()
    }

    /// Returns each replica's first round without an outcome, if its state is on this host.
    fn read_replica_rounds(&self) -> Vec<Option<RoundNumber>> {
        let replicas = self.spec.topology.select_nodes(Role::Enclave);
        replicas
            .map(|replica| {
                let directory = replica.resolve_directory(&self.directory);
                read_next_round(
                    &self.trust.task,
                    &directory.join(layout::PLATFORM_SECRET_FILE),
                    &directory.join(layout::DATA_DIRECTORY),
                )
            })
            .collect()
    }
}
