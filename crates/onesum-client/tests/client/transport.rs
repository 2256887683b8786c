//! What [`HttpTransport`] puts on a socket, and when it closes one.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::serve::ListenerExt;
use futures::{StreamExt, stream};
use http::header::CONTENT_LENGTH;
use http::{Request, Response};
use onesum_client::{BodyStream, HttpTransport, RequestError, Transport};
use onesum_protocol::api::OFFSET_HEADER;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// A request whose head has arrived.
struct Exchange {
    address: SocketAddr,
    head: String,
    stream: BufReader<TcpStream>,
    response: JoinHandle<Result<Response<BodyStream>, RequestError>>,
    /// Keeps the connection pool alive.
    _transport: HttpTransport,
}

/// Starts a `PUT` of 1 GB, of which `body` may supply any part.
async fn start_upload(body: BodyStream) -> Exchange {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let url = format!("http://{address}/path");
    let transport = HttpTransport::new(None, &[url.parse().unwrap()]).unwrap();
    let request = Request::put(url).header(CONTENT_LENGTH, 1_000_000_000);
    let (request, sender) = (request.body(Some(body)).unwrap(), transport.clone());
    let response = tokio::spawn(async move { sender.send(request).await });

    let mut stream = BufReader::new(listener.accept().await.unwrap().0);
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(stream.read_line(&mut head).await.unwrap(), 0);
    }
    Exchange {
        address,
        head,
        stream,
        response,
        _transport: transport,
    }
}

#[tokio::test]
async fn a_request_names_its_host_the_user_agent_and_the_only_content_coding() {
    let Exchange { address, head, .. } = start_upload(stream::pending().boxed()).await;
    assert!(head.starts_with("PUT /path HTTP/1.1\r\n"), "{head}");
    assert!(head.contains(&format!("host: {address}\r\n")), "{head}");
    assert!(head.contains("user-agent: onesum/"), "{head}");
    assert!(head.contains("accept-encoding: identity\r\n"), "{head}");
}

#[tokio::test]
async fn a_dropped_request_closes_its_connection() {
    let mut exchange = start_upload(stream::pending().boxed()).await;
    exchange.response.abort();
    assert_eq!(copy(&mut exchange.stream, &mut sink()).await.unwrap(), 0);
}

#[tokio::test]
async fn a_reply_with_large_headers_arrives_while_the_body_is_unread() {
    let body = stream::repeat_with(|| Ok(vec![0; 64 << 10].into()));
    let mut exchange = start_upload(body.boxed()).await;
    let cookie = "a".repeat(30_000);
    let reply = format!("HTTP/1.1 503 \r\nset-cookie: {cookie}\r\ncontent-length: 0\r\n\r\n");
    exchange.stream.write_all(reply.as_bytes()).await.unwrap();
    let response = exchange.response.await.unwrap().unwrap();
    assert_eq!(response.status(), 503);
    assert_eq!(response.headers()["set-cookie"], cookie);
}

#[tokio::test]
async fn consecutive_requests_share_one_connection() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/path", listener.local_addr().unwrap());
    let connection_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&connection_count);
    let listener = listener.tap_io(move |_| _ = counter.fetch_add(1, Ordering::Relaxed));
    // The pool takes a connection back at once unless its reply's body takes several reads.
    let router = axum::Router::new().fallback(async |_: bytes::Bytes| vec![0_u8; 12_000]);
    tokio::spawn(axum::serve(listener, router).into_future());
    let transport = HttpTransport::new(None, &[url.parse().unwrap()]).unwrap();
    let requests = async move {
        for _ in 0..10 {
            let last_byte = stream::iter([Ok(vec![0].into())]).boxed();
            let request = Request::put(&url)
                .header(CONTENT_LENGTH, 1)
                .header(OFFSET_HEADER, 9);
            let response = transport.send(request.body(Some(last_byte)).unwrap()).await;
            response.unwrap().into_body().count().await;
        }
    };
    tokio::spawn(requests).await.unwrap();
    assert_eq!(connection_count.load(Ordering::Relaxed), 1);
}
