//! The server and the client over loopback sockets.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use axum::routing::{get, put};
use axum::{Extension, Router};
use bytes::Bytes;
use http::StatusCode;
use onesum_transport::pki::{Authority, CertificateUsage};
use onesum_transport::{
    ClientTls, ConnectionHandle, Server, ServerConfig, ServerTls, build_client,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// Shorter than the server's header timeout, so that only an eviction can free a slot in time.
const TEST_TIMEOUT: Duration = Duration::from_secs(25);
const DOWNLOAD_BYTES: usize = 32 << 20;

struct TestServer {
    address: SocketAddr,
    shutdown: CancellationToken,
    task: JoinHandle<()>,
}

async fn echo_upload(connection: Extension<ConnectionHandle>, body: axum::body::Body) -> Bytes {
    connection.start_upload();
    (onesum_transport::read_body(body, 1 << 20).await).unwrap_or_default()
}

async fn start_server(tls: Option<ServerTls>, max_connections: usize) -> TestServer {
    let router = Router::new()
        .route("/", get(async || "ok"))
        .route("/echo", put(echo_upload))
        .route(
            "/refuse",
            put(async || (StatusCode::SERVICE_UNAVAILABLE, "retry later")),
        )
        .route(
            "/queued",
            get(async |Extension(connection): Extension<ConnectionHandle>| {
                assert!(connection.try_start_long_response());
                "abc".repeat(DOWNLOAD_BYTES / 3)
            }),
        )
        .route("/download", get(async || vec![b'x'; DOWNLOAD_BYTES]));
    let config = ServerConfig {
        listen: ([127, 0, 0, 1], 0).into(),
        tls,
        max_connections,
    };
    let server = Server::bind(&config).await.unwrap();
    let shutdown = CancellationToken::new();
    TestServer {
        address: server.local_address(),
        task: tokio::spawn(server.serve(router, shutdown.clone())),
        shutdown,
    }
}

async fn send_bytes(address: SocketAddr, input: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(input.as_bytes()).await.unwrap();
    socket
}

/// Returns once the handler waits for the four bytes of the body.
async fn start_upload(address: SocketAddr) -> TcpStream {
    let headers = "PUT /echo HTTP/1.1\r\ncontent-length: 4\r\nexpect: 100-continue\r\nconnection: close\r\n\r\n";
    let mut socket = send_bytes(address, headers).await;
    let mut interim_response = [0; 25];
    socket.read_exact(&mut interim_response).await.unwrap();
    assert_eq!(&interim_response, b"HTTP/1.1 100 Continue\r\n\r\n");
    socket
}

async fn read_response(mut socket: TcpStream) -> String {
    let mut response = String::new();
    timeout(TEST_TIMEOUT, socket.read_to_string(&mut response))
        .await
        .unwrap()
        .unwrap();
    response
}

async fn fetch_text(tls: Option<&ClientTls>, url: &str) -> reqwest::Result<String> {
    build_client(tls)
        .unwrap()
        .get(url)
        .timeout(TEST_TIMEOUT)
        .send()
        .await?
        .text()
        .await
}

fn write_identity(
    directory: &Path,
    name: &str,
    authority: &Authority,
    usage: CertificateUsage,
) -> ClientTls {
    let issued = authority.issue(&["127.0.0.1".to_owned()], usage).unwrap();
    let identity = ClientTls {
        authority: directory.join("authority.pem"),
        certificate: directory.join(format!("{name}.pem")),
        private_key: directory.join(format!("{name}.key")),
        revoked: Default::default(),
    };
    fs::write(&identity.certificate, issued.certificate_pem).unwrap();
    fs::write(&identity.private_key, &issued.private_key_pem).unwrap();
    identity
}

/// Writes a new authority's certificate to `directory`, and a server identity that it has issued.
fn create_server_identity(directory: &Path) -> (Authority, ClientTls) {
    let authority = Authority::generate().unwrap();
    fs::write(directory.join("authority.pem"), authority.certificate_pem()).unwrap();
    let identity = write_identity(directory, "server", &authority, CertificateUsage::Server);
    (authority, identity)
}

#[tokio::test]
async fn mutual_tls_accepts_only_client_certificates_of_its_authority() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let (authority, server_identity) = create_server_identity(directory);
    let tls = ServerTls {
        certificate: server_identity.certificate.clone(),
        private_key: server_identity.private_key.clone(),
        client_authority: Some(server_identity.authority.clone()),
    };
    let server = start_server(Some(tls), 8).await;
    let url = format!("https://{}/", server.address);

    let restored = Authority::from_pem(&authority.to_pem()).unwrap();
    let client = write_identity(directory, "client", &restored, CertificateUsage::Client);
    assert_eq!(fetch_text(Some(&client), &url).await.unwrap(), "ok");

    let foreign = write_identity(
        directory,
        "other",
        &Authority::generate().unwrap(),
        CertificateUsage::Client,
    );
    assert!(fetch_text(Some(&foreign), &url).await.is_err());
    assert!(fetch_text(Some(&server_identity), &url).await.is_err());
    assert!(fetch_text(None, &url).await.is_err());
    let peer = write_identity(directory, "peer", &authority, CertificateUsage::Peer);
    assert!(fetch_text(Some(&peer), &url).await.is_err());

    let connector = tokio_rustls::TlsConnector::from(Arc::new(client.load().unwrap()));
    let socket = TcpStream::connect(server.address).await.unwrap();
    let stream = connector
        .connect(server.address.ip().into(), socket)
        .await
        .unwrap();
    let suite = stream
        .get_ref()
        .1
        .negotiated_cipher_suite()
        .unwrap()
        .suite();
    assert_eq!(suite, rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
}

#[tokio::test]
async fn client_that_sends_a_whole_body_first_reads_the_early_error() -> io::Result<()> {
    let server = start_server(None, 8).await;
    let headers = "PUT /refuse HTTP/1.1\r\ncontent-length: 12800000\r\n\r\n";
    let mut socket = send_bytes(server.address, headers).await;
    socket.write_all(&vec![0; 12_800_000]).await?;
    let response = read_response(socket).await;
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
    assert!(response.contains("connection: close") && response.ends_with("retry later"));
    Ok(())
}

#[tokio::test]
async fn idle_connections_are_evicted_and_an_active_upload_is_not() {
    let server = start_server(None, 4).await;
    let mut upload = start_upload(server.address).await;
    let mut idle_sockets = Vec::new();
    for input in ["", "GET / HT", "GET / HTTP/1.1\r\n\r\n"].repeat(2) {
        idle_sockets.push(send_bytes(server.address, input).await);
    }
    assert_eq!(
        fetch_text(None, &format!("http://{}/", server.address))
            .await
            .unwrap(),
        "ok"
    );
    upload.write_all(b"body").await.unwrap();
    assert!(read_response(upload).await.ends_with("body"));
}

/// The clock stands still, so that no grace period ends before the test advances it.
#[tokio::test(start_paused = true)]
async fn at_the_limit_a_finished_handshake_is_used_before_another_starts() {
    const MAX_CONNECTIONS: usize = 64;
    // A paused clock does not advance by itself while a blocking task runs.
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    let directory = tempfile::tempdir().unwrap();
    let (_, identity) = create_server_identity(directory.path());
    let connector = tokio_rustls::TlsConnector::from(Arc::new(identity.load().unwrap()));
    let tls = ServerTls {
        certificate: identity.certificate,
        private_key: identity.private_key,
        client_authority: None,
    };
    let server = start_server(Some(tls), MAX_CONNECTIONS).await;
    let connect = async || {
        let socket = TcpStream::connect(server.address).await?;
        connector.connect(server.address.ip().into(), socket).await
    };

    let mut streams = Vec::new();
    for _ in 0..3 * MAX_CONNECTIONS {
        streams.extend(connect().await);
    }
    assert_eq!(streams.len(), MAX_CONNECTIONS);
    for stream in &mut streams {
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
    }
    assert!(connect().await.is_err());
    tokio::time::advance(Duration::from_secs(2)).await;
    connect().await.unwrap();
}

#[tokio::test]
async fn long_response_keeps_its_length_and_content() {
    let server = start_server(None, 8).await;
    let request = build_client(None)
        .unwrap()
        .get(format!("http://{}/queued", server.address));
    let (response, expected) = (
        request.send().await.unwrap(),
        "abc".repeat(DOWNLOAD_BYTES / 3),
    );
    assert_eq!(response.content_length(), Some(expected.len() as u64));
    assert!(response.text().await.unwrap() == expected);
}

#[tokio::test]
async fn stalled_download_is_evicted() {
    let server = start_server(None, 1).await;
    let _stalled = send_bytes(server.address, "GET /download HTTP/1.1\r\n\r\n").await;
    assert_eq!(
        fetch_text(None, &format!("http://{}/", server.address))
            .await
            .unwrap(),
        "ok"
    );
}

#[tokio::test]
async fn shutdown_closes_idle_connections_and_serves_until_requests_in_flight_end() {
    let server = start_server(None, 8).await;
    let incomplete = send_bytes(server.address, "GET / HT").await;
    let mut upload = start_upload(server.address).await;
    let mut download = send_bytes(server.address, "GET /download HTTP/1.1\r\n\r\n").await;
    download.read_u8().await.unwrap();

    server.shutdown.cancel();
    assert_eq!(read_response(incomplete).await, "");
    let mut later_upload = start_upload(server.address).await;
    later_upload.write_all(b"late").await.unwrap();
    assert!(read_response(later_upload).await.ends_with("late"));
    assert!(!server.task.is_finished());
    upload.write_all(b"body").await.unwrap();
    assert!(read_response(upload).await.ends_with("body"));
    assert!(
        read_response(download)
            .await
            .ends_with(&"x".repeat(DOWNLOAD_BYTES))
    );
    timeout(TEST_TIMEOUT, server.task).await.unwrap().unwrap();
}

#[tokio::test]
async fn oversized_headers_are_refused() {
    let server = start_server(None, 8).await;
    let request = format!(
        "GET / HTTP/1.1\r\npadding: {}\r\n\r\n",
        "x".repeat(17 << 10)
    );
    let response = read_response(send_bytes(server.address, &request).await).await;
    assert!(response.starts_with("HTTP/1.1 431"), "{response}");
}

#[tokio::test]
async fn port_in_use_is_reported_with_its_address() {
    let server = start_server(None, 8).await;
    let error = Server::bind(&ServerConfig::new(server.address, None))
        .await
        .err()
        .unwrap();
    assert!(
        error
            .to_string()
            .starts_with(&format!("cannot listen on {}", server.address))
    );
}

/// Returns the certificate `der` with the ECDSA signature `(r, n - s)` in place of `(r, s)`.
fn negate_signature(der: &[u8]) -> Vec<u8> {
    const ORDER: [u128; 2] = [
        0xffffffff_00000000_ffffffff_ffffffff,
        0xbce6faad_a7179e84_f3b9cac2_fc632551,
    ];
    // The certificate and its signed part have two length bytes, and the algorithm has 12 bytes in all.
    let signature_offset = 8 + usize::from(u16::from_be_bytes([der[6], der[7]])) + 12;
    let integers = &der[signature_offset + 5..];
    let (r, s) = integers.split_at(2 + usize::from(integers[1]));
    let padded = [&[0; 32], &s[2..]].concat();
    let read_half = |end: usize| u128::from_be_bytes(padded[end - 16..end].try_into().unwrap());
    let (low, has_borrow) = ORDER[1].overflowing_sub(read_half(padded.len()));
    let high = ORDER[0] - read_half(padded.len() - 16) - u128::from(has_borrow);
    let mut negated = [&[0][..], &high.to_be_bytes(), &low.to_be_bytes()].concat();
    while negated[0] == 0 && negated[1] < 0x80 {
        negated.remove(0);
    }
    let encode_field = |tag: u8, contents: &[u8]| [&[tag, contents.len() as u8], contents].concat();
    let signature = encode_field(0x30, &[r, &encode_field(2, &negated)].concat());
    let body = [
        &der[4..signature_offset],
        &encode_field(3, &[&[0], &signature[..]].concat()),
    ]
    .concat();
    [&der[..2], &(body.len() as u16).to_be_bytes(), &body].concat()
}

#[tokio::test]
async fn a_revoked_certificate_is_refused_with_either_of_its_signatures() {
    use tokio_rustls::rustls::pki_types::pem::PemObject;
    use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
    use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};

    let directory = tempfile::tempdir().unwrap();
    let (authority, identity) = create_server_identity(directory.path());
    let tls = ServerTls {
        certificate: identity.certificate,
        private_key: identity.private_key,
        client_authority: Some(identity.authority),
    };
    let server = Server::bind(&ServerConfig::new(([127, 0, 0, 1], 0).into(), Some(tls)))
        .await
        .unwrap();
    let (url, revoked) = (
        format!("https://{}/", server.local_address()),
        server.get_revoked_certificates(),
    );
    tokio::spawn(server.serve(Router::new(), CancellationToken::new()));

    let client = write_identity(
        directory.path(),
        "client",
        &authority,
        CertificateUsage::Client,
    );
    let (mut config, original) = (
        client.load().unwrap(),
        CertificateDer::from_pem_file(&client.certificate).unwrap(),
    );
    let key = PrivateKeyDer::from_pem_file(&client.private_key).unwrap();
    let altered = CertifiedKey::from_der(
        vec![negate_signature(&original).into()],
        key,
        config.crypto_provider(),
    )
    .unwrap();
    assert_ne!(altered.cert[0], original);
    config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(altered));
    let altered_client = reqwest::Client::builder()
        .tls_backend_preconfigured(config)
        .no_proxy()
        .build()
        .unwrap();
    assert!(altered_client.get(&url).send().await.is_ok());

    let pem = fs::read_to_string(&client.certificate).unwrap();
    revoked.add_serial_numbers([onesum_transport::pki::parse_serial_number(&pem).unwrap()]);
    assert!(fetch_text(Some(&client), &url).await.is_err());
    assert!(altered_client.get(&url).send().await.is_err());
}
