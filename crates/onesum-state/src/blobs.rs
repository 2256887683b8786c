//! Where each kind of blob is kept. A blob's name is its directory and its digest.

use std::collections::BTreeSet;

use onesum_protocol::{
    Digest, ModelDigest, Outcome, ROUNDS_PER_RECOVERY, RoundNumber, Task, compute_commitment_expiry,
};
use onesum_storage::{
    BlobError, BlobName, BlobStore, CheckpointLocation, CheckpointStore, Holders,
};

use crate::ledger::{AcceptedCommit, Checkpoint, Head, ProcessId, RangeRecord, RoundLog};

/// Running sums of rounds without an outcome.
pub const CHECKPOINTS: &str = "checkpoints";
/// The certified batches and forwarded envelopes of rounds without an outcome.
pub const BATCHES: &str = "batches";
/// Sums, member lists and published models, kept for `retained_rounds`.
pub const RESULTS: &str = "results";
/// The pages of the members' commitments. They expire with their round's results, or earlier.
pub const COMMITMENTS: &str = "commitments";
/// The latest certified state of the replicas' log. Its chain verifies every certificate.
pub const LOG_STATES: &str = "log-states";
/// The latest record of each created task. Only the first task has this directory.
pub const CATALOGUE: &str = "catalogue";
/// The schema of each spec, under [`CATALOGUE`].
pub const SCHEMAS: &str = "catalogue/schemas";
/// Outcome certificates.
pub const OUTCOMES: &str = "outcomes";

/// Outcome certificates are kept forever, in groups of this many rounds so that listings stay short.
pub(crate) const OUTCOME_GROUP_SIZE: u64 = 1_000;

/// Names the directory of `round` under [`CHECKPOINTS`], [`BATCHES`], [`RESULTS`] or [`COMMITMENTS`].
pub fn build_round_directory(kind: &str, round: RoundNumber) -> String {
    format!("{kind}/{round}")
}

/// Reads the round back from the name of a blob under [`build_round_directory`] or
/// [`build_outcome_directory`].
pub fn parse_round(name: &BlobName) -> Option<RoundNumber> {
    let round_index = 1 + usize::from(name.directory.starts_with(OUTCOMES));
    name.directory.split('/').nth(round_index)?.parse().ok()
}

/// No two attempts share a directory, so deleting one never removes an equal sum of another.
pub fn build_checkpoint_directory(round: RoundNumber, process: ProcessId, attempt: u64) -> String {
    format!(
        "{}/{process}-{attempt}",
        build_round_directory(CHECKPOINTS, round)
    )
}

/// Returns the name and the holders of the blob of `checkpoint`.
pub fn locate_checkpoint(round: RoundNumber, checkpoint: Checkpoint) -> CheckpointLocation {
    let name = BlobName {
        directory: build_checkpoint_directory(round, checkpoint.process, checkpoint.attempt),
        digest: checkpoint.digest.0,
    };
    let holders = Holders(checkpoint.holder_ids);
    CheckpointLocation { name, holders }
}

/// Names the directory of the certified batches that are stored with the checkpoint of `attempt`.
pub fn build_batch_directory(round: RoundNumber, process: ProcessId, attempt: u64) -> String {
    format!(
        "{}/{process}-{attempt}",
        build_round_directory(BATCHES, round)
    )
}

/// Returns the name and the holders of the certified batches of `commit`.
pub fn locate_batch_file(round: RoundNumber, commit: &AcceptedCommit) -> CheckpointLocation {
    let name = BlobName {
        directory: build_batch_directory(round, commit.process, commit.attempt),
        digest: commit.batch_file.digest.0,
    };
    let holders = Holders(commit.batch_file.holder_ids);
    CheckpointLocation { name, holders }
}

/// Names the directory of the envelopes that replicas have forwarded in `round`. No record of the
/// ledger names them, so that a restore of the ledger loses none.
pub fn build_envelope_directory(round: RoundNumber) -> String {
    build_round_directory(BATCHES, round) + "/envelopes"
}

/// Names the directory, under [`build_envelope_directory`], of the forwarded envelopes with `id`.
pub fn build_repair_directory(round: RoundNumber, id: Digest) -> String {
    format!("{}/{:.56}", build_envelope_directory(round), id.to_string())
}

/// Locates every blob that the round of `log` needs until its outcome: the latest checkpoints, the
/// certified batches and the forwarded envelopes.
pub async fn list_round_blobs(
    store: &CheckpointStore,
    log: &RoundLog,
) -> Result<Vec<CheckpointLocation>, BlobError> {
    let round = log.round();
    // After a format, a slow store may have the only copy.
    let envelope_names = store
        .list_every_store(&build_envelope_directory(round))
        .await?;
    let checkpoints = (log.list_checkpoints().into_iter()).map(|one| locate_checkpoint(round, one));
    let batch_files = (log.list_commits().into_iter()).map(|one| locate_batch_file(round, &one));
    let envelopes = envelope_names.into_iter().map(Into::into);
    Ok(checkpoints.chain(batch_files).chain(envelopes).collect())
}

/// Names the directory of the sum of one range of all checkpoints of `round`.
pub fn build_range_directory(round: RoundNumber, range_index: usize) -> String {
    format!(
        "{}/range-{range_index}",
        build_round_directory(CHECKPOINTS, round)
    )
}

