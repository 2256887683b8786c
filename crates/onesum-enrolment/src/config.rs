//! The server's config file.

use std::path::PathBuf;

use onesum_transport::{ServerConfig, deserialize_file_path};
use serde::{Deserialize, Serialize};
use url::Url;

/// The settings of `onesum enrolment-server`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnrolmentConfig {
    /// The file with the [`IssuerKeys`](crate::IssuerKeys). The server follows its replacements.
    #[serde(deserialize_with = "deserialize_file_path")]
    pub keys: PathBuf,
    /// The file with the token that admits any key. Only the app's backend may hold it.
    #[serde(deserialize_with = "deserialize_file_path")]
    pub backend_token: PathBuf,
    /// The app's endpoint that checks every other token. Without it, no other token admits a key.
    pub verify_url: Option<Url>,
    /// The directory of the register.
    #[serde(deserialize_with = "deserialize_file_path")]
    pub directory: PathBuf,
    /// The listener.
    pub server: ServerConfig,
}
