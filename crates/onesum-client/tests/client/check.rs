//! The routine check, and fraud proofs.

use std::collections::BTreeSet;
use std::sync::Arc;

use http::header::RANGE;
use onesum_client::{
    Bundle, CheckReport, Client, ClientError, RequestError, RowCheck, SAMPLED_ROW_COUNT, SampleKey,
    Wait, verify_outcome,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    AbortReason, Digest, Document, FraudProof, MIN_MEMBER_COUNT, MemberList, RoundNumber,
    VerificationError,
};
use tempfile::TempDir;

use crate::mock::{Fault, Mock, NODE_COUNT};

const ROUND: RoundNumber = RoundNumber::FIRST;

/// The sum has more rows than a sample.
const DIMENSION: u32 = 100_000;

/// Publishes [`ROUND`], in which device 0 sends values of every magnitude.
fn build_mock(dimension: u32) -> Arc<Mock> {
    let mock = Mock::new(dimension);
    let (fixture, mut members) = (&mock.fixture, MemberList::default());
    let round = fixture.derive_round(ROUND);
    let update = Vec::from_iter((0..dimension).map(|index| index.wrapping_mul(0x9e37_79b9) as i32));
    let submission = fixture.prepare(&round, 0, &update);
    members.push(submission.entry).unwrap();
    for index in 1..MIN_MEMBER_COUNT {
        (members.push(fixture.sign_cheap_entry(&round, index.into()))).unwrap();
    }
    let (outcome, result) = fixture.publish_sum(&round, Digest::default(), &members, &[submission]);
    (mock.state.lock().results).insert(ROUND, (outcome, members, result));
    mock
}

/// Has the replicas certify a sum after `alter_values`.
fn forge_sum(mock: &Mock, alter_values: impl FnOnce(&mut [i64])) {
    let mut state = mock.state.lock();
    let (outcome, _, result) = state.results.get_mut(&ROUND).unwrap();
    (*outcome, *result) = mock.fixture.forge_result(outcome, result, alter_values);
}

async fn check_round(client: &Client) -> Result<CheckReport, ClientError> {
    client.check_round(ROUND, None, Wait::NonBlocking).await
}

fn list_ranges(mock: &Mock) -> Vec<String> {
    let requests = mock.list_requests("/sum").into_iter();
    (requests.map(|request| request.headers[RANGE].to_str().unwrap().into())).collect()
}

#[tokio::test(start_paused = true)]
async fn a_full_size_round_is_checked_within_300_kb_of_counted_replies() {
    let mock = build_mock(2_000_000);
    let entry = mock.state.lock().results[&ROUND].1.entries()[0];
    let (receipt, client) = (
        mock.fixture.sign_receipt(ROUND, &entry),
        mock.build_new_client(),
    );
    let report = (client
        .check_round(ROUND, Some(&receipt), Wait::NonBlocking)
        .await)
        .unwrap();
    assert!(report.is_receipt_included);
    assert_eq!(
        BTreeSet::from_iter(&report.checked_rows).len(),
        SAMPLED_ROW_COUNT
    );
    let (body_bytes, request_count) = (mock.count_served_bytes(), mock.count_requests(""));
    assert_eq!(
        request_count,
        4 + SAMPLED_ROW_COUNT,
        "outcome, chain, proof, index and rows"
    );
    assert!(
        (body_bytes + 1..body_bytes + 100 * request_count)
            .contains(&(report.downloaded_bytes as usize))
    );

    // No sum has larger rows than the layout's bound.
    let layout = mock.fixture.trust.task.layout();
    assert_eq!(report.row_count, layout.row_count());
    let (max_row_bytes, other_bytes) = (SAMPLED_ROW_COUNT * layout.compute_max_row_size(), 20_000);
    assert!(layout.index_size() + max_row_bytes + other_bytes <= 300_000);
    assert!(report.downloaded_bytes <= 300_000);
}

#[tokio::test(start_paused = true)]
async fn devices_sample_different_rows_and_each_keeps_its_own() {
    let (mock, mut rows) = (build_mock(DIMENSION), BTreeSet::new());
    for index in 0..8 {
        let check_as_device = async || {
            let device = onesum_client::MemoryDevice::new(mock.fixture.derive_device(index));
            let client = mock.build_client(1).with_device(Arc::new(device));
            check_round(&client).await.unwrap().checked_rows
        };
        let sample = check_as_device().await;
        assert_eq!(check_as_device().await, sample);
        rows.extend(sample);
    }
    assert!(rows.len() > 2 * SAMPLED_ROW_COUNT, "{rows:?}");
}

