//! Ranges of a sum, as a device's routine check requests them.

use std::ops::Range;

use bytes::Bytes;
use onesum_protocol::{RoundNumber, api};
use onesum_state::blobs::build_result_name;
use onesum_storage::Backend;
use reqwest::{StatusCode, header};

use super::harness::{Cluster, TestNode, crash, get_code, send};

/// Requires a cacheable reply with exactly `range` of `file`.
async fn assert_range(node: &TestNode, file: &Bytes, range: Range<usize>) {
    let (first, last) = (range.start, range.end - 1);
    let request = (node
        .http
        .get(node.url.clone() + &api::build_sum_path(RoundNumber::FIRST)))
    .header(header::RANGE, format!("bytes={first}-{last}"));
    let response = request.send().await.unwrap();
    assert_eq!(response.status(), StatusCode::PARTIAL_CONTENT);
    let get_header = |name| response.headers()[name].to_str().unwrap();
    let expected = format!("bytes {first}-{last}/{}", file.len());
    assert_eq!(get_header(header::CONTENT_RANGE), expected);
    assert!(get_header(header::CACHE_CONTROL).starts_with("public, max-age="));
    assert!(response.bytes().await.unwrap() == file[range]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_of_an_old_sum_are_read_alone_and_a_corrupt_one_is_never_served() {
    let cluster = Cluster::new(1_000);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    cluster.close_round().await;
    let outcome = cluster.assert_published(&node, &phones).await;
    let file = (node.get(&api::build_sum_path(RoundNumber::FIRST)).await).unwrap();
    let index_range = outcome.locate_index().unwrap();
    let index = outcome.verify_index(&file[index_range.clone()]).unwrap();
    let [first_row, last_row] =
        [0, index.row_count() - 1].map(|row| index.locate_row(row).unwrap());
    assert_range(&node, &file, last_row.clone()).await;
    for round in 2..=3 {
        cluster.close_round().await;
        cluster.fetch_outcome(&node, RoundNumber(round)).await;
    }
    crash(node).await;

    let node = cluster.start_node().await;
    let across_rows = first_row.end - 1..first_row.end + 1;
    for range in [
        index_range.clone(),
        first_row.clone(),
        last_row.clone(),
        across_rows,
        3..9,
    ] {
        assert_range(&node, &file, range).await;
    }
    let digest = outcome.outcome().verdict.sum_digest().unwrap();
    assert!(!node.state.upgrade().unwrap().archive.has_old_file(digest));
    assert_range(&node, &file, index_range.end - 1..first_row.end).await;
    crash(node).await;

    let name = build_result_name(RoundNumber::FIRST, digest);
    for range in [index_range, last_row] {
        let mut corrupt = file.to_vec();
        corrupt[range.end - 1] ^= 1;
        let node = cluster.start_node().await;
        for store in &cluster.stores {
            store.put(&name, corrupt.clone().into()).await.unwrap();
        }
        let url = node.url.clone() + &api::build_sum_path(RoundNumber::FIRST);
        let value = format!("bytes={}-{}", range.start, range.end - 1);
        let reply = send(node.http.get(url).header(header::RANGE, value)).await;
        assert_eq!(get_code(reply), Some(api::ErrorCode::OutcomeLost));
        cluster.stores[0].put(&name, file.clone()).await.unwrap();
        assert_range(&node, &file, range).await;
        crash(node).await;
    }
}
