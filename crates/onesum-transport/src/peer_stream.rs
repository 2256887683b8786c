//! The plaintext of one accepted connection, with or without TLS.
//!
//! A read of the socket is decrypted in the thread's [`Scratch`], and lent to the reader from there.
//! `journal/direct-body.md` has the gain over tokio-rustls.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::scratch::{SCRATCH_BYTES, Scratch};
use crate::tls::TlsAcceptor;
use crate::tls_session::{MAX_INCOMPLETE_BYTES, TlsSession};

/// The size of a read of the socket. It stays in cache until it has been decrypted.
const READ_BYTES: usize = SCRATCH_BYTES - MAX_INCOMPLETE_BYTES;

/// The plaintext after which [`PeerStream::poll_consume`] returns, though more may be available.
const MAX_CONSUMED_BYTES: usize = 2 << 20;

/// A server's stream to one peer.
pub struct PeerStream<S> {
    socket: S,
    session: Option<Box<TlsSession>>,
    /// Plaintext that the reader has not taken: at most one read. Has no allocation while empty.
    unread: BytesMut,
    /// Ciphertext that the socket has not taken. Has no allocation while empty.
    unsent: BytesMut,
}

impl<S: AsyncRead + AsyncWrite + Unpin> PeerStream<S> {
    /// Wraps `socket`, without TLS.
    pub fn new(socket: S) -> Self {
        Self {
            socket,
            session: None,
            unread: BytesMut::new(),
            unsent: BytesMut::new(),
        }
    }

    /// Performs the server's side of a TLS handshake. The stream is encrypted from then on.
    pub async fn accept_tls(&mut self, acceptor: &TlsAcceptor) -> io::Result<()> {
        self.session = Some(Box::new(TlsSession::new(acceptor)?));
        poll_fn(|context| {
            loop {
                ready!(self.poll_send(context))?;
                if !self
                    .check_session()?
                    .is_some_and(TlsSession::is_handshaking)
                {
                    return Poll::Ready(Ok(()));
                }
                if !ready!(self.poll_receive(context, &mut Scratch::acquire(), &mut |_| 0))? {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
            }
        })
        .await
    }

    /// Frees the TLS session and the buffered bytes. Later reads return the socket's own bytes.
    pub(crate) fn discard_session(&mut self) {
        (self.session, self.unread, self.unsent) = Default::default();
    }

    pub(crate) fn list_peer_certificates(&self) -> Vec<CertificateDer<'static>> {
        (self.session.as_ref())
            .map_or_else(Vec::new, |session| session.get_peer_certificates().to_vec())
    }

    /// Lends the available plaintext to `consume`, piece by piece, until it takes less than a piece.
    /// `consume` returns the length of the prefix that it took, and the rest stays in the stream.
    ///
    /// Returns `false` at the end of the input, and otherwise has offered at least one byte.
    pub fn poll_consume(
        &mut self,
        context: &mut Context<'_>,
        mut consume: impl FnMut(&[u8]) -> usize,
    ) -> Poll<io::Result<bool>> {
        self.poll_consume_up_to(context, MAX_CONSUMED_BYTES, &mut consume)
    }

    /// Reads the socket no further once `consume` has taken `max_size` bytes.
    fn poll_consume_up_to(
        &mut self,
        context: &mut Context<'_>,
        max_size: usize,
        consume: &mut dyn FnMut(&[u8]) -> usize,
    ) -> Poll<io::Result<bool>> {
        if !self.unread.is_empty() {
            let size = consume(&self.unread);
            advance_and_release(&mut self.unread, size);
            return Poll::Ready(Ok(true));
        }
        let (mut scratch, mut consumed_size) = (Scratch::acquire(), 0);
        while consumed_size < max_size && self.unread.is_empty() {
            let progress = self.poll_receive(context, &mut scratch, &mut |bytes| {
                let size = consume(bytes);
                consumed_size += size;
                size
            });
            match progress {
                Poll::Ready(Ok(true)) => {}
                // The next call meets the same condition.
                _ if consumed_size > 0 => break,
                progress => return progress,
            }
        }
        Poll::Ready(Ok(true))
    }

