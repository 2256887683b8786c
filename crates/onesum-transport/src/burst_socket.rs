//! A TCP socket that is read in bursts, because a large upload's cost is mostly per read.
//!
//! A phone's link delivers a few packets at a time. Unchecked, a 14 MB upload takes thousands of
//! system calls and wake-ups. See `journal/ingest.md`.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::io::Errno;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// The most that a read takes beyond the expected bytes. The body of a request that is refused
/// stays in the kernel, and so do pipelined requests.
const MAX_READ_AHEAD_BYTES: usize = 4 << 10;

/// The most that the kernel collects before it wakes the reader.
const BURST_BYTES: usize = 2 << 20;

/// The receive window holds this many bursts. With one, the sender would stop at the end of each
/// burst, for a round trip.
const WINDOW_BURST_COUNT: usize = 2;

/// The longest that bytes wait in the kernel for the rest of their burst.
const BURST_TIMEOUT: Duration = Duration::from_secs(2);

/// The most plaintext that TLS withholds from the reader until its record is complete.
const MAX_RECORD_BYTES: u64 = 16 << 10;

/// How many more bytes the reader of a [`BurstSocket`] needs before it can reply.
#[derive(Clone, Default)]
pub struct ExpectedBytes(Arc<AtomicU64>);

impl ExpectedBytes {
    /// Sets the count. One that is too high delays the last bytes by up to two seconds.
    pub fn set(&self, byte_count: u64) {
        self.0.store(byte_count, Ordering::Relaxed);
    }

    pub(crate) fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Returns a number of bytes that the socket is sure to receive, at most one burst.
    pub(crate) fn compute_burst_size(&self) -> usize {
        (self.get().saturating_sub(MAX_RECORD_BYTES)).clamp(1, BURST_BYTES as u64) as usize
    }
}

/// A TCP socket that wakes its reader only when a burst of the [`ExpectedBytes`] has arrived.
pub struct BurstSocket {
    socket: TcpStream,
    expected_bytes: ExpectedBytes,
    /// The largest burst that the receive window has room for. Set before the first burst.
    max_burst_size: Option<usize>,
    low_water_mark: usize,
    burst_timer: Pin<Box<Sleep>>,
}

impl BurstSocket {
    /// Wraps `socket`. The reader keeps `expected_bytes` current.
    pub fn new(socket: TcpStream, expected_bytes: ExpectedBytes) -> Self {
        let burst_timer = Box::pin(sleep(BURST_TIMEOUT));
        Self {
            socket,
            expected_bytes,
            max_burst_size: None,
            low_water_mark: 1,
            burst_timer,
        }
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        output: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let mut buffer = ReadBuf::new(output);
        if (Pin::new(&mut self.socket).poll_read(context, &mut buffer)?).is_ready() {
            self.restart_burst_timer();
            return Poll::Ready(Ok(buffer.filled().len()));
        }
        // A non-blocking read ignores the mark, so a partial burst needs no change of it.
        if self.low_water_mark > 1 && self.burst_timer.is_elapsed() {
            match rustix::io::read(&self.socket, &mut *output) {
                Err(Errno::AGAIN) => {}
                Ok(size) if size == output.len() => return Poll::Ready(Ok(size)),
                result => {
                    self.restart_burst_timer();
                    return Poll::Ready(Ok(result?));
                }
            }
        }
        let burst_size = self.expected_bytes.compute_burst_size();
        let may_wait = burst_size > 1 && self.burst_timer.as_mut().poll(context).is_pending();
        let low_water_mark = if may_wait {
            burst_size.min(self.reserve_window()?)
        } else {
            1
        };
        if low_water_mark != self.low_water_mark {
            set_low_water_mark(&self.socket, low_water_mark)?;
            self.low_water_mark = low_water_mark;
        }
        Poll::Pending
    }

    fn restart_burst_timer(&mut self) {
        (self.burst_timer.as_mut()).reset(Instant::now() + BURST_TIMEOUT);
    }

    /// Enlarges the receive window once, and returns the largest burst that leaves it open.
    ///
    /// Linux grows the window to fit a mark, and keeps it when the mark falls. Unlike `SO_RCVBUF`,
    /// this leaves autotuning on. It caps the mark at half of the largest `net.ipv4.tcp_rmem`.
    fn reserve_window(&mut self) -> io::Result<usize> {
        if let Some(size) = self.max_burst_size {
            return Ok(size);
        }
        set_low_water_mark(&self.socket, WINDOW_BURST_COUNT * BURST_BYTES)?;
        self.low_water_mark = get_low_water_mark(&self.socket)?;
        let size = (self.low_water_mark / WINDOW_BURST_COUNT).max(1);
        Ok(*self.max_burst_size.insert(size))
    }
}

