//! `onesum activate`: makes a ledger the task's, and thereby excludes every other.
//!
//! One transaction raises the ledger's generation above that of every mark, and names the ledger in the
//! map. From then on the ledger passes the comparison, and any process on it completes the activation.

use std::collections::BTreeMap;

use onesum_protocol::{DeviceId, ModelDigest, RoundNumber};
use onesum_state::ledger::{
    CommandHistory, Head, Lineage, hash_revoked_devices, read_revoked_devices, set_uncounted_merge,
};
use onesum_state::recovery::{
    HeldMarks, LedgerMarks, LedgerSummary, MarkedMap, build_first_models,
};
use onesum_state::{LedgerMismatch, StateError};
use onesum_storage::{ClusterMap, CommitStatus, LedgerId, Transaction};

use crate::error::{AdminError, Result};
use crate::marked_settings::restore_marked_settings;
use crate::verified_ledger::{MAX_ATTEMPT_COUNT, fetch_marks};
use crate::{Admin, VerifiedLedger};

/// How [`Admin::activate`] deals with what the ledger has lost. By default it accepts no loss.
#[derive(Clone, Debug, Default)]
pub struct ActivationOptions {
    /// The ledger may lack acknowledged revoke commands.
    pub accepts_lost_revocations: bool,
    /// Devices that are revoked before any aggregator can use the ledger, in place of lost commands.
    pub revoked_devices: Vec<DeviceId>,
    /// The ledger's map may be older than the one that the replicas name.
    pub accepts_lost_map: bool,
}

impl Admin {
    /// Puts this ledger in the place of the ledger `replaced_id`, on which no aggregator may be running.
    /// Returns `false` if it is the task's already.
    pub async fn activate(
        &self,
        replaced_id: &LedgerId,
        options: ActivationOptions,
    ) -> Result<bool> {
        let (mut is_activated, mut is_other_ledger_idle) = (false, false);
        for _ in 0..MAX_ATTEMPT_COUNT {
            if self.finish_activation().await? {
                let ledger = self.verify_ledger().await?;
                ledger.revoke_devices(&options.revoked_devices).await?;
                return Ok(is_activated);
            }
            let marks = self.open_marks_with_genesis().await?;
            let mut held_marks = fetch_marks(&marks).await?;
            // The mismatch may be with the one replica that the quorum lacks.
            let states = (0..).zip(marks.quorum.probe_replicas().await);
            held_marks
                .extend(states.filter_map(|(index, state)| Some((index, state.ok()?.ledger_mark))));
            let (register, head) = (
                Register::open(&marks, &held_marks)?,
                marks.read_head().await?,
            );
            let actual = register.get_ledger_id(&head);
            if actual != *replaced_id {
                let expected = replaced_id.clone();
                return Err(AdminError::OtherReplacedLedger { expected, actual });
            }
            let (lineage, lost_count) = plan_lineage(&marks, &held_marks, &register, &head).await?;
            if lost_count > 0 && !options.accepts_lost_revocations {
                return Err(AdminError::RevocationsLost(lost_count));
            }
            let map = self.plan_map(&marks, &register, &head, &options).await?;
            if !std::mem::replace(&mut is_other_ledger_idle, true) {
                marks.require_idle_other_ledger(&head).await?;
                continue;
            }
            // The marks' models come first, since they do not count for a later generation.
            let models = register.list_lost_models(&head);
            if !models.is_empty() {
                let _read_back = marks
                    .ledger
                    .commit(build_first_models(&head, &models))
                    .await?;
                continue;
            }
            if lost_count > 0 || !options.revoked_devices.is_empty() {
                set_uncounted_merge(self.get_ledger(), true).await?;
                (self.write_revocations(&marks, &options.revoked_devices, true, &lineage.commands))
                    .await?;
            }
            // If every store is lost, only an active ledger can replace them. That change writes a body.
            if let Err(error) = self.get_stores().write_map(&map).await {
                tracing::warn!(%error, "no store has taken the cluster map");
            }
            let change = head.put_map(head.put_lineage(Transaction::new(), &lineage), &map);
            is_activated |= marks.ledger.commit(change).await? != CommitStatus::Conflict;
        }
        Err(StateError::LedgerContended.into())
    }