#[tokio::test(start_paused = true)]
async fn a_withheld_row_is_requested_again_at_every_url_and_in_every_call() {
    let faults = [
        Fault::EditReply(|body| body[40] ^= 1),
        Fault::EditReply(|body| body.truncate(40)),
        Fault::EndlessReply,
        Fault::Hang,
        Fault::Answer(416, Vec::new()),
        Fault::Reject(ErrorCode::ResultExpired, None),
        Fault::Reject(ErrorCode::Unavailable, None),
    ];
    let mock = build_mock(DIMENSION);
    for fault in faults {
        let client = mock.build_cached_client();
        let mut withheld_ranges = BTreeSet::new();
        for _ in 0..3 {
            mock.clear_faults();
            // The index and the first row arrive.
            let row_position = mock.count_requests("/sum") + 2;
            mock.inject_times("/sum", 2, Fault::EditReply(|_| {}));
            mock.inject_always("/sum", fault.clone());
            let error = check_round(&client).await.unwrap_err();
            assert!(error.fraud_proof().is_none(), "{error}");
            let ranges = list_ranges(&mock).split_off(row_position);
            assert!(
                ranges.len() > NODE_COUNT,
                "the cache and each aggregator: {ranges:?}"
            );
            withheld_ranges.extend(ranges);
        }
        assert_eq!(withheld_ranges.len(), 1, "{withheld_ranges:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sample_survives_a_bad_url_a_broken_reply_and_a_server_without_ranges() {
    let (mock, key) = (build_mock(DIMENSION), SampleKey::generate());
    let build_client = || mock.build_client(NODE_COUNT).with_sample_key(key.clone());
    let expected = check_round(&build_client()).await.unwrap().checked_rows;
    let file = mock.state.lock().results[&ROUND].2.clone();
    for (pattern, fault) in [
        ("node0 /sum", Fault::EditReply(|body| body[0] ^= 1)),
        ("node0 /sum", Fault::CorruptAndCutReply),
        ("/sum", Fault::CutReplyAfter { byte_count: 1_000 }),
        ("/sum", Fault::Answer(200, file.clone())),
    ] {
        mock.clear_faults();
        mock.inject_always(pattern, fault);
        assert_eq!(
            check_round(&build_client()).await.unwrap().checked_rows,
            expected
        );
    }
    let request_count = mock.count_requests("/sum");
    let report = check_round(&build_client()).await.unwrap();
    assert_eq!(
        mock.count_requests("/sum"),
        request_count + 1,
        "one whole file serves all rows"
    );
    assert!(report.downloaded_bytes > file.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_row_gives_a_proof_exactly_if_it_is_sampled() {
    let mock = build_mock(DIMENSION);
    forge_sum(&mock, |values| values[0] += 1);
    let (mut fraud_count, mut pass_count) = (0, 0);
    for index in 0..32 {
        let key = SampleKey::from_device(&mock.fixture.derive_device(index));
        match check_round(&mock.build_new_client().with_sample_key(key)).await {
            Ok(report) => {
                assert!(!report.checked_rows.contains(&0));
                pass_count += 1;
            }
            Err(error) => {
                let proof =
                    FraudProof::from_bytes(&error.fraud_proof().unwrap().to_bytes()).unwrap();
                let proven = proof.verify(&mock.get_trust_file()).unwrap();
                assert_eq!((proven.round, proven.row_index), (ROUND, 0));
                fraud_count += 1;
            }
        }
    }
    assert!(
        fraud_count > 0 && pass_count > 0,
        "{fraud_count} {pass_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn every_full_check_gives_a_proof_that_only_its_own_task_confirms() {
    let mock = build_mock(40);
    forge_sum(&mock, |values| values[39] -= 1);
    let client = mock.build_new_client();
    for result in [
        (client.fetch_result(ROUND, None, Wait::NonBlocking).await).map(drop),
        (client.audit_round(ROUND, None, Wait::NonBlocking).await).map(drop),
        (client
            .follow_outcomes(ROUND)
            .fetch_next_result(Wait::NonBlocking)
            .await)
            .map(drop),
    ] {
        let error = result.unwrap_err();
        let proof = error.fraud_proof().unwrap();
        assert_eq!(proof.verify(&mock.get_trust_file()).unwrap().round, ROUND);
        assert!(proof.verify(&Fixture::new(41).trust).is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn an_omitted_update_fails_the_check_and_an_abort_has_no_rows() {
    let mock = build_mock(40);
    let entry = (mock.fixture).sign_cheap_entry(&mock.fixture.derive_round(ROUND), 5_000);
    let (receipt, client) = (
        mock.fixture.sign_receipt(ROUND, &entry),
        mock.build_client(1),
    );
    assert!(matches!(
        client
            .check_round(ROUND, Some(&receipt), Wait::NonBlocking)
            .await,
        Err(ClientError::Verification(
            VerificationError::ReceiptOmitted(_)
        ))
    ));

    let aborted = Mock::new(40);
    aborted.abort_round();
    let report = check_round(&aborted.build_client(1)).await.unwrap();
    assert_eq!(
        report.outcome.outcome().verdict.abort_reason(),
        Some(AbortReason::TooFewMembers)
    );
    assert_eq!((report.row_count, aborted.count_requests("/sum")), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn uncertified_bytes_are_no_verdict_and_an_unfinished_sample_has_no_report() {
    let mock = build_mock(DIMENSION);
    let (outcome, _, file) = mock.state.lock().results[&ROUND].clone();
    let (trust, certificate) = (
        &mock.fixture.trust,
        mock.fixture.certify(outcome).to_bytes(),
    );
    let outcome = verify_outcome(&trust.task, ROUND, &certificate).unwrap();
    let files = onesum_client::ResultFiles {
        outcome: certificate.into(),
        ..Default::default()
    };
    let mut rows = RowCheck::new(outcome, &SampleKey::generate());
    while let Some(range) = rows.next_range() {
        let unfinished = rows.clone().finish(trust, &files, None, 0);
        assert!(matches!(
            unfinished,
            Err(ClientError::MissingFile("sampled rows"))
        ));
        for (offset, bytes) in [
            (range.start, &file[range.start + 1..range.end]),
            (usize::MAX, &file[..]),
        ] {
            assert!(!rows.apply_bytes(offset, bytes).unwrap());
            assert_eq!(rows.next_range(), Some(range.clone()));
        }
        assert!(rows.apply_bytes(range.start, &file[range]).unwrap());
    }
    assert_eq!(
        rows.finish(trust, &files, None, 0)
            .unwrap()
            .checked_rows
            .len(),
        SAMPLED_ROW_COUNT
    );

    mock.inject_always("/sum", Fault::EditReply(|body| body[40] ^= 1));
    let error = crate::epochs::expect_request_error(check_round(&mock.build_client(1)).await);
    assert_eq!(error, RequestError::DigestMismatch);
}

#[tokio::test(start_paused = true)]
async fn a_key_file_gives_the_same_sample_in_another_process() {
    let (mock, directory) = (build_mock(DIMENSION), TempDir::new().unwrap());
    let path = directory.path().join("sample.key");
    let check_with_file = async || {
        let client =
            (mock.build_client(1)).with_sample_key(SampleKey::open_or_create(&path).unwrap());
        check_round(&client).await.unwrap().checked_rows
    };
    assert_eq!(check_with_file().await, check_with_file().await);
    std::fs::write(&path, []).unwrap();
    let error = SampleKey::open_or_create(&path).unwrap_err();
    assert!(error.to_string().contains("32 bytes"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_wrong_sum_that_exceeds_the_size_of_a_valid_one_has_a_fraud_proof() {
    let (mut oversized_count, directory) = (0, TempDir::new().unwrap());
    for bit_count in (40..64).step_by(2) {
        let mock = build_mock(5_000);
        forge_sum(&mock, |values| {
            (values.iter_mut()).for_each(|value| *value = rand::random::<i64>() >> (64 - bit_count))
        });
        let (outcome, members, result) = mock.state.lock().results[&ROUND].clone();
        let trust = &mock.fixture.trust;
        if result.len() <= onesum_protocol::compute_max_result_size_of_any_round(&trust.task) {
            continue;
        }
        oversized_count += 1;
        let files = onesum_client::ResultFiles {
            epochs: Some(trust.task.to_chain().to_bytes().into()),
            outcome: mock.fixture.certify(outcome).to_bytes().into(),
            sum: Some(result.into()),
            members: Some(members.to_bytes().into()),
            ..Default::default()
        };
        let (bundle, path) = (
            Bundle {
                commitments: None,
                round: ROUND,
                files,
            },
            directory.path().join("bundle"),
        );
        bundle.write(&path, &trust.task).unwrap();
        let client = mock.build_client(1);
        for result in [
            client.fetch_result(ROUND, None, Wait::NonBlocking).await,
            Bundle::read(&path, &trust.task).and_then(|bundle| bundle.audit(trust, None)),
        ] {
            let error = result.unwrap_err();
            let proof = error
                .fraud_proof()
                .unwrap_or_else(|| panic!("{bit_count}: {error}"));
            proof.verify(trust).unwrap();
        }
    }
    assert!(oversized_count > 1);
}
