//! Phones that join one round each with the real client, over the network.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use onesum_client::{
    Client, ClientError, DeviceStore, MemoryDevice, PreparedUpload, SubmitOptions, Wait,
    prepare_upload,
};
use onesum_protocol::api::{ErrorCode, RefusedUpload};
use onesum_protocol::testing::{Fault, prepare_faulty_submission};
use onesum_protocol::{DeviceId, Digest, Hashable, ModelDigest, Receipt, Round, RoundNumber};
use onesum_sim::discrepancy::{Discrepancy, check_refusal};
use onesum_sim::history::{AttemptResult, DownloadRecord, Event, PhoneRecord};
use onesum_sim::{Behavior, Population, Recorder, Scenario, derive_update};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::client::create_client;
use crate::cluster::Cluster;
use crate::plan::{PhonePlan, SecondUpload};
use crate::trace;

/// The trainer assigns this to no round.
const WRONG_MODEL: ModelDigest = ModelDigest([0xff; 32]);
const RECENT_PHONE_COUNT: usize = 8;

pub struct Phones {
    cluster: Arc<Cluster>,
    scenario: Scenario,
    population: Population,
    next_index: AtomicU32,
    /// A late request can reach its recorder after the phone has finished.
    finished: Mutex<Vec<(PhoneRecord, Arc<Recorder>)>>,
}

impl Phones {
    /// `scenario` determines the devices and their updates.
    pub fn new(cluster: Arc<Cluster>, scenario: Scenario) -> Self {
        Self {
            population: Population::new(cluster.fixture.enrolment_key.clone(), scenario.seed),
            cluster,
            scenario,
            next_index: AtomicU32::new(0),
            finished: Mutex::default(),
        }
    }

    /// Runs a new phone in the open round. Returns that round if the phone got a receipt.
    pub async fn run_phone(&self, plan: PhonePlan) -> Option<RoundNumber> {
        let cluster = &self.cluster;
        let open = loop {
            let client = create_client(cluster, plan, None);
            let open = client.fetch_open_round().await.ok()?;
            if !cluster.plan.has_models || open.announced_model != ModelDigest::NONE {
                break open;
            }
            tokio::time::sleep(crate::trainer::POLL_INTERVAL).await;
        };
        let round = bind_model(open.round.with_model(open.announced_model), plan.behavior);
        let phone_index = self.next_index.fetch_add(1, Ordering::Relaxed);
        let device = Arc::new(MemoryDevice::new(
            self.population.derive_device(phone_index),
        ));
        let (number, device_id) = (round.number(), device.device().id());
        let recorder = Recorder::new(
            cluster.get_recording_trust(),
            cluster.urls.clone(),
            cluster.clock,
            number,
            device_id,
        );
        let update = derive_update(&self.scenario, round.task(), number, phone_index);

        let damaged_entry = OnceLock::new();
        let submission =
            self.submit_update(plan, &recorder, &device, &round, update, &damaged_entry);
        let result = tokio::select! {
            result = submission => Some(result),
            () = sleep(plan.upload_duration), if plan.behavior == Behavior::DropsOutDuringUpload => None,
        };
        let attempt_result = self.classify_attempt(&round, plan, result.as_ref());
        let receipt = result.and_then(Result::ok);
        let mut download = None;
        if let Some(receipt) = &receipt {
            cluster.timeline.lock().record_receipt(number);
            if plan.fetches_result {
                download = Some(
                    fetch_result(
                        &create_client(&self.cluster, plan, Some(&recorder)),
                        receipt,
                    )
                    .await,
                );
            }
        }
        let history = device
            .load_history()
            .expect("a memory device does not fail");
        let record = PhoneRecord {
            round: number,
            phone_index,
            device_id,
            behavior: plan.behavior,
            model_digest: round.model_digest(),
            is_in_slowest_decile: false,
            lag_us: 0,
            due: cluster.clock.read(),
            own_time_us: 0,
            entry_digest: history
                .attempts()
                .last()
                .map(|attempt| attempt.entry_digest)
                .or(damaged_entry.into_inner()),
            prepare_cpu_us: None,
            attempt_result,
            download,
            exchanges: Vec::new(),
        };
        count_phone(&record);
        self.finished.lock().push((record, recorder));
        receipt.map(|_| number)
    }

