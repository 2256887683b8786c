//! The ids of a round's members, in memory that may be swapped.
//!
//! Ids are public, and they are all that grows with a round. Keeping them out of the locked heap
//! lets the rest of the process fit the default `RLIMIT_MEMLOCK`.

use memmap2::MmapMut;
use onesum_protocol::{DeviceId, Digest};

/// A marker byte and an id.
type Slot = [u8; 1 + size_of::<DeviceId>()];

const EMPTY_SLOT: Slot = [0; _];

/// A new mapping counts as locked until it is unlocked, so the table is mapped in small segments.
const SLOTS_PER_SEGMENT: usize = 4096;

/// A hash table of fixed capacity, with linear probing.
pub(crate) struct DeviceSet {
    hash_key: Digest,
    segments: Vec<MmapMut>,
    len: usize,
}

impl DeviceSet {
    /// The caller must not insert more than `capacity` ids, which fill at most 80% of the slots.
    pub fn new(capacity: usize, hash_key: Digest) -> Self {
        let segment_count = capacity * 5 / 4 / SLOTS_PER_SEGMENT + 1;
        Self {
            hash_key,
            segments: (0..segment_count).map(|_| map_segment()).collect(),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn contains(&self, id: &DeviceId) -> bool {
        self.find_vacant_slot(&encode_slot(id)).is_none()
    }

    pub fn insert(&mut self, id: DeviceId) {
        let slot = encode_slot(&id);
        if let Some((segment_index, slot_index)) = self.find_vacant_slot(&slot) {
            self.segments[segment_index].as_chunks_mut().0[slot_index] = slot;
            self.len += 1;
        }
    }

    /// Returns the segment and index at which `slot` belongs, or `None` if the table has it.
    fn find_vacant_slot(&self, slot: &Slot) -> Option<(usize, usize)> {
        let hash = blake3::keyed_hash(&self.hash_key.0, slot);
        let mut position = u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]) as usize;
        loop {
            let segment_index = position / SLOTS_PER_SEGMENT % self.segments.len();
            let slot_index = position % SLOTS_PER_SEGMENT;
            match self.segments[segment_index].as_chunks().0[slot_index] {
                EMPTY_SLOT => return Some((segment_index, slot_index)),
                occupant if occupant == *slot => return None,
                _ => position += 1,
            }
        }
    }
}

impl Clone for DeviceSet {
    fn clone(&self) -> Self {
        let copy_segment = |segment: &MmapMut| {
            let mut copy = map_segment();
            copy.copy_from_slice(segment);
            copy
        };
        Self {
            segments: self.segments.iter().map(copy_segment).collect(),
            ..*self
        }
    }
}

fn encode_slot(id: &DeviceId) -> Slot {
    let mut slot = [1; _];
    slot[1..].copy_from_slice(&id.0);
    slot
}

fn map_segment() -> MmapMut {
    let segment = MmapMut::map_anon(SLOTS_PER_SEGMENT * size_of::<Slot>())
        .expect("the ids of two rounds fit under the memory cap");
    segment.unlock().expect("the range is mapped");
    segment
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_set_contains_exactly_the_inserted_ids_and_a_clone_is_independent() {
        let to_id = |number: u128| DeviceId(number.to_le_bytes());
        for capacity in [1, 3_276, 20_000] {
            let mut set = DeviceSet::new(capacity as usize, Digest([7; 32]));
            let empty_clone = set.clone();
            for number in (0..capacity).chain(0..capacity) {
                set.insert(to_id(number));
            }
            let full_clone = set.clone();
            assert_eq!(full_clone.len(), capacity as usize);
            for number in 0..2 * capacity {
                assert_eq!(full_clone.contains(&to_id(number)), number < capacity);
                assert!(!empty_clone.contains(&to_id(number)));
            }
        }
    }
}
