//! Changes the address at which the other etcd members reach one, or replaces a member.

use std::time::Duration;

use onesum_transport::ClientTls;
use prost::Message;
use tokio::time::{sleep, timeout};
use url::Url;

use super::messages::Request;
use super::{BULK_TIMEOUT, EtcdLedger, REQUEST_TIMEOUT};
use crate::LedgerError;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Gives the member `name` of the cluster at `endpoints` the peer URL `peer_url`. It can be repeated.
pub async fn set_etcd_peer_url(
    endpoints: &[Url],
    tls: &ClientTls,
    name: &str,
    peer_url: &str,
) -> Result<(), LedgerError> {
    let cluster = EtcdLedger::open(endpoints, "", Some(tls))?.cluster;
    let update_member = async || {
        let members = cluster
            .send_with_retries(MemberListRequest {})
            .await?
            .members;
        let member = (members.into_iter().find(|member| member.name == name))
            .ok_or_else(|| tonic::Status::not_found(format!("no member is named {name}")))?;
        let peer_urls = vec![peer_url.to_owned()];
        if member.peer_urls == peer_urls {
            return Ok(());
        }
        (cluster.send_with_retries(MemberUpdateRequest {
            id: member.id,
            peer_urls,
        }))
        .await
    };
    retry_change(update_member).await
}

/// Removes the member `name`, whose data is lost, and lets an empty one join at `peer_url`. It can be repeated,
/// also with another `peer_url`. `other_peer_urls` are those of the other members. Returns the new member's id.
pub async fn replace_etcd_member(
    endpoints: &[Url],
    tls: &ClientTls,
    name: &str,
    peer_url: &str,
    other_peer_urls: &[String],
) -> Result<u64, LedgerError> {
    let (cluster, peer_urls) = (
        EtcdLedger::open(endpoints, "", Some(tls))?.cluster,
        vec![peer_url.to_owned()],
    );
    let replace_member = async || -> Result<u64, tonic::Status> {
        let members = cluster
            .send_with_retries(MemberListRequest {})
            .await?
            .members;
        // A member has no name until its first start.
        let is_replaced = |member: &&ListedMember| {
            let is_expected = |url: &String| url == peer_url || other_peer_urls.contains(url);
            member.name == name
                || (member.name.is_empty() && !member.peer_urls.iter().any(is_expected))
        };
        for member in members.iter().filter(is_replaced) {
            cluster
                .send_once(MemberRemoveRequest { id: member.id })
                .await?;
        }
        let is_added =
            |member: &&ListedMember| !is_replaced(member) && member.peer_urls == peer_urls;
        if let Some(member) = members.iter().find(is_added) {
            return Ok(member.id);
        }
        let peer_urls = peer_urls.clone();
        let response = cluster.send_once(MemberAddRequest { peer_urls }).await?;
        (response.member.map(|member| member.id))
            .ok_or_else(|| tonic::Status::internal("the reply lacks the added member"))
    };
    retry_change(replace_member).await
}

/// Whether the member `name` of the cluster at `endpoints` has joined it, which gives a member its name.
pub async fn has_etcd_member(
    endpoints: &[Url],
    tls: &ClientTls,
    name: &str,
) -> Result<bool, LedgerError> {
    let cluster = EtcdLedger::open(endpoints, "", Some(tls))?.cluster;
    let response = retry_change(|| cluster.send_with_retries(MemberListRequest {})).await?;
    Ok(response.members.iter().any(|member| member.name == name))
}

/// Repeats `change_members` until it succeeds. etcd refuses a change until its members have been connected for 5 s.
/// Its leader also ignores a change, without a reply, while it has not applied the previous one.
async fn retry_change<T, F: Future<Output = Result<T, tonic::Status>>>(
    change_members: impl Fn() -> F,
) -> Result<T, LedgerError> {
    let mut last_error = "no member answers".to_owned();
    let attempts = async {
        loop {
            match timeout(REQUEST_TIMEOUT, change_members()).await {
                Ok(Ok(value)) => return value,
                Ok(Err(status)) => status.message().clone_into(&mut last_error),
                Err(_) => {}
            }
            sleep(RETRY_DELAY).await;
        }
    };
    let result = timeout(BULK_TIMEOUT, attempts).await;
    result.map_err(|_| LedgerError::Unavailable(last_error))
}

#[derive(Clone, Message)]
struct MemberRemoveRequest {
    #[prost(uint64, tag = "1")]
    id: u64,
}

impl Request for MemberRemoveRequest {
    const METHOD: &str = "/etcdserverpb.Cluster/MemberRemove";
    type Response = ();
}

#[derive(Clone, Message)]
struct MemberAddRequest {
    #[prost(string, repeated, tag = "1")]
    peer_urls: Vec<String>,
}

impl Request for MemberAddRequest {
    const METHOD: &str = "/etcdserverpb.Cluster/MemberAdd";
    type Response = MemberAddResponse;
}

#[derive(Message)]
struct MemberAddResponse {
    #[prost(message, optional, tag = "2")]
    member: Option<ListedMember>,
}

#[derive(Clone, Message)]
struct MemberListRequest {}

impl Request for MemberListRequest {
    const METHOD: &str = "/etcdserverpb.Cluster/MemberList";
    type Response = MemberListResponse;
}

#[derive(Message)]
struct MemberListResponse {
    #[prost(message, repeated, tag = "2")]
    members: Vec<ListedMember>,
}

#[derive(Message)]
struct ListedMember {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(string, repeated, tag = "3")]
    peer_urls: Vec<String>,
}

#[derive(Clone, Message)]
struct MemberUpdateRequest {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(string, repeated, tag = "2")]
    peer_urls: Vec<String>,
}

impl Request for MemberUpdateRequest {
    const METHOD: &str = "/etcdserverpb.Cluster/MemberUpdate";
    type Response = ();
}
