//! A fleet's plans, from the replies that a healthy service gives at each time.

use std::collections::BTreeMap;
use std::time::Duration;

use onesum_client::{
    CheckIn, CheckInOptions, ClientError, MemoryDevice, RequestError, Schedule, Selection,
    prepare_upload,
};
use onesum_protocol::api::{CheckInReply, ErrorCode, UpcomingRound};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Digest, ModelDigest, RoundNumber, SELECT_ALL_PPM};

use crate::mock::{Fault, Mock};

const ROUND_DURATION: Duration = Duration::from_secs(180);
const UPLOAD_TIME: Duration = Duration::from_secs(20);

struct Service {
    fixture: Fixture,
    /// The trainer publishes a round's model 5 s into the round this many earlier.
    lead_round_count: u64,
}

fn get_opening(round: RoundNumber) -> Duration {
    ROUND_DURATION * (round.0 as u32 - 1)
}

fn find_open_round(time: Duration) -> RoundNumber {
    RoundNumber(1 + time.as_secs() / ROUND_DURATION.as_secs())
}

impl Service {
    fn new(selection_ppm: u32, lead_round_count: u64) -> Self {
        Self {
            fixture: Fixture::with_parameters(|parameters| {
                (parameters.dimension, parameters.selection_ppm) = (3, selection_ppm);
            }),
            lead_round_count,
        }
    }

    fn build_options(&self) -> CheckInOptions {
        let upload_size = self.fixture.trust.task.compute_upload_size(4) as u64;
        CheckInOptions {
            uplink_bytes_per_second: upload_size / UPLOAD_TIME.as_secs(),
            ..CheckInOptions::default()
        }
    }

    fn build_reply(&self, time: Duration) -> CheckInReply {
        let open_round = find_open_round(time);
        let get_delay_ms = |round| get_opening(round).saturating_sub(time).as_millis() as u64;
        let describe_round = |round: RoundNumber| UpcomingRound {
            round,
            selection_seed: Digest::hash_bytes(&round.0.to_le_bytes()),
            opens_in_ms: get_delay_ms(round),
            deadline_in_ms: get_delay_ms(round.next()),
            max_deadline_in_ms: get_delay_ms(round.next()),
            selection_ppm: SELECT_ALL_PPM,
        };
        let last_model_round = find_open_round(time.saturating_sub(Duration::from_secs(5)));
        CheckInReply {
            spec_version: 1,
            needs_confirmation: false,
            task_digest: self.fixture.trust.task.digest(),
            has_models: true,
            round_duration_ms: ROUND_DURATION.as_millis() as u64,
            elapsed_ms: (time - get_opening(open_round)).as_millis() as u64,
            pending_round: open_round,
            models: (open_round.0..=last_model_round.0 + self.lead_round_count)
                .map(|round| (RoundNumber(round), ModelDigest([round as u8; 32])))
                .collect(),
            rounds: (0..DESCRIPTOR_LOOKAHEAD)
                .map(|offset| describe_round(open_round.advance_by(offset)))
                .collect(),
        }
    }

    fn parse_reply(&self, reply: &CheckInReply) -> Result<Schedule, RequestError> {
        let body = serde_json::to_vec(reply).unwrap();
        Schedule::parse_reply(&self.fixture.trust.task, 200, &body)
    }

    fn get_schedule(&self, time: Duration) -> Schedule {
        self.parse_reply(&self.build_reply(time)).unwrap()
    }

    /// Checks in from `time` on until the device is selected. Returns that time and the request count.
    fn wait_for_selection(
        &self,
        device: &MemoryDevice,
        mut time: Duration,
    ) -> (Selection, Duration, u32) {
        let mut request_count = 0;
        loop {
            request_count += 1;
            let schedule = self.get_schedule(time);
            match (schedule.plan_participation(device, &self.build_options())).unwrap() {
                CheckIn::Selected(selection) => return (selection, time, request_count),
                CheckIn::ReturnAfter(delay) => time += delay,
            }
        }
    }
}

#[test]
fn each_device_trains_for_five_minutes_and_joins_its_first_round_with_room_for_a_retry() {
    let (service, device_count) = (Service::new(50_000, 2), 1_000);
    let task = &service.fixture.trust.task;
    let (mut total_request_count, mut total_round_count) = (0, 0);
    let mut upload_counts = BTreeMap::<u64, u32>::new();
    for index in 0..device_count {
        let device = service.fixture.derive_device(index);
        let is_selected = |round: &u64| {
            task.is_selected(&Digest::hash_bytes(&round.to_le_bytes()).0, device.id())
        };
        // Round 1 closes before five minutes have passed, and round 2 has no room for two uploads.
        let expected_round = RoundNumber((3..).find(is_selected).unwrap());
        let start = Duration::from_secs(30);
        let (selection, time, request_count) =
            service.wait_for_selection(&MemoryDevice::new(device), start);
        assert_eq!(selection.round, expected_round);
        assert_eq!(selection.announced_model.0[0], expected_round.0 as u8);
        assert!(selection.upload_in >= Duration::from_secs(300));
        assert!(selection.upload_in + 2 * UPLOAD_TIME < selection.deadline_in);
        let offset = time + selection.upload_in + Duration::from_millis(1);
        let offset = offset.checked_sub(get_opening(expected_round)).unwrap();
        *upload_counts.entry(offset.as_secs() / 34).or_default() += 1;
        total_request_count += u64::from(request_count);
        total_round_count += expected_round.0;
    }
    // Each quarter of the 136 s for starting an upload expects 250, with a deviation of 14.
    assert!(
        (0..4).all(|quarter| upload_counts[&quarter] > 150),
        "{upload_counts:?}"
    );
    assert!(total_request_count < total_round_count / 2);
}

