//! Reconciles the client with an aggregator that is ahead of it or behind it.
//!
//! One that is ahead is asked for its epoch chain or the task's specs. One that is behind gets the witness.

use std::sync::Arc;

use bytes::Bytes;
use http::Method;
use onesum_protocol::api::{CONFIRMATION_PATH, EPOCHS_PATH, WITNESS_PATH};
use onesum_protocol::catalogue::{TaskVersion, build_entry_path};
use onesum_protocol::{Document, EpochChain, Trust, Witness};
use onesum_runtime::run_blocking;
use parking_lot::Mutex;

use super::failover::Failover;
use super::{Aggregators, Transport};
use crate::epochs::advance_trust;
use crate::reply::check_status;
use crate::{
    ClientError, DeviceStore, MAX_CATALOGUE_BYTES, RequestError, RollbackError,
    explain_dropped_task, load_receipt_header, plan_chain_search, verify_entry_reply,
};

/// The trust file at the latest verified epoch. Clones share it.
#[derive(Clone)]
pub(crate) struct LatestTrust {
    trust: Arc<Mutex<Arc<Trust>>>,
    /// They follow the policy of `trust`.
    transports: Arc<[Arc<dyn Transport>]>,
}

impl LatestTrust {
    pub(crate) fn new(trust: Arc<Trust>, transports: Arc<[Arc<dyn Transport>]>) -> Self {
        let latest = Self {
            trust: Arc::new(Mutex::new(Arc::clone(&trust))),
            transports,
        };
        latest.apply_policy(&trust);
        latest
    }

    /// Returns an independent value for another task of the same client.
    pub(crate) fn for_task(&self, trust: Arc<Trust>) -> Self {
        Self::new(trust, Arc::clone(&self.transports))
    }

    pub(crate) fn get_trust(&self) -> Arc<Trust> {
        Arc::clone(&self.trust.lock())
    }

    /// Verifies `chain` and adopts it. After an error nothing has changed.
    pub(crate) fn advance_to(&self, chain: &EpochChain) -> Result<(), RequestError> {
        let mut trust = self.trust.lock();
        if trust.task.to_chain() != *chain {
            *trust = advance_trust(&trust, chain)?.into();
            self.apply_policy(&trust);
        }
        Ok(())
    }

    fn apply_policy(&self, trust: &Trust) {
        if let Some(policy) = trust.policy() {
            self.transports
                .iter()
                .for_each(|transport| transport.apply_policy(policy));
        }
    }

    /// Applies the reply to a request for the task's own catalogue entry, unless that may be outdated: if it adds
    /// nothing to the known specs, they stay, and its list is returned.
    pub(crate) fn apply_entry_reply(
        &self,
        status: u16,
        body: &[u8],
    ) -> Result<Option<Vec<TaskVersion>>, RequestError> {
        let mut trust = self.trust.lock();
        let offered = verify_entry_reply(&trust, &trust.task.id().to_string(), status, body)?;
        if trust.task.versions().starts_with(offered.task.versions()) {
            return Ok(Some(offered.task.versions().into()));
        }
        *trust = offered.into();
        Ok(None)
    }

    /// Drops the specs after `versions`, as a recovery can.
    pub(crate) fn truncate_versions(&self, versions: &[TaskVersion]) -> Result<(), ClientError> {
        let mut trust = self.trust.lock();
        let known = trust.task.versions();
        if known.len() > versions.len() && known.starts_with(versions) {
            *trust = (trust.for_versions(versions).map_err(ClientError::Epoch)?).into();
        }
        Ok(())
    }

    /// Applies the reply to `GET BASE/epochs`.
    pub(crate) fn apply_reply(&self, status: u16, body: &[u8]) -> Result<(), RequestError> {
        self.advance_to(&EpochChain::from_bytes(check_status(status, body)?)?)
    }
}

/// What one operation knows about the task's progress.
pub(crate) struct KnownProgress {
    pub(crate) trust: LatestTrust,
    /// The device's witness when the operation began, or only the epochs if there is no device.
    pub(crate) witness: Witness,
    pub(crate) device: Option<Arc<dyn DeviceStore>>,
}

