//! Entries, outcomes and epochs for tests of the enclave, which never sees an update or a sum.

use std::ops::Range;
use std::sync::Arc;

use onesum_crypto::{Commitment, Header};
use onesum_protocol::testing::{Fixture, derive_seed, prepare_dropout};
use onesum_protocol::{
    Digest, Encapsulation, Entry, Epoch, MemberList, Outcome, Release, Round, RoundChallenge,
    RoundNumber, RoundSecretKey, SignedEpoch, SumBinding, ValidationQuery, Verdict,
};
use parking_lot::RwLock;

use crate::SharedMembers;

/// Builds a valid entry for each of the fixture's `devices`, without a body.
pub fn build_entries(fixture: &Fixture, round: &Round, devices: Range<u64>) -> Vec<Entry> {
    let commitment = Commitment::default().to_bytes();
    let build_entry = |device_index| {
        let device = fixture.derive_device(device_index);
        let ephemeral_key = RoundSecretKey::derive(&derive_seed("encapsulation", device_index));
        let encapsulation = Encapsulation(ephemeral_key.public_key());
        Entry::sign(round, &device, encapsulation, commitment, Digest::default())
    };
    devices.map(build_entry).collect()
}

/// Builds a query with a valid tag for one of the fixture's devices, without preparing its body.
pub fn build_query(
    fixture: &Fixture,
    round: &Round,
    challenge: &RoundChallenge,
    device_index: u64,
) -> ValidationQuery {
    let (device, randomness) = (
        fixture.derive_device(device_index),
        derive_seed("randomness", device_index),
    );
    let (entry, header) =
        prepare_dropout(round, &device, &randomness).expect("the round's key is strong");
    let entry = round.validate_entry(&entry).expect("the entry is valid");
    challenge.build_query(&entry, &Header::from_bytes(&header))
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
pub fn build_outcome(release: &Release, previous_digest: Digest) -> Outcome {
    let binding = SumBinding::V2 {
        key_digest: release.key_digest,
        masked_sum_digest: release.masked_sum_digest,
    };
    Outcome {
        version: release.version,
        descriptor: release.descriptor,
        previous_digest,
        members: release.members,
        list_digest: Digest::default(),
        model_digest: release.model_digest,
        verdict: Verdict::Published {
            commitment_sum: release.commitment_sum,
            binding,
            sum_digest: Digest::default(),
        },
    }
}

/// Like [`Fixture::recover`] without an outcome, for an epoch without replica `absent_index`.
pub fn recover_without(fixture: &Fixture, first_round: RoundNumber, absent_index: u8) -> Fixture {
    let mut recovered = fixture.recover(None, first_round);
    let mut chain = recovered.trust.task.to_chain();
    let last = chain.0.last_mut().expect("a recovery adds an epoch");
    let epoch = Epoch {
        absent_replica: Some(absent_index),
        ..last.epoch.clone()
    };
    *last = SignedEpoch::sign(epoch, [&fixture.owner_keys[0], &fixture.owner_keys[1]]);
    recovered.trust = (fixture.trust.with_epochs(&chain)).expect("the owners signed the chain");
    recovered
}
