//! One phone's network link: its speed, and its scripted faults.
//!
//! The link is a [`Transport`] below the client's retry logic and above its HTTP stack, so the
//! client reacts to a fault as it would on a real network.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use http::{Request, Response};
use onesum_client::{BodyStream, RequestError, Transport};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::body::Body;
use super::connections::UploadSlot;
use super::recorder::{Recorder, read_offset};
use crate::plan::{Fault, FaultKind, Speed};

/// The time for the HTTP stack to write the bytes before a fault to its socket.
pub(super) const FLUSH_DELAY: Duration = Duration::from_millis(20);
/// A shorter wait is left to accumulate, because the timer's resolution is a millisecond.
const MIN_SLEEP: Duration = Duration::from_millis(1);
/// The most time that a link makes up for, after a late timer or a reader that did not read.
const MAX_CATCH_UP: Duration = Duration::from_millis(250);
/// A download pauses once in this many bytes. The socket buffers between the two ends hold more, so
/// the server cannot tell.
const DOWNLOAD_STEP_BYTES: usize = 256 << 10;

type SendResult = Result<Response<BodyStream>, RequestError>;

/// A link's speeds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shape {
    pub uplink: Speed,
    pub downlink: Speed,
    pub write_bytes: usize,
}

/// The time that a phone's transfers have lost to the generator.
#[derive(Clone, Default)]
pub(super) struct TransferLag(Arc<Mutex<Duration>>);

impl TransferLag {
    /// Adds the part of `delay` that the link does not make up for.
    pub fn record_delay(&self, delay: Duration) {
        *self.0.lock() += delay.saturating_sub(MAX_CATCH_UP);
    }

    /// Records the time until the returned value is dropped, so also that of a cancelled wait.
    pub fn start_timer(&self) -> LagTimer<'_> {
        LagTimer(self, Instant::now())
    }

    pub fn get_total(&self) -> Duration {
        *self.0.lock()
    }
}

pub(super) struct LagTimer<'a>(&'a TransferLag, Instant);

impl Drop for LagTimer<'_> {
    fn drop(&mut self) {
        self.0.record_delay(self.1.elapsed());
    }
}

/// What all links of one phone share.
#[derive(Clone, Default)]
pub(super) struct Sender {
    /// It replaces the bytes of each upload. The phone frees it once it has its verdict or drops out.
    pub body: Arc<OnceLock<Weak<Body>>>,
    pub lag: TransferLag,
    pub slot: Arc<Mutex<UploadSlot>>,
    /// Held by the request whose connection the phone's slot counts.
    pub slot_user: Arc<tokio::sync::Mutex<()>>,
}

pub(super) struct Link {
    http: Arc<dyn Transport>,
    recorder: Arc<Recorder>,
    shape: Shape,
    sender: Sender,
    /// The faults still to come, by ascending offset.
    faults: Mutex<VecDeque<Fault>>,
    dropped_out: CancellationToken,
    /// The request of a phone that went silent. Its connection stays open while this exists.
    silent_request: Mutex<Option<BoxFuture<'static, SendResult>>>,
}

impl Link {
    pub fn new(
        http: Arc<dyn Transport>,
        recorder: Arc<Recorder>,
        shape: Shape,
        sender: Sender,
        faults: &[Fault],
    ) -> Self {
        Self {
            http,
            recorder,
            shape,
            sender,
            faults: Mutex::new(faults.iter().copied().collect()),
            dropped_out: CancellationToken::new(),
            silent_request: Mutex::default(),
        }
    }

    /// Returns once a fault has made the phone drop out. The caller must then drop its client.
    pub async fn wait_for_dropout(&self) {
        self.dropped_out.cancelled().await;
    }

    /// Keeps a silent phone's connection open until the server gives up on it.
    pub async fn hold_silent_connection(&self) {
        let request = self.silent_request.lock().take();
        if let Some(request) = request {
            drop(request.await);
            self.recorder.mark_reply_lost();
        }
    }

