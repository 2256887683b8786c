//! What each phone of a seed does.

use std::ops::Range;
use std::time::Duration;

use onesum_sim::Behavior;
use rand::RngExt;

use super::{Planner, Trigger, choose_weighted};
use crate::network::draw_log_uniform;

const PHONES_PER_BURST: Range<usize> = 2..7;

#[derive(Clone, Copy, Debug)]
pub struct PhonePlan {
    pub behavior: Behavior,
    /// An upload that the phone sends at the same time, with its own order of aggregators.
    pub second_upload: Option<SecondUpload>,
    /// The time between the two halves of each upload.
    pub upload_duration: Duration,
    pub fetches_result: bool,
    /// Whether it uses only the first aggregator.
    pub knows_one_url: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum SecondUpload {
    Duplicate,
    /// Another entry of the same device, with the defect of this behavior.
    Faulty(Behavior),
}

impl PhonePlan {
    pub const RELIABLE: Self = Self {
        behavior: Behavior::Reliable,
        second_upload: None,
        upload_duration: Duration::ZERO,
        fetches_result: false,
        knows_one_url: false,
    };
}

impl Planner {
    pub(super) fn draw_phone(&mut self, keeps_results: bool) -> PhonePlan {
        let behaviors = [
            (Behavior::Reliable, 4),
            (Behavior::Unmodified, 2),
            (Behavior::SendsDuplicate, 2),
            (Behavior::BreaksConnection, 1),
            (Behavior::DropsOutDuringUpload, 1),
            (Behavior::DamagedEnvelope, 1),
        ];
        let behavior = choose_weighted(&mut self.rng, &behaviors);
        PhonePlan {
            behavior,
            second_upload: self.draw_second_upload(behavior),
            upload_duration: self.draw_upload_duration(),
            fetches_result: self.rng.random_bool(0.1) && keeps_results,
            knows_one_url: false,
        }
    }

    /// Draws faulty and racing phones that upload at the same time, so that they share batches.
    pub(super) fn draw_burst(&mut self) -> Vec<(Trigger, PhonePlan)> {
        let (start, upload_duration) = (self.draw_trigger(0.2), self.draw_upload_duration());
        self.draw_list(PHONES_PER_BURST, |planner| {
            let behaviors = [
                (planner.draw_invalid_behavior(), 5),
                (Behavior::WrongModel, 1),
                (Behavior::RacesInvalidUpload, 3),
                (Behavior::RacesWrongModel, 1),
                (Behavior::DamagedEnvelope, 2),
                (Behavior::SendsDuplicate, 2),
            ];
            let behavior = choose_weighted(&mut planner.rng, &behaviors);
            let phone = PhonePlan {
                behavior,
                second_upload: planner.draw_second_upload(behavior),
                upload_duration,
                ..PhonePlan::RELIABLE
            };
            (start, phone)
        })
    }

    /// Draws phones that finish soon after `start`, before the aggregators notice a fault.
    pub(super) fn draw_quick_phones(&mut self, start: Trigger) -> Vec<(Trigger, PhonePlan)> {
        self.draw_list(PHONES_PER_BURST, |planner| {
            let delay = draw_log_uniform(&mut planner.rng, 1.0..500.0);
            (start.add_delay(delay), PhonePlan::RELIABLE)
        })
    }

    fn draw_second_upload(&mut self, behavior: Behavior) -> Option<SecondUpload> {
        match behavior {
            Behavior::SendsDuplicate => Some(SecondUpload::Duplicate),
            Behavior::RacesInvalidUpload => {
                Some(SecondUpload::Faulty(self.draw_invalid_behavior()))
            }
            Behavior::RacesWrongModel => Some(SecondUpload::Faulty(Behavior::WrongModel)),
            _ => (behavior.is_faulty() && self.rng.random_bool(0.3))
                .then_some(SecondUpload::Duplicate),
        }
    }

    /// The defects that only the replicas find, and that so reach a batch, are the most frequent.
    fn draw_invalid_behavior(&mut self) -> Behavior {
        let behaviors = [
            (Behavior::WrongKey, 1),
            (Behavior::FlippedBit, 1),
            (Behavior::WrongCommitment, 2),
            (Behavior::WrongOpening, 2),
            (Behavior::WrongSeedShare, 3),
            (Behavior::OversizedNoise, 1),
            (Behavior::OversizedNorm, 1),
        ];
        choose_weighted(&mut self.rng, &behaviors)
    }

    fn draw_upload_duration(&mut self) -> Duration {
        let max_upload_ms = self.group.round_duration.as_millis() as f64 / 2.0;
        draw_log_uniform(&mut self.rng, 20.0..max_upload_ms)
    }
}
