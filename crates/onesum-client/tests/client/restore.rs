//! Device files that were copied, moved, or restored from a backup.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use onesum_client::{ClientError, DeviceFile, DeviceStore, prepare_upload};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Credential, RoundNumber};
use tempfile::TempDir;

struct Scenario {
    root: TempDir,
    /// The file that the enrolment authority wrote.
    path: PathBuf,
}

impl Scenario {
    fn new() -> Self {
        let root = TempDir::new().unwrap();
        let path = root.path().join("device.json");
        DeviceFile::create(&path, &Fixture::new(1).derive_device(0)).unwrap();
        Self { root, path }
    }

    fn copy_to_new_directory(&self, directory_name: &str) -> PathBuf {
        let directory = self.root.path().join(directory_name);
        fs::create_dir(&directory).unwrap();
        let path = directory.join("device.json");
        fs::copy(&self.path, &path).unwrap();
        path
    }

    /// Leaves only a copy, as on a device that received its file from the authority's machine.
    fn deliver_file(mut self) -> Self {
        let path = self.copy_to_new_directory("device");
        fs::remove_file(std::mem::replace(&mut self.path, path)).unwrap();
        self
    }
}

const RESTORE_METHODS: [fn(&Path, &Path); 2] = [
    |backup, path| fs::write(path, fs::read(backup).unwrap()).unwrap(),
    |backup, path| fs::rename(backup, path).unwrap(),
];

fn prepare_with(file: &DeviceFile, round: u64, value: i32) -> Result<(), ClientError> {
    let round = Fixture::new(1).derive_round(RoundNumber(round));
    prepare_upload(file, &round, &[value]).map(drop)
}

fn prepare_at(path: &Path, round: u64, value: i32) -> Result<(), ClientError> {
    prepare_with(&DeviceFile::open(path).unwrap(), round, value)
}

#[track_caller]
fn assert_stale(result: Result<(), ClientError>) {
    assert!(
        matches!(result, Err(ClientError::StaleUpdate)),
        "{result:?}"
    );
}

#[test]
fn a_copy_of_a_used_file_refuses_an_update_that_the_original_submitted() {
    let scenario = Scenario::new();
    prepare_at(&scenario.path, 1, 10).unwrap();
    let copy = scenario.copy_to_new_directory("copy");
    prepare_at(&scenario.path, 2, 20).unwrap();
    prepare_at(&scenario.path, 3, 30).unwrap();
    for value in [20, 20, 30] {
        assert_stale(prepare_at(&copy, 4, value));
    }
}

#[test]
fn a_copy_of_an_unused_file_is_detected_once_the_original_is_used() {
    let scenario = Scenario::new();
    let copy = scenario.copy_to_new_directory("copy");
    prepare_at(&scenario.path, 1, 10).unwrap();
    assert_stale(prepare_at(&copy, 2, 10));
}

#[test]
fn a_restore_over_the_file_is_detected() {
    for restore_file in RESTORE_METHODS {
        for is_backup_unused in [true, false] {
            for scenario in [Scenario::new(), Scenario::new().deliver_file()] {
                if !is_backup_unused {
                    prepare_at(&scenario.path, 1, 10).unwrap();
                }
                let backup = scenario.copy_to_new_directory("backup");
                prepare_at(&scenario.path, 2, 20).unwrap();
                restore_file(&backup, &scenario.path);
                assert_stale(prepare_at(&scenario.path, 3, 20));
            }
        }
    }
}

#[test]
fn a_key_that_the_device_generated_is_bound_before_its_first_update() {
    let (scenario, fixture) = (Scenario::new(), Fixture::new(1));
    fs::remove_file(&scenario.path).unwrap();
    let public_key = DeviceFile::generate_key(&scenario.path).unwrap();
    let credential = Credential::issue(&fixture.enrolment_key, public_key);
    DeviceFile::install_credential(&scenario.path, credential).unwrap();
    let backup = scenario.copy_to_new_directory("backup");
    prepare_at(&scenario.path, 1, 10).unwrap();
    fs::remove_file(&scenario.path).unwrap();
    assert_stale(prepare_at(&backup, 2, 10));
}

#[test]
fn a_hard_link_cannot_fork_the_history() {
    let scenario = Scenario::new();
    let link = scenario.root.path().join("link.json");
    fs::hard_link(&scenario.path, &link).unwrap();
    for path in [&scenario.path, &link] {
        let message = prepare_at(path, 1, 10).unwrap_err().to_string();
        assert!(message.contains("2 hard links"), "{message}");
    }
    fs::remove_file(link).unwrap();
    prepare_at(&scenario.path, 1, 10).unwrap();
}

#[test]
fn a_delivered_or_renamed_file_is_not_a_copy() {
    let scenario = Scenario::new();
    let delivered = scenario.copy_to_new_directory("device");
    prepare_at(&delivered, 1, 10).unwrap();
    let renamed = scenario.root.path().join("renamed.json");
    fs::rename(delivered, &renamed).unwrap();
    prepare_at(&renamed, 2, 20).unwrap();
}

