//! Seeded interleavings of requests that start, resume, break off and are cancelled at any offset.
//!
//! Whatever the order, a body that completes is exactly the one that its entry names. The test
//! polls each request itself and decides when spills run, so a seed fixes the whole execution.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::LocalBoxFuture;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Round, RoundNumber, ValidEntry};
use rand::prelude::*;
use tokio::task::spawn_blocking;

use super::{
    CHUNK_SIZE, StagedBody, Staging, StagingError, compute_max_upload_size, compute_slot_overhead,
};
use crate::config::StagingConfig;
use crate::ingest::SpillFile;
use crate::staging_quotas::StagingBudget;

const ROUND: RoundNumber = RoundNumber::FIRST;
const SEED_COUNT: u64 = 100;
const STEP_COUNT: usize = 600;
const DEVICE_COUNT: u64 = 3;
/// Fewer than the devices, so that slots and their memory change hands.
const SLOT_COUNT: u64 = 2;

#[test]
fn a_body_of_one_chunk_is_staged_exactly_in_any_interleaving() {
    let events = run_seeds(1_000);
    assert_eq!(events.len(), 7, "{events:?}");
}

#[test]
fn a_body_of_four_chunks_is_staged_exactly_in_any_interleaving() {
    let events = run_seeds(130_001);
    assert_eq!(events.len(), 8, "{events:?}");
}

/// What the seeds must reach between them.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Completed,
    Resumed,
    Incomplete,
    Superseded,
    Evicted,
    WrongOffset,
    Overloaded,
    Spilled,
}

struct Upload {
    entry: ValidEntry,
    body: Bytes,
}

struct Request<'a> {
    upload: &'a Upload,
    offset: usize,
    /// The index of the next byte to send.
    position: usize,
    frames: UnboundedSender<Result<Bytes, ()>>,
    response: LocalBoxFuture<'a, Result<StagedBody, StagingError>>,
}

struct Run<'a> {
    seed: u64,
    rng: StdRng,
    staging: &'a Staging,
    round: &'a Round,
    uploads: &'a [Upload],
    requests: Vec<Request<'a>>,
    /// Occupies the runtime's only blocking thread until it is dropped.
    spill_barrier: mpsc::Sender<()>,
    events: &'a mut BTreeSet<Event>,
}

fn run_seeds(dimension: u32) -> BTreeSet<Event> {
    let fixture = Fixture::new(dimension);
    let (round, task) = (fixture.derive_round(ROUND), &fixture.trust.task);
    // Each device has two entries, which replace each other in its slot.
    let prepare_upload = |index: u64| {
        let update = vec![index as i32; dimension as usize];
        let submission = fixture.prepare(&round, index % DEVICE_COUNT, &update);
        Upload {
            entry: round.validate_entry(&submission.entry).unwrap(),
            body: submission.body.into(),
        }
    };
    let uploads: Vec<_> = (0..2 * DEVICE_COUNT).map(prepare_upload).collect();

    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder
        .max_blocking_threads(1)
        .enable_time()
        .build()
        .unwrap();
    let _context = runtime.enter();
    let directory = tempfile::tempdir().unwrap();
    let chunk_size = compute_max_upload_size(task).min(CHUNK_SIZE) as u64;
    let further_chunk_count =
        SLOT_COUNT * (compute_max_upload_size(task).div_ceil(CHUNK_SIZE) as u64 - 1);
    let mut events = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let shared_chunk_count = seed % (further_chunk_count + 1);
        let memory_bytes = SLOT_COUNT * (chunk_size + compute_slot_overhead(task))
            + shared_chunk_count * chunk_size;
        let config = StagingConfig {
            memory_bytes: Some(memory_bytes),
            resident_bytes: None,
            spill_bytes: (further_chunk_count - shared_chunk_count) * chunk_size,
            spill_directory: directory.path().to_owned(),
        };
        let staging = Staging::new(
            SpillFile::create_shared(&config).unwrap(),
            &StagingBudget::new(&config, memory_bytes, 0),
            0,
            task,
        )
        .unwrap();
        staging.set_round_duration(Duration::from_secs(180));
        let mut run = Run {
            seed,
            rng: StdRng::seed_from_u64(seed),
            staging: &staging,
            round: &round,
            uploads: &uploads,
            requests: Vec::new(),
            spill_barrier: block_spills(),
            events: &mut events,
        };
        (0..STEP_COUNT).for_each(|_| run.take_step());
        run.requests.clear();
        run.finish_spills();
        staging.sweep(RoundNumber(ROUND.0 + 1));
        let usage = staging.measure_usage();
        let usage = (usage.slot_count, usage.memory_bytes, usage.spill_bytes);
        assert_eq!(usage, (0, 0, 0), "seed {seed}");
    }
    events
}

