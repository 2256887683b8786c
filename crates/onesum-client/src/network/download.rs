//! Downloads a large file or a range of it, resuming at any aggregator.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, RANGE};
use http::{Response, StatusCode};
use onesum_protocol::Digest;
use onesum_runtime::run_blocking;

use super::aggregators::{apply_timeout, read_chunk};
use super::failover::Failover;
use super::{Aggregators, BodyStream};
use crate::reply::parse_error;
use crate::{ClientError, Progress, RequestError, format_byte_range};

impl Aggregators {
    /// Returns the file at `path`, which has `digest` and at most `max_bytes`.
    pub(crate) async fn download(
        &self,
        path: &str,
        digest: Digest,
        max_bytes: usize,
    ) -> Result<Bytes, ClientError> {
        let verify = move |bytes: Bytes| (Digest::hash_bytes(&bytes) == digest).then_some(bytes);
        self.download_and_verify(path, max_bytes, verify).await
    }

    /// Like [`Self::download`], for a file that `verify` accepts or rejects as a whole.
    pub(crate) async fn download_and_verify<T: Send + 'static>(
        &self,
        path: &str,
        max_bytes: usize,
        verify: impl Fn(Bytes) -> Option<T> + Copy + Send + 'static,
    ) -> Result<T, ClientError> {
        let verify = move |_, bytes| verify(bytes);
        self.download_range(path, None, max_bytes, verify).await
    }

    /// Like [`Self::download_and_verify`], for `range` of a file of at most `max_file_bytes`. `verify` also
    /// gets the offset of its bytes. A server may ignore `range`, so they can be the whole file.
    pub(crate) async fn download_range<T: Send + 'static>(
        &self,
        path: &str,
        range: Option<Range<usize>>,
        max_file_bytes: usize,
        verify: impl Fn(usize, Bytes) -> Option<T> + Clone + Send + 'static,
    ) -> Result<T, ClientError> {
        let mut failover = Failover::new(self, self.retry_timeout);
        let mut download = Download {
            max_file_bytes,
            requested_range: range,
            ..Download::default()
        };
        let mut may_mix_sources = true;
        let mut longest_prefix = 0;
        loop {
            let url_index = failover.wait_for_url().await?;
            if !may_mix_sources && download.has_other_source(url_index) {
                download.clear();
            }
            let result = self
                .continue_download(
                    &mut download,
                    url_index,
                    path,
                    failover.policy.get_reply_timeout(),
                )
                .await;
            if download.bytes.len() > longest_prefix {
                longest_prefix = download.bytes.len();
                failover.policy.record_progress();
            }
            if result.is_ok() {
                let (offset, verify) = (download.get_range().start, verify.clone());
                let bytes = std::mem::take(&mut download.bytes).into();
                if let Some(file) = run_blocking(move || verify(offset, bytes)).await {
                    return Ok(file);
                }
            }
            let (error, retry_after) = result.err().unwrap_or((RequestError::DigestMismatch, None));
            if !matches!(
                error,
                RequestError::DigestMismatch | RequestError::TooLarge(_)
            ) {
                failover.record_failure(error, retry_after)?;
                continue;
            }
            if download.has_other_source(url_index) {
                // Any of the sources may be the bad one. From now on each is judged alone.
                may_mix_sources = false;
                failover.delay_url(error, None);
            } else {
                failover.record_failure(error, None)?;
            }
            download.clear();
        }
    }

    /// Appends what one request delivers. An error comes with the reply's `Retry-After`.
    async fn continue_download(
        &self,
        download: &mut Download,
        url_index: usize,
        path: &str,
        idle_timeout: Duration,
    ) -> Result<(), (RequestError, Option<Duration>)> {
        let range = (download.build_range_header()).map(|value| (RANGE.as_str(), value));
        let request = self.send(url_index, path, range.as_slice(), None);
        let response = apply_timeout(idle_timeout, request)
            .await
            .map_err(|error| (error, None))?;
        match response.status() {
            StatusCode::OK => {
                download.clear();
                download.is_whole_file = true;
            }
            StatusCode::PARTIAL_CONTENT => {}
            // The prefix is as long as the file.
            StatusCode::RANGE_NOT_SATISFIABLE => return Ok(()),
            _ => {
                let reply = apply_timeout(idle_timeout, self.read_reply(response))
                    .await
                    .map_err(|error| (error, None))?;
                return Err((parse_error(reply.status, &reply.body), reply.retry_after));
            }
        }
        let receiving = self.receive_body(download, url_index, response, idle_timeout);
        receiving.await.map_err(|error| (error, None))
    }

    async fn receive_body(
        &self,
        download: &mut Download,
        url_index: usize,
        mut response: Response<BodyStream>,
        idle_timeout: Duration,
    ) -> Result<(), RequestError> {
        let max_length = download.get_range().len() - download.bytes.len();
        let header = response.headers().get(CONTENT_LENGTH);
        let length = header.and_then(|value| value.to_str().ok()?.parse().ok());
        let length = length.unwrap_or(max_length).min(max_length);
        download.bytes.reserve_exact(length);
        let total_bytes = (download.bytes.len() + length) as u64;
        while let Some(chunk) = apply_timeout(idle_timeout, read_chunk(response.body_mut())).await?
        {
            download.append(url_index, &chunk)?;
            let received_bytes = download.bytes.len() as u64;
            self.report_progress(Progress::Downloading {
                received_bytes,
                total_bytes,
            });
        }
        Ok(())
    }
}

/// A prefix of a file or of a range.
#[derive(Default)]
struct Download {
    max_file_bytes: usize,
    requested_range: Option<Range<usize>>,
    /// Whether `bytes` began with status 200, and so start the file whatever was requested.
    is_whole_file: bool,
    bytes: Vec<u8>,
    /// The indexes of the URLs that contributed.
    sources: Vec<usize>,
}

impl Download {
    fn find_partial_range(&self) -> Option<Range<usize>> {
        self.requested_range.clone().filter(|_| !self.is_whole_file)
    }

    /// The offsets that `bytes` can cover.
    fn get_range(&self) -> Range<usize> {
        self.find_partial_range().unwrap_or(0..self.max_file_bytes)
    }

    /// A complete prefix of a range is requested again, since an empty range has no header.
    fn build_range_header(&mut self) -> Option<String> {
        let Some(range) = self.find_partial_range() else {
            return (!self.bytes.is_empty()).then(|| format!("bytes={}-", self.bytes.len()));
        };
        if self.bytes.len() == range.len() {
            self.clear();
        }
        Some(format_byte_range(range.start + self.bytes.len()..range.end))
    }

    fn append(&mut self, url_index: usize, chunk: &[u8]) -> Result<(), RequestError> {
        let max_bytes = self.get_range().len();
        if self.bytes.len() + chunk.len() > max_bytes {
            return Err(RequestError::TooLarge(max_bytes));
        }
        if !self.sources.contains(&url_index) {
            self.sources.push(url_index);
        }
        self.bytes.extend_from_slice(chunk);
        Ok(())
    }

    fn has_other_source(&self, url_index: usize) -> bool {
        self.sources.iter().any(|&source| source != url_index)
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.sources.clear();
        self.is_whole_file = false;
    }
}
