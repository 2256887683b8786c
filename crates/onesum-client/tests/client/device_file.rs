//! The device file under concurrency, links, editors and damage.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::{fs, thread};

use onesum_client::{
    Attempt, AttemptStatus, ClientError, DeviceError, DeviceFile, DeviceStore, WitnessStore,
    lock_file, prepare_upload,
};
use onesum_protocol::testing::{Fixture, generate_mutants};
use onesum_protocol::{Credential, Digest, ModelDigest, RoundNumber, Witness};
use rustix::fs::{OFlags, fcntl_getfl};
use tempfile::TempDir;

fn create_file() -> (TempDir, PathBuf) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("device.json");
    DeviceFile::create(&path, &Fixture::new(1).derive_device(0)).unwrap();
    (directory, path)
}

fn build_attempt(update_number: u8, round: u64) -> Attempt {
    Attempt {
        task_digest: Digest([1; 32]),
        round: RoundNumber(round),
        descriptor_digest: Some(Digest::hash_bytes(&round.to_le_bytes())),
        update_hash: Digest([update_number; 32]),
        entry_digest: Digest([round as u8; 32]),
        model_digest: ModelDigest([update_number; 32]),
        zcdp: None,
        has_zero_source: false,
        tensor_hash: None,
        noisy_hash: None,
        is_repeated: false,
        is_evaluation: false,
        status: AttemptStatus::Prepared,
        noiseless_hash: None,
        device_id: None,
    }
}

