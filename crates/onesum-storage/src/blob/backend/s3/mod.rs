//! Blobs as objects in an S3 bucket.
//!
//! Each blob is one single-part PUT, so a crash leaves no incomplete multipart upload. Whether an
//! acknowledged object is durable depends on the server; see `docs/storage.md`.

mod listing;
mod resolver;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Once};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    Certificate, ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig,
};
use onesum_transport::format_error_chain;
use serde::{Deserialize, Deserializer, Serialize, de};
use url::Url;

use self::listing::ListingValidator;
use self::resolver::ShufflingResolver;
use super::Backend;
use super::download::{read_body, wait_for_progress};
use crate::blob::{BackendError, BlobError, BlobName};

/// S3 expects clients to retry its occasional 500 and 503 responses. All calls are idempotent.
const MAX_RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// An object key has at most 1,024 bytes, and a blob's name up to 576.
const MAX_KEY_PREFIX_LENGTH: usize = 256;

/// An S3 bucket. Credentials never come from the environment or from instance metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// The service's URL, without the bucket.
    pub endpoint: Url,
    /// The region that requests are signed for.
    pub region: String,
    /// The bucket, which must exist.
    pub bucket: String,
    /// Prepended to every object key, so that several tasks can share a bucket.
    #[serde(default)]
    pub key_prefix: String,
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

pub(super) struct S3Backend {
    name: String,
    bucket: PrefixStore<AmazonS3>,
    versioning_warning: Once,
}

impl S3Backend {
    pub fn new(config: &S3Config) -> Result<Self, BlobError> {
        let endpoint = config.endpoint.as_str().trim_end_matches('/');
        let key_prefix = Path::from(&*config.key_prefix);
        let name = format!("{endpoint}/{}/{key_prefix}", config.bucket);
        if key_prefix.as_ref().len() > MAX_KEY_PREFIX_LENGTH {
            return Err(BlobError::Configuration(format!(
                "{name}: key_prefix exceeds the limit of {MAX_KEY_PREFIX_LENGTH} bytes"
            )));
        }
        let bucket = build_bucket(config).map_err(|error| {
            BlobError::Configuration(format!("{name}: {}", format_error_chain(&*error)))
        })?;
        Ok(Self {
            name,
            bucket: PrefixStore::new(bucket, key_prefix),
            versioning_warning: Once::new(),
        })
    }

    async fn download_object(
        &self,
        name: &BlobName,
        options: GetOptions,
    ) -> Result<Bytes, BackendError> {
        match wait_for_progress(self.bucket.get_opts(&name.to_string().into(), options)).await? {
            Ok(object) => {
                read_body(object.range.end - object.range.start, object.into_stream()).await
            }
            Err(error) if is_missing_key(&error) => Err(BackendError::Missing),
            Err(error) => Err(BackendError::from_cause(error)),
        }
    }
}

#[async_trait]
impl Backend for S3Backend {
    fn get_name(&self) -> String {
        self.name.clone()
    }

    fn is_bucket(&self) -> bool {
        true
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        let result = self
            .bucket
            .put(&name.to_string().into(), content.into())
            .await;
        let version = result.map_err(BackendError::from_cause)?.version;
        // An object that is written while versioning is suspended has the version "null".
        if version.is_some_and(|version| version != "null") {
            self.versioning_warning.call_once(|| {
                tracing::warn!(
                    backend = self.name,
                    "the bucket has versioning, so it keeps every checkpoint and health probe; \
                     suspend versioning, or expire noncurrent versions with a lifecycle rule"
                );
            });
        }
        Ok(())
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        self.download_object(name, GetOptions::new()).await
    }

    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        let range = range.start as u64..range.end as u64;
        (self.download_object(name, GetOptions::new().with_range(Some(range)))).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let mut objects = self.bucket.list(Some(&directory.into()));
        let mut names = Vec::new();
        while let Some(object) = wait_for_progress(objects.try_next())
            .await?
            .map_err(BackendError::from_cause)?
        {
            names.extend(object.location.as_ref().parse::<BlobName>());
        }
        Ok(names)
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        match self.bucket.delete(&name.to_string().into()).await {
            Err(error) if !is_missing_key(&error) => Err(BackendError::from_cause(error)),
            _ => Ok(()),
        }
    }
}

fn build_bucket(config: &S3Config) -> Result<AmazonS3, Box<dyn std::error::Error>> {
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

/// The message names `field`, because in a tagged enum the parser locates only the whole table.
fn deserialize_non_empty<'de, D: Deserializer<'de>>(
    deserializer: D,
    field: &str,
    expected: &str,
) -> Result<String, D::Error> {
    Some(String::deserialize(deserializer)?)
        .filter(|text| !text.is_empty())
        .ok_or_else(|| de::Error::custom(format!("{field} is empty; expected {expected}")))
}

/// A missing bucket or a wrong endpoint also gives status 404; only the error code tells them apart.
fn is_missing_key(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { .. })
        && format_error_chain(error).contains("NoSuchKey")
}
