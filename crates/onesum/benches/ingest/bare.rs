//! The floor: one thread that decrypts, hashes and adds each upload as it arrives, with the
//! aggregator's socket and TLS settings. It has no HTTP, signatures, staging, durability or enclave.

use std::cell::RefCell;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use onesum_transport::pki::{Authority, CertificateUsage};
use onesum_transport::{BurstSocket, ExpectedBytes, ServerTls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::traffic::Target;

pub const SUCCESS_REPLY: &[u8; 12] = b"HTTP/1.1 200";
pub const DOWNLOAD_COMMAND: &str = "D";
const UPLOAD_COMMAND: &str = "U";
const PIECE_SIZE: usize = 64 << 10;

/// The server, in a child process so that its CPU time is its own.
pub struct BareServer {
    pub target: Target,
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
        let target = Target::new(
            port.parse()?,
            authority.certificate_pem(),
            vec![child.id()],
            || UPLOAD_COMMAND.into(),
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
pub fn serve(directory: &Path, upload_size: usize) -> anyhow::Result<()> {
    let acceptor = TlsAcceptor::from(Arc::new(locate_tls_files(directory).load()?));
    let (sum, file): (_, Rc<[u8]>) = (
        Rc::new(RefCell::new(vec![0; upload_size])),
        vec![1; upload_size].into(),
    );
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
                Rc::clone(&sum),
                Rc::clone(&file),
            ));
        }
    })
}

async fn serve_connection(
    acceptor: TlsAcceptor,
    socket: TcpStream,
    sum: Rc<RefCell<Vec<u8>>>,
    file: Rc<[u8]>,
) -> std::io::Result<()> {
    let expected_bytes = ExpectedBytes::default();
    let socket = BurstSocket::new(socket, expected_bytes.clone());
    let mut stream = acceptor.accept(socket).await?;
    if [stream.read_u8().await?] == DOWNLOAD_COMMAND.as_bytes() {
        stream.write_all(&file).await?;
        return stream.shutdown().await;
    }
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; PIECE_SIZE]);
    for offset in (0..file.len()).step_by(PIECE_SIZE) {
        let piece = &mut buffer[..PIECE_SIZE.min(file.len() - offset)];
        expected_bytes.set((file.len() - offset - piece.len()) as u64);
        stream.read_exact(piece).await?;
        hasher.update(piece);
        onesum_crypto::v1::add_masked(&mut sum.borrow_mut()[offset..][..piece.len()], piece);
    }
    std::hint::black_box(hasher.finalize());
    stream.write_all(SUCCESS_REPLY).await?;
    stream.shutdown().await
}

fn locate_tls_files(directory: &Path) -> ServerTls {
    ServerTls {
        certificate: directory.join("certificate.pem"),
        private_key: directory.join("key.pem"),
        client_authority: None,
    }
}