/// Linux wakes the reader if lowering the mark makes the socket readable, and always at its end.
#[cfg(target_os = "linux")]
#[allow(
    unsafe_code,
    reason = "no maintained crate wraps SO_RCVLOWAT; journal/ingest.md has its gain"
)]
fn set_low_water_mark(socket: &TcpStream, byte_count: usize) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let value = byte_count as libc::c_int;
    let size = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the descriptor is open while `socket` is borrowed, and the kernel reads only the
    // `size` bytes of `value`, which outlives the call.
    let status = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_RCVLOWAT,
            (&raw const value).cast(),
            size,
        )
    };
    if status == 0 {
        Ok(())
    } else {
        Err(io::Error::last_os_error())
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "as for `set_low_water_mark`")]
fn get_low_water_mark(socket: &TcpStream) -> io::Result<usize> {
    use std::os::fd::AsRawFd;

    let mut value: libc::c_int = 0;
    let mut size = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the descriptor is open while `socket` is borrowed, and the kernel writes only `size`
    // and that many bytes of `value`, which both outlive the call.
    let status = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_RCVLOWAT,
            (&raw mut value).cast(),
            &raw mut size,
        )
    };
    if status == 0 {
        Ok(value as usize)
    } else {
        Err(io::Error::last_os_error())
    }
}

#[cfg(not(target_os = "linux"))]
fn get_low_water_mark(_socket: &TcpStream) -> io::Result<usize> {
    Ok(1)
}

#[cfg(not(target_os = "linux"))]
fn set_low_water_mark(_socket: &TcpStream, _byte_count: usize) -> io::Result<()> {
    Ok(())
}

impl AsyncRead for BurstSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let expected_size = self.expected_bytes.get().min(output.remaining() as u64) as usize;
        let max_size = output.remaining().min(expected_size + MAX_READ_AHEAD_BYTES);
        let size = ready!(self.poll_receive(context, output.initialize_unfilled_to(max_size)))?;
        output.advance(size);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BurstSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// Returns a socket that expects endless input, and its peer.
    async fn connect_pair() -> (BurstSocket, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let expected_bytes = ExpectedBytes::default();
        expected_bytes.set(u64::MAX);
        let socket = listener.accept().await.unwrap().0;
        (BurstSocket::new(socket, expected_bytes), peer)
    }

    #[tokio::test]
    async fn a_partial_burst_and_the_end_of_input_are_delivered() {
        let (mut socket, mut peer) = connect_pair().await;

        // The reader waits first, and so has raised the mark when the byte arrives.
        let (received, sent) = tokio::join!(biased; socket.read_u8(), peer.write_u8(7));
        assert_eq!((received.unwrap(), sent.unwrap()), (7, ()));

        let (expected, mut received) = (vec![9; BURST_BYTES * 5 / 2], Vec::new());
        let send = async {
            peer.write_all(&expected).await?;
            peer.shutdown().await
        };
        tokio::try_join!(biased; socket.read_to_end(&mut received), send).unwrap();
        assert!(received == expected);
    }

    #[tokio::test]
    async fn a_small_body_leaves_the_input_after_it_in_the_kernel() {
        let (mut socket, mut peer) = connect_pair().await;
        socket.expected_bytes.set(100);
        peer.write_all(&[7; 32 << 10]).await.unwrap();
        let read_size = socket.read(&mut [0; 32 << 10]).await.unwrap();
        assert!(read_size <= 100 + MAX_READ_AHEAD_BYTES, "{read_size}");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test(start_paused = true)]
    async fn the_receive_buffer_has_room_for_a_second_burst() {
        use std::os::fd::AsFd;

        use futures::FutureExt;

        let get_buffer_size = |socket: &TcpStream| {
            let descriptor = socket.as_fd().try_clone_to_owned().unwrap();
            let socket = tokio::net::TcpSocket::from_std_stream(descriptor.into());
            socket.recv_buffer_size().unwrap()
        };
        let (mut socket, peer) = connect_pair().await;
        assert!(socket.read_u8().now_or_never().is_none());
        let mark = get_low_water_mark(&socket.socket).unwrap();
        assert!(mark > 1);

        // The kernel decides how large a buffer a window needs, so the peer serves as the reference.
        set_low_water_mark(&peer, 2 * mark).unwrap();
        assert_eq!(get_low_water_mark(&peer).unwrap(), 2 * mark);
        assert!(get_buffer_size(&socket.socket) >= get_buffer_size(&peer));
    }
}
