//! The ledger's chain of links and its pending link, and a process's verified copy of them.
//!
//! An *epoch* lasts from one recovery to the next. It begins when its request becomes the pending link.
//! A process stays in the first epoch that it reads, and follows that epoch's genesis and roster changes.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    DecodeError, Digest, Document, EpochChain, Hashable, LinkKind, LinkProposal, SignedLink, Task,
    Trust,
};
use onesum_quorum::{LinkRequest, Quorum, RecoveryBase};
use onesum_storage::{Record, Version};
use parking_lot::Mutex;

use super::versioned::Versioned;
use crate::error::{Result, StateError};
use crate::format::decode_with_optional_field;
use crate::task_record::TaskRecord;

/// The value of `head/links`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LinkRecord {
    /// The verified links, or an earlier release's epochs.
    pub chain: EpochChain,
    /// The request that the chain lacks. A recovery's has no link that `chain` has at the same index, since
    /// two copies of a long chain do not fit one transaction.
    pending: Option<LinkRequest>,
    /// The indexes of those links, in the request's state and in its extension.
    omitted_indexes: Option<[Vec<u32>; 2]>,
}

impl LinkRecord {
    /// Combines the verified `chain` with the request that it lacks.
    pub fn new(chain: EpochChain, mut pending: Option<LinkRequest>) -> Self {
        let mut indexes = 0..;
        let omitted_indexes = get_base_links(&mut pending).map(|lists| {
            lists.map(|links| {
                let mut omitted_indexes = Vec::new();
                for (link, index) in std::mem::take(links).into_iter().zip(&mut indexes) {
                    match chain.links().get(index as usize) == Some(&link) {
                        true => omitted_indexes.push(index),
                        false => links.push(link),
                    }
                }
                omitted_indexes
            })
        });
        Self {
            chain,
            pending,
            omitted_indexes,
        }
    }

    /// Whether a genesis, a recovery or a roster change is unfinished.
    pub fn has_pending_link(&self) -> bool {
        self.pending.is_some()
    }

    /// Returns the arguments of [`Self::new`], or `None` if an omitted index is invalid.
    fn into_parts(mut self) -> Option<(EpochChain, Option<LinkRequest>)> {
        let lists = get_base_links(&mut self.pending).into_iter().flatten();
        let mut first_index = 0;
        for (links, omitted_indexes) in lists.zip(self.omitted_indexes.iter().flatten()) {
            if omitted_indexes.len() > self.chain.links().len() {
                return None;
            }
            for &index in omitted_indexes {
                let offset = (index as usize).checked_sub(first_index)?;
                let link = self.chain.links().get(index as usize)?;
                (offset <= links.len()).then(|| links.insert(offset, link.clone()))?;
            }
            first_index += links.len();
        }
        Some((self.chain, self.pending))
    }
}

/// Returns the links that a pending recovery continues: those of its state, and those after them.
fn get_base_links(pending: &mut Option<LinkRequest>) -> Option<[&mut Vec<SignedLink>; 2]> {
    match pending.as_mut()? {
        LinkRequest::Recovery {
            base:
                RecoveryBase::State {
                    certified,
                    extension,
                    ..
                },
            ..
        } => Some([&mut certified.links, &mut extension.links]),
        _ => None,
    }
}

impl Document for LinkRecord {
    const NAME: &'static str = "link record";
    const MAGIC: [u8; 4] = *b"1SLL";
    const VERSION: u8 = 3;

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_with_optional_field(bytes)
    }
}

/// One verified version of the ledger's links.
#[derive(Debug)]
pub struct Links {
    /// The trust file, with the ledger's chain.
    pub trust: Arc<Trust>,
    /// The owner-signed request that the chain lacks. Only the replicas verify it.
    pub pending: Option<LinkRequest>,
    /// Identifies the epoch. A pending request that begins one already counts.
    pub epoch_digest: Digest,
    pub(super) version: Version,
}

