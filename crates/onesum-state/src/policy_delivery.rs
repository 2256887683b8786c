//! Gives a policy's revoked certificates to the launchers, the store servers and the etcd members, which enforce them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_policy::{POLICY_PATH, PolicyGuard};
use onesum_protocol::{Document, EpochChain, Trust};
use onesum_quorum::QuorumError;
use onesum_runtime::run_blocking;
use onesum_storage::{ClusterMap, Ledger, LedgerConfig, StoreAddress};
use onesum_transport::{build_client, format_error_chain};
use url::Url;

use crate::access::ClusterAccess;
use crate::error::Result;
use crate::ledger::{LinkRecord, Schedule, Versioned, keys, read_map};
use crate::policy_inbox::PolicyInbox;
use crate::replica_addresses::ReplicaAddresses;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Bounds how long a server that was down during a revocation, or is new, accepts the certificate.
const REDELIVERY_INTERVAL: Duration = Duration::from_secs(5);

impl ClusterAccess {
    /// Posts `chain` to each replica's launcher and to `store_urls`. Returns the error of each that has not stored it.
    pub async fn deliver_policy(
        &self,
        chain: &EpochChain,
        store_urls: &[Url],
    ) -> Result<BTreeMap<Url, String>> {
        let client = build_client(Some(&self.internal_tls)).map_err(QuorumError::from)?;
        let moved = self
            .address_file
            .as_deref()
            .map(ReplicaAddresses::load)
            .transpose()?
            .flatten();
        let replica_urls = moved
            .as_ref()
            .map_or(&self.enclave_urls, |file| &file.enclave_urls);
        let post_chain = async |url: &Url| {
            let mut target = self.routes.get(url).unwrap_or(url).clone();
            target.set_path(POLICY_PATH);
            let request = client
                .post(target)
                .timeout(REQUEST_TIMEOUT)
                .body(chain.to_bytes());
            let error = match request.send().await {
                Ok(reply) if reply.status().is_success() => return None,
                Ok(reply) => format!(
                    "{}: {}",
                    reply.status(),
                    reply.text().await.unwrap_or_default()
                ),
                Err(error) => format_error_chain(&error),
            };
            Some((url.clone(), error))
        };
        let failures = join_all(replica_urls.iter().chain(store_urls).map(post_chain)).await;
        Ok(failures.into_iter().flatten().collect())
    }

    /// Opens the inbox of the ledger's etcd cluster. SQLite has none.
    pub async fn open_policy_inbox(&self) -> Result<Option<PolicyInbox>> {
        let LedgerConfig::Etcd { endpoints, .. } = self.route_ledger() else {
            return Ok(None);
        };
        Ok(Some(
            PolicyInbox::open(endpoints, &self.internal_tls).await?,
        ))
    }

    /// Returns the verified chain of `ledger`, if its policy concerns TLS. This node's connections then
    /// refuse the certificates that it revokes.
    pub async fn adopt_tls_policy(
        &self,
        ledger: &dyn Ledger,
        trust: &Trust,
    ) -> Result<Option<EpochChain>> {
        let record = ledger.get(keys::LINKS).await?;
        let record = record
            .as_ref()
            .map(Versioned::<LinkRecord>::decode)
            .transpose()?;
        let chain = record.map(|record| record.value.chain).unwrap_or_default();
        let Some(policy) = (chain.policy().map(|signed| &signed.policy)).filter(|policy| {
            !policy.revoked_certificates.is_empty() || policy.tls_authority.is_some()
        }) else {
            return Ok(None);
        };
        let revoked = &self.internal_tls.revoked;
        let known = revoked.list_serial_numbers();
        if !policy
            .revoked_certificates
            .iter()
            .all(|serial| known.contains(serial))
        {
            trust.advance_to(&chain)?;
            revoked.add_serial_numbers(policy.revoked_certificates.iter().copied());
        }
        Ok(Some(chain))
    }

    /// Makes this node's connections refuse the certificates in the record at `path`. It must precede the first
    /// of them, since the ledger itself may be what was revoked. A trust file that needs a migration has no policy.
    pub fn open_policy_guard(&self, trust: &Trust, path: &Path) -> io::Result<Option<PolicyGuard>> {
        let open =
            |anchor| PolicyGuard::open(anchor, path.into(), self.internal_tls.revoked.clone());
        trust.to_anchor().ok().map(open).transpose()
    }

    /// Keeps adopting the policy of `ledger`, storing it with `guard`, and delivering it. The servers verify it.
    pub async fn redeliver_policy(
        &self,
        ledger: &dyn Ledger,
        trust: &Trust,
        guard: Option<PolicyGuard>,
    ) -> Infallible {
        let guard = guard.map(Arc::new);
        let inbox = self.open_policy_inbox().await.ok().flatten();
        let deliver = async || -> Result<BTreeMap<Url, String>> {
            let Some(chain) = self.adopt_tls_policy(ledger, trust).await? else {
                return Ok(BTreeMap::new());
            };
            let document = chain.to_bytes();
            // A node writes nothing beside the ledger of an earlier release.
            if let Some(guard) = guard.clone()
                && (ledger.get(keys::SCHEDULE).await?)
                    .is_some_and(|record| Versioned::<Schedule>::decode(&record).is_ok())
                && let Err(error) = run_blocking(move || guard.apply_chain(&document)).await
            {
                tracing::warn!(%error, "cannot store the policy");
            }
            let store_urls = read_map(ledger).await?.as_ref().map(list_store_urls);
            let failures = self
                .deliver_policy(&chain, &store_urls.unwrap_or_default())
                .await?;
            if let Some(inbox) = &inbox {
                inbox.put_chain(trust, &chain).await?;
            }
            Ok(failures)
        };
        loop {
            // The probes of the ledger, the replicas and the stores report each outage.
            match deliver().await {
                Ok(failures) if failures.is_empty() => {}
                result => tracing::debug!(?result, "the policy has not reached every server"),
            }
            tokio::time::sleep(REDELIVERY_INTERVAL).await;
        }
    }
}

/// Lists the URLs of the store servers in `map`.
pub fn list_store_urls(map: &ClusterMap) -> Vec<Url> {
    let parse_url = |address: &StoreAddress| match address {
        StoreAddress::Server { url } => url.parse().ok(),
        _ => None,
    };
    map.stores
        .values()
        .filter_map(|store| parse_url(&store.address))
        .collect()
}
