//! Counts the bytes of every reply, including those of failed and repeated requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use http::{Request, Response};

use super::{Aggregators, BodyStream, Transport};
use crate::RequestError;

/// The size of HTTP/1.1 replies: status lines, headers and bodies. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct DownloadCounter(Arc<AtomicU64>);

impl DownloadCounter {
    pub(crate) fn get_byte_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    fn add_bytes(&self, byte_count: usize) {
        self.0.fetch_add(byte_count as u64, Ordering::Relaxed);
    }
}

impl Aggregators {
    pub(crate) fn with_counter(&self, counter: &DownloadCounter) -> Self {
        let mut aggregators = self.clone();
        aggregators.transport = Arc::new(CountingTransport {
            inner: aggregators.transport,
            counter: counter.clone(),
        });
        aggregators
    }
}

struct CountingTransport {
    inner: Arc<dyn Transport>,
    counter: DownloadCounter,
}

#[async_trait]
impl Transport for CountingTransport {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let (response, counter) = (self.inner.send(request).await?, self.counter.clone());
        counter.add_bytes(format!("HTTP/1.1 {}\r\n\r\n", response.status()).len());
        for (name, value) in response.headers() {
            counter.add_bytes(name.as_str().len() + value.len() + ": \r\n".len());
        }
        Ok(response
            .map(|body| (body.inspect_ok(move |chunk| counter.add_bytes(chunk.len()))).boxed()))
    }
}
