//! A verifying device's calls.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    COMMITMENT_RETENTION_ROUNDS, DeviceId, Digest, InclusionProof, RoundNumber, Verdict,
    VerifiedOutcome, compute_commitment_expiry,
};
use onesum_runtime::unwrap_joined;
use onesum_state::blobs::parse_round;
use onesum_state::ledger::{Head, LedgerView};
use onesum_storage::BlobName;
use onesum_transport::ConnectionHandle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use super::archive::{Archive, is_recent};
use super::pins::DownloadPins;
use super::rows::{FilePart, RowReader};
use crate::error::AggregatorError;
use crate::ledger_checks::{Absence, LedgerChecks};
use crate::lifecycle::{Lifecycle, Unready};
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};

/// How long a request waits for the read that shows whether a round is still pending. A client
/// waits longer for a silent node.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(2);

/// How long the download of a page may keep the memory of rows from another page. A closed one resumes by range.
const CONTENDED_PAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// The most reads of files that can outlast their requests.
const MAX_DETACHED_READ_COUNT: usize = 64;

/// Lets a read that takes longer than a request may wait fill the cache for a later request.
pub(crate) struct DetachedReads(Arc<Semaphore>);

impl Default for DetachedReads {
    fn default() -> Self {
        Self(Semaphore::new(MAX_DETACHED_READ_COUNT).into())
    }
}

impl DetachedReads {
    /// Waits for `read` up to the storage timeout.
    async fn run_read<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> RequestResult<T> {
        let Ok(permit) = Arc::clone(&self.0).try_acquire_owned() else {
            return apply_storage_timeout(read).await;
        };
        let task = tokio::spawn(async move {
            let _permit = permit;
            read.await
        });
        Ok(unwrap_joined(apply_storage_timeout(task).await?).await)
    }
}

pub(crate) struct Downloads {
    pub view: Arc<LedgerView>,
    pub ledger_checks: Arc<LedgerChecks>,
    pub archive: Arc<Archive>,
    pub lifecycle: Arc<Lifecycle>,
    pub rows: RowReader,
    pub pins: DownloadPins,
    /// The downloads of the pages from [`RowReader::read_page`].
    pub page_pins: DownloadPins<COMMITMENT_RETENTION_ROUNDS>,
    pub detached_reads: DetachedReads,
}

/// A sum or member list that has not been read yet.
pub(crate) struct ResultFile {
    pub digest: Digest,
    finished: FinishedRound,
}

impl ResultFile {
    pub fn get_outcome(&self) -> &Arc<VerifiedOutcome> {
        &self.finished.verified
    }
}

/// A round's outcome, and a head in which the round is finished.
struct FinishedRound {
    head: Arc<Head>,
    verified: Arc<VerifiedOutcome>,
}

impl Downloads {
    /// Returns the outcome of `round`, for which it waits up to `max_wait`.
    pub async fn load_outcome(
        &self,
        round: RoundNumber,
        max_wait: Duration,
        connection: Option<&ConnectionHandle>,
    ) -> RequestResult<Arc<VerifiedOutcome>> {
        let is_pending = self
            .view
            .head()
            .is_none_or(|head| round >= head.pending_round());
        if is_pending && !max_wait.is_zero() {
            // Each return costs a TLS handshake, so a refused device waits as long as it would have here.
            reserve_connection(connection, ConnectionHandle::try_start_long_poll).map_err(
                |error| RequestError {
                    retry_after: Some(max_wait.max(Duration::from_secs(1))),
                    ..error
                },
            )?;
        }
        let head = self.wait_until_finished(round, max_wait).await?;
        Ok(apply_storage_timeout(self.archive.load_outcome(&head, round)).await??)
    }

    pub async fn find_sum(&self, round: RoundNumber) -> RequestResult<ResultFile> {
        let finished = self.load_retained_round(round).await?;
        match finished.verified.outcome().verdict {
            Verdict::Published { sum_digest, .. } => Ok(ResultFile {
                digest: sum_digest,
                finished,
            }),
            Verdict::Aborted { reason, .. } => Err(RequestError::new(
                ErrorCode::RoundAborted,
                format!("round {round} was aborted: {reason}"),
            )),
        }
    }

    pub async fn find_members(&self, round: RoundNumber) -> RequestResult<ResultFile> {
        let finished = self.load_retained_round(round).await?;
        let digest = finished.verified.outcome().list_digest;
        Ok(ResultFile { digest, finished })
    }

    /// Like [`Self::load_file`], but of a sum only the range that `select_range` returns for its size is
    /// needed. A recent sum is in memory, and any range of it is free.
    pub async fn load_sum_range(
        &self,
        file: &ResultFile,
        select_range: impl FnOnce(usize) -> Option<Range<usize>>,
        connection: Option<&ConnectionHandle>,
    ) -> RequestResult<FilePart> {
        let FinishedRound { head, verified } = &file.finished;
        if !is_recent(head, verified.outcome().round())
            && let Some(part) =
                apply_storage_timeout(self.rows.read_part(verified, select_range)).await?
        {
            return Ok(part);
        }
        Ok(self.load_file(file, connection).await?.into())
    }

    /// Reads `file` for a download on `connection`.
    pub async fn load_file(
        &self,
        file: &ResultFile,
        connection: Option<&ConnectionHandle>,
    ) -> RequestResult<Bytes> {
        start_long_response(connection)?;
        let FinishedRound { head, verified } = &file.finished;
        let round = verified.outcome().round();
        let (archive, read_head, digest) =
            (Arc::clone(&self.archive), Arc::clone(head), file.digest);
        let read = async move { archive.load_result_file(&read_head, round, digest).await };
        let bytes = self.detached_reads.run_read(read).await??;
        Ok(match connection.filter(|_| is_recent(head, round)) {
            Some(connection) => self
                .pins
                .pin_file(round, bytes, connection.get_close_token()),
            None => bytes,
        })
    }

