//! Decides whether etcd's leader should hand over its role. Every commit waits for the leader's link.

use std::time::Duration;

use onesum_storage::MemberHealth;

/// A faster leader is never worth an election's pause.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(50);

const MIN_SLOWNESS_FACTOR: u32 = 4;

/// Returns the index of a leader that is far from this node while a majority of members is near, and
/// that of the nearest member.
///
/// Two majorities share a member, so two nodes that are each near one are near each other, and agree. A node
/// in a far region, or on the slow leader's host, is near no majority and never acts.
pub(crate) fn find_slow_leader(members: &[MemberHealth]) -> Option<(usize, usize)> {
    let leader_index = members.iter().position(|member| member.is_leader)?;
    let leader_latency = (members[leader_index].latency).filter(|&one| one >= MIN_SLOW_LATENCY)?;
    let near = (members.iter().enumerate())
        .filter(|(_, member)| member.error.is_none())
        .filter_map(|(index, member)| Some((member.latency?, index)))
        .filter(|&(latency, _)| latency * MIN_SLOWNESS_FACTOR <= leader_latency);
    let (_, successor_index) = near.clone().min()?;
    (near.count() > members.len() / 2).then_some((leader_index, successor_index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_near_a_working_majority_replaces_the_leader() {
        let find_successor = |latencies_ms: &[u64], failed_index| {
            let members = (latencies_ms.iter().enumerate()).map(|(index, &latency)| MemberHealth {
                url: "http://etcd".parse().unwrap(),
                error: (Some(index) == failed_index).then(String::new),
                is_leader: index == 0,
                latency: Some(Duration::from_millis(latency)),
            });
            find_slow_leader(&Vec::from_iter(members)).map(|(_, successor)| successor)
        };
        assert_eq!(find_successor(&[200, 3, 1], None), Some(2));
        assert_eq!(find_successor(&[200, 200, 2, 1, 3], None), Some(3));
        assert_eq!(find_successor(&[200, 3, 1], Some(1)), None);
        for latencies_ms in [[49, 1, 1], [125, 126, 124], [1, 200, 200], [125, 1, 125]] {
            assert_eq!(find_successor(&latencies_ms, None), None);
        }
    }
}
