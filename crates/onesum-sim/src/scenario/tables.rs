//! The tables of a scenario file, with their defaults.

use std::path::PathBuf;
use std::time::Duration;

use onesum_client::ClientOptions;
use onesum_cluster::Backend;
use serde::{Deserialize, Serialize};
use url::Url;

/// The `[cluster]` table. An absent value is the default of `onesum init`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSettings {
    /// A new directory for the cluster, which is kept. The default is a temporary one.
    pub directory: Option<PathBuf>,
    /// The first of the cluster's consecutive ports. The default is a free block below 16,384.
    pub base_port: Option<u16>,
    /// The number of values in an update.
    pub dimension: Option<u32>,
    /// The width of each signed value.
    pub value_bits: Option<u32>,
    /// The most members in one round.
    pub max_clients: Option<u32>,
    /// The fewest members whose sum is released.
    pub min_member_count: Option<u32>,
    /// The bound on an update's Euclidean norm. Honest phones stay within it.
    pub norm_bound: Option<u64>,
    /// Makes the task one of rotated floats with this level, instead of integers.
    pub float_level: Option<u32>,
    /// The number of enclave replicas: 4 or 6.
    pub replica_count: Option<usize>,
    /// Confines all replicas and their launchers to this many of the host's cores. The replicas then
    /// saturate at a load that the generator can exceed.
    pub replica_core_count: Option<usize>,
    /// The length of a round.
    pub round_seconds: Option<u32>,
    /// Closes each round once every phone has its verdict or has dropped out. With a long round, a
    /// run then passes on a machine of any speed. It is off because it skips the deadline, and so
    /// does not measure `deadline_to_result_ms`; see `journal/test-timing.md`.
    pub close_rounds: bool,
    /// The longest time between an aggregator's checkpoints.
    pub commit_interval_ms: Option<u64>,
    /// How many of the latest rounds keep their sum and member list.
    pub retained_rounds: Option<u64>,
    /// The number of aggregator processes.
    pub aggregator_count: Option<usize>,
    /// The number of store servers of the cluster backend.
    pub store_count: Option<usize>,
    /// The ledger and blob stores.
    pub backend: Backend,
    /// Whether the public API uses TLS.
    pub tls: bool,
    /// Each aggregator's memory budget for open uploads.
    pub staging_memory_bytes: Option<u64>,
    /// The part of that budget that is resident from the start.
    pub staging_resident_bytes: Option<u64>,
    /// Each aggregator's disk budget for open uploads.
    pub staging_spill_bytes: Option<u64>,
}

/// The `[deployment]` table. `directory` supplies whatever the other keys omit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeploymentSettings {
    /// A directory from `onesum init`.
    pub directory: Option<PathBuf>,
    /// The trust file.
    pub trust: Option<PathBuf>,
    /// The enrolment authority's private key.
    pub enrolment_key: Option<PathBuf>,
    /// The trainer's private key, which `assign_models` needs.
    pub trainer_key: Option<PathBuf>,
    /// A delegate's private key, which `[tasks]` needs.
    pub delegate_key: Option<PathBuf>,
    /// The aggregators.
    pub urls: Vec<Url>,
    /// An aggregator's config file. With its credentials, the hostile observer calls the replicas.
    pub aggregator_config: Option<PathBuf>,
}

impl DeploymentSettings {
    /// Whether the run targets a running deployment, and so ignores `[cluster]`.
    pub fn is_set(&self) -> bool {
        *self != Self::default()
    }
}

/// The `[arrivals]` table. Phones outside both bursts are paced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Arrivals {
    /// Paced phones start uniformly over this first share of the round, whatever their links.
    pub paced_window_share: f64,
    /// The share that starts within `burst_seconds` of the opening.
    pub stampede_share: f64,
    /// The share whose last byte is due within `burst_seconds` before the deadline.
    pub rush_share: f64,
    /// The length of each burst.
    pub burst_seconds: f64,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self {
            paced_window_share: 0.85,
            stampede_share: 0.0,
            rush_share: 0.0,
            burst_seconds: 2.0,
        }
    }
}

