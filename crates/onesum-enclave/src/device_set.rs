//! The ids of a round's members, which are all that grows with a round.
//!
//! It keeps a 64-bit keyed hash of each id, so it finds every repeated device. Two of 500,000 distinct
//! ids collide with probability 2^-27. Each process has its own key, so only it then refuses the set.

use std::mem;

use onesum_protocol::{DeviceId, DeviceSet, Digest};

const EMPTY_SLOT: u64 = 0;

const MIN_SLOT_COUNT: usize = 1024;

/// A hash table with linear probing, which grows by half once 90% of its slots are used.
#[derive(Clone)]
pub(crate) struct DeviceTable {
    hash_key: Digest,
    slots: Vec<u64>,
    id_count: usize,
    max_slot_count: usize,
}

impl DeviceTable {
    /// The caller must not insert more than `capacity` ids.
    pub fn new(capacity: usize, hash_key: Digest) -> Self {
        Self {
            hash_key,
            slots: vec![EMPTY_SLOT; MIN_SLOT_COUNT],
            id_count: 0,
            max_slot_count: count_slots(capacity),
        }
    }

    /// Bounds the memory of a table that has `id_count` of at most `capacity` ids, in bytes.
    pub fn get_memory_size(id_count: usize, capacity: usize) -> usize {
        let slot_count = (count_slots(id_count) * 3 / 2).min(count_slots(capacity));
        slot_count.max(MIN_SLOT_COUNT) * size_of::<u64>()
    }

    fn hash_id(&self, device_id: &DeviceId) -> u64 {
        let digest = blake3::keyed_hash(&self.hash_key.0, &device_id.0);
        u64::from_le_bytes(digest.as_bytes().as_chunks().0[0]).max(EMPTY_SLOT + 1)
    }
}

impl DeviceSet for DeviceTable {
    fn contains(&self, device_id: &DeviceId) -> bool {
        self.slots[find_slot(&self.slots, self.hash_id(device_id))] != EMPTY_SLOT
    }

    fn insert(&mut self, device_id: DeviceId) {
        self.id_count += 1;
        if count_slots(self.id_count) > self.slots.len() {
            let slot_count = (self.slots.len() * 3 / 2).min(self.max_slot_count);
            let old_slots = mem::replace(&mut self.slots, vec![EMPTY_SLOT; slot_count]);
            for hash in old_slots.into_iter().filter(|hash| *hash != EMPTY_SLOT) {
                store_hash(&mut self.slots, hash);
            }
        }
        let hash = self.hash_id(&device_id);
        store_hash(&mut self.slots, hash);
    }
}

fn count_slots(id_count: usize) -> usize {
    id_count * 10 / 9 + 1
}

/// Returns the index of `hash`, or that of the empty slot where it belongs.
fn find_slot(slots: &[u64], hash: u64) -> usize {
    let start = (hash % slots.len() as u64) as usize;
    ((start..slots.len()).chain(0..start))
        .find(|&index| [hash, EMPTY_SLOT].contains(&slots[index]))
        .expect("a tenth of the slots is empty")
}

fn store_hash(slots: &mut [u64], hash: u64) {
    slots[find_slot(slots, hash)] = hash;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_table_contains_exactly_the_inserted_ids() {
        let to_id = |number: u128| DeviceId(number.to_le_bytes());
        for capacity in [1, 3_276, 20_000] {
            let mut table = DeviceTable::new(capacity as usize, Digest([7; 32]));
            for number in 0..capacity {
                table.insert(to_id(number));
                let max_size = DeviceTable::get_memory_size(table.id_count, capacity as usize);
                assert!(size_of_val(&table.slots[..]) <= max_size);
            }
            for number in 0..2 * capacity {
                assert_eq!(table.contains(&to_id(number)), number < capacity);
            }
        }
    }
}
