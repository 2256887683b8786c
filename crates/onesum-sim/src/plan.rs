//! What each phone does in a round. A plan depends only on the scenario, the round and the phone,
//! never on the server's replies, which makes the generator open-loop.

use std::time::Duration;

use onesum_crypto::testing::Fault as UploadFault;
use onesum_protocol::{RoundNumber, Task};
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::overlap::compute_peak_weight;
use crate::seed::derive_rng;
use crate::update::UpdateId;
use crate::{Scenario, Shard};

/// A body is divided into one more window if that shortens each window's time on the link by this much.
/// At full size, 10 s would cost about a quarter more masks, for which one host has no CPU left.
const MIN_WINDOW_GAIN: Duration = Duration::from_secs(25);
const MAX_WINDOW_COUNT: u32 = 8;

/// The tenth percentile of the standard normal distribution.
const SLOWEST_DECILE_SCORE: f64 = -1.281_551_565_5;
/// Link speeds are clamped to this many standard deviations, which bounds a download's length.
const MAX_SCORE: f64 = 3.0;
/// The connections that a [`Behavior::HeavyRetrier`] loses.
const HEAVY_BREAK_COUNT: usize = 3;
/// With `reuse_segments`, only the unmodified clients among this many phones have independent
/// updates. Every shard regenerates each of those to check the sum.
const MAX_INDEPENDENT_COUNT: u32 = 10_000;

/// What an on-time phone is allowed for its connection and its preparation.
const SETUP_ALLOWANCE: Duration = Duration::from_millis(250);
/// What an on-time phone is allowed for the client's backoff after each broken connection.
const BREAK_ALLOWANCE: Duration = Duration::from_secs(1);

/// How a phone takes part in a round. The scenario's tables describe each variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(
    missing_docs,
    reason = "see `Dropouts`, `Retries`, `MisbehavingPhones`, `FaultyPhones` and `GeneratorSettings`"
)]
pub enum Behavior {
    Reliable,
    Unmodified,
    #[serde(rename = "vanishes_before")]
    DropsOutBeforeUpload,
    #[serde(rename = "vanishes_during")]
    DropsOutDuringUpload,
    GoesSilent,
    StopsOneByteShort,
    #[serde(rename = "vanishes_after")]
    DropsOutAfterUpload,
    BreaksConnection,
    LosesReply,
    SendsDuplicate,
    HeavyRetrier,
    Stalls,
    RestartsRepeatedly,
    ResumesRepeatedly,
    WrongKey,
    FlippedBit,
    WrongCommitment,
    WrongOpening,
    WrongSeedShare,
    OversizedNoise,
    OversizedNorm,
    WrongModel,
    DamagedEnvelope,
    /// Sends a valid upload and an invalid one at once. Its record describes the valid one.
    RacesInvalidUpload,
    /// The same, with an upload for another model.
    RacesWrongModel,
}

impl Behavior {
    /// Returns the defect for which the service must refuse the phone's upload, if it has one.
    pub fn to_upload_fault(self) -> Option<UploadFault> {
        match self {
            Self::WrongKey => Some(UploadFault::WrongKey),
            Self::FlippedBit => Some(UploadFault::FlippedBit),
            Self::WrongCommitment => Some(UploadFault::WrongCommitment),
            Self::WrongOpening => Some(UploadFault::WrongOpening),
            Self::WrongSeedShare => Some(UploadFault::WrongLinkShare { seed_index: 0 }),
            Self::OversizedNoise => Some(UploadFault::OversizedNoise),
            Self::OversizedNorm => Some(UploadFault::OversizedNorm),
            _ => None,
        }
    }

