//! The names that operators type: store ids, zones and addresses.

use std::fmt;
use std::path::{Component, Path, PathBuf};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use url::Url;

/// The length of the longest DNS name, since a host's name is its default zone.
const MAX_ZONE_LENGTH: usize = 253;
const ADDRESS_FORMS: &str =
    "a directory's path, the http(s) URL of `onesum store`, or s3://BUCKET[/PREFIX]@ENDPOINT_URL";

/// Text that is not a valid name or id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {noun} {text:?}: expected {expected}")]
pub struct ParseError {
    noun: &'static str,
    text: String,
    expected: &'static str,
}

/// A store's key in the cluster map. It is never reused. Its text is `store-N`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct StoreId(pub u16);

/// The name of a failure domain: ASCII letters, digits, `-`, `_` and `.`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Zone(pub String);

/// The location of a store, without credentials.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum StoreAddress {
    /// A directory that every aggregator can open.
    Directory {
        /// A relative path is resolved against each node's storage root, so it moves with the deployment.
        path: String,
    },
    /// An `onesum store` server.
    Server {
        /// The server's base URL.
        url: String,
    },
    /// A key prefix in an S3 bucket. Its text is `s3://BUCKET[/PREFIX]@ENDPOINT`.
    Bucket {
        /// The service's URL, without the bucket.
        endpoint: String,
        /// The bucket's name.
        bucket: String,
        /// Prepended to every object key.
        key_prefix: String,
    },
}

impl ParseError {
    pub(crate) fn new(noun: &'static str, text: &str, expected: &'static str) -> Self {
        Self {
            noun,
            text: text.to_owned(),
            expected,
        }
    }
}

impl fmt::Display for StoreId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "store-{}", self.0)
    }
}

impl FromStr for StoreId {
    type Err = ParseError;

    /// Takes `store-N`, or the bare number.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let number = text.strip_prefix("store-").unwrap_or(text).parse();
        (number.map(Self)).map_err(|_| ParseError::new("store name", text, "store-N"))
    }
}

impl From<StoreId> for Zone {
    /// Returns the zone of a store that fails independently of all others.
    fn from(id: StoreId) -> Self {
        Self(id.to_string())
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl FromStr for Zone {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let is_valid = (1..=MAX_ZONE_LENGTH).contains(&text.len())
            && (text.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        let expected = "1 to 253 letters, digits, '-', '_' or '.'";
        (is_valid.then(|| Self(text.to_owned())))
            .ok_or_else(|| ParseError::new("zone", text, expected))
    }
}

impl StoreAddress {
    /// Returns the address of `key_prefix` in `bucket`, in the spelling that parsing gives.
    pub fn from_bucket(endpoint: &Url, bucket: &str, key_prefix: &str) -> Self {
        let segments = Vec::from_iter(key_prefix.split('/').filter(|one| !one.is_empty()));
        Self::Bucket {
            endpoint: format_base_url(endpoint),
            bucket: bucket.to_owned(),
            key_prefix: segments.join("/"),
        }
    }
}

impl fmt::Display for StoreAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory { path: text } | Self::Server { url: text } => {
                formatter.write_str(text)
            }
            Self::Bucket {
                endpoint,
                bucket,
                key_prefix,
            } => {
                let separator = if key_prefix.is_empty() { "" } else { "/" };
                write!(formatter, "s3://{bucket}{separator}{key_prefix}@{endpoint}")
            }
        }
    }
}

impl FromStr for StoreAddress {
    type Err = ParseError;

    /// Drops trailing and repeated slashes and `.` components, so that one address has one value.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_address = || {
            if let Some(rest) = text.strip_prefix("s3://") {
                let (path, endpoint) = rest.split_at(rest.rfind("@http")?);
                let (bucket, key_prefix) = path.split_once('/').unwrap_or((path, ""));
                let endpoint = parse_base_url(&endpoint[1..])?;
                (!bucket.is_empty()).then(|| Self::from_bucket(&endpoint, bucket, key_prefix))
            } else if text.contains("://") {
                let url = format_base_url(&parse_base_url(text)?);
                Some(Self::Server { url })
            } else {
                let components = Path::new(text).components();
                let path = PathBuf::from_iter(components.filter(|one| *one != Component::CurDir));
                let path = path.to_str()?.to_owned();
                (!path.is_empty()).then_some(Self::Directory { path })
            }
        };
        parse_address().ok_or_else(|| ParseError::new("store address", text, ADDRESS_FORMS))
    }
}

/// Refuses credentials, which must not enter the map, and the parts that no base URL has.
fn parse_base_url(text: &str) -> Option<Url> {
    Url::parse(text).ok().filter(|url| {
        matches!(url.scheme(), "http" | "https")
            && url.username().is_empty()
            && (url.password().or(url.query()).or(url.fragment())).is_none()
    })
}

/// Returns `url` without a trailing `/`.
pub(crate) fn format_base_url(url: &Url) -> String {
    url.as_str().trim_end_matches('/').to_owned()
}

macro_rules! serialize_as_text {
    ($($name:ty),*) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text: String = Deserialize::deserialize(deserializer)?;
                text.parse().map_err(de::Error::custom)
            }
        }
    )*};
}

serialize_as_text!(StoreId, Zone, StoreAddress);
