//! The one encoding of every message: Borsh, behind a magic and a format version.
//!
//! Borsh is canonical, so a value has exactly one encoding and decoding rejects trailing bytes.

use std::fmt;
use std::io::{self, Read as _};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use borsh::{BorshDeserialize, BorshSerialize};
use hex::FromHexError;
use serde::de::{self, Deserializer, Unexpected, Visitor};

use crate::Digest;

/// Encodes a document for a header or a JSON field.
pub fn encode_base64(document: &impl Document) -> String {
    BASE64.encode(document.to_bytes())
}

/// Decodes a document from a header or a JSON field.
pub fn decode_base64<T: Document>(text: impl AsRef<[u8]>) -> Result<T, DecodeError> {
    let bytes = BASE64
        .decode(text)
        .map_err(|error| DecodeError::Malformed {
            name: T::NAME,
            reason: format!("invalid base64: {error}"),
        })?;
    T::from_bytes(&bytes)
}

/// Length of the magic and version that open every [`Document`].
pub(crate) const HEADER_SIZE: usize = 5;

/// A message that is stored or sent on its own.
pub trait Document: BorshSerialize + BorshDeserialize {
    /// The message's name in errors.
    const NAME: &'static str;
    /// The first four bytes of the encoding.
    const MAGIC: [u8; 4];
    /// The fifth byte of the encoding.
    const VERSION: u8 = 1;

    /// Encodes the message with its header.
    fn to_bytes(&self) -> Vec<u8> {
        encode(&(Self::MAGIC, Self::VERSION, self))
    }

    /// Decodes exactly one message. Signatures are not checked.
    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_current(bytes)
    }
}

/// Why bytes are not the expected message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum DecodeError {
    #[error("the data is not a onesum {name}")]
    WrongMagic { name: &'static str },
    #[error(
        "the {name} has format version {version}, which this release cannot read; upgrade onesum"
    )]
    UnsupportedVersion { name: &'static str, version: u8 },
    #[error("the {name} is malformed: {reason}")]
    Malformed { name: &'static str, reason: String },
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("messages hold no floats and fewer than 2^32 items")
}

/// Decodes a document that has [`Document::VERSION`], for a [`Document::from_bytes`] that also converts earlier ones.
pub fn decode_current<T: Document>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_payload(strip_header(bytes, T::NAME, T::MAGIC, T::VERSION)?)
}

/// Decodes a document of the current version, or converts one of version 1, which has the type `Old`.
pub(crate) fn decode_or_convert<T: Document, Old: BorshDeserialize>(
    bytes: &[u8],
    convert: impl FnOnce(Old) -> T,
) -> Result<T, DecodeError> {
    match strip_header(bytes, T::NAME, T::MAGIC, 1) {
        Ok(payload) => decode_as(T::NAME, payload).map(convert),
        Err(_) => decode_current(bytes),
    }
}

pub(crate) fn read_field<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// Decodes a `Vec<u8>`. Borsh's own decoder allocates up to 1 MiB from the length, before it reads a byte.
pub(crate) fn read_bytes(reader: &mut impl io::Read) -> io::Result<Vec<u8>> {
    let (length, mut bytes) = (read_field::<u32>(reader)?, Vec::new());
    match io::Read::take(reader, length.into()).read_to_end(&mut bytes)? == length as usize {
        true => Ok(bytes),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

/// Like [`read_bytes`], for a `String`.
pub(crate) fn read_string(reader: &mut impl io::Read) -> io::Result<String> {
    String::from_utf8(read_bytes(reader)?).map_err(io::Error::other)
}

fn decode_payload<T: Document>(payload: &[u8]) -> Result<T, DecodeError> {
    decode_as(T::NAME, payload)
}

fn decode_as<T: BorshDeserialize>(name: &'static str, payload: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(payload).map_err(|error| DecodeError::Malformed {
        name,
        reason: error.to_string(),
    })
}

/// Decodes a document whose structure starts with a [`Version`](crate::Version), which is also the header's.
pub(crate) fn decode_versioned<T: Document>(bytes: &[u8]) -> Result<T, DecodeError> {
    match strip_header(bytes, T::NAME, T::MAGIC, T::VERSION) {
        Ok(_) | Err(DecodeError::UnsupportedVersion { version: 1 | 2, .. }) => {}
        Err(error) => return Err(error),
    }
    decode_payload(&bytes[T::MAGIC.len()..])
}

/// Hashes a structure without its leading [`Version`](crate::Version), which `context` must name.
pub(crate) fn hash_versioned(context: &str, value: &impl BorshSerialize) -> Digest {
    Digest(blake3::derive_key(context, &encode(value)[1..]))
}

/// Whether `value` sets no field that its version lacks. No signature would cover such a field.
pub(crate) fn is_fully_encoded<T: BorshSerialize + BorshDeserialize + PartialEq>(
    value: &T,
) -> bool {
    borsh::from_slice(&encode(value)).is_ok_and(|decoded: T| decoded == *value)
}

pub(crate) fn strip_header<'a>(
    bytes: &'a [u8],
    name: &'static str,
    magic: [u8; 4],
    expected_version: u8,
) -> Result<&'a [u8], DecodeError> {
    match bytes.strip_prefix(&magic).and_then(<[u8]>::split_first) {
        Some((&version, payload)) if version == expected_version => Ok(payload),
        Some((&version, _)) => Err(DecodeError::UnsupportedVersion { name, version }),
        None => Err(DecodeError::WrongMagic { name }),
    }
}

/// Text that is not the hexadecimal form of an id, digest, key or signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {digit_count} hexadecimal digits")]
pub struct ParseHexError {
    pub(crate) digit_count: usize,
}

/// Deserializes `SIZE` bytes from hexadecimal. Every error states the expected number of digits.
pub(crate) fn deserialize_hex<'de, D: Deserializer<'de>, const SIZE: usize>(
    deserializer: D,
) -> Result<[u8; SIZE], D::Error> {
    struct HexVisitor<const SIZE: usize>;

    impl<const SIZE: usize> Visitor<'_> for HexVisitor<SIZE> {
        type Value = [u8; SIZE];

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(formatter, "a string of {} hexadecimal digits", 2 * SIZE)
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
            let mut bytes = [0; SIZE];
            match hex::decode_to_slice(text, &mut bytes) {
                Ok(()) => Ok(bytes),
                Err(FromHexError::InvalidHexCharacter { index, .. }) => {
                    // The text may be a mistyped secret.
                    let description = format!("the character at index {index}");
                    Err(E::invalid_value(Unexpected::Other(&description), &self))
                }
                Err(_) => Err(E::invalid_length(text.len(), &self)),
            }
        }
    }

    deserializer.deserialize_str(HexVisitor)
}

/// Defines a public fixed-size byte string whose text form is lowercase hexadecimal.
macro_rules! define_byte_string {
    ($(#[$attribute:meta])* $name:ident, $size:literal) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord,
            borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize,
        )]
        pub struct $name(
            #[serde(
                serialize_with = "hex::serialize",
                deserialize_with = "crate::codec::deserialize_hex"
            )]
            pub [u8; $size],
        );

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::codec::ParseHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text)
                    .map(Self)
                    .map_err(|_| $crate::codec::ParseHexError { digit_count: 2 * $size })
            }
        }
    };
}
pub(crate) use define_byte_string;
