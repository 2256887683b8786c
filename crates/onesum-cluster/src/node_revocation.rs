//! `onesum revoke-node`: ends the access of an aggregator whose files may have been stolen.
//!
//! The signed policy goes straight to the launchers and the stores, before the command uses the ledger or the log,
//! both of which that aggregator can obstruct.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use futures::future::join_all;
use onesum_admin::sign_policy;
use onesum_protocol::{Digest, OWNER_THRESHOLD, Policy, SigningKey};
use onesum_quorum::Quorum;
use onesum_state::list_store_urls;
use onesum_transport::pki::hash_certificate;
use url::Url;

use crate::files::{self, Mode};
use crate::{ClusterError, Deployment, LinkOptions, Role, layout};

/// What remains to be done after a revocation.
#[derive(Debug)]
pub struct RevocationReport {
    /// The files for the other aggregators and the etcd members, which each take effect at a restart.
    pub written_paths: Vec<PathBuf>,
    /// The error of each launcher or store that has not stored the revocation.
    pub failures: BTreeMap<Url, String>,
}

impl Deployment {
    /// Removes the aggregator `name`, revokes its client certificate, and activates a new receipt key.
    /// `certificate_path` replaces the authority's copy of that certificate. The call can be repeated.
    pub async fn revoke_node(
        &mut self,
        name: &str,
        certificate_path: Option<&Path>,
        options: &LinkOptions<'_>,
    ) -> Result<RevocationReport, ClusterError> {
        self.require_current_release()?;
        let owner_keys = self.read_owner_keys(options.owner_key_files)?;
        let certificate = self.read_client_certificate(name, certificate_path)?;
        let digest = Digest(hash_certificate(&certificate)?);
        // The removal deletes the aggregator's own copy.
        files::store_client_certificate(&self.directory, name, &certificate)?;
        if (self.spec.topology.select_nodes(Role::Aggregator)).any(|node| node.get_name() == name) {
            self.remove_aggregator(name)?;
        }
        let mut written_paths = self.write_revocation_lists(&certificate)?;

        let receipt_key = self.generate_staged_key()?.public_key();
        let edit_policy = |policy: &mut Policy| {
            policy.add_receipt_key(receipt_key);
            if !policy.revoked_certificates.contains(&digest) {
                policy.revoked_certificates.push(digest);
            }
        };
        self.deliver_undecided_policy(&owner_keys, edit_policy)
            .await?;

        let session = self.connect_replicas(options, &[]).await?;
        let trust = session
            .change_policy(|policy, _| edit_policy(policy))
            .await?;
        let store_urls = list_store_urls(&session.admin.verify_ledger().await?.fetch_map().await?);
        let (access, _key_file) = self.configure_access()?;
        let failures = access
            .deliver_policy(&trust.task.to_chain(), &store_urls)
            .await?;
        written_paths.extend(self.list_staged_key()?);
        written_paths.extend(self.activate_receipt_key()?);
        Ok(RevocationReport {
            written_paths,
            failures,
        })
    }

    /// Signs `edit` of the latest policy that any replica shows, and gives it to every server that answers.
    async fn deliver_undecided_policy(
        &self,
        owner_keys: &[SigningKey; OWNER_THRESHOLD],
        edit: impl FnOnce(&mut Policy),
    ) -> Result<(), ClusterError> {
        let (access, _key_file) = self.configure_access()?;
        let quorum = Quorum::connect(
            self.trust.clone(),
            &access.enclave_urls,
            &access.internal_tls,
        );
        let quorum = quorum.map_err(onesum_state::StateError::from)?;
        let inspections =
            (0..access.enclave_urls.len() as u8).map(|index| quorum.inspect_replica(index));
        let trusts = join_all(inspections)
            .await
            .into_iter()
            .flatten()
            .map(|records| records.trust);
        let latest = trusts.max_by_key(|trust| trust.task.to_chain().rank());
        if let Some(trust) = latest.filter(|trust| trust.task.roster().is_some()) {
            let signed = sign_policy(&trust, owner_keys.each_ref(), edit)?;
            let chain = trust.task.to_chain().with_policy(Some(signed));
            access
                .deliver_policy(&chain, &self.spec.list_urls(Role::Store)?)
                .await?;
        }
        Ok(())
    }

    /// An earlier release kept no copy, so the aggregator's own file serves if it is here.
    fn read_client_certificate(
        &self,
        name: &str,
        chosen_path: Option<&Path>,
    ) -> Result<String, ClusterError> {
        let node = (self.spec.topology.select_nodes(Role::Aggregator))
            .find(|node| node.get_name() == name);
        let own_path = node.map(|node| node.resolve_directory(&self.directory).join("client.pem"));
        let copy_path = files::locate_client_certificate(&self.directory, name);
        let found_path = [copy_path]
            .into_iter()
            .chain(own_path)
            .find(|path| path.exists());
        let path = chosen_path.map(Path::to_owned).or(found_path).ok_or_else(|| {
            ClusterError::InvalidOption(format!(
                "no client certificate of an aggregator named {name:?} is here; name its client.pem with --certificate"
            ))
        })?;
        files::read_text(&path)
    }

    /// Adds `certificate` to the revoked ones, and gives each etcd member their list. etcd cannot read a policy.
    fn write_revocation_lists(&self, certificate: &str) -> Result<Vec<PathBuf>, ClusterError> {
        let path = self
            .authority_directory
            .join(layout::REVOKED_CERTIFICATES_FILE);
        let mut revoked = path
            .exists()
            .then(|| files::read_text(&path))
            .transpose()?
            .unwrap_or_default();
        if !revoked.contains(certificate) {
            revoked = format!("{revoked}{certificate}\n");
            files::replace_files(&[path], revoked.as_bytes(), Mode::Public)?;
        }
        let paths = self.list_node_paths(Role::Etcd, layout::REVOCATION_LIST_FILE);
        let list = self.tls_authority.build_revocation_list(&revoked)?;
        files::replace_files(&paths, list.as_bytes(), Mode::Public)?;
        Ok(paths)
    }
}