#[test]
fn a_device_skips_a_round_that_has_its_attempt() {
    let service = Service::new(1_000_000, 3);
    let device = MemoryDevice::new(service.fixture.derive_device(0));
    let find_round = || {
        service
            .wait_for_selection(&device, ROUND_DURATION / 2)
            .0
            .round
    };
    assert_eq!(find_round(), RoundNumber(3));
    prepare_upload(
        &device,
        &service.fixture.derive_round(RoundNumber(3)),
        &[1, 2, 3],
    )
    .unwrap();
    assert_eq!(find_round(), RoundNumber(4));
}

#[test]
fn the_upload_time_moves_with_its_round() {
    let service = Service::new(1_000_000, 3);
    let device = MemoryDevice::new(service.fixture.derive_device(0));
    let (selection, time, _) = service.wait_for_selection(&device, ROUND_DURATION / 2);
    let get_delay = |time| service.get_schedule(time).compute_upload_delay(&selection);
    let pause = Duration::from_secs(40);
    assert_eq!(get_delay(time - pause), selection.upload_in + pause);
    assert_eq!(get_delay(time + pause), selection.upload_in - pause);
    assert_eq!(get_delay(time + selection.deadline_in), Duration::ZERO);
}

#[test]
fn needs_that_no_round_can_meet_are_errors() {
    let service = Service::new(1_000_000, 2);
    let device = MemoryDevice::new(service.fixture.derive_device(0));
    let plan = |training_time, uplink_bytes_per_second| {
        let options = CheckInOptions {
            training_time,
            uplink_bytes_per_second,
        };
        (service.get_schedule(Duration::ZERO)).plan_participation(&device, &options)
    };
    let result = plan(Duration::MAX, u64::MAX);
    assert!(matches!(result, Err(ClientError::TrainingTooLong { .. })));
    let result = plan(Duration::ZERO, 0);
    assert!(matches!(result, Err(ClientError::UplinkTooSlow { .. })));

    // One upload takes two thirds of a round, so it starts at once.
    let uplink = service.build_options().uplink_bytes_per_second / 6;
    let Ok(CheckIn::Selected(selection)) = plan(Duration::ZERO, uplink) else {
        panic!("round 1 has time for one upload");
    };
    assert!(selection.upload_in <= ROUND_DURATION / 10);
}