    async fn send_upload(&self, request: Request<BodyStream>) -> SendResult {
        let fault = self.faults.lock().front().copied();
        let (offset, lag) = (read_offset(&request), &self.sender.lag);
        let byte_limit = fault.map_or(usize::MAX, |fault| fault.offset.saturating_sub(offset));
        let reached_fault = CancellationToken::new();
        let request = request.map(|mut body| {
            if let Some(source) = self.sender.body.get().and_then(Weak::upgrade) {
                body = source.fill_stream(body, offset, lag.clone());
            }
            let writes = pace_stream(
                split_chunks(body, self.shape.write_bytes),
                self.shape.uplink,
                1,
                lag.clone(),
            );
            Some(truncate_stream(writes, byte_limit, reached_fault.clone()))
        });
        let mut exchange = self
            .recorder
            .clone()
            .send(self.http.clone(), request)
            .boxed();

        let Some(fault) = fault else {
            return exchange.await;
        };
        tokio::select! {
            biased;
            () = reached_fault.cancelled() => {}
            reply = &mut exchange => return reply,
        }
        // A dropout's fault stays, because the client may cancel this future and send again. Its
        // body is valid only up to the header, and must never arrive whole.
        let is_transient = matches!(fault.kind, FaultKind::Break | FaultKind::LoseReply);
        if is_transient {
            self.faults.lock().pop_front();
        }
        match fault.kind {
            FaultKind::GoSilent => *self.silent_request.lock() = Some(exchange),
            FaultKind::LoseReply => {
                drop(exchange.await);
                self.recorder.mark_reply_lost();
            }
            FaultKind::Break | FaultKind::DropOut => {
                sleep(FLUSH_DELAY).await;
                drop(exchange);
            }
        }
        if is_transient {
            return Err(RequestError::Connection(
                "the simulated connection broke".to_owned(),
            ));
        }
        self.dropped_out.cancel();
        pending().await
    }
}

#[async_trait]
impl Transport for Link {
    async fn send(&self, request: Request<Option<BodyStream>>) -> SendResult {
        // No aggregator reads a probe's byte, so it is neither regenerated nor subject to a fault.
        let is_probe = self.recorder.is_admission_probe(&request);
        match request.into_parts() {
            (head, Some(body)) if !is_probe => {
                self.send_upload(Request::from_parts(head, body)).await
            }
            (head, body) => {
                let response = self
                    .recorder
                    .clone()
                    .send(self.http.clone(), Request::from_parts(head, body))
                    .await?;
                Ok(response.map(|body| {
                    pace_stream(
                        body,
                        self.shape.downlink,
                        DOWNLOAD_STEP_BYTES,
                        self.sender.lag.clone(),
                    )
                }))
            }
        }
    }
}

fn split_chunks(body: BodyStream, max_bytes: usize) -> BodyStream {
    let split_chunk = move |chunk: Bytes| {
        let starts = (0..chunk.len()).step_by(max_bytes);
        stream::iter(
            starts.map(move |start| Ok(chunk.slice(start..chunk.len().min(start + max_bytes)))),
        )
    };
    body.map_ok(split_chunk).try_flatten().boxed()
}

/// Delays each chunk that reaches a multiple of `step_bytes` until a link of `speed` would have
/// carried its last byte.
///
/// A late timer does not slow the link down. A long pause is not made up for, since that would
/// hide it from the excess wait.
fn pace_stream(body: BodyStream, speed: Speed, step_bytes: usize, lag: TransferLag) -> BodyStream {
    let (mut last_due, mut byte_count) = (None, 0);
    let delay_chunk = move |chunk: Bytes| {
        let now = Instant::now();
        let delay = last_due.map_or(Duration::ZERO, |due| now.duration_since(due));
        let due = last_due.unwrap_or(now)
            + delay.saturating_sub(MAX_CATCH_UP)
            + speed.compute_transfer_time(chunk.len());
        last_due = Some(due);
        byte_count += chunk.len();
        let ends_step = byte_count % step_bytes < chunk.len();
        let lag = lag.clone();
        async move {
            if ends_step && due > Instant::now() + MIN_SLEEP {
                sleep_until(due).await;
                lag.record_delay(due.elapsed());
            }
            Ok(chunk)
        }
    };
    body.and_then(delay_chunk).boxed()
}

