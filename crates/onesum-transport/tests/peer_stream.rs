//! [`PeerStream`] against rustls's buffered client, over pipes in memory.

mod support;

use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::sync::Arc;

use onesum_transport::PeerStream;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::version::{TLS12, TLS13};
use rustls::{AlertDescription, ClientConfig, RootCertStore, SupportedProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use support::{TestIdentity, build_body};

const PIPE_BYTES: usize = 1 << 20;

/// `max_record_size` also fragments the client's handshake messages.
async fn connect_pair(
    version: &'static SupportedProtocolVersion,
    pipe_size: usize,
    max_record_size: Option<usize>,
) -> (TlsStream<DuplexStream>, PeerStream<DuplexStream>) {
    let identity = TestIdentity::generate();
    let mut roots = RootCertStore::empty();
    let authority = CertificateDer::from_pem_file(&identity.client.authority);
    roots.add(authority.unwrap()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[version])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.max_fragment_size = max_record_size;

    let (client, server) = duplex(pipe_size);
    let mut server = PeerStream::new(server);
    let connector = TlsConnector::from(Arc::new(config));
    let connecting = async {
        let mut client = (connector.connect(Ipv4Addr::LOCALHOST.into(), client)).await?;
        // The read takes the session tickets, which a small pipe cannot hold.
        client.read_u8().await?;
        io::Result::Ok(client)
    };
    let accepting = async {
        (server.accept_tls(&identity.server.load_acceptor().unwrap())).await?;
        server.write_u8(0).await?;
        server.flush().await
    };
    (tokio::try_join!(connecting, accepting).unwrap().0, server)
}

fn get_tls_error(error: &io::Error) -> &rustls::Error {
    error.get_ref().unwrap().downcast_ref().unwrap()
}

#[tokio::test]
async fn both_directions_are_intact_at_any_record_and_packet_size() {
    let expected = build_body(300_001);
    for version in [&TLS12, &TLS13] {
        for pipe_size in [61, 1_400, PIPE_BYTES] {
            for max_record_size in [Some(37), None] {
                let (mut client, mut server) =
                    connect_pair(version, pipe_size, max_record_size).await;
                let echo = async {
                    let mut body = Vec::new();
                    server.read_to_end(&mut body).await?;
                    server.write_all(&body).await?;
                    server.shutdown().await
                };
                let mut received = Vec::new();
                let exchange = async {
                    client.write_all(&expected).await?;
                    client.shutdown().await?;
                    client.read_to_end(&mut received).await
                };
                tokio::try_join!(echo, exchange).unwrap();
                assert!(received == expected, "{version:?} {pipe_size}");
            }
        }
    }
}

#[tokio::test]
async fn key_updates_apply_in_both_directions() {
    let (mut client, mut server) = connect_pair(&TLS13, PIPE_BYTES, Some(32)).await;
    for value in 0..50 {
        client.write_u32(value).await.unwrap();
        client.get_mut().1.refresh_traffic_keys().unwrap();
        client.write_u32(!value).await.unwrap();
        assert_eq!(server.read_u32().await.unwrap(), value);
        server.write_u32(value).await.unwrap();
        assert_eq!(server.read_u32().await.unwrap(), !value);
        assert_eq!(client.read_u32().await.unwrap(), value);
    }
}

#[tokio::test]
async fn a_damaged_record_ends_the_stream_with_an_alert_after_the_records_before_it() {
    for version in [&TLS12, &TLS13] {
        let (mut client, mut server) = connect_pair(version, PIPE_BYTES, None).await;
        client.write_all(b"intact").await.unwrap();
        let damaged_record = [[23, 3, 3, 0, 40].as_slice(), &[0; 40]].concat();
        client.get_mut().0.write_all(&damaged_record).await.unwrap();
        client.write_all(b"never delivered").await.unwrap();

        let mut received = Vec::new();
        let error = server.read_to_end(&mut received).await.unwrap_err();
        assert_eq!(*get_tls_error(&error), rustls::Error::DecryptError);
        assert_eq!(received, b"intact");
        assert!(server.read_u8().await.is_err() && server.write_u8(0).await.is_err());
        assert_eq!(
            *get_tls_error(&client.read_u8().await.unwrap_err()),
            rustls::Error::AlertReceived(AlertDescription::BadRecordMac)
        );
    }
}

#[tokio::test]
async fn an_end_without_close_notify_is_an_error_and_bytes_after_one_are_ignored() {
    let (mut client, mut server) = connect_pair(&TLS13, PIPE_BYTES, None).await;
    client.get_mut().0.shutdown().await.unwrap();
    let error = server.read_to_end(&mut Vec::new()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::UnexpectedEof);

    let (mut client, mut server) = connect_pair(&TLS13, PIPE_BYTES, None).await;
    client.get_mut().1.send_close_notify();
    client.flush().await.unwrap();
    client.get_mut().0.write_all(&[9; 100_000]).await.unwrap();
    assert_eq!(server.read_to_end(&mut Vec::new()).await.unwrap(), 0);
    server.write_u8(5).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 5);
}

#[tokio::test]
async fn invalid_handshakes_fail() {
    // A ClientHello of 60,000 bytes, in records of one byte.
    let message = [1, 0, 0xea, 0x60].into_iter().chain([0; 20_000]);
    let fragments = Vec::from_iter(message.flat_map(|byte| [22, 3, 1, 0, 1, byte]));
    let acceptor = TestIdentity::generate().server.load_acceptor().unwrap();
    let cases: [(&[u8], _); 4] = [
        (b"GET / HTTP/1.1\r\n\r\n", ErrorKind::InvalidData),
        (&[22, 3, 1, 0, 4, 1, 0, 0, 0], ErrorKind::InvalidData),
        (&fragments, ErrorKind::InvalidData),
        (&fragments[..100], ErrorKind::UnexpectedEof),
    ];
    for (input, expected_kind) in cases {
        let (mut client, server) = duplex(PIPE_BYTES);
        client.write_all(input).await.unwrap();
        client.shutdown().await.unwrap();
        let mut server = PeerStream::new(server);
        let error = server.accept_tls(&acceptor).await.unwrap_err();
        assert_eq!(error.kind(), expected_kind, "{error}");
    }
}
