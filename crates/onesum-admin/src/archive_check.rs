//! Compares the archive with what it must hold: the files of every certified round, and every schema.
//!
//! The stores' listings cannot show a blob that all of them lack. The replicas' state and the records can.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, Digest, Document, Outcome, RoundNumber, Task, VerifiedOutcome,
    compute_commitment_expiry,
};
use onesum_state::blobs::{
    OUTCOMES, build_commitment_directory, list_archive_directories, list_result_names, parse_round,
};
use onesum_state::catalogue::{list_missing_schemas, read_records};
use onesum_state::ledger::{Head, build_task_prefix};
use onesum_storage::{BlobError, BlobStore, Transaction};

use crate::error::{AdminError, Result};
use crate::{Admin, VerifiedLedger};

/// Each task has its own.
const ACCEPTED_LOSSES_KEY: &str = "archive/accepted-losses";

/// What a command does if the archive lacks a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostResults {
    /// It fails.
    Refuse,
    /// It goes on.
    Accept,
}

/// What the archive lacks of one task.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MissingFiles {
    /// The finished rounds that lack their certificate or a retained file.
    pub rounds: Vec<Range<RoundNumber>>,
    /// The schemas of any task, each with that task's name. Only the first task has them.
    pub schemas: BTreeMap<Digest, String>,
}

impl Document for MissingFiles {
    const NAME: &'static str = "record of accepted losses";
    const MAGIC: [u8; 4] = *b"1SAL";
}

/// A head, and what the replicas have certified of its task. Only an aggregator gives a ledger the outcomes
/// that it lacks, so the head may be far behind.
pub(crate) struct CertifiedHead {
    pub head: Head,
    /// The first round without an outcome.
    pub pending_round: RoundNumber,
    /// The latest certificates of the head and of the replicas, which may have yet to reach the stores.
    pub certificates: Vec<Certificate<Outcome>>,
}

impl Admin {
    /// Removes the files that are present again from each task's accepted losses, so that another loss is reported.
    pub(crate) async fn prune_accepted_losses(&self) -> Result<()> {
        let ledger = self.get_ledger();
        let task_ids = read_records(ledger).await?.into_keys();
        for prefix in task_ids.map(build_task_prefix).chain([String::new()]) {
            if ledger.get(&(prefix + ACCEPTED_LOSSES_KEY)).await?.is_some() {
                let ledger = self.verify_ledger().await?;
                return (ledger.list_missing_files(LostResults::Refuse).await).map(drop);
            }
        }
        Ok(())
    }
}

