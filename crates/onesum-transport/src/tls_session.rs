//! Drives rustls's unbuffered server connection. It does no I/O: bytes go in, and bytes come out.
//!
//! Invariant: between calls, rustls has processed every complete record. So a session holds only an
//! incomplete message, and encrypting never has to read first.

use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::BytesMut;
use rustls::ProtocolVersion;
use rustls::pki_types::CertificateDer;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus, WriteTraffic,
};

use crate::in_place::Location;
use crate::tls::TlsAcceptor;

/// The limit of rustls's buffered interface on the records of one handshake message.
pub(crate) const MAX_INCOMPLETE_BYTES: usize = 64 << 10;

/// The plaintext of one [`TlsSession::encrypt`], and so the most that waits for a peer that does
/// not read.
const MAX_WRITE_BYTES: usize = 64 << 10;

/// Each slice starts a record, so this bounds the overhead of one [`TlsSession::encrypt`].
const MAX_SLICE_COUNT: usize = 64;

pub(crate) struct TlsSession {
    connection: UnbufferedServerConnection,
    /// rustls refers to these bytes by offset, so they start the next input, unchanged.
    incomplete_input: Vec<u8>,
    has_peer_closed: bool,
    /// The first error. Every later call returns it.
    failure: Option<rustls::Error>,
}

impl TlsSession {
    pub(crate) fn new(acceptor: &TlsAcceptor) -> io::Result<Self> {
        Ok(Self {
            connection: UnbufferedServerConnection::new(Arc::clone(&acceptor.config))
                .map_err(io::Error::other)?,
            incomplete_input: Vec::new(),
            has_peer_closed: false,
            failure: None,
        })
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    /// Returns the chain that the peer has presented, leaf first.
    pub(crate) fn get_peer_certificates(&self) -> &[CertificateDer<'static>] {
        self.connection.peer_certificates().unwrap_or_default()
    }

    /// Whether the peer has sent `close_notify`.
    pub(crate) fn has_peer_closed(&self) -> bool {
        self.has_peer_closed
    }

    pub(crate) fn check_failure(&self) -> io::Result<()> {
        match &self.failure {
            Some(error) => Err(io::Error::new(io::ErrorKind::InvalidData, error.clone())),
            None => Ok(()),
        }
    }

    /// Returns the bytes that must start the `input` of the next [`Self::decrypt`].
    pub(crate) fn get_incomplete_input(&self) -> &[u8] {
        &self.incomplete_input
    }

    /// Decrypts `input` in place, and passes each record's plaintext to `deliver`. Handshake
    /// messages and alerts for the peer are appended to `unsent`.
    ///
    /// The records before an invalid one are delivered, and [`Self::check_failure`] then fails.
    pub(crate) fn decrypt(
        &mut self,
        input: &mut [u8],
        unsent: &mut BytesMut,
        deliver: impl FnMut(&[u8]),
    ) {
        self.incomplete_input.clear();
        match self.process_records(input, unsent, deliver) {
            // Bytes after `close_notify` are ignored.
            Ok(_) if self.has_peer_closed => {}
            Ok(rest) if rest.len() <= MAX_INCOMPLETE_BYTES => {
                self.incomplete_input.reserve_exact(rest.len());
                self.incomplete_input.extend_from_slice(rest);
            }
            Ok(_) => self.record_failure(rustls::Error::PeerSentOversizedRecord, unsent),
            Err(error) => self.record_failure(error, unsent),
        }
        if self.incomplete_input.is_empty() {
            self.incomplete_input = Vec::new();
        }
    }

    /// Encrypts a prefix of `plaintext` into `output`. Returns the sizes of the prefix and of its
    /// ciphertext, which starts with any key update that is due.
    pub(crate) fn encrypt(
        &mut self,
        plaintext: &[IoSlice<'_>],
        output: &mut [u8],
    ) -> io::Result<(usize, usize)> {
        self.write_traffic(|traffic| {
            let (mut plaintext_size, mut ciphertext_size) = (0, 0);
            let slices = plaintext.iter().filter(|slice| !slice.is_empty());
            for slice in slices.take(MAX_SLICE_COUNT) {
                let prefix = &slice[..slice.len().min(MAX_WRITE_BYTES - plaintext_size)];
                ciphertext_size += traffic.encrypt(prefix, &mut output[ciphertext_size..])?;
                plaintext_size += prefix.len();
            }
            Ok((plaintext_size, ciphertext_size))
        })
    }

    /// Writes `close_notify` into `output`, unless it was written before. Returns its size.
    pub(crate) fn encrypt_close_notify(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.write_traffic(|traffic| traffic.queue_close_notify(output))
    }

    /// Returns the suffix of `input` that is an incomplete message.
    fn process_records<'a>(
        &mut self,
        mut input: &'a mut [u8],
        unsent: &mut BytesMut,
        mut deliver: impl FnMut(&[u8]),
    ) -> Result<&'a [u8], rustls::Error> {
        let lost_plaintext = || rustls::Error::General("a plaintext is not in the input".into());
        loop {
            // Application data is never processed in the call that negotiates the version.
            let is_in_place = self.connection.protocol_version() == Some(ProtocolVersion::TLSv1_3);
            let mut location = None;
            let UnbufferedStatus { mut discard, state } =
                self.connection.process_tls_records(input);
            let mut needs_input = false;
            match state? {
                ConnectionState::ReadTraffic(mut traffic) => {
                    if let Some(record) = traffic.next_record().transpose()? {
                        discard += record.discard;
                        if is_in_place {
                            location = Some(Location::from_bytes(record.payload));
                        } else {
                            deliver(record.payload);
                        }
                    }
                }
                ConnectionState::EncodeTlsData(message) => append_message(message, unsent),
                ConnectionState::TransmitTlsData(transmission) => transmission.done(),
                ConnectionState::PeerClosed => self.has_peer_closed = true,
                ConnectionState::BlockedHandshake
                | ConnectionState::WriteTraffic(_)
                | ConnectionState::Closed => needs_input = true,
                // The configuration accepts no early data.
                state => return Err(rustls::Error::General(format!("unexpected {state:?}"))),
            }
            if let Some(location) = location {
                let plaintext = location.and_then(|location| location.find_plaintext(input));
                deliver(plaintext.ok_or_else(lost_plaintext)?);
            }
            input = &mut input[discard..];
            if needs_input {
                return Ok(input);
            }
        }
    }

