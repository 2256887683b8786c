//! Keeps a signed summary of the ledger at the replicas, where a restore of storage cannot reach.
//!
//! A replica holds one such *ledger mark*, and replaces it only by compare-and-swap. It is replaced
//! only by the summary of a ledger that includes it. Its quorums are those of the watermarks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_protocol::{Digest, Document, ModelDigest, PublicKey, RoundNumber, Signed, SigningKey};
use onesum_quorum::{LedgerMark, Quorum, QuorumError, ReplicaError, ReplicaState};
use onesum_storage::{
    ClusterMap, Ledger, LedgerId, MAX_TRANSACTION_OPERATIONS, StoreSet, Transaction,
};
use tokio::sync::OnceCell;

use super::marked_map::MarkedMap;
use super::signature_cache::SignatureCache;
use super::summary::{LedgerSummary, LostRecords, MAX_EARLIER_KEY_COUNT};
use super::watermark_signers::WatermarkSigners;
use crate::error::{LedgerMismatch, Result, StateError, StepError};
use crate::ledger::{Head, LedgerTrust, Lineage, build_halt, run_transaction};

/// Swaps in a row that may lose to other writers before an attempt fails.
const MAX_SWAP_COUNT: usize = 8;

/// A model takes a condition and a put, and their transaction has one more condition.
const MAX_MODELS_PER_TRANSACTION: usize = (MAX_TRANSACTION_OPERATIONS - 1) / 2;

/// What the replicas that answered hold, by replica index.
pub type HeldMarks = BTreeMap<u8, Option<Signed<LedgerMark>>>;

/// Reads and replaces the replicas' marks of the ledger, and compares the ledger with them.
pub struct LedgerMarks {
    /// The trust file, and the ledger's links.
    pub trust: LedgerTrust,
    receipt_key: SigningKey,
    /// The replicas that hold the marks.
    pub quorum: Quorum,
    /// The ledger that is compared.
    pub ledger: Arc<dyn Ledger>,
    /// See [`Dependencies::ledger_endpoints`](crate::Dependencies::ledger_endpoints).
    pub ledger_endpoints: Vec<String>,
    /// The stores, which hold the cluster maps that marks name.
    pub stores: StoreSet,
    ledger_id: OnceCell<LedgerId>,
    watermark_signers: WatermarkSigners,
    signatures: SignatureCache,
}

impl LedgerMarks {
    /// Returns a handle that signs marks with `receipt_key`. It makes no call.
    pub fn new(
        trust: LedgerTrust,
        receipt_key: SigningKey,
        quorum: Quorum,
        ledger: Arc<dyn Ledger>,
        ledger_endpoints: Vec<String>,
        stores: StoreSet,
    ) -> Self {
        Self {
            trust,
            receipt_key,
            quorum,
            ledger,
            ledger_endpoints,
            stores,
            ledger_id: OnceCell::new(),
            watermark_signers: WatermarkSigners::default(),
            signatures: SignatureCache::default(),
        }
    }

    /// Whether `head` includes all of `marks`. If not, it may only be older than they are.
    pub async fn is_included_in(&self, marks: &HeldMarks, head: &Head) -> Result<bool> {
        let lost = self.find_lost_records(&self.summarize(head).await?, head, marks);
        Ok(lost.is_ok_and(|lost| lost.is_empty()))
    }

    /// Returns the difference from `marks` that only an operator can resolve. It writes nothing.
    pub async fn find_mismatch(&self, marks: &HeldMarks) -> Result<Option<LedgerMismatch>> {
        let Some(head) = Head::read(&*self.ledger, &self.trust).await? else {
            return Ok((marks.values().any(Option::is_some)).then_some(LedgerMismatch::Unformatted));
        };
        Ok((self.find_lost_records(&self.summarize(&head).await?, &head, marks)).err())
    }

