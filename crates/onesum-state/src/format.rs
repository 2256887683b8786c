//! Reads the previous version of a stored format.

use onesum_protocol::{DecodeError, Document};

/// Decodes a document whose current version has appended one `Option`, which the previous version lacks.
pub(crate) fn decode_with_optional_field<T: Document>(bytes: &[u8]) -> Result<T, DecodeError> {
    let (name, none_tag) = (T::NAME, [0]);
    let result = match bytes.strip_prefix(&T::MAGIC).and_then(<[u8]>::split_first) {
        None => return Err(DecodeError::WrongMagic { name }),
        Some((&version, payload)) if version == T::VERSION => borsh::from_slice(payload),
        Some((&version, payload)) if version == T::VERSION - 1 => {
            borsh::from_slice(&[payload, &none_tag].concat())
        }
        Some((&version, _)) => return Err(DecodeError::UnsupportedVersion { name, version }),
    };
    result.map_err(|error| DecodeError::Malformed {
        name,
        reason: error.to_string(),
    })
}
