//! Uploads one prepared body until the device has a receipt or a final refusal.
//!
//! After any failure the state of the upload is unknown, so the next request is a lookup, which
//! returns the receipt or the offset to resume from. A stall is judged by progress, never by total
//! time; `journal/stall-detection.md` gives the reasons.
//!
//! `overloaded` leaves nothing unknown, so it is followed by another send. A refused body costs its connection,
//! so that send has only the last byte, and the body follows once `wrong_offset` has shown that there is room.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::select_ok;
use futures::{StreamExt, stream};
use http::Method;
use http::header::CONTENT_LENGTH;
use onesum_protocol::api::{CURRENT_ROUND_PATH, ErrorCode};
use onesum_protocol::{Receipt, Witness};
use onesum_runtime::run_blocking;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::aggregators::{Reply, apply_timeout};
use super::failover::Failover;
use super::hedging::HEDGE_DELAY;
use super::{Aggregators, BodyStream, KnownProgress, LatestTrust};
use crate::reply::parse_error;
use crate::{
    ClientError, DeviceStore, GROUP_HEADER, OpenRound, PreparedUpload, Progress, ROUTE_HEADER,
    RequestError, RollbackError, UploadGroup, UploadStep, compute_send_budget,
};

/// One second's worth at 0.5 Mbit/s.
const CHUNK_BYTES: usize = 64 << 10;

/// The silence after which the aggregator is asked how much it has received. It exceeds the usual
/// wait for a group commit, so most uploads never ask.
const PROBE_DELAY: Duration = Duration::from_secs(2);

/// An upload without any sign of progress is abandoned after this many reply timeouts.
const STALL_TIMEOUT_FACTOR: u32 = 3;

/// The most that can be in flight after the transport has taken it: Linux's largest send buffer.
const MAX_BUFFERED_BYTES: u64 = 4 << 20;

/// After a lost reply, a lookup waits this long for the commit rather than start a second upload.
const COMMIT_DELAY: Duration = Duration::from_secs(1);

/// How many other aggregators a probe asks at once when the upload's own does not answer.
const PROBED_OTHER_COUNT: usize = 2;

/// The wait for those, after which it asks as many more. The first may have been lost with the upload's zone.
const SECOND_PROBE_DELAY: Duration = HEDGE_DELAY.saturating_mul(3);

impl Aggregators {
    /// Returns the device's receipt for the ticket's round, which may be for another entry.
    ///
    /// With a `device`, each send is first checked against its witness. `is_round_checked` says that
    /// the open round's announcement has just been checked too.
    pub(crate) async fn upload(
        &self,
        trust: &LatestTrust,
        device: Option<&Arc<dyn DeviceStore>>,
        upload: &PreparedUpload,
        group: Option<UploadGroup>,
        is_round_checked: bool,
    ) -> Result<Receipt, ClientError> {
        let reordered = group.and_then(|group| self.order_for_group(group));
        let aggregators = reordered.as_ref().unwrap_or(self);
        let uploader = Uploader {
            aggregators,
            group,
            last_send: None,
            needs_admission_probe: false,
            trust,
            device,
            upload,
            receipt_header: self.load_receipt_header().await?,
            failover: Failover::new(aggregators, self.options.outage_timeout),
            prefix_holder: None,
            longest_prefixes: vec![0; self.urls().len()],
            routes: vec![0; self.urls().len()],
            spent_bytes: 0,
            may_restart: true,
            is_round_checked,
        };
        uploader.run().await
    }
}

struct Uploader<'a> {
    aggregators: &'a Aggregators,
    trust: &'a LatestTrust,
    device: Option<&'a Arc<dyn DeviceStore>>,
    upload: &'a PreparedUpload,
    group: Option<UploadGroup>,
    /// The URL index and the offset of the last send, until a reply shows what arrived of it.
    last_send: Option<(usize, u64)>,
    /// Whether the next send has only the last byte.
    needs_admission_probe: bool,
    receipt_header: Option<(&'static str, String)>,
    failover: Failover<'a>,
    /// The URL at which an upload broke off, and which deserves a second lookup.
    prefix_holder: Option<usize>,
    /// The most bytes that each URL has confirmed.
    longest_prefixes: Vec<u64>,
    /// Each URL's value of [`ROUTE_HEADER`].
    routes: Vec<u32>,
    /// The body bytes of all sends but those refused as `overloaded`.
    spent_bytes: u64,
    /// Whether `wrong_digest` is still put down to a corrupted prefix.
    may_restart: bool,
    /// Whether the service has shown the witnessed outcome since the last failure, which may be a revert.
    is_round_checked: bool,
}

