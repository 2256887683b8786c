//! The client of an `onesum store` server.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use http::Method;
use onesum_transport::{ClientTls, NodeClient, format_error_chain};
use reqwest::{RequestBuilder, Response};

use super::Backend;
use super::download::{read_body, wait_for_progress};
use crate::blob::wire::{
    BLOBS_PATH, LABEL_PATH, LIST_PATH, RANGES_PATH, VOLUME_HEADER, format_condition, format_label,
    parse_error, parse_label,
};
use crate::blob::{BackendError, BlobError, BlobName};
use crate::{LabelCondition, Volume, VolumeLabel};

/// The characters of an error response that a message quotes.
const MAX_QUOTED_LENGTH: usize = 200;

/// A write of this size needs a wider TCP window than a connection that has carried only small requests has.
const MIN_LARGE_WRITE_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(super) struct RemoteVolume {
    client: NodeClient,
    /// Large writes have their own connections, so that each finds a window that an earlier one has widened.
    large_write_client: NodeClient,
    /// Without a trailing `/`.
    base_url: String,
}

struct RemoteBackend {
    volume: RemoteVolume,
    /// The value of [`VOLUME_HEADER`].
    label: String,
}

impl RemoteVolume {
    pub fn new(url: &str, tls: Option<&ClientTls>) -> Result<Self, BlobError> {
        let reject = |reason: &str| BlobError::Configuration(format!("store {url}: {reason}"));
        if url.starts_with("https:") && tls.is_none() {
            return Err(reject("https needs a client certificate"));
        }
        let create_client =
            || NodeClient::new(tls).map_err(|error| reject(&format_error_chain(&error)));
        Ok(Self {
            client: create_client()?,
            large_write_client: create_client()?,
            base_url: url.trim_end_matches('/').to_owned(),
        })
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client
            .get_client()
            .request(method, format!("{}{path}", self.base_url))
    }
}

#[async_trait]
impl Volume for RemoteVolume {
    async fn read_label(&self) -> Result<Option<VolumeLabel>, BackendError> {
        let body = download_body(self.build_request(Method::GET, LABEL_PATH)).await?;
        let text = str::from_utf8(&body).map_err(BackendError::from_cause)?;
        parse_label(text.trim_end()).map_err(BackendError::from_cause)
    }

    async fn write_label(
        &self,
        label: VolumeLabel,
        condition: LabelCondition,
    ) -> Result<(), BackendError> {
        let request = self.build_request(Method::PUT, LABEL_PATH);
        let request = request.header(VOLUME_HEADER, format_condition(condition));
        (send_request(request.body(label.to_string())).await).map(drop)
    }

    fn open_backend(&self, expected: Option<VolumeLabel>) -> Arc<dyn Backend> {
        let (volume, label) = (self.clone(), format_label(expected));
        Arc::new(RemoteBackend { volume, label })
    }
}

impl RemoteBackend {
    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        (self.volume.build_request(method, path)).header(VOLUME_HEADER, &self.label)
    }

    fn build_blob_request(&self, method: Method, name: &BlobName) -> RequestBuilder {
        self.build_request(method, &format!("{BLOBS_PATH}/{name}"))
    }
}

#[async_trait]
impl Backend for RemoteBackend {
    fn get_name(&self) -> String {
        self.volume.base_url.clone()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        let mut request = self.build_blob_request(Method::PUT, name);
        if content.len() >= MIN_LARGE_WRITE_BYTES {
            let built = request.build().map_err(BackendError::from_cause)?;
            request =
                RequestBuilder::from_parts(self.volume.large_write_client.get_client(), built);
        }
        // hyper omits the header for an empty body.
        let request = request.header(http::header::CONTENT_LENGTH, content.len());
        send_request(request.body(content)).await.map(drop)
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        download_body(self.build_blob_request(Method::GET, name)).await
    }

    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        let Range { start, end } = range;
        let path = format!("{RANGES_PATH}/{name}?start={start}&end={end}");
        download_body(self.build_request(Method::GET, &path)).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let path = format!("{LIST_PATH}?directory={directory}");
        let body = download_body(self.build_request(Method::GET, &path)).await?;
        let listing = str::from_utf8(&body).map_err(BackendError::from_cause)?;
        listing
            .lines()
            .map(|line| line.parse().map_err(BackendError::from_cause))
            .collect()
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        send_request(self.build_blob_request(Method::DELETE, name))
            .await
            .map(drop)
    }
}

async fn download_body(request: RequestBuilder) -> Result<Bytes, BackendError> {
    let response = wait_for_progress(send_request(request)).await??;
    let size = response.content_length();
    let size =
        size.ok_or_else(|| BackendError::Failed("the response has no Content-Length".into()))?;
    read_body(size, response.bytes_stream()).await
}

async fn send_request(request: RequestBuilder) -> Result<Response, BackendError> {
    let mut response =
        (request.send().await).map_err(|error| BackendError::from_cause(error.without_url()))?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    if let Some(error) = parse_error(response.headers()) {
        return Err(error);
    }
    let body = response.chunk().await.ok().flatten().unwrap_or_default();
    let reason: String = String::from_utf8_lossy(&body)
        .chars()
        .take(MAX_QUOTED_LENGTH)
        .collect();
    Err(BackendError::Failed(format!("HTTP {status}: {reason:?}")))
}
