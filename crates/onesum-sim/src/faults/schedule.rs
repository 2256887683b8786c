//! The seeded sequence of faults. No I/O.
//!
//! Faults are dealt from a shuffled list of every kind and role, so a short run repeats none and
//! a long run has each equally often.

use std::time::Duration;

use onesum_cluster::Role;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::seed::derive_rng;

/// The share of faults that hit several nodes of a role at once, where the fault model allows it.
const MULTIPLE_TARGET_SHARE: f64 = 0.25;
/// The share of faults on aggregators or etcd that hit the leader.
const LEADER_SHARE: f64 = 0.5;
/// Aimed faults start this many seconds after the deadline: in the last commits and the flush, or
/// at the close and in finalization.
const AIM_RANGES: [(f64, f64); 2] = [(-0.3, 0.6), (0.55, 0.85)];

/// The `[faults]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSettings {
    /// The most faults at once. With 0, the run injects none.
    pub concurrency: u32,
    /// The kinds to draw from.
    pub kinds: Vec<FaultKind>,
    /// Each of the concurrent sequences waits up to this long between two faults.
    pub max_gap_seconds: f64,
    /// A fault lasts up to this long.
    pub max_duration_seconds: f64,
    /// The share of faults that wait for a round's deadline.
    pub deadline_share: f64,
    /// Nodes that are never restarted. Their memory and file descriptors must stay flat.
    pub long_lived_nodes: Vec<String>,
    /// The index of an enclave replica that is down for the whole run.
    pub down_replica: Option<usize>,
    /// The index of an enclave replica whose batch votes, forwarded seeds and released sums are all corrupted.
    pub corrupted_replica: Option<usize>,
}

impl FaultSettings {
    pub(crate) fn has_faults(&self) -> bool {
        self.concurrency > 0 || self.down_replica.or(self.corrupted_replica).is_some()
    }
}

impl Default for FaultSettings {
    fn default() -> Self {
        Self {
            concurrency: 0,
            kinds: FaultKind::VARIANTS.to_vec(),
            max_gap_seconds: 4.0,
            max_duration_seconds: 6.0,
            deadline_share: 0.4,
            long_lived_nodes: Vec::new(),
            down_replica: None,
            corrupted_replica: None,
        }
    }
}

/// What happens to a node.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and a restart.
    Kill,
    /// The same for every node at once.
    KillAll,
    /// SIGTERM, and a restart.
    Drain,
    /// SIGSTOP, and SIGCONT.
    Pause,
    /// Its internal links hold all bytes, and deliver them late.
    Partition,
    /// Every write to a file fails.
    FillDisk,
    /// It restarts with an empty disk.
    Wipe,
    /// It restarts with an earlier copy of its disk.
    RollBack,
}

impl FaultKind {
    pub(super) fn loses_state(self) -> bool {
        matches!(self, Self::Wipe | Self::RollBack)
    }

    /// etcd exits when it cannot write its log.
    pub(super) fn restarts(self, role: Role) -> bool {
        match self {
            Self::Pause | Self::Partition => false,
            Self::FillDisk => role == Role::Etcd,
            _ => true,
        }
    }
}

/// Something that a fault can hit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Component {
    pub name: String,
    pub role: Role,
    /// False for a blob directory of the local backend.
    pub has_process: bool,
}

/// One fault, as far as the seed decides it.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct PlannedFault {
    pub kind: FaultKind,
    pub role: Option<Role>,
    /// Every permitted target, in the order of preference.
    pub candidates: Vec<Component>,
    pub target_count: usize,
    pub prefers_leader: bool,
    pub gap: Duration,
    pub duration: Duration,
    /// The start, in seconds after the next deadline.
    pub deadline_offset_seconds: Option<f64>,
    /// For a partition: the only role from which an aggregator is cut off.
    pub peer_role: Option<Role>,
    /// For a partition: whether requests still arrive, and only replies are held.
    pub passes_requests: bool,
    /// For a rollback: whether the copy is from just before the fault, instead of from long ago.
    pub uses_recent_copy: bool,
}

pub(super) struct Schedule {
    settings: FaultSettings,
    components: Vec<Component>,
    rng: Xoshiro256PlusPlus,
    undealt: Vec<(FaultKind, Option<Role>)>,
}

impl Schedule {
    pub fn new(seed: u64, settings: FaultSettings, components: Vec<Component>) -> Self {
        Self {
            settings,
            components,
            rng: derive_rng(seed, "faults", &[]),
            undealt: Vec::new(),
        }
    }