    /// Returns a head that includes `marks`, after writing the map, the halt, the retention boundary and
    /// the models that the ledger has lost. The stores then follow its map. Any other difference is a
    /// [`StateError::LedgerMismatch`].
    pub async fn reconcile_ledger(&self, marks: &HeldMarks) -> Result<Head> {
        let plan_step = |head: Arc<Head>| async move { self.plan_repair(&head, marks).await };
        let head = run_transaction(&*self.ledger, &self.trust, plan_step).await?;
        self.stores.apply_map(&head.map.value)?;
        Ok(Arc::unwrap_or_clone(head))
    }

    /// Builds the next write that gives `head` a record which `marks` show as lost.
    async fn plan_repair(&self, head: &Head, marks: &HeldMarks) -> Result<Option<Transaction>> {
        head.links.bind_quorum(&self.quorum)?;
        let lost = self.find_lost_records(&self.summarize(head).await?, head, marks)?;
        // The map comes first, since it says whether this process may use the ledger.
        Ok(
            if let Some(MarkedMap::Stored {
                version, digest, ..
            }) = lost.map
            {
                self.stores.apply_map(&head.map.value)?;
                let map = self.stores.find_map(digest).await.map_err(|error| {
                    tracing::debug!(version, %error, "cannot read the cluster map from the stores");
                    LedgerMismatch::LostMap(version)
                })?;
                tracing::warn!(
                    version,
                    "restoring the cluster map that the ledger has lost"
                );
                Some(head.put_map(Transaction::new(), &map))
            } else if let Some(retained_rounds) = lost.retained_rounds {
                let mut map = ClusterMap::clone(&head.map.value);
                self.stores.apply_map(&map)?;
                (map.version, map.task.retained_rounds) = (map.version + 1, retained_rounds);
                self.stores.write_map(&map).await?;
                tracing::warn!(
                    retained_rounds,
                    "restoring the retention that the migrated ledger had lost"
                );
                Some(head.put_map(Transaction::new(), &map))
            } else if let Some(witness) = &lost.halt {
                tracing::error!("restoring the halt that the ledger has lost");
                Some(build_halt(head, witness))
            } else if let Some(round) = lost.first_retained_round {
                tracing::warn!(%round, "restoring the first retained round, which the ledger has lost");
                Some(head.build_retention_raise(round))
            } else if !lost.models.is_empty() {
                let rounds: Vec<_> = lost.models.keys().map(|round| round.0).collect();
                tracing::warn!(
                    ?rounds,
                    "restoring the model assignments that the ledger has lost"
                );
                Some(build_first_models(head, &lost.models))
            } else {
                None
            },
        )
    }

    /// Returns once a quorum of replicas has held a mark that includes `head`, all in one log epoch.
    pub async fn persist_head(&self, head: &Head) -> Result<()> {
        let marks = self.fetch_marks().await?;
        // No replica is written for a ledger that another replica's mark excludes.
        let current = self
            .summarize(&self.reconcile_ledger(&marks).await?)
            .await?;
        let (marks, current, target) = (&marks, &current, &self.summarize(head).await?);
        for _ in 0..MAX_SWAP_COUNT {
            let ensure_mark = |index| async move {
                let state = self.quorum.fetch_replica_state(index).await;
                let state = state.map_err(describe_replica_error(index))?;
                let update =
                    self.update_replica(index, state.ledger_mark, marks, current.clone(), target);
                Ok(update.await?.unwrap_or(state.epoch))
            };
            let log_epochs = gather_quorum(&self.quorum, ensure_mark).await?;
            if BTreeSet::from_iter(log_epochs).len() == 1 {
                return Ok(());
            }
        }
        Err(StateError::MarkUnconfirmed)
    }

