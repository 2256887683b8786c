//! The digest of a download. Comparing it with a known document is several times faster than hashing.

use bytes::Bytes;
use onesum_protocol::Digest;

/// A document that downloads are expected to equal.
#[derive(Clone)]
pub(crate) struct KnownDocument {
    bytes: Bytes,
    digest: Digest,
}

impl KnownDocument {
    pub fn new(bytes: Bytes) -> Self {
        let digest = Digest::hash_bytes(&bytes);
        Self { bytes, digest }
    }
}

/// Computes [`Digest::hash_bytes`] of a stream of chunks.
pub(super) struct DownloadHasher {
    /// Present while the stream is a prefix of it. The hasher is empty until then.
    known: Option<KnownDocument>,
    hasher: Box<blake3::Hasher>,
    pub byte_count: usize,
}

impl DownloadHasher {
    pub fn new(known: Option<KnownDocument>) -> Self {
        Self {
            known,
            hasher: Box::default(),
            byte_count: 0,
        }
    }

    pub fn update(&mut self, chunk: &[u8]) {
        let is_match = |known: &KnownDocument| known.bytes[self.byte_count..].starts_with(chunk);
        if !self.known.as_ref().is_some_and(is_match) {
            self.hash_matched_prefix();
            self.hasher.update(chunk);
        }
        self.byte_count += chunk.len();
    }

    pub fn finalize(mut self) -> Digest {
        match &self.known {
            Some(known) if known.bytes.len() == self.byte_count => known.digest,
            _ => {
                self.hash_matched_prefix();
                self.hasher.finalize().into()
            }
        }
    }

    fn hash_matched_prefix(&mut self) {
        if let Some(known) = self.known.take() {
            self.hasher.update(&known.bytes[..self.byte_count]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_is_that_of_the_stream_whether_or_not_it_matches() {
        let known = KnownDocument::new(Bytes::from_static(b"abcdef"));
        for stream in [
            "", "abcd", "abcdef", "abcdefg", "xbcdef", "abxdef", "abcdex",
        ] {
            for known in [None, Some(known.clone())] {
                let mut hasher = DownloadHasher::new(known);
                (stream.as_bytes().chunks(2)).for_each(|chunk| hasher.update(chunk));
                assert_eq!(hasher.finalize(), Digest::hash_bytes(stream.as_bytes()));
            }
        }
    }
}
