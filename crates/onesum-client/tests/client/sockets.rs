//! The default transport over loopback sockets: TLS, URL forms and broken connections.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use axum::Router;
use axum::extract::Request;
use axum::routing::get;
use futures::{StreamExt, TryStreamExt, stream};
use http::StatusCode;
use onesum_client::{
    Client, ClientError, ClientOptions, HttpTransport, RequestError, SubmitOptions, Transport,
};
use onesum_protocol::Trust;
use onesum_protocol::api::CURRENT_ROUND_PATH;
use onesum_transport::pki::{Authority, CertificateUsage};
use onesum_transport::{Server, ServerConfig, ServerTls};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::mock::Mock;

const DIMENSION: usize = 100_000;

/// Serves `mock` under the path `/onesum` until the test's runtime ends.
async fn start_server(mock: &Arc<Mock>, tls: Option<ServerTls>) -> SocketAddr {
    let mock = Arc::clone(mock);
    let handle = async move |request: Request| {
        let request =
            request.map(|body| Some(body.into_data_stream().map_err(io::Error::other).boxed()));
        let (status, body) = mock.serve(0, request).await;
        (StatusCode::from_u16(status).unwrap(), body)
    };
    let router = Router::new().nest("/onesum", Router::new().fallback(handle));
    let server = Server::bind(&ServerConfig::new(([127, 0, 0, 1], 0).into(), tls))
        .await
        .unwrap();
    let address = server.local_address();
    tokio::spawn(server.serve(router, CancellationToken::new()));
    address
}

async fn submit(mock: &Mock, trust: Trust, url: String) -> Result<(), ClientError> {
    let client = Client::new(trust, vec![url.parse().unwrap()])?;
    mock.state.lock().members.clear();
    client
        .submit(
            mock.build_device(),
            vec![3; DIMENSION],
            &SubmitOptions::default(),
        )
        .await
        .map(drop)
}

#[tokio::test]
async fn a_url_may_have_a_path_prefix_and_a_trailing_slash() {
    let mock = Mock::new(DIMENSION as u32);
    let address = start_server(&mock, None).await;
    let submit_at = |path| {
        submit(
            &mock,
            mock.fixture.trust.clone(),
            format!("http://{address}{path}"),
        )
    };
    submit_at("/onesum").await.unwrap();
    submit_at("/onesum/").await.unwrap();
    assert!(
        submit_at("/")
            .await
            .unwrap_err()
            .to_string()
            .contains("HTTP status 404")
    );
    for url in [
        format!("http://{address}/onesum?key=1"),
        format!("http://user:secret@{address}/onesum"),
    ] {
        let result = submit(&mock, mock.fixture.trust.clone(), url).await;
        assert!(matches!(result, Err(ClientError::InvalidUrl(url)) if !url.contains("secret")));
    }
}

#[tokio::test]
async fn tls_trusts_only_the_trust_file_s_authority() {
    let (mock, directory) = (Mock::new(DIMENSION as u32), TempDir::new().unwrap());
    let authority = Authority::generate().unwrap();
    let issued = authority
        .issue(&["127.0.0.1".into()], CertificateUsage::Server)
        .unwrap();
    let tls = ServerTls {
        certificate: directory.path().join("certificate.pem"),
        private_key: directory.path().join("key.pem"),
        client_authority: None,
    };
    fs::write(&tls.certificate, &issued.certificate_pem).unwrap();
    fs::write(&tls.private_key, &*issued.private_key_pem).unwrap();
    let address = start_server(&mock, Some(tls)).await;
    let submit_with = |pem: &str| {
        let trust = Trust {
            tls_authority: Some(pem.into()),
            ..mock.fixture.trust.clone()
        };
        submit(&mock, trust, format!("https://{address}/onesum"))
    };

    submit_with(&authority.certificate_pem().replace('\n', "\r\n"))
        .await
        .unwrap();
    let error = submit_with(Authority::generate().unwrap().certificate_pem())
        .await
        .unwrap_err();
    assert!(
        matches!(&error, ClientError::RequestsFailed(failures) if matches!(failures[0].error, RequestError::UntrustedCertificate(_))),
        "{error}"
    );
    assert!(matches!(
        submit_with("text").await,
        Err(ClientError::HttpSetup(_))
    ));
}

