//! File paths in a node's config file.

use std::path::PathBuf;

use serde::de::{Deserialize, Deserializer, Error, Unexpected};

/// Deserializes a `PathBuf` or an `Option<PathBuf>` that names a file, and rejects an empty string.
///
/// The parser's error names the config file and the field. A failure to open the empty path would
/// name neither.
pub fn deserialize_file_path<'de, D: Deserializer<'de>, T: From<PathBuf>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let path = PathBuf::deserialize(deserializer)?;
    if path.as_os_str().is_empty() {
        return Err(Error::invalid_value(Unexpected::Str(""), &"a file path"));
    }
    Ok(path.into())
}
