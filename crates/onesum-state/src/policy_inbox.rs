//! The keys through which a policy reaches the process that runs each etcd member, which has no port of its own.
//!
//! They are outside the ledger's prefix. Any client can write them, so a member verifies each chain, and sees
//! every write through a watch. A forged acknowledgement only ends a command's wait early.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use onesum_protocol::{Document, EpochChain, Trust};
use onesum_storage::{Ledger, LedgerConfig, Transaction, open_ledger};
use onesum_transport::ClientTls;
use tokio::time::timeout;
use url::Url;

use crate::error::Result;

const KEY_PREFIX: &str = "onesum-policy";
const CHAINS_PREFIX: &str = "chains/";

/// A watch can fall silent without an error.
const WATCH_DURATION: Duration = Duration::from_secs(10);

/// A client of those keys.
pub struct PolicyInbox(Arc<dyn Ledger>);

impl PolicyInbox {
    /// Connects lazily to the etcd members at `endpoints`.
    pub async fn open(endpoints: Vec<Url>, tls: &ClientTls) -> Result<Self> {
        let config = LedgerConfig::Etcd {
            endpoints,
            key_prefix: KEY_PREFIX.to_owned(),
        };
        Ok(Self(open_ledger(&config, Some(tls)).await?))
    }

    /// Offers `chain`, of the deployment of `trust`, to every member.
    pub async fn put_chain(&self, trust: &Trust, chain: &EpochChain) -> Result<()> {
        let key = format!("{CHAINS_PREFIX}{}", trust.task.deployment_id());
        self.put_if_changed(key, chain.to_bytes()).await
    }

    /// Passes each stored chain document to `receive`, and then each new one for up to 10 s.
    pub async fn watch_chains(&self, mut receive: impl FnMut(&[u8])) -> Result<()> {
        let snapshot = self.0.read_snapshot(&[CHAINS_PREFIX]).await?;
        snapshot
            .records
            .iter()
            .for_each(|record| receive(&record.value));
        let watching = async {
            let mut commits = self.0.watch(snapshot.position);
            while let Some(commit) = commits.try_next().await? {
                let changes = commit
                    .changes
                    .iter()
                    .filter(|change| change.key.starts_with(CHAINS_PREFIX));
                changes
                    .filter_map(|change| change.value.as_deref())
                    .for_each(&mut receive);
            }
            Ok(())
        };
        timeout(WATCH_DURATION, watching).await.unwrap_or(Ok(()))
    }

    /// Records that the member `name` enforces the policy with `version`.
    pub async fn acknowledge_version(&self, name: &str, version: u64) -> Result<()> {
        self.put_if_changed(build_member_key(name), version.to_string().into())
            .await
    }

    /// Returns the version that the member `name` has acknowledged, or 0.
    pub async fn read_acknowledged_version(&self, name: &str) -> Result<u64> {
        let record = self.0.get(&build_member_key(name)).await?;
        Ok(record
            .and_then(|record| str::from_utf8(&record.value).ok()?.parse().ok())
            .unwrap_or(0))
    }

    async fn put_if_changed(&self, key: String, value: Vec<u8>) -> Result<()> {
        if (self.0.get(&key).await?).is_none_or(|record| record.value != value) {
            let _has_no_condition = self.0.commit(Transaction::new().put(key, value)).await?;
        }
        Ok(())
    }
}

fn build_member_key(name: &str) -> String {
    format!("members/{name}")
}
