//! The ids of a round's members, which are all that grows with a round.
//!
//! It keeps a 64-bit keyed hash of each id, so it finds every repeated device. Two of 500,000 distinct
//! ids collide with probability 2^-27. Each process has its own key, so only it then refuses the set.

use onesum_protocol::{DeviceId, DeviceSet, Digest};

const EMPTY_SLOT: u64 = 0;

/// A hash table of fixed capacity, with linear probing.
#[derive(Clone)]
pub(crate) struct DeviceTable {
    hash_key: Digest,
    slots: Vec<u64>,
}

impl DeviceTable {
    /// The caller must not insert more than `capacity` ids, which fill at most 90% of the slots.
    pub fn new(capacity: usize, hash_key: Digest) -> Self {
        let slots = vec![EMPTY_SLOT; capacity * 10 / 9 + 1];
        Self { hash_key, slots }
    }

    /// Returns the index at which `device_id` belongs and its hash, or `None` if the table has it.
    fn find_vacant_slot(&self, device_id: &DeviceId) -> Option<(usize, u64)> {
        let digest = blake3::keyed_hash(&self.hash_key.0, &device_id.0);
        let hash = u64::from_le_bytes(digest.as_bytes().as_chunks().0[0]).max(EMPTY_SLOT + 1);
        let start = (hash % self.slots.len() as u64) as usize;
        let mut indexes = (start..self.slots.len()).chain(0..start);
        let index = indexes.find(|&index| [hash, EMPTY_SLOT].contains(&self.slots[index]))?;
        (self.slots[index] == EMPTY_SLOT).then_some((index, hash))
    }
}

impl DeviceSet for DeviceTable {
    fn contains(&self, device_id: &DeviceId) -> bool {
        self.find_vacant_slot(device_id).is_none()
    }

    fn insert(&mut self, device_id: DeviceId) {
        if let Some((index, hash)) = self.find_vacant_slot(&device_id) {
            self.slots[index] = hash;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_table_contains_exactly_the_inserted_ids() {
        let to_id = |number: u128| DeviceId(number.to_le_bytes());
        for capacity in [1, 3_276, 20_000] {
            let mut table = DeviceTable::new(capacity as usize, Digest([7; 32]));
            for number in (0..capacity).chain(0..capacity) {
                table.insert(to_id(number));
            }
            for number in 0..2 * capacity {
                assert_eq!(table.contains(&to_id(number)), number < capacity);
            }
        }
    }
}