#[tokio::test]
async fn an_upload_gets_through_connections_that_each_break_early() {
    const CONNECTION_BUDGET_BYTES: u64 = 150_000;
    let mock = Mock::new(DIMENSION as u32);
    let server_address = start_server(&mock, None).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/onesum", proxy.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            tokio::spawn(async move {
                let mut server = TcpStream::connect(server_address).await.unwrap();
                let ((client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
                    (client.split(), server.split());
                let mut limited_reader = client_reader.take(CONNECTION_BUDGET_BYTES);
                tokio::select! {
                    _ = copy(&mut limited_reader, &mut server_writer) => {}
                    _ = copy(&mut server_reader, &mut client_writer) => {}
                }
            });
        }
    });
    submit(&mock, mock.fixture.trust.clone(), url)
        .await
        .unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_transport_takes_a_body_only_as_fast_as_it_is_sent() {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use onesum_client::{HttpTransport, Transport};

    const CHUNK_BYTES: usize = 64 << 10;
    const CHUNK_COUNT: usize = 200;
    /// Covers the receiver's buffer too. The default send buffer alone grows to 4 MiB.
    const MAX_LEAD_BYTES: usize = 6 * CHUNK_BYTES;

    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(CHUNK_BYTES as u32).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    let listener = socket.listen(1).unwrap();

    let taken_bytes = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&taken_bytes);
    let body = futures::stream::iter(0..CHUNK_COUNT).map(move |_| {
        counter.fetch_add(CHUNK_BYTES, Ordering::Relaxed);
        Ok(vec![0; CHUNK_BYTES].into())
    });
    let request = http::Request::put(&url)
        .header(http::header::CONTENT_LENGTH, CHUNK_COUNT * CHUNK_BYTES)
        .body(Some(body.boxed()))
        .unwrap();
    let transport = HttpTransport::new(None, &[url.parse().unwrap()]).unwrap();
    tokio::spawn(async move { transport.send(request).await.map(drop) });

    let (mut stream, _) = listener.accept().await.unwrap();
    let mut buffer = vec![0; CHUNK_BYTES];
    for chunk_index in 0..CHUNK_COUNT {
        stream.read_exact(&mut buffer).await.unwrap();
        tokio::task::yield_now().await;
        let lead_bytes = taken_bytes.load(Ordering::Relaxed) - chunk_index * CHUNK_BYTES;
        assert!(lead_bytes <= MAX_LEAD_BYTES, "{lead_bytes} bytes ahead");
    }
}

/// Sends a `PUT` to a server that answers its headers with `first_reply`, and any body with 200.
/// Returns the status, and whether the transport took the body.
async fn send_put(first_reply: &'static str) -> (StatusCode, bool) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let (mut socket, mut head) = (listener.accept().await?.0, Vec::new());
        while !head.ends_with(b"\r\n\r\n") {
            head.push(socket.read_u8().await?);
        }
        assert!(String::from_utf8_lossy(&head).contains("expect: 100-continue"));
        socket.write_all(first_reply.as_bytes()).await?;
        socket.read_u8().await?;
        (socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")).await
    });
    let is_taken = Arc::new(AtomicBool::new(false));
    let taken_flag = Arc::clone(&is_taken);
    let body = stream::iter([Ok(vec![0].into())])
        .inspect(move |_| taken_flag.store(true, Ordering::Relaxed));
    let request = http::Request::put(&url).header("content-length", 1);
    let transport = HttpTransport::new(None, &[url.parse().unwrap()]).unwrap();
    let response = transport.send(request.body(Some(body.boxed())).unwrap());
    let status = response.await.unwrap().status();
    (status, is_taken.load(Ordering::Relaxed))
}

#[tokio::test(start_paused = true)]
async fn a_body_is_sent_only_when_the_server_asks_for_it() {
    // The paused clock does not advance while a blocking task runs, so no timeout releases the body.
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    let refusal = "HTTP/1.1 503 Service Unavailable\r\ncontent-length: 0\r\n\r\n";
    let expected = (StatusCode::SERVICE_UNAVAILABLE, false);
    assert_eq!(send_put(refusal).await, expected);
    let continuation = "HTTP/1.1 100 Continue\r\n\r\n";
    assert_eq!(send_put(continuation).await, (StatusCode::OK, true));
}

#[tokio::test]
async fn a_body_is_sent_to_a_server_that_ignores_the_expect_header() {
    assert_eq!(send_put("").await, (StatusCode::OK, true));
}

#[tokio::test]
async fn a_proxy_s_body_limit_leaves_the_update_unused() {
    let mock = Mock::new(DIMENSION as u32);
    let direct_url = format!("http://{}/onesum", start_server(&mock, None).await);
    let base_path = mock.fixture.trust.build_base_path().unwrap();
    let origin = Arc::clone(&mock);
    let router = Router::new()
        .route(
            &format!("{base_path}{CURRENT_ROUND_PATH}"),
            get(async move || origin.describe_open_round()),
        )
        .fallback(StatusCode::PAYLOAD_TOO_LARGE);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());

    let device = mock.build_device();
    let submit_at = async |urls: &[&String]| {
        let urls = urls.iter().map(|url| url.parse().unwrap()).collect();
        let options = ClientOptions {
            shuffle_urls: false,
            ..ClientOptions::default()
        };
        let client = Client::with_options(mock.fixture.trust.clone(), urls, options).unwrap();
        let options = SubmitOptions::default();
        (client.submit(device.clone(), vec![3; DIMENSION], &options)).await
    };
    let error = submit_at(&[&proxy_url]).await.unwrap_err();
    assert!(error.to_string().contains("a proxy limits"), "{error}");
    mock.close_round();
    submit_at(&[&proxy_url, &direct_url]).await.unwrap();
}
