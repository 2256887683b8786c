//! Turns the reply to a check-in into one device's plan. No network I/O, and no clock.
//!
//! The reply is unsigned, since it only says when to act. The upload still verifies its round's
//! announcement, and names the digest that the device computed itself.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use onesum_protocol::api::{CHECK_IN_MAX_AGE, CheckInReply, ErrorCode};
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Device, DeviceId, Digest, ModelDigest, Reservation, RoundNumber, Task,
    UploadWindow,
};
use serde::{Deserialize, Serialize};

use crate::open_round::{
    DEFAULT_UPLINK_BYTES_PER_SECOND, SETUP_TIME, convert_milliseconds, estimate_preparation_time,
    estimate_transfer_time,
};
use crate::reply::{check_status, parse_json};
use crate::{ClientError, DeviceStore, RequestError};

/// How old a reply can be. A cache counts its age in whole seconds.
const MAX_REPLY_AGE: Duration = CHECK_IN_MAX_AGE.saturating_add(Duration::from_secs(1));

/// Bounds the interval of a device that polls, which is a fifteenth of a round.
const MAX_POLL_DELAY: Duration = Duration::from_secs(60);

/// Bounds the time to the next check-in, since the times of a reply are one server's claim.
const MAX_RETURN_DELAY: Duration = Duration::from_secs(6 * 3_600);

/// Bounds one sleep before an upload, since the round can move meanwhile.
const MAX_UPLOAD_SLEEP: Duration = Duration::from_secs(60);

/// Bounds the request rate while a round is overdue to open.
const MIN_UPLOAD_SLEEP: Duration = Duration::from_secs(1);

/// What a device needs from a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckInOptions {
    /// The time from the check-in until the update is ready, with the model's download.
    /// Default: 5 minutes.
    pub training_time: Duration,
    /// The expected uplink speed. Default: 1,250,000 (10 Mbit/s).
    pub uplink_bytes_per_second: u64,
}

impl Default for CheckInOptions {
    fn default() -> Self {
        Self {
            training_time: Duration::from_secs(300),
            uplink_bytes_per_second: DEFAULT_UPLINK_BYTES_PER_SECOND,
        }
    }
}

/// What a device does after a check-in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckIn {
    /// Download the round's model, train, and upload.
    Selected(Selection),
    /// No round is ready for the device. Check in again after this time.
    ReturnAfter(Duration),
}

/// A round that selects the device and leaves it enough time. Each time counts from the check-in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The round.
    pub round: RoundNumber,
    /// What to download, or [`ModelDigest::NONE`] in a task without models. It is the server's claim,
    /// so sign the digest of the downloaded file instead.
    pub announced_model: ModelDigest,
    /// The time to the round's opening, or zero if it is open.
    pub opens_in: Duration,
    /// The time to the start of the upload. It leaves room for a second one.
    pub upload_in: Duration,
    /// The time to the deadline. A round that has its target closes once the reserved uploads are over.
    pub deadline_in: Duration,
    /// The round's intake time at the start of the upload.
    pub upload_offset: Duration,
    /// How long the round must stay open after that start.
    pub upload_window: Duration,
}

impl Selection {
    /// Returns the body of `PUT BASE/rounds/ROUND/reservation`. The selection counts only once
    /// [`Self::parse_reservation_reply`] has confirmed it.
    pub fn sign_reservation(&self, task: &Task, device: &Device) -> Reservation {
        Reservation::sign(task, self.round, self.into(), device)
    }

    /// Returns the selection as it is `age` after its check-in. The upload still leaves `training_time`.
    #[must_use]
    pub fn subtract_age(self, age: Duration, training_time: Duration) -> Self {
        Self {
            opens_in: self.opens_in.saturating_sub(age),
            upload_in: self.upload_in.saturating_sub(age).max(training_time),
            deadline_in: self.deadline_in.saturating_sub(age),
            ..self
        }
    }

    /// Returns whether the reservation is granted. Otherwise plan again after [`Schedule::exclude_rounds`].
    pub fn parse_reservation_reply(status: u16, body: &[u8]) -> Result<bool, RequestError> {
        match check_status(status, body) {
            _ if status == 204 => Ok(true),
            Err(error) if error.code() == Some(ErrorCode::ReservationRefused) => Ok(false),
            Err(error) => Err(error),
            Ok(_) => Err(RequestError::UnexpectedStatus(status)),
        }
    }
}

impl From<&Selection> for UploadWindow {
    fn from(selection: &Selection) -> Self {
        Self {
            start_in_ms: selection.upload_in.as_millis() as u64,
            start_offset_ms: selection.upload_offset.as_millis() as u64,
            length_ms: selection.upload_window.as_millis() as u64,
        }
    }
}

