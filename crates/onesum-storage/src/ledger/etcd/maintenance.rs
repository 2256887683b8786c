//! Keeps the etcd database small, and recovers from an exhausted quota.
//!
//! Compaction frees the pages of old revisions for reuse, which keeps the file at a constant size.
//! The quota applies to the file's size, so after a NOSPACE alarm each member must also rewrite its
//! file. That blocks the member, so it is done only then, and only if the file has free pages.

use tonic::{Code, Status};

use super::cluster::Cluster;
use super::member::Member;
use super::messages::{
    ALARM_ACTION_DEACTIVATE, ALARM_NO_SPACE, AlarmRequest, CompactionRequest, DefragmentRequest,
    RangeRequest, StatusRequest,
};
use crate::ledger::Version;
use crate::ledger::history::CompactionMargin;

/// A file with a smaller share of free pages is not worth rewriting.
const MIN_FREE_SHARE: f64 = 0.05;

/// Discards the history before `margin`. After a NOSPACE alarm it discards all history, and clears
/// the alarm. If the live records alone exceed the quota, the next put raises it again.
pub async fn reclaim_space(cluster: &Cluster, margin: &CompactionMargin) -> Result<(), Status> {
    let mut alarms = cluster
        .send_with_retries(AlarmRequest::default())
        .await?
        .alarms;
    alarms.retain(|alarm| alarm.kind == ALARM_NO_SPACE);
    let probe = RangeRequest::for_key(&*cluster.probe_key);
    let current = Version(cluster.send_with_retries(probe).await?.header.revision);
    if alarms.is_empty() {
        return match margin.advance_to(current) {
            Some(version) => compact_history(cluster, version).await,
            None => Ok(()),
        };
    }
    compact_history(cluster, current).await?;
    for member in &cluster.members {
        // A member that is down raises the alarm again once it is back.
        if let Err(status) = defragment_member(member, &cluster.probe_key).await {
            tracing::warn!(error = status.message(), "cannot defragment an etcd member");
        }
    }
    // An alarm outlasts restarts, so it is cleared in any case: the quota may have been raised.
    for alarm in alarms {
        let request = AlarmRequest {
            action: ALARM_ACTION_DEACTIVATE,
            member_id: alarm.member_id,
            kind: ALARM_NO_SPACE,
        };
        cluster.send_with_retries(request).await?;
    }
    Ok(())
}

/// Returns whether the requested revision has already been compacted.
pub fn is_compacted(status: &Status) -> bool {
    status.code() == Code::OutOfRange && status.message().ends_with("has been compacted")
}

/// Returns whether the NOSPACE alarm is active. The request may still have applied.
pub fn is_quota_exhausted(status: &Status) -> bool {
    status.code() == Code::ResourceExhausted && status.message().ends_with("space exceeded")
}

async fn compact_history(cluster: &Cluster, version: Version) -> Result<(), Status> {
    let compaction = CompactionRequest {
        revision: version.0,
        physical: true,
    };
    match cluster.send_with_retries(compaction).await {
        Err(status) if is_compacted(&status) => Ok(()),
        result => result,
    }
}

async fn defragment_member(member: &Member, probe_key: &str) -> Result<(), Status> {
    member.probe_quorum(probe_key).await?;
    let status = member.send_request(StatusRequest {}).await?;
    let (url, file_size, used_size) = (member.url.as_str(), status.file_size, status.used_size);
    if used_size as f64 > (1.0 - MIN_FREE_SHARE) * file_size as f64 {
        tracing::warn!(
            url,
            used_size,
            "etcd has exhausted its quota, and this member has no space to reclaim; \
             raise quota-backend-bytes if this repeats"
        );
        return Ok(());
    }
    tracing::warn!(
        url,
        file_size,
        used_size,
        "etcd has exhausted its quota; defragmenting a member"
    );
    member.send_request(DefragmentRequest {}).await
}
