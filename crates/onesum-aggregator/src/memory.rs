//! Divides one memory budget among everything that an aggregator holds.
//!
//! The shares are fixed at start-up, so no kind of traffic can take another's memory. The reserved share
//! holds the task's greatest [`Load`] if the budget allows. Otherwise the node refuses what exceeds it.

use onesum_crypto::MaskedSum;
use onesum_protocol::api::compute_max_model_size;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, DeviceId, Entry, Task, compute_max_result_size};
use onesum_transport::CONNECTION_MEMORY_BYTES;

use crate::commit::SPARE_SUM_COUNT;
use crate::config::{MemoryLimit, Settings};
use crate::error::AggregatorError;
use crate::finalize::CONCURRENT_READ_COUNT;
use crate::ingest::{compute_max_upload_size, compute_slot_size};
use crate::model_files::MAX_LOADED_MODEL_COUNT;
use crate::results::{
    MAX_DECODED_LIST_COUNT, MAX_LOADED_OLD_FILES, MAX_LOADED_PART_COUNT, MAX_LOADED_ROW_BYTES,
    MAX_PINNED_ROUND_COUNT,
};

const MIB: u64 = 1 << 20;

/// The executable, thread stacks, the ledger's client and the links to other nodes.
const PROCESS_BYTES: u64 = 64 * MIB;
/// The revocations of the greatest load.
const MAX_REVOKED_COUNT: u64 = 4 << 20;
/// One file of an old round in the cache, and the one that replaces it.
const MIN_LOADED_OLD_FILES: u64 = 2;
/// What the blob store lets unfinished writes to one slow store hold.
const BACKGROUND_WRITE_BYTES: u64 = 64 * MIB;
/// The batches that the feeder caches, one commit's batch file, and the requests of four full batches.
const BATCH_BYTES: u64 = 32 * MIB;
/// A member's part of a certified batch, with six envelopes.
const BATCH_BYTES_PER_MEMBER: u64 = 8 << 10;
/// A member's Merkle nodes and index entry in a decoded list.
const MEMBER_INDEX_BYTES: u64 = 112;

/// The least that must remain for connections and staging, beside one upload.
const MIN_TRAFFIC_BYTES: u64 = 32 * MIB;

/// The shares of one aggregator's memory.
#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget {
    /// The whole budget. It exceeds the shares below by a sixteenth of the last two, for the read
    /// buffers of uploads and for the allocator.
    pub total_bytes: u64,
    /// The process, revocations, running sums, member lists, finalization, cached results and models.
    pub reserved_bytes: u64,
    /// The most open connections.
    pub max_connections: usize,
    /// The most memory for the bodies of uploads.
    pub staging_bytes: u64,
    /// What a configured limit leaves beyond `total_bytes`.
    pub(crate) unused_bytes: u64,
    /// The most sums and member lists of old rounds in memory.
    pub(crate) old_file_count: u64,
    kind: TaskKind,
    sizes: TaskSizes,
}

/// Where a task's sums, member lists and results are counted.
#[derive(Clone, Copy, Debug)]
enum TaskKind {
    /// In the node's plan.
    First,
    /// In the node's plan, and in the staging budget as far as they exceed it.
    ReshapedFirst,
    /// In the staging budget.
    Later,
}

/// What the reserved memory grows with.
#[derive(Clone, Copy)]
struct Load {
    /// The members of each round.
    member_count: u64,
    revoked_count: u64,
    old_file_count: u64,
}

/// The bounds that the task sets. Sizes are in bytes, for the widest sum.
#[derive(Clone, Copy, Debug)]
struct TaskSizes {
    min_member_count: u64,
    max_clients: u64,
    masked_sum: u64,
    plain_sum: u64,
    models: u64,
}

