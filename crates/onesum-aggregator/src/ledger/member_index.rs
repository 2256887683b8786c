//! A round's members without their entries, which is all that receipts and watermarks need.

use std::collections::HashMap;

use onesum_protocol::{DeviceId, Digest, MemberSet, MerkleTree};

#[derive(Default)]
pub(crate) struct MemberIndex {
    indexes: HashMap<DeviceId, u32>,
    tree: MerkleTree,
}

impl MemberIndex {
    /// Returns `false`, and changes nothing, if the device is a member.
    pub(super) fn push(&mut self, device_id: DeviceId, entry_digest: Digest) -> bool {
        let index = self.count();
        let is_new = *self.indexes.entry(device_id).or_insert(index) == index;
        if is_new {
            self.tree.push(entry_digest);
        }
        is_new
    }

    pub fn count(&self) -> u32 {
        self.tree.leaves().len() as u32
    }

    pub fn find_index(&self, device_id: DeviceId) -> Option<u32> {
        self.indexes.get(&device_id).copied()
    }

    pub fn find_entry_digest(&self, device_id: DeviceId) -> Option<Digest> {
        Some(self.tree.leaves()[self.find_index(device_id)? as usize])
    }

    pub fn to_set(&self) -> MemberSet {
        self.to_prefix_set(self.count()).unwrap_or_default()
    }

    pub fn to_prefix_set(&self, count: u32) -> Option<MemberSet> {
        (self.tree.compute_prefix_root(count as usize)).map(|root| MemberSet { count, root })
    }
}