impl VerifiedLedger<'_> {
    pub(crate) async fn fetch_certified_head(&self) -> Result<CertifiedHead> {
        let state =
            (self.marks.quorum.fetch_state().await).map_err(AdminError::ReplicasUnavailable)?;
        let head = self.fetch_head().await?;
        let logged = (state.certified().outcomes.get(&head.trust.task.id())).filter(|last| {
            let round = last.statement.round();
            head.last_certificate()
                .is_none_or(|held| held.statement.round() < round)
                && last.verify(&head.trust.task).is_ok()
        });
        let certificates =
            Vec::from_iter(head.last_certificate().into_iter().chain(logged).cloned());
        let next_rounds = certificates
            .iter()
            .map(|last| last.statement.round().next());
        Ok(CertifiedHead {
            pending_round: next_rounds.fold(head.pending_round(), Ord::max),
            certificates,
            head,
        })
    }

    /// Returns what the archive lacks of each task, by the task's name, apart from the losses that an earlier call
    /// has accepted. With [`LostResults::Accept`], this call accepts all that it returns.
    pub async fn list_missing_files(
        &self,
        lost_results: LostResults,
    ) -> Result<Vec<(String, MissingFiles)>> {
        self.list_missing_files_in(self.admin.get_blobs(), lost_results)
            .await
    }

    /// Like [`Self::list_missing_files`], for the first task's `blobs` in any set of stores.
    pub(crate) async fn list_missing_files_in(
        &self,
        blobs: &BlobStore,
        lost_results: LostResults,
    ) -> Result<Vec<(String, MissingFiles)>> {
        let records = self.list_created_tasks().await?;
        let mut tasks = Vec::from_iter(self.find_new_losses(blobs, lost_results).await?);
        for record in records {
            let task = self.admin.connect_task(&record).await?;
            let task_blobs = blobs.with_prefix(&build_task_prefix(record.compute_id()));
            if let Some(map) = blobs.stores().get_map() {
                task_blobs.stores().apply_map(&map)?;
            }
            task_blobs.stores().skip_silent_stores();
            tasks.extend(
                task.verify_ledger()
                    .await?
                    .find_new_losses(&task_blobs, lost_results)
                    .await?,
            );
        }
        Ok(tasks)
    }

    async fn find_new_losses(
        &self,
        blobs: &BlobStore,
        lost_results: LostResults,
    ) -> Result<Option<(String, MissingFiles)>> {
        let (ledger, mut rounds) = (
            self.admin.get_ledger(),
            self.list_incomplete_rounds(blobs).await?,
        );
        let mut schemas = match self.admin.record {
            None => {
                list_missing_schemas(blobs, &self.admin.trust, &read_records(ledger).await?).await?
            }
            Some(_) => BTreeMap::new(),
        };
        let missing = MissingFiles {
            rounds: group_rounds(rounds.clone()),
            schemas: schemas.clone(),
        };
        let accepted = (ledger.get(ACCEPTED_LOSSES_KEY).await?)
            .and_then(|record| MissingFiles::from_bytes(&record.value).ok())
            .unwrap_or_default();
        // A file that is present again leaves the record, so that another loss of it is reported.
        let is_accepted =
            |round: &RoundNumber| accepted.rounds.iter().any(|range| range.contains(round));
        let still_missing = MissingFiles {
            rounds: group_rounds(rounds.extract_if(.., is_accepted).collect()),
            schemas: (schemas.extract_if(.., |digest, _| accepted.schemas.contains_key(digest)))
                .collect(),
        };
        let next_accepted = match lost_results {
            LostResults::Accept => missing,
            LostResults::Refuse => still_missing,
        };
        if next_accepted != accepted {
            let record = Transaction::new().put(ACCEPTED_LOSSES_KEY, next_accepted.to_bytes());
            let _has_no_condition = ledger.commit(record).await?;
        }
        let rounds = group_rounds(rounds);
        let new =
            Some(MissingFiles { rounds, schemas }).filter(|new| *new != MissingFiles::default());
        Ok(new.map(|new| (self.admin.task_name().into(), new)))
    }

    /// Lists the finished rounds of which `blobs` lacks the certificate or a retained file.
    async fn list_incomplete_rounds(&self, blobs: &BlobStore) -> Result<BTreeSet<RoundNumber>> {
        match self.list_unlisted_rounds(blobs, false).await? {
            rounds if rounds.is_empty() => Ok(rounds),
            // After a format, a slow store may have the only copy.
            _ => self.list_unlisted_rounds(blobs, true).await,
        }
    }

    async fn list_unlisted_rounds(
        &self,
        blobs: &BlobStore,
        waits_for_slow_stores: bool,
    ) -> Result<BTreeSet<RoundNumber>> {
        let CertifiedHead {
            head,
            pending_round,
            mut certificates,
        } = self.fetch_certified_head().await?;
        let (task, mut names) = (&head.trust.task, BTreeSet::new());
        for directory in list_archive_directories(blobs, task, pending_round).await? {
            names.extend(match waits_for_slow_stores {
                true => blobs.list_every_store(&directory).await?,
                false => blobs.list(&directory).await?,
            });
        }
        // Results may have expired during the listing.
        let latest_head = self.read_head().await?;
        let (retention, mut complete) = (&latest_head.retention, BTreeSet::new());
        let latest_pending_round = pending_round.max(latest_head.pending_round());
        for name in (names.iter()).filter(|name| name.directory.starts_with(OUTCOMES)) {
            match parse_round(name).filter(|&round| retention.is_expired(round)) {
                Some(round) => drop(complete.insert(round)),
                None => match blobs.get(name).await {
                    Err(BlobError::NotFound(_)) => {}
                    content => certificates.push(Certificate::from_bytes(&content?)?),
                },
            }
        }
        let directories = BTreeSet::from_iter(names.iter().map(|name| name.directory.as_str()));
        let has_files = |certificate: &&Certificate<Outcome>| {
            let outcome = &certificate.statement;
            retention.is_expired(outcome.round())
                || (list_result_names(outcome).all(|name| names.contains(&name))
                    && has_required_pages(&directories, certificate, task, latest_pending_round))
        };
        let certificates = certificates.iter().filter(|one| one.belongs_to(task));
        complete.extend((certificates.filter(has_files)).map(|one| one.statement.round()));
        let finished = (1..).map_while(|age| task.count_back(pending_round, age));
        Ok(finished.filter(|round| !complete.contains(round)).collect())
    }
}

/// Whether `directories` has each page of commitments that an audit of `certificate` needs while `pending_round`
/// is the first round without an outcome.
pub(crate) fn has_required_pages(
    directories: &BTreeSet<&str>,
    certificate: &Certificate<Outcome>,
    task: &Task,
    pending_round: RoundNumber,
) -> bool {
    compute_commitment_expiry(certificate.statement.round()) < pending_round
        || (list_required_pages(certificate, task).iter())
            .all(|directory| directories.contains(directory.as_str()))
}

/// Lists the directories of the pages of commitments without which an audit of `certificate` fails until they
/// expire. The finalizer stores all of them before it requests the certificate.
fn list_required_pages(certificate: &Certificate<Outcome>, task: &Task) -> Vec<String> {
    let outcome = &certificate.statement;
    // An aborted round has no pages, nor has one with an earlier version of the outcome.
    if outcome.to_release().is_none() {
        return Vec::new();
    }
    let page_count = VerifiedOutcome::new(certificate.clone(), task, outcome.round())
        .ok()
        .filter(|verified| !verified.may_lack_commitments(task))
        .map_or(0, |verified| {
            (outcome.members.count).div_ceil(verified.round().commitment_page_length())
        });
    Vec::from_iter((0..page_count).map(|index| build_commitment_directory(outcome.round(), index)))
}

/// Joins consecutive rounds into ranges.
pub(crate) fn group_rounds(rounds: BTreeSet<RoundNumber>) -> Vec<Range<RoundNumber>> {
    let rounds = Vec::from_iter(rounds);
    (rounds.chunk_by(|left, right| left.next() == *right))
        .map(|group| group[0]..group[group.len() - 1].next())
        .collect()
}
