//! The directory backend under concurrent use, crashes and replacement of its directory.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};

use bytes::Bytes;
use futures::future::join_all;
use onesum_storage::{BackendError, BlobStore, LabelCondition, LabelMismatch};

use crate::support::backend::{LABEL, count_files, format_directory, open_volume};
use crate::support::{compute_name, generate_content, list_errors};

const CONTENT: Bytes = Bytes::from_static(b"content");

#[tokio::test]
async fn concurrent_writers_and_deleters_leave_no_directory_behind() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    format_directory(root).await;
    join_all((0..6).map(async |writer| {
        // Separate instances share nothing but the file system, like separate processes.
        let backend = open_volume(root.to_str().unwrap()).open_backend(Some(LABEL));
        for attempt in 0..100 {
            let name = compute_name(&format!("checkpoints/1/{writer}-{attempt}"), &CONTENT);
            backend.put(&name, CONTENT).await.unwrap();
            assert!(backend.list("checkpoints").await.unwrap().contains(&name));
            backend.delete(&name).await.unwrap();
        }
    }))
    .await;
    assert!(!root.join("checkpoints").exists());
    assert_eq!(count_files(root), 0);
}

#[tokio::test]
async fn leftovers_of_a_crash_are_removed_but_not_a_write_in_progress() {
    let root = tempfile::tempdir().unwrap();
    let backend = format_directory(root.path()).await;
    let checkpoints = root.path().join("checkpoints");
    for directory in ["1/empty", "1/crashed", "2/in-progress"] {
        fs::create_dir_all(checkpoints.join(directory)).unwrap();
    }
    fs::write(checkpoints.join("1/crashed/.staging-a"), "partial").unwrap();
    let in_progress = File::create(checkpoints.join("2/in-progress/.staging-b")).unwrap();
    in_progress.lock().unwrap();

    assert_eq!(backend.list("").await, Ok(Vec::new()));
    assert!(!checkpoints.join("1").exists());
    assert!(checkpoints.join("2/in-progress/.staging-b").exists());
}

#[tokio::test]
async fn wiped_or_replaced_directory_is_refused_until_it_is_formatted() {
    let parent = tempfile::tempdir().unwrap();
    let root = parent.path().join("disk/store");
    let (backend, name) = (
        format_directory(&root).await,
        compute_name("results/1", &CONTENT),
    );
    let replacements: [&dyn Fn(); 2] = [
        &|| fs::remove_dir_all(parent.path().join("disk")).unwrap(),
        &|| {
            fs::rename(&root, parent.path().join("old")).unwrap();
            fs::create_dir(&root).unwrap();
        },
    ];
    for replace_directory in replacements {
        replace_directory();
        let did_exist = root.exists();
        let expected = Some(BackendError::WrongLabel(LabelMismatch::Unlabelled));
        assert_eq!(backend.get(&name).await.err(), expected);
        assert_eq!(backend.list("").await.err(), expected);
        assert_eq!(backend.put(&name, CONTENT).await.err(), expected);
        assert_eq!((root.exists(), count_files(&root)), (did_exist, 0));

        format_directory(&root).await;
        assert_eq!(backend.get(&name).await, Err(BackendError::Missing));
        backend.put(&name, CONTENT).await.unwrap();
        assert_eq!(fs::read(root.join(name.to_string())).unwrap(), CONTENT);
    }
}

#[tokio::test]
async fn a_format_ignores_its_own_crash_and_refuses_any_other_file() {
    let root = tempfile::tempdir().unwrap();
    let volume = open_volume(root.path().to_str().unwrap());
    fs::write(root.path().join(".staging-a"), "onesum volume la").unwrap();
    fs::write(root.path().join(".profile"), "text").unwrap();
    let result = volume.write_label(LABEL, LabelCondition::Empty).await;
    assert_eq!(result, Err(BackendError::NotEmpty(".profile".into())));
    fs::remove_file(root.path().join(".profile")).unwrap();
    format_directory(root.path()).await;
    assert_eq!(count_files(root.path()), 0);
}