    /// Appends the alert that rustls has queued for `error`.
    fn record_failure(&mut self, error: rustls::Error, unsent: &mut BytesMut) {
        self.failure = Some(error);
        // rustls returns a queued message before it looks at any input.
        while self.connection.wants_write()
            && let Ok(ConnectionState::EncodeTlsData(message)) =
                self.connection.process_tls_records(&mut []).state
        {
            append_message(message, unsent);
        }
    }

    fn write_traffic<T>(
        &mut self,
        write: impl FnOnce(
            &mut WriteTraffic<'_, ServerConnectionData>,
        ) -> Result<T, rustls::unbuffered::EncryptError>,
    ) -> io::Result<T> {
        self.check_failure()?;
        let status = (self.connection).process_tls_records(&mut self.incomplete_input);
        match status.state {
            Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                write(&mut traffic).map_err(io::Error::other)
            }
            _ => Err(io::ErrorKind::NotConnected.into()),
        }
    }
}

fn append_message(mut message: EncodeTlsData<'_, ServerConnectionData>, unsent: &mut BytesMut) {
    let start = unsent.len();
    // The first attempt has no room, and reports the size.
    while let Err(EncodeError::InsufficientSize(error)) = message.encode(&mut unsent[start..]) {
        unsent.resize(start + error.required_size, 0);
    }
}
