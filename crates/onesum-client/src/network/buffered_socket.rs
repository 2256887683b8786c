//! A TCP socket with a read buffer. rustls asks for 4 KiB at a time, which would be three thousand
//! system calls for a sum of 12 MB. See `journal/load-generator.md`.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use hyper_util::client::legacy::connect::{Connected, Connection};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_BYTES: usize = 64 << 10;

pub(super) struct BufferedSocket {
    socket: TcpStream,
    /// Has no allocation while the socket waits, as it does for all of an upload.
    buffer: BytesMut,
}

impl BufferedSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            buffer: BytesMut::new(),
        }
    }
}

impl Connection for BufferedSocket {
    fn connected(&self) -> Connected {
        self.socket.connected()
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, buffer } = self.get_mut();
        while buffer.is_empty() {
            let mut received = std::mem::take(buffer);
            ready!(socket.poll_read_ready(context))?;
            received.reserve(READ_BYTES);
            match socket.try_read_buf(&mut received) {
                Ok(0) => break,
                Ok(_) => *buffer = received,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        let byte_count = buffer.len().min(output.remaining());
        output.put_slice(&buffer[..byte_count]);
        buffer.advance(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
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