/// One sleep before an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadWait {
    /// The length of the sleep.
    pub delay: Duration,
    /// Whether the upload starts after it. Otherwise fetch the schedule again.
    pub is_last: bool,
}

/// The coming rounds, as every device is told.
#[derive(Clone, Debug)]
pub struct Schedule {
    /// The usual length of a round.
    pub round_duration: Duration,
    /// The first round without an outcome.
    pub pending_round: RoundNumber,
    /// The model of each round from `pending_round` on that has one. An outcome names an earlier one.
    pub models: BTreeMap<RoundNumber, ModelDigest>,
    /// Whether results wait until enough devices have fetched and confirmed the open round.
    pub needs_confirmation: bool,
    /// The version of the task's latest spec. A lower one than the caller's may mean that a recovery has dropped that.
    pub spec_version: u32,
    /// Never empty.
    rounds: Vec<ScheduledRound>,
    /// The intake time of the open round.
    elapsed: Duration,
    has_models: bool,
    task: Task,
}

/// A round in a [`Schedule`]. An outage or a late model postpones its times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledRound {
    /// The round.
    pub round: RoundNumber,
    /// The time to the opening, or zero for the open round.
    pub opens_in: Duration,
    /// The time to the deadline.
    pub deadline_in: Duration,
    max_deadline_in: Duration,
    selection_seed: Digest,
    /// The part of the task's selection that the round needs.
    threshold_ppm: u32,
}

impl Schedule {
    /// Parses the reply to `GET BASE/check-in`. `task` is at the latest epoch that the caller knows.
    pub fn parse_reply(task: &Task, status: u16, body: &[u8]) -> Result<Self, RequestError> {
        let reply: CheckInReply = parse_json(check_status(status, body)?)?;
        if !task.descends_from(reply.task_digest) {
            return Err(RequestError::UnknownTask);
        }
        if reply.spec_version > task.spec_version() {
            return Err(RequestError::UnknownSpecVersion(reply.spec_version));
        }
        if !(1..=DESCRIPTOR_LOOKAHEAD).contains(&(reply.rounds.len() as u64)) {
            return Err(RequestError::InvalidJson(format!(
                "it lists {} rounds instead of 1 to {DESCRIPTOR_LOOKAHEAD}",
                reply.rounds.len()
            )));
        }
        let rounds = reply.rounds.iter().map(|upcoming| ScheduledRound {
            round: upcoming.round,
            opens_in: convert_milliseconds(upcoming.opens_in_ms),
            deadline_in: convert_milliseconds(upcoming.deadline_in_ms),
            max_deadline_in: convert_milliseconds(upcoming.max_deadline_in_ms),
            selection_seed: upcoming.selection_seed,
            threshold_ppm: upcoming.selection_ppm,
        });
        Ok(Self {
            rounds: rounds.collect(),
            round_duration: convert_milliseconds(reply.round_duration_ms),
            elapsed: convert_milliseconds(reply.elapsed_ms),
            pending_round: reply.pending_round,
            models: reply.models,
            needs_confirmation: reply.needs_confirmation,
            spec_version: reply.spec_version,
            has_models: reply.has_models,
            task: task.clone(),
        })
    }

    /// Returns the schedule as it is `age` after the reply, which is the value of its `Age` header. A reply
    /// that has expired may list rounds that have moved or closed, so ask the aggregators after that error.
    pub fn subtract_age(mut self, age: Duration) -> Result<Self, RequestError> {
        if age > MAX_REPLY_AGE {
            return Err(RequestError::StaleReply(age));
        }
        for round in &mut self.rounds {
            round.opens_in = round.opens_in.saturating_sub(age);
            round.deadline_in = round.deadline_in.saturating_sub(age);
            round.max_deadline_in = round.max_deadline_in.saturating_sub(age);
        }
        self.elapsed += age;
        Ok(self)
    }

    /// Keeps [`Self::plan_participation`] from choosing `last_round` or an earlier one.
    pub fn exclude_rounds(&mut self, last_round: RoundNumber) {
        (self
            .rounds
            .iter_mut()
            .filter(|scheduled| scheduled.round <= last_round))
        .for_each(|scheduled| scheduled.threshold_ppm = 0);
    }

    /// The open round, and then each later one that the enclave has announced.
    pub fn rounds(&self) -> &[ScheduledRound] {
        &self.rounds
    }

    /// The round that takes uploads, or awaits its model.
    pub fn open_round(&self) -> RoundNumber {
        self.rounds[0].round
    }

