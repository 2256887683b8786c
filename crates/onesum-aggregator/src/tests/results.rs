//! Verdicts, serving and retention.

use futures::future::join_all;
use onesum_protocol::api::{self, ErrorCode, Status};
use onesum_protocol::{
    AbortReason, DeviceId, Digest, Document, InclusionProof, ModelDigest, Receipt, RoundNumber,
    Verdict,
};
use onesum_state::blobs::build_outcome_directory;
use onesum_storage::testing::{CallKind, Fault};
use onesum_storage::{Backend, BlobName};
use onesum_testing::{apply_timeout, wait_for_value};
use reqwest::{StatusCode, header};

use super::harness::{Cluster, TestNode, get_code, send};

#[tokio::test(flavor = "multi_thread")]
async fn a_round_of_999_aborts_and_a_round_of_1000_publishes() {
    let cluster = Cluster::new(11);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 999).await;
    cluster.close_round().await;
    let aborted = cluster.fetch_outcome(&node, RoundNumber(1)).await;
    assert_eq!(
        (aborted.outcome().verdict, aborted.outcome().members.count),
        (
            Verdict::Aborted {
                reason: AbortReason::TooFewMembers,
                released: None
            },
            999
        )
    );
    assert_eq!(
        get_code(node.get(&api::build_sum_path(RoundNumber(1))).await),
        Some(ErrorCode::RoundAborted)
    );

    let phones = cluster.fill_round(&node, 1_000).await;
    cluster.pass_deadline().await;
    let published = cluster.assert_published(&node, &phones).await;
    published.verify_chain(Some(&aborted)).unwrap();

    let phone = &phones[777];
    let receipt = Receipt::from_bytes(&node.get(&phone.build_path()).await.unwrap()).unwrap();
    let proof = InclusionProof::from_bytes(
        &node
            .get(&api::build_proof_path(phone.round, phone.device.id()))
            .await
            .unwrap(),
    )
    .unwrap();
    published
        .verify_inclusion(&receipt.statement, &proof)
        .unwrap();
    assert_eq!(
        get_code(
            node.get(&api::build_proof_path(phone.round, DeviceId([0; 16])))
                .await
        ),
        Some(ErrorCode::NotMember)
    );

    let status: Status =
        serde_json::from_slice(&node.get(api::STATUS_PATH).await.unwrap()).unwrap();
    let outcomes: Vec<_> = status
        .outcomes
        .iter()
        .map(|outcome| (outcome.member_count, outcome.abort_reason))
        .collect();
    assert_eq!(
        outcomes,
        [(1_000, None), (999, Some(AbortReason::TooFewMembers))]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn files_support_ranges_and_revalidation() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1).await;
    cluster.close_round().await;
    let list = cluster
        .fetch_members(&node, RoundNumber(1))
        .await
        .to_bytes();
    let url = format!("{}{}", node.url, api::build_members_path(RoundNumber(1)));
    let fetch = async |name, value: &str| {
        let response = node
            .http
            .get(&url)
            .header(name, value)
            .send()
            .await
            .unwrap();
        (response.status(), response.bytes().await.unwrap().to_vec())
    };

    assert_eq!(
        fetch(header::RANGE, "bytes=9-").await,
        (StatusCode::PARTIAL_CONTENT, list[9..].into())
    );
    assert_eq!(
        fetch(header::RANGE, "bytes=2-3").await,
        (StatusCode::PARTIAL_CONTENT, list[2..4].into())
    );
    assert_eq!(
        fetch(header::RANGE, "bytes=-4").await,
        (StatusCode::PARTIAL_CONTENT, list[list.len() - 4..].into())
    );
    for ignored_range in ["bytes=5-2", "bytes=-9999", "lines=1-2"] {
        assert_eq!(
            fetch(header::RANGE, ignored_range).await,
            (StatusCode::OK, list.clone())
        );
    }
    assert_eq!(
        fetch(
            header::IF_NONE_MATCH,
            &format!("\"{}\"", Digest::hash_bytes(&list))
        )
        .await,
        (StatusCode::NOT_MODIFIED, vec![])
    );
}

