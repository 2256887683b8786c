//! A defective aggregator: a proxy that holds the receipt key, in front of a correct one.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use onesum_cluster::{Cluster, layout};
use onesum_protocol::api::{ENTRY_HEADER, decode_base64};
use onesum_protocol::{
    Digest, Document, Entry, Hashable, MemberList, ReceiptStatement, Signed, SigningKey,
};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;
use url::Url;

#[derive(Clone, Copy, PartialEq)]
pub enum Defect {
    /// Signs the receipt as soon as it has the body, and then loses every second upload, as a
    /// crash before the commit would.
    ReceiptBeforeCommit,
    /// Serves member lists without their last entry.
    ListWithoutLastMember,
}

struct Proxy {
    defect: Defect,
    upstream: Url,
    http: reqwest::Client,
    task_digest: Digest,
    receipt_key: SigningKey,
    upload_count: AtomicU32,
}

/// Returns the proxy's URL. It stops with the handle.
pub async fn start_proxy(cluster: &Cluster, defect: Defect) -> (Url, AbortOnDropHandle<()>) {
    let key_path = cluster
        .get_directory()
        .join("aggregator-0")
        .join(layout::RECEIPT_KEY_FILE);
    let proxy = Proxy {
        defect,
        upstream: cluster.get_aggregator_urls().remove(0),
        http: onesum_transport::build_client(None).unwrap(),
        task_digest: cluster.get_trust().task.digest(),
        receipt_key: SigningKey::from_file_bytes(&fs::read(key_path).unwrap()).unwrap(),
        upload_count: AtomicU32::new(0),
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new()
        .fallback(relay_request)
        .with_state(Arc::new(proxy));
    let task = tokio::spawn(async move { axum::serve(listener, router).await.unwrap() });
    (url.parse().unwrap(), AbortOnDropHandle::new(task))
}

async fn relay_request(
    State(proxy): State<Arc<Proxy>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Result<(StatusCode, Vec<u8>), StatusCode> {
    let url = proxy.upstream.join(&uri.to_string()).unwrap();
    let request = proxy
        .http
        .request(method.clone(), url)
        .headers(headers.clone())
        .body(body);
    if proxy.defect == Defect::ReceiptBeforeCommit && method == Method::PUT {
        if proxy.upload_count.fetch_add(1, Ordering::Relaxed) % 2 == 0 {
            tokio::spawn(request.send());
        }
        let entry: Entry = decode_base64(&headers[ENTRY_HEADER]).unwrap();
        let statement = ReceiptStatement {
            task_digest: proxy.task_digest,
            round: uri.path().rsplit('/').nth(2).unwrap().parse().unwrap(),
            device_id: entry.device_id(),
            entry_digest: entry.digest(),
        };
        return Ok((
            StatusCode::OK,
            Signed::sign(statement, &proxy.receipt_key).to_bytes(),
        ));
    }

    let response = request.send().await.map_err(|_| StatusCode::BAD_GATEWAY)?;
    let status = response.status();
    let mut body = Vec::from(
        response
            .bytes()
            .await
            .map_err(|_| StatusCode::BAD_GATEWAY)?,
    );
    if proxy.defect == Defect::ListWithoutLastMember
        && let Ok(members) = MemberList::from_bytes(&body)
    {
        let mut shortened = MemberList::default();
        let entries = members.entries().iter().rev().skip(1).rev();
        entries.for_each(|&entry| shortened.push(entry).unwrap());
        body = shortened.to_bytes();
    }
    Ok((status, body))
}
