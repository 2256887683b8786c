//! A node whose view of the ledger is behind what another node has served.

use onesum_protocol::RoundNumber;
use onesum_protocol::api::{self, ErrorCode};
use onesum_storage::testing::{CallKind, Fault};

use super::harness::{Cluster, get_code};

#[tokio::test(flavor = "multi_thread")]
async fn a_finished_round_is_never_reported_as_pending() {
    for fault in [Fault::BlockBefore, Fault::BlockAfter, Fault::FailBefore] {
        let cluster = Cluster::new(2);
        let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
        let reads = (stale.faults).inject_always(fault, |call| call.kind == CallKind::Scan);
        reads.wait_until_triggered().await;
        cluster.close_round().await;
        cluster.fetch_outcome(&current, RoundNumber::FIRST).await;

        let paths = [api::build_outcome_path, api::build_members_path]
            .map(|build| build(RoundNumber::FIRST));
        for path in &paths {
            assert_eq!(
                get_code(stale.get(path).await),
                Some(ErrorCode::Unavailable)
            );
        }
        reads.release().await;
        for path in &paths {
            stale.get(path).await.unwrap();
        }
    }
}
