//! Asks several replicas at once, and returns as soon as enough of them agree.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};

use crate::{QuorumError, ReplicaError};

/// Runs `ask_replica` for each of `indexes` until `required_count` of them return the same key.
/// Returns that key with each of those replicas' index and value, by ascending index.
///
/// It fails as soon as too few replicas remain, without waiting for them.
pub(crate) async fn gather_matching<K: PartialEq, V, F>(
    indexes: impl IntoIterator<Item = u8>,
    required_count: usize,
    ask_replica: impl Fn(u8) -> F,
) -> Result<(K, Vec<(u8, V)>), QuorumError>
where
    F: Future<Output = Result<(K, V), ReplicaError>>,
{
    let mut pending = ask_replicas(indexes, ask_replica);
    let mut groups: Vec<(K, Vec<(u8, V)>)> = Vec::new();
    let mut failures = Vec::new();
    while let Some((replica_index, result)) = pending.next().await {
        match result {
            Ok((key, value)) => {
                let position = groups.iter().position(|group| group.0 == key);
                let mut group =
                    position.map_or((key, Vec::new()), |index| groups.swap_remove(index));
                group.1.push((replica_index, value));
                if group.1.len() == required_count {
                    group.1.sort_by_key(|(replica_index, _)| *replica_index);
                    return Ok(group);
                }
                groups.push(group);
            }
            Err(error) => failures.push((replica_index, error)),
        }
        let largest_count = groups.iter().map(|group| group.1.len()).max();
        if largest_count.unwrap_or(0) + pending.len() < required_count {
            break;
        }
    }
    if groups.len() > 1 {
        let disagreement = ReplicaError::from_invalid("it differs from another replica's");
        let replies = groups.iter().flat_map(|group| &group.1);
        failures.extend(replies.map(|(replica_index, _)| (*replica_index, disagreement.clone())));
    }
    Err(QuorumError::from_failures(failures))
}

/// Like [`gather_matching`], for replies that need not agree.
pub(crate) async fn gather_replies<V, F>(
    indexes: impl IntoIterator<Item = u8>,
    required_count: usize,
    ask_replica: impl Fn(u8) -> F,
) -> Result<Vec<(u8, V)>, QuorumError>
where
    F: Future<Output = Result<V, ReplicaError>>,
{
    let ask_with_unit_key = |index| ask_replica(index).map_ok(|value| ((), value));
    let gather = gather_matching(indexes, required_count, ask_with_unit_key);
    Ok(gather.await?.1)
}

/// Waits for the reply of each of `indexes`, and returns them in that order, or else every error.
pub(crate) async fn gather_all<V, F>(
    indexes: &[u8],
    ask_replica: impl Fn(u8) -> F,
) -> Result<Vec<V>, QuorumError>
where
    F: Future<Output = Result<V, ReplicaError>>,
{
    let results = futures::future::join_all(indexes.iter().copied().map(ask_replica)).await;
    let (mut values, mut failures) = (Vec::new(), Vec::new());
    for (&replica_index, result) in indexes.iter().zip(results) {
        match result {
            Ok(value) => values.push(value),
            Err(error) => failures.push((replica_index, error)),
        }
    }
    match failures.is_empty() {
        true => Ok(values),
        false => Err(QuorumError::from_failures(failures)),
    }
}

/// Runs `ask_replica` for each of `indexes`, and yields each result with its replica index.
pub(crate) fn ask_replicas<F: Future>(
    indexes: impl IntoIterator<Item = u8>,
    ask_replica: impl Fn(u8) -> F,
) -> FuturesUnordered<impl Future<Output = (u8, F::Output)>> {
    (indexes.into_iter())
        .map(|index| ask_replica(index).map(move |result| (index, result)))
        .collect()
}

/// Checks that a link leads to the replica that it is configured for.
pub(crate) fn require_replica(actual_index: u8, expected_index: u8) -> Result<(), ReplicaError> {
    if actual_index != expected_index {
        return Err(ReplicaError::InvalidReply(format!(
            "it is from replica {actual_index}; check the order of enclave_urls"
        )));
    }
    Ok(())
}