/// Passes `byte_limit` bytes, cancels `reached` with the last of them, and then never ends. It
/// drops `body` at that point, which frees the phone's buffer.
fn truncate_stream(body: BodyStream, byte_limit: usize, reached: CancellationToken) -> BodyStream {
    let chunks = stream::unfold(Some((body, byte_limit, reached)), |state| async move {
        let Some((mut body, byte_limit, reached)) = state else {
            return pending().await;
        };
        match body.next().await? {
            Ok(chunk) if chunk.len() >= byte_limit => {
                reached.cancel();
                Some((Ok(chunk.slice(..byte_limit)), None))
            }
            item => {
                let byte_limit = byte_limit - item.as_ref().map_or(0, Bytes::len);
                Some((item, Some((body, byte_limit, reached))))
            }
        }
    });
    chunks.boxed()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use onesum_protocol::api::TASKS_PATH;
    use onesum_protocol::testing::Fixture;
    use onesum_protocol::{DeviceId, RoundNumber};
    use tokio::time::timeout;

    use super::*;
    use crate::history::Clock;

    /// Takes bodies in another task, as the HTTP stack does, and never replies.
    #[derive(Default)]
    struct SilentServer {
        longest_body_bytes: Arc<AtomicUsize>,
    }

    #[async_trait]
    impl Transport for SilentServer {
        async fn send(&self, request: Request<Option<BodyStream>>) -> SendResult {
            let longest_body_bytes = self.longest_body_bytes.clone();
            let count_chunk = move |byte_count, chunk: Bytes| {
                longest_body_bytes.fetch_max(byte_count + chunk.len(), Relaxed);
                async move { Ok(byte_count + chunk.len()) }
            };
            tokio::spawn(request.into_body().unwrap().try_fold(0, count_chunk));
            pending().await
        }
    }

    /// The client abandons a request that seems stalled, at any moment, and then sends another.
    #[tokio::test(start_paused = true)]
    async fn a_dropout_sends_nothing_past_its_fault_however_its_request_ends() {
        let (server, url) = (Arc::new(SilentServer::default()), "http://127.0.0.1");
        let recorder = Recorder::new(
            Arc::new(Fixture::new(1).trust),
            [url.parse().unwrap()].into(),
            Clock::start(),
            RoundNumber::FIRST,
            DeviceId([0; 16]),
        );
        let speed = Speed {
            bytes_per_second: 10_000.0,
        };
        let shape = Shape {
            uplink: speed,
            downlink: speed,
            write_bytes: 100,
        };
        for kind in [FaultKind::DropOut, FaultKind::GoSilent] {
            for cancellation_ms in 0..50 {
                let faults = [Fault { offset: 40, kind }];
                let link = Link::new(
                    server.clone(),
                    recorder.clone(),
                    shape,
                    Sender::default(),
                    &faults,
                );
                for timeout_ms in [cancellation_ms, 1_000] {
                    let request = Request::put(format!("{url}{TASKS_PATH}"));
                    let sending = link.send(request.body(Some(build_stream(&[100]))).unwrap());
                    let result = timeout(Duration::from_millis(timeout_ms), sending).await;
                    assert!(result.is_err());
                }
                let byte_count = server.longest_body_bytes.load(Relaxed);
                assert_eq!(byte_count, 40, "{kind:?} after {cancellation_ms} ms");
                assert!(link.wait_for_dropout().now_or_never().is_some());
            }
        }
    }

    fn build_stream(chunk_sizes: &'static [usize]) -> BodyStream {
        stream::iter(chunk_sizes)
            .map(|&size| Ok(vec![0; size].into()))
            .boxed()
    }

    #[tokio::test(start_paused = true)]
    async fn writes_follow_the_link_speed() {
        let start = Instant::now();
        let writes = pace_stream(
            split_chunks(build_stream(&[250, 100]), 100),
            Speed {
                bytes_per_second: 100.0,
            },
            1,
            TransferLag::default(),
        );
        let writes: Vec<_> = writes
            .map(|chunk| (chunk.unwrap().len(), start.elapsed().as_millis()))
            .collect()
            .await;
        assert_eq!(writes, [(100, 1000), (100, 2000), (50, 2500), (100, 3500)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_does_not_make_up_for_a_long_pause() {
        let speed = Speed {
            bytes_per_second: 100.0,
        };
        let lag = TransferLag::default();
        let mut writes = pace_stream(build_stream(&[100, 100, 100]), speed, 1, lag.clone());
        writes.next().await;
        sleep(Duration::from_secs(5)).await;
        let start = Instant::now();
        writes.next().await;
        assert_eq!(start.elapsed() + MAX_CATCH_UP, Duration::from_secs(1));

        // That pause was the reader's. A late timer is the generator's.
        assert_eq!(lag.get_total(), Duration::ZERO);
        assert!(writes.next().now_or_never().is_none());
        tokio::time::advance(Duration::from_secs(3)).await;
        writes.next().await;
        assert_eq!(lag.get_total() + MAX_CATCH_UP, Duration::from_secs(2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_truncated_stream_stops_at_the_exact_byte_and_stays_open() {
        for byte_limit in [1, 10, 19, 20] {
            let reached = CancellationToken::new();
            let mut body = truncate_stream(build_stream(&[10, 10]), byte_limit, reached.clone());
            let mut byte_count = 0;
            while !reached.is_cancelled() {
                byte_count += body.next().await.unwrap().unwrap().len();
            }
            assert_eq!(byte_count, byte_limit);
            assert!(body.next().now_or_never().is_none());
        }
    }
}
