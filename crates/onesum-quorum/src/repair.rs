//! Gives a member the seeds of stored batches whose envelopes it cannot open.
//!
//! Invariant: forwarded envelopes are stored only after their recipient has checked them, and are fed
//! only after they are stored. So every stored repair is usable, and a replica that has summed a
//! member can forward its seeds again, also after the senders have lost their disks.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use onesum_protocol::{
    BatchView, Digest, Envelope, MemberView, ModelDigest, PublicKey, RoundNumber,
};

use crate::forwarding::Recipient;
use crate::{BatchSource, Quorum, ReplicaError, StoredBatch};

/// Bounds the concurrent reads or writes of repairs for one request.
const MAX_CONCURRENT_TRANSFERS: usize = 16;

/// The forwarded envelopes of one batch for one process.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Repair {
    /// The recipient's, which determines its round key.
    pub ballot_key: PublicKey,
    /// By the member's index in the batch.
    pub envelopes: BTreeMap<u8, Envelope>,
}

/// Consecutive batches of one round, as one member sees them.
pub(crate) struct ReplicaBatches {
    replica_index: u8,
    ballot_key: PublicKey,
    round: RoundNumber,
    batches: Vec<(Arc<StoredBatch>, BatchView)>,
}

impl ReplicaBatches {
    pub fn to_views(&self) -> Vec<BatchView> {
        self.batches.iter().map(|(_, view)| view.clone()).collect()
    }

    /// `indexes` count the members through all batches.
    fn select_members(&self, indexes: &[usize]) -> Vec<MemberView> {
        let members = Vec::from_iter(self.batches.iter().flat_map(|(_, view)| &view.members));
        indexes
            .iter()
            .map(|&index| members[index].clone())
            .collect()
    }

    /// Returns the index of the batch of the member at `index`, and that member's index in it.
    fn locate_member(&self, mut index: usize) -> (usize, usize) {
        for (batch_index, (_, view)) in self.batches.iter().enumerate() {
            match index.checked_sub(view.members.len()) {
                Some(remainder) => index = remainder,
                None => return (batch_index, index),
            }
        }
        unreachable!("index is below the member count")
    }

    /// Lists the batches that hold the members at `indexes`, which ascend.
    fn locate_batches(&self, indexes: &[usize]) -> Vec<usize> {
        let mut batch_indexes =
            Vec::from_iter(indexes.iter().map(|&index| self.locate_member(index).0));
        batch_indexes.dedup();
        batch_indexes
    }

    fn apply_repair(&mut self, batch_index: usize, repair: &Repair) {
        if repair.ballot_key == self.ballot_key {
            for (index, member) in (0..).zip(&mut self.batches[batch_index].1.members) {
                if let Some(envelope) = repair.envelopes.get(&index) {
                    member.envelope = envelope.clone();
                }
            }
        }
    }

    fn compute_repair_id(&self, batch_index: usize) -> Digest {
        let statement = &self.batches[batch_index].1.certificate.statement;
        Digest::hash_in_context("onesum v3 repair id", &(statement, self.ballot_key))
    }

    /// Applies any stored repairs of the members at `indexes`. Returns whether there was one.
    async fn load_repairs(
        &mut self,
        indexes: &[usize],
        source: &dyn BatchSource,
    ) -> Result<bool, ReplicaError> {
        let (round, batch_indexes) = (self.round, self.locate_batches(indexes));
        let ids = Vec::from_iter(
            batch_indexes
                .iter()
                .map(|&index| self.compute_repair_id(index)),
        );
        let loads = stream::iter(ids).map(|id| source.load_repair(round, id));
        let values: Vec<_> = loads
            .buffered(MAX_CONCURRENT_TRANSFERS)
            .try_collect()
            .await?;
        let mut has_repair = false;
        for (batch_index, bytes) in batch_indexes.into_iter().zip(values) {
            // A damaged value either does not decode or does not open, and is then replaced.
            if let Some(repair) = bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()) {
                self.apply_repair(batch_index, &repair);
                has_repair = true;
            }
        }
        Ok(has_repair)
    }

    /// Stores every forwarded envelope of the batches that hold the members at `indexes`.
    async fn store_repairs(
        &self,
        indexes: &[usize],
        source: &dyn BatchSource,
    ) -> Result<(), ReplicaError> {
        let encode_repair = |batch_index: usize| {
            let members = (0..).zip(&self.batches[batch_index].1.members);
            let repair = Repair {
                ballot_key: self.ballot_key,
                envelopes: (members.map(|(index, member)| (index, member.envelope.clone())))
                    .filter(|(_, envelope)| matches!(envelope, Envelope::Forwarded(_)))
                    .collect(),
            };
            let bytes = borsh::to_vec(&repair).expect("writing to a vector does not fail");
            (self.compute_repair_id(batch_index), bytes)
        };
        let values = Vec::from_iter(self.locate_batches(indexes).into_iter().map(encode_repair));
        let round = self.round;
        let stores =
            stream::iter(values).map(|(id, bytes)| source.store_repair(round, id, bytes.into()));
        Ok(stores
            .buffer_unordered(MAX_CONCURRENT_TRANSFERS)
            .try_collect()
            .await?)
    }

    fn get_model_digest(&self) -> ModelDigest {
        self.batches[0].1.certificate.statement.model_digest
    }
}

