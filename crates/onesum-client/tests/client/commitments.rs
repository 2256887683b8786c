//! Audits add the members' commitments, and accept their absence only with signed evidence.

use std::sync::Arc;

use onesum_client::{Bundle, ClientError, RoundResult, Wait};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    COMMITMENT_RETENTION_ROUNDS, Digest, Document, MemberList, RoundNumber, VerificationError,
};
use tempfile::TempDir;

use crate::mock::{Fault, Mock, PUBLISHED_DIMENSION, PUBLISHED_MODEL, get_published_round};

const ROUND: RoundNumber = RoundNumber(2);

fn build_mock() -> Arc<Mock> {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    mock
}

async fn audit_round(mock: &Arc<Mock>) -> Result<(RoundResult, Bundle), ClientError> {
    (mock
        .build_client(2)
        .audit_round(ROUND, None, Wait::NonBlocking))
    .await
}

fn add_outcome(mock: &Mock, number: RoundNumber) {
    let (round, members) = (mock.fixture.derive_round(number), MemberList::default());
    let outcome = (mock.fixture).build_aborted_outcome(&round, Digest::default(), &members);
    (mock.state.lock().results).insert(number, (outcome, members, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_bundle_keeps_the_commitments_that_an_audit_added() {
    let (mock, directory) = (build_mock(), TempDir::new().unwrap());
    mock.inject_once("/commitments/1$", Fault::EditReply(|page| page[40] ^= 1));
    let (result, bundle) = audit_round(&mock).await.unwrap();
    assert!(result.are_commitments_added);
    assert_eq!(mock.count_requests("/commitments/1$"), 2);

    let trust = &mock.fixture.trust;
    bundle.write(directory.path(), &trust.task).unwrap();
    let audit = || Bundle::read(directory.path(), &trust.task)?.audit(trust, None);
    assert!(audit().unwrap().are_commitments_added);
    let path = directory.path().join("commitments.bin");
    let mut document = std::fs::read(&path).unwrap();
    *document.last_mut().unwrap() ^= 1;
    std::fs::write(&path, document).unwrap();
    assert!(matches!(
        audit(),
        Err(ClientError::Verification(
            VerificationError::CommitmentListMismatch
        ))
    ));
    std::fs::remove_file(&path).unwrap();
    assert!(!audit().unwrap().are_commitments_added);
}

#[tokio::test(start_paused = true)]
async fn an_audit_refuses_a_certified_sum_of_other_updates() {
    let (mock, published) = (build_mock(), get_published_round());
    let round = mock.fixture.derive_round(ROUND).with_model(PUBLISHED_MODEL);
    let other_update = (mock.fixture).prepare(&round, 0, &[1; PUBLISHED_DIMENSION as usize]);
    let (previous_digest, members) = (published.outcome.previous_digest, &published.members);
    let (outcome, result) =
        (mock.fixture).publish_sum(&round, previous_digest, members, &[other_update]);
    (mock.state.lock().results).insert(ROUND, (outcome, members.clone(), result));
    assert!(matches!(
        audit_round(&mock).await,
        Err(ClientError::Verification(
            VerificationError::CommitmentSumMismatch
        ))
    ));
}

#[tokio::test(start_paused = true)]
async fn withheld_commitments_fail_the_audit_until_a_certificate_shows_their_expiry() {
    for code in [
        ErrorCode::ResultExpired,
        ErrorCode::OutcomeLost,
        ErrorCode::NotFound,
    ] {
        let mock = build_mock();
        mock.inject_always("/commitments/1$", Fault::Reject(code, None));
        add_outcome(&mock, ROUND.advance_by(COMMITMENT_RETENTION_ROUNDS - 1));
        let error = audit_round(&mock).await.unwrap_err();
        assert!(
            matches!(
                error,
                ClientError::Verification(VerificationError::CommitmentsMissing(_))
            ),
            "{code:?}: {error}"
        );
        add_outcome(&mock, ROUND.advance_by(COMMITMENT_RETENTION_ROUNDS));
        let (result, bundle) = audit_round(&mock).await.unwrap();
        assert!(!result.are_commitments_added && bundle.commitments.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_certificate_after_lost_outcomes_proves_the_expiry() {
    assert_eq!(
        ROUND.advance_by(COMMITMENT_RETENTION_ROUNDS),
        RoundNumber(22)
    );
    let lost_paths = [
        "/22/outcome",
        "/23/outcome",
        "/24/outcome",
        "/25/outcome",
        "/26/outcome",
    ];
    for lost_count in 1..=lost_paths.len() {
        let mock = build_mock();
        mock.inject_always(
            "/commitments/",
            Fault::Reject(ErrorCode::ResultExpired, None),
        );
        for path in &lost_paths[..lost_count] {
            mock.inject_always(path, Fault::Reject(ErrorCode::OutcomeLost, None));
        }
        assert!(matches!(
            audit_round(&mock).await,
            Err(ClientError::Verification(
                VerificationError::CommitmentsMissing(_)
            ))
        ));
        add_outcome(&mock, RoundNumber(22 + lost_count as u64));
        assert!(!audit_round(&mock).await.unwrap().0.are_commitments_added);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cached_pending_outcome_does_not_hide_the_expiry() {
    let mock = build_mock();
    add_outcome(&mock, RoundNumber(22));
    mock.inject_always(
        "/commitments/",
        Fault::Reject(ErrorCode::ResultExpired, None),
    );
    mock.inject_always(
        "node9 /22/outcome",
        Fault::Reject(ErrorCode::OutcomePending, None),
    );
    let client = mock.build_cached_client();
    let audit = client.audit_round(ROUND, None, Wait::NonBlocking);
    assert!(!audit.await.unwrap().0.are_commitments_added);
}

#[tokio::test(start_paused = true)]
async fn a_cached_member_list_does_not_hide_the_expiry_of_the_result() {
    let mock = build_mock();
    let members = get_published_round().members.to_bytes();
    mock.inject_always("node9 /members$", Fault::AnswerFromCache(Some(members), 60));
    for pattern in ["/members$", "/commitments/", "/models/"] {
        mock.inject_always(pattern, Fault::Reject(ErrorCode::ResultExpired, None));
    }
    let client = mock.build_cached_client();
    let audit = client.audit_round(ROUND, None, Wait::NonBlocking);
    let error = audit.await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::ResultExpired), "{error}");
    assert!(mock.count_requests("/commitments/") > 0);
}

#[tokio::test(start_paused = true)]
async fn caches_in_place_of_the_aggregators_do_not_hide_the_expiry_of_the_result() {
    let mock = build_mock();
    for pattern in ["/commitments/", "/models/"] {
        mock.inject_always(pattern, Fault::Reject(ErrorCode::ResultExpired, None));
    }
    let error = audit_round(&mock).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::ResultExpired), "{error}");
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_evidence_is_not_reported_as_withheld_commitments() {
    for pattern in ["/22/outcome", "/models/"] {
        let mock = build_mock();
        mock.inject_always(
            "/commitments/",
            Fault::Reject(ErrorCode::ResultExpired, None),
        );
        mock.inject_always(pattern, Fault::Reject(ErrorCode::Unavailable, None));
        let error = audit_round(&mock).await.unwrap_err();
        assert!(error.is_outage(), "{pattern}: {error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_before_an_upgrade_is_audited_without_commitments() {
    let earlier = build_mock();
    let mock = earlier.append_link(2, |last| {
        (earlier.fixture).change_roster(last, |next| next.trust.measurements.push(Digest([1; 32])))
    });
    assert!(audit_round(&mock).await.unwrap().0.are_commitments_added);
    mock.inject_always("/commitments/", Fault::Reject(ErrorCode::OutcomeLost, None));
    assert!(!audit_round(&mock).await.unwrap().0.are_commitments_added);
}

#[tokio::test(start_paused = true)]
async fn a_client_without_commitments_audits_a_service_that_has_none() {
    let mock = build_mock();
    mock.inject_always("/commitments/", Fault::Reject(ErrorCode::NotFound, None));
    let client = mock.build_client(2).without_commitments();
    let audit = client.audit_round(ROUND, None, Wait::NonBlocking);
    let (result, bundle) = audit.await.unwrap();
    assert!(result.sum.is_some() && result.members.is_some());
    assert!(!result.are_commitments_added && bundle.commitments.is_none());
}
