//! The S3 backend against a scripted server, for the responses that MinIO does not give on demand.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use onesum_storage::{Backend, BackendConfig, BackendError, BlobError, BlobName, S3Config};
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::support::compute_name;

/// The input of the standard check value of a CRC.
const CONTENT: Bytes = Bytes::from_static(b"123456789");

/// Gives its responses in order, and repeats the last.
struct ScriptedServer {
    config: S3Config,
    last_request_headers: Arc<Mutex<HeaderMap>>,
    _secret_file: NamedTempFile,
    _task: AbortOnDropHandle<std::io::Result<()>>,
}

impl ScriptedServer {
    async fn start(script: &[(u16, String)]) -> Self {
        let script = Arc::new(Mutex::new(VecDeque::from(script.to_vec())));
        let last_request_headers = Arc::<Mutex<HeaderMap>>::default();
        let recorded_headers = last_request_headers.clone();
        let router = Router::new().fallback(async move |headers: HeaderMap, _: Bytes| {
            *recorded_headers.lock() = headers;
            let mut script = script.lock();
            let (status, body) = script[0].clone();
            if script.len() > 1 {
                script.pop_front();
            }
            build_response(status, body)
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let secret_file = NamedTempFile::new().unwrap();
        std::fs::write(&secret_file, "secret").unwrap();
        Self {
            config: S3Config {
                endpoint: endpoint.parse().unwrap(),
                region: "us-east-1".into(),
                bucket: "blobs".into(),
                key_prefix: String::new(),
                access_key_id: "key".into(),
                secret_access_key_file: secret_file.path().into(),
                authority: None,
                omit_checksum: false,
            },
            last_request_headers,
            _secret_file: secret_file,
            _task: AbortOnDropHandle::new(tokio::spawn(
                axum::serve(listener, router).into_future(),
            )),
        }
    }

    fn open_backend(&self) -> Arc<dyn Backend> {
        BackendConfig::S3(self.config.clone()).open(None).unwrap()
    }
}

/// An empty body stands for a successful PUT, which alone has an `ETag`.
fn build_response(status: u16, body: String) -> Response {
    let status = StatusCode::from_u16(status).unwrap();
    if body.is_empty() {
        (status, [("etag", "\"1\"")]).into_response()
    } else {
        (status, body).into_response()
    }
}

fn format_error(code: &str) -> String {
    format!("<Error><Code>{code}</Code></Error>")
}

fn format_page(name: &BlobName, paging: &str) -> String {
    format!(
        "<ListBucketResult><Contents><Key>{name}</Key><Size>9</Size>\
         <LastModified>2025-01-01T00:00:00Z</LastModified></Contents>{paging}</ListBucketResult>"
    )
}

#[tokio::test]
async fn status_200_without_a_whole_listing_is_a_failure() {
    let name = compute_name("watermarks", &CONTENT);
    let last_page = format_page(&name, "<IsTruncated>false</IsTruncated>");
    for body in [
        format_error("InternalError"),
        "<html><body>Sign in</body></html>".into(),
        format_page(&name, "<IsTruncated>true</IsTruncated>"),
        last_page.replace("</ListBucketResult>", ""),
    ] {
        let server = ScriptedServer::start(&[(200, body.clone())]).await;
        let result = server.open_backend().list("watermarks").await;
        assert!(matches!(result, Err(BackendError::Failed(_))), "{body}");
    }
}

#[tokio::test]
async fn a_listing_continues_after_a_failed_page() {
    let names = ["watermarks/1", "watermarks/2"].map(|directory| compute_name(directory, &CONTENT));
    let paging = "<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>";
    let server = ScriptedServer::start(&[
        (200, format_page(&names[0], paging)),
        (200, format_error("InternalError")),
        (503, format_error("SlowDown")),
        (
            200,
            format_page(&names[1], "<IsTruncated>false</IsTruncated>"),
        ),
    ])
    .await;
    assert_eq!(
        server.open_backend().list("watermarks").await.unwrap(),
        names
    );
}

#[tokio::test]
async fn a_put_is_retried_and_needs_a_real_acknowledgement() {
    let name = compute_name("results", &CONTENT);
    let server = ScriptedServer::start(&[
        (503, format_error("SlowDown")),
        (500, format_error("InternalError")),
        (200, String::new()),
        (200, format_error("InternalError")),
    ])
    .await;
    let backend = server.open_backend();
    assert_eq!(backend.put(&name, CONTENT).await, Ok(()));
    assert!(backend.put(&name, CONTENT).await.is_err());
}

#[tokio::test]
async fn only_no_such_key_means_a_missing_blob() {
    let name = compute_name("results", &CONTENT);
    for (status, code) in [
        (404, "NoSuchKey"),
        (404, "NoSuchBucket"),
        (403, "AccessDenied"),
        (403, "InvalidObjectState"),
    ] {
        let server = ScriptedServer::start(&[(status, format_error(code))]).await;
        let error = server.open_backend().get(&name).await.unwrap_err();
        assert_eq!(
            error == BackendError::Missing,
            code == "NoSuchKey",
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_put_carries_a_checksum_unless_it_is_omitted() {
    let mut server = ScriptedServer::start(&[(200, String::new())]).await;
    // The check value 0xae8b14860a799888, in Base64.
    for (omit_checksum, expected) in [(false, Some("rosUhgp5mIg=")), (true, None)] {
        server.config.omit_checksum = omit_checksum;
        let name = compute_name("results", &CONTENT);
        server.open_backend().put(&name, CONTENT).await.unwrap();
        let headers = server.last_request_headers.lock();
        let checksum = headers.get("x-amz-checksum-crc64nvme");
        assert_eq!(checksum.map(|value| value.to_str().unwrap()), expected);
    }
}

#[tokio::test]
async fn a_key_prefix_that_leaves_no_room_for_a_name_is_rejected() {
    let mut server = ScriptedServer::start(&[]).await;
    server.config.key_prefix = "a".repeat(257);
    let error = BackendConfig::S3(server.config).open(None).err().unwrap();
    assert!(matches!(error, BlobError::Configuration(message) if message.contains("key_prefix")));
}
