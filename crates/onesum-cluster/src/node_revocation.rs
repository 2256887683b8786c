//! `onesum revoke-node` and `remove-aggregator`: end the access of a node's certificates.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use onesum_transport::pki::{has_zero_path_length, parse_serial_number, split_certificates};
use tokio::time::sleep;
use zeroize::Zeroizing;

use crate::certificate_records::{get_file_stem, list_usages};
use crate::host::Location;
use crate::ledger_connection::POLL_INTERVAL;
use crate::readiness::is_listening;
use crate::topology::Placement;
use crate::{ClusterError, Deployment, LinkOptions, PolicyReport, Role, files, layout};

/// An aggregator's uploads in progress get 60 s to finish.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(70);

/// What [`Deployment::remove_aggregator`] has done.
#[derive(Debug)]
pub struct RemovalReport {
    /// The name of the aggregator's separate host.
    pub host: Option<String>,
    /// Whether an earlier call has removed the aggregator, so that its host is unknown.
    pub is_repetition: bool,
    /// After an error, the next change of the policy's certificates includes the revocation.
    pub revocation: Result<PolicyReport, ClusterError>,
}

impl Deployment {
    /// Revokes the certificates in `certificate_paths` and those of the node `name`, and returns that node's role.
    /// An aggregator is removed, and the receipt key is replaced. Any other node gets new certificates.
    /// `name` may also be a join token, or a node that has joined.
    /// The call can be repeated.
    pub async fn revoke_node(
        &mut self,
        name: Option<&str>,
        certificate_paths: &[PathBuf],
        options: &LinkOptions<'_>,
    ) -> Result<(Option<Role>, PolicyReport), ClusterError> {
        self.require_current_release()?;
        self.read_owner_keys(options.owner_key_files)?;
        let (mut given_pems, mut serial_numbers) = (Vec::new(), Vec::new());
        for path in certificate_paths {
            let pem = Zeroizing::new(files::read_text(path)?);
            let serial_number = parse_serial_number(&pem);
            serial_numbers
                .push(serial_number.map_err(|error| ClusterError::from_contents(path, error))?);
            given_pems.push(split_certificates(&pem).collect());
        }
        let node = name.and_then(|name| self.find_placement(name));
        let joined_serial_number = self.find_joined_serial_number(name.unwrap_or_default())?;
        let (mut role, mut written_paths) = (None, Vec::new());
        if let Some(node) = node {
            self.require_known_certificates(&node.get_name(), node.role, &given_pems)?;
            role = Some(node.role);
            if node.role == Role::Aggregator {
                self.remove_aggregator_files(&node.get_name())?;
            } else {
                self.open_certificate_records().revoke_node(&node)?;
                written_paths = self.reissue_certificates(&[node])?;
            }
        } else if let Some(serial_number) = joined_serial_number {
            serial_numbers.push(serial_number);
            role = Some(Role::Aggregator);
        } else if let Some(name) = name {
            let recorded = match Location::is_valid_address(name) {
                true => self.open_certificate_records().list_recorded(name)?,
                false => Default::default(),
            };
            if recorded.is_empty() && certificate_paths.is_empty() {
                return Err(ClusterError::InvalidOption(format!(
                    "the deployment has never had a node named {name:?}"
                )));
            }
            serial_numbers.extend(recorded);
            role = name
                .starts_with(&Role::Aggregator.to_string())
                .then_some(Role::Aggregator);
            // Every other role has one certificate, as a store does.
            let usage_role = role.unwrap_or(Role::Store);
            self.require_known_certificates(name, usage_role, &given_pems)?;
        }
        self.open_certificate_records()
            .add_revoked(serial_numbers)?;

        if role == Some(Role::Aggregator) && joined_serial_number.is_none() {
            self.revoke_join_tokens()?;
        }
        let receipt_key = (role == Some(Role::Aggregator))
            .then(|| self.replace_staged_key())
            .transpose()?;
        let receipt_key = receipt_key.map(|key| key.public_key());
        let publication = self.publish_policy(options, |policy| {
            receipt_key
                .into_iter()
                .for_each(|key| policy.add_receipt_key(key))
        });
        let failures = publication.await?.failures;
        if receipt_key.is_some() {
            written_paths.extend(self.list_staged_key()?);
            written_paths.extend(self.activate_receipt_key()?);
        }
        Ok((
            role,
            PolicyReport {
                written_paths,
                failures,
            },
        ))
    }

