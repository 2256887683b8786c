//! Conditional transactions, and the limits that every ledger enforces alike.

use bytes::Bytes;

use super::{LedgerError, Version};

/// The maximum count of conditions plus operations: the default `--max-txn-ops` of etcd, less one
/// for the commit's id.
pub const MAX_TRANSACTION_OPERATIONS: usize = 127;

/// The maximum bytes of keys plus values. It leaves room for encoding and key prefixes under the
/// default `--max-request-bytes` of etcd, 1.5 MiB.
pub const MAX_TRANSACTION_SIZE: usize = 1_400_000;

/// Operations that apply atomically if all conditions hold.
///
/// Keys and prefixes must not be empty. A key that is put must not also be put or deleted by
/// another operation of the same transaction.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Transaction {
    pub(crate) conditions: Vec<Condition>,
    pub(crate) operations: Vec<Operation>,
}

/// Requires `key` to have `version`, or to be absent if that is `None`.
#[derive(Clone, Debug)]
pub(crate) struct Condition {
    pub key: String,
    pub version: Option<Version>,
}

#[derive(Clone, Debug)]
pub(crate) enum Operation {
    Put { key: String, value: Bytes },
    Delete { key: String },
    DeletePrefix { prefix: String },
}

impl Transaction {
    /// Returns a transaction without conditions or operations.
    pub fn new() -> Self {
        Self::default()
    }

    /// Requires that `key` has no record.
    pub fn require_absent(self, key: impl Into<String>) -> Self {
        self.add_condition(key.into(), None)
    }

    /// Requires that the record at `key` has `version`.
    pub fn require_version(self, key: impl Into<String>, version: Version) -> Self {
        self.add_condition(key.into(), Some(version))
    }

    /// Writes `value` at `key`.
    pub fn put(self, key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        let (key, value) = (key.into(), value.into());
        self.add_operation(Operation::Put { key, value })
    }

    /// Deletes the record at `key`, if any.
    pub fn delete(self, key: impl Into<String>) -> Self {
        self.add_operation(Operation::Delete { key: key.into() })
    }

    /// Deletes every record whose key begins with `prefix`.
    pub fn delete_prefix(self, prefix: impl Into<String>) -> Self {
        let prefix = prefix.into();
        self.add_operation(Operation::DeletePrefix { prefix })
    }

    /// Whether [`Self::append`] would stay within [`MAX_TRANSACTION_OPERATIONS`].
    pub fn has_room_for(&self, other: &Self) -> bool {
        self.count_operations() + other.count_operations() <= MAX_TRANSACTION_OPERATIONS
    }

    /// Adds the conditions and operations of `other`.
    pub fn append(&mut self, other: Self) {
        self.conditions.extend(other.conditions);
        self.operations.extend(other.operations);
    }

    /// Replaces each key and prefix by what `map_key` returns for it.
    pub fn map_keys(mut self, map_key: impl Fn(&str) -> String) -> Self {
        let condition_keys = self
            .conditions
            .iter_mut()
            .map(|condition| &mut condition.key);
        let operation_keys = self.operations.iter_mut().map(|operation| match operation {
            Operation::Put { key, .. } | Operation::Delete { key } => key,
            Operation::DeletePrefix { prefix } => prefix,
        });
        (condition_keys.chain(operation_keys)).for_each(|key| *key = map_key(key));
        self
    }

    /// Rejects what etcd would reject, so that all ledgers accept the same transactions.
    pub(crate) fn validate(&self) -> Result<(), LedgerError> {
        let reject = |reason| Err(LedgerError::InvalidTransaction(reason));
        let operation_count = self.count_operations();
        if operation_count > MAX_TRANSACTION_OPERATIONS {
            return reject(format!(
                "{operation_count} conditions and operations exceed the limit of \
                 {MAX_TRANSACTION_OPERATIONS}"
            ));
        }
        let condition_keys = self.conditions.iter().map(|condition| &*condition.key);
        let keys = condition_keys.chain(self.operations.iter().map(Operation::get_key));
        if keys.clone().any(str::is_empty) {
            return reject("a key or prefix is empty".into());
        }
        let mut size: usize = keys.map(str::len).sum();
        for operation in &self.operations {
            if let Operation::Put { key, value } = operation {
                size += value.len();
                let writers = self.operations.iter().filter(|other| other.writes_key(key));
                if writers.count() > 1 {
                    return reject(format!("more than one operation writes key {key:?}"));
                }
            }
        }
        if size > MAX_TRANSACTION_SIZE {
            return reject(format!(
                "{size} bytes exceed the limit of {MAX_TRANSACTION_SIZE}"
            ));
        }
        Ok(())
    }

    fn count_operations(&self) -> usize {
        self.conditions.len() + self.operations.len()
    }

    fn add_condition(mut self, key: String, version: Option<Version>) -> Self {
        self.conditions.push(Condition { key, version });
        self
    }

    fn add_operation(mut self, operation: Operation) -> Self {
        self.operations.push(operation);
        self
    }
}

impl Operation {
    /// Returns the key, or the prefix.
    pub fn get_key(&self) -> &str {
        match self {
            Self::Put { key, .. } | Self::Delete { key } => key,
            Self::DeletePrefix { prefix } => prefix,
        }
    }

    /// Returns whether this operation puts or deletes `key`.
    pub fn writes_key(&self, key: &str) -> bool {
        match self {
            Self::DeletePrefix { prefix } => key.starts_with(prefix),
            _ => key == self.get_key(),
        }
    }
}
