//! The ids of a round's members, which are all that grows with a round.
//!
//! A tree of 500,000 ids would take twice the memory, and fill the locked heap with public data.

use onesum_protocol::{DeviceId, DeviceSet, Digest};

/// A marker byte and an id.
type Slot = [u8; 1 + size_of::<DeviceId>()];

const EMPTY_SLOT: Slot = [0; _];

/// A hash table of fixed capacity, with linear probing.
#[derive(Clone)]
pub(crate) struct DeviceTable {
    hash_key: Digest,
    slots: Vec<Slot>,
}

impl DeviceTable {
    /// The caller must not insert more than `capacity` ids, which fill at most 90% of the slots.
    pub fn new(capacity: usize, hash_key: Digest) -> Self {
        let slots = vec![EMPTY_SLOT; capacity * 10 / 9 + 1];
        Self { hash_key, slots }
    }

    /// Returns the index at which `slot` belongs, or `None` if the table has it.
    fn find_vacant_slot(&self, slot: &Slot) -> Option<usize> {
        let hash = blake3::keyed_hash(&self.hash_key.0, slot);
        let start =
            u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]) as usize % self.slots.len();
        ((start..self.slots.len()).chain(0..start))
            .find(|&index| [*slot, EMPTY_SLOT].contains(&self.slots[index]))
            .filter(|&index| self.slots[index] == EMPTY_SLOT)
    }
}

impl DeviceSet for DeviceTable {
    fn contains(&self, device_id: &DeviceId) -> bool {
        self.find_vacant_slot(&encode_slot(device_id)).is_none()
    }

    fn insert(&mut self, device_id: DeviceId) {
        let slot = encode_slot(&device_id);
        if let Some(index) = self.find_vacant_slot(&slot) {
            self.slots[index] = slot;
        }
    }
}

fn encode_slot(device_id: &DeviceId) -> Slot {
    let mut slot = [1; _];
    slot[1..].copy_from_slice(&device_id.0);
    slot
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