/// The `[links]` table. Uplink speeds are log-normal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// The median uplink.
    pub median_uplink_mbit_s: f64,
    /// The standard deviation of the uplink's natural logarithm.
    pub sigma: f64,
    /// A phone's downlink as a multiple of its uplink.
    pub downlink_ratio: f64,
    /// Bytes per paced write. Smaller writes wake the server more often.
    pub write_bytes: usize,
}

impl Default for Links {
    fn default() -> Self {
        Self {
            median_uplink_mbit_s: 10.0,
            sigma: 1.0,
            downlink_ratio: 5.0,
            write_bytes: 64 << 10,
        }
    }
}

/// The `[dropouts]` table. Each value is a share of all phones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Dropouts {
    /// Asks for the round, and sends nothing.
    pub before_upload_share: f64,
    /// Closes its connection at a random offset.
    pub during_upload_share: f64,
    /// Stops at a random offset, and leaves its connection open.
    pub silent_share: f64,
    /// Stops before the last byte, and leaves its connection open.
    pub one_byte_short_share: f64,
    /// Sends everything, and closes its connection without reading the receipt.
    pub after_upload_share: f64,
}

impl Dropouts {
    /// The share of phones that vanish in any way.
    pub fn sum_shares(&self) -> f64 {
        self.before_upload_share
            + self.during_upload_share
            + self.silent_share
            + self.one_byte_short_share
            + self.after_upload_share
    }
}

/// The `[retries]` table. Each share is of all phones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retries {
    /// Loses its connection once, at a random offset.
    pub broken_connection_share: f64,
    /// Loses the reply that carries its receipt.
    pub lost_reply_share: f64,
    /// Sends the same upload to two aggregators at once.
    pub duplicate_share: f64,
    /// Loses several connections, and then repeats its upload `heavy_repeat_count` times.
    pub heavy_share: f64,
    /// See `heavy_share`.
    pub heavy_repeat_count: u32,
}

impl Retries {
    /// The share of phones that retry in any way.
    pub fn sum_shares(&self) -> f64 {
        self.broken_connection_share
            + self.lost_reply_share
            + self.duplicate_share
            + self.heavy_share
    }
}

impl Default for Retries {
    fn default() -> Self {
        Self {
            broken_connection_share: 0.0,
            lost_reply_share: 0.0,
            duplicate_share: 0.0,
            heavy_share: 0.0,
            heavy_repeat_count: 30,
        }
    }
}

/// The `[misbehaving]` table. Each share is of all phones. They go on until the round closes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MisbehavingPhones {
    /// Sends up to a random offset, and then one byte in each interval.
    pub stall_share: f64,
    /// Sends up to a random offset, disconnects, and starts again at byte 0.
    pub restart_share: f64,
    /// Sends up to a random offset in the last quarter, and then resumes with one byte at a time.
    pub resume_share: f64,
    /// The least time between two uploads of such a phone.
    pub interval_seconds: f64,
}

impl MisbehavingPhones {
    /// The share of phones that misbehave in any way.
    pub fn sum_shares(&self) -> f64 {
        self.stall_share + self.restart_share + self.resume_share
    }
}

impl Default for MisbehavingPhones {
    fn default() -> Self {
        Self {
            stall_share: 0.0,
            restart_share: 0.0,
            resume_share: 0.0,
            interval_seconds: 1.0,
        }
    }
}

/// The `[faulty]` table. Each value is a share of all phones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultyPhones {
    /// Masks with a key that its seeds do not give.
    pub wrong_key_share: f64,
    /// Flips one bit of its masked update before it hashes and signs it.
    pub flipped_bit_share: f64,
    /// Commits to another update than the one that it proves.
    pub wrong_commitment_share: f64,
    /// Sends a proof with a wrong opening, which only the replicas' group equations contradict.
    #[serde(alias = "wrong_hash_share")]
    pub wrong_opening_share: f64,
    /// Sends a proof that contradicts one of its seeds.
    pub wrong_seed_share: f64,
    /// Adds noise beyond the permitted norm.
    pub oversized_noise_share: f64,
    /// Sends an update beyond the permitted norm.
    pub oversized_norm_share: f64,
    /// Sends a valid upload that names another model than the round's.
    pub wrong_model_share: f64,
    /// Gives one replica no envelope with its seeds. The service must repair and accept the upload.
    pub damaged_envelope_share: f64,
}

