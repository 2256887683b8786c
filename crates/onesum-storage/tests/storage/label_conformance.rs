//! The behaviour that labels must have on every kind of volume.

use std::fs;

use futures::future::join_all;
use onesum_storage::LabelCondition::{Empty, Labelled, Unlabelled};
use onesum_storage::{
    Backend, BackendError, CheckpointStore, ClusterId, LabelMismatch, StoreId, Volume, VolumeId,
    VolumeLabel, read_maps,
};

use crate::support::backend::{LABEL, Volumes, count_files, format_stores, open_archive};
use crate::support::memory::CONTENT;
use crate::support::{compute_name, list_errors};

const MOVED: VolumeLabel = VolumeLabel {
    volume_id: VolumeId([7; 16]),
    ..LABEL
};
const FOREIGN: VolumeLabel = VolumeLabel {
    cluster_id: ClusterId([7; 16]),
    ..LABEL
};

#[tokio::test]
async fn memory_labels_conform() {
    run_suite(&Volumes::start_memory().await).await;
}

#[tokio::test]
async fn directory_labels_conform() {
    run_suite(&Volumes::start_directories().await).await;
}

#[tokio::test]
async fn store_labels_conform() {
    run_suite(&Volumes::start_stores().await).await;
}

#[tokio::test]
async fn s3_labels_conform() {
    run_suite(&Volumes::start_s3().await).await;
}

async fn run_suite(volumes: &Volumes) {
    let opened = volumes.open_volumes();
    check_format_and_relabel(&*opened[0]).await;
    check_migration(&*opened[1]).await;
    check_concurrent_writers(&*opened[2]).await;

    // No store has its label in this map, so only the search for a map reads them.
    let stores = volumes.open_store().stores().clone();
    assert_eq!(stores.check_labels().await.len(), 3);
    let mut later = volumes.map.clone();
    later.version = 2;
    later.stores.get_mut(&StoreId(1)).unwrap().volume_id = MOVED.volume_id;
    assert_eq!(stores.write_map(&later).await.unwrap().len(), 2);
    assert_eq!(
        stores.find_map(later.compute_digest()).await,
        Ok(later.clone())
    );
    assert_eq!(read_maps(&*opened[1]).await, Ok(vec![later]));
}

/// Checks that every call fails with `mismatch`, also for a blob that is absent.
async fn assert_refused(backend: &dyn Backend, mismatch: LabelMismatch) {
    let expected = Some(BackendError::WrongLabel(mismatch));
    let [name, absent] = ["results", "absent"].map(|directory| compute_name(directory, &CONTENT));
    assert_eq!(backend.delete(&name).await.err(), expected);
    assert_eq!(backend.list("").await.err(), expected);
    assert_eq!(backend.get(&absent).await.err(), expected);
    assert_eq!(backend.get(&name).await.err(), expected);
    assert_eq!(backend.get_range(&name, 0..1).await.err(), expected);
    assert_eq!(backend.put(&absent, CONTENT).await.err(), expected);
}

async fn check_format_and_relabel(volume: &dyn Volume) {
    let (backend, name) = (
        volume.open_backend(Some(LABEL)),
        compute_name("results", &CONTENT),
    );
    assert_eq!(volume.read_label().await, Ok(None));
    assert_refused(&*backend, LabelMismatch::Unlabelled).await;
    let result = volume.write_label(MOVED, Labelled(LABEL)).await;
    assert_eq!(result, Err(LabelMismatch::Unlabelled.into()));

    assert_eq!(volume.write_label(LABEL, Empty).await, Ok(()));
    assert_eq!(volume.read_label().await, Ok(Some(LABEL)));
    assert_eq!(backend.list("").await, Ok(Vec::new()));
    backend.put(&name, CONTENT).await.unwrap();
    assert_eq!(volume.write_label(LABEL, Empty).await, Ok(()));
    for (label, condition, expected) in [
        (MOVED, Empty, LabelMismatch::OtherVolume(LABEL)),
        (FOREIGN, Empty, LabelMismatch::OtherCluster(LABEL)),
        (FOREIGN, Unlabelled, LabelMismatch::OtherCluster(LABEL)),
        (FOREIGN, Labelled(MOVED), LabelMismatch::OtherVolume(LABEL)),
    ] {
        assert_eq!(
            volume.write_label(label, condition).await,
            Err(expected.into())
        );
    }
    assert_refused(
        &*volume.open_backend(None),
        LabelMismatch::OtherCluster(LABEL),
    )
    .await;

    // `backend` has just been used, so a client that caches its check would still delete.
    for (old, new, expected) in [
        (LABEL, MOVED, LabelMismatch::OtherVolume(MOVED)),
        (MOVED, FOREIGN, LabelMismatch::OtherCluster(FOREIGN)),
    ] {
        for _ in 0..2 {
            assert_eq!(volume.write_label(new, Labelled(old)).await, Ok(()));
        }
        assert_refused(&*backend, expected).await;
        let current = volume.open_backend(Some(new));
        assert_eq!(current.list("").await, Ok(vec![name.clone()]));
        assert_eq!(current.get(&name).await, Ok(CONTENT));
    }
}

