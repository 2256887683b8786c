//! The ledger marks whose signatures this process has verified. Every probe returns the same few.

use std::collections::VecDeque;

use onesum_protocol::{PublicKey, ReplicaSet, Signed};
use onesum_quorum::LedgerMark;
use parking_lot::Mutex;

/// The most recently verified marks, at most one more than there are replicas.
#[derive(Default)]
pub(crate) struct SignatureCache(Mutex<VecDeque<Signed<LedgerMark>>>);

impl SignatureCache {
    /// Like [`Signed::verify`]. Only the signature's validity is cached, so `trusted_keys` may change.
    pub fn verify_mark<'a>(
        &self,
        held: &'a Signed<LedgerMark>,
        trusted_keys: &[PublicKey],
    ) -> Option<&'a LedgerMark> {
        let mut verified = self.0.lock();
        if !verified.contains(held) {
            held.verify(trusted_keys).ok()?;
            verified.truncate(ReplicaSet::FourOfSix.replica_count().into());
            verified.push_front(held.clone());
        }
        (trusted_keys.contains(&held.signer)).then_some(&held.statement)
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::{Digest, SigningKey};

    use super::*;

    #[test]
    fn a_cached_mark_needs_a_trusted_key_and_validates_no_other_mark() {
        let (cache, key) = (SignatureCache::default(), SigningKey::from_seed(&[1; 32]));
        let mark = LedgerMark {
            task_digest: Digest::default(),
            sequence: 1,
            content: vec![1],
        };
        let (mut signed, keys) = (Signed::sign(mark.clone(), &key), [key.public_key()]);
        for _ in 0..2 {
            assert_eq!(cache.verify_mark(&signed, &keys), Some(&mark));
            assert_eq!(cache.verify_mark(&signed, &[]), None);
        }
        signed.statement.sequence += 1;
        assert_eq!(cache.verify_mark(&signed, &keys), None);
        assert_eq!(cache.0.lock().len(), 1);
    }
}
