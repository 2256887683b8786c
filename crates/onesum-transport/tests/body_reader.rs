//! Request bodies that a handler reads past hyper, over loopback sockets.

mod support;

use std::future::{pending, poll_fn};
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::Path;
use axum::routing::put;
use onesum_transport::{BodyReader, Server, ServerConfig, ServerTls};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio_rustls::TlsConnector;
use tokio_util::sync::CancellationToken;

use support::{TestIdentity, build_body};

const LARGE_BODY_BYTES: usize = 3_000_001;
const NEXT_REQUEST: &str = "GET /missing HTTP/1.1\r\nconnection: close\r\n\r\n";

/// Takes at most `piece_size` bytes at a time.
async fn read_body(mut reader: BodyReader<'_>, piece_size: usize) -> Vec<u8> {
    let mut body = Vec::new();
    let mut append_prefix = |bytes: &[u8]| {
        assert!(!bytes.is_empty());
        body.extend(&bytes[..bytes.len().min(piece_size)]);
        bytes.len().min(piece_size)
    };
    while poll_fn(|context| reader.poll_consume(context, &mut append_prefix)).await {}
    body
}

/// Returns the address, and a token that is cancelled when the handler of `/wait` is dropped.
async fn start_server(tls: Option<ServerTls>) -> (SocketAddr, CancellationToken) {
    let check_body = async |Path(piece_size), reader: BodyReader<'static>| {
        let body = read_body(reader, piece_size).await;
        assert!(body == build_body(body.len()));
        format!("<{} bytes>", body.len())
    };
    let dropped = CancellationToken::new();
    let token = dropped.clone();
    let wait_forever = async move |reader: BodyReader<'static>| {
        let _guard = token.drop_guard_ref();
        read_body(reader, usize::MAX).await;
        pending::<()>().await;
    };
    let router = Router::new()
        .route("/{piece_size}", put(check_body))
        .route("/wait", put(wait_forever));
    let config = ServerConfig::new(([127, 0, 0, 1], 0).into(), tls);
    let server = Server::bind(&config).await.unwrap();
    let address = server.local_address();
    tokio::spawn(server.serve(router, CancellationToken::new()));
    (address, dropped)
}

fn build_request(path: &str, headers: &str, body_size: usize) -> Vec<u8> {
    let head = format!("PUT /{path} HTTP/1.1\r\n{headers}content-length: {body_size}\r\n\r\n");
    [head.into_bytes(), build_body(body_size)].concat()
}

/// Sends `input` in writes of `write_size`, and returns all that the server sends until it closes.
async fn exchange_bytes(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    input: &[u8],
    write_size: usize,
) -> String {
    for piece in input.chunks(write_size) {
        stream.write_all(piece).await.unwrap();
        stream.flush().await.unwrap();
        yield_now().await;
    }
    let mut output = String::new();
    stream.read_to_string(&mut output).await.unwrap();
    output
}

#[tokio::test]
async fn a_large_body_is_intact_and_ends_its_connection_and_a_small_one_does_not() {
    let identity = TestIdentity::generate();
    let connector = TlsConnector::from(Arc::new(identity.client.load().unwrap()));
    for tls in [None, Some(identity.server.clone())] {
        let (address, _) = start_server(tls.clone()).await;
        for (body_size, is_large) in [(900_000, false), (LARGE_BODY_BYTES, true)] {
            for (piece_size, write_size, headers) in [
                (usize::MAX, usize::MAX, ""),
                (usize::MAX, 1_400, "expect: 100-continue\r\n"),
                (1_000, 100_000, ""),
            ] {
                let mut input = build_request(&piece_size.to_string(), headers, body_size);
                input.extend(NEXT_REQUEST.as_bytes());
                let socket = TcpStream::connect(address).await.unwrap();
                let output = if tls.is_some() {
                    let stream = connector.connect(address.ip().into(), socket).await;
                    exchange_bytes(stream.unwrap(), &input, write_size).await
                } else {
                    exchange_bytes(socket, &input, write_size).await
                };
                let (first, second) = output.split_once(&format!("<{body_size} bytes>")).unwrap();
                assert_eq!(first.contains("connection: close"), is_large, "{output}");
                assert_eq!(second.is_empty(), is_large, "{output}");
            }
        }
    }
}

#[tokio::test]
async fn a_truncated_body_delivers_its_whole_prefix() {
    let (address, _) = start_server(None).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    let input = build_request("5000", "", LARGE_BODY_BYTES);
    socket.write_all(&input[..input.len() - 1]).await.unwrap();
    socket.shutdown().await.unwrap();
    let output = exchange_bytes(socket, &[], 1).await;
    assert!(output.ends_with("<3000000 bytes>"), "{output}");
}

#[tokio::test]
async fn a_handler_is_dropped_if_its_client_disconnects_after_a_large_body() {
    let (address, dropped) = start_server(None).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    let input = build_request("wait", "", LARGE_BODY_BYTES);
    socket.write_all(&input).await.unwrap();
    drop(socket);
    dropped.cancelled().await;
}
