//! Wrappers that pass every call through a [`FaultInjector`].

use std::num::NonZeroU16;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};

use super::{Call, CallKind, FaultInjector};
use crate::{
    Backend, BackendError, BlobName, Commit, CommitStatus, CommitStream, LabelCondition, Ledger,
    LedgerError, LedgerId, Position, Record, Snapshot, Transaction, Volume, VolumeLabel,
};

impl FaultInjector {
    /// Returns `ledger` under the rules of this injector.
    pub fn wrap_ledger(&self, ledger: Arc<dyn Ledger>) -> Arc<dyn Ledger> {
        Arc::new(Faulty {
            inner: ledger,
            faults: self.clone(),
        })
    }

    /// Returns `backend` under the rules of this injector, for
    /// [`BlobStore::from_backends`](crate::BlobStore::from_backends).
    pub fn wrap_backend(&self, backend: Arc<dyn Backend>) -> Arc<dyn Backend> {
        Arc::new(Faulty {
            inner: backend,
            faults: self.clone(),
        })
    }

    /// Returns `volume`, and each backend that it opens, under the rules of this injector.
    pub fn wrap_volume(&self, volume: Arc<dyn Volume>) -> Arc<dyn Volume> {
        Arc::new(Faulty {
            inner: volume,
            faults: self.clone(),
        })
    }
}

struct Faulty<T: ?Sized> {
    inner: Arc<T>,
    faults: FaultInjector,
}

#[async_trait]
impl Ledger for Faulty<dyn Ledger> {
    async fn get(&self, key: &str) -> Result<Option<Record>, LedgerError> {
        let call = describe_call(CallKind::Get, key);
        let (inner, key) = (self.inner.clone(), key.to_owned());
        let effect = async move { inner.get(&key).await };
        self.faults
            .run_call(call, LedgerError::Unavailable, effect)
            .await
    }

    async fn scan(&self, prefix: &str, start: &str) -> Result<Vec<Record>, LedgerError> {
        let call = describe_call(CallKind::Scan, prefix);
        let (inner, prefix, start) = (self.inner.clone(), prefix.to_owned(), start.to_owned());
        let effect = async move { inner.scan(&prefix, &start).await };
        self.faults
            .run_call(call, LedgerError::Unavailable, effect)
            .await
    }

    async fn list_keys(
        &self,
        prefix: &str,
        max_count: NonZeroU16,
    ) -> Result<Vec<String>, LedgerError> {
        let call = describe_call(CallKind::Scan, prefix);
        let (inner, prefix) = (self.inner.clone(), prefix.to_owned());
        let effect = async move { inner.list_keys(&prefix, max_count).await };
        self.faults
            .run_call(call, LedgerError::Unavailable, effect)
            .await
    }

    async fn read_snapshot(&self, prefixes: &[&str]) -> Result<Snapshot, LedgerError> {
        let keys: Vec<_> = prefixes.iter().map(|&prefix| prefix.to_owned()).collect();
        let (inner, prefixes) = (self.inner.clone(), keys.clone());
        let effect = async move {
            let prefixes: Vec<_> = prefixes.iter().map(String::as_str).collect();
            inner.read_snapshot(&prefixes).await
        };
        let kind = CallKind::Scan;
        (self
            .faults
            .run_call(Call { kind, keys }, LedgerError::Unavailable, effect))
        .await
    }

