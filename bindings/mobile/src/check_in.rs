//! Finds the device's next round, early enough to train for it.

use std::time::Duration;

use onesum_client::{
    CheckIn, DeviceStore, MAX_SETTLEMENT_TIME, RequestError, Schedule, explain_dropped_task,
};
use onesum_protocol::api::{CHECK_IN_PATH, build_reservation_path};
use onesum_protocol::{Document, ModelDigest};

use crate::cursor::Cursor;
use crate::error::Result;
use crate::http::{Exchange, MAX_SMALL_REPLY_BYTES, get_reply_age};
use crate::operation::{ExtraRequest, Operation};
use crate::{HttpReply, HttpRequest, OnesumError, Participant, Step};

/// The body of the latest reservation. Background HTTP stacks upload only files.
const RESERVATION_FILE: &str = "reservation";

/// A round that selects the device and leaves it enough time. Each time counts from the reply.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct Selection {
    /// The round.
    pub round: u64,
    /// What `downloadModel` fetches, or nothing in a task without models. It is the server's claim,
    /// so quantize with `ModelFile.getDigest` instead.
    pub announced_model: Option<String>,
    /// The time to the round's opening, or zero if it is open.
    pub opens_in: Duration,
    /// The time to the start of the upload. It leaves room for a second one.
    pub upload_in: Duration,
    /// The time to the deadline.
    pub deadline_in: Duration,
}

/// What a reply leads to.
pub(crate) enum Progress {
    Step(Step),
    /// A check-in has its schedule, and has reserved nothing yet.
    Schedule(Box<ScheduleReply>),
}

pub(crate) struct ScheduleReply {
    pub(crate) schedule: Schedule,
    pub(crate) cursor: Cursor,
}

#[uniffi::export]
impl Participant {
    /// Starts a transfer that ends with `Selected` or `NotSelected`. `trainingTime` includes the model's
    /// download. Only a selected device identifies itself, to reserve its upload time.
    pub fn check_in(
        &self,
        training_time: Duration,
        uplink_bytes_per_second: u64,
    ) -> Result<Step, OnesumError> {
        self.open_device()?;
        Ok(
            self.request_schedule(&self.create_cursor(Operation::CheckIn {
                training_time,
                uplink_bytes_per_second,
            })),
        )
    }
}

impl Participant {
    pub(crate) fn advance_check_in(
        &self,
        mut cursor: Cursor,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Progress> {
        let age = get_reply_age(&reply);
        let Exchange { retry_after, reply } = Exchange::read(reply, MAX_SMALL_REPLY_BYTES)?;
        let task = self.load_trust()?.task;
        let error = match reply.and_then(|(status, body)| {
            Schedule::parse_reply(&task, status, &body)?.subtract_age(age)
        }) {
            Ok(mut schedule) => {
                let may_be_wrong = schedule.spec_version < task.spec_version();
                if let Some(step) = self.plan_specs_request(&mut cursor, may_be_wrong) {
                    return Ok(Progress::Step(step));
                }
                if schedule.needs_confirmation
                    && let Some(step) = self.plan_confirmation(&mut cursor)
                {
                    return Ok(Progress::Step(step));
                }
                let (pending_round, open_round) = (schedule.pending_round, schedule.open_round());
                if let Some(step) = self.plan_evidence_request(
                    &mut cursor,
                    pending_round,
                    open_round,
                    MAX_SETTLEMENT_TIME,
                )? {
                    return Ok(Progress::Step(step));
                }
                if let Some(round) = cursor.refused_round {
                    schedule.exclude_rounds(round);
                }
                return Ok(Progress::Schedule(
                    ScheduleReply { schedule, cursor }.into(),
                ));
            }
            Err(error) => error,
        };
        if let Some(step) = self.plan_extra_request(&mut cursor, &error)? {
            return Ok(Progress::Step(step));
        }
        let error = explain_dropped_task(&self.load_trust()?.task, error);
        cursor.record_error(error, retry_after)?;
        Ok(Progress::Step(self.request_schedule(&cursor)))
    }

    pub(crate) fn plan_check_in(
        &self,
        reply: &ScheduleReply,
        max_upload_in: Duration,
    ) -> Result<CheckIn> {
        let (options, device) = (reply.cursor.get_check_in_options(), self.open_device()?);
        Ok((reply.schedule).plan_participation_within(&*device, &options, max_upload_in)?)
    }

    /// Requests the reservation without which a selection is not reported.
    pub(crate) fn reserve_selection(&self, mut cursor: Cursor, check_in: CheckIn) -> Result<Step> {
        let CheckIn::Selected(selection) = check_in else {
            return Ok(check_in.into());
        };
        let reservation =
            selection.sign_reservation(&self.load_trust()?.task, self.open_device()?.device());
        let path = (self.store).write_task_file(RESERVATION_FILE, &reservation.to_bytes())?;
        cursor.extra_request = Some(ExtraRequest::Reservation(selection));
        cursor.delay = Duration::ZERO;
        let request = HttpRequest {
            method: "PUT".into(),
            body_path: Some(path.to_string_lossy().into_owned()),
            ..self.build_request(&cursor, &build_reservation_path(selection.round))
        };
        Ok(Step::Send { request })
    }

    pub(crate) fn request_schedule(&self, cursor: &Cursor) -> Step {
        let request = self.build_request(cursor, CHECK_IN_PATH);
        Step::Send { request }
    }
}

impl From<CheckIn> for Step {
    fn from(check_in: CheckIn) -> Self {
        match check_in {
            CheckIn::ReturnAfter(return_in) => Self::NotSelected { return_in },
            CheckIn::Selected(selection) => Self::Selected {
                selection: Selection {
                    round: selection.round.0,
                    announced_model: (selection.announced_model != ModelDigest::NONE)
                        .then(|| selection.announced_model.to_string()),
                    opens_in: selection.opens_in,
                    upload_in: selection.upload_in,
                    deadline_in: selection.deadline_in,
                },
            },
        }
    }
}
