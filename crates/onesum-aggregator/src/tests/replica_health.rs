//! Faults of the replicas, for a busy created task beside an idle one.

use onesum_protocol::api::Membership;
use onesum_protocol::{AbortReason, MemberSet, RoundNumber, Signed, SigningKey};
use onesum_quorum::{Exclusion, LedgerMark, Watermark};
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::{wait_for_value, wait_until_async};

use super::harness::{Cluster, TestNode, crash};
use super::joins::{fetch_status, wait_until_healthy};
use super::tasks::{create_later_task, wait_for_task};

/// Returns the first task, a created one, a node, and that node's handle for the created task.
async fn start_two_tasks() -> (Cluster, Cluster, TestNode, TestNode) {
    let first = Cluster::new(2);
    let task = create_later_task(&first, "second", 2).await;
    let node = first.start_node().await;
    let handle = wait_for_task(&node, &task).await;
    (first, task, node, handle)
}

fn reboot_replicas(cluster: &Cluster, replica_count: usize) {
    let replicas = &cluster.enclave.replicas[..replica_count];
    replicas.iter().for_each(|replica| replica.stop());
    replicas.iter().for_each(|replica| replica.reboot());
}

async fn count_confirmed_replicas(task: &Cluster) -> usize {
    let states = task.enclave.connect().probe_replicas().await;
    (states.iter().flatten())
        .filter(|state| state.unconfirmed_start.is_none())
        .count()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_joined_is_healthy_only_once_every_task_is_repaired() {
    let (first, task, node, handle) = start_two_tasks().await;
    task.fill_round(&handle, 3).await;
    let repair = (node.faults).inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "batches/")
    });
    first.enclave.replicas[1].wipe();
    repair.wait_until_triggered().await;
    let probe = node.state.upgrade().unwrap().replica_probe.clone();
    let report = wait_for_value(async || {
        (probe.get_report()).filter(|report| {
            (report.states[1].as_ref()).is_ok_and(|one| one.epoch == 1 && !one.needs_task_repair)
        })
    });
    let expected = Some(Membership::Repairing);
    assert_eq!(report.await.list_statuses()[1].membership, expected);
    wait_until_async("the status shows the repair", async || {
        fetch_status(&node).await.replicas[1].membership == expected
    })
    .await;
    repair.release().await;
    wait_until_healthy(&node, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_confirm_a_task_although_an_idle_one_is_unconfirmed() {
    let (first, task, node, _) = start_two_tasks().await;
    crash(node).await;
    reboot_replicas(&first, 4);
    let quorum = task.enclave.connect();
    let states = (0..).zip(quorum.probe_replicas().await).skip(2);
    let starts = Vec::from_iter(
        states.map(|(index, state)| (index, state.unwrap().unconfirmed_start.unwrap())),
    );
    quorum.confirm_states(&starts).await.unwrap();

    let node = first.spawn_node().await;
    let handle = wait_for_task(&node, &task).await;
    task.close_round().await;
    (task.assert_aborted(&handle, 1, AbortReason::TooFewMembers)).await;
    assert_eq!(count_confirmed_replicas(&task).await, 4);
    // One task's devices confirm no other task.
    assert_eq!(count_confirmed_replicas(&first).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_confirms_every_replica_in_every_task() {
    let (first, task, node, _) = start_two_tasks().await;
    crash(node).await;
    reboot_replicas(&first, 4);
    (first.verify_ledger().await.confirm_all_tasks().await).unwrap();
    for task in [&first, &task] {
        assert_eq!(count_confirmed_replicas(task).await, 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_mark_and_watermark_abort_nothing_after_a_reboot_or_a_join() {
    for has_joined in [false, true] {
        let (first, task, node, handle) = start_two_tasks().await;
        let phones = task.fill_round(&handle, 1_000).await;
        crash(node).await;
        let (quorum, false_key) = (task.enclave.connect(), SigningKey::generate());
        let state = quorum.fetch_replica_state(3).await.unwrap();
        let true_state = quorum.fetch_replica_states(3).await.unwrap();
        let true_mark = (true_state
            .into_iter()
            .find_map(|(_, state)| state.ledger_mark))
        .unwrap();
        let mark = LedgerMark {
            sequence: 1 << 40,
            ..true_mark.statement
        };
        let held_mark = state.ledger_mark.map(|held| held.statement);
        let swap = quorum.swap_ledger_mark(3, held_mark, Signed::sign(mark, &false_key));
        swap.await.unwrap();
        let watermark = Watermark {
            task_id: task.trust().task.id(),
            round: RoundNumber::FIRST,
            members: MemberSet {
                count: 60_000,
                ..MemberSet::default()
            },
            generation: 0,
            exclusion: Exclusion::None,
        };
        let held = state.watermarks.first().map(|held| held.statement);
        let swap = quorum.swap_watermark(3, held, Signed::sign(watermark, &false_key), |_| true);
        swap.await.unwrap();

        let replicas = &first.enclave.replicas;
        match has_joined {
            true => replicas[0].wipe(),
            false => replicas[0].reboot(),
        }
        // Replica 0 catches up from the faulty replica and one other.
        wait_until_async("replica 0 is a member", async || {
            quorum.probe_replicas().await[0].is_ok()
        })
        .await;
        replicas[0].reboot();
        replicas[1].stop();
        quorum.confirm_from_peers(0, &[2, 3]).await.unwrap();
        replicas[1].restart();

        let node = first.start_node().await;
        let handle = wait_for_task(&node, &task).await;
        assert_eq!(task.read_head().await.open_round(), RoundNumber::FIRST);
        task.close_round().await;
        task.assert_published(&handle, &phones).await;
    }
}
