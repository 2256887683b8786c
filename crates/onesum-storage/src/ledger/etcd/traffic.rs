//! Counts the bytes on the connections for requests, so that a slow link is no timeout.
//!
//! A call waits behind all that its connection carries. If it were abandoned and repeated while those
//! bytes are moving, the copies would keep the link full for good.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use hyper_util::client::legacy::connect::{Connected, Connection};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Shared by the members of a cluster.
#[derive(Default)]
pub struct Traffic {
    received_bytes: AtomicU64,
    /// Those of the commits without a response. Socket buffers hide how far they have got.
    pending_bytes: AtomicU64,
}

/// Counts a commit's bytes as pending until it is dropped.
pub struct PendingCommit<'a> {
    traffic: &'a Traffic,
    size: u64,
}

/// Counts the bytes that it reads. It is below TLS, which would deliver only whole records.
pub struct CountedStream {
    pub stream: TcpStream,
    pub traffic: Arc<Traffic>,
}

impl Traffic {
    pub fn count_received_bytes(&self) -> u64 {
        self.received_bytes.load(Relaxed)
    }

    pub fn count_pending_bytes(&self) -> u64 {
        self.pending_bytes.load(Relaxed)
    }

    pub fn track_commit(&self, size: usize) -> PendingCommit<'_> {
        let size = size as u64;
        self.pending_bytes.fetch_add(size, Relaxed);
        PendingCommit {
            traffic: self,
            size,
        }
    }
}

impl Drop for PendingCommit<'_> {
    fn drop(&mut self) {
        self.traffic.pending_bytes.fetch_sub(self.size, Relaxed);
    }
}

impl Connection for CountedStream {
    fn connected(&self) -> Connected {
        self.stream.connected()
    }
}

impl AsyncRead for CountedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        let size = buffer.filled().len() - start;
        self.traffic.received_bytes.fetch_add(size as u64, Relaxed);
        result
    }
}

impl AsyncWrite for CountedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
