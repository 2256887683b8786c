//! A view whose log is deleted or rolled back while its head looks current.

use std::sync::Arc;

use onesum_protocol::RoundNumber;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{Ledger, Transaction};

use super::harness::{Cluster, crash};
use crate::AggregatorError;
use crate::ledger::{LedgerView, keys};

const ROUND: RoundNumber = RoundNumber::FIRST;

fn create_view(cluster: &Cluster, faults: &FaultInjector) -> LedgerView {
    let ledger = faults.wrap_ledger(Arc::new(cluster.ledger.clone()));
    LedgerView::new(
        ledger,
        &cluster.trust().task,
        cluster.settings.round_duration,
    )
}

/// Otherwise a lookup would answer `no_receipt` to a member.
#[tokio::test(flavor = "multi_thread")]
async fn a_round_that_finishes_during_a_refresh_is_not_shown_open_without_its_members() {
    for delayed_key in ["/tips/", "/log/"] {
        let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
        let node = cluster.start_node().await;
        cluster.fill_round(&node, 1).await;
        let scan = faults.inject_once(Fault::BlockBefore, |call| {
            call.matches(CallKind::Scan, delayed_key)
        });
        let finish_round = async {
            scan.wait_until_triggered().await;
            cluster.close_round().await;
            cluster.fetch_outcome(&node, ROUND).await;
            scan.release().await;
        };
        let view = create_view(&cluster, &faults);
        let (head, ()) = tokio::join!(view.refresh(), finish_round);
        assert_eq!(head.unwrap().pending_round(), ROUND.next(), "{delayed_key}");
    }
}

/// A rollback to a time after the clock's last tick changes nothing in the head.
#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_that_removes_only_batches_is_detected() {
    for kept_count in [0, 1] {
        let cluster = Cluster::new(2);
        let node = cluster.start_node().await;
        cluster.fill_round(&node, kept_count).await;
        let tips_prefix = keys::build_tips_prefix(ROUND);
        let old_tips = cluster.ledger.scan(&tips_prefix, "").await.unwrap();
        cluster.fill_round(&node, 1).await;
        crash(node).await;
        let view = create_view(&cluster, &FaultInjector::new());
        view.refresh().await.unwrap();

        let rollback = match old_tips.into_iter().next() {
            Some(tip) => Transaction::new().put(tip.key, tip.value),
            None => Transaction::new().delete_prefix(tips_prefix),
        };
        let _ = cluster.ledger.commit(rollback).await.unwrap();
        let result = view.refresh().await;
        assert!(
            matches!(result, Err(AggregatorError::LedgerRewound)),
            "{kept_count}"
        );
    }
}