impl Quorum {
    /// Returns `batches` with the replica's own envelopes, or with those that it had as a signer.
    pub(crate) async fn view_batches(
        &self,
        replica_index: u8,
        round: RoundNumber,
        batches: &[Arc<StoredBatch>],
    ) -> Result<ReplicaBatches, ReplicaError> {
        let state = self.load_state_for(replica_index).await?;
        let ballot_key = state.state().ballot_keys.get(usize::from(replica_index));
        let view_batch =
            |batch: &Arc<StoredBatch>| (Arc::clone(batch), batch.certified.to_view(replica_index));
        let mut views = ReplicaBatches {
            replica_index,
            ballot_key: ballot_key
                .copied()
                .flatten()
                .ok_or(ReplicaError::NotMember)?,
            round,
            batches: batches.iter().map(view_batch).collect(),
        };
        for (batch_index, batch) in batches.iter().enumerate() {
            (batch.repairs.iter()).for_each(|repair| views.apply_repair(batch_index, repair));
        }
        Ok(views)
    }

    /// Replaces each envelope in `views` that their replica cannot open with stored, forwarded ones.
    pub(crate) async fn repair_batches(
        &self,
        views: &mut ReplicaBatches,
        source: &dyn BatchSource,
    ) -> Result<(), ReplicaError> {
        let recipient = Recipient {
            replica_index: views.replica_index,
            round: views.round,
            model_digest: views.get_model_digest(),
        };
        let member_count = views
            .batches
            .iter()
            .map(|(_, view)| view.members.len())
            .sum();
        let mut indexes = Vec::from_iter(0..member_count);
        let find_unusable = |members, indexes: Vec<usize>| async move {
            let unusable = self.check_seeds(recipient, members).await?;
            Ok::<_, ReplicaError>(Vec::from_iter(
                unusable.into_iter().map(|index| indexes[index]),
            ))
        };
        indexes = find_unusable(views.select_members(&indexes), indexes).await?;
        if views.load_repairs(&indexes, source).await? {
            indexes = find_unusable(views.select_members(&indexes), indexes).await?;
        }
        if indexes.is_empty() {
            return Ok(());
        }

        let round_key = &self.fetch_round_key(recipient).await?;
        // A join has made the views those of another process, whose repairs have other ids.
        if round_key.ballot_key() != views.ballot_key {
            return Err(ReplicaError::Replaced);
        }
        let batches = &Vec::from_iter(views.batches.iter().map(|(batch, _)| Arc::clone(batch)));
        let member_indexes = &indexes;
        let forward_seeds = |sender_index| async move {
            let mut own = self
                .view_batches(sender_index, recipient.round, batches)
                .await?;
            let members = own.select_members(member_indexes);
            let envelopes = self
                .forward_seeds(sender_index, recipient, round_key, members)
                .await?;
            if envelopes.contains(&None) && own.load_repairs(member_indexes, source).await? {
                let members = own.select_members(member_indexes);
                return self
                    .forward_seeds(sender_index, recipient, round_key, members)
                    .await;
            }
            Ok(envelopes)
        };
        let members = views.select_members(&indexes);
        let envelopes = self
            .collect_envelopes(recipient, &members, None, forward_seeds)
            .await?;
        for (&index, envelope) in indexes.iter().zip(envelopes) {
            let (batch_index, member_index) = views.locate_member(index);
            views.batches[batch_index].1.members[member_index].envelope =
                envelope.ok_or(ReplicaError::SeedsUnavailable)?;
        }
        views.store_repairs(&indexes, source).await
    }
}
