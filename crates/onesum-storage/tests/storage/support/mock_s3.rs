//! An HTTP server that stands for a bucket, with responses that a test computes.

use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use onesum_storage::{BlobError, BucketConfig, StoreAddress, Volume, VolumeLabel, VolumeOpener};
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

pub struct MockS3 {
    pub config: BucketConfig,
    _secret_file: NamedTempFile,
    _task: AbortOnDropHandle<std::io::Result<()>>,
}

impl MockS3 {
    /// `respond` takes a request and its body, and returns a status and a body. An empty body stands
    /// for a successful PUT, which alone has an `ETag`.
    pub async fn start(
        respond: impl FnMut(Parts, String) -> (u16, String) + Send + 'static,
    ) -> Self {
        let respond = Arc::new(Mutex::new(respond));
        let router = Router::new().fallback(async move |request: Parts, body: String| {
            let (status, body) = respond.lock()(request, body);
            let etag = body.is_empty().then_some([("etag", "\"1\"")]);
            (StatusCode::from_u16(status).unwrap(), etag, body).into_response()
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let secret_file = NamedTempFile::new().unwrap();
        std::fs::write(&secret_file, "secret").unwrap();
        Self {
            config: BucketConfig {
                endpoint: endpoint.parse().unwrap(),
                region: "us-east-1".into(),
                bucket: "blobs".into(),
                access_key_id: "key".into(),
                secret_access_key_file: secret_file.path().into(),
                authority: None,
                omit_checksum: false,
            },
            _secret_file: secret_file,
            _task: AbortOnDropHandle::new(tokio::spawn(
                axum::serve(listener, router).into_future(),
            )),
        }
    }

    pub fn open_volume(&self, key_prefix: &str) -> Result<Arc<dyn Volume>, BlobError> {
        let config = &self.config;
        let address = StoreAddress::from_bucket(&config.endpoint, &config.bucket, key_prefix);
        VolumeOpener::new(None, std::slice::from_ref(config), None)?.open(&address)
    }
}

pub fn format_error(code: &str) -> String {
    format!("<Error><Code>{code}</Code></Error>")
}

/// Returns the content of the object `_label`, which pins its format.
pub fn format_label(label: VolumeLabel) -> String {
    format!("onesum volume label, version 1: {label}\n")
}