    /// Reads the socket once, and returns `false` at the end of the input.
    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        scratch: &mut Scratch,
        consume: &mut dyn FnMut(&[u8]) -> usize,
    ) -> Poll<io::Result<bool>> {
        let session = self.check_session()?;
        if session.is_some_and(TlsSession::has_peer_closed) {
            return Poll::Ready(Ok(false));
        }
        let prefix_size = session.map_or(0, |session| session.get_incomplete_input().len());
        let mut buffer = ReadBuf::new(&mut scratch.get_bytes()[prefix_size..][..READ_BYTES]);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
        let read_size = buffer.filled().len();
        if read_size == 0 {
            return Poll::Ready(match self.session {
                Some(_) => Err(io::ErrorKind::UnexpectedEof.into()),
                None => Ok(false),
            });
        }

        let input = scratch.claim_plaintext(prefix_size + read_size);
        let (unread, mut remaining_size) = (&mut self.unread, input.len());
        let mut deliver = |plaintext: &[u8]| {
            let is_offered = unread.is_empty() && !plaintext.is_empty();
            let size = if is_offered { consume(plaintext) } else { 0 };
            if size < plaintext.len() {
                unread.reserve(remaining_size - size);
                unread.extend_from_slice(&plaintext[size..]);
            }
            remaining_size -= plaintext.len();
        };
        match &mut self.session {
            Some(session) => {
                input[..prefix_size].copy_from_slice(session.get_incomplete_input());
                session.decrypt(input, &mut self.unsent, deliver);
                // An alert is sent if the socket has room. A reader must not wait for that.
                let _ = self.poll_send(context);
            }
            None => deliver(input),
        }
        Poll::Ready(Ok(true))
    }

    fn check_session(&self) -> io::Result<Option<&TlsSession>> {
        let session = self.session.as_deref();
        session.map(TlsSession::check_failure).transpose()?;
        Ok(session)
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                size => advance_and_release(&mut self.unsent, size),
            }
        }
        Poll::Ready(Ok(()))
    }
}

fn advance_and_release(buffer: &mut BytesMut, size: usize) {
    buffer.advance(size);
    if buffer.is_empty() {
        *buffer = BytesMut::new();
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for PeerStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.session.is_none() && self.unread.is_empty() {
            return Pin::new(&mut self.socket).poll_read(context, output);
        }
        let mut copy_prefix = |bytes: &[u8]| {
            let size = bytes.len().min(output.remaining());
            output.put_slice(&bytes[..size]);
            size
        };
        (self.poll_consume_up_to(context, 1, &mut copy_prefix)).map_ok(drop)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for PeerStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let stream = self.get_mut();
        ready!(stream.poll_send(context))?;
        let socket = Pin::new(&mut stream.socket);
        let Some(session) = &mut stream.session else {
            return socket.poll_write_vectored(context, buffers);
        };
        let mut scratch = Scratch::acquire();
        let (plaintext_size, ciphertext_size) = session.encrypt(buffers, scratch.get_bytes())?;
        let ciphertext = &scratch.get_bytes()[..ciphertext_size];
        let sent_size = match socket.poll_write(context, ciphertext)? {
            Poll::Ready(size) => size,
            Poll::Pending => 0,
        };
        stream.unsent.extend_from_slice(&ciphertext[sent_size..]);
        Poll::Ready(Ok(plaintext_size))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        if let Some(session) = &mut stream.session {
            let mut scratch = Scratch::acquire();
            // It fails if the session has failed or is closed, and then no alert is due.
            if let Ok(size) = session.encrypt_close_notify(scratch.get_bytes()) {
                (stream.unsent).extend_from_slice(&scratch.get_bytes()[..size]);
            }
        }
        ready!(stream.poll_send(context))?;
        Pin::new(&mut stream.socket).poll_shutdown(context)
    }
}
