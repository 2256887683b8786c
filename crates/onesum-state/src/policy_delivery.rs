//! Gives a policy's revoked certificates to the launchers and the store servers, which enforce them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use onesum_policy::POLICY_PATH;
use onesum_protocol::{Document, EpochChain};
use onesum_quorum::QuorumError;
use onesum_storage::{ClusterMap, Ledger, StoreAddress};
use onesum_transport::{build_client, format_error_chain};
use url::Url;

use crate::access::ClusterAccess;
use crate::error::Result;
use crate::ledger::{LinkRecord, Versioned, keys, read_map};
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

    /// Keeps delivering the policy of `ledger`, once that revokes a certificate. The servers verify it.
    pub async fn redeliver_policy(&self, ledger: &dyn Ledger) -> Infallible {
        let deliver = async || -> Result<BTreeMap<Url, String>> {
            let record = ledger.get(keys::LINKS).await?;
            let record = record
                .as_ref()
                .map(Versioned::<LinkRecord>::decode)
                .transpose()?;
            let chain = record.map(|record| record.value.chain).unwrap_or_default();
            if (chain.policy()).is_none_or(|signed| signed.policy.revoked_certificates.is_empty()) {
                return Ok(BTreeMap::new());
            }
            let store_urls = read_map(ledger).await?.as_ref().map(list_store_urls);
            self.deliver_policy(&chain, &store_urls.unwrap_or_default())
                .await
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
