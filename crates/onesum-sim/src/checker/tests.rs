//! Histories of a service that holds every key, and so can certify any mistake.

use std::sync::LazyLock;

use onesum_enclave::message::Refusal;
use onesum_log::{Ballot, Command, Request as LogRequest};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    AbortReason, Certificate, Digest, Document, Hashable, Linked, MemberList, MemberSet,
    ModelDigest, Outcome, Release, Submission, TaskId, Verdict, Vote, prepare_submission,
};
use rayon::prelude::*;

use super::*;
use crate::history::{
    AttemptResult, DiskScan, DocumentKind, Exchange, PhoneRecord, Request, RunEnd, ServedDocument,
    Timestamp, UploadProgress,
};
use crate::population::Population;
use crate::{Behavior, derive_update};

const PHONE_COUNT: usize = 1_001;
const ROUND: RoundNumber = RoundNumber::FIRST;

struct Cohort {
    fixture: Fixture,
    scenario: Scenario,
    submissions: Vec<Submission>,
}

static COHORT: LazyLock<Cohort> = LazyLock::new(|| {
    let fixture = Fixture::new(1);
    let scenario = Scenario::from_toml(&format!("phone_count = {PHONE_COUNT}")).unwrap();
    let round = fixture.derive_round(ROUND);
    let population = Population::new(fixture.enrolment_key.clone(), scenario.seed);
    let submit = |index| {
        let update = derive_update(&scenario, round.task(), ROUND, index);
        prepare_submission(
            &round,
            &population.derive_device(index),
            &update,
            &mut rand::rng(),
        )
        .unwrap()
    };
    let submissions = (0..scenario.phone_count)
        .into_par_iter()
        .map(submit)
        .collect();
    Cohort {
        fixture,
        scenario,
        submissions,
    }
});

static FULL_RESULT: LazyLock<(Outcome, MemberList, Vec<u8>)> =
    LazyLock::new(|| publish_sum(&COHORT.submissions));

fn publish_sum(submissions: &[Submission]) -> (Outcome, MemberList, Vec<u8>) {
    let mut members = MemberList::default();
    for submission in submissions {
        members.push(submission.entry).unwrap();
    }
    let round = COHORT.fixture.derive_round(ROUND);
    let (outcome, result) =
        COHORT
            .fixture
            .publish_sum(&round, Digest::default(), &members, submissions);
    (outcome, members, result)
}

/// What happened in the round. The default is correct.
struct RoundScript {
    /// The first phones sent their update and got a receipt.
    receipted_count: usize,
    /// The first phones are in the certified list and sum.
    listed_count: usize,
    /// Whether the first member committed to another update than the expected one.
    has_other_update: bool,
    previous_digest: Digest,
}

const CORRECT: RoundScript = RoundScript {
    receipted_count: PHONE_COUNT,
    listed_count: PHONE_COUNT,
    has_other_update: false,
    previous_digest: Digest([0; 32]),
};

impl RoundScript {
    fn build_result(&self) -> (Outcome, MemberList, Vec<u8>) {
        let (mut outcome, members, result) = match self.listed_count {
            _ if self.has_other_update => {
                let round = COHORT.fixture.derive_round(ROUND);
                let update = [derive_update(&COHORT.scenario, round.task(), ROUND, 0)[0] ^ 1];
                let population = Population::new(COHORT.fixture.enrolment_key.clone(), 0);
                let (device, mut submissions) =
                    (population.derive_device(0), COHORT.submissions.clone());
                submissions[0] =
                    prepare_submission(&round, &device, &update, &mut rand::rng()).unwrap();
                publish_sum(&submissions)
            }
            PHONE_COUNT => FULL_RESULT.clone(),
            listed_count => publish_sum(&COHORT.submissions[..listed_count]),
        };
        outcome.previous_digest = self.previous_digest;
        (outcome, members, result)
    }

