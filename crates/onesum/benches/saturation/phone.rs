//! One phone: the real client, on a paced link and a connection of its own.
//!
//! Most phones of an overload never get in, and their uploads would not fit in memory. A refusal
//! leaves nothing at the server, so the client sends a placeholder. Its transport substitutes an
//! upload from the [`Stock`], and returns that upload after a refusal.

use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use axum::http::header::CONTENT_LENGTH;
use axum::http::{Request, Response};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use onesum_client::{
    BodyStream, Client, ClientOptions, HttpTransport, PreparedUpload, RequestError, Transport,
};
use onesum_protocol::Trust;
use onesum_protocol::api::{ErrorCode, OFFSET_HEADER, Problem};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use url::Url;

use crate::stock::{Stock, Upload};

/// Uplinks are log-uniform, from the median over this to the median times this.
const UPLINK_SPREAD: f64 = 4.0;

/// What the phones of one round share.
pub struct Fleet {
    pub trust: Arc<Trust>,
    pub urls: Vec<Url>,
    pub median_bytes_per_second: f64,
    pub placeholder: PreparedUpload,
    pub stock: Arc<Stock>,
    /// Ends the phones that hold no upload.
    pub stopped: CancellationToken,
    pub refusal_count: AtomicU64,
    /// The body bytes that the HTTP stacks have taken.
    pub sent_bytes: AtomicU64,
}

/// A phone that got a receipt.
#[derive(Clone, Copy)]
pub struct Member {
    pub value: i32,
    pub receipted_at: Instant,
    /// From the last byte that the HTTP stack took.
    pub receipt_latency: Duration,
    /// From the phone's start, less the upload's time at its link speed.
    pub excess_wait: Duration,
}

#[derive(Clone, Copy)]
enum Phase {
    Waiting,
    Uploading,
    Receipted(Member),
}

struct PhoneTransport {
    fleet: Arc<Fleet>,
    http: HttpTransport,
    bytes_per_second: f64,
    started_at: Instant,
    last_byte_at: Arc<Mutex<Instant>>,
    /// The phone's upload, and how many requests other than admission probes have named it.
    held: tokio::sync::Mutex<Option<(Upload, usize)>>,
    phase: watch::Sender<Phase>,
}

impl Fleet {
    /// Returns `None` if the fleet stopped while the phone was waiting to get in.
    pub async fn run_phone(self: Arc<Self>) -> anyhow::Result<Option<Member>> {
        let (phase_sender, mut phase) = watch::channel(Phase::Waiting);
        let speed_factor = UPLINK_SPREAD.powf(rand::random_range(-1.0..1.0));
        let transport = Arc::new(PhoneTransport {
            fleet: self.clone(),
            http: HttpTransport::new(self.trust.tls_authority.as_deref(), &self.urls)?,
            bytes_per_second: self.median_bytes_per_second * speed_factor,
            started_at: Instant::now(),
            last_byte_at: Arc::new(Instant::now().into()),
            held: None.into(),
            phase: phase_sender,
        });
        let (trust, urls) = (self.trust.clone(), self.urls.clone());
        let defaults = ClientOptions::default();
        let options = ClientOptions {
            retry_timeout: defaults.outage_timeout,
            ..defaults
        };
        let client = Client::with_transport(trust, urls, transport, options)?;
        let submit = async {
            client.fetch_open_round().await?;
            client.upload(&self.placeholder).await.map(drop)
        };
        let mut stopped_phase = phase.clone();
        let wait_for_stop = async {
            self.stopped.cancelled().await;
            let _ = stopped_phase
                .wait_for(|phase| matches!(phase, Phase::Waiting))
                .await;
        };
        tokio::select! {
            result = submit => result?,
            () = wait_for_stop => {}
            _ = phase.wait_for(|phase| matches!(phase, Phase::Receipted(_))) => {}
        }
        Ok(match *phase.borrow() {
            Phase::Receipted(member) => Some(member),
            _ => None,
        })
    }
}

