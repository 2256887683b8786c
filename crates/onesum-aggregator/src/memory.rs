//! Divides one memory budget among everything that an aggregator holds.
//!
//! The shares are fixed at start-up, so no kind of traffic can take another's memory. What the task
//! bounds is reserved at its greatest size. The rest limits the connections and the staged bodies.

use onesum_crypto::RunningSum;
use onesum_protocol::api::compute_max_model_size;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Entry, Task, compute_max_result_size};
use onesum_transport::CONNECTION_MEMORY_BYTES;

use crate::commit::{BATCH_SUM_COUNT, SPARE_SUM_COUNT};
use crate::config::{MemoryLimit, Settings};
use crate::error::AggregatorError;
use crate::finalize::CONCURRENT_READ_COUNT;
use crate::model_files::MAX_LOADED_MODEL_COUNT;
use crate::results::{MAX_DECODED_LIST_COUNT, MAX_LOADED_OLD_FILES, MAX_PINNED_ROUND_COUNT};

const MIB: u64 = 1 << 20;

/// The executable, thread stacks, the ledger's client and the links to other nodes.
const PROCESS_BYTES: u64 = 64 * MIB;
/// Four million revoked ids of 16 bytes.
const REVOCATION_BYTES: u64 = 64 * MIB;
/// What the blob store lets unfinished writes to one slow store hold.
const BACKGROUND_WRITE_BYTES: u64 = 64 * MIB;
/// A member's Merkle nodes and index entry in a decoded list.
const MEMBER_INDEX_BYTES: u64 = 112;

/// The least that must remain for connections and staging, beside one upload.
const MIN_TRAFFIC_BYTES: u64 = 64 * MIB;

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
        let model_count = u64::from(has_models) * MAX_LOADED_MODEL_COUNT;
        let reserved_bytes =
            compute_reserved_bytes(task) + model_count * compute_max_model_size(task) as u64;
        let min_traffic_bytes = MIN_TRAFFIC_BYTES + 2 * task.layout().upload_size() as u64;
        let (MemoryLimit::Budget(limit_bytes) | MemoryLimit::HostShare(limit_bytes)) = limit;
        let min_bytes = (reserved_bytes + add_overhead(min_traffic_bytes)).next_multiple_of(MIB);
        if limit_bytes < min_bytes {
            return Err(describe_shortage(task, limit, min_bytes));
        }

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
        Ok(Self {
            total_bytes: reserved_bytes + add_overhead(connection_bytes + staging_bytes),
            reserved_bytes,
            max_connections: connection_count as usize,
            staging_bytes,
        })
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

/// Assumes that every round has `max_clients` members and the widest sum.
fn compute_reserved_bytes(task: &Task) -> u64 {
    let member_count = u64::from(task.parameters().max_clients);
    let masked_sum = RunningSum::get_checkpoint_size(task.layout()) as u64;
    let plain_sum = compute_max_result_size(task) as u64;
    let encoded_list = member_count * Entry::SIZE as u64;
    let decoded_list = encoded_list + member_count * MEMBER_INDEX_BYTES;

    // Beside the spares: two checkpoints, the working sum, and the sums of batches.
    let running_sums =
        (3 + (BATCH_SUM_COUNT + SPARE_SUM_COUNT) as u64) * masked_sum + BACKGROUND_WRITE_BYTES;
    let round_logs = (DESCRIPTOR_LOOKAHEAD + 1) * decoded_list;
    // The checkpoints are freed before the sum is unmasked and encoded.
    let finalization = masked_sum
        + encoded_list
        + ((CONCURRENT_READ_COUNT as u64 + 1) * masked_sum).max(3 * plain_sum);
    let results = MAX_PINNED_ROUND_COUNT * (plain_sum + encoded_list)
        + MAX_LOADED_OLD_FILES as u64 * plain_sum.max(encoded_list)
        + MAX_DECODED_LIST_COUNT * decoded_list;
    PROCESS_BYTES + REVOCATION_BYTES + running_sums + round_logs + finalization + results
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