    /// Returns any defect of the upload, also one that the service must repair. The phones take
    /// turns at the replica that it affects.
    pub fn select_upload_fault(self, phone_index: u32, seed_count: u8) -> Option<UploadFault> {
        let index = phone_index as usize % usize::from(seed_count);
        let is_unreadable = (phone_index / u32::from(seed_count)).is_multiple_of(2);
        Some(match self {
            Self::WrongSeedShare => UploadFault::WrongLinkShare { seed_index: index },
            Self::DamagedEnvelope if is_unreadable => UploadFault::UnreadableEnvelope {
                replica_index: index,
            },
            Self::DamagedEnvelope => UploadFault::WrongSeed {
                replica_index: index,
            },
            _ => self.to_upload_fault()?,
        })
    }

    /// Whether the phone sends a valid and a faulty upload at once.
    pub fn is_racing(self) -> bool {
        matches!(self, Self::RacesInvalidUpload | Self::RacesWrongModel)
    }

    /// Whether the service may refuse the phone's device for an invalid upload.
    pub fn sends_invalid_upload(self) -> bool {
        self == Self::RacesInvalidUpload || self.to_upload_fault().is_some()
    }

    /// Whether the service must refuse the phone's upload.
    pub fn is_faulty(self) -> bool {
        self == Self::WrongModel || self.to_upload_fault().is_some()
    }

    /// Whether the phone means to send its whole body.
    pub fn sends_last_byte(self) -> bool {
        self == Self::DropsOutAfterUpload || !self.is_dropout()
    }

    /// Whether the phone occupies the service until the round closes, and never finishes its upload.
    pub fn is_misbehaving(self) -> bool {
        matches!(
            self,
            Self::Stalls | Self::RestartsRepeatedly | Self::ResumesRepeatedly
        )
    }

    /// Whether the phone ends without a receipt, by its own choice.
    pub fn is_dropout(self) -> bool {
        self.is_misbehaving()
            || matches!(
                self,
                Self::DropsOutBeforeUpload
                    | Self::DropsOutDuringUpload
                    | Self::GoesSilent
                    | Self::StopsOneByteShort
                    | Self::DropsOutAfterUpload
            )
    }
}

/// A link's speed in one direction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Speed {
    pub bytes_per_second: f64,
}

impl Speed {
    pub fn compute_transfer_time(self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second)
    }
}

/// An interruption of an upload, once it has sent the bytes before `offset`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fault {
    pub offset: usize,
    pub kind: FaultKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultKind {
    /// The connection closes, and the client sees an error.
    Break,
    /// The reply arrives, but the client sees an error.
    LoseReply,
    /// The connection closes, and the phone is gone.
    DropOut,
    /// The connection stays open, and the phone is gone.
    GoSilent,
}