impl Aggregators {
    /// Runs `parse` on a reply from `url_index`, and again if that aggregator has a later epoch or spec.
    pub(super) async fn reconcile_reply<T>(
        &self,
        failover: &mut Failover<'_>,
        url_index: usize,
        parse: impl Fn() -> Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        let mut error = match parse() {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        let Some(known) = &self.known_progress else {
            return Err(error);
        };
        if error.suggests_new_epoch() {
            let request = self.get(
                url_index,
                EPOCHS_PATH,
                &[],
                failover.policy.get_reply_timeout(),
            );
            let reply = request.await?;
            match (known.trust.apply_reply(reply.status, &reply.body)).and_then(|()| parse()) {
                Ok(value) => return Ok(value),
                Err(cause) => error = cause,
            }
        }
        if let Some(base_path) = plan_chain_search(&known.trust.get_trust(), &error) {
            let (urls, timeout) = (
                self.with_base_path(&base_path),
                failover.policy.get_reply_timeout(),
            );
            let reply = urls.get(url_index, EPOCHS_PATH, &[], timeout).await?;
            if known.trust.apply_reply(reply.status, &reply.body).is_ok() {
                match parse() {
                    Ok(value) => return Ok(value),
                    Err(cause) => error = cause,
                }
            }
        }
        if error.suggests_new_spec() {
            let path = build_entry_path(&known.trust.get_trust().task.id().to_string());
            let urls = self.with_max_reply_bytes(MAX_CATALOGUE_BYTES);
            let reply =
                (urls.get(url_index, &path, &[], failover.policy.get_reply_timeout())).await?;
            match (known.trust.apply_entry_reply(reply.status, &reply.body)).and_then(|_| parse()) {
                Ok(value) => return Ok(value),
                Err(cause) => error = cause,
            }
        }
        if let RequestError::Rollback(rollback) = &error {
            (self.send_witness(failover, url_index, rollback, &known.witness)).await;
        }
        Err(explain_dropped_task(&known.trust.get_trust().task, error))
    }

    /// Returns [`load_receipt_header`] for the operation's device, if it has one.
    pub(super) async fn load_receipt_header(
        &self,
    ) -> Result<Option<(&'static str, String)>, ClientError> {
        let Some(KnownProgress {
            trust,
            device: Some(device),
            ..
        }) = self.known_progress.as_deref()
        else {
            return Ok(None);
        };
        let (trust, device) = (trust.get_trust(), Arc::clone(device));
        run_blocking(move || load_receipt_header(&*device, &trust.task)).await
    }

    /// Sends a confirmation to the URL that answered last. A failure is ignored, since the next reply
    /// that asks for one causes another attempt.
    pub(crate) async fn post_confirmation(&self, body: Bytes) {
        let Ok(header) = self.load_receipt_header().await else {
            return;
        };
        let timeout = Failover::new(self, self.retry_timeout)
            .policy
            .get_reply_timeout();
        let url_index = self.get_preferred_index();
        let _ = (self.send_document(
            url_index,
            Method::POST,
            CONFIRMATION_PATH,
            header,
            body,
            timeout,
        ))
        .await;
    }

    /// Sends the evidence for `rollback`, unless that URL has confirmed it during this operation. A
    /// failure is ignored, since the retry that follows sends it again.
    pub(super) async fn send_witness(
        &self,
        failover: &mut Failover<'_>,
        url_index: usize,
        rollback: &RollbackError,
        known: &Witness,
    ) {
        if self.is_cache || failover.policy.has_witness() {
            return;
        }
        let body = rollback.select_evidence(known.clone()).to_bytes().into();
        let timeout = failover.policy.get_reply_timeout();
        let header = match rollback.needs_receipt() {
            true => self.load_receipt_header().await.unwrap_or_default(),
            false => None,
        };
        let request =
            self.send_document(url_index, Method::POST, WITNESS_PATH, header, body, timeout);
        if request.await.is_ok_and(|reply| reply.status == 204) {
            failover.policy.record_witness_delivery();
        }
    }
}