impl MemoryBudget {
    /// Divides the memory that `limit` allows. `max_connections` and `max_staging_bytes` are upper
    /// bounds on their shares. Fails if the limit is too small for `task`.
    pub fn plan(
        task: &Task,
        has_models: bool,
        limit: MemoryLimit,
        max_connections: usize,
        max_staging_bytes: Option<u64>,
    ) -> Result<Self, AggregatorError> {
        let sizes = TaskSizes::new(&[task], has_models);
        let min_reserved_bytes = sizes.compute_reserved_bytes(Load {
            member_count: 2 * u64::from(task.parameters().min_member_count),
            revoked_count: 0,
            old_file_count: MIN_LOADED_OLD_FILES,
        });
        let max_reserved_bytes = sizes.compute_reserved_bytes(Load {
            member_count: sizes.max_clients,
            revoked_count: MAX_REVOKED_COUNT,
            old_file_count: MAX_LOADED_OLD_FILES,
        });
        let min_traffic_bytes = MIN_TRAFFIC_BYTES + 2 * compute_max_upload_size(task) as u64;
        let (MemoryLimit::Budget(limit_bytes) | MemoryLimit::HostShare(limit_bytes)) = limit;
        let min_bytes =
            (min_reserved_bytes + add_overhead(min_traffic_bytes)).next_multiple_of(MIB);
        if limit_bytes < min_bytes {
            return Err(describe_shortage(task, limit, min_bytes));
        }
        check_staging_bytes(task, max_staging_bytes)?;

        // Until the greatest load fits, a quarter of the memory above the least goes to traffic.
        let load_range_bytes = max_reserved_bytes - min_reserved_bytes;
        let load_bytes = ((limit_bytes - min_bytes) / 4 * 3).min(load_range_bytes);
        let reserved_bytes = min_reserved_bytes + load_bytes;
        let old_file_count = MIN_LOADED_OLD_FILES
            + (MAX_LOADED_OLD_FILES - MIN_LOADED_OLD_FILES) * load_bytes / load_range_bytes;

        let available_bytes = remove_overhead(limit_bytes - reserved_bytes);
        let (usual_bytes, max_bytes) = match limit {
            MemoryLimit::Budget(_) => (available_bytes, available_bytes),
            // The rest is for the kernel's socket buffers and the host's other nodes.
            MemoryLimit::HostShare(_) => (
                min_traffic_bytes.max(available_bytes / 2),
                min_traffic_bytes.max(available_bytes / 4 * 3),
            ),
        };
        let connection_bytes =
            usual_bytes - max_staging_bytes.unwrap_or(u64::MAX).min(usual_bytes / 2);
        let connection_count =
            (connection_bytes / CONNECTION_MEMORY_BYTES).min(max_connections as u64);
        let connection_bytes = connection_count * CONNECTION_MEMORY_BYTES;
        let staging_bytes = match max_staging_bytes {
            Some(bytes) => bytes.min(max_bytes - connection_bytes),
            None => usual_bytes - connection_bytes,
        };
        let total_bytes = reserved_bytes + add_overhead(connection_bytes + staging_bytes);
        Ok(Self {
            total_bytes,
            unused_bytes: match limit {
                MemoryLimit::Budget(bytes) => bytes.saturating_sub(total_bytes),
                MemoryLimit::HostShare(_) => 0,
            },
            reserved_bytes,
            max_connections: connection_count as usize,
            staging_bytes,
            old_file_count,
            kind: TaskKind::First,
            sizes,
        })
    }

    /// Plans rounds of `min_member_count` members, with any of `specs`, for a task beside the first. Its
    /// `total_bytes` omits what the tasks share, which the first task's budget has.
    pub(crate) fn plan_later_task(specs: &[&Task], has_models: bool) -> Self {
        let sizes = TaskSizes::new(specs, has_models);
        let total_bytes = sizes.compute_own_bytes(sizes.min_member_count);
        Self {
            total_bytes,
            reserved_bytes: total_bytes,
            max_connections: 0,
            staging_bytes: 0,
            unused_bytes: 0,
            old_file_count: MIN_LOADED_OLD_FILES,
            kind: TaskKind::Later,
            sizes,
        }
    }

    /// Returns this plan of the node for the first task, once a reshape has given that `specs`.
    pub(crate) fn plan_reshape(&self, specs: &[&Task], has_models: bool) -> Self {
        Self {
            old_file_count: MIN_LOADED_OLD_FILES,
            kind: TaskKind::ReshapedFirst,
            sizes: TaskSizes::new(specs, has_models),
            ..*self
        }
    }

