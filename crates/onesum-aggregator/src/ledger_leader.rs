//! Decides whether etcd's leader should hand over its role. Every commit waits for the leader's link and disk.

use std::time::Duration;

use onesum_storage::MemberHealth;

/// A faster leader is never worth an election's pause.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(50);

const MIN_SLOWNESS_FACTOR: u32 = 4;

/// Returns the index of a leader that is far from this node while a majority of members is near, and
/// that of the nearest member. A member's distance is its round trip and one sync of its disk.
///
/// Two majorities share a member, so two nodes that are each near one are near each other, and agree. A node
/// in a far region, or behind the leader's slow link, is near no majority and never acts.
pub(crate) fn find_slow_leader(members: &[MemberHealth]) -> Option<(usize, usize)> {
    let leader_index = members.iter().position(|member| member.is_leader)?;
    // A disk that was not measured must not pass for a fast one.
    let compares_disks = members
        .iter()
        .all(|member| member.sync_latency.is_some() || member.latency.is_none());
    let sum_latencies = |member: &MemberHealth| {
        let sync_latency = member.sync_latency.filter(|_| compares_disks);
        Some(
            member
                .latency?
                .saturating_add(sync_latency.unwrap_or_default()),
        )
    };
    let leader_latency =
        sum_latencies(&members[leader_index]).filter(|&one| one >= MIN_SLOW_LATENCY)?;
    let near = (members.iter().enumerate())
        .filter(|(_, member)| member.error.is_none())
        .filter_map(|(index, member)| Some((sum_latencies(member)?, index)))
        .filter(|&(latency, _)| latency <= leader_latency / MIN_SLOWNESS_FACTOR);
    let (_, successor_index) = near.clone().min()?;
    (near.count() > members.len() / 2).then_some((leader_index, successor_index))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first member is the leader.
    fn describe_members(latencies_ms: &[u64]) -> Vec<MemberHealth> {
        let members = (latencies_ms.iter().enumerate()).map(|(index, &latency)| MemberHealth {
            url: "http://etcd".parse().unwrap(),
            error: None,
            is_leader: index == 0,
            latency: Some(Duration::from_millis(latency)),
            sync_latency: None,
        });
        members.collect()
    }

    #[test]
    fn only_a_node_near_a_working_majority_replaces_the_leader() {
        let find_successor = |latencies_ms: &[u64], failed_index: Option<usize>| {
            let mut members = describe_members(latencies_ms);
            if let Some(index) = failed_index {
                members[index].error = Some(String::new());
            }
            find_slow_leader(&members).map(|(_, successor)| successor)
        };
        assert_eq!(find_successor(&[200, 3, 1], None), Some(2));
        assert_eq!(find_successor(&[200, 200, 2, 1, 3], None), Some(3));
        assert_eq!(find_successor(&[200, 3, 1], Some(1)), None);
        for latencies_ms in [[49, 1, 1], [125, 126, 124], [1, 200, 200], [125, 1, 125]] {
            assert_eq!(find_successor(&latencies_ms, None), None);
        }
    }

    #[test]
    fn a_slow_disk_counts_only_beside_a_majority_of_fast_ones() {
        for (sync_latencies_ms, expected) in [
            ([Some(200), Some(2), Some(9)], Some((0, 1))),
            ([Some(200), Some(2), Some(180)], None),
            ([Some(200), None, None], None),
            ([Some(2), Some(200), Some(2)], None),
        ] {
            let mut members = describe_members(&[1, 2, 1]);
            for (member, latency) in members.iter_mut().zip(sync_latencies_ms) {
                member.sync_latency = latency.map(Duration::from_millis);
            }
            assert_eq!(find_slow_leader(&members), expected);
        }
    }
}