    fn build_history(&self) -> Vec<Event> {
        let (outcome, members, sum) = self.build_result();
        let mut events: Vec<_> = (0..self.receipted_count).map(build_phone).collect();
        events.extend([
            build_document(
                DocumentKind::Outcome,
                COHORT.fixture.certify(outcome).to_bytes(),
            ),
            build_document(DocumentKind::Members, members.to_bytes()),
            build_document(DocumentKind::Sum, sum),
            Event::End(RunEnd {
                shard: Shard::WHOLE,
                first_round: ROUND,
                last_round: ROUND,
            }),
        ]);
        events
    }
}

fn build_phone(index: usize) -> Event {
    let entry = COHORT.submissions[index].entry;
    let upload = Request::Upload(UploadProgress {
        last_byte: Some(Timestamp(10)),
        ..UploadProgress::default()
    });
    Event::Phone(PhoneRecord {
        round: ROUND,
        phone_index: index as u32,
        device_id: entry.device_id(),
        behavior: Behavior::Reliable,
        model_digest: ModelDigest::NONE,
        is_in_slowest_decile: false,
        lag_us: 0,
        due: Timestamp(10),
        own_time_us: 0,
        entry_digest: Some(entry.digest()),
        prepare_cpu_us: None,
        attempt_result: AttemptResult::Receipted(Timestamp(20)),
        download: None,
        exchanges: vec![build_exchange(10, upload, Reply::Receipt(entry.digest()))],
    })
}

fn build_exchange(start_us: u64, request: Request, reply: Reply) -> Exchange {
    Exchange {
        node: 0,
        start: Timestamp(start_us),
        end: Timestamp(start_us + 10),
        request,
        reply: Some(reply),
        is_reply_lost: false,
    }
}

fn build_document(kind: DocumentKind, bytes: Vec<u8>) -> Event {
    Event::Document(ServedDocument {
        round: ROUND,
        kind,
        node: 0,
        bytes,
    })
}

/// A lookup of the first phone, whose receipt arrived at time 20.
fn build_lookup(start_us: u64, code: ErrorCode) -> Event {
    Event::Observation(Observation {
        round: ROUND,
        device_id: COHORT.submissions[0].entry.device_id(),
        exchange: build_exchange(start_us, Request::Receipt, Reply::Problem(code)),
    })
}

fn check_events(events: impl IntoIterator<Item = Event>) -> CheckReport {
    let mut checker = Checker::new(COHORT.fixture.trust.task.clone(), &COHORT.scenario);
    events
        .into_iter()
        .for_each(|event| checker.add_event(event));
    checker.finish()
}

#[track_caller]
fn assert_violation(events: Vec<Event>, promise: Promise, expected_text: &str) {
    let violations = check_events(events).violations;
    let is_expected =
        |found: &Violation| found.promise == promise && found.detail.contains(expected_text);
    assert!(violations.iter().any(is_expected), "{violations:#?}");
}

fn extend_history(event: Event) -> Vec<Event> {
    [CORRECT.build_history(), vec![event]].concat()
}

fn edit_first_phone(edit: impl FnOnce(&mut PhoneRecord)) -> Vec<Event> {
    let mut events = CORRECT.build_history();
    let Event::Phone(record) = &mut events[0] else {
        unreachable!()
    };
    edit(record);
    events
}

fn build_replica_exchange(request: ReplicaRequest, reply: ReplicaReply) -> Event {
    Event::Replica(Box::new(ReplicaExchange {
        replica_index: 0,
        round: ROUND,
        end: Timestamp(0),
        request,
        reply,
    }))
}

fn build_vote_exchange(outcome: Outcome, is_granted: bool) -> Event {
    let request = LogRequest::CastVote {
        state_digest: Digest::default(),
        ballot: Ballot::default(),
        command: Command::Outcome {
            outcome: Box::new(outcome),
            seed_shares: Vec::new(),
        },
        lock: None,
    };
    let vote = Vote::sign(&outcome, 0, &COHORT.fixture.ballot_keys[0]);
    let reply = match is_granted {
        true => ReplicaReply::Log(Response(Ok(LogReply::Vote(vote)))),
        false => ReplicaReply::Refused(Refusal::UnjustifiedVerdict),
    };
    build_replica_exchange(ReplicaRequest::Log(request), reply)
}

