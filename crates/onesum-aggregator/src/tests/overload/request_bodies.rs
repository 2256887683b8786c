//! Bodies that need no credential, and arrive a byte at a time.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, StatusCode};
use bytes::Bytes;
use futures::{StreamExt, stream};
use onesum_protocol::{RoundNumber, api};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tower::ServiceExt;

use crate::tests::harness::{Cluster, TestNode};

/// Lists the method and the path of each call that reads a body before it checks a credential.
fn list_calls(node: &TestNode) -> [(&'static str, String); 2] {
    let model_path = api::build_model_path(RoundNumber::FIRST);
    [("POST", api::WITNESS_PATH), ("PUT", &model_path)]
        .map(|(method, path)| (method, node.base_path.clone() + path))
}

#[tokio::test(flavor = "multi_thread")]
async fn no_frame_of_a_body_keeps_its_read_buffer() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    for (method, path) in list_calls(&node) {
        let read_buffer: Arc<[u8]> = Arc::new([0]);
        let max_frame_count = Arc::new(AtomicUsize::new(0));
        let observed_count = Arc::clone(&max_frame_count);
        let frames = stream::iter(0..1_000).map(move |_| {
            observed_count.fetch_max(Arc::strong_count(&read_buffer), Ordering::Relaxed);
            Ok::<_, Infallible>(Bytes::from_owner(Arc::clone(&read_buffer)))
        });
        let request = Request::builder().method(method).uri(path);
        let request = request.body(Body::from_stream(frames)).unwrap();
        let router = node.tasks.build_router();
        let Ok(response) = router.oneshot(request).await;
        assert_eq!(response.status(), StatusCode::BAD_REQUEST);
        assert_eq!(max_frame_count.load(Ordering::Relaxed), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_bodies_without_a_credential_are_evicted_for_an_upload() {
    for call_index in 0..2 {
        let mut cluster = Cluster::new(2);
        cluster.settings.max_connections = 32;
        let mut node = cluster.start_node().await;
        let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
        node.http = onesum_transport::build_client(None).unwrap();
        let (method, path) = &list_calls(&node)[call_index];
        let head = format!(
            "{method} {path} HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 1000\r\n\r\n"
        );
        let mut sockets = Vec::new();
        for _ in 0..cluster.settings.max_connections {
            let mut socket = TcpStream::connect(node.address).await.unwrap();
            socket.write_all(head.as_bytes()).await.unwrap();
            // The interim response shows that the handler reads the body.
            socket.readable().await.unwrap();
            sockets.push(socket);
        }
        let send_bytes = async {
            loop {
                sleep(Duration::from_millis(500)).await;
                for socket in &mut sockets {
                    let _may_be_evicted = socket.write_u8(0).await;
                }
            }
        };
        // This is shorter than the time after which the bodies time out.
        let upload = timeout(Duration::from_secs(25), cluster.upload_all(&node, &phones));
        tokio::select! {
            () = send_bytes => {}
            result = upload => result.expect("the upload got no connection"),
        }
    }
}
