//! The receipts that devices present during the wait after a reboot.

use bytes::Bytes;
use onesum_protocol::api::{self, ErrorCode, Problem};
use onesum_protocol::{Device, DeviceConfirmation, Document, Receipt, Signed, SigningKey, Witness};
use onesum_testing::wait_until_async;

use super::harness::{Cluster, TestNode, crash, get_code, send};

#[derive(Clone, Copy, Debug)]
enum RequestKind {
    Confirmation,
    Upload,
    Witness,
}

const REQUEST_KINDS: [RequestKind; 3] = [
    RequestKind::Confirmation,
    RequestKind::Upload,
    RequestKind::Witness,
];

/// What a reboot reverts to the snapshot.
#[derive(Clone, Copy, PartialEq)]
enum RevertScope {
    Ledger,
    /// The stores then lack the snapshot's checkpoint, which a later commit has deleted.
    LedgerAndReplicas,
    AllDisks,
}

async fn present_receipt(
    cluster: &Cluster,
    node: &TestNode,
    kind: RequestKind,
    receipt: &Receipt,
) -> Result<Bytes, Problem> {
    let post = |path, body| node.http.post(node.url.clone() + path).body(body);
    let request = match kind {
        RequestKind::Confirmation => {
            let nonce = cluster.read_head().await.find_confirmation_nonce().unwrap();
            let device = cluster.enclave.fixture.derive_device(0);
            let confirmation = DeviceConfirmation::sign(&cluster.trust().task, nonce, &device);
            post(api::CONFIRMATION_PATH, confirmation.to_bytes())
        }
        RequestKind::Upload => {
            node.build_upload(&cluster.prepare_phones(&cluster.fetch_open_round(node).await, 1)[0])
        }
        RequestKind::Witness => post(api::WITNESS_PATH, Witness::default().to_bytes()),
    };
    send(request.header(api::LAST_RECEIPT_HEADER, api::encode_base64(receipt))).await
}

async fn obtain_receipt(cluster: &Cluster, node: &TestNode) -> (Receipt, Device) {
    let phone = cluster.fill_round(node, 1).await.remove(0);
    let body = node.get(&phone.build_path()).await.unwrap();
    (Receipt::from_bytes(&body).unwrap(), phone.device)
}

/// Reboots on a snapshot of the ledger. Returns the new node, a receipt from before the snapshot, and two
/// from after it: of the open round and of the next. The device holds the first of those two.
async fn reboot_on_snapshot(
    cluster: &Cluster,
    scope: RevertScope,
) -> (TestNode, [Receipt; 3], Device) {
    let replicas = &cluster.enclave.replicas;
    let stop_node = async |node| {
        crash(node).await;
        cluster.wait_until_replicas_are_idle().await;
    };
    // This earlier wait keeps round 1 without an outcome.
    stop_node(cluster.start_node().await).await;
    replicas.iter().for_each(|replica| replica.reboot());
    let node = cluster.start_node().await;
    let (kept, _) = obtain_receipt(cluster, &node).await;
    let snapshot = cluster.ledger.create_snapshot();
    let disks = cluster.take_replica_snapshots();
    let volumes = Vec::from_iter(cluster.stores.iter().map(|store| store.create_snapshot()));
    let (of_open_round, device) = obtain_receipt(cluster, &node).await;
    cluster.close_round().await;
    let (of_next_round, _) = obtain_receipt(cluster, &node).await;
    stop_node(node).await;

    cluster.ledger.restore_snapshot(&snapshot);
    if scope == RevertScope::AllDisks {
        (cluster.stores.iter().zip(&volumes))
            .for_each(|(store, volume)| store.restore_snapshot(volume));
    }
    for (replica, disk) in replicas.iter().zip(&disks) {
        if scope != RevertScope::Ledger {
            replica.roll_back(disk);
        }
        replica.reboot();
    }
    let node = cluster.spawn_node().await;
    wait_until_async("the node has checked the checkpoints", async || {
        node.get("/readyz").await.err().is_none_or(|problem| {
            scope == RevertScope::LedgerAndReplicas && problem.detail.contains("lost a checkpoint")
        })
    })
    .await;
    (node, [kept, of_open_round, of_next_round], device)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_authentic_receipt_that_the_ledger_and_the_replicas_lack_halts_with_any_request() {
    for (scope, kind, receipt_index) in [
        (RevertScope::AllDisks, RequestKind::Confirmation, 1),
        (RevertScope::AllDisks, RequestKind::Upload, 1),
        (RevertScope::AllDisks, RequestKind::Witness, 2),
        // A node without the checkpoint takes no upload.
        (RevertScope::LedgerAndReplicas, RequestKind::Confirmation, 1),
        (RevertScope::LedgerAndReplicas, RequestKind::Witness, 2),
    ] {
        let cluster = Cluster::new(2);
        let (node, receipts, _) = reboot_on_snapshot(&cluster, scope).await;
        let lost = &receipts[receipt_index];
        let forged = Signed::sign(lost.statement, &SigningKey::generate());
        let reply = present_receipt(&cluster, &node, kind, &forged).await;
        assert_eq!(get_code(reply), Some(ErrorCode::InvalidSignature));
        assert!(cluster.read_head().await.rollback.is_none());

        let reply = present_receipt(&cluster, &node, kind, lost).await;
        assert_eq!(reply.is_err(), matches!(kind, RequestKind::Upload));
        let head = cluster.read_head().await;
        assert!(head.rollback.is_some(), "{kind:?}");
        assert!(
            head.list_confirming_devices(&cluster.ledger)
                .await
                .unwrap()
                .is_empty()
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_that_only_the_ledger_lacks_halts_nothing() {
    let cluster = Cluster::new(2);
    let (node, receipts, _) = reboot_on_snapshot(&cluster, RevertScope::Ledger).await;
    for receipt in &receipts {
        for kind in REQUEST_KINDS {
            (present_receipt(&cluster, &node, kind, receipt).await).unwrap();
        }
    }
    assert!(cluster.read_head().await.rollback.is_none());
}
