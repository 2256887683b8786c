//! Records each request of one phone, just above the HTTP stack.
//!
//! An exchange is recorded exactly once, however it ends: with a reply, an error or a cancellation.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{AsHeaderName, CONTENT_LENGTH};
use http::{Response, StatusCode};
use onesum_client::{BodyStream, RequestError, Transport, join_url};
use onesum_protocol::api::{self, CurrentRound, OFFSET_HEADER, Problem};
use onesum_protocol::{
    Certificate, DeviceId, Digest, Document, Hashable, Outcome, Receipt, RoundNumber, Trust,
};
use parking_lot::Mutex;
use url::Url;

use crate::history::{Clock, Exchange, Reply, Request, UploadProgress};

/// Bounds every reply other than a sum, a member list or a model.
const MAX_REPLY_BYTES: usize = 1 << 20;

/// The exchanges of one phone in one round.
pub struct Recorder {
    pub(crate) trust: Arc<Trust>,
    pub(crate) urls: Arc<[Url]>,
    pub(crate) clock: Clock,
    pub(crate) round: RoundNumber,
    pub(crate) device_id: DeviceId,
    /// The finished exchanges, in the order of completion.
    pub exchanges: Mutex<Vec<Exchange>>,
    /// The highest offset that any upload has reached, also an unfinished one.
    max_sent_offset: AtomicU64,
}

