//! Changes the address at which the other etcd members reach one.

use onesum_transport::ClientTls;
use prost::Message;
use tokio::time::timeout;
use url::Url;

use super::messages::Request;
use super::{EtcdLedger, REQUEST_TIMEOUT};
use crate::LedgerError;

/// Gives the member `name` of the cluster at `endpoints` the peer URL `peer_url`. It can be repeated.
pub async fn set_etcd_peer_url(
    endpoints: &[Url],
    tls: &ClientTls,
    name: &str,
    peer_url: &str,
) -> Result<(), LedgerError> {
    let cluster = EtcdLedger::open(endpoints, "", Some(tls))?.cluster;
    let update_member = async {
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
    (timeout(REQUEST_TIMEOUT, update_member).await)
        .map_err(|_| LedgerError::Timeout(REQUEST_TIMEOUT))?
        .map_err(|status| LedgerError::Unavailable(status.message().to_owned()))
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
