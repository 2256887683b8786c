//! The choice of a round, and the rule that an update belongs to one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_client::{ClientError, DeviceStore, MemoryDevice, SubmitOptions};
use onesum_protocol::api::{CurrentRound, ErrorCode};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Device, Digest, Receipt, RoundNumber, SigningKey, SubmissionError};
use tokio::time::{Instant, sleep, timeout};

use crate::mock::{Fault, Mock, NODE_COUNT};

const UPDATE: [i32; 3] = [1, -2, 3];
const OTHER_UPDATE: [i32; 3] = [1, -2, 4];

struct Scenario {
    mock: Arc<Mock>,
    device: Arc<MemoryDevice>,
    options: SubmitOptions,
}

impl Scenario {
    fn new() -> Self {
        Self::with_fixture(Fixture::new(3))
    }

    fn with_fixture(fixture: Fixture) -> Self {
        let mock = Mock::with_fixture(fixture);
        Self {
            device: mock.build_device(),
            mock,
            options: SubmitOptions::default(),
        }
    }

    async fn submit(&self, update: impl Into<Vec<i32>>) -> Result<Receipt, ClientError> {
        self.mock
            .build_client(NODE_COUNT)
            .submit(self.device.clone(), update.into(), &self.options)
            .await
    }

    async fn submit_for_round(&self, update: [i32; 3]) -> u64 {
        self.submit(update).await.unwrap().statement.round.0
    }

    /// Cancels a submission while its upload is under `fault`.
    async fn crash_during_upload(&self, fault: Fault) {
        self.mock.inject_once("PUT", fault);
        timeout(Duration::from_secs(1), self.submit(UPDATE))
            .await
            .unwrap_err();
    }