    /// A delivery is a call once its commit exists. Like any effect, it reads the ledger only when its
    /// fault permits, so one that was blocked during a restore yields no discarded commit.
    fn watch(&self, position: Position) -> CommitStream<'_> {
        let commits = stream::try_unfold(position, async |position| {
            let changes = read_next_commit(self.inner.clone(), position)
                .await?
                .changes;
            let call = Call {
                kind: CallKind::Watch,
                keys: changes.into_iter().map(|change| change.key).collect(),
            };
            let effect = read_next_commit(self.inner.clone(), position);
            let commit = (self.faults.run_call(call, LedgerError::Unavailable, effect)).await?;
            let position = commit.position;
            Ok(Some((commit, position)))
        });
        commits.boxed()
    }

    fn count_received_bytes(&self) -> u64 {
        self.faults.count_received_bytes()
    }

    async fn commit(&self, transaction: Transaction) -> Result<CommitStatus, LedgerError> {
        let call = Call {
            kind: CallKind::Commit,
            keys: list_written_keys(&transaction),
        };
        let inner = self.inner.clone();
        let effect = async move { inner.commit(transaction).await };
        self.faults
            .run_call(call, LedgerError::Unavailable, effect)
            .await
    }

    async fn read_id(&self) -> Result<LedgerId, LedgerError> {
        self.inner.read_id().await
    }

    async fn maintain(&self) -> Result<(), LedgerError> {
        let call = describe_call(CallKind::Maintain, "");
        let inner = self.inner.clone();
        let effect = async move { inner.maintain().await };
        self.faults
            .run_call(call, LedgerError::Unavailable, effect)
            .await
    }
}

#[async_trait]
impl Volume for Faulty<dyn Volume> {
    async fn read_label(&self) -> Result<Option<VolumeLabel>, BackendError> {
        let (call, inner) = (describe_call(CallKind::ReadLabel, ""), self.inner.clone());
        let effect = async move { inner.read_label().await };
        (self.faults.run_call(call, BackendError::Failed, effect)).await
    }

    async fn write_label(
        &self,
        label: VolumeLabel,
        condition: LabelCondition,
    ) -> Result<(), BackendError> {
        let (call, inner) = (
            describe_call(CallKind::WriteLabel, label),
            self.inner.clone(),
        );
        let effect = async move { inner.write_label(label, condition).await };
        (self.faults.run_call(call, BackendError::Failed, effect)).await
    }

    fn open_backend(&self, expected: Option<VolumeLabel>) -> Arc<dyn Backend> {
        self.faults.wrap_backend(self.inner.open_backend(expected))
    }
}

#[async_trait]
impl Backend for Faulty<dyn Backend> {
    fn get_name(&self) -> String {
        self.inner.get_name()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        let call = describe_call(CallKind::PutBlob, name);
        let (inner, name) = (self.inner.clone(), name.clone());
        let effect = async move { inner.put(&name, content).await };
        self.faults
            .run_call(call, BackendError::Failed, effect)
            .await
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        let call = describe_call(CallKind::GetBlob, name);
        let (inner, name) = (self.inner.clone(), name.clone());
        let effect = async move { inner.get(&name).await };
        self.faults
            .run_call(call, BackendError::Failed, effect)
            .await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let call = describe_call(CallKind::ListBlobs, directory);
        let (inner, directory) = (self.inner.clone(), directory.to_owned());
        let effect = async move { inner.list(&directory).await };
        self.faults
            .run_call(call, BackendError::Failed, effect)
            .await
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        let call = describe_call(CallKind::DeleteBlob, name);
        let (inner, name) = (self.inner.clone(), name.clone());
        let effect = async move { inner.delete(&name).await };
        self.faults
            .run_call(call, BackendError::Failed, effect)
            .await
    }
}

/// Returns the key or prefix of each operation of `transaction`.
pub fn list_written_keys(transaction: &Transaction) -> Vec<String> {
    let operations = transaction.operations.iter();
    operations
        .map(|operation| operation.get_key().to_owned())
        .collect()
}

async fn read_next_commit(
    ledger: Arc<dyn Ledger>,
    position: Position,
) -> Result<Commit, LedgerError> {
    let next = ledger.watch(position).next().await;
    next.expect("a watch ends only after an error")
}

fn describe_call(kind: CallKind, key: impl ToString) -> Call {
    let keys = vec![key.to_string()];
    Call { kind, keys }
}