impl FaultyPhones {
    /// The share of phones that are faulty in any way.
    pub fn sum_shares(&self) -> f64 {
        self.wrong_key_share
            + self.flipped_bit_share
            + self.wrong_commitment_share
            + self.wrong_opening_share
            + self.wrong_seed_share
            + self.damaged_envelope_share
            + self.oversized_noise_share
            + self.oversized_norm_share
            + self.wrong_model_share
    }
}

/// The `[downloads]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Downloads {
    /// The share of members that check the result.
    pub member_share: f64,
    /// The share of those that make the full check. The others make the routine check.
    pub verify_share: f64,
    /// Downloads start uniformly over this share of a round's length, once the result exists.
    pub window_share: f64,
    /// If it is not 0, each round's model is a file of this many bytes for each value, which every phone downloads.
    pub model_bytes_per_value: u8,
}

impl Default for Downloads {
    fn default() -> Self {
        Self {
            member_share: 1.0,
            verify_share: 0.02,
            window_share: 0.85,
            model_bytes_per_value: 0,
        }
    }
}

/// The `[generator]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GeneratorSettings {
    /// Builds updates from shared segments, so that the expected sum takes milliseconds instead of
    /// a pass over every member's update. It is off by default because independent updates are the
    /// stricter check; turn it on for large rounds. See `journal/load-generator.md`.
    #[serde(alias = "reuse_commitments")]
    pub reuse_segments: bool,
    /// Proves a round's large combined uploads while it awaits its model, which leaves the host's
    /// cores to the service during the round. It is off by default because the rounds then have
    /// pauses between them; turn it on for full-size rounds on one host. See
    /// `journal/load-generator.md`.
    pub prove_ahead: bool,
    /// The first shard waits this long before it assigns the model that starts a paused round, so that the other
    /// shards are ready.
    pub model_delay_seconds: f64,
    /// The share of phones, among those with no scripted dropout or retry, whose upload the
    /// client library prepares. The others are prepared in pooled memory.
    pub unmodified_share: f64,
    /// The budget for the bytes of masked updates that phones hold. A phone that waits for it adds to the generator's lag.
    pub max_buffer_bytes: u64,
    /// The most phones that upload at once, and the most that download at once.
    pub max_active_phones: usize,
    /// Lowers the priority of the phones' computation, so that a burst of it does not slow a
    /// cluster on the same host. It is 0 by default because any other process then starves the
    /// phones; raise it for bursts on an idle host. See `journal/load-generator.md`.
    pub nice: u8,
    /// How long a round may overrun, a result may be late, or a download may overrun.
    pub timeout_seconds: f64,
}

impl GeneratorSettings {
    pub(crate) fn get_timeout(&self) -> Duration {
        Duration::from_secs_f64(self.timeout_seconds)
    }

    /// Clients retry for as long as the run waits, so that an outage delays them and fails none.
    pub(crate) fn build_client_options(&self) -> ClientOptions {
        let timeout = self.get_timeout();
        ClientOptions {
            retry_timeout: timeout,
            outage_timeout: timeout,
            ..ClientOptions::default()
        }
    }
}

impl Default for GeneratorSettings {
    fn default() -> Self {
        Self {
            reuse_segments: false,
            prove_ahead: false,
            model_delay_seconds: 0.0,
            unmodified_share: 0.02,
            max_buffer_bytes: 4_000_000_000,
            max_active_phones: 7_500,
            nice: 0,
            timeout_seconds: 120.0,
        }
    }
}