    /// Writes a mark to each replica in `marks` whose own does not include `head`.
    pub async fn repair_marks(&self, marks: &HeldMarks, head: &Head) -> Result<()> {
        head.links.bind_quorum(&self.quorum)?;
        let (mut target, mut result) = (self.summarize(head).await?, Ok(()));
        // The boundary moves with every round, and only the node that deletes results needs it marked.
        target.first_retained_round = head.get_recorded_retention().first_retained_round;
        for (&index, held) in marks {
            if !(self.open_mark(held)?).is_some_and(|marked| marked.includes(&target)) {
                let current = self.summarize(&self.reconcile_ledger(marks).await?).await?;
                match (self.update_replica(index, held.clone(), marks, current, &target)).await {
                    Err(error) if error.is_fatal() => return Err(error),
                    update => result = result.and(update.map(drop)),
                }
            }
        }
        result
    }

    /// Whether one of `marks` has [`LedgerSummary::is_contested`] set.
    pub fn has_contested_mark(&self, marks: &HeldMarks) -> bool {
        (marks.values())
            .any(|held| matches!(self.open_mark(held), Ok(Some(marked)) if marked.is_contested))
    }

    /// Returns the marks of a quorum of replicas.
    pub async fn fetch_marks(&self) -> Result<HeldMarks> {
        self.trust.bind_quorum(&self.quorum)?;
        let states = (self.quorum.fetch_replica_states(self.quorum.quorum_size())).await?;
        Ok(self.collect_marks(states.iter().map(|(index, state)| (*index, state))))
    }

    /// Also learns which keys sign the watermarks of `states`.
    pub fn collect_marks<'a>(
        &self,
        states: impl Iterator<Item = (u8, &'a ReplicaState)> + Clone,
    ) -> HeldMarks {
        self.watermark_signers.observe_states(states.clone());
        (states.map(|(index, state)| (index, state.ledger_mark.clone()))).collect()
    }

    /// Gives one replica, which last had `held`, a mark that includes `target`. Returns the log epoch
    /// of the last swap, if it needed any. `current` is a ledger that includes `marks`.
    async fn update_replica(
        &self,
        replica_index: u8,
        mut held: Option<Signed<LedgerMark>>,
        marks: &HeldMarks,
        mut current: LedgerSummary,
        target: &LedgerSummary,
    ) -> Result<Option<u64>> {
        let (mut marks, mut log_epoch) = (marks.clone(), None);
        for _ in 0..MAX_SWAP_COUNT {
            let is_compared = marks.get(&replica_index) == Some(&held);
            let marked = self.open_mark(&held)?;
            // Only a quorum that is read after this mark can show that it is a forgery.
            let needs_quorum = held.is_some()
                && marked.is_none()
                && !(is_compared && marks.len() >= self.quorum.quorum_size());
            if needs_quorum {
                marks.extend(self.fetch_marks().await?);
            }
            if needs_quorum || !is_compared {
                marks.insert(replica_index, held.clone());
                current = self
                    .summarize(&self.reconcile_ledger(&marks).await?)
                    .await?;
            }
            // A mark of an earlier receipt key is replaced, since the trust file may drop that key.
            let is_own = (held.iter()).any(|held| held.signer == self.receipt_key.public_key());
            let is_included = marked.is_some_and(|marked| marked.includes(target));
            if is_own && is_included {
                return Ok(log_epoch);
            }
            if !current.includes(target) {
                return Err(StateError::LedgerRewound);
            }
            let used_keys = self.list_used_keys(&marks);
            let new = self.sign_mark(current.clone(), used_keys, self.choose_sequence(&marks));
            let expected = held.map(|held| held.statement);
            let swap = (self.quorum).swap_ledger_mark(replica_index, expected, new.clone());
            let reply = swap.await.map_err(describe_replica_error(replica_index))?;
            (held, log_epoch) = (reply.held, Some(reply.epoch));
            if held.as_ref() == Some(&new) {
                return Ok(log_epoch);
            }
        }
        Err(StateError::MarkContended(replica_index))
    }

