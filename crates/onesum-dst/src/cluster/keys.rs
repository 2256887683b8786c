//! The private keys that rotations and new replicas add to those of the fixture.

use std::sync::Arc;

use onesum_enclave::Secret;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{PublicKey, Roster, SigningKey};
use onesum_quorum::testing::TestReplica;
use parking_lot::Mutex;

/// Every voting, platform and owner key that has existed.
pub struct Keyring(Mutex<Vec<SigningKey>>);

/// A replica that no roster has yet.
#[derive(Clone)]
pub struct NewReplica {
    pub instance: Arc<TestReplica>,
    index: usize,
    voting_key: PublicKey,
    platform_key: PublicKey,
}

impl Keyring {
    pub fn new(fixture: &Fixture) -> Self {
        let keys = [
            &fixture.voting_keys[..],
            &fixture.platform_keys,
            &fixture.owner_keys,
        ];
        Self(keys.concat().into())
    }

    pub fn generate_key(&self) -> SigningKey {
        let key = SigningKey::from_seed(&rand::random());
        self.0.lock().push(key.clone());
        key
    }

    /// Starts an empty replica for `index`, in the deployment of `peer`.
    pub fn start_replica(&self, peer: &TestReplica, index: usize) -> NewReplica {
        let (root_secret, platform_key) = (Secret::from_bytes(rand::random()), self.generate_key());
        let voting_key = root_secret.derive_voting_key();
        self.0.lock().push(voting_key.clone());
        NewReplica {
            index,
            voting_key: voting_key.public_key(),
            platform_key: platform_key.public_key(),
            instance: peer.start_new_replica(index as u8, root_secret, platform_key),
        }
    }

    pub fn find_key(&self, public_key: PublicKey) -> SigningKey {
        let keys = self.0.lock();
        let key = keys.iter().find(|key| key.public_key() == public_key);
        key.expect("the keyring has generated each key").clone()
    }

    /// Returns `fixture` with the private keys and the measurements of `roster`.
    pub fn derive_fixture(&self, fixture: &Fixture, roster: &Roster) -> Fixture {
        let find_keys = |keys: &[PublicKey]| keys.iter().map(|&key| self.find_key(key)).collect();
        let mut derived = Fixture {
            voting_keys: find_keys(&roster.authorities.voting_keys),
            platform_keys: find_keys(&roster.platform_keys),
            owner_keys: roster.authorities.owner_keys.map(|key| self.find_key(key)),
            ..fixture.clone()
        };
        derived.trust.measurements.clone_from(&roster.measurements);
        derived
    }
}

impl NewReplica {
    /// Gives the replica its index in `roster`, which has at least every lower index.
    pub fn enter_roster(&self, roster: &mut Roster) {
        for (keys, key) in [
            (&mut roster.authorities.voting_keys, self.voting_key),
            (&mut roster.platform_keys, self.platform_key),
        ] {
            keys.resize(keys.len().max(self.index + 1), key);
            keys[self.index] = key;
        }
    }
}
