//! The running sums over one round's members. Entries themselves are not kept.
//!
//! An accumulator is a function of the member list alone, so it is never stored: after a restart,
//! an aggregator sends the entries again.

use std::collections::BTreeSet;

use onesum_crypto::Commitment;
use onesum_crypto::v1::{Blinding, KeySum};
use onesum_protocol::{
    Entry, Hashable, MemberSet, MerkleFrontier, Release, Round, RoundSecretKey, hash_blinding_sum,
};

use crate::device_set::DeviceSet;
use crate::message::{MAX_APPEND_COUNT, Refusal, Reply};

#[derive(Clone)]
pub(crate) struct Accumulator {
    round: Round,
    round_key: RoundSecretKey,
    device_ids: DeviceSet,
    frontier: MerkleFrontier,
    key_sum: KeySum,
    blinding_sum: Blinding,
    commitment_sum: Commitment,
}

impl Accumulator {
    pub fn new(round: Round, round_key: RoundSecretKey) -> Self {
        let max_clients = round.task().parameters().max_clients;
        Self {
            device_ids: DeviceSet::new(max_clients as usize, round.descriptor_digest()),
            round,
            round_key,
            frontier: MerkleFrontier::default(),
            key_sum: KeySum::default(),
            blinding_sum: Blinding::default(),
            commitment_sum: Commitment::default(),
        }
    }

    pub fn to_set(&self) -> MemberSet {
        MemberSet {
            count: self.device_ids.len() as u32,
            root: self.frontier.compute_root(),
        }
    }

    /// Adds all of `entries`, or none of them.
    pub fn append_entries(&mut self, entries: &[Entry]) -> Result<(), Refusal> {
        self.check_new_devices(entries)?;
        let refuse_entry = |index: usize, reason: String| Refusal::InvalidEntry {
            index: index as u32,
            reason,
        };
        let valid_entries = (self.round.validate_entries(entries))
            .map_err(|invalid| refuse_entry(invalid.index, invalid.source.to_string()))?;
        // Allocated once, because growing would leave copies of the secrets in freed memory.
        let mut member_secrets = Vec::with_capacity(entries.len());
        for (index, entry) in entries.iter().enumerate() {
            let secrets = (self.round_key)
                .decapsulate(&self.round, entry.device_id(), &entry.encapsulation)
                .map_err(|error| refuse_entry(index, error.to_string()))?;
            member_secrets.push(secrets);
        }
        for (valid_entry, secrets) in valid_entries.iter().zip(&member_secrets) {
            self.device_ids.insert(valid_entry.entry().device_id());
            self.frontier.push(valid_entry.entry().digest());
            self.key_sum.add_seed(&secrets.mask_seed);
            self.blinding_sum += &secrets.blinding;
            self.commitment_sum += valid_entry.commitment();
        }
        Ok(())
    }

    /// The release of the current members.
    pub fn to_release(&self) -> Release {
        Release {
            descriptor: *self.round.descriptor(),
            members: self.to_set(),
            commitment_sum: self.commitment_sum.to_bytes(),
            blinding_digest: hash_blinding_sum(&self.blinding_sum.to_bytes()),
        }
    }

    /// The only way in which member secrets leave the enclave.
    pub fn export_key(&self) -> Reply {
        Reply::Key {
            key_sum: self.key_sum.to_bytes().to_vec(),
            blinding_sum: self.blinding_sum.to_bytes(),
        }
    }

    fn check_new_devices(&self, entries: &[Entry]) -> Result<(), Refusal> {
        if entries.len() > MAX_APPEND_COUNT {
            return Err(Refusal::Malformed(format!(
                "the request has {} entries; the limit is {MAX_APPEND_COUNT}",
                entries.len()
            )));
        }
        let count = (self.device_ids.len() + entries.len()) as u32;
        let max_clients = self.round.task().parameters().max_clients;
        if count > max_clients {
            return Err(Refusal::MemberCountOutOfRange { count, max_clients });
        }
        let mut new_ids = BTreeSet::new();
        (entries.iter().map(Entry::device_id))
            .find(|id| self.device_ids.contains(id) || !new_ids.insert(*id))
            .map_or(Ok(()), |id| Err(Refusal::DuplicateDevice(id)))
    }
}