#[tokio::test]
async fn only_a_format_creates_a_directory_with_a_label() {
    let parent = tempfile::tempdir().unwrap();
    let root = parent.path().join("absent");
    let volume = open_volume(root.to_str().unwrap());
    let result = volume.write_label(LABEL, LabelCondition::Unlabelled).await;
    let message = format!("the directory {} is absent", root.display());
    assert_eq!(result, Err(BackendError::Failed(message)));
    let result = volume.write_label(LABEL, LabelCondition::Labelled(LABEL));
    assert_eq!(result.await, Err(LabelMismatch::Unlabelled.into()));
    assert!(!root.exists());
}

#[tokio::test]
async fn a_backup_directory_needs_no_label_and_refuses_a_store() {
    let parent = tempfile::tempdir().unwrap();
    let [backup_path, store_path] = ["backup/blobs", "store"].map(|name| parent.path().join(name));
    let backup = BlobStore::open_directory(&backup_path);
    assert_eq!(backup.list("").await, Ok(Vec::new()));
    assert!(!backup_path.exists());
    let name = backup.put("results", CONTENT).await.unwrap();
    assert_eq!(backup.get(&name).await, Ok(CONTENT));

    format_directory(&store_path).await;
    let result = BlobStore::open_directory(&store_path).delete(&name).await;
    assert_eq!(
        list_errors(result),
        [LabelMismatch::OtherCluster(LABEL).into()]
    );
}

#[tokio::test]
async fn unusable_directory_is_a_failure_and_not_a_missing_blob() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (backend, name) = (
        open_volume(file.path().to_str().unwrap()).open_backend(Some(LABEL)),
        compute_name("results", &CONTENT),
    );
    assert!(matches!(
        backend.put(&name, CONTENT).await,
        Err(BackendError::Failed(_))
    ));
    assert!(matches!(
        backend.get(&name).await,
        Err(BackendError::Failed(_))
    ));
    assert!(matches!(
        backend.list("").await,
        Err(BackendError::Failed(_))
    ));
}

#[tokio::test]
async fn foreign_files_are_not_listed() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir_all(root.path().join("lost+found")).unwrap();
    let backend = format_directory(root.path()).await;
    fs::create_dir_all(root.path().join("results")).unwrap();
    fs::write(root.path().join("results/notes.txt"), "text").unwrap();
    assert_eq!(backend.list("").await, Ok(Vec::new()));
}

#[tokio::test]
async fn truncated_and_altered_files_are_restored() {
    let parent = tempfile::tempdir().unwrap();
    let roots = ["a", "b", "c"].map(|name| parent.path().join(name));
    let backends = join_all(roots.iter().map(|root| format_directory(root))).await;
    let content = generate_content(0, 3_000_000);
    let name = compute_name("results", &content);
    let mut altered = content.to_vec();
    altered[2_000_000] ^= 1;
    for (backend, copy) in
        backends
            .iter()
            .zip([content.slice(..4096), altered.into(), content.clone()])
    {
        backend.put(&name, copy).await.unwrap();
    }
    let store = BlobStore::from_backends(backends).unwrap();
    assert_eq!(store.scrub("").await.unwrap().copied_count, 2);
    assert!(
        roots
            .iter()
            .all(|root| fs::read(root.join(name.to_string())).unwrap() == content)
    );
}

#[tokio::test]
async fn new_files_belong_to_the_owner_of_the_directory() {
    let root = tempfile::tempdir().unwrap();
    // Only the superuser can create a directory of another user.
    if rustix::process::geteuid().is_root() {
        chown(root.path(), Some(1234), Some(1234)).unwrap();
    }
    let name = compute_name("cluster-map/1", &CONTENT);
    let backend = format_directory(root.path()).await;
    backend.put(&name, CONTENT).await.unwrap();
    let read_owner = |path: &str| fs::metadata(root.path().join(path)).unwrap().uid();
    for path in ["_label", "cluster-map", "cluster-map/1", &name.to_string()] {
        assert_eq!(read_owner(path), read_owner(""), "{path}");
    }
}
