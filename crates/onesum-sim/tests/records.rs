//! The checks and measures that are computed from a phone's record. Each check must be able to fail.

use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{AbortReason, Digest, Hashable, MemberList, Outcome, RoundNumber, Verdict};
use onesum_sim::discrepancy::{Discrepancy, check_phone, check_refusal, compare_sums};
use onesum_sim::history::{
    AttemptResult, Event, Exchange, HistoryWriter, PhoneRecord, Reply, Request, Timestamp,
    UploadProgress, read_history,
};
use onesum_sim::report::Traffic;
use onesum_sim::{Behavior, Scenario};

const OTHER_DIGEST: Digest = Digest([6; 32]);

/// A round with one member, whose upload of 100 bytes broke at 60 and resumed at 40.
struct Case {
    record: PhoneRecord,
    outcome: Outcome,
    members: MemberList,
}

impl Case {
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let submission = fixture.prepare(&round, 0, &[1]);
        let (entry, mut members) = (submission.entry, MemberList::default());
        members.push(entry).unwrap();
        let (outcome, result) =
            fixture.publish_sum(&round, Digest::default(), &members, &[submission]);
        let record = PhoneRecord {
            round: round.number(),
            phone_index: 0,
            device_id: entry.device_id(),
            behavior: Behavior::BreaksConnection,
            model_digest: round.model_digest(),
            is_in_slowest_decile: true,
            lag_us: 50,
            due: Timestamp(1_000),
            own_time_us: 900,
            entry_digest: Some(entry.digest()),
            prepare_cpu_us: None,
            attempt_result: AttemptResult::Receipted(Timestamp(1_100)),
            download: None,
            exchanges: vec![
                build_exchange(build_upload(0, 60, None), None),
                build_exchange(Request::Receipt, Some(Reply::Problem(ErrorCode::NoReceipt))),
                build_exchange(
                    build_upload(40, 60, Some(Timestamp(900))),
                    Some(Reply::Receipt(entry.digest())),
                ),
                build_exchange(Request::Outcome, Some(Reply::Outcome(outcome.digest()))),
                build_exchange(
                    Request::Sum,
                    Some(Reply::Document(Digest::hash_bytes(&result), 7)),
                ),
            ],
        };
        Self {
            record,
            outcome,
            members,
        }
    }

    fn check(&self) -> Result<(), Discrepancy> {
        let entry = self.members.find_entry(self.record.device_id);
        check_phone(&self.record, &self.outcome, entry.map(Hashable::digest))
    }
}

fn build_upload(offset: u64, sent_bytes: u64, last_byte: Option<Timestamp>) -> Request {
    Request::Upload(UploadProgress {
        offset,
        sent_bytes,
        last_byte,
    })
}

fn build_exchange(request: Request, reply: Option<Reply>) -> Exchange {
    Exchange {
        node: 0,
        start: Timestamp(0),
        end: Timestamp(1_100),
        request,
        reply,
        is_reply_lost: false,
    }
}

#[test]
fn a_resumed_upload_passes() {
    assert_eq!(Case::new().check(), Ok(()));
}

#[test]
fn each_wrong_reply_is_a_discrepancy() {
    let id = Case::new().record.device_id;
    let upload = build_upload(0, 0, None);
    for (request, reply, expected) in [
        (
            Request::Receipt,
            Reply::Receipt(OTHER_DIGEST),
            Discrepancy::OmittedReceipt(id),
        ),
        (
            Request::Receipt,
            Reply::Problem(ErrorCode::RoundClosed),
            Discrepancy::RefusedMember(id),
        ),
        (
            upload,
            Reply::Problem(ErrorCode::WrongDigest),
            Discrepancy::RejectedUpload(id, ErrorCode::WrongDigest),
        ),
        (
            upload,
            Reply::Problem(ErrorCode::InvalidUpload),
            Discrepancy::RefusedHonestDevice(id),
        ),
        (
            upload,
            Reply::Problem(ErrorCode::WrongModel),
            Discrepancy::RejectedUpload(id, ErrorCode::WrongModel),
        ),
        (upload, Reply::Invalid(200), Discrepancy::InvalidReply(id)),
        (
            Request::Outcome,
            Reply::Outcome(OTHER_DIGEST),
            Discrepancy::DifferentResult(id, Request::Outcome),
        ),
        (
            Request::Sum,
            Reply::Document(OTHER_DIGEST, 7),
            Discrepancy::DifferentResult(id, Request::Sum),
        ),
    ] {
        let mut case = Case::new();
        case.record
            .exchanges
            .push(build_exchange(request, Some(reply)));
        assert_eq!(case.check(), Err(expected));
    }
}

#[test]
fn a_racing_phone_gets_one_verdict_and_no_receipt_for_its_faulty_upload() {
    let id = Case::new().record.device_id;
    let build_case = |reply| {
        let mut case = Case::new();
        case.record.behavior = Behavior::RacesInvalidUpload;
        (case.record.exchanges).retain(|exchange| matches!(exchange.request, Request::Upload(_)));
        (case.record.exchanges).push(build_exchange(build_upload(0, 0, None), Some(reply)));
        case
    };
    assert_eq!(
        build_case(Reply::Problem(ErrorCode::ConflictingUpdate)).check(),
        Ok(())
    );
    assert_eq!(
        build_case(Reply::Problem(ErrorCode::InvalidUpload)).check(),
        Err(Discrepancy::RefusedMember(id))
    );

    let mut case = build_case(Reply::Receipt(OTHER_DIGEST));
    case.outcome.verdict = Verdict::Aborted {
        reason: AbortReason::StorageLost,
        released: None,
    };
    assert_eq!(case.check(), Err(Discrepancy::ForeignReceipt(id)));
}

