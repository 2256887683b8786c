//! Counts the bytes on each connection, so that a slow link is no timeout.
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
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

tokio::task_local! {
    /// That of the call that is being polled.
    static CALL_TRAFFIC: CallTraffic;
}

/// The counts of one connection.
#[derive(Default)]
pub struct Traffic {
    received_bytes: AtomicU64,
    /// Those of the requests without a response. Socket buffers hide how far they have got.
    pending_bytes: AtomicU64,
}

/// The bytes that the consecutive requests of one call have waited behind, each on its own connection.
#[derive(Clone, Default)]
pub struct CallTraffic(Arc<Mutex<CallState>>);

#[derive(Default)]
struct CallState {
    /// Those of the requests that have succeeded.
    finished_bytes: u64,
    request: Option<RequestStart>,
}

struct RequestStart {
    traffic: Arc<Traffic>,
    received_bytes: u64,
    pending_bytes: u64,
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

    /// Runs a `request` of `size` bytes on this connection, as a part of the current call.
    pub async fn track_request<T, E>(
        self: &Arc<Self>,
        size: u64,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let call = CallTraffic::get_current();
        call.0.lock().request = Some(RequestStart {
            traffic: Arc::clone(self),
            received_bytes: self.count_received_bytes(),
            pending_bytes: self.pending_bytes.fetch_add(size, Relaxed) + size,
        });
        scopeguard::defer! {
            self.pending_bytes.fetch_sub(size, Relaxed);
            call.0.lock().request = None;
        }
        let output = request.await?;
        let finished_bytes = call.count_bytes();
        call.0.lock().finished_bytes = finished_bytes;
        Ok(output)
    }
}

impl CallTraffic {
    /// Returns that of the enclosing [`Self::track_call`], or else a new one.
    pub fn get_current() -> Self {
        CALL_TRAFFIC.try_with(Self::clone).unwrap_or_default()
    }

    pub fn track_call<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        CALL_TRAFFIC.scope(self.clone(), call)
    }

    pub fn count_bytes(&self) -> u64 {
        let state = self.0.lock();
        let count_request_bytes = |start: &RequestStart| {
            start.traffic.count_received_bytes() - start.received_bytes + start.pending_bytes
        };
        state.finished_bytes + state.request.as_ref().map_or(0, count_request_bytes)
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

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn a_call_counts_only_the_traffic_that_is_ahead_of_it_on_its_own_connection() {
        let [own, other] = [(); 2].map(|()| Arc::<Traffic>::default());
        let mut commit = pin!(own.track_request(5_000, pending::<Result<(), ()>>()));
        assert!(poll!(&mut commit).is_pending());
        own.received_bytes.fetch_add(77, Relaxed);

        let call = CallTraffic::default();
        let mut requests = pin!(call.track_call(async {
            let _failure = other.track_request(900, async { Err::<(), ()>(()) }).await;
            own.track_request(10, pending::<Result<(), ()>>()).await
        }));
        assert!(poll!(&mut requests).is_pending());
        own.received_bytes.fetch_add(300, Relaxed);
        other.received_bytes.fetch_add(40_000, Relaxed);
        assert_eq!(call.count_bytes(), 5_310);
    }
}