    /// Returns the first round, from the open one on, that has no model.
    pub fn find_round_without_model(&self) -> RoundNumber {
        let open_round = self.open_round();
        let rounds = self.models.range(open_round..).zip(0..);
        let assigned = rounds.take_while(|&((&round, _), offset)| round.0 - open_round.0 == offset);
        open_round.advance_by(assigned.count() as u64)
    }

    /// Whether the device is in the cohort of `round`, or `None` if that is not in [`Self::rounds`].
    pub fn is_selected(&self, round: RoundNumber, device_id: DeviceId) -> Option<bool> {
        let seed = &self.find_round(round)?.selection_seed.0;
        Some(self.task.for_round(round).is_selected(seed, device_id))
    }

    /// Finds the first round that selects the device, has no attempt of it, and leaves the time to
    /// train and then to upload twice. The times are random, so that a fleet spreads its load.
    ///
    /// The round can close before a selection's upload unless it is [reserved](Selection::sign_reservation).
    pub fn plan_participation(
        &self,
        store: &dyn DeviceStore,
        options: &CheckInOptions,
    ) -> Result<CheckIn, ClientError> {
        self.plan_participation_within(store, options, Duration::MAX)
    }

    /// Like [`Self::plan_participation`], for a process that can wait at most `max_upload_in` for its upload. If the
    /// device's round opens later, the device returns shortly before it must start training.
    pub fn plan_participation_within(
        &self,
        store: &dyn DeviceStore,
        options: &CheckInOptions,
        max_upload_in: Duration,
    ) -> Result<CheckIn, ClientError> {
        let training_time = options.training_time;
        // A reshape can change the upload's size, so a link may suit only some of the rounds.
        let compute_reserve = |round| self.compute_reserve(round, options);
        if self
            .rounds
            .iter()
            .all(|one| compute_reserve(one.round).is_err())
        {
            compute_reserve(self.open_round())?;
        }
        let history = store.load_history()?;
        for scheduled in &self.rounds {
            let round = scheduled.round;
            let Ok(reserve) = compute_reserve(round) else {
                continue;
            };
            let earliest = scheduled.opens_in.max(training_time);
            // A round that has been lengthened fills as fast as any other. One that must be extended
            // for this device takes less time to spread its uploads.
            let latest = [
                (scheduled.deadline_in, self.round_duration),
                (scheduled.max_deadline_in, self.round_duration / 4),
            ]
            .map(|(deadline_in, spread)| deadline_in.saturating_sub(reserve).min(earliest + spread))
            .into_iter()
            .find(|&latest| earliest < latest);
            let Some(latest) = latest else {
                continue;
            };
            let (task, seed) = (self.task.for_round(round), &scheduled.selection_seed.0);
            if !task.is_selected_at(scheduled.threshold_ppm, seed, store.device().id())
                || history.has_attempt_in(task.digest(), round)
                || !store.is_round_separated(&self.task, round)?
            {
                continue;
            }
            let model = (self.models.get(&round).copied())
                .or((!self.has_models).then_some(ModelDigest::NONE));
            let Some(announced_model) = model.filter(|_| earliest < max_upload_in) else {
                let delay = self.draw_model_wait(scheduled, training_time);
                return Ok(CheckIn::ReturnAfter(delay.min(MAX_RETURN_DELAY)));
            };
            let upload_in = rand::random_range(earliest..=latest.min(max_upload_in));
            return Ok(CheckIn::Selected(Selection {
                round,
                announced_model,
                opens_in: scheduled.opens_in,
                upload_in,
                deadline_in: scheduled.deadline_in.max(upload_in + reserve),
                upload_offset: self.get_elapsed(round) + upload_in - scheduled.opens_in,
                upload_window: reserve,
            }));
        }
        let delay = self.draw_selection_wait(training_time);
        Ok(CheckIn::ReturnAfter(delay.min(MAX_RETURN_DELAY)))
    }

    /// Fails if no true check-in can have given `selection`, which a device would otherwise await forever.
    pub fn check_selection(&self, selection: &Selection) -> Result<(), ClientError> {
        let (selected, open) = (selection.round, self.open_round());
        // This reply may be older than the selection's, so the limit is twice the rounds that one lists.
        match selected.0.saturating_sub(open.0) < 2 * DESCRIPTOR_LOOKAHEAD {
            true => Ok(()),
            false => Err(ClientError::RoundNotAnnounced { selected, open }),
        }
    }

