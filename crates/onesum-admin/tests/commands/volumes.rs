//! No command takes a wrong, empty or superseded disk for a store, or changes such a disk.

use bytes::Bytes;
use onesum_admin::{AdminError, FormatStatus, RepairMode, StoreChange};
use onesum_storage::{Backend, BackendError, BlobName, ClusterId, StoreId};

use crate::harness::*;

async fn write_stray_blob(deployment: &Deployment, disk: &str) {
    let (directory, digest) = (
        "results/1".into(),
        onesum_protocol::Digest::hash_bytes(b"sum").0,
    );
    let name = BlobName { directory, digest };
    deployment
        .get_disk(disk)
        .put(&name, Bytes::from("sum"))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn format_labels_no_disk_of_a_deployment_that_exists() {
    let mut deployment = Deployment::start().await;
    deployment.get_disk(0).clear();
    let (mut plan, cluster_id) = (build_plan(), ClusterId([2; 16]));
    let status = deployment.connect().format(&plan, cluster_id).await;
    assert_eq!(status.unwrap(), FormatStatus::AlreadyFormatted);
    plan.stores.pop();
    let error = deployment
        .connect()
        .format(&plan, cluster_id)
        .await
        .unwrap_err();
    assert!(matches!(error, AdminError::OtherMap), "{error}");

    deployment.lose_ledger();
    let error = deployment
        .connect()
        .format(&plan, cluster_id)
        .await
        .unwrap_err();
    assert!(
        matches!(error, AdminError::VolumeInUse { id: StoreId(1), .. }),
        "{error}"
    );
    assert_eq!(deployment.read_disk(0).await, (None, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn format_refuses_a_disk_with_files_and_takes_a_corrected_plan() {
    let (deployment, mut plan) = (Deployment::new(), build_plan());
    write_stray_blob(&deployment, "2").await;
    let error = deployment
        .connect()
        .format(&plan, ClusterId([1; 16]))
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            AdminError::Label {
                id: StoreId(2),
                error: BackendError::NotEmpty(_),
                ..
            }
        ),
        "{error}"
    );
    assert!(!error.is_transient());
    plan.stores[2].address = build_address("other");
    deployment
        .connect()
        .format(&plan, ClusterId([2; 16]))
        .await
        .unwrap();
    assert_eq!(
        deployment.open_blobs().await.stores().check_labels().await,
        []
    );
    assert_eq!(deployment.read_disk(2).await.0, None);
}

#[tokio::test(start_paused = true)]
async fn set_store_and_add_store_refuse_every_disk_but_the_right_one() {
    let deployment = Deployment::start().await;
    (deployment.get_disk("moved")).restore_snapshot(&deployment.get_disk(1));
    deployment.set_store(1, build_move("moved")).await.unwrap();
    (deployment.get_disk("sibling")).restore_snapshot(&deployment.get_disk(2));
    let other = Deployment::new();
    other
        .connect()
        .format(&build_plan(), ClusterId([2; 16]))
        .await
        .unwrap();
    (deployment.get_disk("foreign")).restore_snapshot(&other.get_disk(1));
    write_stray_blob(&deployment, "unlabelled").await;

    let (map, admin) = (deployment.read_agreed_map().await, deployment.connect());
    let ledger = admin.verify_ledger().await.unwrap();
    for name in ["1", "sibling", "foreign", "unlabelled"] {
        let contents = deployment.read_disk(name).await;
        let format = StoreChange {
            is_formatted: true,
            ..build_move(name)
        };
        let errors = [
            deployment.set_store(1, build_move(name)).await.unwrap_err(),
            deployment.set_store(1, format).await.unwrap_err(),
            ledger.add_store(build_new_store(name)).await.unwrap_err(),
        ];
        let expected = match name {
            "unlabelled" => ["add --format", "not empty", "not empty"],
            _ => [
                "is another store, or a copy",
                "already has the label",
                "its label is",
            ],
        };
        for (message, expected) in errors.map(|error| error.to_string()).iter().zip(expected) {
            assert!(
                message.contains(&format!("disk-{name}")) && message.contains(expected),
                "{message}"
            );
        }
        assert_eq!(deployment.read_disk(name).await, contents);
    }
    assert_eq!(deployment.read_agreed_map().await, map);
}

#[tokio::test(start_paused = true)]
async fn an_emptied_store_is_used_only_after_its_format() {
    let deployment = Deployment::start().await;
    let admin = deployment.connect();
    let ledger = admin.verify_ledger().await.unwrap();
    let id = ledger.add_store(build_new_store("added")).await.unwrap();
    deployment.get_disk("added").clear();
    assert_eq!(
        ledger.add_store(build_new_store("added")).await.unwrap(),
        id
    );
    let report = ledger.repair_stores(RepairMode::List).await.unwrap();
    let [failure] = &report.unreachable_backends[..] else {
        panic!("{report:?}");
    };
    assert!(
        failure.contains("`onesum set-store store-4 --address disk-added --format`"),
        "{failure}"
    );
    assert_eq!(deployment.read_disk("added").await, (None, Vec::new()));

    ledger.set_store(id, build_format()).await.unwrap();
    assert!(
        ledger
            .repair_stores(RepairMode::List)
            .await
            .unwrap()
            .is_complete()
    );
}

#[tokio::test(start_paused = true)]
async fn the_disk_of_a_removed_store_is_not_added_again() {
    let deployment = Deployment::start().await;
    let admin = deployment.connect();
    let ledger = admin.verify_ledger().await.unwrap();
    let id = ledger.add_store(build_new_store("added")).await.unwrap();
    write_stray_blob(&deployment, "added").await;
    (ledger
        .remove_store(id, onesum_admin::LostResults::Refuse)
        .await)
        .unwrap();
    let error = ledger
        .add_store(build_new_store("added"))
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            AdminError::Label {
                error: BackendError::WrongLabel(_),
                ..
            }
        ),
        "{error}"
    );
    deployment.get_disk("added").clear();
    assert_eq!(
        ledger.add_store(build_new_store("added")).await.unwrap(),
        StoreId(5)
    );
}
