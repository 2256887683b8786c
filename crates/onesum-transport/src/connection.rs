//! Serves one accepted connection, from its TLS handshake to its lingering close.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::{BoxError, Router};
use futures::FutureExt;
use futures::future::OptionFuture;
use http::header::CONNECTION;
use http::{HeaderValue, Request, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;

use crate::activity::{Activity, ConnectionHandle};
use crate::body_reader::BodySource;
use crate::burst_socket::{BurstSocket, ExpectedBytes};
use crate::eviction::ConnectionClass::{LongResponse, Requesting};
use crate::eviction::Evictor;
use crate::guarded_io::{GuardedStream, RequestBody, ResponseBody};
use crate::handshake_queue::{HandshakeQueue, PeerNetwork};
use crate::low_priority::LowPriorityQueue;
use crate::peer_stream::PeerStream;
use crate::self_wake::absorb_self_wakes;
use crate::shared_stream::SharedStream;
use crate::small_body::SmallBody;
use crate::tls::TlsAcceptor;

/// The memory to allow for one connection: 64 KiB of TLS records that its peer has not yet taken,
/// a record of input in each of the TLS session and hyper, and its task. A long poll uses about a quarter.
pub const CONNECTION_MEMORY_BYTES: u64 = 112 << 10;

/// Bounds the wait for a request's headers, including the idle time since the last response.
pub(crate) const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Counts from the accept, and so includes the wait in the [`HandshakeQueue`].
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_HEADER_BYTES: usize = 16 << 10;
/// Bounds hyper's read buffer, which never shrinks.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// TLS delivers records of at most 16 KiB, so a larger buffer saves no work.
const MAX_BUFFER_BYTES_WITH_TLS: usize = 17 << 10;
/// Long enough to receive a 14 MB body at 1 Mbit/s.
const LINGER_TIMEOUT: Duration = Duration::from_secs(120);
const LINGER_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const LINGER_TIMEOUT_ON_SHUTDOWN: Duration = Duration::from_secs(1);
const MAX_LINGER_BYTES: u64 = 256 << 20;

/// What the connections of one server share.
pub(crate) struct ConnectionHandler {
    pub(crate) router: Router,
    pub(crate) acceptor: Option<TlsAcceptor>,
    pub(crate) handshake_queue: HandshakeQueue,
    pub(crate) low_priority_queue: LowPriorityQueue,
    pub(crate) shutdown: CancellationToken,
}

impl ConnectionHandler {
    /// Serves `socket` until the peer closes it, it times out, it is evicted or the server drains.
    pub(crate) async fn serve_tcp_stream(
        &self,
        socket: TcpStream,
        network: PeerNetwork,
        evictor: Evictor,
    ) {
        let activity = Activity::new(evictor, ExpectedBytes::default());
        let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
        if needs_handshake_queue(self.acceptor.as_ref()) {
            let waiting = async {
                socket.peek(&mut [0]).await?;
                activity.record_queued();
                self.handshake_queue.wait_for_turn(&socket, network).await
            };
            let waiting = (activity.evictor.evicted).run_until_cancelled(waiting);
            let result = self.run_handshake_step(deadline, waiting.map(Option::transpose));
            if !matches!(result.await, Ok(Some(()))) {
                return tracing::debug!("closed a connection before its TLS handshake");
            }
            activity.record_handshake_turn();
        }
        let socket = BurstSocket::new(socket, activity.expected_bytes.clone());
        self.serve_socket(socket, activity, deadline).await;
    }

    async fn serve_socket(
        &self,
        socket: impl Socket,
        activity: Arc<Activity>,
        handshake_deadline: Instant,
    ) {
        let serving = async {
            let mut silent_activity = Some(Arc::clone(&activity));
            let observed_socket = InspectReader::new(socket, move |_| {
                if let Some(activity) = silent_activity.take() {
                    activity.record_first_read();
                }
            });
            let mut stream = PeerStream::<Box<dyn Socket>>::new(Box::new(observed_socket));
            let mut result = self.accept_tls(&mut stream, handshake_deadline).await;
            let chain = stream.list_peer_certificates();
            let stream = SharedStream::new(stream);
            if result.is_ok() {
                // A future has room for its largest state, even while its connection lingers.
                let serving = Box::pin(async {
                    tokio::select! {
                     biased;
                     Some(()) = OptionFuture::from(self.acceptor.as_ref().map(|acceptor| acceptor.wait_for_revocation(chain))) => None,
                     result = self.serve_http(&stream, &activity) => Some(result),
                    }
                });
                let Some(served) = serving.await else {
                    return tracing::debug!("closed a connection whose certificate is revoked");
                };
                result = served;
            }
            if let Err(error) = result {
                tracing::debug!(%error, "connection failed");
            }
            activity.record_idle();
            // Nothing waits for discarded bytes, so they are read in whole bursts.
            activity.expected_bytes.set(MAX_LINGER_BYTES);
            self.close_with_linger(stream).await;
        };
        tokio::select! {
            () = serving => {}
            () = activity.evictor.evicted.cancelled() => tracing::debug!("connection evicted"),
        }
    }

    async fn accept_tls(
        &self,
        stream: &mut PeerStream<impl Socket>,
        deadline: Instant,
    ) -> Result<(), BoxError> {
        let Some(acceptor) = &self.acceptor else {
            return Ok(());
        };
        self.run_handshake_step(deadline, stream.accept_tls(acceptor))
            .await
    }

    async fn run_handshake_step<T>(
        &self,
        deadline: Instant,
        step: impl Future<Output = io::Result<T>>,
    ) -> Result<T, BoxError> {
        let result = self
            .shutdown
            .run_until_cancelled(timeout_at(deadline, step))
            .await;
        Ok(result.ok_or("the server shut down during the TLS handshake")???)
    }

    async fn serve_http(
        &self,
        stream: &SharedStream,
        activity: &Arc<Activity>,
    ) -> Result<(), BoxError> {
        let guarded_stream = TokioIo::new(GuardedStream::new(stream.clone(), Arc::clone(activity)));
        let service = service_fn(|request| self.handle_request(stream, activity, request));
        let max_buffer_bytes = match self.acceptor {
            Some(_) => MAX_BUFFER_BYTES_WITH_TLS,
            None => MAX_BUFFER_BYTES,
        };
        // A child token has its own lock, so connections do not contend when they poll it.
        let shutdown = self.shutdown.child_token();
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                .max_header_size(MAX_HEADER_BYTES)
                .max_buf_size(max_buffer_bytes)
                .serve_connection(guarded_stream, service)
        );
        tokio::select! {
            biased;
            result = absorb_self_wakes(&mut connection) => return Ok(result?),
            () = stream.wait_for_disconnect() => return Ok(()),
            () = shutdown.cancelled() => {}
        }
        // hyper would wait for the rest of incomplete headers; no request is in flight yet.
        if activity.is_idle() {
            return Ok(());
        }
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }

    fn handle_request(
        &self,
        stream: &SharedStream,
        activity: &Arc<Activity>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Result<Response<ResponseBody>, Infallible>> + use<> {
        let _request = activity.start_request();
        let mut request = request.map(|body| RequestBody::new(body, activity));
        (request.extensions_mut()).insert(ConnectionHandle(Arc::clone(activity)));
        request.extensions_mut().insert(BodySource {
            stream: stream.clone(),
            activity: Arc::clone(activity),
        });
        if let Some(backlog) = self.handshake_queue.find_backlog() {
            request.extensions_mut().insert(backlog);
        }
        let is_consumed = request.body().get_consumed_flag();
        let (request, small_body) = SmallBody::share_body(request);
        let responding = TowerToHyperService::new(self.router.clone()).call(request);
        let (activity, queue) = (Arc::clone(activity), self.low_priority_queue.clone());
        async move {
            let mut response = responding.await?;
            if let Some(body) = small_body.filter(|_| !is_consumed.load(Ordering::Relaxed)) {
                body.discard_rest().await;
            }
            // A device asks for the open round before it uploads, so a first response never waits.
            let class = activity.get_class();
            if matches!(class, Requesting | LongResponse) {
                queue.wait_for_turn().await;
            }
            if class == LongResponse {
                response = response.map(|body| queue.queue_chunks(body));
            }
            // hyper closes a connection with an unread body; the header stops the client reusing it.
            if !is_consumed.load(Ordering::Relaxed) {
                response
                    .headers_mut()
                    .insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok(response.map(|body| ResponseBody { body, _request }))
        }
    }

    /// Discards input until the peer closes. Closing a socket with unread input sends a reset,
    /// which would destroy an early error response before a client that is still sending reads it.
    async fn close_with_linger(&self, mut stream: SharedStream) {
        stream.lock_stream().discard_session();
        // This fails only if the socket is already closed, and then the first read ends the loop.
        let _ = stream.shutdown().await;
        let discarding = async {
            let mut discarded_bytes = 0;
            while discarded_bytes < MAX_LINGER_BYTES {
                let read = poll_fn(|context| {
                    stream.lock_stream().poll_consume(context, |bytes| {
                        discarded_bytes += bytes.len() as u64;
                        bytes.len()
                    })
                });
                if !matches!(timeout(LINGER_SILENCE_TIMEOUT, read).await, Ok(Ok(true))) {
                    break;
                }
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

/// A peer with a certificate is another node, whose calls serve uploads that it has already admitted.
pub(crate) fn needs_handshake_queue(acceptor: Option<&TlsAcceptor>) -> bool {
    acceptor.is_some_and(|acceptor| acceptor.client_verifier.is_none())
}

/// A byte stream to one peer.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Socket for T {}

#[cfg(test)]
mod tests {
    use axum::Extension;
    use axum::body::Body;
    use axum::routing::{get, put};
    use http::StatusCode;
    use tokio::io::{AsyncReadExt, DuplexStream, duplex};
    use tokio::task::JoinHandle;

    use super::*;
    use crate::eviction::{BUSY_GRACE_PERIOD, EvictionQueue};
    use crate::guarded_io::STALL_TIMEOUT;

    const MAX_CONNECTIONS: usize = 2_000;
    const UPLOAD_HEAD: &[u8] = b"PUT /upload HTTP/1.1\r\ncontent-length: 1\r\n\r\n";
    const LONG_POLL: &[u8] = b"GET /poll HTTP/1.1\r\n\r\n";

    /// The client's end of a connection, and the task that serves the other.
    type TestConnection = (DuplexStream, JoinHandle<()>);

    struct TestServer {
        handler: Arc<ConnectionHandler>,
        queue: Arc<EvictionQueue>,
        /// Ends every long poll.
        poll_event: CancellationToken,
    }

    impl TestServer {
        fn new() -> Self {
            let poll_event = CancellationToken::new();
            let event = poll_event.clone();
            let wait_for_event = async move |Extension(connection): Extension<ConnectionHandle>| {
                if !connection.try_start_long_poll() {
                    return StatusCode::SERVICE_UNAVAILABLE;
                }
                event.cancelled().await;
                StatusCode::OK
            };
            let send_model = async |connection: Extension<ConnectionHandle>| match connection
                .try_start_long_response()
            {
                true => (StatusCode::OK, vec![0u8; 1 << 20]),
                false => (StatusCode::SERVICE_UNAVAILABLE, Vec::new()),
            };
            let receive_upload = async |connection: Extension<ConnectionHandle>, body: Body| {
                connection.start_upload();
                drop(axum::body::to_bytes(body, usize::MAX).await);
            };
            let handler = Arc::new(ConnectionHandler {
                router: Router::new()
                    .route("/upload", put(receive_upload))
                    .route("/refusal", put(async || StatusCode::SERVICE_UNAVAILABLE))
                    .route("/model", get(send_model))
                    .route("/poll", get(wait_for_event))
                    .route("/download", get(async || vec![0u8; 1 << 20])),
                acceptor: None,
                handshake_queue: HandshakeQueue::default(),
                low_priority_queue: LowPriorityQueue::new(),
                shutdown: CancellationToken::new(),
            });
            let queue = Arc::new(EvictionQueue::new(MAX_CONNECTIONS, false));
            Self {
                handler,
                queue,
                poll_event,
            }
        }

        fn connect(&self, expected_bytes: ExpectedBytes) -> TestConnection {
            let (handler, evictor) = (
                Arc::clone(&self.handler),
                Evictor::new(Arc::clone(&self.queue)),
            );
            let (client, server) = duplex(1 << 18);
            let activity = Activity::new(evictor, expected_bytes);
            let serving =
                async move { handler.serve_socket(server, activity, Instant::now()).await };
            (client, tokio::spawn(serving))
        }

        /// Opens `count` connections that each send `input`, and lets the server read it.
        async fn open_connections(&self, count: usize, input: &[u8]) -> Vec<TestConnection> {
            let mut connections = Vec::new();
            for _ in 0..count {
                let mut connection = self.connect(ExpectedBytes::default());
                connection.0.write_all(input).await.unwrap();
                connections.push(connection);
            }
            sleep(Duration::from_millis(1)).await;
            connections
        }

        async fn evict_connections(&self, count: usize) {
            (0..count).for_each(|_| _ = self.queue.evict_connection());
            sleep(Duration::from_millis(1)).await;
        }
    }

    fn count_closed(connections: &[TestConnection]) -> usize {
        connections
            .iter()
            .filter(|(_, task)| task.is_finished())
            .count()
    }

    /// Takes the replies that have already arrived, and counts those with `status`.
    fn count_replies(connections: &mut [TestConnection], status: StatusCode) -> usize {
        let has_reply = |(client, _): &mut TestConnection| {
            let mut reply = Vec::with_capacity(1024);
            tokio::task::unconstrained(client.read_buf(&mut reply)).now_or_never();
            usize::from(reply.starts_with(format!("HTTP/1.1 {status}").as_bytes()))
        };
        connections.iter_mut().map(has_reply).sum()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_has_no_grace_period_and_displaces_only_its_own_class() {
        let inputs: [&[u8]; 3] = [
            b"",
            b"GET / HT",
            b"GET / HTTP/1.1\r\nconnection: close\r\n\r\n",
        ];
        for flood_input in inputs {
            let server = TestServer::new();
            let mut others = Vec::new();
            for input in inputs.into_iter().chain([UPLOAD_HEAD, LONG_POLL]) {
                if input != flood_input {
                    others.extend(server.open_connections(200, input).await);
                }
            }
            let flood = server.open_connections(1_200, flood_input).await;
            server.evict_connections(500).await;
            assert_eq!(
                (count_closed(&flood[..500]), count_closed(&others)),
                (500, 0)
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn long_polls_leave_room_for_uploads_but_keep_a_quarter_of_the_slots() {
        for (upload_count, expected_poll_count) in [(0, 1_500), (600, 900), (1_400, 500)] {
            let server = TestServer::new();
            let uploads = server.open_connections(upload_count, UPLOAD_HEAD).await;
            let mut polls = server
                .open_connections(expected_poll_count + 10, LONG_POLL)
                .await;
            assert_eq!(
                count_replies(&mut polls, StatusCode::SERVICE_UNAVAILABLE),
                10
            );
            server.evict_connections(MAX_CONNECTIONS).await;
            assert_eq!(
                (count_closed(&polls), count_closed(&uploads)),
                (expected_poll_count - 500, 0)
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn long_polls_leave_a_sixteenth_of_the_slots_for_downloads() {
        let server = TestServer::new();
        let _polls = server.open_connections(MAX_CONNECTIONS, LONG_POLL).await;
        let mut downloads = server
            .open_connections(200, b"GET /model HTTP/1.1\r\n\r\n")
            .await;
        assert_eq!(
            count_replies(&mut downloads, StatusCode::OK),
            MAX_CONNECTIONS / 16
        );
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_is_answered_before_long_polls_that_ended_earlier() {
        let server = TestServer::new();
        let mut polls = server.open_connections(1_400, LONG_POLL).await;
        let (mut upload, _task) = server.open_connections(1, UPLOAD_HEAD).await.remove(0);
        server.poll_event.cancel();
        let mut earlier_count = 0;
        while earlier_count == 0 {
            tokio::task::yield_now().await;
            earlier_count = count_replies(&mut polls, StatusCode::OK);
        }
        upload.write_u8(0).await.unwrap();
        upload.read_u8().await.unwrap();
        earlier_count += count_replies(&mut polls, StatusCode::OK);
        assert!(earlier_count < polls.len() / 4, "{earlier_count}");
        sleep(Duration::from_millis(1)).await;
        assert_eq!(
            earlier_count + count_replies(&mut polls, StatusCode::OK),
            1_400
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_upload_is_retried_on_the_same_connection() {
        let server = TestServer::new();
        let send_twice = async |request: &[u8]| {
            let mut connections = server.open_connections(1, request).await;
            assert_eq!(
                count_replies(&mut connections, StatusCode::SERVICE_UNAVAILABLE),
                1
            );
            connections[0].0.write_all(request).await.unwrap();
            sleep(Duration::from_millis(1)).await;
            count_replies(&mut connections, StatusCode::SERVICE_UNAVAILABLE) == 1
        };
        assert!(send_twice(b"PUT /refusal HTTP/1.1\r\ncontent-length: 0\r\n\r\n").await);
        let head = b"PUT /refusal HTTP/1.1\r\ncontent-length: 20000\r\n\r\n";
        assert!(send_twice(&[&head[..], &[0; 20_000]].concat()).await);
    }

    #[tokio::test(start_paused = true)]
    async fn an_unread_body_is_never_taken_for_a_request() {
        const BODY: &str = "PUT /refusal HTTP/1.1\r\n\r\n";
        // Each has the headers, the body's size, its delay in milliseconds, and whether the connection stays open.
        let cases = [
            ("", BODY.len(), 50, true),
            ("", BODY.len(), 200, false),
            ("", 100_000, 50, false),
            ("expect: 100-continue\r\n", BODY.len(), 50, false),
        ];
        for (header, size, delay_ms, is_kept) in cases {
            let head = format!("PUT /refusal HTTP/1.1\r\n{header}content-length: {size}\r\n\r\n");
            let server = TestServer::new();
            let (mut client, _task) = server.open_connections(1, head.as_bytes()).await.remove(0);
            sleep(Duration::from_millis(delay_ms)).await;
            client.write_all(BODY.as_bytes()).await.unwrap();
            let mut replies = String::new();
            client.read_to_string(&mut replies).await.unwrap();
            assert_eq!(replies.matches("HTTP/1.1").count(), 1, "{replies}");
            assert_eq!(!replies.contains("connection: close"), is_kept, "{replies}");
        }
    }

    /// Sends `input`, then neither sends nor reads. Returns how long the server kept the connection.
    async fn measure_connection_lifetime(input: &[u8]) -> Duration {
        let (mut client, serving) = TestServer::new().connect(ExpectedBytes::default());
        client.write_all(input).await.unwrap();
        let start = Instant::now();
        serving.await.unwrap();
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_never_waits_for_more_than_the_rest_of_the_body() {
        let expected_bytes = ExpectedBytes::default();
        let (mut client, _serving) = TestServer::new().connect(expected_bytes.clone());
        let body = vec![0; 2_490_000];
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
        assert_eq!(burst_sizes[0], 2 << 20);
        assert_eq!(burst_sizes[23..], [114_000 - (16 << 10), 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connections_are_evicted_first_then_downloads_and_polls_but_no_upload() {
        let server = TestServer::new();
        let [mut upload, mut download, mut poll, idle] =
            [(); 4].map(|()| server.connect(ExpectedBytes::default()));
        let upload_head = b"PUT /upload HTTP/1.1\r\ncontent-length: 100\r\n\r\n";
        upload.0.write_all(upload_head).await.unwrap();
        let download_head = b"GET /download HTTP/1.1\r\n\r\n";
        download.0.write_all(download_head).await.unwrap();
        for _ in 0..=BUSY_GRACE_PERIOD.as_secs() {
            sleep(Duration::from_secs(1)).await;
            upload.0.write_u8(0).await.unwrap();
            download.0.read_exact(&mut [0; 1024]).await.unwrap();
            poll.0.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        for expected_count in [1, 2, 3, 3] {
            server.queue.evict_connection();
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