impl Links {
    /// Whether the pending request begins an epoch, so that the replicas may still be in the previous one.
    pub fn awaits_recovery(&self) -> bool {
        (self.pending.iter()).any(|request| begins_epoch(&request.to_proposal()))
    }

    /// Returns the `recovery_count` of the ledger's epoch. A pending request already counts.
    pub fn count_recoveries(&self) -> u32 {
        (self.pending.as_ref()).map_or(self.trust.task.recovery_count(), |request| {
            request.to_proposal().recovery_count
        })
    }

    /// Whether the chain of `task` has a genesis, and ends in a later epoch than the ledger's.
    pub fn precedes_epoch_of(&self, task: &Task) -> bool {
        !task.links().is_empty()
            && task.chain_rank() > self.trust.task.chain_rank()
            && task.to_chain().epoch_rank() > self.trust.task.to_chain().epoch_rank()
            && task.recovery_count() >= self.count_recoveries()
            && compute_epoch_digest(task, None) != self.epoch_digest
    }

    /// Whether the chain has the genesis or recovery of the ledger's epoch. Until then, nothing that a
    /// replica holds is evidence about this ledger, and nothing may be written to one.
    pub fn has_epoch_link(&self) -> bool {
        self.trust.task.link_digest().is_some() && !self.awaits_recovery()
    }

    /// Makes `quorum` count only the replicas of this chain. Fails unless [`Self::has_epoch_link`].
    pub fn bind_quorum(&self, quorum: &Quorum) -> Result<()> {
        if !self.has_epoch_link() {
            return Err(StateError::LinkPending);
        }
        quorum.bind_trust(&self.trust);
        Ok(())
    }
}

/// A trust file, and the latest links that this process has read from the ledger. Clones share them.
#[derive(Clone)]
pub struct LedgerTrust(Arc<Shared>);

struct Shared {
    file_trust: Arc<Trust>,
    epoch_digest: OnceLock<Digest>,
    /// The record is kept so that each head need not verify the chain again.
    latest: Mutex<Option<(Record, Arc<Links>)>>,
    /// Kept so that each head need not validate the specs again.
    versioned: Mutex<Option<VersionedTrust>>,
}

/// The result of [`LedgerTrust::attach_versions`], with its arguments.
struct VersionedTrust {
    links: Arc<Links>,
    record: Record,
    trust: Arc<Trust>,
}

impl LedgerTrust {
    /// Returns a value that the first read of a head binds to that head's epoch.
    pub fn new(file_trust: Trust) -> Self {
        Self(Arc::new(Shared {
            file_trust: Arc::new(file_trust),
            epoch_digest: OnceLock::new(),
            latest: Mutex::default(),
            versioned: Mutex::default(),
        }))
    }

    /// Returns the trust with the latest chain, or the file's until a head has been read.
    pub fn get(&self) -> Arc<Trust> {
        Arc::clone((self.get_links().as_ref()).map_or(&self.0.file_trust, |links| &links.trust))
    }

    /// Returns the latest links, once a head has been read.
    pub fn get_links(&self) -> Option<Arc<Links>> {
        (self.0.latest.lock().as_ref()).map(|(_, links)| Arc::clone(links))
    }

    /// The trust file, for the keys that no link changes.
    pub fn file(&self) -> &Trust {
        &self.0.file_trust
    }

    /// The task without any link, for its id, its parameters and its layout.
    pub fn root(&self) -> &Task {
        self.0.file_trust.task.root()
    }

    /// Like [`Links::bind_quorum`], with the latest links. It also fails until a head has been read.
    pub fn bind_quorum(&self, quorum: &Quorum) -> Result<Arc<Links>> {
        let links = self.get_links().ok_or(StateError::LinkPending)?;
        links.bind_quorum(quorum).map(|()| links)
    }