    /// Returns what the task must reserve in the staging budget for rounds of `member_count` members, beside
    /// `revoked_count` revocations. Returns `None` if it has only the node's plan, and that has no room.
    pub(crate) fn compute_reservation(&self, member_count: u64, revoked_count: u64) -> Option<u64> {
        match self.kind {
            TaskKind::First => self.has_room_for(member_count, revoked_count).then_some(0),
            TaskKind::ReshapedFirst => Some(self.compute_excess_bytes(member_count, revoked_count)),
            TaskKind::Later => Some(self.sizes.compute_own_bytes(member_count)),
        }
    }

    /// Returns the reservation with which every round can reach its floor.
    pub(crate) fn compute_min_reservation(&self) -> u64 {
        (self.compute_reservation(self.sizes.min_member_count, 0)).unwrap_or(0)
    }

    /// Returns what the task needs once it has ended, and serves only its results and models.
    pub(crate) fn compute_cache_bytes(&self) -> u64 {
        let sizes = &self.sizes;
        sizes.compute_row_bytes()
            + sizes.compute_result_bytes(sizes.min_member_count, self.old_file_count)
    }

    /// Whether the reserved share holds rounds of `member_count` members, beside `revoked_count` revocations.
    pub(crate) fn has_room_for(&self, member_count: u64, revoked_count: u64) -> bool {
        self.compute_excess_bytes(member_count, revoked_count) == 0
    }

    fn compute_excess_bytes(&self, member_count: u64, revoked_count: u64) -> u64 {
        let load = Load {
            member_count,
            revoked_count,
            old_file_count: self.old_file_count,
        };
        (self.sizes.compute_reserved_bytes(load)).saturating_sub(self.reserved_bytes)
    }

    /// Returns the most members of a round for which there is room without revocations.
    pub(crate) fn find_max_member_count(&self) -> u64 {
        (1..=self.sizes.max_clients)
            .rfind(|&count| self.has_room_for(count, 0))
            .unwrap_or(0)
    }

    /// Describes how the budget exceeds an aggregator's share of its host, or limits a round.
    pub fn list_warnings(&self, host_share_bytes: u64) -> Vec<String> {
        let (total_bytes, max_clients) = (self.total_bytes, self.sizes.max_clients);
        let member_count = self.find_max_member_count();
        let excess = (total_bytes > host_share_bytes).then(|| {
            format!("the memory budget is {total_bytes} bytes, but the host or its container has {host_share_bytes} for each aggregator")
        });
        let shortage = (member_count < max_clients).then(|| {
            format!("a memory budget of {total_bytes} bytes holds rounds of {member_count} members, and max_clients is {max_clients}; further uploads get `overloaded`")
        });
        excess.into_iter().chain(shortage).collect()
    }

    pub(crate) fn from_settings(settings: &Settings) -> Result<Self, AggregatorError> {
        let Settings {
            trust,
            memory_limit,
            max_connections,
            staging,
            ..
        } = settings;
        Self::plan(
            &trust.task,
            trust.has_models == Some(true),
            *memory_limit,
            *max_connections,
            staging.memory_bytes,
        )
    }
}

impl TaskSizes {
    /// Takes the greatest of each size in `specs`.
    fn new(specs: &[&Task], has_models: bool) -> Self {
        let find_max =
            |measure: fn(&Task) -> u64| specs.iter().map(|task| measure(task)).fold(0, u64::max);
        Self {
            min_member_count: find_max(|task| task.parameters().min_member_count.into()),
            max_clients: find_max(|task| task.parameters().max_clients.into()),
            masked_sum: find_max(|task| MaskedSum::get_checkpoint_size(task.layout()) as u64),
            plain_sum: find_max(|task| compute_max_result_size(task) as u64),
            models: u64::from(has_models)
                * MAX_LOADED_MODEL_COUNT
                * find_max(|task| compute_max_model_size(task) as u64),
        }
    }

