//! Paced, open-loop transfers over fresh TLS connections, and the CPU time that a server spends on them.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use rayon::prelude::*;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::bare::{DOWNLOAD_COMMAND, SUCCESS_REPLY};

/// A phone's downlink over its uplink.
const DOWNLINK_RATIO: f64 = 5.0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Traffic {
    /// Transfers in each pass
    #[arg(long, default_value_t = 500)]
    count: u32,
    /// Transfers started per second; the default is one of three aggregators' share of 28,000 in 180 s
    #[arg(long, default_value_t = 52.0)]
    rate: f64,
    #[arg(long, default_value_t = 30.0)]
    link_mbit_s: f64,
    /// Bytes in each paced write, and so the most that arrives at once
    #[arg(long, default_value_t = 16_384)]
    write_bytes: usize,
}

/// The head and the body of an upload.
type RequestResult = anyhow::Result<(String, Bytes)>;

/// CPU time in milliseconds.
#[derive(Clone, Copy)]
pub struct CpuTime {
    /// Of the process that receives the uploads.
    pub server_ms: f64,
    /// Of all processes of its service.
    pub total_ms: f64,
}

pub struct Target {
    port: u16,
    connector: TlsConnector,
    /// The process that receives the uploads, and then the others of its service.
    pids: Vec<u32>,
    build_request: Box<dyn Fn() -> RequestResult + Sync>,
}

impl Target {
    pub fn new(
        port: u16,
        authority_pem: &str,
        pids: Vec<u32>,
        build_request: impl Fn() -> RequestResult + Sync + 'static,
    ) -> anyhow::Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority_pem.as_bytes())?)?;
        let mut config = rustls::ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Self {
            port,
            connector: Arc::new(config).into(),
            pids,
            build_request: Box::new(build_request),
        })
    }

    fn connect(&self) -> impl Future<Output = std::io::Result<TlsStream<TcpStream>>> + use<> {
        let (port, connector) = (self.port, self.connector.clone());
        async move {
            let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
            socket.set_nodelay(true)?;
            connector.connect(Ipv4Addr::LOCALHOST.into(), socket).await
        }
    }

    fn read_cpu_time(&self) -> anyhow::Result<CpuTime> {
        let mut times_ms = Vec::new();
        for &pid in &self.pids {
            let stat = procfs::process::Process::new(pid.cast_signed())?.stat()?;
            let tick_count = stat.utime + stat.stime;
            times_ms.push(tick_count as f64 * 1e3 / procfs::ticks_per_second() as f64);
        }
        Ok(CpuTime {
            server_ms: times_ms[0],
            total_ms: times_ms.iter().sum(),
        })
    }
}

impl Traffic {
    /// Prepares the uploads of one pass, on all cores.
    pub fn prepare_uploads(self, target: &Target) -> anyhow::Result<Vec<(String, Bytes)>> {
        (0..self.count)
            .into_par_iter()
            .map(|_| (target.build_request)())
            .collect()
    }

    /// Returns the server's CPU time for each of the prepared `uploads`.
    pub async fn measure_uploads(
        self,
        target: &Target,
        uploads: Vec<(String, Bytes)>,
    ) -> anyhow::Result<CpuTime> {
        let upload = |index: usize| {
            let (connection, (head, body)) = (target.connect(), uploads[index].clone());
            async move {
                let mut stream = connection.await?;
                stream.write_all(head.as_bytes()).await?;
                let started_at = Instant::now();
                for (index, piece) in body.chunks(self.write_bytes).enumerate() {
                    sleep_until(started_at + self.compute_link_time(index * self.write_bytes))
                        .await;
                    stream.write_all(piece).await?;
                    stream.flush().await?;
                }
                let mut reply = [0; SUCCESS_REPLY.len()];
                stream.read_exact(&mut reply).await?;
                ensure!(
                    reply == *SUCCESS_REPLY,
                    "an upload was refused: {}",
                    reply.escape_ascii()
                );
                Ok(())
            }
        };
        self.measure_pass(target, &upload).await
    }

    /// Returns the bare server's CPU time per download.
    pub async fn measure_downloads(self, target: &Target, size: usize) -> anyhow::Result<CpuTime> {
        let download = |_| {
            let connection = target.connect();
            async move {
                let mut stream = connection.await?;
                stream.write_all(DOWNLOAD_COMMAND.as_bytes()).await?;
                let (started_at, mut buffer) = (Instant::now(), vec![0; 64 << 10]);
                for offset in (0..size).step_by(buffer.len()) {
                    sleep_until(
                        started_at + self.compute_link_time(offset).div_f64(DOWNLINK_RATIO),
                    )
                    .await;
                    let piece_size = buffer.len().min(size - offset);
                    stream.read_exact(&mut buffer[..piece_size]).await?;
                }
                Ok(())
            }
        };
        self.measure_pass(target, &download).await
    }

    async fn measure_pass<F>(
        self,
        target: &Target,
        start_transfer: impl Fn(usize) -> F,
    ) -> anyhow::Result<CpuTime>
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let (started_at, start) = (Instant::now(), target.read_cpu_time()?);
        let mut transfers = JoinSet::new();
        for index in 0..self.count {
            sleep_until(started_at + Duration::from_secs_f64(f64::from(index) / self.rate)).await;
            transfers.spawn(start_transfer(index as usize));
        }
        transfers
            .join_all()
            .await
            .into_iter()
            .collect::<anyhow::Result<()>>()?;
        let (end, count) = (target.read_cpu_time()?, f64::from(self.count));
        Ok(CpuTime {
            server_ms: (end.server_ms - start.server_ms) / count,
            total_ms: (end.total_ms - start.total_ms) / count,
        })
    }

    fn compute_link_time(self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 * 8e-6 / self.link_mbit_s)
    }
}
