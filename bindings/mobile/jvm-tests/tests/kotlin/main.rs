//! Runs the Kotlin binding on a JVM, and the Swift binding. `make test-mobile` builds them and runs these tests.

mod job;
mod job_phone;
mod live_round;
mod phone;
mod revocation;
#[path = "../../../tests/support/mod.rs"]
mod support;
mod swift_round;

use std::fs;

use onesum_mobile::Participant;
use onesum_protocol::api::decode_base64;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Entry, Submission};
use support::ROUND;
use support::jvm::{Jvm, write_inputs};
use tempfile::TempDir;

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn kotlin_api_tests_pass() {
    let (directory, _) = create_enrolled_directory(99);
    let last_line = Jvm::start("ApiTest", directory.path(), &[]).read_line();
    assert_eq!(last_line.as_deref(), Some("passed"));
}

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn upload_matches_its_commitment_although_another_thread_writes_the_buffer() {
    let (directory, fixture) = create_enrolled_directory(200_000);
    let mut jvm = Jvm::start("ConcurrentWriter", directory.path(), &[]);
    let entry: Entry = decode_base64(jvm.read_line().unwrap()).unwrap();
    let body = fs::read(jvm.read_line().unwrap()).unwrap();

    let submission = Submission {
        entry,
        body,
        is_clipped: false,
    };
    support::assert_valid_submission(&fixture, &submission);
}

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn a_buffer_that_the_caller_drops_outlives_the_native_call() {
    run_native_memory_test("unreachable-buffer");
}

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn a_closed_object_is_refused_as_an_argument() {
    run_native_memory_test("closed-argument");
}

fn run_native_memory_test(case_name: &str) {
    let (directory, _) = create_enrolled_directory(99);
    let last_line = Jvm::start("NativeMemoryTest", directory.path(), &[case_name]).read_line();
    assert_eq!(last_line.as_deref(), Some("passed"));
}

fn create_enrolled_directory(element_count: usize) -> (TempDir, Fixture) {
    let (directory, schema) = (
        TempDir::new().unwrap(),
        support::build_schema(element_count),
    );
    let (path, fixture) = (directory.path(), support::create_fixture(&schema));
    let config = support::build_config(path, &fixture.trust, &schema);
    write_inputs(path, &config, &support::generate_tensor(element_count, 1));
    let announcement = support::announce_round(&fixture, ROUND);
    fs::write(path.join("current.json"), announcement).unwrap();
    support::enrol_participant(&Participant::new(config.clone()).unwrap(), &fixture);
    support::store_chain(&config, &fixture);
    (directory, fixture)
}
