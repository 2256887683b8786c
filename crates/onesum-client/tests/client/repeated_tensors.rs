//! Tensors join one round, whatever their weight or encoding. With noise, no server can tell that they repeat.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{
    ClientError, DeviceFile, DeviceStore, ModelDigest, PrivacyBudget, SubmitOptions, SubmitReport,
    Update, Wait, prepare_upload,
};
use onesum_protocol::{AbortReason, Credential, RoundNumber, Verdict};
use onesum_tensors::{EncodedUpdate, Model, Schema, Tensor};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::mock::{Fault, Mock};
use crate::privacy::build_fixture;

const DIMENSION: usize = 8;

struct Phone {
    schema: Schema,
    mock: Arc<Mock>,
    file: DeviceFile,
    directory: TempDir,
}

fn build_schema(noise_multiplier: f64, clip_norm: f64) -> Schema {
    let text = format!(
        r#"{{"version": 2, "value_bits": 16, "max_weight": 100, "clip": 1, "clip_norm": {clip_norm},
            "noise_multiplier": {noise_multiplier}, "min_member_count": 4000, "metrics": {{"loss": 20}},
            "tensors": [{{"name": "w", "dtype": "float64", "shape": [{DIMENSION}]}}]}}"#
    );
    Schema::from_json(&text).unwrap()
}

impl Phone {
    fn new(noise_multiplier: f64) -> Self {
        let (schema, directory) = (build_schema(noise_multiplier, 1.0), TempDir::new().unwrap());
        let mock = Mock::with_fixture(build_fixture(&schema, 4_000));
        let path = directory.path().join("device.json");
        Self {
            file: DeviceFile::create(path, &mock.fixture.derive_device(0)).unwrap(),
            schema,
            mock,
            directory,
        }
    }

    fn encode_for_model(&self, value: f64, weight: u32, model: Model<'_>) -> EncodedUpdate {
        let tensors = [Tensor::new("w", [DIMENSION], vec![value; DIMENSION])];
        let metrics = BTreeMap::from([("loss".into(), 2.0)]);
        let key = self.file.device().signing_key();
        (self.schema)
            .encode_with_metrics(&tensors, &metrics, weight, key, model)
            .unwrap()
    }

    fn encode_update(&self, value: f64, weight: u32) -> EncodedUpdate {
        self.encode_for_model(value, weight, Model::None)
    }

    async fn submit_update(
        &self,
        round: Option<u64>,
        update: impl Update + Send + 'static,
    ) -> Result<SubmitReport, ClientError> {
        let options = SubmitOptions {
            round: round.map(RoundNumber),
            ..SubmitOptions::default()
        };
        let (client, device) = (self.mock.build_client(1), Arc::new(self.file.clone()));
        client.submit_with_report(device, update, &options).await
    }

    /// Returns each request's method, path and header count.
    fn describe_requests(&self) -> Vec<String> {
        let requests = self.mock.list_requests("").into_iter();
        (requests.map(|request| format!("{} {:?}", request.line, request.headers.keys().len())))
            .collect()
    }

    /// Replaces the device file with a copy, as a restore from a backup does.
    fn replace_file_with_copy(&mut self) {
        let copy = self.directory.path().join("copy.json");
        fs::copy(self.file.path(), &copy).unwrap();
        fs::rename(copy, self.file.path()).unwrap();
        self.file = DeviceFile::open(self.file.path()).unwrap();
    }

    fn begin_training(&mut self) {
        self.file = (self.file).with_training_token(self.file.begin_training().unwrap());
    }
}

