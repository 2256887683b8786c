//! Tells a service whose replicas' hosts have rebooted that it is not behind the device's witness.
//!
//! It takes two extra requests: for the open round, and with the signed nonce of that reply. The
//! interrupted transfer then goes on, whether or not they succeeded.

use std::collections::HashMap;
use std::ops::ControlFlow;

use onesum_client::{DeviceStore, RequestError, load_receipt_header};
use onesum_protocol::Document;
use onesum_protocol::api::CONFIRMATION_PATH;

use crate::cursor::Cursor;
use crate::error::Result;
use crate::operation::ExtraRequest;
use crate::{HttpRequest, OpenRound, Participant, Step};

/// The body of the latest request to `/confirmation`.
const CONFIRMATION_FILE: &str = "confirmation";

impl Participant {
    /// Returns the header with the device's latest receipt, if it has one.
    pub(crate) fn load_receipt_headers(&self) -> Result<HashMap<String, String>> {
        let header = load_receipt_header(&*self.open_device()?, &self.trust.task)?;
        Ok(HashMap::from_iter(
            header.map(|(name, value)| (name.into(), value)),
        ))
    }

    /// Returns the request for the open round, unless this transfer has tried to confirm.
    pub(crate) fn plan_confirmation(&self, cursor: &mut Cursor) -> Option<Step> {
        (!cursor.has_tried_confirmation).then(|| {
            cursor.extra_request = Some(ExtraRequest::RoundToConfirm);
            self.request_round(cursor)
        })
    }

    /// Handles the reply to [`Self::plan_confirmation`].
    pub(crate) fn advance_confirmation(
        &self,
        mut cursor: Cursor,
        reply: Result<(u16, Vec<u8>), RequestError>,
    ) -> Result<Step> {
        let step = match self.verify_round_reply(&mut cursor, reply)? {
            Ok(ControlFlow::Continue(round)) => self.send_confirmation(&mut cursor, &round)?,
            Ok(ControlFlow::Break(step)) => Some(step),
            Err(error) => self.plan_extra_request(&mut cursor, &error)?,
        };
        if let Some(step) = step {
            return Ok(step);
        }
        cursor.has_tried_confirmation = true;
        self.resume_transfer(cursor)
    }

    /// Returns the request with the confirmation, if `round` asks for one and the device is enrolled.
    /// The caller has added `round` to the witness.
    pub(crate) fn send_confirmation(
        &self,
        cursor: &mut Cursor,
        round: &OpenRound,
    ) -> Result<Option<Step>> {
        if cursor.has_tried_confirmation || !round.0.needs_confirmation() {
            return Ok(None);
        }
        let store = self.open_device().ok();
        let Some(confirmation) = store.and_then(|store| round.0.sign_confirmation(store.device()))
        else {
            return Ok(None);
        };
        let path = (self.store).write_task_file(CONFIRMATION_FILE, &confirmation.to_bytes())?;
        cursor.has_tried_confirmation = true;
        cursor.extra_request = Some(ExtraRequest::Confirmation);
        let request = HttpRequest {
            method: "POST".into(),
            headers: self.load_receipt_headers()?,
            body_path: Some(path.to_string_lossy().into_owned()),
            ..self.build_request(cursor, CONFIRMATION_PATH)
        };
        Ok(Some(Step::Send { request }))
    }
}