#[test]
fn a_correct_history_passes_in_any_order() {
    // This lookup overlaps the upload, so either answer is right.
    let events = extend_history(build_lookup(15, ErrorCode::NoReceipt));
    let report = check_events(events.clone());
    assert_eq!(
        (report.violation_count, report.coverage.exact_sum_count),
        (0, 1)
    );
    assert_eq!(check_events(events.into_iter().rev()), report);
}

#[test]
fn a_certified_list_that_is_off_by_one_fails() {
    let one_short = RoundScript {
        listed_count: PHONE_COUNT - 1,
        ..CORRECT
    };
    assert_violation(one_short.build_history(), Promise::P1, "omits");
    let one_extra = RoundScript {
        receipted_count: PHONE_COUNT - 1,
        ..CORRECT
    };
    assert_violation(
        one_extra.build_history(),
        Promise::P5,
        "no phone has a record",
    );
}

#[test]
fn a_certified_sum_that_is_off_by_one_fails() {
    assert_violation(
        RoundScript {
            has_other_update: true,
            ..CORRECT
        }
        .build_history(),
        Promise::P8,
        "add up to",
    );
}

#[test]
fn a_certified_result_that_does_not_open_its_commitments_fails() {
    let (outcome, _, sum) = CORRECT.build_result();
    let (outcome, sum) = (COHORT.fixture).forge_result(&outcome, &sum, |values| values[0] += 1);
    let mut events = CORRECT.build_history();
    let certificate = COHORT.fixture.certify(outcome).to_bytes();
    events[PHONE_COUNT] = build_document(DocumentKind::Outcome, certificate);
    events[PHONE_COUNT + 2] = build_document(DocumentKind::Sum, sum);
    assert_violation(events, Promise::P5, "sum at URL 0 is invalid");
}

#[test]
fn the_key_of_another_set_fails() {
    let task_id = COHORT.fixture.trust.task.id();
    let reply = ReplicaReply::Key {
        replica_sum: onesum_protocol::ReleasedKey(Vec::new()),
        row_sums: vec![0; 32],
    };
    let event = build_replica_exchange(
        ReplicaRequest::ReleaseKey {
            task_id,
            round: ROUND,
        },
        reply,
    );
    assert_violation(
        extend_history(event),
        Promise::P3,
        "the key of a second set",
    );
}

#[test]
fn a_sum_under_the_floor_fails() {
    let script = RoundScript {
        receipted_count: 999,
        listed_count: 999,
        ..CORRECT
    };
    assert_violation(script.build_history(), Promise::P4, "999 members");
}

#[test]
fn a_broken_chain_fails() {
    let script = RoundScript {
        previous_digest: Digest([1; 32]),
        ..CORRECT
    };
    assert_violation(script.build_history(), Promise::P6, "does not follow");
}

#[test]
fn a_lookup_that_contradicts_a_receipt_fails() {
    let check_lookup = |code, promise, text| {
        assert_violation(extend_history(build_lookup(21, code)), promise, text)
    };
    check_lookup(ErrorCode::NoReceipt, Promise::P1, "before its commit");
    check_lookup(ErrorCode::RoundClosed, Promise::Api, "final refusal");
    check_lookup(ErrorCode::ResultExpired, Promise::Api, "expired");
    check_lookup(
        ErrorCode::InvalidUpload,
        Promise::P9,
        "sent no invalid upload",
    );
}

#[test]
fn the_same_outcome_with_other_votes_fails() {
    let (outcome, ..) = CORRECT.build_result();
    let link_digest = COHORT.fixture.trust.task.link_digest().unwrap();
    let votes = (1..4).map(|index| {
        Vote::sign(
            &Linked::new(link_digest, &outcome),
            index,
            &COHORT.fixture.voting_keys[usize::from(index)],
        )
    });
    let bytes = Certificate::assemble(outcome, link_digest, votes, 3)
        .unwrap()
        .to_bytes();
    assert_violation(
        extend_history(build_document(DocumentKind::Outcome, bytes)),
        Promise::P6,
        "differs",
    );
}

