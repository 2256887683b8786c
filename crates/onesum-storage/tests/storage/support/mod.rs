//! Servers and helpers that the tests share.

pub mod backend;
pub mod etcd;
pub mod memory;
pub mod minio;
pub mod mock_s3;
pub mod process;
pub mod proxy;
pub mod tls;

use bytes::Bytes;
use onesum_storage::{
    BackendError, BlobError, BlobName, CommitStatus, Ledger, LedgerError, Transaction, Version,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub fn generate_content(seed: u64, size: usize) -> Bytes {
    let mut content = vec![0; size];
    StdRng::seed_from_u64(seed).fill_bytes(&mut content);
    content.into()
}

pub fn compute_name(directory: &str, content: &[u8]) -> BlobName {
    BlobName {
        directory: directory.into(),
        digest: blake3::hash(content).into(),
    }
}

/// Returns the error of each store in `result`, which must be [`BlobError::Unavailable`].
#[track_caller]
pub fn list_errors<T: std::fmt::Debug>(result: Result<T, BlobError>) -> Vec<BackendError> {
    match result {
        Err(BlobError::Unavailable(failures)) => {
            failures.into_iter().map(|failure| failure.error).collect()
        }
        other => panic!("expected BlobError::Unavailable, got {other:?}"),
    }
}

/// Commits `transaction`, which must apply.
pub async fn apply_transaction(ledger: &dyn Ledger, transaction: Transaction) -> Version {
    match ledger.commit(transaction).await.unwrap() {
        CommitStatus::Applied(version) => version,
        CommitStatus::Conflict => panic!("unexpected conflict"),
    }
}

/// Makes one attempt to increment `counter` and to write `value` at `log/INDEX` with it. Returns the
/// index, or `None` after a conflict.
pub async fn append_to_log(
    ledger: &dyn Ledger,
    value: Bytes,
) -> Result<Option<usize>, LedgerError> {
    let (index, transaction) = match ledger.get("counter").await? {
        Some(record) => (
            str::from_utf8(&record.value).unwrap().parse().unwrap(),
            Transaction::new().require_version("counter", record.version),
        ),
        None => (0, Transaction::new().require_absent("counter")),
    };
    let transaction = transaction
        .put("counter", (index + 1).to_string())
        .put(format!("log/{index:08}"), value);
    Ok((ledger.commit(transaction).await? != CommitStatus::Conflict).then_some(index))
}

/// Returns the values that [`append_to_log`] wrote, after checking that one snapshot has exactly
/// the records that its counter implies.
pub async fn read_log(ledger: &dyn Ledger) -> Vec<Bytes> {
    let records = ledger.scan("", "").await.unwrap();
    let Some((counter, log)) = records.split_first() else {
        return Vec::new();
    };
    assert_eq!(counter.value, log.len().to_string());
    assert_eq!(counter.version, log.last().unwrap().version);
    assert!(log.is_sorted_by(|left, right| left.version < right.version));
    log.iter().map(|record| record.value.clone()).collect()
}
