//! Sends the uploads of a small task to few aggregators, whose batches and commits are then larger.
//!
//! The open round says into how many groups its uploads fall. Each group has its own aggregator, so the count
//! only decides where an upload is offered first. See `journal/upload-groups.md`.

use std::num::NonZeroU32;

use onesum_protocol::Task;
use url::Url;

use crate::UploadTicket;

/// Has an upload's [`UploadGroup::number`]. Aggregators ignore it. A load balancer hashes it with the task.
pub const GROUP_HEADER: &str = "onesum-group";

/// The distance between the numbers of a task's groups. As a prime, it gives each of them another URL.
const GROUP_STRIDE: u64 = 1_013;

/// The uploads of one task that share an aggregator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadGroup {
    /// That of a task's first group is its creation index. Consecutive numbers get consecutive URLs, which
    /// loads them more evenly than a hash.
    pub number: u64,
    group_count: NonZeroU32,
    backup_seed: u64,
}

impl UploadGroup {
    /// Returns which of the `group_count` groups of `task` has the upload of `ticket`.
    pub fn select(task: &Task, group_count: NonZeroU32, ticket: &UploadTicket) -> Self {
        let read_integer = |[a, b, c, d, ..]: [u8; 32]| u32::from_le_bytes([a, b, c, d]);
        let index = u64::from(read_integer(ticket.entry.header_digest.0) % group_count);
        let creation_index = (task.definition()).map_or(0, |task| task.created_task_count);
        Self {
            number: creation_index.wrapping_add(index * GROUP_STRIDE),
            group_count,
            backup_seed: u64::from(read_integer(task.id().0.0)) + index,
        }
    }

    /// Moves the group's URL to the front of `urls`, and its backup after it, whatever their order was. The backup
    /// depends on the task, so the groups of a lost aggregator stay whole and spread over the others.
    ///
    /// Returns `None` if the task needs all URLs.
    pub fn order_urls(&self, urls: &[Url]) -> Option<Vec<Url>> {
        let url_count = urls.len() as u64;
        if u64::from(self.group_count.get()) >= url_count {
            return None;
        }
        let mut sorted = Vec::from_iter(urls);
        sorted.sort_unstable();
        let own_index = self.number % url_count;
        let backup_index = (own_index + 1 + self.backup_seed % (url_count - 1)) % url_count;
        let ranked = [own_index, backup_index].map(|index| sorted[index as usize]);
        let mut urls = urls.to_vec();
        urls.sort_by_key(|url| ranked.map(|ranked_url| ranked_url != url));
        Some(urls)
    }
}