#[test]
fn a_copy_takes_exactly_the_updates_that_were_trained_on_it() {
    let scenario = Scenario::new();
    prepare_at(&scenario.path, 1, 10).unwrap();
    let original = DeviceFile::open(&scenario.path).unwrap();
    let old_token = original.begin_training().unwrap();
    let copy = DeviceFile::open(scenario.copy_to_new_directory("copy")).unwrap();
    let new_token = copy.begin_training().unwrap();
    assert_eq!(copy.begin_training().unwrap(), new_token);

    let trained = copy.with_training_token(new_token.clone());
    prepare_with(&trained, 2, 20).unwrap();
    assert_stale(prepare_with(&copy.with_training_token(old_token), 3, 30));
    assert_stale(prepare_with(&trained, 3, 30));
    assert_stale(prepare_with(
        &original.with_training_token(new_token),
        3,
        20,
    ));
    let result = prepare_with(&trained, 3, 10);
    assert!(matches!(result, Err(ClientError::UpdateReused { .. })));
}

#[test]
fn a_second_restore_invalidates_the_token_of_the_first() {
    let scenario = Scenario::new();
    prepare_at(&scenario.path, 1, 10).unwrap();
    let [first, second] = ["first", "second"]
        .map(|name| DeviceFile::open(scenario.copy_to_new_directory(name)).unwrap());
    let token = first.begin_training().unwrap();
    assert_stale(prepare_with(&second.with_training_token(token), 2, 20));
}

#[test]
fn a_copy_needs_no_token_to_repeat_an_attempt_or_send_zeros() {
    let scenario = Scenario::new();
    prepare_at(&scenario.path, 1, 10).unwrap();
    let copy = scenario.copy_to_new_directory("copy");
    prepare_at(&copy, 1, 10).unwrap();
    prepare_at(&copy, 2, 0).unwrap();
    assert_stale(prepare_at(&copy, 3, 30));
}

#[test]
fn installing_a_credential_does_not_make_a_copy_the_original() {
    let scenario = Scenario::new();
    prepare_at(&scenario.path, 1, 10).unwrap();
    let copy = scenario.copy_to_new_directory("copy");
    let credential = *DeviceFile::open(&copy).unwrap().device().credential();
    DeviceFile::install_credential(&copy, credential).unwrap();
    assert_stale(prepare_at(&copy, 2, 20));
}

#[test]
fn an_update_file_must_be_written_after_the_copy_was_detected() {
    let scenario = Scenario::new();
    prepare_at(&scenario.path, 1, 10).unwrap();
    let copy = DeviceFile::open(scenario.copy_to_new_directory("copy")).unwrap();
    let update_path = scenario.root.path().join("update.npy");
    let prepare = |modified_at, value| {
        File::create(&update_path)
            .unwrap()
            .set_modified(modified_at)
            .unwrap();
        prepare_with(&copy.with_update_file(&update_path).unwrap(), 2, value)
    };
    assert_stale(prepare(SystemTime::now(), 20));
    assert_stale(prepare(SystemTime::now(), 20));
    assert_stale(prepare(SystemTime::now() + Duration::from_secs(3600), 30));
    prepare(SystemTime::now(), 40).unwrap();
}

#[test]
fn a_version_1_file_keeps_its_history_and_binds_at_first_use() {
    let scenario = Scenario::new();
    fs::write(&scenario.path, include_bytes!("device-version-1.json")).unwrap();
    let backup = scenario.copy_to_new_directory("backup");
    let result = prepare_at(&scenario.path, 2, 10);
    assert!(matches!(result, Err(ClientError::UpdateReused { .. })));
    prepare_at(&scenario.path, 2, 20).unwrap();
    assert_stale(prepare_at(&scenario.copy_to_new_directory("copy"), 3, 30));
    fs::rename(backup, &scenario.path).unwrap();
    assert_stale(prepare_at(&scenario.path, 3, 20));
}

#[test]
fn a_process_notices_that_its_file_has_lost_attempts() {
    // An unused file leaves no other evidence, as after the revert of a snapshot.
    let scenario = Scenario::new().deliver_file();
    let (snapshot, directory) = (
        fs::read(&scenario.path).unwrap(),
        scenario.path.parent().unwrap(),
    );
    let file = DeviceFile::open(&scenario.path).unwrap();
    prepare_with(&file, 1, 10).unwrap();
    fs::remove_dir_all(directory).unwrap();
    fs::create_dir(directory).unwrap();
    fs::write(&scenario.path, snapshot).unwrap();
    assert_stale(prepare_with(&file, 2, 10));
    prepare_with(
        &file.with_training_token(file.begin_training().unwrap()),
        2,
        20,
    )
    .unwrap();
}