impl Recorder {
    /// Starts with no exchanges. Every request must go to one of `urls`.
    pub fn new(
        trust: Arc<Trust>,
        urls: Arc<[Url]>,
        clock: Clock,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> Arc<Self> {
        Arc::new(Self {
            trust,
            urls,
            clock,
            round,
            device_id,
            exchanges: Mutex::default(),
            max_sent_offset: AtomicU64::default(),
        })
    }

    /// Sends `request` over `transport`. A sum, a member list or a model is streamed; any other reply is
    /// complete on return.
    pub async fn send(
        self: Arc<Self>,
        transport: Arc<dyn Transport>,
        mut request: http::Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        // The history has no record for these.
        if [api::CONFIRMATION_PATH, api::EPOCHS_PATH, api::WITNESS_PATH]
            .iter()
            .any(|path| request.uri().path().ends_with(path))
        {
            return transport.send(request).await;
        }
        let pending = self.begin_exchange(&mut request);
        let (head, body) = transport.send(request).await?.into_parts();
        if matches!(
            pending.exchange.request,
            Request::Sum | Request::Members | Request::Model
        ) && head.status.is_success()
        {
            let body = hash_download(body, head.status == StatusCode::PARTIAL_CONTENT, pending);
            return Ok(Response::from_parts(head, body));
        }
        let bytes = collect_body(body).await?;
        let reply = self.classify_reply(pending.exchange.request, head.status, &bytes);
        pending.finish(reply);
        Ok(Response::from_parts(
            head,
            stream::iter([Ok(bytes)]).boxed(),
        ))
    }

    /// Notes that the client will not see the reply to the latest upload.
    pub fn mark_reply_lost(&self) {
        let mut exchanges = self.exchanges.lock();
        if let Some(exchange) = exchanges
            .iter_mut()
            .rfind(|exchange| matches!(exchange.request, Request::Upload(_)))
        {
            exchange.is_reply_lost = exchange.reply.is_some();
        }
    }

    /// Whether `request` has only the last byte of a body whose other bytes the phone has not sent.
    pub(super) fn is_admission_probe<B>(&self, request: &http::Request<B>) -> bool {
        let offset = read_offset(request) as u64;
        read_header(request, CONTENT_LENGTH) == 1
            && self.max_sent_offset.load(Ordering::Relaxed) < offset
    }

    fn begin_exchange(
        self: &Arc<Self>,
        request: &mut http::Request<Option<BodyStream>>,
    ) -> PendingExchange {
        let offset = read_offset(request) as u64;
        let upload_size = offset + read_header(request, CONTENT_LENGTH) as u64;
        let is_probe = self.is_admission_probe(request);
        let progress = request.body_mut().take_if(|_| !is_probe).map(|body| {
            let progress = Arc::new(Mutex::new(UploadProgress {
                offset,
                ..UploadProgress::default()
            }));
            let (observed, clock, recorder) = (progress.clone(), self.clock, self.clone());
            let count_chunk = move |chunk: &Bytes| {
                let mut progress = observed.lock();
                progress.sent_bytes += chunk.len() as u64;
                let sent_offset = offset + progress.sent_bytes;
                (recorder.max_sent_offset).fetch_max(sent_offset, Ordering::Relaxed);
                progress.last_byte = (sent_offset == upload_size).then(|| clock.read());
            };
            *request.body_mut() = Some(body.inspect_ok(count_chunk).boxed());
            progress
        });
        let uri = request.uri().to_string();
        let is_base = |url: &Url| {
            uri.strip_prefix(url.as_str().trim_end_matches('/'))
                .is_some_and(|path| path.starts_with(api::TASKS_PATH))
        };
        let exchange = Exchange {
            node: self
                .urls
                .iter()
                .position(is_base)
                .expect("the client uses only the given URLs") as u16,
            start: self.clock.read(),
            end: self.clock.read(),
            request: match request.body() {
                Some(_) => Request::Upload(UploadProgress::default()),
                None => self.classify_path(request.uri().path()),
            },
            reply: None,
            is_reply_lost: false,
        };
        PendingExchange {
            recorder: self.clone(),
            exchange,
            progress,
        }
    }

    fn classify_path(&self, path: &str) -> Request {
        let routes = [
            (api::CURRENT_ROUND_PATH.to_owned(), Request::CurrentRound),
            (
                api::build_update_path(self.round, self.device_id),
                Request::Receipt,
            ),
            (api::build_outcome_path(self.round), Request::Outcome),
            (
                api::build_outcome_path(self.round.previous().unwrap_or(self.round)),
                Request::PreviousOutcome,
            ),
            (api::build_sum_path(self.round), Request::Sum),
            (api::build_members_path(self.round), Request::Members),
            (
                api::build_proof_path(self.round, self.device_id),
                Request::InclusionProof,
            ),
        ];
        let route = routes
            .into_iter()
            .find(|(suffix, _)| path.ends_with(suffix));
        let find_other_outcome = || {
            let round = RoundNumber(path.rsplit('/').nth(1)?.parse().ok()?);
            (path.ends_with(&api::build_outcome_path(round)))
                .then_some(Request::OtherOutcome(round))
        };
        (route.map(|(_, request)| request))
            .or_else(find_other_outcome)
            .or_else(|| path.contains("/models/").then_some(Request::Model))
            .unwrap_or(Request::Other)
    }

    fn classify_reply(&self, request: Request, status: StatusCode, body: &[u8]) -> Reply {
        let reply = match request {
            _ if status != StatusCode::OK => serde_json::from_slice(body)
                .ok()
                .map(|problem: Problem| Reply::Problem(problem.code)),
            Request::CurrentRound => serde_json::from_slice(body)
                .ok()
                .map(|current: CurrentRound| Reply::CurrentRound(current.round)),
            Request::Upload(_) | Request::Receipt => self.verify_receipt(body).map(Reply::Receipt),
            Request::Outcome | Request::PreviousOutcome | Request::OtherOutcome(_) => {
                Certificate::<Outcome>::from_bytes(body)
                    .ok()
                    .map(|certificate| Reply::Outcome(certificate.statement.digest()))
            }
            Request::Sum
            | Request::Members
            | Request::Model
            | Request::InclusionProof
            | Request::Other => Some(Reply::Document(Digest::hash_bytes(body), body.len() as u64)),
        };
        reply.unwrap_or(Reply::Invalid(status.as_u16()))
    }

    fn verify_receipt(&self, body: &[u8]) -> Option<Digest> {
        let receipt = Receipt::from_bytes(body).ok()?;
        let statement = receipt.verify_receipt(&self.trust).ok()?;
        ((statement.round, statement.device_id) == (self.round, self.device_id))
            .then_some(statement.entry_digest)
    }
}

/// Returns the URL of one of the task's paths at an aggregator. A version 1 task has none.
pub(crate) fn build_task_url(trust: &Trust, aggregator_url: &Url, path: &str) -> Option<String> {
    Some(join_url(
        aggregator_url,
        &(trust.build_base_path().ok()? + path),
    ))
}

/// Returns the index of an upload request's first byte.
pub(super) fn read_offset<B>(request: &http::Request<B>) -> usize {
    read_header(request, OFFSET_HEADER)
}

fn read_header<B>(request: &http::Request<B>, name: impl AsHeaderName) -> usize {
    let header = request.headers().get(name);
    header
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .unwrap_or(0)
}

/// Reads a small reply to its end.
pub(crate) async fn collect_body(mut body: BodyStream) -> Result<Bytes, RequestError> {
    let mut bytes = Vec::new();
    while let Some(chunk) = body
        .try_next()
        .await
        .map_err(|error| RequestError::Connection(error.to_string()))?
    {
        if bytes.len() + chunk.len() > MAX_REPLY_BYTES {
            return Err(RequestError::TooLarge(MAX_REPLY_BYTES));
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes.into())
}

/// Joins its recorder's exchanges when it is dropped.
struct PendingExchange {
    recorder: Arc<Recorder>,
    exchange: Exchange,
    progress: Option<Arc<Mutex<UploadProgress>>>,
}

impl PendingExchange {
    fn finish(mut self, reply: Reply) {
        self.exchange.reply = Some(reply);
    }
}

impl Drop for PendingExchange {
    fn drop(&mut self) {
        self.exchange.end = self.recorder.clock.read();
        if let Some(progress) = &self.progress {
            self.exchange.request = Request::Upload(*progress.lock());
        }
        self.recorder.exchanges.lock().push(self.exchange.clone());
    }
}

fn hash_download(body: BodyStream, is_partial: bool, pending: PendingExchange) -> BodyStream {
    let hasher = Box::new(blake3::Hasher::new());
    let state = (body, hasher, pending);
    let chunks = stream::try_unfold(state, move |(mut body, mut hasher, pending)| async move {
        let Some(chunk) = body.try_next().await? else {
            let byte_count = hasher.count();
            pending.finish(match is_partial {
                true => Reply::Range(byte_count),
                false => Reply::Document(hasher.finalize().into(), byte_count),
            });
            return Ok(None);
        };
        hasher.update(&chunk);
        Ok(Some((chunk, (body, hasher, pending))))
    });
    chunks.boxed()
}