#[async_trait]
impl Transport for PhoneTransport {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let uri = request.uri().to_string();
        let Some(base_url) = uri.strip_suffix(&self.fleet.placeholder.ticket.build_path()) else {
            return self.http.send(request).await;
        };
        let is_probe = (request.headers().get(CONTENT_LENGTH)).is_some_and(|length| length == "1");
        let upload = self.hold_upload(usize::from(!is_probe)).await;
        let request = self.substitute_upload(request, base_url, &upload.prepared);
        let (head, body) = self.http.send(request).await?.into_parts();
        let chunks: Result<Vec<_>, _> = body.try_collect().await;
        let body = (chunks.map_err(|error| RequestError::Connection(error.to_string()))?).concat();
        if head.status.is_success() {
            (self.phase).send_replace(Phase::Receipted(self.describe_member(&upload)));
            return pending().await;
        }
        let problem = serde_json::from_slice::<Problem>(&body);
        if problem.is_ok_and(|problem| problem.code == ErrorCode::Overloaded) {
            self.fleet.refusal_count.fetch_add(1, Ordering::Relaxed);
            if let Some((upload, _)) = self.held.lock().await.take_if(|held| held.1 <= 1) {
                self.fleet.stock.add_upload(upload);
                self.phase.send_replace(Phase::Waiting);
            }
        }
        let body = stream::iter([Ok(body.into())]).boxed();
        Ok(Response::from_parts(head, body))
    }
}

impl PhoneTransport {
    async fn hold_upload(&self, request_count: usize) -> Upload {
        let mut held = self.held.lock().await;
        if let Some((upload, total_count)) = &mut *held {
            *total_count += request_count;
            return upload.clone();
        }
        let Some(upload) = self.fleet.stock.take_upload().await else {
            return pending().await;
        };
        *held = Some((upload.clone(), request_count));
        self.phase.send_replace(Phase::Uploading);
        upload
    }

    fn substitute_upload(
        &self,
        request: Request<Option<BodyStream>>,
        base_url: &str,
        upload: &PreparedUpload,
    ) -> Request<Option<BodyStream>> {
        let (mut head, body) = request.into_parts();
        let offset: usize = (head.headers.get(OFFSET_HEADER))
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .unwrap_or(0);
        let uri = format!("{base_url}{}", upload.ticket.build_path());
        head.uri = uri.parse().expect("only the device id has changed");
        for (name, value) in upload.ticket.build_headers(offset as u64) {
            (head.headers).insert(name, value.parse().expect("the header is ASCII"));
        }
        let body = body.map(|chunks| self.pace_body(chunks, upload.body.slice(offset..)));
        Request::from_parts(head, body)
    }

    /// Yields `body` in the sizes of `chunks`, each when the link would have carried it.
    fn pace_body(&self, chunks: BodyStream, mut body: Bytes) -> BodyStream {
        let (fleet, last_byte_at) = (self.fleet.clone(), self.last_byte_at.clone());
        let (bytes_per_second, mut due_at) = (self.bytes_per_second, None);
        let pace_chunk = move |chunk: Bytes| {
            let due_at = due_at.get_or_insert_with(Instant::now);
            *due_at += Duration::from_secs_f64(chunk.len() as f64 / bytes_per_second);
            let (chunk, delay) = (body.split_to(chunk.len()), sleep_until(*due_at));
            let (fleet, last_byte_at) = (fleet.clone(), last_byte_at.clone());
            async move {
                delay.await;
                (fleet.sent_bytes).fetch_add(chunk.len() as u64, Ordering::Relaxed);
                *last_byte_at.lock().unwrap() = Instant::now();
                Ok(chunk)
            }
        };
        chunks.and_then(pace_chunk).boxed()
    }

    fn describe_member(&self, upload: &Upload) -> Member {
        let transfer_seconds = upload.prepared.body.len() as f64 / self.bytes_per_second;
        Member {
            value: upload.value,
            receipted_at: Instant::now(),
            receipt_latency: self.last_byte_at.lock().unwrap().elapsed(),
            excess_wait: (self.started_at.elapsed())
                .saturating_sub(Duration::from_secs_f64(transfer_seconds)),
        }
    }
}
