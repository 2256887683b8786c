//! Promises that the README's known issues break. Each test panics at its promise's assertion.

use onesum_quorum::ReplicaError;

use crate::harness::*;
use crate::recoveries::start_recovered_copy;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the original has lost its empty replica")]
async fn recovered_copy_leaves_an_empty_replica_of_the_original_in_its_history() {
    let (original, quorum, _) = start_round().await;
    let copy = start_recovered_copy(&original, &quorum);
    original.replicas[3].wipe();
    let mixed_quorum = connect_to(
        &copy,
        &[&copy.replicas[..3], &original.replicas[3..]].concat(),
    );
    mixed_quorum.probe_replicas().await;
    assert_ne!(
        quorum.probe_replicas().await[3],
        Err(ReplicaError::LaterEpoch(Box::new(copy.fixture.trust))),
        "known issue: the original has lost its empty replica"
    );
}
