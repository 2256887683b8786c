//! The part of a scenario's phones that one generator process runs.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Shard `I/N` runs the phones whose index is `I` modulo `N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Shard {
    index: u32,
    count: u32,
}

/// The text is not a shard.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shard is {0:?}; expected I/N with I from 0 to N - 1, such as 0/4")]
pub struct ParseShardError(String);

impl Shard {
    /// The shard that runs every phone.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Lists this shard's phones among the first `phone_count`.
    pub fn list_phones(self, phone_count: u32) -> impl Iterator<Item = u32> {
        (self.index..phone_count).step_by(self.count as usize)
    }

    /// Whether this is shard 0, which does the work that only one shard needs to do.
    pub fn is_first(self) -> bool {
        self.index == 0
    }

    /// Whether this shard runs the phone.
    pub fn contains(self, phone_index: u32) -> bool {
        phone_index % self.count == self.index
    }

    /// Lists every shard of the same run, in order.
    pub fn list_siblings(self) -> impl Iterator<Item = Self> {
        (0..self.count).map(move |index| Self { index, ..self })
    }
}

impl FromStr for Shard {
    type Err = ParseShardError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()))
            .filter(|(index, count)| index < count)
            .map(|(index, count)| Self { index, count })
            .ok_or_else(|| ParseShardError(text.to_owned()))
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

impl TryFrom<String> for Shard {
    type Error = ParseShardError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Shard> for String {
    fn from(shard: Shard) -> Self {
        shard.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_partition_the_phones() {
        let mut phones = Vec::new();
        for shard in "1/3".parse::<Shard>().unwrap().list_siblings() {
            phones.extend(shard.list_phones(10));
            assert!(
                shard
                    .list_phones(10)
                    .eq((0..10).filter(|&index| shard.contains(index)))
            );
        }
        phones.sort_unstable();
        assert!(phones.into_iter().eq(0..10));
    }

    #[test]
    fn malformed_shards_are_refused() {
        for text in ["", "1", "2/2", "0/0", "-1/2", "a/b", "0/1/2"] {
            assert!(text.parse::<Shard>().is_err(), "{text}");
        }
    }
}