    /// Removes the aggregator `name`, and revokes its certificates if the deployment is running. On one host, it
    /// first waits until a supervisor has drained the aggregator.
    pub async fn remove_aggregator(
        &mut self,
        name: &str,
        options: &LinkOptions<'_>,
    ) -> Result<RemovalReport, ClusterError> {
        let node = self.find_placement(name);
        let known = self.require_known_certificates(name, Role::Aggregator, &[]);
        let is_repetition = node.is_none() && self.awaits_revocation(name).await?;
        let host = match is_repetition {
            true => None,
            false => self.remove_aggregator_files(name)?,
        };
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while let (Some(node), None) = (&node, &host)
            && self.directory.join(layout::PROCESS_LIST_FILE).exists()
            && is_listening(node.get_listen_address()).await
            && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL).await;
        }
        let revoke = async {
            known?;
            let (access, _key_file) = self.configure_access()?;
            self.fetch_latest_trust(&access)
                .await?
                .ok_or(ClusterError::NoReplicaAnswers)?;
            self.publish_policy(options, |_| ()).await
        };
        Ok(RemovalReport {
            host,
            is_repetition,
            revocation: revoke.await,
        })
    }

    /// Whether an interrupted call has removed the aggregator `name`, and the replicas' policy lacks its revocation.
    async fn awaits_revocation(&self, name: &str) -> Result<bool, ClusterError> {
        if !name.starts_with(&Role::Aggregator.to_string()) || !Location::is_valid_address(name) {
            return Ok(false);
        }
        let recorded = self.open_certificate_records().list_recorded(name)?;
        if recorded.is_empty() {
            return Ok(false);
        }
        let (access, _key_file) = self.configure_access()?;
        Ok(self
            .fetch_latest_trust(&access)
            .await?
            .is_some_and(|trust| {
                let revoked = trust.policy().map(|policy| &policy.revoked_certificates);
                (recorded.iter())
                    .any(|serial| revoked.is_none_or(|revoked| !revoked.contains(serial)))
            }))
    }

    fn find_placement(&self, name: &str) -> Option<Placement> {
        (self
            .spec
            .topology
            .nodes
            .iter()
            .find(|node| node.get_name() == name))
        .cloned()
    }

    /// Fails if the node `name` may have a valid certificate that is neither recorded nor among `given_pems`.
    ///
    /// Releases up to 0.4.0 recorded none, and kept no copy of those on separate hosts. A recorded certificate may
    /// only be the successor of such a one, so this holds until their authority is retired.
    fn require_known_certificates(
        &self,
        name: &str,
        role: Role,
        given_pems: &[String],
    ) -> Result<(), ClusterError> {
        let authorities = self.list_authority_certificates()?;
        if !self.spec.topology.has_separate_hosts()
            || !authorities.iter().any(|pem| has_zero_path_length(pem))
        {
            return Ok(());
        }
        // A certificate of a later authority has cross certificates.
        let earlier_pems = (given_pems.iter()).filter(|pem| split_certificates(pem).count() == 1);
        let given = BTreeSet::from_iter(earlier_pems.flat_map(|pem| parse_serial_number(pem)));
        let usages = list_usages(role, self.spec.aggregator.tls);
        if given.len() >= usages.len() {
            return Ok(());
        }
        let file_names = usages.iter().map(|&usage| get_file_stem(usage));
        Err(ClusterError::InvalidOption(format!(
            "an earlier release may have issued the {}.pem of {name}; give `onesum revoke-node` a copy of each from before any rotation with --certificate, or first run `onesum rotate-tls-authority`, and then the same with --retire",
            Vec::from_iter(file_names).join(".pem and ")
        )))
    }
}