    /// Returns a sequence number above those of `marks`, so that an empty replica adopts the new mark.
    /// A mark that no aggregator signed does not count.
    fn choose_sequence(&self, marks: &HeldMarks) -> u64 {
        let keys = [self.list_used_keys(marks), self.list_known_keys()].concat();
        let authentic =
            (marks.values().flatten()).filter_map(|held| self.signatures.verify_mark(held, &keys));
        (authentic.map(|mark| mark.sequence).max().unwrap_or(0)).saturating_add(1)
    }

    /// Lists the receipt keys of the trust file and of the policy, which a restored ledger may lack.
    pub fn list_known_keys(&self) -> Vec<PublicKey> {
        let ledger_keys = self.trust.get().list_known_receipt_keys();
        [ledger_keys, self.quorum.list_receipt_keys()].concat()
    }

    /// Lists the keys that aggregators have used, by falling relevance. Each signs a mark before its first
    /// watermark. A key counts if an authentic mark names it, or the marks of more replicas than can be
    /// faulty do. No catch-up copies a forgery, so those are independent.
    pub fn list_used_keys(&self, marks: &HeldMarks) -> Vec<PublicKey> {
        let mut marks: Vec<_> = marks.values().flatten().collect();
        marks.sort_by_key(|held| Reverse(held.statement.sequence));
        let (mut used_keys, mut mark_counts) = (Vec::new(), BTreeMap::new());
        let known_keys = self.list_known_keys();
        for held in marks {
            let Ok(marked) = LedgerSummary::decode(&held.statement.content) else {
                continue;
            };
            let is_authentic = self.signatures.verify_mark(held, &known_keys).is_some();
            let keys = [vec![held.signer], marked.earlier_keys].concat();
            for key in BTreeSet::from_iter(&keys) {
                *mark_counts.entry(*key).or_insert(0) += 1;
            }
            for key in keys {
                let is_used = is_authentic || mark_counts[&key] >= self.quorum.peer_count();
                if is_used && !used_keys.contains(&key) {
                    used_keys.push(key);
                }
            }
        }
        self.watermark_signers.sort_keys(used_keys)
    }

    pub(crate) fn sign_mark(
        &self,
        mut summary: LedgerSummary,
        used_keys: Vec<PublicKey>,
        sequence: u64,
    ) -> Signed<LedgerMark> {
        summary.earlier_keys = (used_keys.into_iter())
            .filter(|key| *key != self.receipt_key.public_key())
            .take(MAX_EARLIER_KEY_COUNT)
            .collect();
        let mark = LedgerMark {
            task_digest: self.get_epoch_digest(),
            sequence,
            content: summary.to_bytes(),
        };
        Signed::sign(mark, &self.receipt_key)
    }