    /// Returns `None` if no kind of the scenario applies to any component.
    pub fn draw_fault(&mut self) -> Option<PlannedFault> {
        if self.undealt.is_empty() {
            self.undealt = self.list_classes();
            self.undealt.shuffle(&mut self.rng);
        }
        let (kind, role) = self.undealt.pop()?;
        let mut candidates = self.list_candidates(kind, role);
        let mut peer_roles = vec![None];
        if role == Some(Role::Aggregator) {
            let peers = self
                .components
                .iter()
                .filter(|peer| peer.has_process && Some(peer.role) != role);
            peer_roles.extend(peers.map(|peer| Some(peer.role)));
            peer_roles.dedup();
        }
        let (rng, settings) = (&mut self.rng, &self.settings);
        candidates.shuffle(rng);
        let target_count = match role {
            None => candidates.len(),
            Some(_) if kind.loses_state() || !rng.random_bool(MULTIPLE_TARGET_SHARE) => 1,
            Some(_) => rng.random_range(candidates.len().min(2)..=candidates.len()),
        };
        let (earliest, latest) = AIM_RANGES[rng.random_range(0..AIM_RANGES.len())];
        Some(PlannedFault {
            kind,
            role,
            candidates,
            target_count,
            prefers_leader: rng.random_bool(LEADER_SHARE),
            gap: Duration::from_secs_f64(settings.max_gap_seconds * rng.random::<f64>()),
            duration: Duration::from_secs_f64(settings.max_duration_seconds * rng.random::<f64>()),
            deadline_offset_seconds: (rng.random_bool(settings.deadline_share))
                .then(|| rng.random_range(earliest..latest)),
            peer_role: peer_roles[rng.random_range(0..peer_roles.len())],
            passes_requests: rng.random_bool(1.0 / 3.0),
            uses_recent_copy: rng.random(),
        })
    }

    fn list_classes(&self) -> Vec<(FaultKind, Option<Role>)> {
        let roles = [Role::Aggregator, Role::Enclave, Role::Store, Role::Etcd].map(Some);
        let list_for_kind = |&kind| match kind {
            FaultKind::KillAll => vec![(kind, None)],
            _ => roles.map(|role| (kind, role)).to_vec(),
        };
        (self.settings.kinds.iter().flat_map(list_for_kind))
            .filter(|&(kind, role)| !self.list_candidates(kind, role).is_empty())
            .collect()
    }

    fn list_candidates(&self, kind: FaultKind, role: Option<Role>) -> Vec<Component> {
        let is_candidate = |component: &&Component| {
            let is_long_lived = self.settings.long_lived_nodes.contains(&component.name);
            // An aggregator's disk holds no state, and etcd's only remedy for an old disk is to wipe it.
            let can_roll_back = matches!(component.role, Role::Enclave | Role::Store);
            role.is_none_or(|role| role == component.role)
                && (component.has_process || kind.loses_state())
                && (kind != FaultKind::RollBack || can_roll_back)
                && !(is_long_lived && kind.restarts(component.role))
        };
        self.components
            .iter()
            .filter(is_candidate)
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const CLASS_COUNT: usize = 27;

    fn draw_faults(seed: u64, settings: FaultSettings, count: usize) -> Vec<PlannedFault> {
        let roles = [Role::Aggregator, Role::Enclave, Role::Store, Role::Etcd];
        let components = roles.into_iter().flat_map(|role| {
            (0..3).map(move |index| Component {
                name: format!("{role}-{index}"),
                role,
                has_process: true,
            })
        });
        let mut schedule = Schedule::new(seed, settings, components.collect());
        (0..count).map_while(|_| schedule.draw_fault()).collect()
    }

    #[test]
    fn the_seed_determines_the_schedule() {
        let draw = |seed| draw_faults(seed, FaultSettings::default(), 100);
        assert_eq!(draw(1), draw(1));
        assert_ne!(draw(1), draw(2));
    }

    #[test]
    fn every_class_is_drawn_before_any_repeats() {
        let faults = draw_faults(3, FaultSettings::default(), CLASS_COUNT);
        let classes = faults
            .iter()
            .map(|fault| (fault.kind.to_string(), fault.role));
        assert_eq!(classes.collect::<BTreeSet<_>>().len(), CLASS_COUNT);
    }

    #[test]
    fn faults_stay_within_the_model() {
        let settings = FaultSettings {
            long_lived_nodes: vec!["etcd-0".into()],
            ..FaultSettings::default()
        };
        for fault in draw_faults(4, settings, 1_000) {
            assert!(!fault.kind.loses_state() || fault.target_count == 1);
            assert!(
                matches!(fault.kind, FaultKind::Pause | FaultKind::Partition)
                    || fault
                        .candidates
                        .iter()
                        .all(|candidate| candidate.name != "etcd-0")
            );
        }
    }
}
