//! Only a certificate that no released set holds an attempt refunds its budget.

use std::fs;
use std::sync::Arc;

use onesum_client::{
    ClientError, DeviceFile, DeviceStore, PrivacyBudget, SubmitOptions, SubmitReport,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    AbortReason, Digest, Document, MemberList, MemberSet, Outcome, RoundNumber, Verdict,
};
use onesum_tensors::{Model, Schema, Tensor};
use tempfile::TempDir;

use crate::mock::{Fault, Mock};
use crate::privacy::{build_fixture, build_schema};

struct Phone {
    schema: Schema,
    mock: Arc<Mock>,
    file: DeviceFile,
    _directory: TempDir,
}

impl Phone {
    fn new(noise_multiplier: f64) -> Self {
        let (schema, directory) = (build_schema(noise_multiplier), TempDir::new().unwrap());
        let mock = Mock::with_fixture(build_fixture(&schema, 4_000));
        let path = directory.path().join("device.json");
        Self {
            file: DeviceFile::create(path, &mock.fixture.derive_device(0)).unwrap(),
            schema,
            mock,
            _directory: directory,
        }
    }

    async fn submit_value(&self, value: f64) -> Result<SubmitReport, ClientError> {
        let (tensors, key) = (
            [Tensor::new("w", [8], vec![value; 8])],
            self.file.device().signing_key(),
        );
        let update = self.schema.encode(&tensors, 1, key, Model::None).unwrap();
        let (client, device) = (self.mock.build_client(1), Arc::new(self.file.clone()));
        (client.submit_with_report(device, update, &SubmitOptions::default())).await
    }

    /// The aggregator may add the upload to the round, and still report `round_full`.
    async fn submit_without_receipt(&self, is_member: bool) {
        let fault = match is_member {
            true => Fault::MisreportAs(ErrorCode::RoundFull),
            false => Fault::Reject(ErrorCode::RoundFull, None),
        };
        self.mock.inject_once("PUT", fault);
        let error = self.submit_value(0.1).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::RoundFull));
    }

    /// Ends round 1 with one more member, and with the verdict that `edit` gives it.
    fn finish_round(&self, edit: impl Fn(&mut Outcome, &mut MemberList)) {
        let round = self.mock.fixture.derive_round(RoundNumber::FIRST);
        let entry = self.mock.fixture.sign_cheap_entry(&round, 1);
        (self.mock.state.lock().members).insert((round.number(), entry.device_id()), entry);
        self.mock.abort_round();
        let mut state = self.mock.state.lock();
        let (outcome, members, _) = state.results.get_mut(&round.number()).unwrap();
        edit(outcome, members);
    }

    /// Fetches the open round twice, and returns the spent budget as a number of rounds.
    async fn count_charged_rounds(&self) -> u32 {
        for _ in 0..2 {
            let device = Arc::new(DeviceFile::open(self.file.path()).unwrap());
            let client = self.mock.build_client(1).with_device(device);
            client.fetch_open_round().await.unwrap();
        }
        let round_cost = self.schema.compute_guarantee(1, 0.05).unwrap().zcdp;
        (self.file.compute_spent_privacy().unwrap().zcdp / round_cost).round() as u32
    }
}

fn set_abort(outcome: &mut Outcome, reason: AbortReason, released: Option<MemberSet>) {
    outcome.verdict = Verdict::Aborted { reason, released };
}

fn release_members(outcome: &mut Outcome, _: &mut MemberList) {
    set_abort(
        outcome,
        AbortReason::CommitmentMismatch,
        Some(outcome.members),
    );
}

