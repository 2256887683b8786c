//! The deployments, each with one small resource.

use onesum_cluster::Role;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Case {
    /// The aggregator's downlink, which uploads share with the replies of the other nodes
    Link,
    /// The aggregator's CPU
    Cpu,
    /// The same with small uploads, of which a TLS handshake is a large part
    CpuSmall,
    /// The aggregator's memory for uploads
    Staging,
    /// The replicas' CPU
    Replicas,
    /// The link to the ledger, which carries every entry
    Storage,
    /// One of three aggregators has half of the others' CPU
    SlowNode,
    /// The same, behind deploy/haproxy.cfg
    SlowNodeHaproxy,
    /// The only aggregator has a round trip of 125 ms to every other node
    Far,
    /// The same with uploads of 7 MB, about those of 2,000,000 floats
    FarLarge,
}

pub struct Settings {
    pub dimension: u32,
    pub median_uplink_mbit_s: f64,
    /// The concurrent phones that keep the resource busy, or the slow node.
    pub saturating_phone_count: usize,
    pub aggregator_count: usize,
    pub staging_memory_bytes: u64,
    /// The share of a core of each node with this role, by index.
    pub core_shares: Option<(Role, &'static [f64])>,
    /// The rate of the link that [`Case::Link`] or [`Case::Storage`] names.
    pub link_bytes_per_second: f64,
}

impl Case {
    pub fn has_slow_node(self) -> bool {
        matches!(self, Self::SlowNode | Self::SlowNodeHaproxy)
    }

    pub fn is_far(self) -> bool {
        matches!(self, Self::Far | Self::FarLarge)
    }

    pub fn get_settings(self) -> Settings {
        let defaults = Settings {
            dimension: 20_000,
            median_uplink_mbit_s: 10.0,
            saturating_phone_count: 300,
            aggregator_count: 1,
            staging_memory_bytes: 3 << 30,
            core_shares: None,
            link_bytes_per_second: f64::INFINITY,
        };
        match self {
            Self::Far => defaults,
            Self::FarLarge => Settings {
                dimension: 1_000_000,
                median_uplink_mbit_s: 50.0,
                staging_memory_bytes: 8 << 30,
                ..defaults
            },
            Self::Link => Settings {
                dimension: 200_000,
                median_uplink_mbit_s: 4.0,
                saturating_phone_count: 200,
                link_bytes_per_second: 50e6,
                ..defaults
            },
            Self::Cpu => Settings {
                dimension: 1_000_000,
                median_uplink_mbit_s: 25.0,
                saturating_phone_count: 130,
                core_shares: Some((Role::Aggregator, &[0.5])),
                ..defaults
            },
            Self::CpuSmall => Settings {
                dimension: 1_000,
                saturating_phone_count: 100,
                core_shares: Some((Role::Aggregator, &[0.2])),
                ..defaults
            },
            Self::Staging => Settings {
                median_uplink_mbit_s: 0.8,
                staging_memory_bytes: 48 << 20,
                ..defaults
            },
            Self::Replicas => Settings {
                core_shares: Some((Role::Enclave, &[0.2; 4])),
                ..defaults
            },
            Self::Storage => Settings {
                link_bytes_per_second: 20e3,
                ..defaults
            },
            Self::SlowNode | Self::SlowNodeHaproxy => Settings {
                dimension: 200_000,
                median_uplink_mbit_s: 20.0,
                saturating_phone_count: 50,
                aggregator_count: 3,
                staging_memory_bytes: 400 << 20,
                core_shares: Some((Role::Aggregator, &[0.1, 0.2, 0.2])),
                ..defaults
            },
        }
    }
}
