//! A round's members, in the order of its certified batches. No device appears twice.

use std::collections::{HashMap, hash_map};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{decode_or_convert, encode, read_field};
use crate::merkle::compute_path_root;
use crate::{
    DecodeError, DeviceId, Digest, Document, Entry, Hashable, MerkleFrontier, MerkleTree, legacy,
};

/// The short name of a member list, which votes sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct MemberSet {
    /// The number of members.
    pub count: u32,
    /// The Merkle root of their entry digests.
    pub root: Digest,
}

impl MemberSet {
    /// Names the list of `entries`.
    pub fn from_entries<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut frontier = MerkleFrontier::default();
        entries
            .into_iter()
            .for_each(|entry| frontier.push(entry.digest()));
        frontier.to_set()
    }
}

/// An append-only list of entries, indexed by device. Entries are not validated here.
#[derive(Clone, Debug, Default)]
pub struct MemberList {
    entries: Vec<Entry>,
    indexes: HashMap<DeviceId, u32>,
    tree: MerkleTree,
    /// Whether it is the list of a round of version 1 or 2, which has another encoding.
    is_legacy: bool,
}

impl Document for MemberList {
    const NAME: &'static str = "member list";
    const MAGIC: [u8; 4] = *b"1SML";
    const VERSION: u8 = 2;

    fn to_bytes(&self) -> Vec<u8> {
        let version = if self.is_legacy { 1 } else { Self::VERSION };
        encode(&(Self::MAGIC, version, self))
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_or_convert(bytes, |LegacyList(list)| list)
    }
}

impl MemberList {
    /// Appends an entry, unless its device is already a member.
    pub fn push(&mut self, entry: Entry) -> Result<(), DuplicateDevice> {
        let index = self.count();
        let hash_map::Entry::Vacant(slot) = self.indexes.entry(entry.device_id()) else {
            return Err(DuplicateDevice(entry.device_id()));
        };
        slot.insert(index);
        self.is_legacy |= entry.is_legacy();
        self.tree.push(entry.digest());
        self.entries.push(entry);
        Ok(())
    }

    /// The number of members.
    pub fn count(&self) -> u32 {
        self.entries.len() as u32
    }

    /// The entries, in order.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Finds the index of a device's entry.
    pub fn find_index(&self, device_id: DeviceId) -> Option<u32> {
        self.indexes.get(&device_id).copied()
    }

    /// Finds a device's entry.
    pub fn find_entry(&self, device_id: DeviceId) -> Option<&Entry> {
        self.indexes
            .get(&device_id)
            .map(|&index| &self.entries[index as usize])
    }

    /// Names the whole list.
    pub fn to_set(&self) -> MemberSet {
        self.to_prefix_set(self.count())
            .expect("a list is a prefix of itself")
    }

    /// Names the first `count` members, if the list has that many.
    pub fn to_prefix_set(&self, count: u32) -> Option<MemberSet> {
        self.tree
            .compute_prefix_root(count as usize)
            .map(|root| MemberSet { count, root })
    }

    /// Proves that a device is a member, if it is one.
    pub fn prove_inclusion(&self, device_id: DeviceId) -> Option<InclusionProof> {
        let &index = self.indexes.get(&device_id)?;
        Some(InclusionProof {
            index,
            entry: self.entries[index as usize],
            path: self.tree.build_path(index as usize),
        })
    }
}

impl BorshSerialize for MemberList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.entries.serialize(writer)
    }
}

impl BorshDeserialize for MemberList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_list(reader, |entry: Entry| entry)
    }
}

struct LegacyList(MemberList);

impl BorshDeserialize for LegacyList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let list = read_list(reader, |legacy::Entry(entry)| entry)?;
        Ok(Self(MemberList {
            is_legacy: true,
            ..list
        }))
    }
}

fn read_list<T: BorshDeserialize>(
    reader: &mut impl io::Read,
    convert: impl Fn(T) -> Entry,
) -> io::Result<MemberList> {
    let mut list = MemberList::default();
    for _ in 0..read_field::<u32>(reader)? {
        list.push(convert(read_field(reader)?))
            .map_err(io::Error::other)?;
    }
    Ok(list)
}

/// A device occurred twice in a member list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("device {0} is listed twice")]
pub struct DuplicateDevice(pub DeviceId);

/// One member's entry with its Merkle path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InclusionProof {
    /// The entry's index in the member list.
    pub index: u32,
    /// The entry.
    pub entry: Entry,
    /// Sibling digests from the leaf to the root.
    pub path: Vec<Digest>,
}

impl Document for InclusionProof {
    const NAME: &'static str = "inclusion proof";
    const MAGIC: [u8; 4] = *b"1SIP";
    const VERSION: u8 = 2;

    fn to_bytes(&self) -> Vec<u8> {
        encode(&(Self::MAGIC, self.entry.get_document_version(), self))
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_or_convert(bytes, |(index, legacy::Entry(entry), path)| Self {
            index,
            entry,
            path,
        })
    }
}

impl InclusionProof {
    /// Whether the proof shows its entry to be in `members`.
    pub fn is_valid_for(&self, members: MemberSet) -> bool {
        compute_path_root(
            self.entry.digest(),
            self.index as usize,
            members.count as usize,
            &self.path,
        ) == Some(members.root)
    }
}
