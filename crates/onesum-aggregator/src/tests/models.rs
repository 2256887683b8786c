//! A round has one model, which only the trainer sets.

use onesum_protocol::api::{self, CurrentRound, ErrorCode};
use onesum_protocol::testing::Fault as UploadFault;
use onesum_protocol::{Document, ModelAssignment, ModelDigest, RoundNumber, Signed};
use onesum_storage::testing::{CallKind, Fault};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::harness::{
    Cluster, Phone, TestNode, crash, get_code, is_append, is_outcome_write, send,
};
use super::partial_upload::{read_reply, send_prefix, wait_for_prefix};
use crate::ledger::MIN_RESTORE_TIME;

const MODEL: ModelDigest = ModelDigest([1; 32]);
const OTHER_MODEL: ModelDigest = ModelDigest([2; 32]);

async fn put_assignment(node: &TestNode, signed: Signed<ModelAssignment>) -> Option<ErrorCode> {
    let url = node.url.clone() + &api::build_model_path(signed.statement.round);
    get_code(send(node.http.put(url).body(signed.to_bytes())).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_uploads_for_the_assigned_model_join_and_the_outcome_names_it() {
    let cluster = Cluster::new(2);
    let (fixture, node) = (&cluster.enclave.fixture, cluster.start_node().await);
    let round = cluster.fetch_open_round(&node).await;
    let prepare = |model, count| cluster.prepare_phones(&round.clone().with_model(model), count);
    let phones = prepare(MODEL, 1_000);
    assert_eq!(
        get_code(node.upload(&phones[0]).await),
        Some(ErrorCode::WrongModel)
    );

    let assignment = fixture.assign_model(round.number(), MODEL);
    for (signed, expected) in [
        (
            Signed::sign(assignment.statement, &fixture.receipt_key),
            Some(ErrorCode::InvalidSignature),
        ),
        (
            fixture.assign_model(RoundNumber(66), MODEL),
            Some(ErrorCode::RoundNotOpen),
        ),
        (assignment.clone(), None),
        (assignment.clone(), None),
        (
            fixture.assign_model(round.number(), OTHER_MODEL),
            Some(ErrorCode::ModelConflict),
        ),
    ] {
        assert_eq!(put_assignment(&node, signed).await, expected);
    }
    let current: CurrentRound =
        serde_json::from_slice(&node.get(api::CURRENT_ROUND_PATH).await.unwrap()).unwrap();
    assert_eq!(current.model_digest, MODEL);
    for model in [OTHER_MODEL, ModelDigest::NONE] {
        let phone = prepare(model, 1).remove(0);
        assert_eq!(
            get_code(node.upload(&phone).await),
            Some(ErrorCode::WrongModel)
        );
        let mislabelled = Phone {
            model: MODEL,
            ..phone
        };
        assert_eq!(
            get_code(node.upload(&mislabelled).await),
            Some(ErrorCode::InvalidSignature)
        );
    }
    cluster.upload_all(&node, &phones).await;
    cluster.close_round().await;
    assert_eq!(
        cluster
            .assert_published(&node, &phones)
            .await
            .outcome()
            .model_digest,
        MODEL
    );
    assert_eq!(
        put_assignment(&node, assignment).await,
        Some(ErrorCode::RoundClosed)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_assignment_wins_against_refused_and_unfinished_uploads_and_loses_against_a_member() {
    let cluster = Cluster::new(2);
    let (fixture, node) = (&cluster.enclave.fixture, cluster.start_node().await);
    let phone = cluster
        .prepare_phones(&cluster.fetch_open_round(&node).await, 1)
        .remove(0);
    let device = fixture.derive_device(0);
    let faulty = Phone::prepare_faulty(
        &cluster.fetch_open_round(&node).await,
        device,
        UploadFault::WrongCommitment,
    );
    assert_eq!(
        get_code(node.upload(&faulty).await),
        Some(ErrorCode::InvalidUpload)
    );
    let mut stream = send_prefix(&node, &phone, 1).await;
    wait_for_prefix(&node, &phone, 1).await;
    assert_eq!(
        put_assignment(&node, fixture.assign_model(phone.round, MODEL)).await,
        None
    );
    stream.write_all(&phone.body[1..]).await.unwrap();
    assert!(read_reply(stream).await.contains("wrong_model"));

    cluster.close_round().await;
    let round = cluster.fill_round(&node, 1).await[0].round;
    assert_eq!(
        put_assignment(&node, fixture.assign_model(round, MODEL)).await,
        Some(ErrorCode::ModelConflict)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_batch_does_not_join_a_restored_round_that_lost_its_model() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await.with_model(MODEL);
    let backup = cluster.ledger.create_snapshot();
    let assignment = cluster.enclave.fixture.assign_model(round.number(), MODEL);
    assert_eq!(put_assignment(&node, assignment).await, None);
    let append = node.faults.inject_always(Fault::ApplyLate, is_append);
    let _upload = node.spawn_upload(&cluster.prepare_phones(&round, 1)[0]);
    append.wait_until_triggered().await;
    crash(node).await;

    cluster.ledger.restore_snapshot(&backup);
    append.release().await;
    let node = cluster.start_node().await;
    cluster.close_round().await;
    let outcome = cluster.fetch_outcome(&node, round.number()).await;
    assert_eq!(outcome.outcome().model_digest, ModelDigest::NONE);
    assert_eq!(outcome.outcome().members.count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_an_outcome_and_its_rollback_accepts_no_model_for_that_round() {
    let cluster = Cluster::new(2);
    let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
    let reads =
        (stale.faults).inject_always(Fault::BlockBefore, |call| call.kind == CallKind::Scan);
    reads.wait_until_triggered().await;
    let backup = cluster.ledger.create_snapshot();
    cluster.close_round().await;
    cluster.fetch_outcome(&current, RoundNumber::FIRST).await;
    crash(current).await;
    cluster.ledger.restore_snapshot(&backup);
    sleep(MIN_RESTORE_TIME).await;

    let _recovery = (stale.faults).inject_always(Fault::FailBefore, is_outcome_write);
    reads.release().await;
    let assignment = (cluster.enclave.fixture).assign_model(RoundNumber::FIRST, MODEL);
    assert_eq!(
        put_assignment(&stale, assignment).await,
        Some(ErrorCode::Unavailable)
    );
}
