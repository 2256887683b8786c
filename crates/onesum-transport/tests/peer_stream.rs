//! [`PeerStream`] against rustls's buffered client, over pipes in memory.

mod support;

use std::io::{self, ErrorKind, Read, Write};
use std::net::Ipv4Addr;
use std::sync::Arc;

use onesum_transport::PeerStream;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::version::{TLS12, TLS13};
use rustls::{
    AlertDescription, ClientConfig, ClientConnection, RootCertStore, ServerConnection,
    SupportedProtocolVersion,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use support::{TestIdentity, build_body};

const PIPE_BYTES: usize = 1 << 20;

/// `max_record_size` also fragments the client's handshake messages.
fn build_connector(
    identity: &TestIdentity,
    version: &'static SupportedProtocolVersion,
    max_record_size: Option<usize>,
) -> TlsConnector {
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
    config.enable_early_data = true;
    TlsConnector::from(Arc::new(config))
}

async fn connect_pair(
    version: &'static SupportedProtocolVersion,
    pipe_size: usize,
    max_record_size: Option<usize>,
) -> (TlsStream<DuplexStream>, PeerStream<DuplexStream>) {
    let identity = TestIdentity::generate();
    let (client, server) = duplex(pipe_size);
    let mut server = PeerStream::new(server);
    let connector = build_connector(&identity, version, max_record_size);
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

/// Connects to tokio-rustls, which offers early data in its session tickets.
async fn connect_reference(
    identity: &TestIdentity,
    connector: &TlsConnector,
) -> (ClientConnection, ServerConnection) {
    let mut config = identity.server.load().unwrap();
    config.max_early_data_size = 1_000;
    let (client, server) = duplex(PIPE_BYTES);
    let connecting = connector.connect(Ipv4Addr::LOCALHOST.into(), client);
    let accepting = TlsAcceptor::from(Arc::new(config)).accept(server);
    let (mut client, mut server) = tokio::try_join!(connecting, accepting).unwrap();
    server.write_u8(0).await.unwrap();
    client.read_u8().await.unwrap();
    (client.into_inner().1, server.into_inner().1)
}

/// Returns seeded writes and key updates, with `close_notify` and at most one corruption.
fn build_ciphertext(client: &mut ClientConnection, seed: u64) -> Vec<u8> {
    let rng = &mut StdRng::seed_from_u64(seed);
    client.set_buffer_limit(None);
    let mut flights = Vec::new();
    for remaining_count in (0..rng.random_range(2..12)).rev() {
        if remaining_count == 0 {
            client.send_close_notify();
        } else if rng.random_ratio(1, 4) {
            // TLS 1.2 has no key updates.
            let _ = client.refresh_traffic_keys();
        } else {
            // A plaintext of 16 bytes has the size of an in-place suite's location.
            let mut plaintext = vec![0; *[1, 15, 16, 17, 16_384, 150_000].choose(rng).unwrap()];
            rng.fill(&mut plaintext[..]);
            client.writer().write_all(&plaintext).unwrap();
        }
        let mut flight = Vec::new();
        while client.write_tls(&mut flight).unwrap() > 0 {}
        flights.extend((!flight.is_empty()).then_some(flight));
    }
    let index = rng.random_range(0..flights.len());
    let offset = rng.random_range(0..flights[index].len());
    match rng.random_range(0..8) {
        0 => flights[index][offset] ^= 1 << rng.random_range(0..8),
        1 => flights[index][offset % 5] ^= 1 << rng.random_range(0..8),
        2 => flights[index].truncate(offset),
        3 => flights.truncate(index),
        4 => flights.insert(index, flights[index].clone()),
        5 => {
            // An unencrypted record of any type.
            let size = *[0, 1, 2, 16].choose(rng).unwrap();
            let header = [rng.random_range(20..=24), 3, 3, 0, size];
            flights.insert(index, [&header[..], &vec![1; size.into()]].concat());
        }
        _ => {}
    }
    flights.concat()
}

/// Returns the plaintext of `ciphertext`, and how it ends. `Err(None)` is a missing `close_notify`.
fn decrypt_with_reference(
    server: &mut ServerConnection,
    mut ciphertext: &[u8],
) -> (Vec<u8>, Result<(), Option<rustls::Error>>) {
    let mut plaintext = Vec::new();
    loop {
        let read_size = server.read_tls(&mut ciphertext).unwrap();
        let state = server.process_new_packets();
        let is_closed = server.reader().read_to_end(&mut plaintext).is_ok();
        match state {
            Err(error) => return (plaintext, Err(Some(error))),
            Ok(_) if is_closed => return (plaintext, Ok(())),
            Ok(_) if read_size == 0 => return (plaintext, Err(None)),
            Ok(_) => {}
        }
    }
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

#[tokio::test]
async fn corrupted_input_has_the_plaintext_and_the_error_of_the_buffered_interface() {
    let identity = TestIdentity::generate();
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let version = *[&TLS12, &TLS13, &TLS13].choose(rng).unwrap();
        let max_record_size = *[Some(100), None].choose(rng).unwrap();
        let pipe_size = *[61, 1_400, 20_000, PIPE_BYTES].choose(rng).unwrap();

        let connector = build_connector(&identity, version, max_record_size);
        let (mut client, mut server) = connect_reference(&identity, &connector).await;
        let expected = decrypt_with_reference(&mut server, &build_ciphertext(&mut client, seed));

        let (client, mut server) = connect_pair(version, pipe_size, max_record_size).await;
        let (mut socket, mut client) = client.into_inner();
        let ciphertext = build_ciphertext(&mut client, seed);
        let send = async {
            // The server stops reading at an error.
            let _ = socket.write_all(&ciphertext).await;
            socket.shutdown().await
        };
        let mut plaintext = Vec::new();
        let receive = async {
            let result = server.read_to_end(&mut plaintext).await;
            drop(server);
            result.map(drop).map_err(|error| {
                (error.kind() != ErrorKind::UnexpectedEof).then(|| get_tls_error(&error).clone())
            })
        };
        let (_, result) = tokio::join!(send, receive);
        assert_eq!(result, expected.1, "seed {seed}");
        assert!(plaintext == expected.0, "seed {seed}");
    }
}

#[tokio::test]
async fn early_data_is_skipped() {
    let identity = TestIdentity::generate();
    let connector = build_connector(&identity, &TLS13, None);
    connect_reference(&identity, &connector).await;

    let (client, server) = duplex(PIPE_BYTES);
    let (mut server, acceptor) = (PeerStream::new(server), identity.server.load_acceptor());
    let connecting = connector.connect_with(Ipv4Addr::LOCALHOST.into(), client, |client| {
        client.early_data().unwrap().write_all(&[7; 16]).unwrap();
    });
    let accepting = server.accept_tls(acceptor.as_ref().unwrap());
    let (mut client, ()) = tokio::try_join!(connecting, accepting).unwrap();
    client.write_all(b"late").await.unwrap();
    client.shutdown().await.unwrap();
    let mut received = Vec::new();
    server.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, b"late");
}