/// One phone's part in one round.
#[derive(Clone, Debug)]
pub(crate) struct PhonePlan {
    pub phone_index: u32,
    pub behavior: Behavior,
    pub update_id: UpdateId,
    pub uplink: Speed,
    pub downlink: Speed,
    pub is_in_slowest_decile: bool,
    /// By ascending offset. A misbehaving phone has one, where its fast start ends.
    pub faults: Vec<Fault>,
    /// What the phone does if it becomes a member.
    pub download: Option<DownloadPlan>,
    arrival: Arrival,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct DownloadPlan {
    /// The delay after the result is published, as a share of a round's length.
    pub delay_share: f64,
    pub makes_full_check: bool,
}

#[derive(Clone, Copy, Debug)]
enum Arrival {
    AtShare(f64),
    AfterOpening(Duration),
    BeforeDeadline(Duration),
}

impl PhonePlan {
    pub fn draw(
        scenario: &Scenario,
        upload_size: usize,
        round: RoundNumber,
        phone_index: u32,
    ) -> Self {
        let Scenario {
            seed,
            arrivals,
            links,
            downloads,
            generator,
            ..
        } = scenario;
        let rng = &mut derive_rng(*seed, "plan", &[round.0, phone_index.into()]);
        let behavior = draw_behavior(scenario, rng);
        let score = rng
            .sample::<f64, _>(StandardNormal)
            .clamp(-MAX_SCORE, MAX_SCORE);
        let uplink = Speed {
            bytes_per_second: links.median_uplink_mbit_s * 1e6 / 8.0 * (links.sigma * score).exp(),
        };

        let (group, position) = rng.random::<(f64, f64)>();
        let burst_offset = Duration::from_secs_f64(arrivals.burst_seconds * position);
        let arrival = if group < arrivals.stampede_share {
            Arrival::AfterOpening(burst_offset)
        } else if group < arrivals.stampede_share + arrivals.rush_share {
            Arrival::BeforeDeadline(burst_offset + uplink.compute_transfer_time(upload_size))
        } else {
            Arrival::AtShare(arrivals.paced_window_share * position)
        };

        // Without this unused draw, each seed would script other faults.
        rng.next_u32();
        Self {
            phone_index,
            behavior,
            update_id: UpdateId {
                round,
                phone_index,
                is_combined: generator.reuse_segments
                    && (behavior != Behavior::Unmodified || phone_index >= MAX_INDEPENDENT_COUNT),
            },
            uplink,
            downlink: Speed {
                bytes_per_second: uplink.bytes_per_second * links.downlink_ratio,
            },
            is_in_slowest_decile: score < SLOWEST_DECILE_SCORE,
            faults: draw_faults(behavior, upload_size, rng),
            download: rng
                .random_bool(downloads.member_share)
                .then(|| DownloadPlan {
                    delay_share: downloads.window_share * rng.random::<f64>(),
                    makes_full_check: rng.random_bool(downloads.verify_share),
                }),
            arrival,
        }
    }

    /// Names the phone's update, which does not depend on the upload's size.
    pub fn name_update(scenario: &Scenario, round: RoundNumber, phone_index: u32) -> UpdateId {
        const ANY_UPLOAD_SIZE: usize = 1_000;
        Self::draw(scenario, ANY_UPLOAD_SIZE, round, phone_index).update_id
    }

    pub fn draw_shard(
        scenario: &Scenario,
        upload_size: usize,
        round: RoundNumber,
        shard: Shard,
    ) -> Vec<Self> {
        shard
            .list_phones(scenario.phone_count)
            .map(|index| Self::draw(scenario, upload_size, round, index))
            .collect()
    }

    /// Returns the time from the phone's start to its last byte, if nothing makes it wait.
    pub fn estimate_upload_time(&self, upload_size: usize) -> Duration {
        let break_count = self
            .faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::Break)
            .count();
        SETUP_ALLOWANCE
            + self.uplink.compute_transfer_time(upload_size)
            + BREAK_ALLOWANCE * break_count as u32
    }

    /// Returns when the phone starts, in a round that takes uploads for `window`.
    pub fn compute_start(&self, window: Duration) -> Duration {
        match self.arrival {
            Arrival::AtShare(share) => window.mul_f64(share),
            Arrival::AfterOpening(delay) => delay.min(window),
            Arrival::BeforeDeadline(lead_time) => window.saturating_sub(lead_time),
        }
    }
}

impl PhonePlan {
    /// Whether it sends a whole, valid body that the generator, and not the client library, writes.
    pub fn has_regenerable_behavior(&self) -> bool {
        self.behavior.sends_last_byte()
            && self.behavior != Behavior::Unmodified
            && self.behavior.to_upload_fault().is_none()
    }

    /// Returns the most bytes of its body that it holds at once, or `None` if it keeps all until its verdict.
    pub fn compute_window_bytes(&self, upload_size: usize) -> Option<usize> {
        let transfer_time = self.uplink.compute_transfer_time(upload_size);
        let is_enough = |count: &u32| transfer_time / (count * (count + 1)) < MIN_WINDOW_GAIN;
        let window_count = (1..MAX_WINDOW_COUNT)
            .find(is_enough)
            .unwrap_or(MAX_WINDOW_COUNT);
        // The two requests of a duplicate would discard each other's window.
        (self.update_id.is_combined
            && self.has_regenerable_behavior()
            && self.behavior != Behavior::SendsDuplicate)
            .then(|| upload_size.div_ceil(window_count as usize))
    }
}

