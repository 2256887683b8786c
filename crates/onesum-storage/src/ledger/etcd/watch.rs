//! One etcd watch of a ledger's whole prefix.
//!
//! Progress notifications are not used: in older releases of 3.4 and 3.5, one can overtake the events that it
//! claims to follow. The commit id shows how far a watch must get instead.
//!
//! Nor are fragments: a member's time to split a response is quadratic in its events, for each watch.
//!
//! The older releases can also skip a slow watch's compacted events without an error, and omit the
//! deletions of the very revision to which they have compacted. So a watch checks that it gets every put
//! of the commit id, and that no compaction has reached a commit with deletions. See `journal/skipped-watch-events.md`.

use tonic::{Code, Status, Streaming};

use super::cluster::Cluster;
use super::maintenance::is_compacted;
use super::member::Member;
use super::messages::{
    EVENT_DELETE, Event, RangeRequest, WatchCreateRequest, WatchRequest, WatchResponse,
};
use crate::ledger::history::collect_commits;
use crate::ledger::{Change, Commit, CommitId, LedgerError, Position, Version, get_prefix_end};

pub struct Watch<'a> {
    cluster: &'a Cluster,
    key_prefix: &'a str,
    member_index: usize,
    responses: Streaming<WatchResponse>,
    position: Position,
    /// The puts of the commit id up to `position`.
    put_count: i64,
}

impl<'a> Watch<'a> {
    /// Waits without a timeout while no member reaches a quorum.
    pub async fn open(
        cluster: &'a Cluster,
        key_prefix: &'a str,
        position: Position,
    ) -> Result<Self, LedgerError> {
        let opened = cluster.call_with_retries(|member_index| async move {
            let member = &cluster.members[member_index];
            let responses = create_watch(member, key_prefix, position.version).await?;
            // Read second: a restore either precedes this read, or ends the watch's connection.
            let stored_id = read_commit_id(member, key_prefix, position.version).await?;
            Ok((member_index, responses, stored_id))
        });
        match opened.await {
            Ok((member_index, responses, (commit_id, put_count)))
                if commit_id == position.commit_id =>
            {
                Ok(Self {
                    cluster,
                    key_prefix,
                    member_index,
                    responses,
                    position,
                    put_count,
                })
            }
            Ok(_) => Err(LedgerError::PositionLost),
            Err(status) if is_position_lost(&status) => Err(LedgerError::PositionLost),
            Err(status) => Err(status.into()),
        }
    }

    /// Waits for further commits. Fails once other requests have left the watch's member.
    pub async fn receive_commits(&mut self) -> Result<Vec<Commit>, LedgerError> {
        let response = tokio::select! {
            biased;
            response = receive_response(&mut self.responses) => response?,
            () = self.cluster.wait_for_other_member(self.member_index) => {
                return Err(LedgerError::Unavailable("another member was selected".into()));
            }
        };
        if response.compact_revision != 0 {
            return Err(LedgerError::PositionLost);
        }
        if response.is_canceled {
            return Err(LedgerError::Unavailable(response.cancel_reason));
        }
        let mut events = response.events;
        events.retain(|event| Version(event.entry.modification_revision) > self.position.version);
        self.check_continuity(&events)?;
        self.check_deletions(&events).await?;
        let changes = events.into_iter().filter_map(|event| {
            let change = Change {
                key: event.entry.key.strip_prefix(self.key_prefix)?.to_owned(),
                value: (event.kind != EVENT_DELETE).then(|| event.entry.value.into()),
            };
            Some((Version(event.entry.modification_revision), change))
        });
        Ok(collect_commits(&mut self.position, changes))
    }

    /// Fails if a commit with a put is missing before or among `events`.
    fn check_continuity(&mut self, events: &[Event]) -> Result<(), LedgerError> {
        for event in (events.iter()).filter(|event| event.entry.key == self.key_prefix) {
            self.put_count += 1;
            if event.entry.put_count != self.put_count {
                return Err(LedgerError::PositionLost);
            }
        }
        Ok(())
    }

    /// Fails if a compaction may have removed deletions from `events`. That takes one read, which
    /// only a commit with deletions causes.
    async fn check_deletions(&self, events: &[Event]) -> Result<(), LedgerError> {
        let Some(event) = events.iter().find(|event| {
            event.entry.key == self.key_prefix
                && CommitId::from_value(Some(&event.entry.value)).has_deletion_flag()
        }) else {
            return Ok(());
        };
        let request = RangeRequest {
            revision: event.entry.modification_revision - 1,
            ..RangeRequest::for_key(self.key_prefix)
        };
        match self.cluster.send_with_retries(request).await {
            Ok(_) => Ok(()),
            Err(status) if is_position_lost(&status) => Err(LedgerError::PositionLost),
            Err(status) => Err(status.into()),
        }
    }
}

/// Starts at `version` rather than after it, because etcd omits the deletions of a watch's first
/// revision if it has compacted to exactly that one.
async fn create_watch(
    member: &Member,
    key_prefix: &str,
    version: Version,
) -> Result<Streaming<WatchResponse>, Status> {
    let create = WatchCreateRequest {
        key: key_prefix.into(),
        range_end: get_prefix_end(key_prefix),
        start_revision: version.0,
    };
    let mut responses = member.open_stream(WatchRequest { create }).await?;
    let creation = receive_response(&mut responses).await?;
    if creation.is_canceled {
        return Err(Status::failed_precondition(creation.cancel_reason));
    }
    Ok(responses)
}

/// Returns the commit id at `version`, and the count of its puts.
async fn read_commit_id(
    member: &Member,
    key_prefix: &str,
    version: Version,
) -> Result<(CommitId, i64), Status> {
    let request = RangeRequest {
        revision: version.0,
        ..RangeRequest::for_key(key_prefix)
    };
    let entry = member.send_request(request).await?.entries.pop();
    let commit_id = CommitId::from_value(entry.as_ref().map(|entry| &*entry.value));
    Ok((commit_id, entry.map_or(0, |entry| entry.put_count)))
}

async fn receive_response(
    responses: &mut Streaming<WatchResponse>,
) -> Result<WatchResponse, Status> {
    (responses.message().await?).ok_or_else(|| Status::unavailable("the member ended the watch"))
}

/// Returns whether the requested revision was compacted or, after a restore, does not exist yet.
pub fn is_position_lost(status: &Status) -> bool {
    is_compacted(status)
        || (status.code() == Code::OutOfRange && status.message().ends_with("a future revision"))
}