    /// Verifies a value of `head/links`. Fails with [`StateError::EpochChanged`] if it is of another epoch
    /// than the first that this has decoded.
    pub(super) fn decode_links(&self, record: &Record) -> Result<Arc<Links>> {
        let mut latest = self.0.latest.lock();
        if let Some((held, links)) = &*latest
            && (held.version, &held.value) == (record.version, &record.value)
        {
            return Ok(Arc::clone(links));
        }
        let parts = Versioned::<LinkRecord>::decode(record)?.value.into_parts();
        let (chain, pending) = parts.ok_or_else(|| StateError::CorruptRecord {
            key: record.key.clone(),
            reason: "omitted_indexes does not match the chain".into(),
        })?;
        let trust = self.0.file_trust.with_epochs(&chain)?;
        let epoch_digest = compute_epoch_digest(&trust.task, pending.as_ref());
        if *self.0.epoch_digest.get_or_init(|| epoch_digest) != epoch_digest {
            return Err(StateError::EpochChanged);
        }
        let links = Arc::new(Links {
            trust: Arc::new(trust),
            pending,
            epoch_digest,
            version: record.version,
        });
        // Concurrent reads may finish in any order.
        if (latest.as_ref()).is_none_or(|(held, _)| held.version <= record.version) {
            *latest = Some((record.clone(), Arc::clone(&links)));
        }
        Ok(links)
    }

    /// Returns the trust of `links` with the versions in `record`, the task's record under `catalogue/`. If that
    /// is absent or unusable, the trust keeps the versions that this value was created with.
    pub(super) fn attach_versions(
        &self,
        links: &Arc<Links>,
        record: Option<&Record>,
    ) -> Arc<Trust> {
        let Some(record) = record else {
            return Arc::clone(&links.trust);
        };
        let mut versioned = self.0.versioned.lock();
        versioned.take_if(|held| !Arc::ptr_eq(&held.links, links) || held.record != *record);
        let held = versioned.get_or_insert_with(|| {
            let derive_trust =
                |record: TaskRecord| match record.versions == links.trust.task.versions() {
                    true => Ok(Arc::clone(&links.trust)),
                    false => record.derive_trust(&links.trust).map(Arc::new),
                };
            let derived = (Versioned::decode(record).and_then(|record| derive_trust(record.value)))
                .inspect_err(|error| tracing::error!(%error, "skipping a task's record"));
            VersionedTrust {
                links: Arc::clone(links),
                record: record.clone(),
                trust: derived.unwrap_or_else(|_| Arc::clone(&links.trust)),
            }
        });
        Arc::clone(&held.trust)
    }
}

/// Whether `proposal` is a recovery, or repeats a genesis that has failed.
pub fn begins_epoch(proposal: &LinkProposal) -> bool {
    proposal.recovery_count > 0 && proposal.kind != LinkKind::RosterChange
}

/// Identifies the epoch of `task`, or the one that `pending` begins.
///
/// It is the digest of a proposal, since the ledger enters an epoch before the replicas sign the link.
/// A first genesis continues the epoch of an earlier release, so that its ledger marks still count.
pub fn compute_epoch_digest(task: &Task, pending: Option<&LinkRequest>) -> Digest {
    let pending = pending.map(LinkRequest::to_proposal);
    let proposals = task.links().iter().map(|signed| &signed.link.proposal);
    match proposals.chain(&pending).rfind(|one| begins_epoch(one)) {
        Some(proposal) => proposal.digest(),
        None => (task.to_chain().legacy_epochs().last())
            .map_or(task.deployment_id(), |signed| signed.epoch.digest()),
    }
}

/// Returns a number that grows with each epoch. A genesis restarts the `recovery_count`, but not this.
pub fn compute_epoch_ordinal(task: &Task) -> u64 {
    let chain = task.to_chain();
    let legacy_count =
        (chain.legacy_epochs().last()).map_or(0, |signed| signed.epoch.recovery_count);
    legacy_count.saturating_add(task.recovery_count().into())
}
