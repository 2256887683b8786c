//! The TOML form of [`Trust`].

use serde::Deserialize;

use crate::{PublicKey, Trust};

impl Trust {
    /// Parses and validates the text of a trust file.
    pub fn from_toml(text: &str) -> Result<Self, TrustError> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }

        match toml::from_str::<Header>(text)?.version {
            Self::VERSION => toml::from_str::<Self>(text)?.validate(),
            version => Err(TrustError::UnsupportedVersion(version)),
        }
    }

    /// Formats the text of a trust file.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("every field has a TOML representation")
    }

    fn validate(self) -> Result<Self, TrustError> {
        if self.measurements.is_empty() {
            return Err(TrustError::EmptyList("measurements"));
        }
        if self.receipt_keys.is_empty() {
            return Err(TrustError::EmptyList("receipt_keys"));
        }
        for (field, keys) in [
            ("platform_keys", &self.platform_keys[..]),
            ("receipt_keys", &self.receipt_keys),
        ] {
            if let Some(&key) = keys.iter().find(|key| !key.is_strong()) {
                return Err(TrustError::WeakKey { field, key });
            }
        }
        Ok(self)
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
    #[error("the trust file is invalid: {}", describe_toml_error(.0))]
    Invalid(#[from] toml::de::Error),
    #[error("the trust file is invalid: {0} is empty; expected at least one item")]
    EmptyList(&'static str),
    #[error("the trust file is invalid: {key} in {field} is not a strong Ed25519 public key")]
    WeakKey { field: &'static str, key: PublicKey },
}

/// Appends the field's path to the message of `error`, whose quoted line lacks the field in a
/// multi-line array. `toml` formats the path only for an error without its input.
fn describe_toml_error(error: &toml::de::Error) -> String {
    let mut without_input = error.clone();
    without_input.set_input(None);
    let location = without_input.to_string().replacen(error.message(), "", 1);
    let description = format!("{} {}", error.to_string().trim_end(), location.trim());
    description.trim_end().to_owned()
}
