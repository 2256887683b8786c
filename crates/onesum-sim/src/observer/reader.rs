//! Single recorded requests to a named aggregator.
//!
//! A client hides a wrong answer by failing over. A reader verifies nothing, and records whatever
//! comes back.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use onesum_client::Transport;
use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{DeviceId, Digest, RoundNumber, Trust};
use parking_lot::Mutex;
use tokio::time::timeout;
use url::Url;

use super::EventLog;
use crate::history::{Clock, DocumentKind, Event, Observation, Reply, ServedDocument};
use crate::phone::{Recorder, build_task_url};

/// Bounds the wait for a reply's head, and for each chunk of its body.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const NO_DEVICE: DeviceId = DeviceId([0; 16]);

/// Reads the public API, and adds each exchange and each new document to a history.
pub struct PublicReader {
    trust: Arc<Trust>,
    urls: Arc<[Url]>,
    clock: Clock,
    transport: Arc<dyn Transport>,
    log: EventLog,
    recorded_documents: Mutex<HashSet<(RoundNumber, DocumentKind, Digest)>>,
}

/// How an attempt to fetch a result ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchStatus {
    /// Every part was served, or is said not to exist.
    Complete,
    /// The node served the parts before this one, and then replied with an error.
    Refused(DocumentKind),
    /// A request got no complete reply.
    NoReply,
}

impl PublicReader {
    /// A node is named by its index in `urls`.
    pub fn new(
        trust: Arc<Trust>,
        urls: Arc<[Url]>,
        clock: Clock,
        transport: Arc<dyn Transport>,
        log: EventLog,
    ) -> Self {
        Self {
            trust,
            urls,
            clock,
            transport,
            log,
            recorded_documents: Mutex::default(),
        }
    }

    /// Asks `node` for the open round.
    pub async fn fetch_open_round(&self, node: usize) -> Option<RoundNumber> {
        let request =
            self.send_request(node, RoundNumber::FIRST, NO_DEVICE, api::CURRENT_ROUND_PATH);
        match request.await? {
            (Reply::CurrentRound(round), _) => Some(round),
            _ => None,
        }
    }

    /// Asks `node` for the receipt of `device_id` in `round`.
    pub async fn look_up_receipt(&self, node: usize, round: RoundNumber, device_id: DeviceId) {
        let path = api::build_update_path(round, device_id);
        self.send_request(node, round, device_id, &path).await;
    }

    /// Asks `node` for the outcome, the member list and the sum of `round`.
    pub async fn fetch_result(&self, node: usize, round: RoundNumber) -> FetchStatus {
        for (kind, path) in [
            (DocumentKind::Outcome, api::build_outcome_path(round)),
            (DocumentKind::Members, api::build_members_path(round)),
            (DocumentKind::Sum, api::build_sum_path(round)),
        ] {
            match self.send_request(node, round, NO_DEVICE, &path).await {
                Some((Reply::Outcome(_) | Reply::Document(..) | Reply::Invalid(200), bytes)) => {
                    let key = (round, kind, Digest::hash_bytes(&bytes));
                    if self.recorded_documents.lock().insert(key) {
                        self.log.record(Event::Document(ServedDocument {
                            round,
                            kind,
                            node: node as u16,
                            bytes,
                        }));
                    }
                }
                Some((Reply::Problem(ErrorCode::RoundAborted | ErrorCode::ResultExpired), _))
                    if kind != DocumentKind::Outcome => {}
                Some(_) => return FetchStatus::Refused(kind),
                None => return FetchStatus::NoReply,
            }
        }
        FetchStatus::Complete
    }

    /// Sends and records one `GET`. Returns the reply with its body.
    async fn send_request(
        &self,
        node: usize,
        round: RoundNumber,
        device_id: DeviceId,
        path: &str,
    ) -> Option<(Reply, Vec<u8>)> {
        let recorder = Recorder::new(
            self.trust.clone(),
            self.urls.clone(),
            self.clock,
            round,
            device_id,
        );
        let fetch_body = async {
            let request = http::Request::get(build_task_url(&self.trust, &self.urls[node], path)?);
            let sending = (recorder.clone()).send(self.transport.clone(), request.body(None).ok()?);
            let mut body = timeout(STALL_TIMEOUT, sending)
                .await
                .ok()?
                .ok()?
                .into_body();
            let mut bytes = Vec::new();
            while let Some(chunk) = timeout(STALL_TIMEOUT, body.try_next()).await.ok()?.ok()? {
                bytes.extend_from_slice(&chunk);
            }
            Some(bytes)
        };
        let bytes = fetch_body.await;
        let exchange = recorder.exchanges.lock().pop()?;
        let reply = exchange.reply;
        self.log.record(Event::Observation(Observation {
            round,
            device_id,
            exchange,
        }));
        reply.zip(bytes)
    }
}