    fn compute_reserved_bytes(&self, load: Load) -> u64 {
        PROCESS_BYTES
            + load.revoked_count * size_of::<DeviceId>() as u64
            + BACKGROUND_WRITE_BYTES
            + BATCH_BYTES
            + MAX_LOADED_ROW_BYTES
            + self.compute_round_bytes(load.member_count, load.old_file_count)
    }

    /// A small task fills neither the cache of batches nor that of rows.
    fn compute_own_bytes(&self, member_count: u64) -> u64 {
        BATCH_BYTES.min(member_count.min(self.max_clients) * BATCH_BYTES_PER_MEMBER)
            + self.compute_row_bytes()
            + self.compute_round_bytes(member_count, MIN_LOADED_OLD_FILES)
    }

    /// Returns the memory of the sums, the member lists, the results and the models.
    fn compute_round_bytes(&self, member_count: u64, old_file_count: u64) -> u64 {
        let Self {
            masked_sum,
            plain_sum,
            ..
        } = *self;
        let (encoded_list, decoded_list) = self.compute_list_bytes(member_count);

        // Beside the spares: two checkpoints, and two more that writes to a slow store may still hold.
        let running_sums = (4 + SPARE_SUM_COUNT as u64) * masked_sum;
        let round_logs = (DESCRIPTOR_LOOKAHEAD + 1) * decoded_list;
        // The checkpoints are freed before the replicas' sums arrive, and the sum is unmasked and encoded.
        let finalization = masked_sum
            + encoded_list
            + ((CONCURRENT_READ_COUNT as u64 + 1) * masked_sum).max(3 * plain_sum);
        running_sums
            + round_logs
            + finalization
            + self.compute_result_bytes(member_count, old_file_count)
    }

    fn compute_row_bytes(&self) -> u64 {
        MAX_LOADED_ROW_BYTES.min(MAX_LOADED_PART_COUNT as u64 * self.plain_sum)
    }

    /// Returns the memory of the cached results and models.
    fn compute_result_bytes(&self, member_count: u64, old_file_count: u64) -> u64 {
        let (encoded_list, decoded_list) = self.compute_list_bytes(member_count);
        MAX_PINNED_ROUND_COUNT * (self.plain_sum + encoded_list)
            + old_file_count * self.plain_sum.max(encoded_list)
            + MAX_DECODED_LIST_COUNT * decoded_list
            + self.models
    }

    /// Returns the sizes of an encoded and of a decoded member list.
    fn compute_list_bytes(&self, member_count: u64) -> (u64, u64) {
        let member_count = member_count.min(self.max_clients);
        let encoded_list = member_count * Entry::SIZE as u64;
        (
            encoded_list,
            encoded_list + member_count * MEMBER_INDEX_BYTES,
        )
    }
}

fn check_staging_bytes(task: &Task, staging_bytes: Option<u64>) -> Result<(), AggregatorError> {
    let slot_bytes = compute_slot_size(task);
    match staging_bytes {
        Some(bytes) if bytes < slot_bytes => Err(AggregatorError::Config(format!(
            "staging.memory_bytes is {bytes}, but an upload needs {slot_bytes} of memory beside any spill space"
        ))),
        _ => Ok(()),
    }
}

fn add_overhead(bytes: u64) -> u64 {
    bytes + bytes / 16
}

fn remove_overhead(bytes: u64) -> u64 {
    bytes / 17 * 16
}

fn describe_shortage(task: &Task, limit: MemoryLimit, min_bytes: u64) -> AggregatorError {
    let (cause, remedy) = match limit {
        MemoryLimit::Budget(bytes) => (format!("memory_budget_bytes is {bytes}"), "raise it"),
        MemoryLimit::HostShare(bytes) => (
            format!("the host or its container has {bytes} bytes of memory for each aggregator"),
            "add memory, run fewer aggregators on it",
        ),
    };
    AggregatorError::Config(format!(
        "{cause}, but dimension {} and max_clients {} need at least {min_bytes} ({} MiB); {remedy}, or create a smaller task",
        task.parameters().dimension,
        task.parameters().max_clients,
        min_bytes / MIB
    ))
}
