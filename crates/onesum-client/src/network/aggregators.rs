//! The aggregators' URLs, and bounded exchanges with one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use http::header::{AGE, CONTENT_LENGTH, RETRY_AFTER};
use http::{Method, Request, Response};
use onesum_protocol::api::{MAX_CHAIN_BYTES, STATUS_PATH, Status};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};
use url::Url;

use super::failover::Failover;
use super::hedging::HedgedAttempts;
use super::transport::describe_root_cause;
use super::{BodyStream, KnownProgress, Transport};
use crate::reply::{check_status, parse_header_seconds, parse_json};
use crate::{
    ClientError, ClientOptions, Progress, RequestError, UnconfirmedReply, UploadGroup, check_urls,
    join_url,
};

/// Bounds every reply other than a sum, a member list or a list of refusals.
const MAX_REPLY_BYTES: usize = MAX_CHAIN_BYTES;

/// A URL that answered this recently gets a body without another request first.
const MAX_REPLY_AGE: Duration = Duration::from_secs(60);

/// After a timeout, a URL counts as silent for this long, unless it answers.
const SILENCE_LIFETIME: Duration = Duration::from_secs(10);

/// Interchangeable aggregators of one task. Clones share which URL worked last.
#[derive(Clone)]
pub struct Aggregators {
    urls: Arc<[Url]>,
    /// Precedes each path. It holds the task's URL key, so errors and progress never include it.
    base_path: Arc<str>,
    max_reply_bytes: usize,
    pub(super) transport: Arc<dyn Transport>,
    preferred_index: Arc<AtomicUsize>,
    /// When each URL last answered, unless it has failed to since.
    reply_times: Arc<Mutex<BTreeMap<Url, Instant>>>,
    /// When each URL last timed out, unless it has answered since.
    timeout_times: Arc<Mutex<BTreeMap<Url, Instant>>>,
    /// The timeouts since any URL last answered.
    pub(super) timeout_count: Arc<AtomicUsize>,
    /// How long the latest reply to a hedged request took.
    pub(super) reply_latency: Arc<Mutex<Duration>>,
    /// The URLs that have not refused the size of an upload.
    pub(super) admitting_urls: Arc<Mutex<BTreeSet<Url>>>,
    /// Set for requests whose replies depend on the epoch.
    pub(super) known_progress: Option<Arc<KnownProgress>>,
    /// Whether the URLs are download URLs, which get no witness and decide no refusal.
    pub(super) is_cache: bool,
    /// That of [`Self::fetch`] and of a download.
    pub(super) retry_timeout: Duration,
    /// See [`Self::with_outage_timeout`].
    pub(crate) outlasts_outages: bool,
    /// See [`Self::with_waiting`].
    pub(super) is_waiting: bool,
    pub(crate) options: ClientOptions,
}

/// A complete reply of bounded size.
pub(crate) struct Reply {
    pub(crate) status: u16,
    pub(super) retry_after: Option<Duration>,
    /// How long a cache has kept the reply.
    pub(crate) age: Duration,
    pub(crate) body: Vec<u8>,
}

impl Aggregators {
    /// Validates `urls`. Does no I/O.
    pub fn new(
        mut urls: Vec<Url>,
        transport: Arc<dyn Transport>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        check_urls(&urls)?;
        if options.shuffle_urls {
            urls.shuffle(&mut rand::rng());
        }
        Ok(Self {
            urls: urls.into(),
            base_path: Arc::default(),
            max_reply_bytes: MAX_REPLY_BYTES,
            transport,
            preferred_index: Arc::default(),
            reply_times: Arc::default(),
            timeout_times: Arc::default(),
            timeout_count: Arc::default(),
            reply_latency: Arc::default(),
            admitting_urls: Arc::default(),
            known_progress: None,
            is_cache: false,
            retry_timeout: options.retry_timeout,
            outlasts_outages: false,
            is_waiting: false,
            options,
        })
    }

    pub(crate) fn with_base_path(&self, base_path: &str) -> Self {
        Self {
            base_path: base_path.into(),
            ..self.clone()
        }
    }

