//! The credentials of a bucket, and the client that is built from them.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Certificate, ClientOptions, RetryConfig};
use onesum_transport::format_error_chain;
use serde::{Deserialize, Deserializer, Serialize, de};
use url::Url;

use super::label::S3Volume;
use super::listing::ListingValidator;
use super::resolver::ShufflingResolver;
use crate::{BlobError, StoreAddress};

/// S3 expects clients to retry its occasional 500 and 503 responses. All calls are idempotent.
const MAX_RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// An object key has at most 1,024 bytes, and a blob's name up to 576.
const MAX_KEY_PREFIX_LENGTH: usize = 256;

/// How a node reaches one S3 bucket. Credentials never enter the cluster map, and never come
/// from the environment or from instance metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BucketConfig {
    /// The service's URL, without the bucket.
    pub endpoint: Url,
    /// The region that requests are signed for.
    pub region: String,
    /// The bucket, which must exist.
    pub bucket: String,
    /// The identifier of the access key.
    #[serde(deserialize_with = "deserialize_access_key_id")]
    pub access_key_id: String,
    /// A file that holds the secret access key. Surrounding whitespace is ignored.
    #[serde(deserialize_with = "deserialize_secret_path")]
    pub secret_access_key_file: PathBuf,
    /// A PEM file with the only authority to trust, instead of the system's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<PathBuf>,
    /// Omits the CRC-64/NVME checksum from each PUT, for a service that rejects its header. The
    /// service can then acknowledge a corrupted object.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub omit_checksum: bool,
}

pub(in crate::blob::backend) struct BucketClient {
    endpoint: Url,
    bucket_name: String,
    bucket: AmazonS3,
}

impl BucketClient {
    pub fn new(config: &BucketConfig) -> Result<Self, BlobError> {
        let bucket = build_bucket(config).map_err(|error| {
            let address = StoreAddress::from_bucket(&config.endpoint, &config.bucket, "");
            BlobError::Configuration(format!("{address}: {}", format_error_chain(&*error)))
        })?;
        Ok(Self {
            endpoint: config.endpoint.clone(),
            bucket_name: config.bucket.clone(),
            bucket,
        })
    }

    /// Returns `None` if `address` is not in this bucket.
    pub fn open_volume(&self, address: &StoreAddress) -> Option<Result<S3Volume, BlobError>> {
        let StoreAddress::Bucket { key_prefix, .. } = address else {
            return None;
        };
        let name = address.to_string();
        if name.parse()
            != Ok(StoreAddress::from_bucket(
                &self.endpoint,
                &self.bucket_name,
                key_prefix,
            ))
        {
            return None;
        }
        let key_prefix = Path::from(&**key_prefix);
        if key_prefix.as_ref().len() > MAX_KEY_PREFIX_LENGTH {
            return Some(Err(BlobError::Configuration(format!(
                "{name}: key_prefix exceeds the limit of {MAX_KEY_PREFIX_LENGTH} bytes"
            ))));
        }
        let bucket = Arc::new(PrefixStore::new(self.bucket.clone(), key_prefix));
        Some(Ok(S3Volume { name, bucket }))
    }
}

fn build_bucket(config: &BucketConfig) -> Result<AmazonS3, Box<dyn std::error::Error>> {
    let read_file = |path: &PathBuf| {
        std::fs::read_to_string(path)
            .map_err(|error| format!("cannot read {}: {error}", path.display()))
    };
    let is_plain_http = match config.endpoint.scheme() {
        "http" => true,
        "https" => false,
        _ => return Err("the endpoint must begin with http:// or https://".into()),
    };
    // The blob store sets each call's timeout from its size.
    let mut options = ClientOptions::new()
        .with_timeout_disabled()
        .with_dns_resolver(Arc::new(ShufflingResolver))
        .with_allow_http(is_plain_http)
        .with_no_system_certificates(is_plain_http || config.authority.is_some());
    if let Some(path) = &config.authority {
        for certificate in Certificate::from_pem_bundle(read_file(path)?.as_bytes())? {
            options = options.with_root_certificate(certificate);
        }
    }
    let secret = zeroize::Zeroizing::new(read_file(&config.secret_access_key_file)?);
    let secret = secret.trim_start_matches('\u{feff}').trim();
    if secret.is_empty() {
        let path = config.secret_access_key_file.display();
        return Err(format!(
            "secret_access_key_file {path} is empty; expected the secret access key"
        )
        .into());
    }
    let mut builder = AmazonS3Builder::new()
        .with_client_options(options)
        .with_http_connector(ListingValidator)
        .with_endpoint(config.endpoint.as_str())
        .with_region(&config.region)
        .with_bucket_name(&config.bucket)
        .with_access_key_id(&config.access_key_id)
        .with_secret_access_key(secret)
        // Signing would run SHA-256 over the content on a worker thread. TLS authenticates it instead.
        .with_unsigned_payload(true)
        .with_disable_bulk_delete(true)
        .with_retry(RetryConfig {
            max_retries: MAX_RETRY_COUNT,
            retry_timeout: RETRY_TIMEOUT,
            ..RetryConfig::default()
        });
    if !config.omit_checksum {
        builder = builder.with_checksum_algorithm(Checksum::CRC64NVME);
    }
    Ok(builder.build()?)
}

fn deserialize_access_key_id<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<String, D::Error> {
    deserialize_non_empty(deserializer, "access_key_id", "the access key's identifier")
}

fn deserialize_secret_path<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<PathBuf, D::Error> {
    deserialize_non_empty(deserializer, "secret_access_key_file", "a file path").map(PathBuf::from)
}

fn deserialize_non_empty<'de, D: Deserializer<'de>>(
    deserializer: D,
    field: &str,
    expected: &str,
) -> Result<String, D::Error> {
    Some(String::deserialize(deserializer)?)
        .filter(|text| !text.is_empty())
        .ok_or_else(|| de::Error::custom(format!("{field} is empty; expected {expected}")))
}
