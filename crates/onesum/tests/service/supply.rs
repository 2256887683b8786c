//! A day's swing in the supply of phones, compressed into minutes, on real processes.

use std::f64::consts::TAU;
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{CheckIn, CheckInOptions, Client, MemoryDevice, SubmitOptions, Wait};
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::{Device, RoundNumber};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::{AGGREGATORS, Service, build_options};

const ROUND_SECONDS: u32 = 12;
const DAY_ROUND_COUNT: u32 = 20;
const TARGET: u32 = 1_100;
const COMPLETION_RATE: f64 = 0.8;
const TICKS_PER_ROUND: u32 = 100;

/// The durations of the check-ins since the last report.
static CHECK_IN_TIMES: Mutex<Vec<Duration>> = Mutex::new(Vec::new());

/// Checks in once, and returns the round in which the device has uploaded.
async fn run_phone(client: Client, device: Device, dimension: usize) -> Option<RoundNumber> {
    let device = Arc::new(MemoryDevice::new(device));
    let options = CheckInOptions {
        training_time: Duration::from_secs(4),
        ..CheckInOptions::default()
    };
    let start = Instant::now();
    let check_in = client.check_in(device.clone(), &options).await.unwrap();
    CHECK_IN_TIMES.lock().push(start.elapsed());
    let CheckIn::Selected(selection) = check_in else {
        return None;
    };
    if !rand::random_bool(COMPLETION_RATE) {
        return None;
    }
    sleep(selection.upload_in).await;
    let options = SubmitOptions {
        round: Some(selection.round),
        ..SubmitOptions::default()
    };
    let submission = client.submit(device, vec![1; dimension], &options).await;
    submission.expect("a reserved upload gets a receipt");
    Some(selection.round)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes six minutes, and needs idle cores"]
async fn through_a_fourfold_swing_and_a_crash_no_round_aborts_and_no_device_is_stranded() {
    let dimension = 4;
    let mut service = Service::start(InitOptions {
        dimension: dimension as u32,
        max_clients: 10_000,
        round_seconds: ROUND_SECONDS,
        target_member_count: Some(TARGET),
        ..build_options(Backend::Local)
    })
    .await;
    let (client, start, mut phones) = (service.build_client(), Instant::now(), JoinSet::new());
    let tick = Duration::from_secs(ROUND_SECONDS.into()) / TICKS_PER_ROUND;
    let tick_count = DAY_ROUND_COUNT * TICKS_PER_ROUND;
    for tick_index in 0..tick_count {
        sleep_until(start + tick * tick_index).await;
        // From 6,400 phones a round to 1,600 and back.
        let phase = TAU * f64::from(tick_index) / f64::from(tick_count);
        for device in service.enroll_devices((40.0 + 24.0 * phase.cos()).round() as usize) {
            phones.spawn(run_phone(client.clone(), device, dimension));
        }
        if (tick_index + 1) % TICKS_PER_ROUND == 0 {
            let mut times = std::mem::take(&mut *CHECK_IN_TIMES.lock());
            times.sort();
            let (median, longest) = (times.get(times.len() / 2), times.last());
            println!(
                "{} check-ins: median {median:?}, longest {longest:?}",
                times.len()
            );
        }
        if tick_index == tick_count / 3 {
            service.kill_nodes(&AGGREGATORS[..1]);
            service.start_node(AGGREGATORS[0]).await;
        }
    }
    let last_round = client.fetch_schedule().await.unwrap().open_round();
    // The later rounds lack devices, and would be extended.
    service.run_operator_command(&format!("configure --max-round-seconds {ROUND_SECONDS}"));
    let rounds = Vec::from_iter(phones.join_all().await.into_iter().flatten());
    for round in (1..last_round.0).map(RoundNumber) {
        let result = client
            .fetch_result(round, None, Wait::UntilFinal)
            .await
            .unwrap();
        let member_count = rounds.iter().filter(|&&other| other == round).count();
        println!("round {round}: {member_count} members");
        let sum = result.sum.expect("the round is published");
        assert_eq!(sum.values(), vec![member_count as i64; dimension]);
        assert!((member_count as u32).abs_diff(TARGET) <= TARGET / 10);
    }
}