    /// Returns the statement of `held` if one of [`Self::list_known_keys`] signed it.
    fn verify_mark<'a>(&self, held: &'a Signed<LedgerMark>) -> Option<&'a LedgerMark> {
        self.signatures.verify_mark(held, &self.list_known_keys())
    }

    /// Returns the summary in `held`, if a receipt key of the trust file signed it for this epoch and task.
    pub fn open_mark(
        &self,
        held: &Option<Signed<LedgerMark>>,
    ) -> Result<Option<LedgerSummary>, LedgerMismatch> {
        (held.as_ref())
            .and_then(|held| self.verify_mark(held))
            .filter(|mark| mark.task_digest == self.get_epoch_digest())
            .map(|mark| LedgerSummary::decode(&mark.content))
            .filter(|decoded| {
                decoded
                    .iter()
                    .all(|marked| marked.is_of_task(self.trust.root()))
            })
            .transpose()
    }

    fn find_lost_records(
        &self,
        summary: &LedgerSummary,
        head: &Head,
        marks: &HeldMarks,
    ) -> Result<LostRecords, LedgerMismatch> {
        self.check_unknown_keys(summary, head, marks)?;
        let mut all_lost = LostRecords::default();
        for held in marks.values() {
            if let Some(marked) = self.open_mark(held)? {
                all_lost.merge(summary.find_lost_records(&marked, head.open_round())?);
                // An activation copies only the first task's models.
                if head.trust.task.definition().is_some() {
                    let models = marked.models.range(head.open_round()..);
                    all_lost
                        .models
                        .extend(models.filter(|(round, _)| !head.models.contains_key(round)));
                }
                if summary.lacks_migrated_change(&marked, head) {
                    return Err(LedgerMismatch::LostMap(marked.map.get_version()));
                }
                let lost_retention = marked.map.find_lost_retention(&head.map.value);
                all_lost.retained_rounds = all_lost.retained_rounds.max(lost_retention);
            }
        }
        if let Some(marked) = self.find_summary_before_recovery(marks) {
            all_lost.first_retained_round = summary.find_lost_boundary(&marked);
            let is_map_lost = match marked.map {
                // The recovery has raised the version, so the map that it changed was an older one.
                MarkedMap::Stored { version, .. } => version >= head.map.value.version,
                MarkedMap::Unmigrated { .. } => marked.map.has_change_missing_from(&head.map.value),
            };
            // Only an activation in this epoch raises the generation.
            if is_map_lost && summary.lineage.generation == 0 {
                return Err(LedgerMismatch::LostMap(marked.map.get_version()));
            }
        }
        if all_lost.map.is_none() {
            self.check_ledger_in_map(&summary.ledger_id, head)?;
        }
        let earlier_lineages = self.list_earlier_lineages(marks);
        match (earlier_lineages
            .iter()
            .map(|marked| (summary.lineage.commands).count_lost_commands(&marked.commands)))
        .max()
        {
            Some(lost_count @ 1..) => Err(LedgerMismatch::LostRevocations(lost_count)),
            _ => Ok(all_lost),
        }
    }

    /// Fails unless the map of `head` names `ledger_id` and each of this process's endpoints. A file copy
    /// of etcd has the id of the original, and other endpoints.
    pub(crate) fn check_ledger_in_map(
        &self,
        ledger_id: &LedgerId,
        head: &Head,
    ) -> Result<(), LedgerMismatch> {
        let map = &head.map.value;
        if map.ledger_id != *ledger_id {
            return Err(LedgerMismatch::OtherLedger(map.ledger_id.clone()));
        }
        if !(self.ledger_endpoints.iter()).all(|url| map.ledger_endpoints.contains(url)) {
            return Err(LedgerMismatch::OtherEndpoints(map.ledger_id.clone()));
        }
        Ok(())
    }

    /// Returns the latest authentic summary, unless this epoch has one.
    pub fn find_summary_before_recovery(&self, marks: &HeldMarks) -> Option<LedgerSummary> {
        let is_current = |mark: &LedgerMark| mark.task_digest == self.get_epoch_digest();
        let latest = (marks.values().flatten())
            .filter_map(|held| self.verify_mark(held))
            .max_by_key(|mark| (is_current(mark), mark.sequence))
            .filter(|mark| !is_current(mark))?;
        (LedgerSummary::decode(&latest.content).ok())
            .filter(|marked| marked.is_of_task(self.trust.root()))
    }

    /// Returns the lineage of each authentic mark of an earlier epoch.
    pub fn list_earlier_lineages(&self, marks: &HeldMarks) -> Vec<Lineage> {
        (marks.values().flatten())
            .filter(|held| held.statement.task_digest != self.get_epoch_digest())
            .filter_map(|held| self.verify_mark(held))
            .filter_map(|mark| LedgerSummary::decode(&mark.content).ok())
            .map(|marked| marked.lineage)
            .collect()
    }

    /// Fails if the ledger lacks what more replicas than can be faulty hold under unknown keys.
    fn check_unknown_keys(
        &self,
        summary: &LedgerSummary,
        head: &Head,
        marks: &HeldMarks,
    ) -> Result<(), LedgerMismatch> {
        let is_missing = |held: &&Signed<LedgerMark>| {
            let is_of_this_epoch = held.statement.task_digest == self.get_epoch_digest();
            let is_included = |marked: LedgerSummary| match is_of_this_epoch {
                true => {
                    summary.has_records_of(&marked, head.open_round())
                        && !summary.lacks_migrated_change(&marked, head)
                }
                false => {
                    (summary.lineage.commands).count_lost_commands(&marked.lineage.commands) == 0
                }
            };
            !self.list_known_keys().contains(&held.signer)
                && !LedgerSummary::decode(&held.statement.content).is_ok_and(is_included)
                && held.verify(&[held.signer]).is_ok()
        };
        let missing = marks.values().flatten().filter(is_missing);
        let mut keys: Vec<_> = missing.map(|held| held.signer).collect();
        keys.sort();
        // If all keys but the faulty replicas' are equal, this is not an exception.
        (keys.get(self.quorum.peer_count() - 1))
            .map_or(Ok(()), |&key| Err(LedgerMismatch::UnknownKey(key)))
    }

    /// Returns what this epoch's marks name. Every comparison and write follows the read of a head.
    fn get_epoch_digest(&self) -> Digest {
        (self.trust.get_links()).map_or_else(Digest::default, |links| links.epoch_digest)
    }

    pub(crate) async fn summarize(&self, head: &Head) -> Result<LedgerSummary> {
        let ledger_id = self.ledger_id.get_or_try_init(|| self.ledger.read_id());
        Ok(LedgerSummary::new(ledger_id.await?.clone(), head))
    }

    /// Reads the head from the ledger, and fails if there is none.
    pub async fn read_head(&self) -> Result<Head> {
        Head::read_required(&*self.ledger, &self.trust).await
    }
}

