//! Decodes a stored record into its value.

use std::sync::Arc;

use onesum_protocol::Document;
use onesum_storage::{ClusterMap, Record, Version};

use crate::error::{Result, StateError};

/// A decoded record with the version that a transaction can require.
#[derive(Clone, Debug)]
pub struct Versioned<T> {
    /// The decoded value.
    pub value: T,
    /// The ledger version of the record's last write.
    pub version: Version,
}

impl<T: Document> Versioned<T> {
    /// Fails with [`StateError::CorruptRecord`] unless `record` holds a `T`.
    pub fn decode(record: &Record) -> Result<Self> {
        let value = T::from_bytes(&record.value).map_err(describe_corruption(record))?;
        Ok(Self {
            value,
            version: record.version,
        })
    }
}

pub(crate) fn decode_map(record: &Record) -> Result<Versioned<Arc<ClusterMap>>> {
    let map = ClusterMap::decode(&record.value).map_err(describe_corruption(record))?;
    Ok(Versioned {
        value: Arc::new(map),
        version: record.version,
    })
}

fn describe_corruption<E: ToString>(record: &Record) -> impl FnOnce(E) -> StateError {
    |error| StateError::CorruptRecord {
        key: record.key.clone(),
        reason: error.to_string(),
    }
}

/// Decodes a record that holds either an `Old` or a `New`.
pub fn decode_migrated<Old: Document, New: Document + From<Old>>(
    record: &Record,
) -> Result<Versioned<New>> {
    match Old::from_bytes(&record.value) {
        Ok(old) => Ok(Versioned {
            value: old.into(),
            version: record.version,
        }),
        Err(_) => Versioned::decode(record),
    }
}
