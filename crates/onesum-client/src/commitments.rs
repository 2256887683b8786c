//! Downloads a round's commitments for an audit. A server's word that it has none is not enough.

use std::sync::Arc;

use bytes::Bytes;
use onesum_protocol::api::{ErrorCode, build_commitments_path};
use onesum_protocol::{
    COMMITMENTS_HEADER, MemberList, RoundNumber, VerificationError, VerifiedOutcome,
    compute_commitment_expiry,
};

use crate::{Aggregators, Client, ClientError, Wait};

/// Bounds the search for a certificate after lost outcomes. It suffices for about 8,000,000 lost rounds.
const MAX_OUTCOME_PROBE_COUNT: usize = 48;

impl Client {
    /// Returns the commitment list that `members` signed. Returns `None` only if signed records show that
    /// the service need not have it.
    pub(crate) async fn download_commitments(
        &self,
        outcome: &VerifiedOutcome,
        members: MemberList,
    ) -> Result<Option<Bytes>, ClientError> {
        let (members, mut document) = (Arc::new(members), COMMITMENTS_HEADER.to_vec());
        // A round without commitments must not wait for an aggregator that is down.
        let urls = self.aggregators.without_retries();
        if (self
            .append_pages(urls, outcome, &members, &mut document)
            .await)
            .is_ok()
        {
            return Ok(Some(document.into()));
        }
        if self.is_absence_proven(outcome).await? {
            return Ok(None);
        }
        let urls = self.aggregators.clone();
        match self
            .append_pages(urls, outcome, &members, &mut document)
            .await
        {
            Ok(()) => Ok(Some(document.into())),
            Err(_) if self.is_absence_proven(outcome).await? => Ok(None),
            Err(error) => Err(self.explain_absence(outcome.outcome().round(), error).await),
        }
    }

    /// Classifies the `error` of a page of `round`, whose absence no signed record explains.
    async fn explain_absence(&self, round: RoundNumber, error: ClientError) -> ClientError {
        match error.code() {
            // The whole result may have expired, although a cache still has the sum and the member list.
            Some(ErrorCode::ResultExpired) => match self.has_round_expired(round).await {
                Ok(true) => return error,
                Err(outage) if outage.is_outage() => return outage,
                _ => {}
            },
            Some(ErrorCode::OutcomeLost | ErrorCode::NotFound) => {}
            _ => return error,
        }
        let detail = format!(
            "{error}. Its stores may have lost them, it may still run release 0.5.0, or it may withhold them"
        );
        VerificationError::CommitmentsMissing(detail).into()
    }

    /// Appends the records of the pages that `document` lacks.
    async fn append_pages(
        &self,
        urls: Aggregators,
        outcome: &VerifiedOutcome,
        members: &Arc<MemberList>,
        document: &mut Vec<u8>,
    ) -> Result<(), ClientError> {
        let (round, header_size) = (outcome.round(), COMMITMENTS_HEADER.len());
        let compute_size = |count: usize| header_size + count * round.commitment_record_size();
        for (indexes, page_index) in round
            .list_commitment_pages(members.count())
            .into_iter()
            .zip(0..)
        {
            let indexes = indexes.start as usize..indexes.end as usize;
            if document.len() >= compute_size(indexes.end) {
                continue;
            }
            let path = &build_commitments_path(round.number(), page_index);
            let (page_size, round, members) = (
                compute_size(indexes.len()),
                round.clone(),
                Arc::clone(members),
            );
            let verify = move |_, page: Bytes| {
                let entries = &members.entries()[indexes.clone()];
                (round.verify_commitment_records(entries, &page).is_ok()).then_some(page)
            };
            let download = |urls: Aggregators| {
                let verify = verify.clone();
                async move { urls.download_range(path, None, page_size, verify).await }
            };
            let page = self.fetch_cacheable(urls.clone(), download).await?;
            document.extend_from_slice(&page[header_size..]);
        }
        Ok(())
    }

    /// Whether a link excuses the round, or a certificate shows that its commitments have expired.
    async fn is_absence_proven(&self, outcome: &VerifiedOutcome) -> Result<bool, ClientError> {
        if outcome.may_lack_commitments(&self.get_latest_trust().task) {
            return Ok(true);
        }
        let expiry = compute_commitment_expiry(outcome.outcome().round());
        Ok(self.has_outcome_since(expiry).await?
            || outcome.may_lack_commitments(&self.fetch_epochs().await?.task))
    }

    /// Whether the service has a certificate of `first_round` or a later round. A restore loses a range of
    /// outcomes, so an exponential search looks between the lost and the pending ones. Unlike a request for the
    /// open round, it also works after the task has ended.
    async fn has_outcome_since(&self, first_round: RoundNumber) -> Result<bool, ClientError> {
        let (mut start, mut end, mut round) = (first_round.0, None, first_round);
        for _ in 0..MAX_OUTCOME_PROBE_COUNT {
            let mut result = self.fetch_outcome(round, Wait::NonBlocking).await;
            // A cache keeps `outcome_pending` for a second after the commitments have expired.
            if result.as_ref().is_err_and(ClientError::is_end_of_chain) {
                result = self.confirm_pending_outcome(round).await;
            }
            match result {
                Ok(_) => return Ok(true),
                Err(error) if error.code() == Some(ErrorCode::OutcomeLost) => {
                    start = round.0.saturating_add(1);
                }
                Err(error) if error.is_end_of_chain() => end = Some(round.0),
                Err(error) if error.is_outage() => return Err(error),
                Err(_) => break,
            }
            round = RoundNumber(match end {
                None => start.saturating_add(start - first_round.0),
                Some(end) if start < end => start.midpoint(end),
                Some(_) => break,
            });
        }
        Ok(false)
    }
}
