//! The S3 backend against a scripted server, for the responses that MinIO does not give on demand.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, Method};
use bytes::Bytes;
use onesum_storage::{Backend, BackendError, BlobError, BlobName, LabelCondition, LabelMismatch};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::support::backend::LABEL;
use crate::support::compute_name;
use crate::support::mock_s3::{MockS3, format_error, format_label};

/// The input of the standard check value of a CRC.
const CONTENT: Bytes = Bytes::from_static(b"123456789");
const EMPTY_PAGE: &str = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
const LABEL_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Has [`LABEL`]. To other requests it gives its responses in order, and repeats the last.
struct ScriptedServer {
    mock: MockS3,
    last_request_headers: Arc<Mutex<HeaderMap>>,
}

impl ScriptedServer {
    async fn start(script: &[(u16, String)]) -> Self {
        let mut script = VecDeque::from(script.to_vec());
        let last_request_headers = Arc::<Mutex<HeaderMap>>::default();
        let recorded_headers = last_request_headers.clone();
        let mock = MockS3::start(move |request, _| {
            if request.uri.path().ends_with("/_label") {
                return (200, format_label(LABEL));
            }
            *recorded_headers.lock() = request.headers;
            let response = script[0].clone();
            if script.len() > 1 {
                script.pop_front();
            }
            response
        });
        Self {
            mock: mock.await,
            last_request_headers,
        }
    }

    fn open_backend(&self) -> Arc<dyn Backend> {
        self.mock.open_volume("").unwrap().open_backend(Some(LABEL))
    }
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
    let result = backend.put(&name, CONTENT).await;
    assert!(
        matches!(&result, Err(BackendError::Failed(message)) if message.contains("ETag")),
        "{result:?}"
    );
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
        server.mock.config.omit_checksum = omit_checksum;
        let name = compute_name("results", &CONTENT);
        server.open_backend().put(&name, CONTENT).await.unwrap();
        let headers = server.last_request_headers.lock();
        let checksum = headers.get("x-amz-checksum-crc64nvme");
        assert_eq!(checksum.map(|value| value.to_str().unwrap()), expected);
    }
}

#[tokio::test]
async fn a_key_prefix_that_leaves_no_room_for_a_name_is_rejected() {
    let server = ScriptedServer::start(&[]).await;
    let error = server.mock.open_volume(&"a".repeat(257)).err().unwrap();
    assert!(matches!(error, BlobError::Configuration(message) if message.contains("key_prefix")));
}

#[tokio::test]
async fn a_service_without_conditional_writes_can_be_formatted() {
    let mut label = None;
    let server = MockS3::start(move |request, body| match request.method {
        _ if request.uri.query().is_some() => (200, EMPTY_PAGE.into()),
        Method::GET => (label.clone()).map_or((404, format_error("NoSuchKey")), |text| (200, text)),
        _ if request.headers.contains_key("if-none-match") => (501, format_error("NotImplemented")),
        _ => {
            label = Some(body);
            (200, String::new())
        }
    });
    let server = server.await;
    let volume = server.open_volume("").unwrap();
    assert_eq!(
        volume.write_label(LABEL, LabelCondition::Empty).await,
        Ok(())
    );
    assert_eq!(volume.read_label().await, Ok(Some(LABEL)));
}

#[tokio::test]
async fn writes_share_a_check_of_the_label_and_stop_soon_after_it_vanishes() {
    let mut label_read_count = 0;
    let server = MockS3::start(move |request, _| {
        if request.method == Method::PUT {
            return (200, String::new());
        }
        label_read_count += 1;
        match label_read_count {
            1 => (200, format_label(LABEL)),
            _ => (404, format_error("NoSuchKey")),
        }
    });
    let server = server.await;
    let backend = server.open_volume("").unwrap().open_backend(Some(LABEL));
    let name = compute_name("results", &CONTENT);
    let start_time = Instant::now();
    backend.put(&name, CONTENT).await.unwrap();
    let second_result = backend.put(&name, CONTENT).await;
    assert!(second_result.is_ok() || start_time.elapsed() >= LABEL_CHECK_INTERVAL);
    sleep(LABEL_CHECK_INTERVAL).await;
    let result = backend.put(&name, CONTENT).await;
    assert_eq!(result, Err(LabelMismatch::Unlabelled.into()));
}
