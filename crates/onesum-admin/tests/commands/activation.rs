//! Only an activation makes a ledger the task's, and no command works on any other.

use std::sync::Arc;

use onesum_admin::{
    ActivationOptions, AdminError, ConfigurationChange, RestoreOptions, ResultRetention,
};
use onesum_protocol::DeviceId;
use onesum_state::ledger::keys;
use onesum_state::{LedgerMismatch, StateError};
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{ClusterId, LedgerId, StoreId};

use crate::harness::*;

async fn find_mismatch(deployment: &Deployment) -> Option<LedgerMismatch> {
    match deployment.connect().verify_ledger().await {
        Ok(_) => None,
        Err(AdminError::State(StateError::LedgerMismatch(mismatch))) => Some(mismatch),
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_is_verified_only_by_three_replicas_and_at_its_endpoints() {
    let mut deployment = Deployment::start().await;
    deployment.endpoint = "https://copy/";
    let expected = LedgerMismatch::OtherEndpoints(LedgerId::Memory(0));
    assert_eq!(find_mismatch(&deployment).await, Some(expected));

    deployment.endpoint = "https://etcd/";
    let admin = deployment.connect();
    let set_endpoints = async |urls: &[&str]| {
        let ledger_endpoints = Some(urls.iter().map(|url| url.to_string()).collect());
        let change = ConfigurationChange {
            ledger_endpoints,
            ..Default::default()
        };
        admin.verify_ledger().await?.configure(change).await
    };
    let error = set_endpoints(&["https://new/"]).await.unwrap_err();
    assert!(
        matches!(error, AdminError::OwnEndpointDropped(_)),
        "{error}"
    );
    set_endpoints(&["https://etcd/", "https://new/"])
        .await
        .unwrap();
    deployment.endpoint = "https://new/";
    deployment.enclave.replicas[0].stop();
    assert_eq!(find_mismatch(&deployment).await, None);

    deployment.enclave.replicas[1].stop();
    let error = deployment.connect().verify_ledger().await.err();
    assert!(
        matches!(error, Some(AdminError::ReplicasUnavailable(_))),
        "{error:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_restore_leaves_the_task_on_its_ledger_until_the_activation_names_that() {
    let mut deployment = Deployment::start().await;
    let original = deployment.ledger.clone();
    deployment.lose_ledger();
    let report = deployment.restore().await.unwrap();
    assert_eq!(report.replaced_ledger_id, Some(LedgerId::Memory(0)));
    let error = deployment
        .connect()
        .activate(&report.ledger_id, Default::default())
        .await;
    assert!(
        matches!(error, Err(AdminError::OtherReplacedLedger { .. })),
        "{error:?}"
    );
    let restored = std::mem::replace(&mut deployment.ledger, original.clone());
    assert_eq!(find_mismatch(&deployment).await, None);

    deployment.ledger = restored;
    assert!(
        deployment
            .activate(&report, Default::default())
            .await
            .unwrap()
    );
    deployment.read_agreed_map().await;
    deployment.ledger = original;
    let expected = LedgerMismatch::OtherLedger(report.ledger_id);
    assert_eq!(find_mismatch(&deployment).await, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn a_restore_follows_a_move_instead_of_returning_to_the_original() {
    for has_snapshot in [false, true] {
        let mut deployment = Deployment::start().await;
        let snapshot = deployment.ledger.create_snapshot();
        (deployment.get_disk("moved")).restore_snapshot(&deployment.get_disk(0));
        let moved = deployment.set_store(0, build_move("moved")).await.unwrap();
        deployment.lose_ledger();
        if has_snapshot {
            deployment.ledger.restore_snapshot(&snapshot);
        }
        let report = deployment.restore().await.unwrap();
        deployment
            .activate(&report, Default::default())
            .await
            .unwrap();
        assert_eq!(deployment.read_agreed_map().await.stores, moved.stores);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_map_is_activated_only_on_request() {
    let mut deployment = Deployment::start().await;
    let snapshot = Arc::new(deployment.ledger.create_snapshot());
    for index in 0..4 {
        let name = format!("moved-{index}");
        deployment
            .get_disk(&name)
            .restore_snapshot(&deployment.get_disk(index));
    }
    let originals =
        Vec::from_iter((0..4).map(|index| deployment.get_disk(index).create_snapshot()));
    for index in 0..4 {
        deployment
            .set_store(index, build_move(format!("moved-{index}")))
            .await
            .unwrap();
    }
    (0..)
        .zip(&originals)
        .for_each(|(index, disk)| deployment.get_disk(index).restore_snapshot(disk));
    let moved = deployment.read_agreed_map().await;

    deployment.ledger = Arc::new(snapshot.create_snapshot());
    let report = deployment.restore().await.unwrap();
    let error = deployment
        .activate(&report, Default::default())
        .await
        .unwrap_err();
    assert!(matches!(error, AdminError::MapLost(5)), "{error}");
    let options = RestoreOptions {
        backup: None,
        store_addresses: vec![build_address("moved-2")],
    };
    deployment.connect().restore(options).await.unwrap();
    deployment
        .activate(&report, Default::default())
        .await
        .unwrap();
    assert_eq!(deployment.read_agreed_map().await.stores, moved.stores);

    deployment.ledger = snapshot;
    let report = deployment.restore().await.unwrap();
    let options = ActivationOptions {
        accepts_lost_map: true,
        ..ActivationOptions::default()
    };
    deployment.activate(&report, options).await.unwrap();
    let map = deployment.read_agreed_map().await;
    assert_eq!(
        (map.version, &map.stores[&StoreId(0)].address),
        (7, &build_address(0))
    );
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_without_stores_is_activated_before_they_are_formatted() {
    let (mut deployment, directory) = (Deployment::start().await, tempfile::tempdir().unwrap());
    let blobs = deployment.open_blobs().await;
    blobs.put("results/1", "sum".into()).await.unwrap();
    let admin = deployment.connect();
    let ledger = admin.verify_ledger().await.unwrap();
    ledger
        .write_backup(directory.path(), ResultRetention::All)
        .await
        .unwrap();
    deployment.ledger = Arc::new(deployment.ledger.create_snapshot());
    (0..4).for_each(|index| deployment.get_disk(index).clear());

    let options = RestoreOptions {
        backup: Some(directory.path().into()),
        ..build_restore_options()
    };
    let error = deployment
        .connect()
        .restore(options.clone())
        .await
        .unwrap_err();
    let AdminError::StoresNotRestored {
        replaced_ledger_id: Some(replaced_id),
        ..
    } = error
    else {
        panic!("{error}");
    };
    deployment
        .connect()
        .activate(&replaced_id, Default::default())
        .await
        .unwrap();
    for index in 0..4 {
        deployment.set_store(index, build_format()).await.unwrap();
    }
    let report = deployment.connect().restore(options).await.unwrap();
    assert_eq!(
        (
            report.replaced_ledger_id,
            report.backup.unwrap().copied_count
        ),
        (None, 1)
    );
    deployment.read_agreed_map().await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_ledger_takes_no_map_from_another_cluster() {
    let (mut deployment, other) = (Deployment::start().await, Deployment::new());
    other
        .connect()
        .format(&build_plan(), ClusterId([2; 16]))
        .await
        .unwrap();
    deployment.lose_ledger();
    deployment.get_disk(0).restore_snapshot(&other.get_disk(0));
    let error = deployment.restore().await.unwrap_err();
    assert!(matches!(error, AdminError::MixedClusters(..)), "{error}");

    (0..4).for_each(|index| deployment.get_disk(index).clear());
    let error = deployment.restore().await.unwrap_err();
    assert!(matches!(error, AdminError::MapMissing(_)), "{error}");

    // These disks have no certificate, so only the replicas show that they are not the task's.
    (0..4).for_each(|index| {
        deployment
            .get_disk(index)
            .restore_snapshot(&other.get_disk(index))
    });
    let report = deployment.restore().await.unwrap();
    let error = deployment
        .activate(&report, Default::default())
        .await
        .unwrap_err();
    assert!(matches!(error, AdminError::MapLost(1)), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_revocation_is_repeated_before_the_ledger_is_active() {
    let (deployment, device_id) = (Deployment::start().await, DeviceId([7; 16]));
    let (snapshot, admin) = (deployment.ledger.create_snapshot(), deployment.connect());
    let ledger = admin.verify_ledger().await.unwrap();
    ledger.revoke_devices(&[device_id]).await.unwrap();
    deployment.ledger.restore_snapshot(&snapshot);
    let error = admin
        .activate(&LedgerId::Memory(0), Default::default())
        .await;
    assert!(
        matches!(error, Err(AdminError::RevocationsLost(1))),
        "{error:?}"
    );

    // The command crashes directly after the commit that activates the ledger.
    let faults = FaultInjector::new();
    let crash = faults.inject_once(Fault::BlockAfter, |call| {
        call.matches(CallKind::Commit, keys::MAP)
    });
    let crashing = deployment.connect_through(&faults, deployment.enclave.to_links());
    let options = ActivationOptions {
        accepts_lost_revocations: true,
        revoked_devices: vec![device_id],
        ..ActivationOptions::default()
    };
    tokio::select! {
        () = crash.wait_until_triggered() => {}
        result = crashing.activate(&LedgerId::Memory(0), options) => panic!("{result:?}"),
    }
    assert_eq!(find_mismatch(&deployment).await, None);
    assert_eq!(admin.list_revoked_devices().await.unwrap(), [device_id]);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_from_before_a_recovery_takes_the_recovered_map() {
    let deployment = Deployment::start().await;
    let snapshot = deployment.ledger.create_snapshot();
    let recovered = deployment.recover().await;

    deployment.ledger.restore_snapshot(&snapshot);
    assert_eq!(
        find_mismatch(&deployment).await,
        Some(LedgerMismatch::LostEpoch)
    );
    let report = deployment
        .connect()
        .restore(RestoreOptions::default())
        .await
        .unwrap();
    assert_eq!(report.replaced_ledger_id, None);
    assert_eq!(deployment.read_agreed_map().await, recovered);
}
