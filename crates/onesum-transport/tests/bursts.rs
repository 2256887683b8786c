//! Request bodies over loopback sockets, with a paused clock, so that no burst can time out.

mod support;

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::put;
use bytes::Bytes;
use onesum_transport::{Server, ServerConfig, ServerTls};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::{spawn_blocking, yield_now};
use tokio_rustls::TlsConnector;
use tokio_util::sync::CancellationToken;

use support::{TestIdentity, build_body};

/// Real time. It only turns a hang into a failure.
const HANG_TIMEOUT: Duration = Duration::from_secs(180);

const RECORD_BYTES: usize = 16 << 10;
const BURST_BYTES: usize = 2 << 20;

/// Each is next to a size at which the low-water mark or the count of bursts changes.
const BODY_SIZES: [usize; 8] = [
    1,
    RECORD_BYTES + 1,
    RECORD_BYTES + 2,
    5 * RECORD_BYTES,
    BURST_BYTES - 1,
    BURST_BYTES + RECORD_BYTES,
    BURST_BYTES + RECORD_BYTES + 1,
    2 * BURST_BYTES + 12_345,
];

/// One packet, one TLS record, and several records.
const WRITE_SIZES: [usize; 3] = [1_400, RECORD_BYTES, 100_000];

#[tokio::test(start_paused = true)]
async fn no_plain_body_waits_for_the_burst_timeout() {
    run_without_timers(async {
        let socket = connect_socket(start_server(None).await).await;
        upload_bodies(socket).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn no_tls_body_waits_for_the_burst_timeout() {
    let identity = TestIdentity::generate();
    let connector = TlsConnector::from(Arc::new(identity.client.load().unwrap()));
    run_without_timers(async {
        let address = start_server(Some(identity.server.clone())).await;
        // The relay splits TLS records into packets, so that the server holds partial ones.
        for max_packet_size in [1_400, BURST_BYTES] {
            let mut socket = connect_socket(address).await;
            let (client, mut relay) = tokio::io::duplex(max_packet_size);
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut relay, &mut socket).await },
            );
            let stream = connector.connect(address.ip().into(), client).await;
            upload_bodies(stream.unwrap()).await;
        }
    })
    .await;
}

/// Runs `test` beside a blocking task, which keeps a paused clock from advancing.
async fn run_without_timers(test: impl Future<Output = ()>) {
    let (_sender, receiver) = mpsc::channel::<()>();
    tokio::select! {
        _ = spawn_blocking(move || receiver.recv_timeout(HANG_TIMEOUT)) => {
            panic!("no reply within {HANG_TIMEOUT:?}: the server waits for a timer");
        }
        () = test => {}
    }
}

/// Serves a route that replies `intact` to a body from [`build_body`].
async fn start_server(tls: Option<ServerTls>) -> SocketAddr {
    let check_body = async |body: Bytes| match body == build_body(body.len()) {
        true => "intact",
        false => "broken",
    };
    let router = Router::new()
        .route("/", put(check_body))
        .layer(DefaultBodyLimit::disable());
    let config = ServerConfig::new(([127, 0, 0, 1], 0).into(), tls);
    let server = Server::bind(&config).await.unwrap();
    let address = server.local_address();
    tokio::spawn(server.serve(router, CancellationToken::new()));
    address
}

async fn connect_socket(address: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect(address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

/// Sends every body size with every write size, all on one connection.
async fn upload_bodies(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    for body in BODY_SIZES.map(build_body) {
        for write_size in WRITE_SIZES {
            let head = format!("PUT / HTTP/1.1\r\ncontent-length: {}\r\n\r\n", body.len());
            for piece in [head.as_bytes()].into_iter().chain(body.chunks(write_size)) {
                stream.write_all(piece).await.unwrap();
                stream.flush().await.unwrap();
                // The server reads what it can, and raises the mark before the next write.
                yield_now().await;
            }
            let mut reply = Vec::new();
            while !reply.ends_with(b"intact") {
                assert!(
                    !reply.ends_with(b"broken") && stream.read_buf(&mut reply).await.unwrap() > 0,
                    "{} bytes in writes of {write_size}: {}",
                    body.len(),
                    reply.escape_ascii()
                );
            }
        }
    }
}