#[track_caller]
fn assert_reused(result: Result<SubmitReport, ClientError>) {
    let is_reused = matches!(result, Err(ClientError::UpdateReused { .. }));
    assert!(is_reused, "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn equal_tensors_join_no_second_round_with_another_weight_and_no_second_task() {
    let mut phone = Phone::new(0.0);
    (phone
        .submit_update(None, phone.encode_update(0.1, 50))
        .await)
        .unwrap();
    phone.mock.close_round();
    assert_reused(
        phone
            .submit_update(None, phone.encode_update(0.1, 51))
            .await,
    );
    (phone.submit_update(None, phone.encode_update(0.1, 0)).await).unwrap();

    phone.schema = build_schema(0.0, 1.5);
    phone.mock = Mock::with_fixture(build_fixture(&phone.schema, 4_000));
    assert_reused(
        phone
            .submit_update(None, phone.encode_update(0.1, 50))
            .await,
    );
    (phone
        .submit_update(None, phone.encode_update(0.2, 50))
        .await)
        .unwrap();
}

/// The first build of release 0.4.0 wrote the file, after it had submitted the tensors 0.1 with weight 50.
#[tokio::test(start_paused = true)]
async fn a_version_4_file_keeps_its_history() {
    let mut phone = Phone::new(0.0);
    let path = phone.file.path().to_owned();
    fs::write(&path, include_bytes!("device-version-4.json")).unwrap();
    let public_key = DeviceFile::read_public_key(&path).unwrap();
    let credential = Credential::issue(&phone.mock.fixture.enrolment_key, public_key);
    phone.file = DeviceFile::install_credential(&path, credential).unwrap();
    phone.begin_training();
    let update = phone.encode_update(0.1, 50);
    assert_reused(phone.submit_update(None, update.values.to_vec()).await);
    assert_reused(phone.submit_update(None, update).await);
    (phone
        .submit_update(None, phone.encode_update(0.2, 50))
        .await)
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_stale_update_stays_refused_with_another_weight() {
    let mut phone = Phone::new(0.0);
    (phone
        .submit_update(None, phone.encode_update(0.1, 50))
        .await)
        .unwrap();
    phone.mock.close_round();
    phone.replace_file_with_copy();
    for weight in [50, 51] {
        let result = phone
            .submit_update(None, phone.encode_update(0.2, weight))
            .await;
        assert!(
            matches!(result, Err(ClientError::StaleUpdate)),
            "{result:?}"
        );
        phone.begin_training();
    }
}

#[tokio::test(start_paused = true)]
async fn the_stored_values_of_an_encoded_update_are_that_update() {
    for noise_multiplier in [0.0, 2.0] {
        let phone = Phone::new(noise_multiplier);
        let update = phone.encode_update(0.1, 50);
        let values = update.values.to_vec();
        let report = phone.submit_update(None, update).await.unwrap();
        let rerun = phone.submit_update(None, values.clone()).await.unwrap();
        assert_eq!(rerun.receipt, report.receipt);
        phone.mock.close_round();
        assert_reused(phone.submit_update(None, values).await);
    }
}

/// A server that chooses the model can make the tensors repeat only for certain training data.
#[tokio::test(start_paused = true)]
async fn with_noise_repeated_tensors_make_the_requests_of_new_ones() {
    for round in [Some(2), None] {
        let mut transcripts = Vec::new();
        for (value, weight) in [(0.2, 50), (0.1, 50), (0.1, 51)] {
            let phone = Phone::new(2.0);
            let submit_update =
                |round| phone.submit_update(round, phone.encode_update(value, weight));
            (phone
                .submit_update(Some(1), phone.encode_update(0.1, 50))
                .await)
                .unwrap();
            phone.mock.close_round();
            let report = submit_update(round).await.unwrap();
            assert_eq!(report.receipt.statement.round, RoundNumber(2));
            assert_eq!(report.is_repeated, value == 0.1);
            phone.mock.set_remaining_time(Duration::from_millis(500));
            assert_eq!(submit_update(round).await.unwrap(), report);
            phone.mock.close_round();
            assert_eq!(submit_update(Some(2)).await.unwrap(), report);
            transcripts.push(phone.describe_requests());
        }
        assert_eq!(transcripts[1], transcripts[0]);
        assert_eq!(transcripts[2], transcripts[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn with_noise_a_second_task_gets_zero_in_place_of_repeated_tensors() {
    let mut phone = Phone::new(2.0);
    for (clip_norm, expected) in [(1.0, false), (1.5, true)] {
        phone.schema = build_schema(2.0, clip_norm);
        phone.mock = Mock::with_fixture(build_fixture(&phone.schema, 4_000));
        let report = phone
            .submit_update(Some(1), phone.encode_update(0.1, 50))
            .await;
        assert_eq!(report.unwrap().is_repeated, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn with_noise_a_second_result_for_a_closed_round_makes_the_requests_of_a_rerun() {
    let mut transcripts = Vec::new();
    for value in [0.1, 0.2] {
        let phone = Phone::new(2.0);
        (phone
            .submit_update(Some(1), phone.encode_update(0.1, 50))
            .await)
            .unwrap();
        phone.mock.close_round();
        let result = phone
            .submit_update(Some(1), phone.encode_update(value, 50))
            .await;
        let is_conflict = matches!(result, Err(ClientError::ConflictingUpdate(_)));
        assert_eq!((result.is_ok(), is_conflict), (value == 0.1, value == 0.2));
        transcripts.push(phone.describe_requests());
    }
    assert_eq!(transcripts[1], transcripts[0]);
}

#[tokio::test(start_paused = true)]
async fn with_noise_one_encoding_recovers_its_receipt_without_a_round() {
    let phone = Phone::new(2.0);
    let update = phone.encode_update(0.1, 50);
    let report = phone.submit_update(None, update.clone()).await.unwrap();
    phone.mock.close_round();
    match phone.submit_update(None, update).await {
        Err(ClientError::UpdateReused { receipt, .. }) => {
            assert_eq!(receipt.as_deref(), Some(&report.receipt));
        }
        result => panic!("expected UpdateReused, got {result:?}"),
    }
}

#[test]
fn with_noise_neither_another_model_nor_an_earlier_refusal_reveals_a_repetition() {
    let mut phone = Phone::new(2.0);
    let prepare_update = |phone: &Phone, round, value, model: u8| {
        let update = phone.encode_for_model(value, 50, Model::Digest(ModelDigest([model; 32])));
        let round = phone.mock.fixture.derive_round(RoundNumber(round));
        prepare_upload(&phone.file, &round, &update).map(|upload| upload.is_repeated)
    };
    prepare_update(&phone, 1, 0.1, 1).unwrap();
    assert!(prepare_update(&phone, 1, 0.1, 2).unwrap());

    phone.replace_file_with_copy();
    for value in [0.1, 0.2] {
        let result = prepare_update(&phone, 2, value, 1);
        assert!(
            matches!(result, Err(ClientError::StaleUpdate)),
            "{result:?}"
        );
    }
    phone.begin_training();
    phone.file.renew_privacy_budget().unwrap();
    for _ in 0..2 {
        assert!(prepare_update(&phone, 2, 0.2, 1).unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_has_no_budget_until_it_is_renewed() {
    for is_budget_in_copy in [true, false] {
        let mut phone = Phone::new(2.0);
        let budget = PrivacyBudget::new(100.0);
        (phone
            .submit_update(None, phone.encode_update(0.1, 50))
            .await)
            .unwrap();
        if is_budget_in_copy {
            phone.file.set_privacy_budget(budget).unwrap();
        }
        for value in [0.2, 0.3] {
            phone.mock.close_round();
            phone.replace_file_with_copy();
            assert_eq!(
                phone.file.compute_spent_privacy().unwrap().zcdp,
                f64::INFINITY
            );
            // An app may set its budget at every start.
            phone.file.set_privacy_budget(budget).unwrap();
            phone.begin_training();
            let update = phone.encode_update(value, 50);
            let error = phone.submit_update(None, update.clone()).await.unwrap_err();
            assert!(error.to_string().contains("renew"), "{error}");
            phone.file.renew_privacy_budget().unwrap();
            phone.submit_update(None, update).await.unwrap();
            assert!(phone.file.compute_spent_privacy().unwrap().zcdp.is_finite());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_slower_of_two_overlapping_submissions_reports_the_receipt_and_not_the_budget() {
    for is_one_encoding in [true, false] {
        let phone = Phone::new(2.0);
        let max_zcdp = phone.schema.compute_guarantee(1, 0.05).unwrap().zcdp;
        (phone.file.set_privacy_budget(PrivacyBudget::new(max_zcdp))).unwrap();
        let update = phone.encode_update(0.1, 50);
        let slow_update = match is_one_encoding {
            true => update.clone(),
            false => phone.encode_update(0.1, 50),
        };
        phone.mock.inject_once("/current", Fault::Hang);
        let (slow_result, report) = tokio::join!(phone.submit_update(None, slow_update), async {
            sleep(Duration::from_secs(1)).await;
            let report = phone.submit_update(None, update).await.unwrap();
            phone.mock.close_round();
            report
        });
        match is_one_encoding {
            true => assert_reused(slow_result),
            false => assert_eq!(slow_result.unwrap(), report),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_before_the_budget_sends_no_update_with_noise() {
    let mut phone = Phone::new(2.0);
    (phone
        .submit_update(None, phone.encode_update(0.1, 50))
        .await)
        .unwrap();
    phone.mock.close_round();
    phone.replace_file_with_copy();
    phone.begin_training();
    let update = phone.encode_update(0.2, 50);
    let error = phone.submit_update(None, update.clone()).await.unwrap_err();
    assert!(error.to_string().contains("renew"), "{error}");
    phone.file.renew_privacy_budget().unwrap();
    phone.submit_update(None, update).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_rerun_from_stored_values_learns_that_zero_was_sent() {
    let phone = Phone::new(2.0);
    (phone
        .submit_update(None, phone.encode_update(0.1, 50))
        .await)
        .unwrap();
    phone.mock.close_round();
    let update = phone.encode_update(0.1, 50);
    let values = update.values.to_vec();
    phone.submit_update(None, update).await.unwrap();
    assert!(
        phone
            .submit_update(Some(2), values)
            .await
            .unwrap()
            .is_repeated
    );
}

#[tokio::test(start_paused = true)]
async fn with_noise_an_unsaved_attempt_does_not_put_an_update_into_a_round_without_time() {
    let phone = Phone::new(2.0);
    let round = phone.mock.fixture.derive_round(RoundNumber::FIRST);
    prepare_upload(&phone.file, &round, &phone.encode_update(0.1, 50)).unwrap();
    phone.mock.set_remaining_time(Duration::from_millis(500));
    let report = phone
        .submit_update(None, phone.encode_update(0.2, 50))
        .await;
    assert_eq!(report.unwrap().receipt.statement.round, RoundNumber(2));
}

#[tokio::test(start_paused = true)]
async fn an_overlapping_submission_of_other_tensors_keeps_its_own_error() {
    let phone = Phone::new(2.0);
    phone.mock.inject_once("/current", Fault::Hang);
    let submit_value = |value| phone.submit_update(None, phone.encode_update(value, 50));
    let (slow_result, ()) = tokio::join!(submit_value(0.1), async {
        sleep(Duration::from_secs(1)).await;
        submit_value(0.2).await.unwrap();
        phone.mock.abort_round();
        (phone.mock.state.lock().models).insert(RoundNumber(2), ModelDigest([1; 32]));
    });
    let is_wrong_model = matches!(slow_result, Err(ClientError::WrongModel { .. }));
    assert!(is_wrong_model, "{slow_result:?}");
}

#[tokio::test(start_paused = true)]
async fn tensors_that_a_proxy_refused_join_a_round_after_an_abort() {
    for (noise_multiplier, named_round) in
        [(0.0, None), (0.0, Some(3)), (2.0, None), (2.0, Some(3))]
    {
        let phone = Phone::new(noise_multiplier);
        let update = phone.encode_update(0.1, 1);
        phone
            .mock
            .inject_once("PUT", Fault::Answer(413, Vec::new()));
        phone.submit_update(None, update.clone()).await.unwrap_err();
        phone.mock.abort_round();
        phone.mock.abort_round();
        let report = phone.submit_update(named_round, update).await.unwrap();
        assert_eq!(
            (report.receipt.statement.round.0, report.is_repeated),
            (3, false)
        );
    }
}

const MODEL: ModelDigest = ModelDigest([1; 32]);

impl Phone {
    /// Aborts the open round, which is `round`, and gives the device its certificate.
    async fn abort_and_fetch_outcome(&self, round: RoundNumber) {
        self.mock.abort_round();
        let client = (self.mock.build_client(1)).with_device(Arc::new(self.file.clone()));
        client.fetch_outcome(round, Wait::UntilFinal).await.unwrap();
    }

    /// Returns a phone whose update has a receipt in round 1. Rounds 1 to 4 have [`MODEL`].
    async fn with_saved_update() -> Self {
        let phone = Self::new(0.0);
        (phone.mock.state.lock().models).extend((1..=4).map(|round| (RoundNumber(round), MODEL)));
        phone.repeat_update(Some(1), MODEL).await.unwrap();
        phone
    }

    /// Returns the round of the receipt, or else the round that the update belongs to.
    async fn repeat_update(&self, round: Option<u64>, model: ModelDigest) -> Result<u64, u64> {
        let update = self.encode_for_model(0.1, 1, Model::Digest(model));
        match self.submit_update(round, update).await {
            Ok(report) => Ok(report.receipt.statement.round.0),
            Err(ClientError::UpdateReused { round, .. }) => Err(round.0),
            Err(error) => panic!("expected UpdateReused, got {error:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn tensors_of_an_aborted_round_join_one_more_named_round() {
    let phone = Phone::with_saved_update().await;
    phone.mock.abort_round();
    phone.mock.abort_round();
    assert_eq!(phone.repeat_update(Some(3), MODEL).await, Ok(3));
    for (round, expected) in [(Some(1), 1), (Some(3), 3), (None, 3)] {
        assert_eq!(phone.repeat_update(round, MODEL).await, Ok(expected));
    }
    phone.mock.close_round();
    assert_eq!(phone.repeat_update(Some(4), MODEL).await, Err(3));
}

#[tokio::test(start_paused = true)]
async fn tensors_of_an_aborted_round_join_a_named_round_of_another_model_and_no_unnamed_one() {
    let (phone, other_model) = (Phone::with_saved_update().await, ModelDigest([2; 32]));
    phone.mock.abort_round();
    (phone.mock.state.lock().models).insert(RoundNumber(2), other_model);
    assert_eq!(phone.repeat_update(None, other_model).await, Err(1));
    assert_eq!(phone.repeat_update(Some(2), other_model).await, Ok(2));
    phone.abort_and_fetch_outcome(RoundNumber(2)).await;
    assert_eq!(phone.repeat_update(None, MODEL).await, Err(2));
}

#[tokio::test(start_paused = true)]
async fn an_aborted_attempt_still_links_tensors_to_their_values() {
    for are_values_first in [true, false] {
        let phone = Phone::with_saved_update().await;
        let encode_update = |weight| phone.encode_for_model(0.1, weight, Model::Digest(MODEL));
        phone.abort_and_fetch_outcome(RoundNumber::FIRST).await;
        let prepare_update = |round, has_values| {
            let round = (phone.mock.fixture.derive_round(RoundNumber(round))).with_model(MODEL);
            match has_values {
                true => prepare_upload(&phone.file, &round, &encode_update(1).values.to_vec()[..]),
                false => prepare_upload(&phone.file, &round, &encode_update(2)),
            }
            .map(drop)
        };
        prepare_update(2, are_values_first).unwrap();
        let result = prepare_update(3, !are_values_first);
        assert!(
            matches!(
                result,
                Err(ClientError::UpdateReused {
                    round: RoundNumber(2),
                    ..
                })
            ),
            "{result:?}"
        );
    }
}

#[test]
fn a_training_result_without_a_receipt_needs_the_outcome_of_its_round() {
    let phone = Phone::new(0.0);
    let (fixture, round) = (&phone.mock.fixture, RoundNumber::FIRST);
    let update = phone.encode_for_model(0.1, 1, Model::Digest(MODEL));
    prepare_upload(
        &phone.file,
        &fixture.derive_round(round).with_model(MODEL),
        &update,
    )
    .unwrap();
    let (history, later) = (phone.file.load_history().unwrap(), RoundNumber(3));
    let missing = history.list_missing_evidence(&fixture.trust.task, later, later, Duration::MAX);
    assert_eq!(missing, [onesum_client::Evidence::Outcome { round }]);
}

#[tokio::test(start_paused = true)]
async fn tensors_without_a_model_stay_in_an_aborted_round() {
    let phone = Phone::new(0.0);
    let submit_update = |round| phone.submit_update(Some(round), phone.encode_update(0.1, 1));
    submit_update(1).await.unwrap();
    phone.abort_and_fetch_outcome(RoundNumber::FIRST).await;
    let result = submit_update(2).await;
    assert!(
        matches!(result, Err(ClientError::UpdateReused { .. })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn tensors_stay_in_a_round_that_has_no_outcome() {
    let phone = Phone::with_saved_update().await;
    phone.mock.close_round();
    assert_eq!(phone.repeat_update(Some(2), MODEL).await, Err(1));
}

/// Returns what [`Phone::repeat_update`] gives in round 2, if round 1 was aborted after the release of its sum.
async fn repeat_update_after_release() -> Result<u64, u64> {
    let phone = Phone::with_saved_update().await;
    phone.mock.abort_round();
    {
        let mut state = phone.mock.state.lock();
        let (outcome, ..) = state.results.get_mut(&RoundNumber::FIRST).unwrap();
        outcome.verdict = Verdict::Aborted {
            reason: AbortReason::StorageLost,
            released: Some(outcome.members),
        };
    }
    phone.repeat_update(Some(2), MODEL).await
}

#[tokio::test(start_paused = true)]
async fn tensors_stay_in_an_aborted_round_that_has_released_its_sum() {
    assert_eq!(repeat_update_after_release().await, Err(1));
}

/// Known issue: Without noise, a device with deterministic training cannot repeat a change that a sum may hold. If the model stays the same, as after a recovery, an abort that follows the release of a sum, or a sum that moves no weight, a fleet of such devices can stay under the floor indefinitely.
/// Remedy: Make training random, for example by sampling the batches anew in each round.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the device stays out")]
async fn deterministic_training_joins_the_round_after_a_lost_sum() {
    let result = repeat_update_after_release().await;
    assert!(result == Ok(2), "known issue: the device stays out");
}

#[tokio::test(start_paused = true)]
async fn a_proxy_s_refusal_without_an_outcome_holds_only_its_own_update() {
    let phone = Phone::new(0.0);
    let submit_value = |value| phone.submit_update(None, phone.encode_update(value, 1));
    phone
        .mock
        .inject_once("PUT", Fault::Answer(413, Vec::new()));
    submit_value(0.1).await.unwrap_err();
    phone.mock.close_round();
    assert!(matches!(
        submit_value(0.1).await,
        Err(ClientError::UpdateReused { .. })
    ));
    submit_value(0.2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_rerun_for_the_round_of_a_void_attempt_learns_whether_it_was_saved() {
    for (noise_multiplier, is_saved) in [(0.0, true), (0.0, false), (2.0, true), (2.0, false)] {
        let phone = Phone::new(noise_multiplier);
        let submit_update = || phone.submit_update(Some(1), phone.encode_update(0.1, 1));
        (phone.mock).inject_once("PUT", Fault::Answer(413, Vec::new()));
        submit_update().await.unwrap_err();
        if is_saved {
            submit_update().await.unwrap();
        }
        phone.mock.abort_round();
        for _ in 0..2 {
            match submit_update().await {
                Ok(report) if is_saved => assert_eq!(report.receipt.statement.round.0, 1),
                Err(ClientError::RoundPassed { .. }) if !is_saved => {}
                result => panic!("is_saved is {is_saved}, but the rerun gave {result:?}"),
            }
        }
    }
}
