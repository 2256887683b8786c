//! Answers the devices that have planned an upload, and records the answers in the ledger.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{DeviceId, EntryError, Reservation, Round, RoundNumber, UploadWindow};
use onesum_state::ledger::{Head, Hold, ProcessId, Reservations, Revocations};
use onesum_state::retry::FailureLog;
use onesum_storage::Ledger;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::check_in::CheckIns;
use crate::error::Result;
use crate::lifecycle::Unready;
use crate::request_error::{
    RequestError, RequestResult, apply_storage_timeout, check_credential_expiry,
};
use crate::round::{GrantDecision, GrantRequest, Grants, Offer, compute_closing_time_ms};

/// How often a round that is closing early is checked for devices that have yet to upload.
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What the requests for one round share.
pub(crate) struct RoundRequests {
    /// The holder of the lock writes the ledger for all requests that wait.
    grants: tokio::sync::Mutex<Grants>,
    /// The number of requests in progress, for each device that has one.
    request_counts: Mutex<HashMap<DeviceId, u32>>,
}

/// Counts a request in [`RoundRequests::request_counts`] until it is dropped.
struct WaitingRequest<'a>(&'a RoundRequests, DeviceId);

impl<'a> WaitingRequest<'a> {
    fn new(requests: &'a RoundRequests, device_id: DeviceId) -> Self {
        *requests.request_counts.lock().entry(device_id).or_default() += 1;
        Self(requests, device_id)
    }
}

impl Drop for WaitingRequest<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.request_counts.lock();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}

pub(crate) struct Reserver {
    pub process: ProcessId,
    pub check_ins: CheckIns,
    pub ledger: Arc<dyn Ledger>,
    pub revocations: Arc<Revocations>,
    pub failures: FailureLog,
    pub rounds: Mutex<BTreeMap<RoundNumber, Arc<RoundRequests>>>,
}

impl Reserver {
    /// Returns once `round` counts on the device, and cannot close before its window ends. It can be repeated.
    pub async fn reserve(&self, round: RoundNumber, request: &Reservation) -> RequestResult<()> {
        let CheckIns {
            view, readiness, ..
        } = &self.check_ins;
        readiness.check_readiness()?;
        let mut head = view.head().ok_or(Unready::Starting)?;
        if head
            .resolve_model(round, self.check_ins.has_models)
            .is_none()
        {
            // The device may have learned of the model from a node with a later view.
            head = apply_storage_timeout(view.refresh()).await??;
        }
        let has_model = (head.resolve_model(round, self.check_ins.has_models)).is_some();
        // This precedes the signatures, which would be most of the cost of a refusal.
        let offer = (self.find_offer(&head, round).filter(|_| has_model))
            .ok_or_else(|| refuse_reservation(round))?;
        if !offer.cohort.takes_reservations() {
            let requests = self.get_requests(round);
            let grants = apply_storage_timeout(requests.grants.lock()).await?;
            if !grants.has_granted(request.credential.enrolment.device_id, request.window) {
                return Err(refuse_reservation(round));
            }
        }
        let announced = (self.check_ins.announcements.get(round)).ok_or(Unready::NotAnnounced)?;
        let device_id = (request.verify(&head.trust.task, round)).map_err(Problem::from)?;
        check_credential_expiry(
            &head.trust.task,
            &request.credential,
            &self.check_ins.wall_clock,
        )?;
        if !announced.round.is_selected(device_id) {
            return Err(Problem::from(EntryError::NotSelected).into());
        }
        let decision = async {
            let revoked =
                (self.revocations).find_revoked_devices(vec![device_id], head.revocations_version);
            if !revoked.await?.is_empty() {
                let detail = "the operator has revoked this device";
                return Err(RequestError::new(ErrorCode::Revoked, detail));
            }
            match self
                .decide(&announced.round, device_id, request.window)
                .await?
            {
                true => Ok(()),
                false => Err(refuse_reservation(round)),
            }
        };
        apply_storage_timeout(decision).await?
    }

