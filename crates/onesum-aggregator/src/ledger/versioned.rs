//! Decodes a stored record into its value.

use onesum_protocol::Document;
use onesum_storage::{Record, Version};

use crate::error::{AggregatorError, Result};

/// A decoded record with the version that a transaction can require.
#[derive(Clone, Debug)]
pub(crate) struct Versioned<T> {
    pub value: T,
    pub version: Version,
}

impl<T: Document> Versioned<T> {
    pub fn decode(record: &Record) -> Result<Self> {
        let value =
            T::from_bytes(&record.value).map_err(|error| AggregatorError::CorruptRecord {
                key: record.key.clone(),
                reason: error.to_string(),
            })?;
        Ok(Self {
            value,
            version: record.version,
        })
    }
}

/// Decodes a record that holds either an `Old` or a `New`.
pub(super) fn decode_migrated<Old: Document, New: Document + From<Old>>(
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
