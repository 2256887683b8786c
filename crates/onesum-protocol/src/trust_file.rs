//! The TOML form of [`Trust`].

use std::collections::BTreeSet;

use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::{OWNER_KEY_COUNT, PublicKey, Trust, Version};

/// What is read before the version is known, and the lists that [`Trust`] defaults to empty.
#[derive(Deserialize)]
struct Header {
    version: u32,
    owner_keys: Option<IgnoredAny>,
    trainer_keys: Option<IgnoredAny>,
}

impl Trust {
    /// Parses and validates the text of a trust file.
    pub fn from_toml(text: &str) -> Result<Self, TrustError> {
        let reject = |error| TrustError::Invalid(describe_toml_error(text, error));
        let header: Header = toml::from_str(text).map_err(reject)?;
        match header.version {
            1..=Self::VERSION => toml::from_str::<Self>(text)
                .map_err(reject)?
                .validate(&header),
            version => Err(TrustError::UnsupportedVersion(version)),
        }
    }

    /// Formats the text of a trust file.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("every field has a TOML representation")
    }

    fn validate(self, header: &Header) -> Result<Self, TrustError> {
        self.check_version_fields(header)?;
        if self.measurements.is_empty() {
            return Err(TrustError::EmptyList("measurements"));
        }
        if self.receipt_keys.is_empty() {
            return Err(TrustError::EmptyList("receipt_keys"));
        }
        for (field, keys) in [
            ("platform_keys", &self.platform_keys[..]),
            ("receipt_keys", &self.receipt_keys),
            ("owner_keys", &self.owner_keys),
            ("trainer_keys", &self.trainer_keys),
        ] {
            if let Some(&key) = keys.iter().find(|key| !key.is_strong()) {
                return Err(TrustError::WeakKey { field, key });
            }
        }
        Ok(self)
    }

    fn check_version_fields(&self, header: &Header) -> Result<(), TrustError> {
        let has_owners = self.version >= 2;
        for (field, is_present) in [
            ("url_key", self.url_key.is_some()),
            ("owner_keys", header.owner_keys.is_some()),
            ("trainer_keys", header.trainer_keys.is_some()),
            ("task.first_round", self.task.version() != Version::V1),
        ] {
            match (has_owners, is_present) {
                (true, false) => return Err(TrustError::MissingField(field)),
                (false, true) => return Err(TrustError::UnexpectedField(field)),
                _ => {}
            }
        }
        if (self.version == 3) != (self.task.version() == Version::V3) {
            return Err(TrustError::ValueType);
        }
        if self.platform_keys.len() != self.task.parameters().voting_keys.len() {
            return Err(TrustError::PlatformKeyCount);
        }
        if has_owners && self.trainer_keys.is_empty() {
            return Err(TrustError::MissingField("trainer_keys"));
        }
        let distinct_count = BTreeSet::from_iter(&self.owner_keys).len();
        if has_owners && [self.owner_keys.len(), distinct_count] != [OWNER_KEY_COUNT; 2] {
            return Err(TrustError::OwnerKeyCount);
        }
        Ok(())
    }
}

/// Why text is not a trust file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TrustError {
    #[error(
        "the trust file has format version {0}, which this release cannot read; upgrade onesum"
    )]
    UnsupportedVersion(u32),
    #[error("the trust file is invalid: {0}")]
    Invalid(String),
    #[error("the trust file is invalid: {0} is empty; expected at least one item")]
    EmptyList(&'static str),
    #[error("the trust file is invalid: {0} is missing or empty, but versions 2 and 3 require it")]
    MissingField(&'static str),
    #[error("the trust file is invalid: version 1 has no {0}")]
    UnexpectedField(&'static str),
    #[error("the trust file is invalid: version 3, and no other, must have task.value_type")]
    ValueType,
    #[error("the trust file is invalid: platform_keys and task.voting_keys differ in length")]
    PlatformKeyCount,
    #[error("the trust file is invalid: owner_keys must be {OWNER_KEY_COUNT} distinct keys")]
    OwnerKeyCount,
    #[error("the trust file is invalid: {key} in {field} is not a strong Ed25519 public key")]
    WeakKey { field: &'static str, key: PublicKey },
}

/// Formats the position, the message and the field's path of `error`. Unlike its `Display`, this does
/// not quote the line of `text`, which may hold a secret.
fn describe_toml_error(text: &str, mut error: toml::de::Error) -> String {
    error.set_input(None);
    let message = error.to_string().trim_end().replace('\n', " ");
    let Some(prefix) = error.span().and_then(|span| text.get(..span.start)) else {
        return message;
    };
    let line = prefix.split('\n').count();
    let column = 1 + prefix.chars().rev().take_while(|&c| c != '\n').count();
    format!("line {line}, column {column}: {message}")
}