    /// Lets a round that has its target close once this process's devices have uploaded. Runs until a
    /// fatal error.
    pub async fn release_holds(self: Arc<Self>) -> Result<()> {
        let view = &self.check_ins.view;
        loop {
            view.wait_for(|head| head.clock.value.early_deadline_ms.is_some())
                .await;
            if let Err(error) = self.release_hold().await {
                self.failures.back_off("schedule", error).await?;
            }
            sleep(RELEASE_POLL_INTERVAL).await;
        }
    }

    /// Returns whether the device gets a grant.
    async fn decide(
        &self,
        round: &Round,
        device_id: DeviceId,
        window: UploadWindow,
    ) -> Result<bool> {
        let requests = self.get_requests(round.number());
        let _waiting = WaitingRequest::new(&requests, device_id);
        let mut grants = requests.grants.lock().await;
        loop {
            let head = self.check_ins.view.wait_for(|_| true).await;
            let Some(offer) = self.find_offer(&head, round.number()) else {
                return Ok(false);
            };
            let (sample_ppm, seed) = (
                offer.cohort.get_sample_ppm(),
                round.descriptor().selection_seed,
            );
            let request = GrantRequest {
                device_id,
                window,
                is_sampled: round.task().is_selected_at(sample_ppm, &seed, device_id),
                waiting_count: requests.request_counts.lock().len() as u32,
            };
            match grants.decide(&head, &offer, request) {
                GrantDecision::Grant => return Ok(true),
                GrantDecision::Refuse => return Ok(false),
                GrantDecision::Write(record) => {
                    self.write_record(&head, offer.round, &record).await?
                }
            }
        }
    }

    async fn release_hold(&self) -> Result<()> {
        let view = &self.check_ins.view;
        let round = view.wait_for(|_| true).await.open_round();
        let requests = self.get_requests(round);
        let grants = requests.grants.lock().await;
        let head = view.wait_for(|_| true).await;
        let (Some(offer), Ok(log)) = (self.find_offer(&head, round), view.get_log(round)) else {
            return Ok(());
        };
        // Devices without a reservation may have started to upload in the meantime.
        let elapsed_ms = self.check_ins.build_timetable(&head).elapsed_ms;
        let hold = Hold {
            task_time_ms: 0,
            round_time_ms: elapsed_ms + compute_closing_time_ms(head.upload_size),
        };
        match grants.release_hold(&head, &offer, hold, |device_id| log.has_verdict(device_id)) {
            Some(record) if head.clock.value.early_deadline_ms.is_some() => {
                self.write_record(&head, round, &record).await
            }
            _ => Ok(()),
        }
    }

    /// The view then shows the record, or the write with which it conflicted.
    async fn write_record(
        &self,
        head: &Head,
        round: RoundNumber,
        record: &Reservations,
    ) -> Result<()> {
        let status = (self
            .ledger
            .commit(head.build_reservation_update(round, record)))
        .await?;
        self.check_ins.view.wait_for_commit(status).await?;
        Ok(())
    }

    fn find_offer(&self, head: &Head, round: RoundNumber) -> Option<Offer> {
        (self.check_ins.build_timetable(head).list_offers())
            .find(|offer| offer.round == round && round >= head.open_round())
    }

    fn get_requests(&self, round: RoundNumber) -> Arc<RoundRequests> {
        let open_round = self.check_ins.view.head().map(|head| head.open_round());
        let mut rounds = self.rounds.lock();
        rounds.retain(|&round, _| Some(round) >= open_round);
        Arc::clone(rounds.entry(round).or_insert_with(|| {
            Arc::new(RoundRequests {
                grants: Grants::new(self.process).into(),
                request_counts: Mutex::default(),
            })
        }))
    }
}

fn refuse_reservation(round: RoundNumber) -> RequestError {
    let detail = format!(
        "round {round} has enough devices for its target_member_count or max_clients, or ends before the upload; plan for a later round"
    );
    RequestError::new(ErrorCode::ReservationRefused, detail)
}