#[test]
fn a_second_outcome_for_another_set_fails() {
    let (outcome, ..) = RoundScript {
        listed_count: PHONE_COUNT - 1,
        ..CORRECT
    }
    .build_result();
    let events = extend_history(build_document(
        DocumentKind::Outcome,
        COHORT.fixture.certify(outcome).to_bytes(),
    ));
    assert_violation(
        events.clone(),
        Promise::P6,
        "replica 0 voted for two different outcomes",
    );
    assert_violation(events, Promise::P3, "2 member sets were certified");
}

#[test]
fn an_abort_fails() {
    let (fixture, members) = (&COHORT.fixture, MemberList::default());
    let outcome =
        fixture.build_aborted_outcome(&fixture.derive_round(ROUND), Digest::default(), &members);
    let mut events = CORRECT.build_history().split_off(PHONE_COUNT + 3);
    events.push(build_document(
        DocumentKind::Outcome,
        fixture.certify(outcome).to_bytes(),
    ));
    assert_violation(events, Promise::P2, "aborted");
}

#[test]
fn a_storage_lost_abort_needs_a_storage_loss_in_its_round() {
    let outcome = Outcome {
        verdict: Verdict::Aborted {
            reason: AbortReason::StorageLost,
            released: None,
        },
        ..CORRECT.build_result().0
    };
    let mut events = CORRECT.build_history();
    events[PHONE_COUNT] = build_document(
        DocumentKind::Outcome,
        COHORT.fixture.certify(outcome).to_bytes(),
    );
    let mut replace_sum_with_loss = |round| {
        events[PHONE_COUNT + 2] = Event::StorageLoss(StorageLoss::Members(round));
        events.clone()
    };
    assert_violation(
        replace_sum_with_loss(ROUND.next()),
        Promise::P2,
        "storage was lost",
    );
    assert_eq!(check_events(replace_sum_with_loss(ROUND)).violations, []);
}

#[test]
fn a_pending_outcome_after_a_final_one_fails() {
    let build_history = |pending_start_us| {
        let replies = [
            (30, Reply::Outcome(CORRECT.build_result().0.digest())),
            (pending_start_us, Reply::Problem(ErrorCode::OutcomePending)),
        ];
        let observations = replies.map(|(start_us, reply)| {
            Event::Observation(Observation {
                round: ROUND,
                device_id: COHORT.submissions[0].entry.device_id(),
                exchange: build_exchange(start_us, Request::Outcome, reply),
            })
        });
        [CORRECT.build_history(), observations.to_vec()].concat()
    };
    // The two requests overlap.
    assert_eq!(check_events(build_history(39)).violations, []);
    assert_violation(build_history(41), Promise::P6, "outcome_pending");
}

#[test]
fn a_reply_to_a_phone_of_another_round_is_checked_too() {
    let outcome = Reply::Outcome(CORRECT.build_result().0.digest());
    let build_history = |reply| {
        let exchanges = [
            (ROUND, build_exchange(30, Request::Outcome, outcome)),
            (
                ROUND.advance_by(2),
                build_exchange(41, Request::OtherOutcome(ROUND), reply),
            ),
        ];
        let observations = exchanges.map(|(round, exchange)| {
            Event::Observation(Observation {
                round,
                device_id: COHORT.submissions[0].entry.device_id(),
                exchange,
            })
        });
        [CORRECT.build_history(), observations.to_vec()].concat()
    };
    assert_eq!(check_events(build_history(outcome)).violations, []);
    for (reply, expected) in [
        (Reply::Outcome(Digest::default()), "2 different outcomes"),
        (Reply::Problem(ErrorCode::OutcomePending), "outcome_pending"),
    ] {
        assert_violation(build_history(reply), Promise::P6, expected);
    }
}

