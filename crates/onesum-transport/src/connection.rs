//! Serves one accepted connection, from its TLS handshake to its lingering close.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::{BoxError, Router};
use http::header::CONNECTION;
use http::{HeaderValue, Request, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::activity::{Activity, IDLE_GRACE_PERIOD};
use crate::burst_socket::ExpectedBytes;
use crate::eviction::{EvictionReason, Evictor};
use crate::guarded_io::{GuardedStream, RequestBody, ResponseBody};
use crate::self_wake::absorb_self_wakes;

/// Bounds the wait for a request's headers, including the idle time since the last response.
pub(crate) const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_HEADER_BYTES: usize = 16 << 10;
/// Bounds the read buffer: 10,000 connections that all upload at full speed hold 640 MiB.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// Long enough to receive a 12.8 MB body at 1 Mbit/s.
const LINGER_TIMEOUT: Duration = Duration::from_secs(120);
const LINGER_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const LINGER_TIMEOUT_ON_SHUTDOWN: Duration = Duration::from_secs(1);
const MAX_LINGER_BYTES: u64 = 256 << 20;
const LINGER_BUFFER_BYTES: usize = 4 << 10;

/// What the connections of one server share.
pub(crate) struct ConnectionHandler {
    pub(crate) router: Router,
    pub(crate) acceptor: Option<TlsAcceptor>,
    pub(crate) shutdown: CancellationToken,
}

impl ConnectionHandler {
    /// Serves `socket` until the peer closes it, it times out, it is evicted or the server drains.
    pub(crate) async fn serve_socket(
        &self,
        mut socket: impl Socket,
        evictor: Evictor,
        expected_bytes: ExpectedBytes,
    ) {
        let serving = async {
            if let Err(error) = self
                .serve_requests(
                    &mut socket,
                    Activity::new(evictor.clone(), expected_bytes.clone()),
                )
                .await
            {
                tracing::debug!(%error, "connection failed");
            }
            let _eviction =
                evictor.allow_eviction(EvictionReason::WaitingForPeer, IDLE_GRACE_PERIOD);
            // Nothing waits for discarded bytes, so they are read in whole bursts.
            expected_bytes.set(MAX_LINGER_BYTES);
            self.close_with_linger(&mut socket).await;
        };
        tokio::select! {
            () = serving => {}
            () = evictor.wait_for_eviction() => tracing::debug!("connection evicted"),
        }
    }

    async fn serve_requests(
        &self,
        socket: impl Socket,
        activity: Arc<Activity>,
    ) -> Result<(), BoxError> {
        let Some(acceptor) = &self.acceptor else {
            return self.serve_http(socket, activity).await;
        };
        let handshake = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket));
        match self.shutdown.run_until_cancelled(handshake).await {
            Some(stream) => self.serve_http(stream??, activity).await,
            None => Ok(()),
        }
    }

    async fn serve_http(
        &self,
        stream: impl Socket,
        activity: Arc<Activity>,
    ) -> Result<(), BoxError> {
        let stream = TokioIo::new(GuardedStream::new(stream, Arc::clone(&activity)));
        let service = service_fn(|request| handle_request(self.router.clone(), &activity, request));
        // A child token has its own lock, so connections do not contend when they poll it.
        let shutdown = self.shutdown.child_token();
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                .max_header_size(MAX_HEADER_BYTES)
                .max_buf_size(MAX_BUFFER_BYTES)
                .serve_connection(stream, service)
        );
        tokio::select! {
            biased;
            result = absorb_self_wakes(&mut connection) => return Ok(result?),
            () = shutdown.cancelled() => {}
        }
        // hyper would wait for the rest of incomplete headers; no request is in flight yet.
        if activity.is_idle() {
            return Ok(());
        }
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }

    /// Discards input until the peer closes. Closing a socket with unread input sends a reset,
    /// which would destroy an early error response before a client that is still sending reads it.
    async fn close_with_linger(&self, mut socket: impl Socket) {
        // This fails only if the socket is already closed, and then the first read ends the loop.
        let _ = socket.shutdown().await;
        let discarding = async {
            let mut input = socket.take(MAX_LINGER_BYTES);
            let mut buffer = Vec::with_capacity(LINGER_BUFFER_BYTES);
            while let Ok(Ok(1..)) =
                timeout(LINGER_SILENCE_TIMEOUT, input.read_buf(&mut buffer)).await
            {
                buffer.clear();
            }
        };
        tokio::select! {
            _ = timeout(LINGER_TIMEOUT, discarding) => {}
            () = async {
                self.shutdown.cancelled().await;
                sleep(LINGER_TIMEOUT_ON_SHUTDOWN).await;
            } => {}
        }
    }
}

/// A byte stream to one peer.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