    pub(crate) fn with_max_reply_bytes(&self, max_reply_bytes: usize) -> Self {
        Self {
            max_reply_bytes,
            ..self.clone()
        }
    }

    /// Returns these aggregators for an operation that fails as soon as each has failed once, unless they are
    /// [`Self::with_outage_timeout`].
    pub(crate) fn without_retries(&self) -> Self {
        Self {
            retry_timeout: self.retry_timeout * u32::from(self.outlasts_outages),
            ..self.clone()
        }
    }

    /// Returns these aggregators for an operation whose every fetch retries for `outage_timeout`.
    pub(crate) fn with_outage_timeout(&self) -> Self {
        Self {
            retry_timeout: self.options.outage_timeout,
            outlasts_outages: true,
            ..self.clone()
        }
    }

    /// With `is_waiting`, `task_retired` would end a wait for good, so only a majority of the URLs is believed.
    pub(crate) fn with_waiting(&self, is_waiting: bool) -> Self {
        Self {
            is_waiting,
            ..self.clone()
        }
    }

    pub(crate) fn with_known_progress(&self, known: KnownProgress) -> Self {
        Self {
            known_progress: Some(known.into()),
            ..self.clone()
        }
    }

    /// Returns the caches `other` for the operation that this was prepared for.
    pub(crate) fn redirect_to(&self, other: &Self) -> Self {
        Self {
            known_progress: self.known_progress.clone(),
            is_cache: true,
            ..other.clone()
        }
    }

    /// Returns these aggregators in the order for an upload of `group`, unless that changes nothing. The group's
    /// two URLs are followed by the one that worked last.
    pub(super) fn order_for_group(&self, group: UploadGroup) -> Option<Self> {
        let mut urls = self.urls.to_vec();
        urls.rotate_left(self.get_preferred_index());
        let urls = (group.order_urls(&urls)).filter(|_| self.options.shuffle_urls)?;
        Some(Self {
            urls: urls.into(),
            preferred_index: Arc::default(),
            ..self.clone()
        })
    }

    /// The base URLs, in the order of failover.
    pub fn urls(&self) -> &[Url] {
        &self.urls
    }

    /// Fetches one aggregator's unsigned status. Needs no trust file.
    pub async fn fetch_status(&self) -> Result<Status, ClientError> {
        self.fetch_task_status(onesum_protocol::FIRST_TASK_NAME)
            .await
    }

    /// Like [`Self::fetch_status`], with the rounds of the task `name`.
    pub async fn fetch_task_status(&self, name: &str) -> Result<Status, ClientError> {
        onesum_protocol::check_task_name(name).map_err(crate::TaskOptionsError::from)?;
        let path = match name {
            onesum_protocol::FIRST_TASK_NAME => STATUS_PATH.to_owned(),
            _ => format!("{STATUS_PATH}?task={name}"),
        };
        // Each task adds a few hundred bytes.
        (self.with_base_path("").with_max_reply_bytes(1 << 20))
            .fetch(&path, |status, body| {
                parse_json(check_status(status, body)?)
            })
            .await
    }

    /// Repeats a `GET` across the URLs until `parse` accepts a reply.
    pub(crate) async fn fetch<T>(
        &self,
        path: &str,
        parse: impl Fn(u16, &[u8]) -> Result<T, RequestError>,
    ) -> Result<T, ClientError> {
        self.poll(path, Duration::ZERO, self.retry_timeout, parse)
            .await
    }

    /// Like [`Self::fetch`], but returns a reply that `is_provisional` only if no other URL gives one that
    /// is not. Repeating the request would not do, since each hedge could return to the fastest URL.
    pub(crate) async fn fetch_best<T>(
        &self,
        path: &str,
        parse: impl Fn(&Reply) -> Result<T, RequestError>,
        is_provisional: impl Fn(&T) -> bool,
    ) -> Result<T, ClientError> {
        let classify = |value: &T| is_provisional(value).then_some(UnconfirmedReply::Provisional);
        Ok(self.fetch_classified(path, parse, classify).await?.0)
    }