/// Returns the name and the holders of the blob of `record`.
pub fn locate_range_sum(
    round: RoundNumber,
    range_index: usize,
    record: RangeRecord,
) -> CheckpointLocation {
    let name = BlobName {
        directory: build_range_directory(round, range_index),
        digest: record.digest.0,
    };
    let holders = Holders(record.holder_ids);
    CheckpointLocation { name, holders }
}

/// Names the sum or the member list of `round` that has `digest`.
pub fn build_result_name(round: RoundNumber, digest: Digest) -> BlobName {
    BlobName {
        directory: build_round_directory(RESULTS, round),
        digest: digest.0,
    }
}

/// Names the member list of `outcome`, and its sum if it is published.
pub fn list_result_names(outcome: &Outcome) -> impl Iterator<Item = BlobName> {
    ([outcome.list_digest]
        .into_iter()
        .chain(outcome.verdict.sum_digest()))
    .map(|digest| build_result_name(outcome.round(), digest))
}

/// A segment of a blob's directory is too short for the whole digest, so it has the first 224 bits.
pub fn build_model_directory(round: RoundNumber, digest: ModelDigest) -> String {
    let round_directory = build_round_directory(RESULTS, round);
    format!("{round_directory}/model-{:.56}", digest.to_string())
}

/// Names the directory of one page of the commitments of `round`.
pub fn build_commitment_directory(round: RoundNumber, page_index: u32) -> String {
    let round_directory = build_round_directory(COMMITMENTS, round);
    format!("{round_directory}/{page_index}")
}

/// Whether `name` is a page of commitments that has expired with an outcome before `pending_round`.
pub fn is_expired_commitment_page(name: &BlobName, pending_round: RoundNumber) -> bool {
    name.directory.starts_with(COMMITMENTS)
        && parse_round(name).is_some_and(|round| compute_commitment_expiry(round) < pending_round)
}

/// Names the directory of one group of consecutive rounds' certificates.
pub fn build_outcome_group_directory(group_index: u64) -> String {
    format!("{OUTCOMES}/{group_index}")
}

/// Names the directory of the certificate of `round`, inside that of its group.
pub fn build_outcome_directory(round: RoundNumber) -> String {
    format!(
        "{}/{round}",
        build_outcome_group_directory(round.0 / OUTCOME_GROUP_SIZE)
    )
}

/// Lists the groups of certificates up to that of `pending_round`, except those inside a gap in
/// which no epoch begins.
pub fn list_outcome_groups(task: &Task, pending_round: RoundNumber) -> Vec<u64> {
    let get_group = |round: RoundNumber| round.0 / OUTCOME_GROUP_SIZE;
    let (mut groups, mut first_round) = (BTreeSet::new(), RoundNumber::FIRST);
    while let Some(epoch) =
        (task.find_next_epoch(first_round)).filter(|epoch| epoch.first_round <= pending_round)
    {
        groups.extend(get_group(first_round)..=get_group(epoch.gap_start.max(first_round)));
        first_round = epoch.first_round;
    }
    // The stores can be ahead of `task` by recoveries that its chain lacks.
    let recovery_start = RoundNumber(pending_round.0 / ROUNDS_PER_RECOVERY * ROUNDS_PER_RECOVERY);
    groups.insert(get_group(first_round));
    groups.extend(get_group(first_round.max(recovery_start))..=get_group(pending_round));
    Vec::from_iter(groups)
}

/// Lists the directories of the blobs of rounds up to `pending_round`. Each has a short listing.
pub async fn list_archive_directories(
    blobs: &BlobStore,
    task: &Task,
    pending_round: RoundNumber,
) -> Result<Vec<String>, BlobError> {
    let (groups, mut directories) = (
        list_outcome_groups(task, pending_round),
        vec![RESULTS.into(), COMMITMENTS.into()],
    );
    for index in 0..groups.len() {
        directories.extend(list_group_directories(blobs, &groups[index..]).await?);
    }
    Ok(directories)
}

/// Lists the directory of the first of `groups`, and those before the second that hold certificates.
///
/// A gap can begin too early, since a recovery does not read the stores. An epoch's rounds are
/// consecutive, so its certificates inside a gap end at an empty group.
pub async fn list_group_directories(
    blobs: &BlobStore,
    groups: &[u64],
) -> Result<Vec<String>, BlobError> {
    let mut directories = vec![build_outcome_group_directory(groups[0])];
    for group in groups[0] + 1..groups.get(1).copied().unwrap_or_default() {
        let directory = build_outcome_group_directory(group);
        if blobs.list(&directory).await?.is_empty() {
            break;
        }
        directories.push(directory);
    }
    Ok(directories)
}

/// Whether `name` is under [`RESULTS`] or [`COMMITMENTS`].
pub fn can_expire(name: &BlobName) -> bool {
    name.directory.starts_with(RESULTS) || name.directory.starts_with(COMMITMENTS)
}

/// A store that cannot delete still lists the results that the others have deleted.
pub fn needs_repair(head: &Head, name: &BlobName) -> bool {
    let is_expired = parse_round(name).is_some_and(|round| head.retention.is_expired(round))
        || is_expired_commitment_page(name, head.pending_round());
    !(can_expire(name) && is_expired)
}