#[test]
fn a_plain_update_on_a_disk_fails() {
    let scan = DiskScan {
        byte_count: 1,
        exposing_paths: vec!["store-0/data/blob".into()],
    };
    assert_violation(
        extend_history(Event::DiskScan(scan)),
        Promise::P7,
        "store-0",
    );
}

#[test]
fn a_history_that_lacks_evidence_fails() {
    let expected = [
        (Promise::P1, "no certified outcome"),
        (Promise::P5, "list was never served"),
        (Promise::P5, "no correct sum"),
        (Promise::History, "no end record"),
    ];
    for (index, (promise, text)) in expected.into_iter().enumerate() {
        let mut events = CORRECT.build_history();
        events.remove(PHONE_COUNT + index);
        assert_violation(events, promise, text);
    }
}

#[test]
fn a_faulty_member_fails() {
    let events = edit_first_phone(|record| record.behavior = Behavior::OversizedNorm);
    assert_violation(events, Promise::P9, "receipted or listed");
}

#[test]
fn a_member_with_another_model_fails() {
    let events = edit_first_phone(|record| record.model_digest = ModelDigest([1; 32]));
    assert_violation(events, Promise::P10, "but the outcome certifies");
}

#[test]
fn an_abort_for_a_commitment_mismatch_fails() {
    let (mut outcome, ..) = CORRECT.build_result();
    outcome.verdict = Verdict::Aborted {
        reason: AbortReason::CommitmentMismatch,
        released: Some(outcome.members),
    };
    let mut events = CORRECT.build_history();
    events[PHONE_COUNT] = build_document(
        DocumentKind::Outcome,
        COHORT.fixture.certify(outcome).to_bytes(),
    );
    assert_violation(events, Promise::P9, "aborted");
}

#[test]
fn a_group_is_checked_by_the_part_of_the_checked_task() {
    let (outcome, ..) = CORRECT.build_result();
    let (own_id, other_id) = (outcome.descriptor.task_id(), TaskId(Digest::default()));
    let build_history = |[own_count, other_count]: [u32; 2]| {
        let build_part = |(task_id, count)| Command::Release {
            task_id,
            round: ROUND,
            release: Some(Release {
                descriptor: outcome.descriptor,
                members: MemberSet {
                    count,
                    ..outcome.members
                },
                model_digest: ModelDigest::NONE,
                row_sums_digest: Digest::default(),
            }),
        };
        let request = LogRequest::CastVote {
            state_digest: Digest::default(),
            ballot: Ballot::default(),
            command: Command::Group(
                [(other_id, other_count), (own_id, own_count)]
                    .map(build_part)
                    .into(),
            ),
            lock: None,
        };
        let vote = Vote::sign(&outcome, 0, &COHORT.fixture.ballot_keys[0]);
        let reply = ReplicaReply::Log(Response(Ok(LogReply::Vote(vote))));
        extend_history(build_replica_exchange(ReplicaRequest::Log(request), reply))
    };
    assert_violation(build_history([999, 1_001]), Promise::P4, "a release of 999");
    let floor_request_count = check_events(build_history([999, 1_001]))
        .coverage
        .floor_request_count;
    let report = check_events(build_history([1_001, 999]));
    assert_eq!(
        (
            floor_request_count,
            report.coverage.floor_request_count,
            report.violation_count
        ),
        (1, 0, 0)
    );
}

#[test]
fn a_vote_for_an_abort_that_hides_the_release_fails() {
    let (mut outcome, ..) = CORRECT.build_result();
    outcome.verdict = Verdict::Aborted {
        reason: AbortReason::StorageLost,
        released: None,
    };
    let [refused, granted] =
        [false, true].map(|is_granted| extend_history(build_vote_exchange(outcome, is_granted)));
    let report = check_events(refused);
    assert_eq!(
        (
            report.violation_count,
            report.coverage.hidden_release_request_count
        ),
        (0, 1)
    );
    assert_violation(granted, Promise::P3, "hides the release");
}
