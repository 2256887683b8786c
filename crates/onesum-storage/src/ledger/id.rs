//! The id of a ledger, and the text in which errors print it and operators type it.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_fs::FileIdentity;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::ParseError;

/// The characters of a key prefix that are escaped, so that a shell takes an id as one word.
const ESCAPED: &AsciiSet = &(NON_ALPHANUMERIC.remove(b'/').remove(b'-'))
    .remove(b'_')
    .remove(b'.');

/// What distinguishes a ledger from its copies, which no record can do.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum LedgerId {
    /// A database file. A rename keeps its identity, and a copy has another.
    Sqlite(FileIdentity),
    /// A prefix in an etcd cluster. A snapshot that is restored with the cluster's token and peer
    /// URLs keeps `cluster_id`, and one that is restored elsewhere has another.
    Etcd { cluster_id: u64, key_prefix: String },
    /// A ledger in a test.
    Memory(u64),
}

impl PartialEq for LedgerId {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Sqlite(left), Self::Sqlite(right)) => left.is_same_file(right),
            _ => borsh::to_vec(self).ok() == borsh::to_vec(other).ok(),
        }
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sqlite(identity) => write!(formatter, "sqlite:{identity}"),
            Self::Etcd {
                cluster_id,
                key_prefix,
            } => {
                let key_prefix = utf8_percent_encode(key_prefix, ESCAPED);
                write!(formatter, "etcd:{cluster_id:x}:{key_prefix}")
            }
            Self::Memory(id) => write!(formatter, "memory:{id}"),
        }
    }
}

impl FromStr for LedgerId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_id = || match text.split_once(':')? {
            ("sqlite", identity) => identity.parse().ok().map(Self::Sqlite),
            ("etcd", rest) => {
                let (cluster_id, key_prefix) = rest.split_once(':')?;
                Some(Self::Etcd {
                    cluster_id: u64::from_str_radix(cluster_id, 16).ok()?,
                    key_prefix: percent_decode_str(key_prefix).decode_utf8().ok()?.into(),
                })
            }
            ("memory", id) => id.parse().ok().map(Self::Memory),
            _ => None,
        };
        let expected = "sqlite:INODE.BIRTH_TIME or etcd:CLUSTER:KEY_PREFIX, as onesum prints it";
        parse_id().ok_or_else(|| ParseError::new("ledger id", text, expected))
    }
}
