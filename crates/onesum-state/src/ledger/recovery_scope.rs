//! Names the one-host deployment in which `onesum recover` ran. Its replicas may have been stopped then, so
//! its aggregators bring them into the epoch, whichever ledger they name.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Document, REPLICA_COUNT, Task};
use onesum_storage::{Ledger, Transaction};
use url::Url;

use super::keys;
use crate::error::{AggregatorError, Result};

const SCOPE_CONTEXT: &str = "onesum v4 recovery scope";

/// A digest of an epoch, a ledger's id, the path of a trust file, and the URLs of replicas.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RecoveryScope(Digest);

impl Document for RecoveryScope {
    const NAME: &'static str = "recovery scope record";
    const MAGIC: [u8; 4] = *b"1SDP";
}

impl RecoveryScope {
    pub async fn new(
        ledger: &dyn Ledger,
        task: &Task,
        trust_path: &Path,
        enclave_urls: &[Url; REPLICA_COUNT],
    ) -> Result<Self> {
        let path = trust_path.canonicalize().map_err(|error| {
            AggregatorError::Config(format!("cannot resolve {}: {error}", trust_path.display()))
        })?;
        let input = (
            task.digest(),
            ledger.read_id().await?,
            path.as_os_str().as_encoded_bytes(),
            enclave_urls.each_ref().map(Url::as_str),
        );
        Ok(Self(Digest::hash_in_context(SCOPE_CONTEXT, &input)))
    }

    pub async fn write_record(&self, ledger: &dyn Ledger) -> Result<()> {
        let put = Transaction::new().put(keys::RECOVERY_SCOPE, self.to_bytes());
        let _unconditional = ledger.commit(put).await?;
        Ok(())
    }

    pub async fn is_recorded(&self, ledger: &dyn Ledger) -> Result<bool> {
        let record = ledger.get(keys::RECOVERY_SCOPE).await?;
        Ok(record.is_some_and(|record| record.value == self.to_bytes()))
    }
}