/// Returns the size of an upload in a round that has a seed for each of the task's replicas.
pub(crate) fn compute_upload_size(task: &Task) -> usize {
    task.compute_upload_size(task.parameters().voting_keys.len() as u8)
}

/// Estimates the most memory that the bodies of `plans` take at once if the server keeps up.
pub(crate) fn estimate_peak_body_bytes(
    plans: &[PhonePlan],
    upload_size: usize,
    window: Duration,
) -> usize {
    /// A body is held from its preparation to its receipt.
    const OVERHEAD: Duration = Duration::from_secs(1);
    let plans = plans.iter().filter(|plan| plan.behavior.sends_last_byte());
    compute_peak_weight(plans.map(|plan| {
        let start = plan.compute_start(window);
        let end = start + plan.uplink.compute_transfer_time(upload_size) + OVERHEAD;
        // A window empties as it is sent.
        let window_bytes = plan.compute_window_bytes(upload_size);
        (
            start..end,
            window_bytes.map_or(upload_size, |size| size / 2),
        )
    }))
}

fn draw_faults(behavior: Behavior, upload_size: usize, rng: &mut impl Rng) -> Vec<Fault> {
    let mut draw_offsets = |count| {
        (0..count)
            .map(|_| rng.random_range(1..upload_size))
            .collect()
    };
    let (kind, mut offsets): (_, Vec<usize>) = match behavior {
        Behavior::DropsOutDuringUpload => (FaultKind::DropOut, draw_offsets(1)),
        Behavior::DropsOutAfterUpload => (FaultKind::DropOut, vec![upload_size]),
        Behavior::GoesSilent => (FaultKind::GoSilent, draw_offsets(1)),
        Behavior::StopsOneByteShort => (FaultKind::GoSilent, vec![upload_size - 1]),
        Behavior::BreaksConnection => (FaultKind::Break, draw_offsets(1)),
        Behavior::HeavyRetrier => (FaultKind::Break, draw_offsets(HEAVY_BREAK_COUNT)),
        Behavior::Stalls | Behavior::RestartsRepeatedly => (FaultKind::DropOut, draw_offsets(1)),
        Behavior::ResumesRepeatedly => (
            FaultKind::DropOut,
            vec![rng.random_range(upload_size / 4 * 3..upload_size)],
        ),
        Behavior::LosesReply => (FaultKind::LoseReply, vec![upload_size]),
        _ => return Vec::new(),
    };
    offsets.sort_unstable();
    offsets
        .into_iter()
        .map(|offset| Fault { offset, kind })
        .collect()
}

