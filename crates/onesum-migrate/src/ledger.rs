//! What `onesum migrate` reads from and writes to the ledger of a stopped deployment.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_admin::Admin;
use onesum_protocol::{
    Digest, Document, MIN_MEMBER_COUNT, MemberSet, ModelDigest, RoundNumber, Trust, v1,
};
use onesum_state::blobs::parse_round;
use onesum_state::error::{AggregatorError, Result};
use onesum_state::ledger::{Clock, Head, build_epoch_start, load_epochs, migrate_decisions};
use onesum_storage::{BlobStore, CommitStatus};

/// The blob directory in which release 0.1.0 kept its watermarks.
const WATERMARKS: &str = "watermarks";

/// The progress of a ledger that any release wrote.
#[derive(Clone, Debug)]
pub struct LedgerSnapshot {
    /// Whether the ledger names the task of protocol version 1, which no aggregator of this release runs.
    pub is_version_1: bool,
    /// Whether this release can use the ledger, and no earlier one.
    pub is_migrated: bool,
    /// The first round without an outcome.
    pub pending_round: RoundNumber,
    /// The round that takes uploads.
    pub open_round: RoundNumber,
    /// The members of `open_round`.
    pub member_count: u32,
    head: Head,
}

impl LedgerSnapshot {
    /// Whether the trainer assigns models, if the rounds show it. One device could make a round of
    /// release 0.2.0 have no model, so only a full cohort shows that there are none.
    pub fn infer_has_models(&self) -> Option<bool> {
        let last_round = (self.head.last_certificate())
            .map(|last| (last.statement.model_digest, last.statement.members.count));
        let open_round = (self.head.get_model(self.open_round), self.member_count);
        let mut rounds = last_round.into_iter().chain([open_round]);
        let assigned_models = self.head.models.values().map(|model| model.value.0);
        let mut models = assigned_models.chain(rounds.clone().map(|(model, _)| model));
        if models.any(|model| model != ModelDigest::default()) {
            return Some(true);
        }
        (rounds.any(|(_, member_count)| member_count >= MIN_MEMBER_COUNT)).then_some(false)
    }

    /// Returns the last round that has a model and has not closed.
    pub fn find_last_assigned_round(&self) -> Option<RoundNumber> {
        let mut models = self.head.models.range(self.open_round..);
        (models.rfind(|(_, model)| model.value.0 != ModelDigest::NONE)).map(|(&round, _)| round)
    }

    /// Whether an aggregator wrote the round's clock between `earlier` and this snapshot.
    pub fn has_clock_changed(&self, earlier: &Self) -> bool {
        self.head.clock.version != earlier.head.clock.version
    }
}

/// How far a deployment of release 0.1.0 has run, according to its stores. That release stored a
/// watermark before each receipt, and an empty one for the next round before each outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredProgress {
    /// The latest round that has opened.
    pub open_round: RoundNumber,
    /// Whether that round may have receipts.
    pub has_receipts: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct WatermarkV1(RoundNumber, MemberSet);

impl Document for WatermarkV1 {
    const NAME: &'static str = "watermark";
    const MAGIC: [u8; 4] = *b"1SWM";
}

impl StoredProgress {
    /// Lists the watermarks of a majority of the stores.
    pub async fn read_from_stores(blobs: &BlobStore) -> Result<Self> {
        let names = blobs.list(WATERMARKS).await?;
        let open_round = (names.iter().filter_map(parse_round).max()).unwrap_or(RoundNumber::FIRST);
        let empty_digest =
            Digest::hash_bytes(&WatermarkV1(open_round, MemberSet::default()).to_bytes());
        let has_receipts = (names.iter())
            .any(|name| parse_round(name) == Some(open_round) && name.digest != empty_digest.0);
        Ok(Self {
            open_round,
            has_receipts,
        })
    }
}

/// Reads the ledger of the task of `trust` or of its version 1 predecessor. Returns `None` if it is empty.
pub async fn read_snapshot(admin: &Admin, trust: &Trust) -> Result<Option<LedgerSnapshot>> {
    let parameters = trust.task.parameters();
    let old_task = v1::build_task(parameters).expect("the parameters are those of a task");
    let ledger = &*admin.ledger;
    let (head, is_version_1) = match Head::read_any_release(ledger, &old_task).await {
        Err(AggregatorError::WrongTask { .. }) => {
            let trust = load_epochs(ledger, trust).await?;
            (Head::read_any_release(ledger, &trust.task).await?, false)
        }
        head => (head?, true),
    };
    let Some(head) = head else {
        return Ok(None);
    };
    let members = (admin.read_members(head.open_round(), parameters.max_clients)).await?;
    let member_count = members.read().count();
    Ok(Some(LedgerSnapshot {
        is_version_1,
        is_migrated: head.is_migrated,
        pending_round: head.pending_round(),
        open_round: head.open_round(),
        member_count,
        head,
    }))
}

/// Gives the ledger of `snapshot` to this release; every earlier one refuses it from then on. A
/// version 1 ledger moves to the task of `trust`, whose first round lasts `round_duration`.
///
/// Returns the connection for that task, or `None` if an aggregator has run since `snapshot`.
pub async fn migrate_ledger(
    admin: &Admin,
    snapshot: &LedgerSnapshot,
    trust: &Trust,
    round_duration: Duration,
) -> Result<Option<Admin>> {
    let head = &snapshot.head;
    let Some(lineage) = migrate_decisions(&*admin.ledger, head).await? else {
        return Ok(None);
    };
    let change = match snapshot.is_version_1 {
        true => build_epoch_start(Some(head), &trust.task, Clock::start(round_duration)),
        false => head.build_migration(),
    };
    let change = head.put_lineage(change, &lineage);
    let status = admin
        .ledger
        .commit(snapshot.head.require_same_clock(change))
        .await?;
    Ok((status != CommitStatus::Conflict)
        .then(|| Admin::new(Arc::clone(&admin.ledger), trust.clone())))
}