/// Fails if `mark`, which is the first task's, shows that `onesum activate` has replaced the ledger of `head`.
pub fn check_generation(
    head: &Head,
    quorum: &Quorum,
    mark: &Signed<LedgerMark>,
) -> Result<(), LedgerMismatch> {
    let keys = [
        head.trust.list_known_receipt_keys(),
        quorum.list_receipt_keys(),
    ]
    .concat();
    let marked = (mark.verify(&keys).ok())
        .filter(|mark| mark.task_digest == head.links.epoch_digest)
        .map(|mark| LedgerSummary::decode(&mark.content));
    match marked.transpose()? {
        Some(marked) if marked.lineage.generation > head.get_lineage().generation => {
            Err(LedgerMismatch::OtherLedger(marked.ledger_id))
        }
        _ => Ok(()),
    }
}

/// Builds the transaction that writes as many of `models` as fit in one.
pub fn build_first_models(head: &Head, models: &BTreeMap<RoundNumber, ModelDigest>) -> Transaction {
    let put_model = |transaction, (&round, &model)| Head::put_model(transaction, round, model);
    (models.iter().take(MAX_MODELS_PER_TRANSACTION)).fold(head.require_open_round(), put_model)
}

/// Runs `call_replica` for every replica, and returns the first results of a quorum.
async fn gather_quorum<T, F: Future<Output = Result<T>>>(
    quorum: &Quorum,
    call_replica: impl Fn(u8) -> F,
) -> Result<Vec<T>> {
    let mut calls: FuturesUnordered<_> = (0..quorum.replica_count() as u8)
        .map(call_replica)
        .collect();
    let (mut values, mut last_error) = (Vec::new(), None);
    while let Some(result) = calls.next().await {
        match result {
            Ok(value) => values.push(value),
            Err(error) if error.is_fatal() => return Err(error),
            Err(error) => last_error = Some(error),
        }
        if values.len() >= quorum.quorum_size() {
            return Ok(values);
        }
    }
    Err(last_error.expect("a call failed, since fewer than a quorum succeeded"))
}

pub(crate) fn describe_replica_error(replica_index: u8) -> impl Fn(ReplicaError) -> QuorumError {
    move |error| QuorumError::NoQuorum {
        failures: vec![(replica_index, error)],
    }
}