#[derive(Clone, Copy)]
enum NextRequest {
    Send { offset: u64 },
    LookUp,
}

enum Interruption {
    /// This aggregator is silent while another answers, so the device's link is not the cause.
    Unresponsive(Duration),
    Failed(RequestError),
}

/// How much of the body the transport has taken.
#[derive(Default)]
struct SendProgress {
    sent_bytes: AtomicU64,
    advanced: Notify,
    /// The times of the first and the latest sign of progress.
    advance_times: Mutex<Option<(Instant, Instant)>>,
}

impl SendProgress {
    fn record_advance(&self) {
        let now = Instant::now();
        self.advance_times.lock().get_or_insert((now, now)).1 = now;
    }

    /// Buffers take their share of a body at once, so only a later advance shows that the link carries it.
    fn is_sustained(&self) -> bool {
        (self.advance_times.lock()).is_some_and(|(first, latest)| latest - first >= PROBE_DELAY)
    }
}

impl Uploader<'_> {
    async fn run(mut self) -> Result<Receipt, ClientError> {
        let mut request = match self.upload.ticket.entry.is_legacy() {
            true => NextRequest::LookUp,
            false => NextRequest::Send { offset: 0 },
        };
        let mut has_reply = false;
        loop {
            let url_index = self.failover.wait_for_url().await?;
            if let NextRequest::Send { .. } = request
                && let Some((rollback, witness)) = self.find_rollback().await?
            {
                request = NextRequest::LookUp;
                // Only a reply that asked for the body shows that the aggregator is behind.
                if has_reply {
                    (self.aggregators.send_witness(
                        &mut self.failover,
                        url_index,
                        &rollback,
                        &witness,
                    ))
                    .await;
                    self.failover.record_failure(rollback.into(), None)?;
                    continue;
                }
            }
            if let NextRequest::Send { offset } = request
                && !self.is_round_checked
                && let Err(error) = self.check_open_round(url_index).await?
            {
                if offset > 0 && matches!(error, RequestError::Connection(_)) {
                    self.prefix_holder = Some(url_index);
                }
                self.failover.record_failure(error, None)?;
                request = NextRequest::LookUp;
                continue;
            }
            self.is_round_checked = matches!(request, NextRequest::Send { .. });
            let policy_version = self.trust.get_trust().policy_version();
            let is_admission_probe = std::mem::take(&mut self.needs_admission_probe)
                && matches!(request, NextRequest::Send { .. });
            let reply = match request {
                _ if is_admission_probe => self.probe_admission(url_index).await,
                NextRequest::Send { .. } if self.is_budget_spent() => {
                    return Err(self.failover.summarize_failures());
                }
                NextRequest::Send { offset } => self.send_body(url_index, offset).await,
                NextRequest::LookUp => self.look_up_receipt(url_index).await,
            };
            let reply = match reply {
                Ok(reply) => reply,
                Err(error) => {
                    if is_admission_probe || matches!(request, NextRequest::LookUp) {
                        self.leave_group(url_index);
                    }
                    self.failover.record_failure(error, None)?;
                    request = NextRequest::LookUp;
                    continue;
                }
            };
            has_reply = true;
            let (ticket, trust) = (&self.upload.ticket, self.trust);
            let parse = || ticket.parse_reply(&trust.get_trust(), reply.status, &reply.body);
            let step = (self.aggregators).reconcile_reply(&mut self.failover, url_index, parse);
            request = match step.await {
                Ok(UploadStep::Saved(receipt)) => return Ok(*receipt),
                Ok(UploadStep::Send { offset }) if is_admission_probe => {
                    self.failover.policy.pin_url(url_index);
                    NextRequest::Send { offset }
                }
                Ok(UploadStep::Send { offset }) => {
                    self.plan_resumption(url_index, offset, request, &reply)
                }
                Ok(UploadStep::LookUp) => {
                    self.failover
                        .delay_url(parse_error(reply.status, &reply.body), None);
                    NextRequest::LookUp
                }
                Err(error) if error.code() == Some(ErrorCode::WrongDigest) && self.may_restart => {
                    self.may_restart = false;
                    self.failover.delay_url(error, None);
                    NextRequest::Send { offset: 0 }
                }
                // The caller prepares the update again, so a confirmation would only cost another body.
                Err(error)
                    if error.code() == Some(ErrorCode::StaleRoundKeys)
                        && matches!(request, NextRequest::Send { .. }) =>
                {
                    return Err(error.into());
                }
                // The policy that the refusal made this client fetch may list the key.
                Err(error)
                    if error.code() == Some(ErrorCode::UntrustedReceiptKey)
                        && self.trust.get_trust().policy_version() > policy_version =>
                {
                    request
                }
                // Without a prefix anywhere, a lookup could only say to send from byte 0.
                Err(error)
                    if error.code() == Some(ErrorCode::Overloaded) && self.spent_bytes == 0 =>
                {
                    self.failover.record_failure(error, reply.retry_after)?;
                    (has_reply, self.needs_admission_probe) = (false, true);
                    NextRequest::Send { offset: 0 }
                }
                Err(error)
                    if matches!(request, NextRequest::Send { .. })
                        && error.may_interrupt_body()
                        && self.failover.policy.count_broken_send() =>
                {
                    self.failover.delay_url(error, reply.retry_after);
                    self.failover.policy.pin_url(url_index);
                    NextRequest::LookUp
                }
                Ok(UploadStep::Retry(error)) | Err(error) => {
                    if matches!(request, NextRequest::LookUp) {
                        self.leave_group(url_index);
                    }
                    self.failover.record_failure(error, reply.retry_after)?;
                    NextRequest::LookUp
                }
            };
        }
    }

    /// Changes a grouped upload's route through a load balancer. An aggregator that seems healthy but takes no uploads
    /// would otherwise stop the whole task. Such an upload is small, so its prefix is worth little.
    fn leave_group(&mut self, url_index: usize) {
        self.routes[url_index] += u32::from(self.group.is_some());
    }

    /// Judges the last send by the `prefix_bytes` that `url_index` holds. Returns whether the route has changed.
    fn update_route(&mut self, url_index: usize, prefix_bytes: u64) -> bool {
        let Some((_, start)) = (self.last_send.take()).filter(|&(index, _)| index == url_index)
        else {
            return false;
        };
        let policy = &mut self.failover.policy;
        if prefix_bytes > start {
            policy.record_advancing_send();
            return false;
        }
        let changes_route = policy.count_stalled_send(prefix_bytes, self.group.is_some());
        self.routes[url_index] += u32::from(changes_route);
        changes_route
    }

    fn is_budget_spent(&self) -> bool {
        self.spent_bytes >= compute_send_budget(self.upload.body.len())
    }

    /// Returns why the body must not be sent, with the witness that shows it.
    async fn find_rollback(&self) -> Result<Option<(RollbackError, Witness)>, ClientError> {
        let Some(device) = self.device.cloned() else {
            return Ok(None);
        };
        let (ticket, trust) = (self.upload.ticket, self.trust.get_trust());
        run_blocking(move || match ticket.check_witness(&trust.task, &*device) {
            Err(ClientError::Rollback(error)) => {
                Ok(Some((error, device.load_witness(&trust.task)?)))
            }
            result => result.map(|()| None),
        })
        .await
    }

    /// Checks that `url_index` has the witnessed outcome, if there is one. The outer error is the
    /// device's, and the inner one the aggregator's.
    async fn check_open_round(
        &mut self,
        url_index: usize,
    ) -> Result<Result<(), RequestError>, ClientError> {
        let (Some(device), trust) = (self.device.cloned(), self.trust.get_trust()) else {
            return Ok(Ok(()));
        };
        let witness = run_blocking(move || device.load_witness(&trust.task)).await?;
        if witness.outcome.is_none() {
            return Ok(Ok(()));
        }
        let timeout = self.failover.policy.get_reply_timeout();
        let reply = match self
            .aggregators
            .get(url_index, CURRENT_ROUND_PATH, &[], timeout)
            .await
        {
            Ok(reply) => reply,
            Err(error) => return Ok(Err(error)),
        };
        let parse = || {
            let open = OpenRound::verify_reply(&self.trust.get_trust(), reply.status, &reply.body)?;
            Ok(open.check_witness(&mut witness.clone())?)
        };
        let aggregators = self.aggregators.with_known_progress(KnownProgress {
            trust: self.trust.clone(),
            witness: witness.clone(),
            device: self.device.cloned(),
        });
        Ok(aggregators
            .reconcile_reply(&mut self.failover, url_index, parse)
            .await)
    }

    /// Chooses the next step, given that `url_index` holds `offset` bytes and has no receipt.
    fn plan_resumption(
        &mut self,
        url_index: usize,
        offset: u64,
        request: NextRequest,
        reply: &Reply,
    ) -> NextRequest {
        self.failover.policy.record_open_round();
        if offset > self.longest_prefixes[url_index] {
            self.longest_prefixes[url_index] = offset;
            self.failover.policy.record_longer_prefix();
        }
        // A new route may reach an aggregator without the prefix.
        if self.update_route(url_index, offset) && (offset > 0 || self.group.is_some()) {
            if matches!(request, NextRequest::Send { .. }) {
                (self.failover).delay_url(parse_error(reply.status, &reply.body), None);
            }
            // The failed send has delayed this URL, so the lookup goes to another.
            self.prefix_holder = None;
            return NextRequest::LookUp;
        }
        if matches!(request, NextRequest::Send { .. }) {
            self.failover
                .delay_url(parse_error(reply.status, &reply.body), None);
            if !self.failover.policy.count_broken_send() {
                return NextRequest::LookUp;
            }
        }
        match self.prefix_holder.take() {
            // The link works now. It may have been down when the holder was last asked.
            Some(holder) if holder != url_index => {
                self.failover.policy.pin_url(holder);
                NextRequest::LookUp
            }
            _ => {
                self.failover.policy.pin_url(url_index);
                NextRequest::Send { offset }
            }
        }
    }

    async fn send_body(&mut self, url_index: usize, offset: u64) -> Result<Reply, RequestError> {
        let PreparedUpload { ticket, body, .. } = self.upload;
        let total_bytes = body.len() as u64;
        let offset = offset.min(total_bytes);
        let headers = self.build_send_headers(url_index, offset);
        let progress = Arc::new(SendProgress::default());
        // The HTTP stack would go on sending the body after an early reply, such as `overloaded`.
        // So the body ends when this function returns and drops the guard.
        let (_body_guard, guard_dropped) = oneshot::channel::<()>();
        let stream = self.stream_body(offset, Arc::clone(&progress));
        let stream = stream.take_until(guard_dropped).boxed();
        let path = ticket.build_path();
        let exchange =
            self.aggregators
                .exchange(url_index, &path, &headers, Some((Method::PUT, stream)));
        let result = tokio::select! {
            biased;
            reply = exchange => reply.map_err(Interruption::Failed),
            result = self.watch_progress(url_index, offset, &progress) => result,
        };
        let sent_bytes = progress.sent_bytes.load(Ordering::Relaxed);
        let code =
            (result.as_ref().ok()).and_then(|reply| self.record_send_reply(url_index, reply));
        let has_new_route = matches!(code, Some(ErrorCode::Overloaded | ErrorCode::Unavailable));
        self.last_send = (!has_new_route).then_some((url_index, offset));
        if code != Some(ErrorCode::Overloaded) {
            self.spent_bytes += sent_bytes.saturating_sub(offset);
            if progress.is_sustained() {
                self.failover.policy.record_progress();
            }
        }
        match result {
            Ok(reply) => Ok(reply),
            Err(Interruption::Unresponsive(silence)) => Err(RequestError::Timeout(silence)),
            Err(Interruption::Failed(error)) => {
                if sent_bytes > 0 && self.failover.policy.count_broken_send() {
                    self.prefix_holder = Some(url_index);
                    self.failover.policy.pin_url(url_index);
                }
                if sent_bytes == total_bytes {
                    sleep(COMMIT_DELAY).await;
                }
                Err(error)
            }
        }
    }

    /// Sends only the last byte, which an aggregator refuses as it would the body, and otherwise with `wrong_offset`.
    async fn probe_admission(&mut self, url_index: usize) -> Result<Reply, RequestError> {
        let PreparedUpload { ticket, body, .. } = self.upload;
        let offset = body.len().saturating_sub(1);
        let headers = self.build_send_headers(url_index, offset as u64);
        let last_byte = stream::iter([Ok(body.slice(offset..))]).boxed();
        let (path, body) = (ticket.build_path(), Some((Method::PUT, last_byte)));
        let exchange = self.aggregators.exchange(url_index, &path, &headers, body);
        let reply = apply_timeout(self.failover.policy.get_reply_timeout(), exchange).await?;
        self.record_send_reply(url_index, &reply);
        Ok(reply)
    }

    /// Returns the reply's error code.
    fn record_send_reply(&mut self, url_index: usize, reply: &Reply) -> Option<ErrorCode> {
        let code = parse_error(reply.status, &reply.body).code();
        // A load balancer keeps an aggregator at which only this task is unready.
        if matches!(code, Some(ErrorCode::Overloaded | ErrorCode::Unavailable)) {
            self.routes[url_index] += 1;
        }
        if code == Some(ErrorCode::Overloaded) {
            let now = self.failover.measure_time();
            self.failover.policy.record_overloaded_upload(now);
        }
        code
    }

    fn stream_body(&self, offset: u64, progress: Arc<SendProgress>) -> BodyStream {
        let (body, aggregators) = (self.upload.body.clone(), self.aggregators.clone());
        let starts = (offset as usize..body.len()).step_by(CHUNK_BYTES);
        let take_chunk = move |start: usize| {
            let end = body.len().min(start + CHUNK_BYTES);
            progress.sent_bytes.store(end as u64, Ordering::Relaxed);
            progress.record_advance();
            progress.advanced.notify_one();
            aggregators.report_progress(Progress::Uploading {
                sent_bytes: end as u64,
                total_bytes: body.len() as u64,
            });
            Ok(body.slice(start..end))
        };
        stream::iter(starts).map(take_chunk).boxed()
    }

    /// Returns when the upload has stalled, or when a probe finds that it has been decided.
    ///
    /// Socket buffers hide a slow link's progress for many seconds, so silence alone proves nothing.
    async fn watch_progress(
        &self,
        url_index: usize,
        offset: u64,
        progress: &SendProgress,
    ) -> Result<Reply, Interruption> {
        let min_stall_timeout = self.failover.policy.get_reply_timeout() * STALL_TIMEOUT_FACTOR;
        let started_at = Instant::now();
        let (mut advanced_at, mut confirmed_bytes) = (started_at, offset);
        let mut drain_time = Duration::ZERO;
        loop {
            let probing = async {
                sleep(PROBE_DELAY).await;
                self.probe(url_index).await
            };
            let probe = tokio::select! {
                biased;
                () = progress.advanced.notified() => {
                    advanced_at = Instant::now();
                    let sent_bytes = progress.sent_bytes.load(Ordering::Relaxed) - offset;
                    drain_time = estimate_drain_time(sent_bytes, advanced_at - started_at);
                    continue;
                }
                probe = probing => probe,
            };
            match probe {
                Probe::Decided(reply) => return Ok(reply),
                Probe::Received(byte_count) if byte_count > confirmed_bytes => {
                    (advanced_at, confirmed_bytes) = (Instant::now(), byte_count);
                    progress.record_advance();
                    // Probes reach the right aggregator, so nothing has to be estimated.
                    drain_time = Duration::ZERO;
                }
                Probe::OnlyOthersAnswer => {
                    return Err(Interruption::Unresponsive(advanced_at.elapsed()));
                }
                _ if advanced_at.elapsed() >= min_stall_timeout + drain_time => {
                    return Err(Interruption::Failed(RequestError::Timeout(
                        advanced_at.elapsed(),
                    )));
                }
                _ => {}
            }
        }
    }

    /// Looks up the upload at its own aggregator and, if that fails, at a few others.
    async fn probe(&self, url_index: usize) -> Probe {
        if let Ok(probe) = self.probe_url(url_index).await {
            return probe;
        }
        let others = self
            .failover
            .policy
            .list_usable_urls()
            .filter(|&index| index != url_index)
            .take(2 * PROBED_OTHER_COUNT);
        let probe_other = |(rank, index)| async move {
            if rank >= PROBED_OTHER_COUNT {
                sleep(SECOND_PROBE_DELAY).await;
            }
            self.probe_url(index).await
        };
        let probes = Vec::from_iter(others.enumerate().map(probe_other).map(Box::pin));
        if probes.is_empty() {
            return Probe::NoAnswer;
        }
        // A link that has only just recovered, or is merely slow, gives no quick answer.
        match timeout(PROBE_DELAY, select_ok(probes)).await {
            Ok(Ok((Probe::Decided(reply), _))) if reply.status == 200 => Probe::Decided(reply),
            // A refusal counts only against the URL that gave it.
            Ok(Ok(_)) => Probe::OnlyOthersAnswer,
            _ => Probe::NoAnswer,
        }
    }

    async fn probe_url(&self, url_index: usize) -> Result<Probe, RequestError> {
        let reply = self.look_up_receipt(url_index).await?;
        match (self.upload.ticket).parse_reply(&self.trust.get_trust(), reply.status, &reply.body) {
            Ok(UploadStep::Send { offset }) => Ok(Probe::Received(offset)),
            Err(error) if !error.is_final_refusal() => Err(error),
            _ => Ok(Probe::Decided(reply)),
        }
    }

    fn build_headers(&self, url_index: usize, offset: u64) -> Vec<(&'static str, String)> {
        let (mut headers, route) = (
            self.upload.ticket.build_headers(offset),
            self.routes[url_index],
        );
        headers.extend((route > 0).then(|| (ROUTE_HEADER, route.to_string())));
        headers.extend((self.group).map(|group| (GROUP_HEADER, group.number.to_string())));
        headers
    }

    fn build_send_headers(&self, url_index: usize, offset: u64) -> Vec<(&'static str, String)> {
        let mut headers = self.build_headers(url_index, offset);
        headers.push(self.trust.get_trust().build_receipt_keys_header());
        headers.extend(self.receipt_header.clone());
        let length = self.upload.body.len() as u64 - offset;
        headers.push((CONTENT_LENGTH.as_str(), length.to_string()));
        headers
    }

    async fn look_up_receipt(&self, url_index: usize) -> Result<Reply, RequestError> {
        let path = self.upload.ticket.build_path();
        let headers = self.build_headers(url_index, 0);
        self.aggregators
            .get(
                url_index,
                &path,
                &headers,
                self.failover.policy.get_reply_timeout(),
            )
            .await
    }
}

/// How long full buffers would take to empty at the rate seen so far.
fn estimate_drain_time(sent_bytes: u64, elapsed: Duration) -> Duration {
    elapsed.mul_f64(MAX_BUFFERED_BYTES as f64 / sent_bytes.max(MAX_BUFFERED_BYTES) as f64)
}

enum Probe {
    /// The reply is a receipt or a final refusal.
    Decided(Reply),
    /// The aggregator holds this many bytes. Behind a load balancer it may be another aggregator.
    Received(u64),
    OnlyOthersAnswer,
    NoAnswer,
}
