//! A task's versions, as a bundle or a catalogue entry has them. Only the name that the id binds is accepted.

#![no_main]

use std::sync::LazyLock;

use onesum_client::{get_task_name, select_task, verify_entry_reply};
use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::FIXTURES;
use onesum_protocol::Document;
use onesum_protocol::catalogue::{TaskEntry, TaskPhase, TaskVersions};
use onesum_protocol::testing::Fixture;

static TASKS: LazyLock<[Fixture; 2]> = LazyLock::new(|| {
    let first = &FIXTURES[3];
    let version = first.define_task(1, "de", |spec| spec.arm = "trial:0-0.5".parse().ok());
    [first, &first.for_versions(&[version])]
        .map(|task| task.reshape_task(9, |spec| spec.dimension += 1))
});

onesum_fuzz::define_target!(TASKS.iter().flat_map(list_seeds), check_input);

fn list_seeds(fixture: &Fixture) -> [Vec<u8>; 2] {
    let task = &fixture.trust.task;
    let entry = TaskEntry {
        name: get_task_name(task).into(),
        task_id: task.id(),
        state: TaskPhase::Active,
        last_round: None,
        round_settings: Fixture::ROUND_SETTINGS,
        versions: task.versions().into(),
    };
    [
        serde_json::to_vec(&entry).unwrap(),
        TaskVersions(entry.versions).to_bytes(),
    ]
}

fn check_input(input: &[u8]) {
    for task in TASKS.iter().map(|fixture| &fixture.trust.task) {
        let (file_trust, id) = (&FIXTURES[3].trust, task.id().to_string());
        let trust = match decode_canonical::<TaskVersions>(input) {
            Some(versions) => select_task(file_trust, &id, &versions.0).ok(),
            None => verify_entry_reply(file_trust, &id, 200, input).ok(),
        };
        for spec in trust.iter().flat_map(|trust| trust.task.list_specs()) {
            assert_eq!(
                (spec.id(), get_task_name(spec)),
                (task.id(), get_task_name(task))
            );
            assert!(spec.parameters().min_member_count >= onesum_protocol::MIN_MEMBER_COUNT);
        }
    }
}
