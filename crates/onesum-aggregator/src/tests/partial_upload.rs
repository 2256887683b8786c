//! Uploads on raw sockets, which a test can stop at any byte.

use std::ops::Range;

use onesum_protocol::api::{self, ENTRY_HEADER, OFFSET_HEADER};
use onesum_testing::wait_for_value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::harness::{Phone, TestNode};

/// Sends the headers of a whole upload and the first `sent_size` bytes of its body.
pub async fn send_prefix(node: &TestNode, phone: &Phone, sent_size: usize) -> TcpStream {
    send_range(node, phone, 0..sent_size).await
}

/// Sends the headers of an upload that starts at `range.start`, and the body's bytes in `range`.
pub async fn send_range(node: &TestNode, phone: &Phone, range: Range<usize>) -> TcpStream {
    send_range_with_headers(node, phone, range, "").await
}

/// Each line of `extra_headers` must end with CRLF.
pub async fn send_range_with_headers(
    node: &TestNode,
    phone: &Phone,
    range: Range<usize>,
    extra_headers: &str,
) -> TcpStream {
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    let (path, entry) = (
        node.base_path.clone() + &phone.build_path(),
        api::encode_base64(&phone.entry),
    );
    let (offset, length) = (range.start, phone.body.len() - range.start);
    let head = format!(
        "PUT {path} HTTP/1.1\r\nhost: test\r\nconnection: close\r\n{extra_headers}{ENTRY_HEADER}: {entry}\r\n{OFFSET_HEADER}: {offset}\r\ncontent-length: {length}\r\n\r\n"
    );
    stream
        .write_all(&[head.as_bytes(), &phone.body[range]].concat())
        .await
        .unwrap();
    stream
}

/// Waits until `node` holds exactly `size` bytes of the upload of `phone`.
pub async fn wait_for_prefix(node: &TestNode, phone: &Phone, size: usize) {
    wait_for_value(async || {
        let problem = node.get(&phone.build_path()).await.unwrap_err();
        (problem.received_bytes == Some(size as u64)).then_some(())
    })
    .await;
}

/// Returns the reply's headers and body, once the server has closed the connection.
pub async fn read_reply(mut stream: TcpStream) -> String {
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).await.unwrap();
    String::from_utf8_lossy(&reply).into()
}