fn handle_request(
    router: Router,
    activity: &Arc<Activity>,
    request: Request<Incoming>,
) -> impl Future<Output = Result<Response<ResponseBody>, Infallible>> + use<> {
    let _request = activity.start_request();
    let request = request.map(|body| RequestBody::new(body, activity));
    let is_consumed = request.body().get_consumed_flag();
    async move {
        let mut response = TowerToHyperService::new(router).call(request).await?;
        // hyper closes a connection with an unread body; the header stops the client reusing it.
        if !is_consumed.load(Ordering::Relaxed) {
            response
                .headers_mut()
                .insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response.map(|body| ResponseBody { body, _request }))
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::{get, put};
    use bytes::Bytes;
    use tokio::io::{DuplexStream, duplex};
    use tokio::task::JoinHandle;
    use tokio::time::Instant;

    use super::*;
    use crate::activity::DOWNLOAD_GRACE_PERIOD;
    use crate::eviction::EvictionQueue;
    use crate::guarded_io::STALL_TIMEOUT;

    /// Serves one connection, and returns the client's end of it.
    fn connect(
        queue: &Arc<EvictionQueue>,
        expected_bytes: ExpectedBytes,
    ) -> (DuplexStream, JoinHandle<()>) {
        let handler = ConnectionHandler {
            router: Router::new()
                .route("/upload", put(async |_body: Bytes| ()))
                .route("/download", get(async || vec![0u8; 1 << 20])),
            acceptor: None,
            shutdown: CancellationToken::new(),
        };
        let ((client, server), evictor) = (duplex(1 << 18), Evictor::new(Arc::clone(queue)));
        let serving = async move { handler.serve_socket(server, evictor, expected_bytes).await };
        (client, tokio::spawn(serving))
    }

    /// Sends `input`, then neither sends nor reads. Returns how long the server kept the connection.
    async fn measure_connection_lifetime(input: &[u8]) -> Duration {
        let (mut client, serving) = connect(&Arc::default(), ExpectedBytes::default());
        client.write_all(input).await.unwrap();
        let start = Instant::now();
        serving.await.unwrap();
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_never_waits_for_more_than_the_rest_of_the_body() {
        let expected_bytes = ExpectedBytes::default();
        let (mut client, _serving) = connect(&Arc::default(), expected_bytes.clone());
        let body = vec![0; 1_500_000];
        let head = format!(
            "PUT /upload HTTP/1.1\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        client.write_all(head.as_bytes()).await.unwrap();
        let (mut unsent_bytes, mut burst_sizes) = (body.len(), Vec::new());
        for piece in body.chunks(99_000) {
            client.write_all(piece).await.unwrap();
            unsent_bytes -= piece.len();
            sleep(Duration::from_millis(1)).await;
            burst_sizes.push(expected_bytes.compute_burst_size());
            assert!(expected_bytes.compute_burst_size() <= unsent_bytes.max(1));
        }
        assert_eq!(burst_sizes[0], 1 << 20);
        assert_eq!(burst_sizes[13..], [114_000 - (16 << 10), 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connections_are_evicted_first_then_downloads_and_polls_but_no_upload() {
        let queue = Arc::default();
        let [mut upload, mut download, mut poll, idle] =
            [(); 4].map(|()| connect(&queue, ExpectedBytes::default()));
        let upload_head = b"PUT /upload HTTP/1.1\r\ncontent-length: 100\r\n\r\n";
        upload.0.write_all(upload_head).await.unwrap();
        let download_head = b"GET /download HTTP/1.1\r\n\r\n";
        download.0.write_all(download_head).await.unwrap();
        for _ in 0..=DOWNLOAD_GRACE_PERIOD.as_secs() {
            sleep(Duration::from_secs(1)).await;
            upload.0.write_u8(0).await.unwrap();
            download.0.read_exact(&mut [0; 1024]).await.unwrap();
            poll.0.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        for expected_count in [1, 2, 3, 3] {
            queue.evict_oldest();
            sleep(Duration::from_millis(1)).await;
            let is_closed = [&idle, &download, &poll, &upload].map(|(_, task)| task.is_finished());
            assert_eq!(is_closed, [0, 1, 2, 3].map(|index| index < expected_count));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_peers_time_out_in_every_phase() {
        let cases: [(&[u8], Duration); 5] = [
            (b"", HEADER_TIMEOUT),
            (b"GET / HTTP/1.1\r\n", HEADER_TIMEOUT),
            (b"GET / HTTP/1.1\r\n\r\n", HEADER_TIMEOUT),
            (
                b"PUT /upload HTTP/1.1\r\ncontent-length: 2\r\n\r\n1",
                STALL_TIMEOUT,
            ),
            (b"GET /download HTTP/1.1\r\n\r\n", STALL_TIMEOUT),
        ];
        for (input, expected_timeout) in cases {
            assert_eq!(
                measure_connection_lifetime(input).await.as_secs(),
                (expected_timeout + LINGER_SILENCE_TIMEOUT).as_secs(),
                "{}",
                input.escape_ascii()
            );
        }
    }
}