    /// Returns the revocations or the map that a recovered ledger lacks, by the mark of any replica that answers.
    /// [`Self::verify_ledger`] asks only a quorum, which after a recovery can omit the only replica with a mark.
    pub async fn find_loss_before_recovery(&self) -> Option<LedgerMismatch> {
        let find_mismatch = async {
            let marks = self.open_marks().await?;
            if marks.read_head().await?.links.count_recoveries() == 0 {
                return Ok(None);
            }
            let mut held_marks = fetch_marks(&marks).await?;
            let states = (0..).zip(marks.quorum.probe_replicas().await);
            held_marks
                .extend(states.filter_map(|(index, state)| Some((index, state.ok()?.ledger_mark))));
            Ok::<_, AdminError>(marks.find_mismatch(&held_marks).await?)
        };
        // The caller's verification reports any other failure.
        (find_mismatch.await.ok()?).filter(|mismatch| {
            matches!(
                mismatch,
                LedgerMismatch::LostRevocations(_) | LedgerMismatch::LostMap(_)
            )
        })
    }

    /// If the ledger is the task's, has the replicas record it as it is. Returns `false` if it needs an activation.
    pub(crate) async fn finish_activation(&self) -> Result<bool> {
        if self.find_loss_before_recovery().await.is_some() {
            return Ok(false);
        }
        let result = async { self.verify_ledger().await?.persist_restored_records().await };
        match result.await {
            Err(AdminError::State(StateError::LedgerMismatch(
                LedgerMismatch::OtherLedger(_)
                | LedgerMismatch::OtherEndpoints(_)
                | LedgerMismatch::LostRevocations(_)
                | LedgerMismatch::LostMap(_)
                | LedgerMismatch::OtherMap(_)
                | LedgerMismatch::OtherModel(_),
            ))) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns `map` for the ledger `ledger_id`. It keeps the endpoints only if they include this connection's.
    pub(crate) fn bind_map(&self, map: &ClusterMap, ledger_id: &LedgerId) -> ClusterMap {
        let (mut map, endpoints) = (map.clone(), self.get_endpoints());
        if map.ledger_id != *ledger_id
            || !endpoints
                .iter()
                .all(|url| map.ledger_endpoints.contains(url))
        {
            (map.ledger_id, map.ledger_endpoints) = (ledger_id.clone(), endpoints.to_vec());
        }
        map
    }

    /// Returns the task's map, with this ledger and a version above every known one.
    async fn plan_map(
        &self,
        marks: &LedgerMarks,
        register: &Register,
        head: &Head,
        options: &ActivationOptions,
    ) -> Result<ClusterMap> {
        let (own, ledger_id) = (&*head.map.value, self.read_ledger_id().await?);
        self.get_stores().apply_map(own)?;
        let mut map = own.clone();
        if let Some(lost) = register.find_lost_map(own) {
            if let Some(found) = self.find_marked_map(register, own, &[]).await {
                map = found;
            } else {
                let has_settings =
                    restore_marked_settings(marks, &register.summaries, &mut map).await?;
                // A format or a recovery has given this ledger a cluster of its own.
                let is_replaced = match lost.get_cluster_id() {
                    Some(id) if has_settings && own.ledger_id == ledger_id => {
                        id != own.cluster_id && self.has_stores_outside(own, id).await
                    }
                    _ => false,
                };
                if !(options.accepts_lost_map || is_replaced) {
                    return Err(AdminError::MapLost(lost.get_version()));
                }
            }
        }
        let versions = register
            .summaries
            .iter()
            .map(|marked| marked.map.get_version());
        map.version = versions
            .fold(own.version.max(map.version), u64::max)
            .saturating_add(1);
        Ok(self.bind_map(&map, &ledger_id))
    }

    /// Returns the map that `register` names and the ledger's map `own` lacks, from `candidates` or from the stores of `own`.
    pub(crate) async fn find_marked_map(
        &self,
        register: &Register,
        own: &ClusterMap,
        candidates: &[ClusterMap],
    ) -> Option<ClusterMap> {
        let &MarkedMap::Stored { digest, .. } = register.find_lost_map(own)? else {
            return None;
        };
        let found = match candidates.iter().find(|map| map.compute_digest() == digest) {
            Some(map) => map.clone(),
            None => self.get_stores().find_map(digest).await.ok()?,
        };
        Some(match register.is_before_recovery {
            // The recovery changed an older map, so it is applied to this one.
            true => ClusterMap {
                cluster_id: own.cluster_id,
                version: found.version.saturating_add(1),
                ledger_id: own.ledger_id.clone(),
                ledger_endpoints: own.ledger_endpoints.clone(),
                ..found
            },
            false => found,
        })
    }
}

impl VerifiedLedger<'_> {
    /// Fails with [`AdminError::Halted`], once the replicas hold the halt, if they lack a restored certificate.
    async fn persist_restored_records(&self) -> Result<()> {
        let head = self.read_head().await?;
        self.marks.persist_head(&head).await?;
        self.marks.record_earlier_watermarks(&head).await?;
        self.count_uncounted_merge().await?;
        let head = match self
            .admin
            .build_history(&self.marks)
            .resolve_pending_witness()
            .await
        {
            // No aggregator takes an upload before it has resolved the witness.
            Err(StateError::Blob(_)) => self.read_head().await?,
            head => head?,
        };
        if head.rollback.is_none() {
            return Ok(());
        }
        self.marks.persist_head(&head).await?;
        Err(AdminError::Halted)
    }
}

/// What the replicas that answered have recorded about the task's ledger.
#[derive(Default)]
pub(crate) struct Register {
    /// From the oldest to the latest.
    pub summaries: Vec<LedgerSummary>,
    /// Whether the only summary is of an earlier epoch, since this one has none yet.
    is_before_recovery: bool,
}

impl Register {
    pub fn open(marks: &LedgerMarks, held_marks: &HeldMarks) -> Result<Self> {
        let mut summaries = Vec::from_iter(marks.find_summary_before_recovery(held_marks));
        let is_before_recovery = !summaries.is_empty();
        for held in held_marks.values() {
            summaries.extend(marks.open_mark(held)?);
        }
        summaries.sort_by_key(|marked| (marked.lineage.generation, marked.map.get_version()));
        Ok(Self {
            summaries,
            is_before_recovery,
        })
    }