#[test]
fn extreme_values_in_a_reply_cause_no_panic_and_no_endless_wait() {
    let service = Service::new(1_000_000, 0);
    let device = MemoryDevice::new(service.fixture.derive_device(0));
    let options = CheckInOptions {
        training_time: Duration::ZERO,
        uplink_bytes_per_second: u64::MAX,
    };
    for bits in 0..128 {
        let select_value = |bit: u32| u64::MAX * (bits >> bit & 1);
        let mut reply = service.build_reply(Duration::ZERO);
        reply.round_duration_ms = select_value(0);
        reply.rounds.truncate(1);
        reply.rounds[0].round = RoundNumber(select_value(1));
        reply.rounds[0].opens_in_ms = select_value(2);
        reply.rounds[0].deadline_in_ms = select_value(3);
        (reply.rounds[0].max_deadline_in_ms, reply.elapsed_ms) = (select_value(5), select_value(6));
        reply.models = [(RoundNumber(select_value(4)), ModelDigest::NONE)].into();
        let schedule = service.parse_reply(&reply).unwrap();
        schedule.find_round_without_model();
        if let CheckIn::ReturnAfter(delay) = schedule.plan_participation(&device, &options).unwrap()
        {
            assert!((Duration::from_millis(500)..=Duration::from_secs(6 * 3_600)).contains(&delay));
        }
        reply.rounds.clear();
        assert!(service.parse_reply(&reply).is_err());
        reply.task_digest = Digest::default();
        assert!(
            service
                .parse_reply(&reply)
                .unwrap_err()
                .suggests_new_epoch()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_age_of_a_reply_is_subtracted_and_a_stale_check_in_goes_to_an_aggregator() {
    let service = Service::new(1_000_000, 2);
    let mock = Mock::with_fixture(Service::new(1_000_000, 2).fixture);
    let encode_reply = |time| serde_json::to_vec(&service.build_reply(time)).unwrap();
    mock.inject_always(
        "node0 /check-in",
        Fault::Answer(200, encode_reply(ROUND_DURATION)),
    );
    let options = CheckInOptions {
        training_time: Duration::ZERO,
        ..CheckInOptions::default()
    };
    for (age, expected) in [(2, (1, 178)), (3, (2, 180))] {
        let cached = Fault::AnswerFromCache(Some(encode_reply(Duration::ZERO)), age);
        mock.inject_once("node9 /check-in", cached);
        let check_in = mock
            .build_cached_client()
            .check_in(mock.build_device(), &options)
            .await;
        let Ok(CheckIn::Selected(selection)) = check_in else {
            panic!("expected a selection, got {check_in:?}");
        };
        assert_eq!(
            (selection.round.0, selection.deadline_in.as_secs()),
            expected
        );
    }
    assert_eq!(mock.count_requests("node9"), 2);

    mock.inject_once("/current", Fault::AnswerFromCache(None, 100));
    let open = mock.build_client(1).fetch_open_round().await.unwrap();
    assert_eq!(open.duration - open.remaining, Duration::from_secs(100));
}

#[test]
fn uploads_to_a_lengthened_round_start_within_one_usual_length() {
    let service = Service::new(1_000_000, 2);
    let mut reply = service.build_reply(Duration::ZERO);
    reply.rounds[0].deadline_in_ms *= 8;
    let (schedule, options) = (
        service.parse_reply(&reply).unwrap(),
        service.build_options(),
    );
    let device = MemoryDevice::new(service.fixture.derive_device(0));
    for _ in 0..100 {
        let Ok(CheckIn::Selected(selection)) = schedule.plan_participation(&device, &options)
        else {
            panic!("round 1 selects the device");
        };
        assert_eq!(selection.round, RoundNumber::FIRST);
        assert!(selection.upload_in <= options.training_time + ROUND_DURATION);
    }
}

#[test]
fn a_threshold_only_removes_devices_from_the_cohort() {
    let service = Service::new(500_000, 2);
    let options = CheckInOptions {
        training_time: Duration::ZERO,
        ..service.build_options()
    };
    let list_selected = |selection_ppm| {
        let mut reply = service.build_reply(Duration::ZERO);
        reply.rounds.truncate(1);
        reply.rounds[0].selection_ppm = selection_ppm;
        let schedule = service.parse_reply(&reply).unwrap();
        Vec::from_iter((0..400).filter(|&index| {
            let device = MemoryDevice::new(service.fixture.derive_device(index));
            matches!(
                schedule.plan_participation(&device, &options),
                Ok(CheckIn::Selected(_))
            )
        }))
    };
    let (cohort, lowered) = (list_selected(500_000), list_selected(100_000));
    assert!((160..240).contains(&cohort.len()) && (16..64).contains(&lowered.len()));
    assert!(lowered.iter().all(|index| cohort.contains(index)));
    assert_eq!(list_selected(u32::MAX), cohort);
}

#[tokio::test(start_paused = true)]
async fn a_refused_reservation_leads_to_the_next_round() {
    let service = Service::new(1_000_000, 2);
    let mock = Mock::with_fixture(Service::new(1_000_000, 2).fixture);
    let reply = serde_json::to_vec(&service.build_reply(Duration::ZERO)).unwrap();
    mock.inject_always("/check-in", Fault::Answer(200, reply));
    let refusal = Fault::Reject(ErrorCode::ReservationRefused, None);
    mock.inject_always("/rounds/1/reservation", refusal);
    let options = CheckInOptions {
        training_time: Duration::ZERO,
        ..CheckInOptions::default()
    };
    let check_in = (mock
        .build_cached_client()
        .check_in(mock.build_device(), &options))
    .await;
    assert!(matches!(check_in, Ok(CheckIn::Selected(selection)) if selection.round.0 == 2));
    assert_eq!(mock.count_requests("/reservation"), 2);
    assert_eq!(
        mock.count_requests("node9"),
        1,
        "the cache gets no device id"
    );
}

#[tokio::test(start_paused = true)]
async fn the_time_of_a_slow_reservation_is_subtracted_from_the_selection() {
    let service = Service::new(1_000_000, 2);
    let mock = Mock::with_fixture(Service::new(1_000_000, 2).fixture);
    let reply = serde_json::to_vec(&service.build_reply(Duration::ZERO)).unwrap();
    mock.inject_always("/check-in", Fault::Answer(200, reply));
    mock.inject_once(
        "/reservation",
        Fault::Reject(ErrorCode::Overloaded, Some(5)),
    );
    let options = CheckInOptions {
        training_time: Duration::ZERO,
        ..CheckInOptions::default()
    };
    let start = tokio::time::Instant::now();
    let check_in = mock
        .build_client(1)
        .check_in(mock.build_device(), &options)
        .await;
    let Ok(CheckIn::Selected(selection)) = check_in else {
        panic!("expected a selection, got {check_in:?}");
    };
    let age = start.elapsed();
    assert!(age >= Duration::from_secs(1), "{age:?}");
    assert_eq!(selection.deadline_in, ROUND_DURATION - age);
    assert_eq!(
        selection.upload_in,
        selection.upload_offset.saturating_sub(age)
    );
}