    /// Counts the phones that have started.
    pub fn count_phones(&self) -> u32 {
        self.next_index.load(Ordering::Relaxed)
    }

    /// The last round in which a finished phone took part.
    pub fn find_last_round(&self) -> Option<RoundNumber> {
        self.finished
            .lock()
            .iter()
            .map(|(record, _)| record.round)
            .max()
    }

    /// Lists the round and the device of each of the phones that finished last.
    pub fn list_recent_phones(&self) -> Vec<(RoundNumber, DeviceId)> {
        let finished = self.finished.lock();
        let recent = finished.iter().rev().take(RECENT_PHONE_COUNT);
        (recent.map(|(record, _)| (record.round, record.device_id))).collect()
    }

    /// Checks what each finished phone sent and was told against the `refusals` of all rounds.
    pub fn check_refusals(&self, refusals: &[RefusedUpload]) {
        for (record, recorder) in self.finished.lock().iter_mut() {
            record.exchanges.append(&mut recorder.exchanges.lock());
            let is_refused = refusals
                .iter()
                .any(|refusal| refusal.device_id == record.device_id);
            match check_refusal(record, is_refused) {
                Ok(()) => {}
                Err(Discrepancy::UnrecordedRefusal(_))
                    if self.cluster.rollbacks.may_have_lost_log(record.round) => {}
                Err(discrepancy) => trace::record_violation(discrepancy),
            }
        }
    }

    /// Adds the record of each finished phone to the history.
    pub fn flush_records(&self) {
        for (mut record, recorder) in self.finished.lock().drain(..) {
            record.exchanges.append(&mut recorder.exchanges.lock());
            self.cluster.history.record(Event::Phone(record));
        }
    }

    /// A device's history lacks an upload with a damaged envelope, so `damaged_entry` gets its digest.
    async fn submit_update(
        &self,
        plan: PhonePlan,
        recorder: &Arc<Recorder>,
        device: &Arc<MemoryDevice>,
        round: &Round,
        update: Vec<i32>,
        damaged_entry: &OnceLock<Digest>,
    ) -> Result<Receipt, ClientError> {
        let client = create_client(&self.cluster, plan, Some(recorder));
        if plan.behavior == Behavior::Unmodified {
            let options = SubmitOptions {
                round: Some(round.number()),
                model: round.model_digest(),
                ..SubmitOptions::default()
            };
            return client.submit(device.clone(), update, &options).await;
        }
        let upload = prepare_with_behavior(plan.behavior, device, round, &update);
        if plan.behavior == Behavior::DamagedEnvelope {
            damaged_entry.get_or_init(|| upload.ticket.entry.digest());
        }
        let Some(second_upload) = plan.second_upload else {
            return client.upload(&upload).await;
        };
        let second_client = create_client(&self.cluster, plan, Some(recorder));
        match second_upload {
            SecondUpload::Duplicate => {
                let (first, second) =
                    tokio::join!(client.upload(&upload), second_client.upload(&upload));
                first.and(second)
            }
            SecondUpload::Faulty(behavior) => {
                let copy = MemoryDevice::new(device.device().clone());
                let round = bind_model(round.clone(), behavior);
                let faulty = prepare_with_behavior(behavior, &copy, &round, &update);
                // The checker finds the replies to the faulty upload in the history.
                tokio::join!(client.upload(&upload), second_client.upload(&faulty)).0
            }
        }
    }

    /// Counts the replicas for which `round` has no key, or one that they have lost.
    fn count_stale_keys(&self, round: &Round) -> usize {
        (self.cluster.replicas.iter().zip(round.round_keys()))
            .filter(|(replica, key)| !key.iter().any(|key| replica.has_round_key(round, key)))
            .count()
    }