    fn count_attempts(&self) -> usize {
        self.device.load_history().unwrap().attempts().len()
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_that_was_reported_as_failed_never_joins_another_round() {
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_times("/updates/", 2, Fault::MisreportAs(ErrorCode::RoundClosed));
    assert_eq!(
        scenario.submit(UPDATE).await.unwrap_err().code(),
        Some(ErrorCode::RoundClosed)
    );
    scenario.mock.close_round();
    scenario
        .mock
        .inject_always("GET /updates/", Fault::Reject(ErrorCode::RoundClosed, None));

    let error = scenario.submit(UPDATE).await.unwrap_err();
    assert!(matches!(
        error,
        ClientError::UpdateReused {
            round: RoundNumber(1),
            receipt: None
        }
    ));
    assert_eq!(scenario.mock.count_requests("PUT"), 1);
    assert_eq!(scenario.submit_for_round(OTHER_UPDATE).await, 2);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_misses_its_deadline_is_not_carried_over() {
    let scenario = Scenario::new();
    scenario.mock.set_remaining_time(Duration::from_secs(3));
    scenario
        .mock
        .inject_times("PUT", 3, Fault::Reject(ErrorCode::Overloaded, Some(5)));
    assert_eq!(
        scenario.submit(UPDATE).await.unwrap_err().code(),
        Some(ErrorCode::RoundClosed)
    );
    assert_eq!(scenario.mock.count_requests("/rounds/2/"), 0);
}

#[tokio::test(start_paused = true)]
async fn an_update_never_joins_another_task() {
    let first = Scenario::new();
    first.submit(UPDATE).await.unwrap();
    let second = Scenario::with_fixture(Fixture::with_parameters(|task| {
        (task.dimension, task.value_bits) = (3, 16)
    }));
    let second = Scenario {
        device: first.device,
        ..second
    };
    assert!(matches!(
        second.submit(UPDATE).await,
        Err(ClientError::UpdateReused { .. })
    ));
    assert_eq!(second.mock.count_requests(""), 0);
}

#[tokio::test(start_paused = true)]
async fn the_all_zero_update_may_join_every_round() {
    let scenario = Scenario::new();
    for round in 1..4 {
        assert_eq!(scenario.submit_for_round([0; 3]).await, round);
        assert_eq!(scenario.submit_for_round([0; 3]).await, round);
        scenario.mock.close_round();
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_update_in_one_round_is_not_saved_and_stays_usable() {
    let scenario = Scenario::new();
    let receipt = scenario.submit(UPDATE).await.unwrap();
    assert!(
        matches!(scenario.submit(OTHER_UPDATE).await, Err(ClientError::ConflictingUpdate(other)) if *other == receipt)
    );
    scenario.mock.close_round();
    assert_eq!(scenario.submit_for_round(OTHER_UPDATE).await, 2);
}

#[tokio::test(start_paused = true)]
async fn the_first_update_s_receipt_does_not_pass_for_the_second() {
    let scenario = Scenario::new();
    scenario.submit(UPDATE).await.unwrap();
    scenario.mock.inject_times(
        "GET /updates/",
        2,
        Fault::Reject(ErrorCode::NoReceipt, None),
    );
    for _ in 0..2 {
        assert!(matches!(
            scenario.submit(OTHER_UPDATE).await,
            Err(ClientError::ConflictingUpdate(_))
        ));
    }
    scenario.mock.close_round();
    assert!(matches!(
        scenario.submit(OTHER_UPDATE).await,
        Err(ClientError::UpdateReused { receipt: None, .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn a_rerun_in_the_same_round_ends_with_a_receipt() {
    for (fault, expected_upload_count) in [(Fault::WithholdReply, 1), (Fault::Hang, 2)] {
        let scenario = Scenario::new();
        scenario.crash_during_upload(fault).await;
        scenario.mock.set_remaining_time(Duration::from_millis(10));
        assert_eq!(scenario.submit_for_round(UPDATE).await, 1);
        assert_eq!(
            (
                scenario.mock.count_requests("PUT"),
                scenario.mock.count_members()
            ),
            (expected_upload_count, 1)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_submissions_of_one_update_get_one_receipt() {
    let scenario = Scenario::new();
    scenario.mock.inject_always(
        "PUT",
        Fault::ThrottleUpload {
            buffer_chunk_count: 100,
            bytes_per_second: scenario.mock.fixture.trust.task.compute_upload_size(4) as u32,
        },
    );
    let (first, second) = tokio::join!(scenario.submit(UPDATE), scenario.submit(UPDATE));
    assert_eq!(first.unwrap(), second.unwrap());
    assert_eq!(scenario.count_attempts(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_rerun_after_the_deadline_recovers_the_receipt() {
    let mut scenario = Scenario::new();
    scenario.crash_during_upload(Fault::WithholdReply).await;
    scenario.mock.close_round();
    let Err(ClientError::UpdateReused {
        receipt: Some(receipt),
        ..
    }) = scenario.submit(UPDATE).await
    else {
        panic!("expected the recovered receipt");
    };
    scenario.options.round = Some(RoundNumber(1));
    assert_eq!(scenario.submit(UPDATE).await.unwrap(), *receipt);
    assert_eq!(scenario.mock.count_requests("PUT"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_round_with_too_little_time_is_skipped_before_preparing() {
    let scenario = Scenario::new();
    scenario.mock.set_remaining_time(Duration::from_millis(900));
    assert_eq!(scenario.submit_for_round(UPDATE).await, 2);
    assert_eq!(scenario.count_attempts(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_requested_round_is_awaited_or_refused() {
    let mut scenario = Scenario::new();
    scenario.options.round = Some(RoundNumber(3));
    assert_eq!(scenario.submit_for_round(UPDATE).await, 3);
    scenario.options.round = Some(RoundNumber(2));
    assert!(matches!(
        scenario.submit(OTHER_UPDATE).await,
        Err(ClientError::RoundPassed { .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn an_early_close_is_noticed_within_seconds() {
    let mut scenario = Scenario::new();
    scenario.options.round = Some(RoundNumber(2));
    let close_round = async {
        sleep(Duration::from_secs(61)).await;
        scenario.mock.close_round();
        Instant::now()
    };
    let (round, closed_at) = tokio::join!(scenario.submit_for_round(UPDATE), close_round);
    assert_eq!(round, 2);
    let delay = closed_at.elapsed();
    assert!(delay < Duration::from_secs(5), "{delay:?}");
    assert!(scenario.mock.count_requests("/current") <= 33);
}

#[tokio::test(start_paused = true)]
async fn a_fleet_that_waits_for_selection_polls_rarely_and_not_at_once() {
    const DEVICE_COUNT: usize = 50;
    let mock = Mock::with_fixture(Fixture::with_parameters(|task| {
        (task.dimension, task.selection_ppm) = (3, 13_334)
    }));
    mock.set_remaining_time(Duration::from_secs(170));
    let (client, started_at) = (mock.build_client(NODE_COUNT), Instant::now());
    let options = SubmitOptions {
        wait_for_selection: true,
        ..SubmitOptions::default()
    };
    let fleet = (0..DEVICE_COUNT).map(|_| client.submit(mock.build_device(), UPDATE, &options));
    timeout(Duration::from_secs(200), join_all(fleet))
        .await
        .unwrap_err();

    let requests = mock.list_requests("/current");
    assert_eq!(requests.len(), 4 * DEVICE_COUNT);
    let mut counts_by_second = [0; 200];
    for request in &requests[3 * DEVICE_COUNT..] {
        counts_by_second[(request.sent_at - started_at).as_secs() as usize] += 1;
    }
    let peak_count = counts_by_second.into_iter().max().unwrap();
    assert!(peak_count < DEVICE_COUNT / 2, "{peak_count}");
}

#[tokio::test(start_paused = true)]
async fn pacing_spreads_starts_over_the_round() {
    let mut quarter_counts = [0; 4];
    for _ in 0..100 {
        let mut scenario = Scenario::new();
        scenario.options.pace = true;
        let started_at = Instant::now();
        assert_eq!(scenario.submit_for_round(UPDATE).await, 1);
        quarter_counts[started_at.elapsed().as_secs() as usize / 150] += 1;
    }
    assert!(!quarter_counts.contains(&0), "{quarter_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn an_unselected_device_fails_or_waits() {
    let mut scenario = Scenario::with_fixture(Fixture::with_parameters(|task| {
        (task.dimension, task.selection_ppm) = (3, 50_000)
    }));
    let is_selected = |&round: &u64| {
        scenario
            .mock
            .fixture
            .derive_round(RoundNumber(round))
            .is_selected(scenario.device.device().id())
    };
    let first_selected = (1..).find(is_selected).unwrap();
    assert!(matches!(
        scenario.submit(UPDATE).await,
        Err(ClientError::Submission(SubmissionError::NotSelected(_)))
    ));
    scenario.options.wait_for_selection = true;
    assert_eq!(scenario.submit_for_round(UPDATE).await, first_selected);
}

#[tokio::test(start_paused = true)]
async fn invalid_input_sends_and_records_nothing() {
    let scenario = Scenario::with_fixture(Fixture::with_parameters(|task| {
        (task.dimension, task.value_bits) = (3, 8)
    }));
    for update in [&[1, 2][..], &[0, 128, 0]] {
        assert!(matches!(
            scenario.submit(update).await,
            Err(ClientError::Update(_))
        ));
    }
    assert_eq!(scenario.count_attempts(), 0);
    let device = Arc::new(MemoryDevice::new(Device::enroll(&SigningKey::generate())));
    let scenario = Scenario { device, ..scenario };
    assert!(matches!(
        scenario.submit(UPDATE).await,
        Err(ClientError::ForeignCredential)
    ));
    // Only the chain can show whether a rotation has added the issuer, and only the catalogue a reshape.
    assert_eq!(
        ["", "epochs", "GET /catalogue/"].map(|path| scenario.mock.count_requests(path)),
        [7, 1, 6]
    );
}

#[tokio::test(start_paused = true)]
async fn an_unattested_enclave_gets_no_update() {
    let mut fixture = Scenario::new().mock.fixture.clone();
    // The replicas attest this binary, which the chain's roster lacks.
    fixture.trust.measurements = vec![Digest([7; 32])];
    let scenario = Scenario::with_fixture(fixture);
    let client = scenario.mock.build_client(NODE_COUNT);
    let error = client
        .submit(scenario.device.clone(), UPDATE, &scenario.options)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("measurement"), "{error}");
    assert_eq!(
        (
            scenario.count_attempts(),
            scenario.mock.count_requests("PUT")
        ),
        (0, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn an_unreachable_service_fails_early_and_leaves_the_update_unused() {
    let scenario = Scenario::new();
    scenario.mock.inject_always("", Fault::RefuseConnection);
    timeout(Duration::from_secs(16), scenario.submit(UPDATE))
        .await
        .unwrap()
        .unwrap_err();
    assert_eq!(scenario.count_attempts(), 0);
}

#[tokio::test(start_paused = true)]
async fn clipping_is_reported_on_the_first_attempt_and_on_a_repeated_one() {
    let fixture = Fixture::with_parameters(|parameters| {
        (parameters.dimension, parameters.norm_bound) = (2, Some(5_000));
    });
    for (update, expected) in [([300, 400], false), ([3_000, 4_001], true)] {
        let Scenario {
            mock,
            device,
            options,
        } = Scenario::with_fixture(fixture.clone());
        let client = mock.build_client(1);
        for _ in 0..2 {
            let report = client.submit_with_report(device.clone(), update, &options);
            assert_eq!(report.await.unwrap().is_clipped, expected);
        }
        assert_eq!(mock.count_requests("PUT"), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_estimate_covers_the_proof_of_a_full_size_update() {
    let mock = Mock::new(2_000_000);
    let uplink = SubmitOptions::default().uplink_bytes_per_second;
    // One second, and the upload at 5 MB/s to prepare it and at 1.25 MB/s to send it.
    let estimate_ms = 1_000 + mock.fixture.trust.task.compute_upload_size(4) as u64 / 1_000;
    for (remaining_ms, expected) in [(estimate_ms + 100, true), (estimate_ms - 100, false)] {
        mock.set_remaining_time(Duration::from_millis(remaining_ms));
        let open = mock.build_client(1).fetch_open_round().await.unwrap();
        assert_eq!(open.has_time_for_upload(uplink), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn an_untrusted_receipt_key_leaves_the_update_unused() {
    let mut fixture = Mock::new(1).fixture.clone();
    fixture.receipt_key = onesum_protocol::SigningKey::generate();
    let mock = Mock::with_fixture(fixture);
    let device = mock.build_device();
    let error = (crate::witness::submit_value(&mock, &device, 1).await).unwrap_err();
    assert_eq!(mock.count_members(), 0);
    assert!(device.load_history().unwrap().attempts().is_empty());
    assert!(
        error.to_string().contains("policy or trust file"),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn one_aggregator_with_a_trusted_receipt_key_suffices() {
    let mock = Mock::new(1);
    let mut current: CurrentRound = serde_json::from_slice(&mock.describe_open_round()).unwrap();
    current.receipt_key = SigningKey::generate().public_key();
    let reply = Fault::Answer(200, serde_json::to_vec(&current).unwrap());
    mock.inject_times("/current", NODE_COUNT - 1, reply);
    let (client, options) = (mock.build_client(NODE_COUNT), SubmitOptions::default());
    (client.submit(mock.build_device(), [1], &options).await).unwrap();
    let requests = mock.list_requests("/current").into_iter();
    let lines: BTreeSet<_> = requests.map(|request| request.line).collect();
    assert_eq!(lines.len(), NODE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn an_overlapping_submission_gets_the_receipt_although_the_next_round_has_another_model() {
    let (mock, options) = (Mock::new(1), SubmitOptions::default());
    let (client, device) = (mock.build_client(1), mock.build_device());
    mock.inject_once("/current", Fault::Hang);
    let submit_update = || client.submit(device.clone(), [1], &options);
    let (slow_result, ()) = tokio::join!(submit_update(), async {
        sleep(Duration::from_secs(1)).await;
        submit_update().await.unwrap();
        mock.abort_round();
        (mock.state.lock().models).insert(RoundNumber(2), crate::mock::PUBLISHED_MODEL);
    });
    assert!(
        matches!(
            slow_result,
            Err(ClientError::UpdateReused {
                receipt: Some(_),
                ..
            })
        ),
        "{slow_result:?}"
    );
}