    /// Like [`Self::fetch`], but asks another URL after a reply that `is_tentative`, since it may be outdated.
    /// If that URL's reply is tentative too, it comes first, and the earlier one second.
    pub(crate) async fn fetch_confirmed<T>(
        &self,
        path: &str,
        parse: impl Fn(u16, &[u8]) -> Result<T, RequestError>,
        is_tentative: impl Fn(&T) -> bool,
    ) -> Result<(T, Option<T>), ClientError> {
        let parse = |reply: &Reply| parse(reply.status, &reply.body);
        let classify = |value: &T| is_tentative(value).then_some(UnconfirmedReply::Tentative);
        self.fetch_classified(path, parse, classify).await
    }

    async fn fetch_classified<T>(
        &self,
        path: &str,
        parse: impl Fn(&Reply) -> Result<T, RequestError>,
        classify: impl Fn(&T) -> Option<UnconfirmedReply>,
    ) -> Result<(T, Option<T>), ClientError> {
        let exchange = |url_index, timeout| self.get(url_index, path, &[], timeout);
        (self.retry_for_best(
            Duration::ZERO,
            self.retry_timeout,
            exchange,
            parse,
            classify,
        ))
        .await
    }

    /// Like [`Self::fetch`], for a request that the server may hold for `server_wait`.
    pub(crate) async fn poll<T>(
        &self,
        path: &str,
        server_wait: Duration,
        retry_timeout: Duration,
        parse: impl Fn(u16, &[u8]) -> Result<T, RequestError>,
    ) -> Result<T, ClientError> {
        let exchange = |url_index, timeout| self.get(url_index, path, &[], server_wait + timeout);
        self.retry_exchange(server_wait, retry_timeout, exchange, parse)
            .await
    }

    /// Like [`Self::fetch`], for an idempotent `PUT` of a small body.
    pub(crate) async fn put<T>(
        &self,
        path: &str,
        body: Bytes,
        parse: impl Fn(u16, &[u8]) -> Result<T, RequestError>,
    ) -> Result<T, ClientError> {
        let exchange = |url_index, timeout| {
            self.send_document(url_index, Method::PUT, path, None, body.clone(), timeout)
        };
        self.retry_exchange(Duration::ZERO, self.options.retry_timeout, exchange, parse)
            .await
    }

    /// Like [`Self::put`], for a `POST` that may be repeated.
    pub(crate) async fn post<T>(
        &self,
        path: &str,
        body: Bytes,
        parse: impl Fn(u16, &[u8]) -> Result<T, RequestError>,
    ) -> Result<T, ClientError> {
        let exchange = |url_index, timeout| {
            self.send_document(url_index, Method::POST, path, None, body.clone(), timeout)
        };
        self.retry_exchange(Duration::ZERO, self.options.retry_timeout, exchange, parse)
            .await
    }

    /// Calls `exchange` with a URL's index and its reply timeout until `parse` accepts a reply.
    pub(super) async fn retry_exchange<T, F: Future<Output = Result<Reply, RequestError>>>(
        &self,
        server_wait: Duration,
        retry_timeout: Duration,
        exchange: impl Fn(usize, Duration) -> F,
        parse: impl Fn(u16, &[u8]) -> Result<T, RequestError>,
    ) -> Result<T, ClientError> {
        let parse = |reply: &Reply| parse(reply.status, &reply.body);
        let values = self.retry_for_best(server_wait, retry_timeout, exchange, parse, |_| None);
        Ok(values.await?.0)
    }