    fn classify_attempt(
        &self,
        round: &Round,
        plan: PhonePlan,
        result: Option<&Result<Receipt, ClientError>>,
    ) -> AttemptResult {
        match result {
            None => AttemptResult::DroppedOut,
            Some(Ok(_)) => AttemptResult::Receipted(self.cluster.clock.read()),
            Some(Err(ClientError::RoundPassed { .. })) => AttemptResult::MissedRound,
            // Its round ended before it could prepare again. The first upload has left the device, and an
            // aggregator's `stale_round_keys` proves nothing, so the update is used up.
            Some(Err(ClientError::UpdateReused {
                round: used_round,
                receipt: None,
            })) if *used_round == round.number()
                && self.cluster.get_last_round() > round.number()
                && self.cluster.rollbacks.may_have_lost_log(round.number())
                && self.count_stale_keys(round) > count_spare_envelopes(round) =>
            {
                AttemptResult::DroppedOut
            }
            // No node can give a verdict in a round whose member list a rollback has removed.
            Some(Err(error))
                if error.code() == Some(ErrorCode::OutcomeLost)
                    && self.cluster.rollbacks.may_have_lost_result(round.number()) =>
            {
                AttemptResult::DroppedOut
            }
            // Only the real client prepares another upload. A quorum of usable envelopes must not need that.
            Some(Err(error))
                if error.code() == Some(ErrorCode::StaleRoundKeys)
                    && plan.behavior != Behavior::Unmodified
                    && self.count_stale_keys(round)
                        + usize::from(plan.behavior == Behavior::DamagedEnvelope)
                        > count_spare_envelopes(round) =>
            {
                trace::add_count("phones with too few usable envelopes", 1);
                AttemptResult::DroppedOut
            }
            Some(Err(error)) => error.into(),
        }
    }
}

/// A round keeps the seed count of the roster that described it.
fn count_spare_envelopes(round: &Round) -> usize {
    let replica_set = onesum_protocol::ReplicaSet::from_count(round.seed_count().into());
    replica_set
        .expect("a verified round has 4 or 6 seeds")
        .spare_count()
}

fn bind_model(round: Round, behavior: Behavior) -> Round {
    match behavior {
        Behavior::WrongModel => round.with_model(WRONG_MODEL),
        _ => round,
    }
}

fn prepare_with_behavior(
    behavior: Behavior,
    device: &MemoryDevice,
    round: &Round,
    update: &[i32],
) -> PreparedUpload {
    let has_envelope = |fault: &Fault| match *fault {
        Fault::WrongSeed { replica_index } | Fault::UnreadableEnvelope { replica_index } => {
            round.round_keys()[replica_index].is_some()
        }
        _ => true,
    };
    let fault = behavior.select_upload_fault(rand::random(), round.seed_count());
    let Some(fault) = fault.filter(has_envelope) else {
        return prepare_upload(device, round, update).expect("the update is valid and unused");
    };
    let submission =
        prepare_faulty_submission(round, device.device(), update, &rand::random(), fault);
    PreparedUpload::from_submission(round, submission.expect("the update is valid"))
}

fn count_phone(record: &PhoneRecord) {
    trace::add_count("phones", 1);
    let behavior = record.behavior;
    let verdict = match record.attempt_result {
        AttemptResult::Receipted(_) => "with a receipt",
        AttemptResult::Rejected => "rejected",
        _ => return,
    };
    trace::add_count(format!("phones {verdict}"), 1);
    if behavior.is_faulty() || behavior.is_racing() || behavior == Behavior::DamagedEnvelope {
        trace::add_count(format!("phones {verdict}: {behavior:?}"), 1);
    }
}

async fn fetch_result(client: &Client, receipt: &Receipt) -> DownloadRecord {
    let result = client
        .fetch_result(receipt.statement.round, Some(receipt), Wait::UntilFinal)
        .await;
    trace::add_count("phones that checked the result", 1);
    DownloadRecord {
        lag_us: 0,
        check_cpu_us: None,
        error: result.err().map(|error| error.to_string()),
    }
}
