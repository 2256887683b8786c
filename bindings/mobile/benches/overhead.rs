//! Times the Kotlin binding against the Rust client's steps, alternately. Run `make bench-mobile`.
//!
//! Both sides do the same job: preparing ends with a durable history, body and ticket, and verifying
//! starts from files. The Rust side calls `onesum-client` and `onesum-tensors` directly.
//!
//! Memory is the peak growth of the resident set during one call. Set `MALLOC_MMAP_THRESHOLD_=131072`
//! to measure it, or glibc reuses the pages of the call before.

#[path = "../tests/support/mod.rs"]
mod support;

use std::fs;
use std::hint::black_box;
use std::path::{Path, PathBuf};
use std::time::Instant;

use onesum_client::{
    DeviceFile, DeviceStore, ResultFiles, RoundResult, prepare_upload, read_receipt_file,
    write_file_atomically,
};
use onesum_mobile::{Participant, Step};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Document, ModelDigest, Round, SigningKey, Trust};
use onesum_tensors::{Model, Schema, Tensor};
use support::jvm::{Jvm, write_inputs};
use support::{Publication, ROUND, TENSOR_NAME, announce_round, build_reply, expect_request};

/// Pairs of dimension and timed runs.
const SIZES: [(usize, usize); 3] = [(1_000, 101), (100_000, 101), (2_000_000, 41)];
const WARM_UP_COUNT: usize = 5;
const OPERATIONS: [&str; 4] = ["prepare", "quantize, prepare", "verify", "verify, decode"];

fn main() {
    println!(
        "| Dimension | Operation | Rust, ms | Kotlin, ms | Ratio | First Kotlin call, ms | Rust, MB | Kotlin, MB |"
    );
    println!("|--:|---|--:|--:|--:|--:|--:|--:|");
    for (dimension, run_count) in SIZES {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let rust = RustDevice::create(directory.path(), dimension);
        let mut jvm = Jvm::start("Benchmark", directory.path(), &[&ROUND.to_string()]);
        for operation in OPERATIONS {
            let process_id = jvm.get_process_id();
            let mut measure_pair = |_| {
                let rust_sample =
                    measure_call(std::process::id(), || rust.time_operation(operation));
                let kotlin_sample = measure_call(process_id, || {
                    jvm.write_line(operation);
                    jvm.read_line().unwrap().parse::<f64>().unwrap() / 1e6
                });
                (rust_sample, kotlin_sample)
            };
            let pairs: Vec<_> = (0..WARM_UP_COUNT + run_count)
                .map(&mut measure_pair)
                .collect();
            let compute_median = |select: fn(&(Sample, Sample)) -> f64| {
                let mut values: Vec<_> = pairs[WARM_UP_COUNT..].iter().map(select).collect();
                values.sort_by(f64::total_cmp);
                values[run_count / 2]
            };
            println!(
                "| {dimension} | {operation} | {:.2} | {:.2} | {:.3} | {:.1} | {:.1} | {:.1} |",
                compute_median(|pair| pair.0.milliseconds),
                compute_median(|pair| pair.1.milliseconds),
                compute_median(|pair| pair.1.milliseconds / pair.0.milliseconds),
                pairs[0].1.milliseconds,
                compute_median(|pair| pair.0.megabytes),
                compute_median(|pair| pair.1.megabytes)
            );
        }
    }
}

struct Sample {
    milliseconds: f64,
    megabytes: f64,
}

/// `time_call` runs in the process `process_id`, and returns milliseconds.
fn measure_call(process_id: u32, time_call: impl FnOnce() -> f64) -> Sample {
    let read_peak_megabytes = || {
        let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
        let mut words = status.split_once("VmHWM:").unwrap().1.split_whitespace();
        words.next().unwrap().parse::<f64>().unwrap() * 1024.0 / 1e6
    };
    // This resets the peak to the current size.
    fs::write(format!("/proc/{process_id}/clear_refs"), "5").unwrap();
    let start_megabytes = read_peak_megabytes();
    Sample {
        milliseconds: time_call(),
        megabytes: read_peak_megabytes() - start_megabytes,
    }
}

struct RustDevice {
    directory: PathBuf,
    /// The Kotlin side's verified files, which this side reads too.
    result_directory: PathBuf,
    trust: Trust,
    schema: Schema,
    device: DeviceFile,
    round: Round,
    tensor: Vec<f32>,
    integers: Vec<i32>,
}

