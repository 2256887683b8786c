//! The publication and download of a model's file, and the check-in that offers it.

use futures::future::join_all;
use onesum_protocol::api::{self, CheckInReply, ErrorCode};
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, ModelAssignment, ModelDigest, RoundNumber, Signed};
use onesum_state::blobs::RESULTS;
use onesum_storage::testing::{CallKind, Fault, MemoryLedger};
use onesum_testing::wait_until_async;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::harness::{Cluster, TestNode, crash, get_code, send};
use super::partial_upload::read_reply;

const FILE: &[u8] = b"a model";

async fn put_file(
    node: &TestNode,
    round: RoundNumber,
    signed: &Signed<ModelAssignment>,
    file: &[u8],
) -> Option<ErrorCode> {
    let url = node.url.clone() + &api::build_model_file_path(round, signed.statement.model_digest);
    let request = (node.http.put(url)).header(api::ASSIGNMENT_HEADER, api::encode_base64(signed));
    get_code(send(request.body(file.to_vec())).await)
}

async fn check_in(node: &TestNode) -> CheckInReply {
    let request = node.http.get(node.url.clone() + api::CHECK_IN_PATH);
    let reply = request.send().await.unwrap();
    let directives = reply.headers()["cache-control"].to_str().unwrap();
    assert!(
        directives.contains("must-revalidate, stale-if-error=0"),
        "{directives}"
    );
    serde_json::from_slice(&reply.bytes().await.unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_file_that_the_trainer_signed_is_stored_and_offered() {
    let cluster = Cluster::with_models(2);
    let (fixture, node) = (&cluster.enclave.fixture, cluster.start_node().await);
    let (round, digest) = (RoundNumber(2), ModelDigest::hash_model(FILE));
    let signed = &fixture.assign_model(round, digest);
    let forged = &Signed::sign(signed.statement, &fixture.receipt_key);
    let oversized = &vec![0; api::compute_max_model_size(&cluster.trust().task) + 1][..];
    for (round, signed, file, expected) in [
        (round, forged, FILE, ErrorCode::InvalidSignature),
        (round.next(), signed, FILE, ErrorCode::BadRequest),
        (round, signed, b"another model", ErrorCode::WrongDigest),
        (round, signed, oversized, ErrorCode::WrongLength),
    ] {
        assert_eq!(put_file(&node, round, signed, file).await, Some(expected));
    }
    assert!(check_in(&node).await.models.is_empty());
    assert_eq!(cluster.count_blobs(RESULTS).await, 0);

    for _ in 0..2 {
        assert_eq!(put_file(&node, round, signed, FILE).await, None);
    }
    let other = fixture.assign_model(round, ModelDigest::hash_model(b"other"));
    let code = put_file(&node, round, &other, b"other").await;
    assert_eq!(code, Some(ErrorCode::ModelConflict));

    crash(node).await;
    let node = cluster.start_node().await;
    let path = api::build_model_file_path(round, digest);
    assert_eq!(node.get(&path).await.unwrap(), FILE);
    let path = api::build_model_file_path(round, other.statement.model_digest);
    assert_eq!(
        get_code(node.get(&path).await),
        Some(ErrorCode::ModelNotPublished)
    );

    wait_until_async("every round is announced", async || {
        check_in(&node).await.rounds.len() as u64 == DESCRIPTOR_LOOKAHEAD
    })
    .await;
    let reply = check_in(&node).await;
    assert_eq!(reply.models, [(round, digest)].into());
    let open_round = cluster.fetch_open_round(&node).await;
    assert_eq!(
        reply.rounds[0].selection_seed.0,
        open_round.descriptor().selection_seed
    );
    for pair in reply.rounds.windows(2) {
        assert_eq!(
            (pair[1].round, pair[1].opens_in_ms),
            (pair[0].round.next(), pair[0].deadline_in_ms)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_round_serves_its_model_only_under_the_whole_digest() {
    let cluster = Cluster::with_models(2);
    let node = cluster.start_node().await;
    let (round, mut digest) = (RoundNumber::FIRST, ModelDigest::hash_model(FILE));
    let signed = cluster.enclave.fixture.assign_model(round, digest);
    assert_eq!(put_file(&node, round, &signed, FILE).await, None);
    cluster.close_round().await;
    cluster.fetch_outcome(&node, round).await;

    let reply = node.get(&api::build_model_file_path(round, digest)).await;
    assert_eq!(reply.unwrap(), FILE);
    digest.0[31] ^= 1;
    let reply = node.get(&api::build_model_file_path(round, digest)).await;
    assert_eq!(get_code(reply), Some(ErrorCode::ModelNotPublished));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_an_inactive_ledger_reports_no_model_and_no_refusal_as_absent() {
    let mut cluster = Cluster::with_models(2);
    let node = cluster.start_node().await;
    let (round, digest) = (RoundNumber::FIRST, ModelDigest::hash_model(FILE));
    let signed = cluster.enclave.fixture.assign_model(round, digest);
    assert_eq!(put_file(&node, round, &signed, FILE).await, None);

    // A snapshot has another id.
    cluster.ledger = MemoryLedger::new().create_snapshot();
    let options = cluster.build_restore_options(None);
    cluster.connect_admin().restore(options).await.unwrap();
    let other = cluster.spawn_node().await;
    let view = other.state.upgrade().unwrap().view.clone();
    view.wait_for(|_| true).await;
    let file_path = api::build_model_file_path(round, digest);
    for path in [&file_path, &api::build_refusals_path(round)] {
        assert_eq!(
            get_code(other.get(path).await),
            Some(ErrorCode::Unavailable)
        );
    }
    assert_eq!(node.get(&file_path).await.unwrap(), FILE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_publication_yields_to_the_next() {
    let cluster = Cluster::with_models(2);
    let node = cluster.start_node().await;
    let (round, digest) = (RoundNumber::FIRST, ModelDigest::hash_model(FILE));
    let signed = cluster.enclave.fixture.assign_model(round, digest);
    let head = format!(
        "PUT {}{} HTTP/1.1\r\n{}: {}\r\ncontent-length: {}\r\nexpect: 100-continue\r\n\r\n",
        node.base_path,
        api::build_model_file_path(round, digest),
        api::ASSIGNMENT_HEADER,
        api::encode_base64(&signed),
        FILE.len()
    );
    let mut silent = TcpStream::connect(node.address).await.unwrap();
    silent.write_all(head.as_bytes()).await.unwrap();
    let mut interim_reply = [0; 25];
    silent.read_exact(&mut interim_reply).await.unwrap();
    assert_eq!(&interim_reply, b"HTTP/1.1 100 Continue\r\n\r\n");

    assert_eq!(put_file(&node, round, &signed, FILE).await, None);
    let reply = read_reply(silent).await;
    assert!(reply.contains("another model is waiting"), "{reply}");
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_downloads_share_one_read_and_its_timeout() {
    let cluster = Cluster::with_models(2);
    let node = cluster.start_node().await;
    let (round, digest) = (RoundNumber::FIRST, ModelDigest::hash_model(FILE));
    let signed = cluster.enclave.fixture.assign_model(round, digest);
    assert_eq!(put_file(&node, round, &signed, FILE).await, None);

    let listings = (node.faults).inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::ListBlobs, "/model-")
    });
    let path = api::build_model_file_path(round, digest);
    for reply in join_all((0..3).map(|_| node.get(&path))).await {
        assert_eq!(get_code(reply), Some(ErrorCode::Unavailable));
    }
    assert_eq!(listings.get_trigger_count(), cluster.stores.len());
    listings.release().await;
    wait_until_async("the model is served", async || {
        node.get(&path).await.is_ok_and(|file| file == FILE)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_serves_a_file_with_the_same_validators_and_forbids_its_transformation() {
    let cluster = Cluster::with_models(2);
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let (round, digest) = (RoundNumber::FIRST, ModelDigest::hash_model(FILE));
    let signed = cluster.enclave.fixture.assign_model(round, digest);
    assert_eq!(put_file(&nodes[0], round, &signed, FILE).await, None);
    let mut validators = Vec::new();
    for node in &nodes {
        let url = node.url.clone() + &api::build_model_file_path(round, digest);
        let reply = node.http.get(url).send().await.unwrap();
        let get_header = |name| reply.headers()[name].to_str().unwrap().to_owned();
        assert!(get_header("cache-control").ends_with("no-transform"));
        validators.push(["etag", "last-modified"].map(get_header));
    }
    assert_eq!(validators[0], validators[1]);
}