#[test]
fn the_refusals_name_exactly_the_phones_with_an_invalid_upload() {
    let mut record = Case::new().record;
    let id = record.device_id;
    assert_eq!(
        check_refusal(&record, true),
        Err(Discrepancy::RefusedHonestDevice(id))
    );
    record.behavior = Behavior::FlippedBit;
    record.exchanges[2].reply = Some(Reply::Problem(ErrorCode::InvalidUpload));
    assert_eq!(check_refusal(&record, true), Ok(()));
    assert_eq!(
        check_refusal(&record, false),
        Err(Discrepancy::UnrecordedRefusal(id))
    );
}

#[test]
fn a_lost_receipt_still_binds_the_service() {
    let mut case = Case::new();
    case.record.exchanges[2].is_reply_lost = true;
    case.record.attempt_result = AttemptResult::DroppedOut;
    case.members = MemberList::default();
    assert_eq!(
        case.check(),
        Err(Discrepancy::OmittedReceipt(case.record.device_id))
    );
}

#[test]
fn a_member_must_have_sent_its_own_entry_and_last_byte() {
    let mut case = Case::new();
    case.record.exchanges.truncate(2);
    assert_eq!(
        case.check(),
        Err(Discrepancy::IncompleteMember(case.record.device_id))
    );
    case.record.entry_digest = None;
    assert_eq!(
        case.check(),
        Err(Discrepancy::ForeignEntry(case.record.device_id))
    );
}

#[test]
fn a_sum_that_is_off_by_one_is_a_discrepancy() {
    assert_eq!(compare_sums(&[1, 2], &[1, 2]), Ok(()));
    assert_eq!(
        compare_sums(&[1, 3], &[1, 2]),
        Err(Discrepancy::WrongSum {
            index: 1,
            published: 3,
            expected: 2
        })
    );
}

#[test]
fn traffic_counts_resent_bytes_latency_and_lateness() {
    let mut traffic = Traffic::default();
    for deadline in [1_000, 960, 900] {
        traffic.add_phone(&Case::new().record, true, Timestamp(deadline));
    }
    assert_eq!(
        (
            traffic.sent_bytes,
            traffic.resent_bytes,
            traffic.resumed_count
        ),
        (360, 60, 3)
    );
    assert_eq!(
        traffic.last_byte_to_receipt.compute_quantile_ms(1.0),
        Some(0.2)
    );
    assert_eq!(traffic.on_time_slowest_decile.phone_count, 2);
}

#[test]
fn a_phone_that_the_generator_made_late_counts_as_on_time_and_one_in_1000_limits_the_run() {
    let (receipted, mut traffic) = (Case::new().record, Traffic::default());
    let refused = PhoneRecord {
        attempt_result: AttemptResult::Refused,
        ..receipted.clone()
    };
    // The phone is due at 1,000 with its lag of 50.
    for (record, deadline) in [
        (&receipted, 960),
        (&refused, 1_000),
        (&refused, 949),
        (&refused, 950),
    ] {
        assert!(!traffic.is_limited_by_generator());
        traffic.add_phone(record, false, Timestamp(deadline));
    }
    let on_time = traffic.on_time;
    assert_eq!(
        (
            on_time.phone_count,
            on_time.receipted_count,
            traffic.late_from_lag_count
        ),
        (3, 1, 1)
    );
    while traffic.is_limited_by_generator() {
        traffic.add_phone(&receipted, true, Timestamp(2_000));
    }
    assert_eq!(traffic.count_phones(), 1_001);
}

#[test]
fn the_wait_before_admission_is_in_the_excess_wait_and_not_in_the_receipt_latency() {
    let mut record = Case::new().record;
    let mut admitted = record.exchanges.swap_remove(2);
    admitted.start = Timestamp(150);
    let refused = Exchange {
        start: Timestamp(30),
        end: Timestamp(50),
        ..build_exchange(
            build_upload(0, 100, Some(Timestamp(40))),
            Some(Reply::Problem(ErrorCode::Overloaded)),
        )
    };
    let first_request = Exchange {
        start: Timestamp(20),
        ..build_exchange(Request::CurrentRound, None)
    };
    record.exchanges = vec![first_request, refused, admitted];
    let mut traffic = Traffic::default();
    traffic.add_phone(&record, true, Timestamp(2_000));
    record.is_in_slowest_decile = false;
    traffic.add_phone(&record, true, Timestamp(2_000));
    for (distribution, expected) in [
        (traffic.last_byte_to_receipt, (2, Some(0.2))),
        (traffic.admission_wait, (2, Some(0.12))),
        (traffic.excess_wait, (2, Some(0.18))),
        (traffic.excess_wait_slowest_decile, (1, Some(0.18))),
    ] {
        let max_ms = distribution.compute_quantile_ms(1.0);
        assert_eq!((distribution.count_samples(), max_ms), expected);
    }
}

#[test]
fn a_history_file_reads_back() {
    let (mut bytes, event) = (Vec::new(), Event::Phone(Case::new().record));
    let (trust, scenario) = (
        Fixture::new(1).trust,
        Scenario::from_toml("phone_count = 1").unwrap(),
    );
    let mut writer = HistoryWriter::new(&mut bytes, &trust, scenario.clone()).unwrap();
    writer.append_events(std::slice::from_ref(&event)).unwrap();
    let (header, events) = read_history(&bytes[..]).unwrap();
    assert_eq!(
        (header.trust.task.digest(), header.scenario),
        (trust.task.digest(), scenario)
    );
    assert!(events.map(Result::unwrap).eq([event]));

    let error = read_history(&br#"{"version":1}"#[..]).err().unwrap();
    assert!(error.to_string().contains("format version 1"));
}