    /// Returns the time to the upload of an earlier `selection`. It keeps its distance from the opening,
    /// so a cohort stays spread over a round that has moved. It is zero once the round has closed, and at most 6 hours.
    pub fn compute_upload_delay(&self, selection: &Selection) -> Duration {
        let offset = (selection.upload_offset).saturating_sub(self.get_elapsed(selection.round));
        let delay = match (self.find_round(selection.round), self.rounds.last()) {
            (Some(round), _) => round.opens_in + offset,
            // This node has yet to load the round's announcement.
            (None, Some(last)) if last.round < selection.round => last.deadline_in,
            _ => Duration::ZERO,
        };
        delay.min(MAX_RETURN_DELAY)
    }

    /// Returns the next sleep of a device that waits for the upload time of `selection`.
    pub fn plan_upload_wait(&self, selection: &Selection) -> UploadWait {
        let is_open = self.open_round() >= selection.round;
        let remaining = self.compute_upload_delay(selection);
        let delay = match is_open {
            true => remaining.min(MAX_UPLOAD_SLEEP),
            false => remaining.clamp(MIN_UPLOAD_SLEEP, MAX_UPLOAD_SLEEP),
        };
        UploadWait {
            delay,
            is_last: is_open && delay == remaining,
        }
    }

    /// Draws the time after which the outcome of `round` is likely to exist. A cohort spreads its downloads.
    pub fn draw_outcome_wait(&self, round: RoundNumber) -> Duration {
        let deadline_in = self.find_round(round).map(|round| round.deadline_in);
        let shortest = *self.get_poll_delays().end();
        let spread = rand::random_range(shortest..=shortest + self.round_duration / 4);
        (deadline_in.unwrap_or_default() + spread).min(MAX_RETURN_DELAY)
    }

    fn get_elapsed(&self, round: RoundNumber) -> Duration {
        self.elapsed * u32::from(round == self.open_round())
    }

    fn find_round(&self, round: RoundNumber) -> Option<&ScheduledRound> {
        (self.rounds.iter()).find(|scheduled| scheduled.round == round)
    }

    /// Returns how long before the deadline of `round` the upload must start. A link too slow for two uploads
    /// gets the first tenth of a round. Fails if no round with that spec can suit the device.
    fn compute_reserve(
        &self,
        round: RoundNumber,
        options: &CheckInOptions,
    ) -> Result<Duration, ClientError> {
        let (round_duration, training_time) = (self.round_duration, options.training_time);
        let task = self.task.for_round(round);
        let upload_time = estimate_transfer_time(task, options.uplink_bytes_per_second);
        if upload_time > round_duration {
            return Err(ClientError::UplinkTooSlow {
                upload_time,
                round_duration,
            });
        }
        let max_time = round_duration.saturating_mul(DESCRIPTOR_LOOKAHEAD as u32 - 1);
        if training_time > max_time {
            return Err(ClientError::TrainingTooLong {
                training_time,
                max_time,
            });
        }
        let margin = (2 * SETUP_TIME + estimate_preparation_time(task) + MAX_REPLY_AGE)
            .min(round_duration / 5);
        Ok((2 * upload_time + margin).min(round_duration - round_duration / 10))
    }

    /// A selected device returns in time to finish training by the opening. After that it polls.
    fn draw_model_wait(&self, scheduled: &ScheduledRound, training_time: Duration) -> Duration {
        let latest = scheduled.opens_in.saturating_sub(training_time);
        let earliest = latest.saturating_sub(self.round_duration / 4);
        let poll_delay = rand::random_range(self.get_poll_delays());
        rand::random_range(earliest..=latest).max(poll_delay)
    }

    /// The device returns in time to train for the first round that is not listed, at any point of a
    /// round's length. No further round is listed before the open one has closed.
    fn draw_selection_wait(&self, training_time: Duration) -> Duration {
        let [first_deadline, last_deadline] = [self.rounds.first(), self.rounds.last()]
            .map(|round| round.map_or(Duration::ZERO, |round| round.deadline_in));
        let (shortest_poll, longest_poll) = self.get_poll_delays().into_inner();
        let latest = last_deadline.saturating_sub(training_time);
        let earliest =
            (latest.saturating_sub(self.round_duration)).max(first_deadline + shortest_poll);
        rand::random_range(earliest..=latest.max(earliest + longest_poll))
    }

    /// A cache would answer a shorter poll with the same reply.
    fn get_poll_delays(&self) -> RangeInclusive<Duration> {
        let shortest = (self.round_duration / 30).clamp(CHECK_IN_MAX_AGE / 2, MAX_POLL_DELAY / 2);
        shortest..=2 * shortest
    }
}