fn draw_behavior(scenario: &Scenario, rng: &mut impl Rng) -> Behavior {
    let Scenario {
        dropouts,
        retries,
        misbehaving,
        faulty,
        generator,
        ..
    } = scenario;
    let mut sample: f64 = rng.random();
    for (behavior, share) in [
        (Behavior::DropsOutBeforeUpload, dropouts.before_upload_share),
        (Behavior::DropsOutDuringUpload, dropouts.during_upload_share),
        (Behavior::GoesSilent, dropouts.silent_share),
        (Behavior::StopsOneByteShort, dropouts.one_byte_short_share),
        (Behavior::DropsOutAfterUpload, dropouts.after_upload_share),
        (Behavior::BreaksConnection, retries.broken_connection_share),
        (Behavior::LosesReply, retries.lost_reply_share),
        (Behavior::SendsDuplicate, retries.duplicate_share),
        (Behavior::HeavyRetrier, retries.heavy_share),
        (Behavior::WrongKey, faulty.wrong_key_share),
        (Behavior::FlippedBit, faulty.flipped_bit_share),
        (Behavior::WrongCommitment, faulty.wrong_commitment_share),
        (Behavior::WrongOpening, faulty.wrong_opening_share),
        (Behavior::OversizedNoise, faulty.oversized_noise_share),
        (Behavior::OversizedNorm, faulty.oversized_norm_share),
        (Behavior::WrongModel, faulty.wrong_model_share),
        (Behavior::WrongSeedShare, faulty.wrong_seed_share),
        (Behavior::DamagedEnvelope, faulty.damaged_envelope_share),
        (Behavior::Stalls, misbehaving.stall_share),
        (Behavior::RestartsRepeatedly, misbehaving.restart_share),
        (Behavior::ResumesRepeatedly, misbehaving.resume_share),
    ] {
        if sample < share {
            return behavior;
        }
        sample -= share;
    }
    if rng.random_bool(generator.unmodified_share) {
        Behavior::Unmodified
    } else {
        Behavior::Reliable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLOAD_SIZE: usize = 12_800_000;
    const WINDOW: Duration = Duration::from_secs(180);

    fn draw_plans(tables: &str) -> Vec<PhonePlan> {
        let scenario = Scenario::from_toml(&format!("phone_count = 20000\n{tables}")).unwrap();
        PhonePlan::draw_shard(&scenario, UPLOAD_SIZE, RoundNumber(1), Shard::WHOLE)
    }

    #[track_caller]
    fn assert_share(plans: &[PhonePlan], expected: f64, predicate: impl Fn(&PhonePlan) -> bool) {
        let share = plans.iter().filter(|plan| predicate(plan)).count() as f64 / plans.len() as f64;
        let tolerance = 4.0 * (expected * (1.0 - expected) / plans.len() as f64).sqrt();
        assert!(
            (share - expected).abs() <= tolerance,
            "the share is {share}; expected {expected}"
        );
    }

    #[test]
    fn default_uplinks_have_a_median_of_10_mbit_s_and_a_tail_under_1() {
        let plans = draw_plans("");
        assert_share(&plans, 0.5, |plan| {
            plan.uplink.bytes_per_second < 10e6 / 8.0
        });
        assert_share(&plans, 0.0107, |plan| {
            plan.uplink.bytes_per_second < 1e6 / 8.0
        });
        assert_share(&plans, 0.1, |plan| plan.is_in_slowest_decile);
    }

    #[test]
    fn behaviors_follow_their_shares() {
        let plans = draw_plans(
            "dropouts = { silent_share = 0.1, after_upload_share = 0.2 }\nretries.heavy_share = 0.01",
        );
        assert_share(&plans, 0.3, |plan| plan.behavior.is_dropout());
        assert_share(&plans, 0.2, |plan| {
            plan.behavior == Behavior::DropsOutAfterUpload
        });
        assert_share(&plans, 0.01, |plan| plan.faults.len() == HEAVY_BREAK_COUNT);
    }

    #[test]
    fn bursts_start_at_the_opening_and_end_at_the_deadline() {
        let plans =
            draw_plans("arrivals = { stampede_share = 0.3, rush_share = 0.7 }\nlinks.sigma = 0.5");
        let burst = Duration::from_secs(2);
        assert_share(&plans, 0.3, |plan| plan.compute_start(WINDOW) <= burst);
        assert_share(&plans, 0.7, |plan| {
            (WINDOW - burst..=WINDOW).contains(
                &(plan.compute_start(WINDOW) + plan.uplink.compute_transfer_time(UPLOAD_SIZE)),
            )
        });
    }

    #[test]
    fn a_stampede_holds_every_body_at_once() {
        let plans = draw_plans("arrivals.stampede_share = 1\nlinks.sigma = 0");
        assert_eq!(
            estimate_peak_body_bytes(&plans, UPLOAD_SIZE, WINDOW),
            plans.len() * UPLOAD_SIZE
        );
    }
}
