//! Puts a policy about TLS certificates in force at every server.
//!
//! The signed policy goes straight to the launchers, the stores and the etcd members, before the command uses the
//! ledger or the log, both of which the holder of a stolen certificate can obstruct.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use onesum_admin::sign_policy;
use onesum_protocol::{EpochChain, Policy, Trust};
use onesum_state::{ClusterAccess, list_store_urls};
use onesum_transport::pki::CertificateUsage;
use tokio::time::sleep;
use url::Url;

use crate::certificate_records::get_file_stem;
use crate::ledger_connection::POLL_INTERVAL;
use crate::readiness::is_listening;
use crate::replica_inspection::inspect_each_replica;
use crate::{ClusterError, Deployment, LinkOptions, Role, files, layout};

/// How long the etcd members have to restart in turn.
const ETCD_TIMEOUT: Duration = Duration::from_secs(40);

/// What remains to be done after a change of the policy.
#[derive(Debug, Default)]
pub struct PolicyReport {
    /// The files and directories that were written for nodes.
    pub written_paths: Vec<PathBuf>,
    /// The error of each server that has not confirmed the policy.
    pub failures: BTreeMap<Url, String>,
}

impl Deployment {
    /// Applies `edit` and every recorded revocation to the policy. The call can be repeated.
    pub(crate) async fn publish_policy(
        &self,
        options: &LinkOptions<'_>,
        edit: impl Fn(&mut Policy),
    ) -> Result<PolicyReport, ClusterError> {
        files::sync_filesystem(&self.directory)?;
        let owner_keys = self.read_owner_keys(options.owner_key_files)?;
        let revoked = self.open_certificate_records().list_revoked()?;
        let edit_policy = |policy: &mut Policy| {
            edit(policy);
            let added = Vec::from_iter(
                revoked
                    .iter()
                    .filter(|serial| !policy.revoked_certificates.contains(serial)),
            );
            policy.revoked_certificates.extend(added);
        };
        let (access, _key_file) = self.configure_access()?;
        if let Some(trust) = self.fetch_latest_trust(&access).await? {
            let owner_keys = self.select_owner_keys(&owner_keys, trust.task.roster());
            let signed = sign_policy(&trust, owner_keys.each_ref(), edit_policy)?;
            // Servers would rank a version that the log never decides above the next one that it does.
            let unchanged = Policy {
                version: trust.policy_version(),
                ..signed.policy.clone()
            };
            if trust.policy() != Some(&unchanged) {
                let chain = trust.task.to_chain().with_policy(Some(signed));
                self.deliver_chain(&access, &chain, &self.spec.list_urls(Role::Store)?)
                    .await?;
            }
        }
        let session = self.connect_replicas(options, &[]).await?;
        let trust = session.change_policy(|policy| edit_policy(policy)).await?;
        let store_urls = list_store_urls(&session.admin.verify_ledger().await?.fetch_map().await?);
        let failures = self
            .deliver_chain(&access, &trust.task.to_chain(), &store_urls)
            .await?;
        Ok(PolicyReport {
            written_paths: Vec::new(),
            failures,
        })
    }

    /// Returns the latest chain that any replica shows, if one answers and has a genesis.
    pub(crate) async fn fetch_latest_trust(
        &self,
        access: &ClusterAccess,
    ) -> Result<Option<Trust>, ClusterError> {
        let trusts = inspect_each_replica(access).await?.into_iter().flatten();
        let trusts = trusts.map(|records| records.trust);
        let latest = trusts.max_by_key(|trust| trust.task.to_chain().rank());
        Ok(latest.filter(|trust| trust.task.roster().is_some()))
    }

    /// Returns the error of each server that has not confirmed `chain`.
    async fn deliver_chain(
        &self,
        access: &ClusterAccess,
        chain: &EpochChain,
        store_urls: &[Url],
    ) -> Result<BTreeMap<Url, String>, ClusterError> {
        let mut failures = access.deliver_policy(chain, store_urls).await?;
        let Some(inbox) = access.open_policy_inbox().await? else {
            return Ok(failures);
        };
        let version = chain.policy().map_or(0, |signed| signed.policy.version);
        let certificate_name = format!("{}.pem", get_file_stem(CertificateUsage::Peer));
        let (mut members, deadline) = (Vec::new(), Instant::now() + ETCD_TIMEOUT);
        for member in self.spec.topology.select_nodes(Role::Etcd) {
            let node = self.spec.describe_node(member)?;
            // A member whose new certificate still awaits `update-host` may have a revoked one. Its peers then
            // refuse it, so it cannot write an acknowledgement.
            let directory = member.resolve_directory(&self.directory);
            if directory.join(&certificate_name).exists()
                && !directory.join(layout::ETCD_CONFIG_FILE).exists()
            {
                let error = format!("{} needs its new certificate", node.name);
                failures.insert(node.url, error);
                continue;
            }
            let is_running = is_listening((member.host.address.as_str(), member.port)).await;
            members.push((node, is_running));
        }
        let delivery = inbox.put_chain(&access.load_trust()?, chain).await;
        for (member, is_running) in members {
            let is_enforced = async || {
                (inbox.read_acknowledged_version(&member.name).await)
                    .is_ok_and(|own| own >= version)
            };
            let error = loop {
                match &delivery {
                    Err(error) => break Some(error.to_string()),
                    Ok(()) if is_enforced().await => break None,
                    Ok(()) if is_running && Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                    Ok(()) => {
                        break Some(format!(
                            "{} has not acknowledged version {version}",
                            member.name
                        ));
                    }
                }
            };
            failures.extend(error.map(|error| (member.url, error)));
        }
        Ok(failures)
    }
}
