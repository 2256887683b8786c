//! The floor: one thread that decrypts, hashes and validates each upload as it arrives, and adds them
//! in batches, with the aggregator's socket and TLS settings. It has no HTTP, signatures, durability
//! or enclave: every upload is the same one.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::rc::Rc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use onesum_cluster::InitOptions;
use onesum_crypto::{BodyValidator, MaskedSum};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Round, RoundNumber, Submission, UploadPrefix};
use onesum_transport::pki::{Authority, CertificateUsage};
use onesum_transport::{BurstSocket, ExpectedBytes, PeerStream, ServerTls, TlsAcceptor};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::traffic::Target;

pub const SUCCESS_REPLY: &[u8; 12] = b"HTTP/1.1 200";
pub const DOWNLOAD_COMMAND: &str = "D";
const UPLOAD_COMMAND: &str = "U";
const PIECE_SIZE: usize = 256 << 10;
/// What an aggregator commits at once at the default rate.
const BATCH_LENGTH: usize = 26;

/// The upload that the client and the server both derive.
struct Sample {
    round: Round,
    submission: Submission,
}

impl Sample {
    fn derive(dimension: u32) -> Self {
        let fixture = Fixture::with_parameters(|parameters| {
            parameters.dimension = dimension;
            parameters.max_clients = InitOptions::DEFAULT.max_clients;
        });
        let round = fixture.derive_round(RoundNumber::FIRST);
        let submission = fixture.prepare(&round, 0, &vec![1; dimension as usize]);
        Self { round, submission }
    }
}

struct Accumulator {
    sum: MaskedSum,
    batch: Vec<Vec<u8>>,
    idle_buffers: Vec<Vec<u8>>,
}

impl Accumulator {
    fn add_upload(&mut self, round: &Round, upload: Vec<u8>) -> anyhow::Result<()> {
        self.batch.push(upload);
        if self.batch.len() == BATCH_LENGTH {
            let bodies = self
                .batch
                .iter()
                .map(|upload| &upload[round.body_offset()..]);
            self.sum.add_bodies(&Vec::from_iter(bodies))?;
            self.idle_buffers.append(&mut self.batch);
        }
        Ok(())
    }
}

/// The server, in a child process so that its CPU time is its own.
pub struct BareServer {
    pub target: Target,
    pub upload_size: usize,
    child: Child,
}

impl BareServer {
    pub fn start(dimension: u32) -> anyhow::Result<Self> {
        let (directory, authority) = (tempfile::tempdir()?, Authority::generate()?);
        let issued = authority.issue(&["127.0.0.1".into()], CertificateUsage::Server)?;
        let tls = locate_tls_files(directory.path());
        std::fs::write(tls.certificate, &issued.certificate_pem)?;
        std::fs::write(tls.private_key, &issued.private_key_pem)?;

        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("--serve-bare")
            .arg(directory.path())
            .args(["--dimension", &dimension.to_string()]);
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        let port = BufReader::new(child.stdout.take().context("the output is piped")?)
            .lines()
            .next()
            .context("the bare server exited")??;
        let body = Bytes::from(Sample::derive(dimension).submission.body);
        let upload_size = body.len();
        let target = Target::new(
            port.parse()?,
            authority.certificate_pem(),
            vec![child.id()],
            move || Ok((UPLOAD_COMMAND.into(), body.clone())),
        )?;
        Ok(Self {
            target,
            upload_size,
            child,
        })
    }
}

impl Drop for BareServer {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Prints the port, and serves until the process is killed.
pub fn serve(directory: &Path, dimension: u32) -> anyhow::Result<()> {
    let acceptor = locate_tls_files(directory).load_acceptor()?;
    let sample = Rc::new(Sample::derive(dimension));
    let accumulator = Rc::new(RefCell::new(Accumulator {
        sum: MaskedSum::new(&sample.round.to_parameters()),
        batch: Vec::new(),
        idle_buffers: Vec::new(),
    }));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        println!("{}", listener.local_addr()?.port());
        loop {
            let (socket, _) = listener.accept().await?;
            tokio::task::spawn_local(serve_connection(
                acceptor.clone(),
                socket,
                Rc::clone(&sample),
                Rc::clone(&accumulator),
            ));
        }
    })
}

async fn serve_connection(
    acceptor: TlsAcceptor,
    socket: TcpStream,
    sample: Rc<Sample>,
    accumulator: Rc<RefCell<Accumulator>>,
) -> anyhow::Result<()> {
    let expected_bytes = ExpectedBytes::default();
    let socket = BurstSocket::new(socket, expected_bytes.clone());
    let mut stream = PeerStream::new(socket);
    stream.accept_tls(&acceptor).await?;
    if [stream.read_u8().await?] == DOWNLOAD_COMMAND.as_bytes() {
        stream.write_all(&sample.submission.body).await?;
        return Ok(stream.shutdown().await?);
    }
    let upload_size = sample.submission.body.len();
    let idle_buffer = accumulator.borrow_mut().idle_buffers.pop();
    let mut body = idle_buffer.unwrap_or_else(|| Vec::with_capacity(upload_size));
    body.clear();
    let (round, entry) = (&sample.round, &sample.submission.entry);
    let (mut validator, mut validated_size) = (None, round.body_offset());
    while body.len() < upload_size {
        let mut append_bytes = |bytes: &[u8]| {
            body.extend_from_slice(bytes);
            expected_bytes.set(upload_size.saturating_sub(body.len()) as u64);
            if let Some(validator) = &mut validator
                && let Some(piece) = body[validated_size..].get(..PIECE_SIZE)
            {
                BodyValidator::update(validator, piece);
                validated_size += PIECE_SIZE;
            }
            bytes.len()
        };
        let is_open = poll_fn(|context| stream.poll_consume(context, &mut append_bytes)).await?;
        ensure!(is_open, "the upload is incomplete");
        if let (None, Some(prefix)) = (&validator, body.get(..round.body_offset())) {
            validator = Some(UploadPrefix::parse(round, entry, prefix)?.create_validator());
        }
    }
    let mut validator = validator.context("the upload has a prefix")?;
    validator.update(&body[validated_size..]);
    validator.finalize()?;
    accumulator.borrow_mut().add_upload(round, body)?;
    stream.write_all(SUCCESS_REPLY).await?;
    Ok(stream.shutdown().await?)
}

fn locate_tls_files(directory: &Path) -> ServerTls {
    ServerTls {
        certificate: directory.join("certificate.pem"),
        private_key: directory.join("key.pem"),
        client_authority: None,
    }
}