async fn check_migration(volume: &dyn Volume) {
    let (unlabelled, name) = (volume.open_backend(None), compute_name("binding", &CONTENT));
    unlabelled.put(&name, CONTENT).await.unwrap();
    let result = volume.write_label(MOVED, Empty).await;
    assert!(
        matches!(&result, Err(BackendError::NotEmpty(entry)) if entry.starts_with("binding")),
        "{result:?}"
    );
    assert_eq!(volume.read_label().await, Ok(None));
    assert_eq!(unlabelled.list("binding").await, Ok(vec![name.clone()]));
    assert_eq!(unlabelled.get(&name).await, Ok(CONTENT));
    for _ in 0..2 {
        assert_eq!(volume.write_label(MOVED, Unlabelled).await, Ok(()));
    }
    assert_eq!(
        volume.open_backend(Some(MOVED)).get(&name).await,
        Ok(CONTENT)
    );
}

async fn check_concurrent_writers(volume: &dyn Volume) {
    let mut condition = Empty;
    for step in 0..4 {
        let labels = Vec::from_iter((0..6).map(|writer| VolumeLabel {
            volume_id: VolumeId([10 * (step + 1) + writer; 16]),
            ..LABEL
        }));
        let results = join_all(labels.iter().map(|&one| volume.write_label(one, condition))).await;
        let winner = volume.read_label().await.unwrap().unwrap();
        assert!(labels.contains(&winner));
        for (label, result) in labels.into_iter().zip(results) {
            let mismatch = LabelMismatch::OtherVolume(winner).into();
            assert_eq!(result, (label == winner).then_some(()).ok_or(mismatch));
        }
        condition = Labelled(winner);
    }
}

#[tokio::test]
async fn a_deletion_pass_leaves_the_disk_of_another_cluster_alone() {
    for volumes in [
        Volumes::start_directories().await,
        Volumes::start_stores().await,
    ] {
        let root = volumes.directory.as_ref().unwrap().path();
        let mut foreign_map = volumes.map.clone();
        foreign_map.cluster_id = FOREIGN.cluster_id;
        format_stores(&foreign_map, &volumes.opener).await;
        let name = compute_name("results/1", &CONTENT);
        let foreign_backend = volumes.open_volumes()[0].open_backend(Some(FOREIGN));
        foreign_backend.put(&name, CONTENT).await.unwrap();
        for index in ["0", "1", "2"] {
            fs::rename(root.join(index), root.join(format!("foreign-{index}"))).unwrap();
        }
        format_stores(&volumes.map, &volumes.opener).await;
        volumes.open_backends()[0]
            .put(&name, CONTENT)
            .await
            .unwrap();
        let archive = open_archive(&volumes.map, &volumes.opener);
        let checkpoints = CheckpointStore::new(archive.stores().clone());

        // The first pass swaps the disk between its listing and its deletion.
        let swap_disk = |_: &_| {
            fs::rename(root.join("0"), root.join("own")).unwrap();
            fs::rename(root.join("foreign-0"), root.join("0")).unwrap();
            true
        };
        checkpoints
            .delete_where("results", swap_disk)
            .await
            .unwrap();
        checkpoints.delete_where("results", |_| true).await.unwrap();
        archive.delete(&name).await.unwrap();
        assert_eq!(foreign_backend.get(&name).await, Ok(CONTENT));
        assert_eq!(count_files(&root.join("own")), 1);

        let absent = compute_name("absent", &CONTENT);
        let errors = list_errors(archive.get(&absent).await);
        assert!(errors.contains(&LabelMismatch::OtherCluster(FOREIGN).into()));
        assert!(!archive.read_listing("results").await.unwrap().is_complete);
    }
}

#[tokio::test]
async fn a_damaged_label_is_refused_and_not_overwritten() {
    for volumes in [
        Volumes::start_directories().await,
        Volumes::start_stores().await,
    ] {
        let volumes = volumes.format().await;
        let label_path = volumes.directory.as_ref().unwrap().path().join("0/_label");
        let label = fs::read_to_string(&label_path).unwrap();
        let volume = &volumes.open_volumes()[0];
        for content in ["", &label[..60], &label.replace("version 1", "version 2")] {
            fs::write(&label_path, content).unwrap();
            assert_refused(&*volumes.open_backends()[0], LabelMismatch::Corrupt).await;
            let result = volume.write_label(LABEL, Empty).await;
            assert_eq!(result, Err(LabelMismatch::Corrupt.into()));
        }
        fs::write(&label_path, label.replace('\n', "\r\n")).unwrap();
        assert_eq!(volume.read_label().await, Ok(Some(LABEL)));
    }
}