fn block_spills() -> mpsc::Sender<()> {
    let (sender, receiver) = mpsc::channel();
    spawn_blocking(move || receiver.recv());
    sender
}

impl Run<'_> {
    fn take_step(&mut self) {
        if self.requests.is_empty() {
            return self.start_request();
        }
        let index = self.rng.random_range(0..self.requests.len());
        match self.rng.random_range(0..100) {
            0 => self.staging.sweep(RoundNumber(ROUND.0 + 1)),
            1..4 => drop(self.requests.swap_remove(index)),
            4..7 => self.requests[index].frames.close_channel(),
            7..15 => self.start_request(),
            15..25 => self.finish_spills(),
            25..60 => self.send_frame(index),
            _ => self.poll_request(index),
        }
    }

    fn start_request(&mut self) {
        // Most requests are for a device's first entry, so that prefixes last.
        let entry_count = if self.rng.random_bool(0.3) { 2 } else { 1 };
        let upload = &self.uploads[self.rng.random_range(0..entry_count * DEVICE_COUNT) as usize];
        let (staging, round, entry) = (self.staging, self.round, upload.entry.entry());
        let held_bytes = staging.count_received_bytes(ROUND, entry.device_id(), Some(entry));
        let offset = match self.rng.random_range(0..8) {
            0 => 0,
            1 => self.rng.random_range(0..upload.body.len()),
            2 | 3 => self.rng.random_range(0..=held_bytes),
            _ => held_bytes,
        };
        let (frames, receiver) = unbounded();
        let response = async move {
            let request = staging.start_request(round, entry, offset)?;
            // Another thread can run between these two halves of `Staging::open_writer`.
            futures::pending!();
            let writer = request.open_writer().await?;
            writer.receive(receiver).await
        };
        self.requests.push(Request {
            upload,
            offset,
            position: offset,
            frames,
            response: response.boxed_local(),
        });
    }

    /// Favours frames that are short, or that end next to the end of a chunk or of the body.
    fn send_frame(&mut self, index: usize) {
        let request = &mut self.requests[index];
        let (start, body) = (request.position, &request.upload.body);
        let chunk_end = (start + 2).next_multiple_of(CHUNK_SIZE).min(body.len());
        let end = match self.rng.random_range(0..3) {
            0 => start + self.rng.random_range(0..100),
            1 => chunk_end - 1 + self.rng.random_range(0..3),
            _ => start + self.rng.random_range(0..body.len() * 2 / 3),
        };
        request.position = end.clamp(start, body.len());
        let frame = body.slice(start..request.position);
        // The channel of a broken request is closed.
        let _ = request.frames.unbounded_send(Ok(frame));
    }

    fn poll_request(&mut self, index: usize) {
        let (staging, request) = (self.staging, &mut self.requests[index]);
        let earlier_bytes = staging.measure_usage().received_bytes;
        let result = (&mut request.response).now_or_never();
        // Admission measures the links' rates by this count, so it has each new byte once.
        let received_bytes = staging.measure_usage().received_bytes;
        let sent_size = (request.position - request.offset) as u64;
        assert!(
            received_bytes - earlier_bytes <= sent_size,
            "seed {}",
            self.seed
        );
        let Some(result) = result else {
            return;
        };
        let (seed, request) = (self.seed, self.requests.swap_remove(index));
        let event = match result {
            Ok(body) => {
                let (expected, mut scratch) = (&request.upload.body, Vec::new());
                let actual = body.read_range(0..expected.len(), &mut scratch).unwrap();
                let offset = self.rng.random_range(0..expected.len());
                let mut chunks = expected[..offset].to_vec();
                (body.read_parts(offset, |part| chunks.extend_from_slice(part))).unwrap();
                assert!(actual == expected && chunks == *expected, "seed {seed}");
                assert!(received_bytes >= expected.len() as u64, "seed {seed}");
                match request.offset {
                    0 => Event::Completed,
                    _ => Event::Resumed,
                }
            }
            Err(StagingError::Incomplete { .. }) => Event::Incomplete,
            Err(StagingError::Superseded) => Event::Superseded,
            Err(StagingError::Evicted(_)) => Event::Evicted,
            Err(StagingError::WrongOffset { .. }) => Event::WrongOffset,
            Err(StagingError::Overloaded) => Event::Overloaded,
            Err(error) => panic!("seed {seed}: {error}"),
        };
        self.events.insert(event);
    }

    /// Runs the spills that requests have queued, also those of cancelled requests.
    fn finish_spills(&mut self) {
        let (sender, finished) = mpsc::channel();
        spawn_blocking(move || sender.send(()));
        self.spill_barrier = block_spills();
        finished.recv().unwrap();
        if self.staging.measure_usage().spill_bytes > 0 {
            self.events.insert(Event::Spilled);
        }
    }
}