#[test]
fn the_file_is_private_and_is_never_overwritten() {
    let (directory, path) = create_file();
    DeviceFile::open(&path)
        .unwrap()
        .record_attempt(build_attempt(1, 1))
        .unwrap();
    DeviceFile::create(&path, &Fixture::new(1).derive_device(1)).unwrap_err();
    DeviceFile::generate_key(&path).unwrap_err();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    assert_eq!(
        DeviceFile::open(&path)
            .unwrap()
            .load_history()
            .unwrap()
            .attempts(),
        [build_attempt(1, 1)]
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn concurrent_writers_lose_nothing_and_bind_each_update_once() {
    let (_directory, path) = create_file();
    let record_all = |round| {
        let file = DeviceFile::open(&path).unwrap();
        (1..=20)
            .filter(|&number| file.record_attempt(build_attempt(number, round)).is_ok())
            .count()
    };
    let accepted_count: usize = thread::scope(|scope| {
        let writers: Vec<_> = (1..=8)
            .map(|round| scope.spawn(move || record_all(round)))
            .collect();
        writers
            .into_iter()
            .map(|writer| writer.join().unwrap())
            .sum()
    });
    assert_eq!(accepted_count, 20);
    assert_eq!(
        DeviceFile::open(&path)
            .unwrap()
            .load_history()
            .unwrap()
            .attempts()
            .len(),
        20
    );
}

#[test]
fn a_symbolic_link_shares_the_history() {
    let (directory, path) = create_file();
    let link = directory.path().join("link.json");
    symlink(&path, &link).unwrap();
    DeviceFile::open(&link)
        .unwrap()
        .record_attempt(build_attempt(1, 1))
        .unwrap();
    let result = DeviceFile::open(&path)
        .unwrap()
        .record_attempt(build_attempt(1, 2));
    assert!(matches!(
        result,
        Err(ClientError::UpdateReused {
            round: RoundNumber(1),
            ..
        })
    ));
}

#[test]
fn nothing_is_prepared_unless_it_is_recorded() {
    let (_directory, path) = create_file();
    let (file, fixture) = (DeviceFile::open(&path).unwrap(), Fixture::new(1));
    let prepare = || prepare_upload(&file, &fixture.derive_round(RoundNumber::FIRST), &[1]);
    fs::remove_file(&path).unwrap();
    assert!(matches!(prepare(), Err(ClientError::File(_))));
    DeviceFile::create(&path, &fixture.derive_device(1)).unwrap();
    assert!(matches!(
        prepare(),
        Err(ClientError::Device(DeviceError::Replaced(_)))
    ));
}

#[test]
fn a_device_enrols_its_own_key_and_keeps_its_history_when_enrolled_again() {
    let directory = TempDir::new().unwrap();
    let (path, fixture) = (directory.path().join("device.json"), Fixture::new(1));
    let public_key = DeviceFile::generate_key(&path).unwrap();
    assert_eq!(DeviceFile::read_public_key(&path).unwrap(), public_key);
    let foreign = *fixture.derive_device(0).credential();
    assert!(matches!(
        DeviceFile::install_credential(&path, foreign),
        Err(DeviceError::KeyMismatch(_))
    ));
    assert!(matches!(
        DeviceFile::open(&path),
        Err(DeviceError::NotEnrolled(_))
    ));

    let enrol_and_prepare = |round| {
        DeviceFile::install_credential(
            &path,
            Credential::issue(&fixture.enrolment_key, public_key),
        )
        .unwrap();
        prepare_upload(
            &DeviceFile::open(&path).unwrap(),
            &fixture.derive_round(RoundNumber(round)),
            &[1],
        )
    };
    enrol_and_prepare(1).unwrap();
    assert!(matches!(
        enrol_and_prepare(2),
        Err(ClientError::UpdateReused { .. })
    ));
}

#[test]
fn an_upload_saves_its_witness_and_its_attempt_together() {
    let ((_directory, path), fixture) = (create_file(), Fixture::new(1));
    let record_upload = |number| {
        let round = fixture.derive_round(RoundNumber(number));
        let update = |witness: &mut Witness| {
            witness.descriptor = Some(fixture.certify(*round.descriptor()));
            Ok(())
        };
        let file = DeviceFile::open(&path).unwrap();
        file.record_upload(round.task(), &update, build_attempt(1, number))
    };
    record_upload(1).unwrap();
    assert!(matches!(
        record_upload(2),
        Err(ClientError::UpdateReused { .. })
    ));

    let file = DeviceFile::open(&path).unwrap();
    let witness = file.load_witness(&fixture.trust.task).unwrap();
    assert_eq!(witness.descriptor.unwrap().statement.round, RoundNumber(1));
    assert_eq!(file.load_history().unwrap().attempts().len(), 1);
}

#[test]
fn a_file_saved_on_windows_keeps_its_history() {
    let (_directory, path) = create_file();
    DeviceFile::open(&path)
        .unwrap()
        .record_attempt(build_attempt(1, 1))
        .unwrap();
    fs::write(
        &path,
        format!(
            "\u{feff}{}",
            fs::read_to_string(&path).unwrap().replace('\n', "\r\n")
        ),
    )
    .unwrap();
    assert_eq!(
        DeviceFile::open(&path)
            .unwrap()
            .load_history()
            .unwrap()
            .attempts(),
        [build_attempt(1, 1)]
    );
}

#[test]
fn a_damaged_file_is_refused_without_printing_the_key() {
    let (_directory, path) = create_file();
    let file = DeviceFile::open(&path).unwrap();
    file.record_attempt(build_attempt(1, 1)).unwrap();
    let (text, key) = (
        fs::read_to_string(&path).unwrap(),
        hex::encode(*file.device().signing_key().to_seed()),
    );
    let describe_error = |text: &str| {
        fs::write(&path, text).unwrap();
        let message = DeviceFile::open(&path).unwrap_err().to_string();
        assert!(
            message.contains("device.json") && !message.contains(&key[..16]),
            "{message}"
        );
        message
    };
    for length in 0..text.trim_end().len() {
        describe_error(&text[..length]);
    }
    assert!(
        describe_error(&text.replace("\"version\": 9", "\"version\": 10"))
            .contains("format version 10")
    );
    assert!(
        describe_error(&text.replace("history", "attempts")).contains("unknown field `attempts`")
    );
    assert!(describe_error(&text.replace(&key, &key[..63])).contains("private_key"));
}

#[test]
fn the_update_hash_is_stable_across_releases() {
    let (_directory, path) = create_file();
    let (file, fixture) = (DeviceFile::open(&path).unwrap(), Fixture::new(5_000));
    let update: Vec<i32> = (-2_500..2_500).collect();
    prepare_upload(&file, &fixture.derive_round(RoundNumber::FIRST), &update).unwrap();
    let key = blake3::derive_key(
        "onesum v1 update hash key",
        &*file.device().signing_key().to_seed(),
    );
    let bytes: Vec<u8> = update
        .iter()
        .flat_map(|value| value.to_le_bytes())
        .collect();
    assert_eq!(
        file.load_history().unwrap().attempts()[0].update_hash,
        blake3::keyed_hash(&key, &bytes).into()
    );
}

#[test]
fn a_mutated_file_is_refused_or_has_the_same_key() {
    let (_directory, path) = create_file();
    let original = DeviceFile::open(&path).unwrap();
    original.record_attempt(build_attempt(1, 1)).unwrap();
    let mut accepted_count = 0;
    for bytes in generate_mutants(&fs::read(&path).unwrap(), 3_000) {
        fs::write(&path, bytes).unwrap();
        if let Ok(file) = DeviceFile::open(&path) {
            let [key, expected] =
                [&file, &original].map(|file| file.device().signing_key().public_key());
            assert_eq!(key, expected);
            assert_eq!(file.load_history().unwrap().attempts().len(), 1);
            accepted_count += 1;
        }
    }
    assert!((1..1_000).contains(&accepted_count), "{accepted_count}");
}

/// NFS refuses an exclusive lock on a file that is open only for reading.
#[test]
fn the_lock_is_taken_on_a_writable_handle() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let flags = fcntl_getfl(&*lock_file(file.path()).unwrap()).unwrap();
    assert_eq!(flags & OFlags::RWMODE, OFlags::RDWR);
}

#[test]
fn a_descriptor_that_a_child_inherits_does_not_keep_the_lock() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let lock = lock_file(file.path()).unwrap();
    let _inherited = lock.try_clone().unwrap();
    drop(lock);
    file.as_file().try_lock().unwrap();
}
