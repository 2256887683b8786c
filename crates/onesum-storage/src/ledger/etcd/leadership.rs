//! Measures the round trip to each member, and moves the leader's role between members.

use std::time::Duration;

use prost::Message;
use tokio::time::{Instant, timeout};
use tonic::Status;

use super::cluster::Cluster;
use super::member::Member;
use super::messages::{Request, ResponseHeader};

/// The first request may include a handshake, and any may meet a short pause.
const SAMPLE_COUNT: usize = 3;

/// A round trip this short needs no further sample.
const NEAR_LATENCY: Duration = Duration::from_millis(10);

const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);

/// What a member says about itself, without asking another.
pub struct MemberRole {
    pub member_id: u64,
    pub is_leader: bool,
    /// The shortest of a few round trips.
    pub latency: Duration,
}

/// Returns `None` if the member does not answer.
pub async fn measure_member(member: &Member) -> Option<MemberRole> {
    let mut fastest: Option<MemberRole> = None;
    for _ in 0..SAMPLE_COUNT {
        let start_time = Instant::now();
        let response = timeout(SAMPLE_TIMEOUT, member.send_probe(RoleRequest {})).await;
        let RoleResponse { header, leader_id } = response.ok()?.ok()?;
        let earlier_latency = fastest.map_or(Duration::MAX, |earlier| earlier.latency);
        let latency = earlier_latency.min(start_time.elapsed());
        fastest = Some(MemberRole {
            member_id: header.member_id,
            is_leader: header.member_id == leader_id,
            latency,
        });
        if latency <= NEAR_LATENCY {
            break;
        }
    }
    fastest
}

/// Asks the member at `leader_index` to hand its role to that at `successor_index`. etcd refuses unless
/// the first is still the leader, so a second client's request changes nothing.
pub async fn move_leader(
    cluster: &Cluster,
    leader_index: usize,
    successor_index: usize,
) -> Result<(), Status> {
    let find_member = |index: usize| {
        (cluster.members.get(index)).ok_or_else(|| Status::not_found("no member has that index"))
    };
    let successor = measure_member(find_member(successor_index)?).await;
    let successor =
        successor.ok_or_else(|| Status::unavailable("the successor does not answer"))?;
    let target_id = successor.member_id;
    (find_member(leader_index)?.send_probe(MoveLeaderRequest { target_id })).await
}

#[derive(Clone, Message)]
struct RoleRequest {}

impl Request for RoleRequest {
    const METHOD: &str = "/etcdserverpb.Maintenance/Status";
    type Response = RoleResponse;
}

#[derive(Message)]
struct RoleResponse {
    #[prost(message, required, tag = "1")]
    header: ResponseHeader,
    #[prost(uint64, tag = "4")]
    leader_id: u64,
}

#[derive(Clone, Message)]
struct MoveLeaderRequest {
    #[prost(uint64, tag = "1")]
    target_id: u64,
}

impl Request for MoveLeaderRequest {
    const METHOD: &str = "/etcdserverpb.Maintenance/MoveLeader";
    type Response = ();
}
