//! The client of an `onesum store` server.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_transport::{ClientTls, build_client, format_error_chain};
use reqwest::{Client, RequestBuilder, Response};
use url::Url;

use super::Backend;
use super::download::{read_body, wait_for_progress};
use crate::blob::server::{BLOBS_PATH, LIST_PATH, MISSING_HEADER, RANGES_PATH};
use crate::blob::{BackendError, BlobError, BlobName};

/// The characters of an error response that a message quotes.
const MAX_QUOTED_LENGTH: usize = 200;

pub(super) struct RemoteBackend {
    client: Client,
    /// Without a trailing `/`.
    base_url: String,
}

impl RemoteBackend {
    pub fn new(url: &Url, tls: Option<&ClientTls>) -> Result<Self, BlobError> {
        let reject = |reason: &str| BlobError::Configuration(format!("store {url}: {reason}"));
        match url.scheme() {
            "https" if tls.is_none() => return Err(reject("https needs a client certificate")),
            "http" | "https" => {}
            _ => return Err(reject("the URL must begin with http:// or https://")),
        }
        Ok(Self {
            client: build_client(tls).map_err(|error| reject(&format_error_chain(&error)))?,
            base_url: url.as_str().trim_end_matches('/').to_owned(),
        })
    }

    fn get_blob_url(&self, name: &BlobName) -> String {
        format!("{}{BLOBS_PATH}/{name}", self.base_url)
    }
}

#[async_trait]
impl Backend for RemoteBackend {
    fn get_name(&self) -> String {
        self.base_url.clone()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        let request = self.client.put(self.get_blob_url(name));
        // hyper omits the header for an empty body.
        let request = request.header(http::header::CONTENT_LENGTH, content.len());
        send_request(request.body(content)).await.map(drop)
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        download_body(self.client.get(self.get_blob_url(name))).await
    }

    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        let (base_url, Range { start, end }) = (&self.base_url, range);
        let url = format!("{base_url}{RANGES_PATH}/{name}?start={start}&end={end}");
        download_body(self.client.get(url)).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let url = format!("{}{LIST_PATH}?directory={directory}", self.base_url);
        let body = download_body(self.client.get(url)).await?;
        let listing = str::from_utf8(&body).map_err(BackendError::from_cause)?;
        listing
            .lines()
            .map(|line| line.parse().map_err(BackendError::from_cause))
            .collect()
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        send_request(self.client.delete(self.get_blob_url(name)))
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
    // A bare 404 may come from a wrong URL, and says nothing about the blob.
    if response.headers().contains_key(MISSING_HEADER) {
        return Err(BackendError::Missing);
    }
    let body = response.chunk().await.ok().flatten().unwrap_or_default();
    let reason: String = String::from_utf8_lossy(&body)
        .chars()
        .take(MAX_QUOTED_LENGTH)
        .collect();
    Err(BackendError::Failed(format!("HTTP {status}: {reason:?}")))
}