/// Returns a node with the URL and the contents of a member list.
async fn serve_member_list(cluster: &Cluster) -> (TestNode, String, Vec<u8>) {
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1).await;
    cluster.close_round().await;
    let list = cluster.fetch_members(&node, RoundNumber(1)).await;
    let url = node.url.clone() + &api::build_members_path(RoundNumber(1));
    (node, url, list.to_bytes())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_past_the_end_is_refused_with_the_size() {
    let cluster = Cluster::new(1);
    let (node, url, list) = serve_member_list(&cluster).await;
    for range in [
        format!("bytes={}-", list.len()),
        format!("bytes={0}-{0}", u64::MAX),
    ] {
        let request = node.http.get(&url).header(header::RANGE, range);
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), StatusCode::RANGE_NOT_SATISFIABLE);
        assert_eq!(
            response.headers()[header::CONTENT_RANGE],
            format!("bytes */{}", list.len())
        );
        assert!(!response.json::<api::Problem>().await.unwrap().retry);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_of_another_entity_tag_gives_the_whole_file() {
    let cluster = Cluster::new(1);
    let (node, url, list) = serve_member_list(&cluster).await;
    for (digest, offset) in [(Digest::hash_bytes(&list), 9), (Digest::default(), 0)] {
        let request = (node.http.get(&url).header(header::RANGE, "bytes=9-"))
            .header(header::IF_RANGE, format!("\"{digest}\""));
        assert_eq!(send(request).await.unwrap(), list[offset..]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absent_model_is_refused_despite_its_entity_tag() {
    let cluster = Cluster::with_models(1);
    let (node, digest) = (cluster.start_node().await, ModelDigest([1; 32]));
    let url = node.url.clone() + &api::build_model_file_path(RoundNumber(1), digest);
    let request = (node.http.get(url)).header(header::IF_NONE_MATCH, format!("\"{digest}\""));
    assert_eq!(
        request.send().await.unwrap().status(),
        StatusCode::NOT_FOUND
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_method_gets_a_problem_document() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    for url in [
        node.url.clone() + &api::build_outcome_path(RoundNumber(1)),
        format!("http://{}/readyz", node.address),
    ] {
        let response = node.http.post(url).send().await.unwrap();
        assert_eq!(response.headers()[header::ALLOW], "GET,HEAD");
        assert_eq!(response.json::<api::Problem>().await.unwrap().status, 405);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_round_keeps_only_its_certificate() {
    let cluster = Cluster::new(1);
    cluster.set_retained_rounds(2).await;
    let node = cluster.start_node().await;
    let phone = cluster.fill_round(&node, 1).await.remove(0);
    for _ in 0..3 {
        cluster.close_round().await;
    }
    cluster.fetch_outcome(&node, RoundNumber(3)).await;
    wait_for_value(async || {
        (cluster.count_blobs("results/1").await + cluster.count_blobs("checkpoints").await == 0)
            .then_some(())
    })
    .await;

    let node = cluster.start_node().await;
    assert_eq!(
        cluster
            .fetch_outcome(&node, RoundNumber(1))
            .await
            .outcome()
            .members
            .count,
        1
    );
    for path in [
        api::build_members_path(RoundNumber(1)),
        api::build_sum_path(RoundNumber(1)),
        phone.build_path(),
    ] {
        assert_eq!(
            get_code(node.get(&path).await),
            Some(ErrorCode::ResultExpired)
        );
    }
    assert_eq!(
        cluster.fetch_members(&node, RoundNumber(2)).await.count(),
        0
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_auditor_that_reads_many_old_rounds_in_turn_is_never_refused() {
    const ROUND_COUNT: u64 = 45;
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    for _ in 0..ROUND_COUNT {
        cluster.fill_round(&node, 1).await;
        cluster.close_round().await;
    }
    cluster.fetch_outcome(&node, RoundNumber(ROUND_COUNT)).await;
    let read_members = async |round| node.get(&api::build_members_path(RoundNumber(round))).await;
    for round in (1..ROUND_COUNT).cycle().take(200) {
        read_members(round).await.unwrap();
    }
    // One length is the cache's capacity plus one. After a pause, a hit runs the eviction of its own file.
    for length in 2..=5 {
        let rounds = 5 * length..6 * length;
        for round in rounds.clone() {
            read_members(round).await.unwrap();
        }
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        read_members(rounds.start).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_waits_only_the_storage_timeout_and_its_read_goes_on() {
    let cluster = Cluster::new(2);
    let leader = cluster.start_node().await;
    let (old_round, round) = (RoundNumber(1), RoundNumber(2));
    for round in [old_round, round] {
        cluster.close_round().await;
        cluster.fetch_outcome(&leader, round).await;
    }
    let node = cluster.start_node().await;
    let reads =
        (node.faults).inject_always(Fault::BlockBefore, |call| call.kind == CallKind::GetBlob);
    let paths = [
        api::build_members_path(round),
        api::build_proof_path(round, DeviceId([0; 16])),
        api::build_outcome_path(old_round),
        api::build_members_path(old_round),
    ];
    for reply in apply_timeout(join_all(paths.iter().map(|path| node.get(path)))).await {
        assert_eq!(get_code(reply), Some(ErrorCode::Unavailable));
    }
    (node.faults).inject_always(Fault::FailBefore, |call| call.kind == CallKind::GetBlob);
    reads.release().await;
    node.get(&paths[0]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unreadable_file_hides_no_other_certificate_of_its_round() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    for round in (1..=2).map(RoundNumber) {
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
    }
    let name = BlobName {
        directory: build_outcome_directory(RoundNumber::FIRST),
        digest: [0; 32],
    };
    for store in &cluster.stores {
        store.put(&name, "corrupt".into()).await.unwrap();
    }
    let node = cluster.start_node().await;
    (node.get(&api::build_outcome_path(RoundNumber::FIRST)).await).unwrap();
}
