//! Entries and outcomes for tests of the enclave, which never sees an update or a sum.

use std::ops::Range;
use std::sync::Arc;

use onesum_crypto::Commitment;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, Entry, MemberList, MemberSecrets, Outcome, Release, Round, Verdict};
use parking_lot::RwLock;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::{ReleasedKey, SharedMembers};

/// Builds a valid entry for each of the fixture's `devices`, without masking or committing.
pub fn build_entries(fixture: &Fixture, round: &Round, devices: Range<u64>) -> Vec<Entry> {
    let commitment = Commitment::default().to_bytes();
    let build_entry = |device_index| {
        let device = fixture.derive_device(device_index);
        let mut rng = StdRng::seed_from_u64(device_index);
        let (encapsulation, _) = MemberSecrets::encapsulate(round, device.id(), &mut rng)
            .expect("the round's key is strong");
        Entry::sign(round, &device, encapsulation, commitment, Digest::default())
    };
    devices.map(build_entry).collect()
}

/// Puts the entries of distinct devices into a list.
pub fn share_members(entries: &[Entry]) -> SharedMembers {
    let mut list = MemberList::default();
    for entry in entries {
        list.push(*entry).expect("the devices are distinct");
    }
    Arc::new(RwLock::new(list))
}

/// Builds the outcome that publishes `release`, with zero for the digests of its list and sum.
pub fn build_outcome(release: &Release, key: &ReleasedKey, previous_digest: Digest) -> Outcome {
    Outcome {
        descriptor: release.descriptor,
        previous_digest,
        members: release.members,
        list_digest: Digest::default(),
        verdict: Verdict::Published {
            commitment_sum: release.commitment_sum,
            blinding_sum: key.blinding_sum.to_bytes(),
            sum_digest: Digest::default(),
        },
    }
}