#[tokio::test(start_paused = true)]
async fn a_budget_of_one_round_outlasts_any_number_of_aborts() {
    let phone = Phone::new(2.0);
    let max_zcdp = phone.schema.compute_guarantee(1, 0.05).unwrap().zcdp;
    (phone.file.set_privacy_budget(PrivacyBudget::new(max_zcdp))).unwrap();
    for round in 1..=5 {
        let report = phone.submit_value(round as f64 / 100.0).await.unwrap();
        assert_eq!(report.receipt.statement.round.0, round);
        assert_eq!(phone.count_charged_rounds().await, 1);
        phone.mock.abort_round();
    }
    assert_eq!(phone.count_charged_rounds().await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_outcome_that_later_ones_have_replaced_is_fetched() {
    let phone = Phone::new(2.0);
    for value in [0.1, 0.2, 0.3] {
        phone.submit_value(value).await.unwrap();
        phone.mock.close_round();
    }
    assert_eq!(phone.count_charged_rounds().await, 3);
    let mut previous_digest = Digest::default();
    for number in (1..=4).map(RoundNumber) {
        let (round, members) = (
            phone.mock.fixture.derive_round(number),
            MemberList::default(),
        );
        let outcome = (phone.mock.fixture).build_aborted_outcome(&round, previous_digest, &members);
        previous_digest = onesum_protocol::Hashable::digest(&outcome);
        (phone.mock.state.lock().results).insert(number, (outcome, members, Vec::new()));
    }
    phone.mock.close_round();
    assert_eq!(phone.count_charged_rounds().await, 0);
    assert_eq!(phone.mock.count_requests("/outcome"), 3);
}

#[tokio::test(start_paused = true)]
async fn a_refund_needs_a_certified_release_without_the_device() {
    type Edit = fn(&mut Outcome, &mut MemberList);
    let lose_storage: Edit = |outcome, _| set_abort(outcome, AbortReason::StorageLost, None);
    let release_other_set: Edit = |outcome, _| {
        let released = MemberSet {
            count: 4_000,
            root: Digest([1; 32]),
        };
        set_abort(outcome, AbortReason::StorageLost, Some(released));
    };
    let fork: Edit = |outcome, _| outcome.descriptor.selection_seed[0] ^= 1;
    let serve_other_list: Edit = |outcome, members| {
        release_members(outcome, members);
        *members = MemberList::default();
    };
    let certify_other_list: Edit = |outcome, members| {
        release_members(outcome, members);
        *members = MemberList::default();
        outcome.list_digest = Digest::hash_bytes(&members.to_bytes());
    };
    for (name, is_member, edit, expected) in [
        ("lose_storage", true, lose_storage, 0),
        ("release_members", false, release_members, 0),
        ("release_members", true, release_members, 1),
        ("release_other_set", false, release_other_set, 1),
        ("serve_other_list", true, serve_other_list, 1),
        ("certify_other_list", true, certify_other_list, 1),
    ] {
        let phone = Phone::new(2.0);
        phone.submit_without_receipt(is_member).await;
        assert_eq!(phone.count_charged_rounds().await, 1, "{name}");
        phone.finish_round(edit);
        assert_eq!(phone.count_charged_rounds().await, expected, "{name}");
        assert!(phone.submit_value(0.1).await.unwrap().is_repeated, "{name}");
    }

    let phone = Phone::new(2.0);
    phone.submit_without_receipt(false).await;
    phone.finish_round(fork);
    let mut history = phone.file.load_history().unwrap();
    history.apply_outcome(&phone.mock.state.lock().results[&RoundNumber::FIRST].0);
    assert!(
        PrivacyBudget::new(1.0)
            .compute_spent(&history)
            .unwrap()
            .zcdp
            > 0.0
    );
}

#[tokio::test(start_paused = true)]
async fn a_version_1_abort_refunds_only_for_too_few_members() {
    let phone = Phone::new(2.0);
    phone.submit_without_receipt(true).await;
    let mut outcome = phone.mock.abort_round();
    outcome.version = onesum_protocol::Version::V1;
    for (reason, is_refunded) in [
        (AbortReason::TooFewMembers, true),
        (AbortReason::CommitmentMismatch, false),
        (AbortReason::StorageLost, false),
    ] {
        let mut history = phone.file.load_history().unwrap();
        set_abort(&mut outcome, reason, None);
        history.apply_outcome(&outcome);
        let spent = PrivacyBudget::new(1.0).compute_spent(&history).unwrap();
        assert_eq!(spent.zcdp == 0.0, is_refunded, "{reason}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_refunds_nothing() {
    let mut phone = Phone::new(2.0);
    phone.mock.abort_round();
    phone.submit_value(0.1).await.unwrap();
    phone.mock = phone.mock.recover(1, 1);
    phone.mock.abort_round();
    assert_eq!(phone.count_charged_rounds().await, 1);
    assert_eq!(phone.mock.count_requests("/2/outcome"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_member_list_is_requested_until_it_arrives_or_has_expired() {
    for (fault, expected) in [
        (Fault::Answer(404, Vec::new()), 0),
        (Fault::Reject(ErrorCode::ResultExpired, None), 1),
    ] {
        let phone = Phone::new(2.0);
        phone.submit_without_receipt(false).await;
        phone.finish_round(release_members);
        phone.mock.inject_once("/members", fault);
        assert_eq!(phone.count_charged_rounds().await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn no_member_list_is_requested_after_a_receipt_or_without_noise() {
    let (member, exact) = (Phone::new(2.0), Phone::new(0.0));
    member.submit_value(0.1).await.unwrap();
    exact.submit_without_receipt(false).await;
    for phone in [member, exact] {
        phone.finish_round(release_members);
        phone.submit_value(0.2).await.unwrap();
        assert_eq!(phone.mock.count_requests("/members"), 0);
    }
}

/// Version 6 has no `status`, and `size_refusal` only after a refusal for size.
#[tokio::test(start_paused = true)]
async fn the_attempts_of_a_version_6_file_are_refunded() {
    for size_refusal in [None, Some("awaiting_outcome"), Some("void")] {
        let phone = Phone::new(2.0);
        phone.submit_value(0.1).await.unwrap();
        let mut contents: serde_json::Value =
            serde_json::from_slice(&fs::read(phone.file.path()).unwrap()).unwrap();
        contents["version"] = 6.into();
        let attempt = contents["history"][0].as_object_mut().unwrap();
        attempt.remove("status").unwrap();
        attempt.extend(size_refusal.map(|state| ("size_refusal".into(), state.into())));
        fs::write(phone.file.path(), contents.to_string()).unwrap();
        let expected = u32::from(size_refusal != Some("void"));
        assert_eq!(phone.count_charged_rounds().await, expected);
        phone.mock.abort_round();
        assert_eq!(phone.count_charged_rounds().await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_at_its_budget_waits_for_the_outcome_of_a_closed_round() {
    let phone = Phone::new(2.0);
    let max_zcdp = phone.schema.compute_guarantee(1, 0.05).unwrap().zcdp;
    (phone.file.set_privacy_budget(PrivacyBudget::new(max_zcdp))).unwrap();
    phone.submit_value(0.1).await.unwrap();
    phone.mock.abort_round();
    let results = std::mem::take(&mut phone.mock.state.lock().results);
    let (report, ()) = tokio::join!(phone.submit_value(0.2), async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        phone.mock.state.lock().results = results;
    });
    assert_eq!(report.unwrap().receipt.statement.round.0, 2);
}

#[tokio::test(start_paused = true)]
async fn the_last_round_of_a_retired_task_is_refunded() {
    for is_check_in in [true, false] {
        let phone = Phone::new(2.0);
        phone.submit_value(0.1).await.unwrap();
        phone.mock.abort_round();
        for pattern in ["/check-in", "/current"] {
            (phone.mock).inject_always(pattern, Fault::Reject(ErrorCode::TaskRetired, None));
        }
        let (client, device) = (phone.mock.build_client(1), Arc::new(phone.file.clone()));
        let result = match is_check_in {
            true => (client.check_in(device, &Default::default()).await).map(drop),
            false => phone.submit_value(0.2).await.map(drop),
        };
        assert_eq!(result.unwrap_err().code(), Some(ErrorCode::TaskRetired));
        assert_eq!(phone.file.compute_spent_privacy().unwrap().zcdp, 0.0);
    }
}
