//! Uploads, batches and outcomes for tests of the replicas.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_crypto::MaskedSum;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Digest, Entry, MemberList, Outcome, Release, Round, RoundNumber, SumBinding, UploadPrefix,
    Verdict,
};
use parking_lot::{Mutex, RwLock};

use crate::{BatchSource, RoundMembers, SharedMembers, SourceError, StoredBatch};

/// An aggregator's storage of batches and repairs, in memory.
#[derive(Default)]
pub struct MemoryBatches {
    rounds: Mutex<BTreeMap<RoundNumber, (SharedMembers, Vec<StoredBatch>)>>,
    /// The stored repairs, by id.
    pub repairs: Mutex<BTreeMap<Digest, Bytes>>,
}

impl MemoryBatches {
    /// Appends `batch` to the members of `round`.
    ///
    /// # Panics
    /// If one of its devices is a member already.
    pub fn push_batch(&self, round: RoundNumber, batch: StoredBatch) {
        let mut rounds = self.rounds.lock();
        let (members, batches) = rounds.entry(round).or_default();
        for entry in batch.list_entries() {
            (members.write().push(*entry)).expect("the devices are distinct");
        }
        batches.push(batch);
    }

    /// Returns the members of `round`, which grow with each batch.
    pub fn get_members(&self, round: RoundNumber) -> SharedMembers {
        Arc::clone(&self.rounds.lock().entry(round).or_default().0)
    }

    /// Returns the batches of `round`.
    pub fn list_batches(&self, round: RoundNumber) -> Vec<StoredBatch> {
        self.rounds.lock().entry(round).or_default().1.clone()
    }
}

#[async_trait]
impl BatchSource for MemoryBatches {
    async fn list_rounds(&self) -> Result<Vec<RoundMembers>, SourceError> {
        let to_members = |(&round, (members, _)): (_, &(SharedMembers, _))| RoundMembers {
            round,
            members: Arc::clone(members),
        };
        Ok(self.rounds.lock().iter().map(to_members).collect())
    }

    /// Its user adds each batch directly after the certification.
    async fn fence_batches(&self) -> Result<(), SourceError> {
        Ok(())
    }

    async fn load_batches(
        &self,
        round: RoundNumber,
        members: Range<u32>,
    ) -> Result<(u32, Vec<StoredBatch>), SourceError> {
        let (mut first_index, mut end, mut selected) = (0, 0, Vec::new());
        for batch in &self.rounds.lock().entry(round).or_default().1 {
            let start = end;
            end += batch.count_members();
            if end <= members.start {
                first_index = end;
            } else if start < members.end {
                selected.push(batch.clone());
            }
        }
        Ok((first_index, selected))
    }

    async fn load_repair(&self, _: RoundNumber, id: Digest) -> Result<Option<Bytes>, SourceError> {
        Ok(self.repairs.lock().get(&id).cloned())
    }

    async fn store_repair(
        &self,
        _: RoundNumber,
        id: Digest,
        repair: Bytes,
    ) -> Result<(), SourceError> {
        self.repairs.lock().insert(id, repair);
        Ok(())
    }
}

/// Prepares a valid upload of zeros for each of the fixture's `devices`, and drops its body.
pub fn build_prefixes(fixture: &Fixture, round: &Round, devices: Range<u64>) -> Vec<UploadPrefix> {
    let zeros = vec![0; round.task().layout().dimension()];
    (devices.map(|device_index| {
        fixture.parse_prefix(round, &fixture.prepare(round, device_index, &zeros))
    }))
    .collect()
}

/// Makes `devices` members that submit zeros, with certificates that the fixture's keys sign instead
/// of the replicas. Returns the sum of their bodies.
pub fn add_members(
    fixture: &Fixture,
    round: &Round,
    devices: Range<u64>,
    source: &MemoryBatches,
) -> MaskedSum {
    let (batches, masked_sum) = fixture.certify_cheap_batches(round, devices);
    (batches.into_iter()).for_each(|batch| source.push_batch(round.number(), batch.into()));
    masked_sum
}

/// Puts the entries of distinct devices into a list.
pub fn share_members(entries: &[Entry]) -> SharedMembers {
    let mut list = MemberList::default();
    for entry in entries {
        list.push(*entry).expect("the devices are distinct");
    }
    Arc::new(RwLock::new(list))
}

/// Builds the outcome that publishes `release`, with zero for the digests of its list and result.
pub fn build_outcome(release: &Release, previous_digest: Digest) -> Outcome {
    Outcome {
        version: onesum_protocol::Version::V3,
        descriptor: release.descriptor,
        previous_digest,
        members: release.members,
        list_digest: Digest::default(),
        model_digest: release.model_digest,
        verdict: Verdict::Published {
            binding: SumBinding::V3 {
                row_sums_digest: release.row_sums_digest,
                rows_digest: Digest::default(),
            },
            sum_digest: Digest::default(),
        },
    }
}
