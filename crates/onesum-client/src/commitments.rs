//! Downloads a round's commitments for an audit. A server's word that it has none is not enough.

use std::sync::Arc;

use bytes::Bytes;
use onesum_protocol::api::{ErrorCode, build_commitments_path};
use onesum_protocol::{
    COMMITMENTS_HEADER, MemberList, VerificationError, VerifiedOutcome, compute_commitment_expiry,
};

use crate::{Aggregators, Client, ClientError, Wait};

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
            Err(error) => Err(match error.code() {
                Some(ErrorCode::ResultExpired | ErrorCode::OutcomeLost | ErrorCode::NotFound) => {
                    VerificationError::CommitmentsMissing(error.to_string()).into()
                }
                _ => error,
            }),
        }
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

    /// Whether a link excuses the round, or the outcome exists with which its commitments expire.
    async fn is_absence_proven(&self, outcome: &VerifiedOutcome) -> Result<bool, ClientError> {
        if outcome.may_lack_commitments(&self.get_latest_trust().task) {
            return Ok(true);
        }
        let expiry = compute_commitment_expiry(outcome.outcome().round());
        match self.fetch_outcome(expiry, Wait::NonBlocking).await {
            Ok(_) => Ok(true),
            Err(_) => Ok(outcome.may_lack_commitments(&self.fetch_epochs().await?.task)),
        }
    }
}