    /// Returns the first value that `classify` does not call unconfirmed, or else the last two, latest first.
    async fn retry_for_best<T, F: Future<Output = Result<Reply, RequestError>>>(
        &self,
        server_wait: Duration,
        retry_timeout: Duration,
        exchange: impl Fn(usize, Duration) -> F,
        parse: impl Fn(&Reply) -> Result<T, RequestError>,
        classify: impl Fn(&T) -> Option<UnconfirmedReply>,
    ) -> Result<(T, Option<T>), ClientError> {
        let mut failover = Failover::new(self, retry_timeout);
        let mut attempts = HedgedAttempts::new(server_wait);
        let mut unconfirmed: Option<(T, Option<T>)> = None;
        loop {
            let (url_index, result) = match attempts.wait_for_reply(&mut failover, &exchange).await
            {
                Ok(attempt) => attempt,
                Err(error) => {
                    let is_leading = matches!(
                        failover.policy.find_leading_reply(),
                        Some((
                            _,
                            UnconfirmedReply::Provisional | UnconfirmedReply::Tentative
                        ))
                    );
                    return unconfirmed.filter(|_| is_leading).ok_or(error);
                }
            };
            match result {
                Ok(reply) => {
                    let parse = || parse(&reply);
                    match self.reconcile_reply(&mut failover, url_index, parse).await {
                        Ok(value) => {
                            let now = failover.measure_time();
                            match classify(&value) {
                                None => return Ok((value, None)),
                                Some(UnconfirmedReply::Tentative) => {
                                    failover.policy.record_tentative_reply()
                                }
                                Some(_) => failover.policy.record_provisional_reply(now),
                            }
                            unconfirmed = Some((value, unconfirmed.map(|(earlier, _)| earlier)));
                        }
                        Err(error) => failover.record_failure(error, reply.retry_after)?,
                    }
                }
                Err(error) => failover.record_failure(error, None)?,
            }
        }
    }

