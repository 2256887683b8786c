//! A round has one model, which only the trainer sets.

use onesum_protocol::api::{self, CurrentRound, ErrorCode};
use onesum_protocol::{Document, ModelAssignment, ModelDigest, RoundNumber, Signed};
use onesum_state::ledger::{RoundModel, keys};
use onesum_storage::testing::{Call, Fault, FaultInjector};
use onesum_storage::{Ledger, Transaction};
use onesum_testing::wait_for_value;

use super::harness::{
    Cluster, Phone, TestNode, crash, get_code, is_append, is_outcome_write, send,
};
use crate::Aggregator;
use crate::round::get_deadline_ms;

const MODEL: ModelDigest = ModelDigest([1; 32]);
const OTHER_MODEL: ModelDigest = ModelDigest([2; 32]);

async fn put_assignment(node: &TestNode, signed: Signed<ModelAssignment>) -> Option<ErrorCode> {
    let url = node.url.clone() + &api::build_model_path(signed.statement.round);
    get_code(send(node.http.put(url).body(signed.to_bytes())).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_uploads_for_the_assigned_model_join_and_the_outcome_names_it() {
    let cluster = Cluster::with_models(2);
    let (fixture, node) = (&cluster.enclave.fixture, cluster.start_node().await);
    let round = cluster.fetch_open_round(&node).await;
    let prepare = |model, count| cluster.prepare_phones(&round.clone().with_model(model), count);
    let phones = prepare(MODEL, 1_000);
    assert_eq!(
        get_code(node.upload(&phones[0]).await),
        Some(ErrorCode::ModelPending)
    );
    assert_eq!(
        get_code(node.upload(&prepare(ModelDigest::NONE, 1)[0]).await),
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
        (
            fixture.assign_model(round.number(), ModelDigest::NONE),
            Some(ErrorCode::BadRequest),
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
        put_assignment(&node, fixture.assign_model(round.number(), OTHER_MODEL)).await,
        Some(ErrorCode::RoundClosed)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_assignment_that_took_effect_can_be_repeated_after_its_outcome() {
    let cluster = Cluster::with_models(2);
    let (fixture, node) = (&cluster.enclave.fixture, cluster.start_node().await);
    let assignment = fixture.assign_model(RoundNumber::FIRST, MODEL);
    assert_eq!(put_assignment(&node, assignment.clone()).await, None);
    for round in [1, 2].map(RoundNumber) {
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
        assert_eq!(put_assignment(&node, assignment.clone()).await, None);
    }
    assert_eq!(
        put_assignment(&node, fixture.assign_model(RoundNumber(2), MODEL)).await,
        Some(ErrorCode::RoundClosed)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_without_models_refuses_an_assignment_and_stores_no_model() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let assignment = (cluster.enclave.fixture).assign_model(RoundNumber::FIRST, MODEL);
    assert_eq!(
        put_assignment(&node, assignment).await,
        Some(ErrorCode::BadRequest)
    );
    cluster.fill_round(&node, 1).await;
    assert!(cluster.read_head().await.models.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_with_members_from_before_the_task_had_models_is_published() {
    // Release 0.2 stored a record with the round's first batch.
    for has_record in [false, true] {
        let mut cluster = Cluster::new(2);
        let node = cluster.start_node().await;
        let phones = cluster.fill_round(&node, 1_000).await;
        crash(node).await;
        if has_record {
            let key = keys::build_model_key(RoundNumber::FIRST);
            let put = Transaction::new().put(key, RoundModel(ModelDigest::NONE).to_bytes());
            let _unconditional = cluster.ledger.commit(put).await.unwrap();
        }

        cluster.settings.trust.has_models = Some(true);
        let node = cluster.start_node().await;
        let assignment = (cluster.enclave.fixture).assign_model(RoundNumber::FIRST, MODEL);
        assert_eq!(
            put_assignment(&node, assignment).await,
            Some(ErrorCode::ModelConflict)
        );
        // The restart extends the round, and only a running clock then reaches its deadline.
        wait_for_value(async || cluster.read_head().await.clock.value.restart_ms).await;
        (cluster.set_elapsed_ms(|head| get_deadline_ms(head) - 100)).await;
        cluster.assert_published(&node, &phones).await;
    }
}

#[tokio::test]
async fn a_trust_file_without_has_models_needs_a_migration() {
    let mut cluster = Cluster::new(2);
    cluster.settings.trust.has_models = None;
    let dependencies = cluster.open_dependencies(&FaultInjector::new());
    let error = Aggregator::new(cluster.settings, dependencies).err();
    assert!(error.unwrap().to_string().contains("`onesum migrate`"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_batch_does_not_join_a_restored_round_that_lost_its_model() {
    let cluster = Cluster::with_models(2);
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
    assert_eq!(outcome.outcome().model_digest, MODEL);
    assert_eq!(outcome.outcome().members.count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_an_outcome_and_its_rollback_accepts_no_model_for_that_round() {
    let cluster = Cluster::with_models(2);
    let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
    let reads = (stale.faults).inject_always(Fault::BlockBefore, Call::is_scan_or_watch);
    reads.wait_until_triggered().await;
    let backup = cluster.ledger.create_snapshot();
    cluster.close_round().await;
    cluster.fetch_outcome(&current, RoundNumber::FIRST).await;
    crash(current).await;
    cluster.ledger.restore_snapshot(&backup);

    let _recovery = (stale.faults).inject_always(Fault::FailBefore, is_outcome_write);
    reads.release().await;
    let assignment = (cluster.enclave.fixture).assign_model(RoundNumber::FIRST, MODEL);
    assert_eq!(
        put_assignment(&stale, assignment).await,
        Some(ErrorCode::Unavailable)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_assignment_of_another_task_or_of_a_round_in_a_gap_is_refused() {
    let mut cluster = Cluster::with_models(2);
    cluster.recover_task().await;
    let (fixture, node) = (&cluster.enclave.fixture, cluster.start_node().await);
    let signed = fixture.assign_model(RoundNumber::FIRST, MODEL);
    let mut statement = signed.statement;
    statement.task_digest.0[0] ^= 1;
    assert_eq!(
        put_assignment(&node, Signed::sign(statement, &fixture.trainer_key)).await,
        Some(ErrorCode::InvalidSignature)
    );
    let reads = (node.faults).inject_always(Fault::FailBefore, Call::is_scan_or_watch);
    assert_eq!(
        put_assignment(&node, signed.clone()).await,
        Some(ErrorCode::Unavailable)
    );
    reads.release().await;
    assert_eq!(
        put_assignment(&node, signed).await,
        Some(ErrorCode::RoundInGap)
    );
}
