//! The floor: one thread that decrypts, hashes and validates each upload as it arrives, and checks
//! and adds them in batches, with the aggregator's socket and TLS settings. It has no HTTP,
//! signatures, durability or enclave: every upload is the same one, whose reply it already holds.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{BufRead, BufReader};
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::rc::Rc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use onesum_crypto::testing::{MemoryUpload, prepare_with_restarts};
use onesum_crypto::{
    Challenge, ClippedUpdate, Header, Layout, Reply, Responder, RoundParameters, RunningSum,
    UploadClaim, Validator, check_batch,
};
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
const UPLOAD_ID: &[u8] = b"device";
const CHALLENGE_SEED: [u8; 32] = [1; 32];

/// The upload that the client and the server both derive.
struct Sample {
    round: RoundParameters,
    challenge: Challenge,
    body: Vec<u8>,
    claim: UploadClaim,
    reply: Reply,
}

impl Sample {
    fn derive(layout: &Layout) -> anyhow::Result<Self> {
        let round = RoundParameters::new(layout, &[0; 32]);
        let (values, mut body) = (vec![1; layout.dimension()], vec![0; layout.upload_size()]);
        let update = ClippedUpdate::new(layout, &values, &[], &[0; 32])?;
        let (seed, claim) = prepare_with_restarts(&round, UPLOAD_ID, &update, &mut body);
        let header = Header::from_bytes(body.first_chunk().context("a body has a header")?);
        let responder = Responder::new(NonZeroUsize::MIN);
        Ok(Self {
            reply: responder.answer_query(&round, UPLOAD_ID, &seed, &header, &CHALLENGE_SEED)?,
            challenge: Challenge::new(&round, &CHALLENGE_SEED),
            round,
            body,
            claim,
        })
    }
}

struct Accumulator {
    sum: RunningSum,
    batch: Vec<MemoryUpload<Vec<u8>>>,
    idle_buffers: Vec<Vec<u8>>,
}

impl Accumulator {
    fn add_upload(
        &mut self,
        round: &RoundParameters,
        upload: MemoryUpload<Vec<u8>>,
    ) -> anyhow::Result<()> {
        self.batch.push(upload);
        if self.batch.len() == BATCH_LENGTH {
            let batch = check_batch(round, std::mem::take(&mut self.batch))?;
            ensure!(
                batch.refused.is_empty(),
                "the batch check refused an upload"
            );
            let uploads = self.sum.add_batch(batch.accepted)?;
            self.idle_buffers
                .extend(uploads.into_iter().map(|upload| upload.body));
        }
        Ok(())
    }
}

/// The server, in a child process so that its CPU time is its own.
pub struct BareServer {
    pub target: Target,
    child: Child,
}

impl BareServer {
    pub fn start(layout: &Layout) -> anyhow::Result<Self> {
        let (directory, authority) = (tempfile::tempdir()?, Authority::generate()?);
        let issued = authority.issue(&["127.0.0.1".into()], CertificateUsage::Server)?;
        let tls = locate_tls_files(directory.path());
        std::fs::write(tls.certificate, &issued.certificate_pem)?;
        std::fs::write(tls.private_key, &issued.private_key_pem)?;

        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("--serve-bare")
            .arg(directory.path())
            .args(["--dimension", &layout.dimension().to_string()]);
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        let port = BufReader::new(child.stdout.take().context("the output is piped")?)
            .lines()
            .next()
            .context("the bare server exited")??;
        let body = Bytes::from(Sample::derive(layout)?.body);
        let target = Target::new(
            port.parse()?,
            authority.certificate_pem(),
            vec![child.id()],
            move || Ok((UPLOAD_COMMAND.into(), body.clone())),
        )?;
        Ok(Self { target, child })
    }
}

impl Drop for BareServer {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Prints the port, and serves until the process is killed.
pub fn serve(directory: &Path, layout: &Layout) -> anyhow::Result<()> {
    let acceptor = locate_tls_files(directory).load_acceptor()?;
    let sample = Rc::new(Sample::derive(layout)?);
    let accumulator = Rc::new(RefCell::new(Accumulator {
        sum: RunningSum::new(&sample.round),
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
        stream.write_all(&sample.body).await?;
        return Ok(stream.shutdown().await?);
    }
    let upload_size = sample.body.len();
    let idle_buffer = accumulator.borrow_mut().idle_buffers.pop();
    let mut body = idle_buffer.unwrap_or_else(|| Vec::with_capacity(upload_size));
    body.clear();
    let mut validator =
        Validator::with_challenges([&sample.challenge; 2], UPLOAD_ID, &sample.claim);
    let mut validated_size = 0;
    while body.len() < upload_size {
        let mut append_bytes = |bytes: &[u8]| {
            body.extend_from_slice(bytes);
            expected_bytes.set(upload_size.saturating_sub(body.len()) as u64);
            if let Some(piece) = body[validated_size..].get(..PIECE_SIZE) {
                validator.update(piece);
                validated_size += PIECE_SIZE;
            }
            bytes.len()
        };
        let is_open = poll_fn(|context| stream.poll_consume(context, &mut append_bytes)).await?;
        ensure!(is_open, "the upload is incomplete");
    }
    validator.update(&body[validated_size..]);
    let proven = validator.finalize()?.check_reply(&sample.reply)?;
    accumulator
        .borrow_mut()
        .add_upload(&sample.round, MemoryUpload { proven, body })?;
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
