//! Runs a few seeds through the command line. `make test-seeds` runs thousands.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

fn run_program(arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_onesum-dst"));
    command.args(arguments).output().unwrap()
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
fn read_output(arguments: &[&str]) -> String {
    let output = run_program(arguments);
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{stdout}{stderr}");
    stdout
}

#[test]
fn a_seed_has_one_trace_in_any_process_and_after_any_seeds() {
    let list_digests = |seeds| -> Vec<String> {
        let parse_digest = |line| {
            let report: Value = serde_json::from_str(line).unwrap();
            report["trace_digest"].as_str().unwrap().to_owned()
        };
        read_output(&["worker", seeds])
            .lines()
            .map(parse_digest)
            .collect()
    };
    let digests = list_digests("50..54");
    assert_ne!(digests[2], digests[3]);
    assert_eq!(list_digests("52..54"), digests[2..]);
    let expected_end = format!("Trace digest: {}\nSeed 53 passed.\n", digests[3]);
    assert!(read_output(&["replay", "53"]).ends_with(&expected_end));
}

#[test]
fn seeds_publish_rounds_under_faults_and_their_summaries_merge() {
    let directory = tempfile::tempdir().unwrap();
    let [first_path, second_path] = ["44..50", "50..56"].map(|seeds| {
        let path = format!("{}/{seeds}.json", directory.path().display());
        read_output(&["run", seeds, "--summary", &path]);
        path
    });

    let summary = read_output(&["merge", &second_path, &first_path]);
    assert!(
        summary.contains("12 seeds in 44..56: 0 failed"),
        "{summary}"
    );
    let sum_counters = |prefix| -> u64 {
        let counters = summary
            .lines()
            .filter_map(|line| line.trim().split_once("  "));
        (counters.filter(|(_, name)| name.starts_with(prefix)))
            .map(|(count, _)| count.parse::<u64>().unwrap())
            .sum()
    };
    assert!(sum_counters("rounds published") >= 6, "{summary}");
    assert!(sum_counters("faults: ") >= 24, "{summary}");

    let overlap = run_program(&["merge", &first_path, &first_path]);
    assert!(!overlap.status.success());
    assert!(String::from_utf8_lossy(&overlap.stderr).contains("seed 44 occurs twice"));
}

/// CI does not build the mutations, so this keeps them from going stale.
#[test]
fn every_mutation_applies_to_the_source() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    for entry in fs::read_dir(crate_directory.join("mutations")).unwrap() {
        let patch_path = entry.unwrap().path();
        let mut command = Command::new("git");
        command
            .current_dir(crate_directory.join("../.."))
            .args(["apply", "--check"])
            .arg(&patch_path);
        assert!(command.status().unwrap().success(), "{patch_path:?}");
    }
}