    /// Returns the name of a page of the commitments of a published round.
    pub async fn find_commitment_page(
        &self,
        round: RoundNumber,
        page_index: u32,
    ) -> RequestResult<BlobName> {
        let FinishedRound { head, verified } = self.find_sum(round).await?.finished;
        if compute_commitment_expiry(round) < head.pending_round() {
            let detail = format!("the commitments of round {round} have expired");
            return Err(RequestError::new(ErrorCode::ResultExpired, detail));
        }
        let page_count = verified.outcome().to_release().map_or(0, |release| {
            (release.members.count).div_ceil(verified.round().commitment_page_length())
        });
        if page_index >= page_count {
            let detail = format!("round {round} has {page_count} pages of commitments");
            return Err(RequestError::new(ErrorCode::NotFound, detail));
        }
        Ok(apply_storage_timeout(self.archive.find_commitment_page(round, page_index)).await??)
    }

    /// Reads the page `name` for a download on `connection`. If other downloads hold all the memory for old
    /// rounds' files, it uses that of rows, so that they cannot block an audit.
    pub async fn load_commitment_page(
        &self,
        name: BlobName,
        connection: Option<&ConnectionHandle>,
    ) -> RequestResult<Bytes> {
        start_long_response(connection)?;
        let (archive, read_name) = (Arc::clone(&self.archive), name.clone());
        let read = async move { archive.load_commitment_page(&read_name).await };
        match self.detached_reads.run_read(read).await? {
            Err(error) if is_download_limit(&error) => {}
            result => return Ok(result?),
        }
        let page = apply_storage_timeout(self.rows.read_page(&name)).await?;
        if page.as_ref().is_err_and(is_download_limit) {
            self.page_pins.close_slow_downloads(CONTENDED_PAGE_TIMEOUT);
        }
        Ok(match connection.zip(parse_round(&name)) {
            Some((connection, round)) => {
                (self.page_pins).pin_file(round, page?, connection.get_close_token())
            }
            None => page?,
        })
    }

    pub async fn prove_inclusion(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> RequestResult<InclusionProof> {
        let FinishedRound { head, verified } = self.load_retained_round(round).await?;
        let archive = Arc::clone(&self.archive);
        let read = async move { archive.load_members(&head, &verified).await };
        let members = self.detached_reads.run_read(read).await??;
        members.prove_inclusion(device_id).ok_or_else(|| {
            RequestError::new(
                ErrorCode::NotMember,
                format!("device {device_id} is not a member of round {round}"),
            )
        })
    }

    async fn load_retained_round(&self, round: RoundNumber) -> RequestResult<FinishedRound> {
        let head = self.wait_until_finished(round, Duration::ZERO).await?;
        if head.retention.is_expired(round) {
            return Err(RequestError::from_expired_round(round));
        }
        let verified = apply_storage_timeout(self.archive.load_outcome(&head, round)).await??;
        Ok(FinishedRound { head, verified })
    }

    /// Another node may have served the outcome before this call. So only a read of the ledger and
    /// a comparison with the replicas that began during the call show that the round is pending.
    async fn wait_until_finished(
        &self,
        round: RoundNumber,
        max_wait: Duration,
    ) -> RequestResult<Arc<Head>> {
        let requested_at = Instant::now();
        let waiting = timeout(max_wait, self.view.wait_for_outcome(round));
        tokio::select! {
            biased;
            result = waiting => if let Ok(head) = result {
                return Ok(head);
            },
            () = self.lifecycle.draining.cancelled() => return Err(Unready::Draining.into()),
        }
        let deadline = Instant::now() + LEDGER_TIMEOUT;
        let head = timeout_at(deadline, self.view.read_since(requested_at));
        let mut head = head.await.map_err(|_| Unready::LedgerUnreachable)??;
        if round >= head.pending_round() {
            let check = (self.ledger_checks).wait_for_check(Absence::Outcome, requested_at);
            (timeout_at(deadline, check).await).map_err(|_| Unready::LedgerUnchecked)?;
            head = self.view.head().unwrap_or(head);
        }
        if round >= head.pending_round() {
            let detail = format!("round {round} has no outcome yet");
            let mut error = RequestError::new(ErrorCode::OutcomePending, detail);
            error.problem.needs_confirmation = head.unconfirmed_start.is_some();
            return Err(error);
        }
        Ok(head)
    }
}

fn is_download_limit(error: &AggregatorError) -> bool {
    match error {
        AggregatorError::Shared(error) => is_download_limit(error),
        _ => matches!(error, AggregatorError::TooManyOldDownloads),
    }
}

pub(crate) fn start_long_response(connection: Option<&ConnectionHandle>) -> RequestResult<()> {
    reserve_connection(connection, ConnectionHandle::try_start_long_response)
}

/// A request has no connection if the router is called without a server.
fn reserve_connection(
    connection: Option<&ConnectionHandle>,
    try_start: fn(&ConnectionHandle) -> bool,
) -> RequestResult<()> {
    if connection.is_none_or(try_start) {
        return Ok(());
    }
    let detail = "long polls and downloads hold their share of the aggregator's max_connections";
    Err(RequestError::new(ErrorCode::Overloaded, detail))
}