impl RustDevice {
    /// Also writes the Kotlin side's files.
    fn create(directory: &Path, dimension: usize) -> Self {
        let schema = support::build_schema(dimension - 1);
        let (fixture, tensor) = (
            support::create_fixture(&schema),
            support::generate_tensor(dimension - 1, 1),
        );
        let tensors = [Tensor::new(TENSOR_NAME, [tensor.len()], &tensor[..])];
        let published = schema
            .encode(&tensors, 100, &SigningKey::generate(), Model::None)
            .unwrap()
            .values
            .into_vec();
        let integers = schema
            .encode(&tensors, 100, &SigningKey::generate(), Model::None)
            .unwrap()
            .values
            .into_vec();

        let config = support::build_config(directory, &fixture.trust, &schema);
        write_inputs(directory, &config, &tensor);
        fs::write(
            directory.join("integers.bin"),
            bytemuck::cast_slice(&integers),
        )
        .unwrap();
        fs::write(
            directory.join("current.json"),
            announce_round(&fixture, ROUND.next()),
        )
        .unwrap();
        let result_directory =
            Path::new(&config.directory).join(fixture.trust.task.digest().to_string());
        let participant = Participant::new(config.clone()).unwrap();
        support::store_chain(&config, &fixture);
        let receipt = download_published_round(&participant, &fixture, &published);
        fs::write(directory.join("receipt"), receipt).unwrap();
        Self {
            directory: directory.into(),
            result_directory,
            device: DeviceFile::create(directory.join("device.json"), &fixture.derive_device(0))
                .unwrap(),
            round: fixture.derive_round(ROUND.next()),
            trust: fixture.trust,
            schema,
            tensor,
            integers,
        }
    }

    /// Returns milliseconds.
    fn time_operation(&self, operation: &str) -> f64 {
        let start_time = Instant::now();
        match operation {
            "prepare" => self.prepare_files(&self.integers),
            "quantize, prepare" => {
                let tensors = [Tensor::new(
                    TENSOR_NAME,
                    [self.tensor.len()],
                    &self.tensor[..],
                )];
                let update = self.schema.encode(
                    &tensors,
                    1,
                    self.device.device().signing_key(),
                    Model::None,
                );
                self.prepare_files(&update.unwrap().values);
            }
            "verify" => assert!(self.verify_files().is_receipt_included),
            _ => drop(black_box(
                self.schema
                    .decode_for_model(
                        self.verify_files().sum.unwrap().values(),
                        None,
                        ModelDigest::NONE,
                    )
                    .unwrap(),
            )),
        }
        let elapsed = start_time.elapsed();
        if operation.ends_with("prepare") {
            for name in ["body", "ticket"] {
                fs::remove_file(self.directory.join(name)).unwrap();
            }
        }
        elapsed.as_secs_f64() * 1e3
    }

    fn prepare_files(&self, update: &[i32]) {
        let upload = prepare_upload(&self.device, &self.round, update).unwrap();
        upload.write_body(&self.directory.join("body")).unwrap();
        write_file_atomically(&self.directory.join("ticket"), &upload.ticket.to_bytes()).unwrap();
    }

    fn verify_files(&self) -> RoundResult {
        let read = |kind| {
            fs::read(self.result_directory.join(format!("{ROUND}.{kind}")))
                .unwrap()
                .into()
        };
        let files = ResultFiles {
            epochs: None,
            outcome: read("outcome"),
            previous_outcome: Some(read("previous-outcome")),
            sum: Some(read("sum")),
            inclusion_proof: Some(read("proof")),
            members: None,
        };
        let receipt = read_receipt_file(self.directory.join("receipt")).unwrap();
        files.verify(&self.trust, ROUND, Some(&receipt)).unwrap()
    }
}

/// Takes the participant through [`ROUND`], and returns its receipt.
fn download_published_round(
    participant: &Participant,
    fixture: &Fixture,
    update: &[i32],
) -> Vec<u8> {
    support::enrol_participant(participant, fixture);
    let request = expect_request::<()>(Ok(participant.find_round()));
    let reply = build_reply(200, announce_round(fixture, ROUND));
    let Ok(Step::RoundFound { round }) = participant.handle_reply(&request.id, reply) else {
        panic!("the announcement was refused");
    };
    let request = expect_request(participant.prepare_integers(
        &round,
        bytemuck::cast_slice(update),
        None,
        None,
    ));
    let submission = support::read_submission(&request);
    let receipt = fixture.sign_receipt(ROUND, &submission.entry).to_bytes();
    participant
        .handle_reply(&request.id, build_reply(200, &*receipt))
        .unwrap();

    let publication = Publication::new(fixture, submission, ModelDigest::NONE);
    let mut step = participant.download_result(ROUND.0, false).unwrap();
    while let Step::Send { request } = step {
        step = participant
            .handle_reply(&request.id, publication.serve_request(&request))
            .unwrap();
    }
    receipt
}
