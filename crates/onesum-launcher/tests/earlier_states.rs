//! The states that every release has really sealed show their progress.

use std::fs;

use onesum_launcher::{StateSummary, inspect_state};
use onesum_protocol::{RoundNumber, Trust, Version, legacy};
use onesum_testing::extract_fixture;

#[test]
fn sealed_states_of_every_release_show_their_unfinished_rounds() {
    // The directory, its format version, its next round, and its first round without receipts or votes.
    // Release 0.1.0 kept no watermarks.
    for (archive, tasks) in [
        (
            "v1/local",
            &[("task", 1, 2, 2), ("task-released", 1, 2, 3)][..],
        ),
        ("v1/local-finished", &[("task", 1, 3, 3)]),
        (
            "v2/local",
            &[
                ("task", 2, 2, 3),
                ("task-released", 2, 2, 3),
                ("task-unused", 2, 1, 1),
            ],
        ),
        ("v2/migrated", &[("task", 2, 4, 5)]),
        ("v3/73a71b8-local", &[("task", 3, 2, 3)]),
        ("v3/dcf348c-recovered", &[("task", 3, 1_000_001, 1_000_002)]),
        ("v4/1004ca0-local", &[("task", 4, 2, 3)]),
        ("v5/650c5a4-local", &[("task", 4, 2, 3)]),
        ("v6/local", &[("task", 4, 3, 4), ("finished/task", 4, 4, 4)]),
        (
            "v6/recovered",
            &[
                ("task", 4, 1_000_001, 1_000_002),
                ("finished/task", 4, 1_000_002, 1_000_002),
            ],
        ),
    ] {
        let directory = tempfile::tempdir().unwrap();
        extract_fixture(archive, directory.path());
        for &(name, format_version, next_round, first_unused_round) in tasks {
            let root = directory.path().join(name);
            let mut trust =
                Trust::from_toml(&fs::read_to_string(root.join("trust.toml")).unwrap()).unwrap();
            if trust.task.version() == Version::V1 {
                trust.task = legacy::build_task(trust.task.parameters().clone()).unwrap();
            }
            let inspect_replica = |index| {
                let replica = root.join(format!("enclave-{index}"));
                match inspect_state(&trust, &replica.join("platform.key"), &replica.join("data")) {
                    Some(StateSummary::Earlier(state)) => (
                        state.format_version,
                        state.next_round,
                        state.first_unused_round,
                    ),
                    summary => panic!("{archive} {name}, replica {index}: {summary:?}"),
                }
            };
            let expected = (
                format_version,
                RoundNumber(next_round),
                RoundNumber(first_unused_round),
            );
            assert_eq!(
                (0..4).map(inspect_replica).max(),
                Some(expected),
                "{archive} {name}"
            );
        }
    }
}