    /// Returns the ledger that an activation of the ledger of `head` replaces.
    pub fn get_ledger_id(&self, head: &Head) -> LedgerId {
        let latest = self.summaries.last().filter(|_| !self.is_before_recovery);
        latest
            .map_or(&head.map.value.ledger_id, |marked| &marked.ledger_id)
            .clone()
    }

    /// Returns the latest marked map, unless `own` is that or follows it.
    pub fn find_lost_map(&self, own: &ClusterMap) -> Option<&MarkedMap> {
        let marked = &self.summaries.last()?.map;
        let is_lost = match marked {
            MarkedMap::Unmigrated { .. } => marked.has_change_missing_from(own),
            MarkedMap::Stored {
                cluster_id,
                version,
                ..
            } => {
                let is_continued = self.is_before_recovery || *cluster_id == own.cluster_id;
                *marked != MarkedMap::new(own) && !(is_continued && own.version > *version)
            }
        };
        is_lost.then_some(marked)
    }

    /// Whether a ledger may take `map` from a backup. A map that is later than theirs is of a fork.
    pub fn permits_map(&self, map: &ClusterMap) -> bool {
        (self.summaries.last()).is_none_or(|marked| marked.map.get_version() > map.version)
    }

    /// Returns the models of this epoch's unfinished rounds that `head` lacks.
    pub fn list_lost_models(&self, head: &Head) -> BTreeMap<RoundNumber, ModelDigest> {
        let first_round = self.find_pending_round().max(head.open_round());
        let mut models = BTreeMap::new();
        for marked in self.list_current_summaries() {
            models.extend(marked.models.range(first_round..));
        }
        models.retain(|round, _| !head.models.contains_key(round));
        models
    }

    pub fn has_current_mark(&self) -> bool {
        self.list_current_summaries().next().is_some()
    }

    /// Returns a round before which each has an outcome.
    pub fn find_pending_round(&self) -> RoundNumber {
        let rounds = self
            .list_current_summaries()
            .map(|marked| marked.pending_round);
        rounds.fold(RoundNumber::FIRST, Ord::max)
    }

    fn list_current_summaries(&self) -> impl Iterator<Item = &LedgerSummary> {
        self.summaries.iter().filter(|_| !self.is_before_recovery)
    }
}

/// Returns the lineage that begins a generation above those of `head` and `register`, and the count of
/// acknowledged revoke commands that the ledger lacks.
async fn plan_lineage(
    marks: &LedgerMarks,
    held_marks: &HeldMarks,
    register: &Register,
    head: &Head,
) -> Result<(Lineage, u64)> {
    let (mut own, mut commands) = (head.get_lineage(), CommandHistory::default());
    for marked in register.list_current_summaries() {
        own.generation = own.generation.max(marked.lineage.generation);
        commands.merge(&marked.lineage.commands);
    }
    for earlier in marks.list_earlier_lineages(held_marks) {
        commands.merge(&earlier.commands);
    }
    let list_digest = hash_revoked_devices(&read_revoked_devices(&*marks.ledger).await?);
    if list_digest.is_some() && list_digest == commands.uncounted_digest {
        own.commands.uncounted_digest = list_digest;
    }
    let lost_count = own.commands.count_lost_commands(&commands);
    commands.merge(&own.commands);
    let generation = own.generation.saturating_add(1);
    Ok((
        Lineage {
            generation,
            commands,
        },
        lost_count,
    ))
}