    /// Runs `operation` on two disjoint halves of the URLs at once, and returns the first success.
    /// A silent aggregator then cannot delay it, which matters where silence is normal.
    ///
    /// Returns `None` once both halves have failed, or one has in a way that may pass. Only an
    /// operation on all URLs can tell what such a failure means.
    pub(crate) async fn race_halves<T, F>(&self, operation: impl Fn(Self) -> F) -> Option<T>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let mut indexes: Vec<_> = (0..self.urls.len()).collect();
        indexes.rotate_left(self.get_preferred_index());
        let halves = indexes.chunks(indexes.len().div_ceil(2));
        let run_half = |indexes: &[usize]| {
            let half = Self {
                urls: indexes
                    .iter()
                    .map(|&index| self.urls[index].clone())
                    .collect(),
                preferred_index: Arc::default(),
                ..self.clone()
            };
            let (running, indexes) = (operation(half.clone()), indexes.to_vec());
            async move { Ok::<_, ClientError>((running.await?, indexes[half.get_preferred_index()])) }
        };
        let mut operations: FuturesUnordered<_> = halves.map(run_half).collect();
        while let Some(result) = operations.next().await {
            match result {
                Ok((value, url_index)) => {
                    self.set_preferred_index(url_index);
                    return Some(value);
                }
                Err(error @ ClientError::RequestsFailed(_)) if !error.is_outage() => {}
                Err(_) => break,
            }
        }
        None
    }

    /// Makes the next operation start at the next URL, so that one aggregator which keeps saying
    /// "not yet" cannot hold up a caller.
    pub(crate) fn rotate_urls(&self) {
        self.set_preferred_index((self.get_preferred_index() + 1) % self.urls.len());
    }

    pub(crate) fn report_progress(&self, progress: Progress<'_>) {
        if let Some(callback) = &self.options.progress {
            callback(progress);
        }
    }

    pub(super) fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Ordering::Relaxed)
    }

    pub(super) fn set_preferred_index(&self, url_index: usize) {
        self.preferred_index.store(url_index, Ordering::Relaxed);
    }

    pub(super) fn has_recent_reply(&self, url_index: usize) -> bool {
        (self.reply_times.lock().get(&self.urls[url_index]))
            .is_some_and(|replied_at| replied_at.elapsed() < MAX_REPLY_AGE)
    }

    /// Aggregators are lost together with their zone, so no earlier reply of any URL counts afterwards.
    pub(super) fn record_timeout(&self, url_index: usize) {
        self.reply_times.lock().clear();
        self.timeout_count.fetch_add(1, Ordering::Relaxed);
        (self.timeout_times.lock()).insert(self.urls[url_index].clone(), Instant::now());
    }

    /// Whether `url_index` has just timed out, in any operation.
    pub(super) fn is_silent(&self, url_index: usize) -> bool {
        (self.timeout_times.lock().get(&self.urls[url_index]))
            .is_some_and(|timed_out_at| timed_out_at.elapsed() < SILENCE_LIFETIME)
    }

    pub(super) fn forget_reply(&self, url_index: usize) {
        self.reply_times.lock().remove(&self.urls[url_index]);
    }

    /// Makes one `GET` with a small reply.
    pub(super) async fn get(
        &self,
        url_index: usize,
        path: &str,
        headers: &[(&str, String)],
        reply_timeout: Duration,
    ) -> Result<Reply, RequestError> {
        apply_timeout(reply_timeout, self.exchange(url_index, path, headers, None)).await
    }

    /// Makes one request with a small body and a small reply.
    pub(super) async fn send_document(
        &self,
        url_index: usize,
        method: Method,
        path: &str,
        extra_header: Option<(&str, String)>,
        body: Bytes,
        reply_timeout: Duration,
    ) -> Result<Reply, RequestError> {
        let length_header = (CONTENT_LENGTH.as_str(), body.len().to_string());
        let headers = &Vec::from_iter(extra_header.into_iter().chain([length_header]));
        let body = Some((method, stream::iter([Ok(body)]).boxed()));
        apply_timeout(reply_timeout, self.exchange(url_index, path, headers, body)).await
    }

    /// Like [`Self::send`], and reads the whole reply.
    pub(super) async fn exchange(
        &self,
        url_index: usize,
        path: &str,
        headers: &[(&str, String)],
        body: Option<(Method, BodyStream)>,
    ) -> Result<Reply, RequestError> {
        self.read_reply(self.send(url_index, path, headers, body).await?)
            .await
    }

    /// Sends a `GET`, unless there is a body with its method. Has no timeout.
    pub(super) async fn send(
        &self,
        url_index: usize,
        path: &str,
        headers: &[(&str, String)],
        body: Option<(Method, BodyStream)>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let (method, body) = body.unzip();
        let builder = Request::builder()
            .method(method.unwrap_or(Method::GET))
            .uri(join_url(&self.urls[url_index], &self.base_path) + path);
        let request = headers
            .iter()
            .fold(builder, |builder, (name, value)| {
                builder.header(*name, value)
            })
            .body(body)
            .map_err(|error| RequestError::Connection(error.to_string()))?;
        let response = self.transport.send(request).await?;
        (self.reply_times.lock()).insert(self.urls[url_index].clone(), Instant::now());
        self.timeout_times.lock().remove(&self.urls[url_index]);
        self.timeout_count.store(0, Ordering::Relaxed);
        Ok(response)
    }

    pub(super) async fn read_reply(
        &self,
        response: Response<BodyStream>,
    ) -> Result<Reply, RequestError> {
        let (head, mut stream) = response.into_parts();
        let mut body = Vec::new();
        while let Some(chunk) = read_chunk(&mut stream).await? {
            if body.len() + chunk.len() > self.max_reply_bytes {
                return Err(RequestError::TooLarge(self.max_reply_bytes));
            }
            body.extend_from_slice(&chunk);
        }
        let parse_header = |name| parse_header_seconds(head.headers.get(name)?.to_str().ok()?);
        Ok(Reply {
            status: head.status.as_u16(),
            retry_after: parse_header(RETRY_AFTER),
            age: parse_header(AGE).unwrap_or_default(),
            body,
        })
    }
}

pub(super) async fn read_chunk(stream: &mut BodyStream) -> Result<Option<Bytes>, RequestError> {
    let chunk = stream.next().await.transpose();
    chunk.map_err(|error| RequestError::Connection(describe_root_cause(&error)))
}

pub(super) async fn apply_timeout<T>(
    duration: Duration,
    operation: impl Future<Output = Result<T, RequestError>>,
) -> Result<T, RequestError> {
    timeout(duration, operation)
        .await
        .unwrap_or(Err(RequestError::Timeout(duration)))
}
