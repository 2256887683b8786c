//! Phones that join one round each with the real client, over the network.
//!
//! Requests are recorded at the aggregator's end, so the history also holds replies that were lost.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use http::{Request, Response};
use onesum_client::{
    BodyStream, Client, ClientError, ClientOptions, DeviceStore, MemoryDevice, RequestError,
    SubmitOptions, Transport, Wait, prepare_upload,
};
use onesum_protocol::{DeviceId, Receipt, Round, RoundNumber};
use onesum_sim::history::{AttemptResult, DownloadRecord, Event, PhoneRecord};
use onesum_sim::{Behavior, Population, Recorder, Scenario, derive_update};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, DirectTransport, parse_aggregator_index};
use crate::network::{ConnectionError, Host};
use crate::plan::PhonePlan;
use crate::trace;

const RECENT_PHONE_COUNT: usize = 8;
const LOST_RESULT_TIMEOUT: Duration = Duration::from_secs(30);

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
            population: Population::new(cluster.enrolment_key.clone(), scenario.seed),
            cluster,
            scenario,
            next_index: AtomicU32::new(0),
            finished: Mutex::default(),
        }
    }

    /// Runs a new phone in the open round. Returns that round if the phone got a receipt.
    pub async fn run_phone(&self, plan: PhonePlan) -> Option<RoundNumber> {
        let cluster = &self.cluster;
        let round = self
            .create_client(plan, None)
            .fetch_open_round()
            .await
            .ok()?
            .round;
        let phone_index = self.next_index.fetch_add(1, Ordering::Relaxed);
        let device = Arc::new(MemoryDevice::new(
            self.population.derive_device(phone_index),
        ));
        let (number, device_id) = (round.number(), device.device().id());
        let recorder = Recorder::new(
            cluster.trust.clone(),
            cluster.urls.clone(),
            cluster.clock,
            number,
            device_id,
        );
        let update = derive_update(&self.scenario, *round.task().layout(), number, phone_index);

        let submission = self.submit_update(plan, &recorder, &device, &round, update);
        let result = tokio::select! {
            result = submission => Some(result),
            () = self.wait_for_dropout(plan, number) => None,
        };
        let attempt_result = self.classify_attempt(result.as_ref());
        let receipt = result.and_then(Result::ok);
        let mut download = None;
        if let Some(receipt) = &receipt {
            trace::add_count("phones with a receipt", 1);
            cluster.timeline.lock().record_receipt(number);
            if plan.fetches_result {
                download =
                    Some(fetch_result(&self.create_client(plan, Some(&recorder)), receipt).await);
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
            entry_digest: history
                .attempts()
                .last()
                .map(|attempt| attempt.entry_digest),
            prepare_cpu_us: None,
            attempt_result,
            download,
            exchanges: Vec::new(),
        };
        trace::add_count("phones", 1);
        self.finished.lock().push((record, recorder));
        receipt.map(|_| number)
    }

    /// The last round in which a finished phone took part.
    pub fn find_last_round(&self) -> Option<RoundNumber> {
        self.finished
            .lock()
            .iter()
            .map(|(record, _)| record.round)
            .max()
    }

    /// Returns the round and the device of one of the phones that finished last.
    pub fn choose_recent_phone(&self) -> Option<(RoundNumber, DeviceId)> {
        let finished = self.finished.lock();
        let (record, _) = finished
            .rchunks(RECENT_PHONE_COUNT)
            .next()?
            .choose(&mut rand::rng())?;
        Some((record.round, record.device_id))
    }

    /// Adds the record of each finished phone to the history.
    pub fn flush_records(&self) {
        for (mut record, recorder) in self.finished.lock().drain(..) {
            record.exchanges = std::mem::take(&mut recorder.exchanges.lock());
            self.cluster.history.record(Event::Phone(record));
        }
    }

    async fn submit_update(
        &self,
        plan: PhonePlan,
        recorder: &Arc<Recorder>,
        device: &Arc<MemoryDevice>,
        round: &Round,
        update: Vec<i32>,
    ) -> Result<Receipt, ClientError> {
        let client = self.create_client(plan, Some(recorder));
        if plan.behavior == Behavior::Unmodified {
            let options = SubmitOptions {
                round: Some(round.number()),
                ..SubmitOptions::default()
            };
            return client.submit(device.clone(), update, &options).await;
        }
        let upload = prepare_upload(&**device, round, &update)?;
        if plan.behavior != Behavior::SendsDuplicate {
            return client.upload(&upload).await;
        }
        let second_client = self.create_client(plan, Some(recorder));
        let (first, second) = tokio::join!(client.upload(&upload), second_client.upload(&upload));
        first.and(second)
    }

    /// Returns when the phone abandons its upload. No node can give a verdict in a round whose
    /// member list is lost, so there every phone does.
    async fn wait_for_dropout(&self, plan: PhonePlan, round: RoundNumber) {
        if plan.behavior == Behavior::DropsOutDuringUpload {
            return sleep(plan.upload_duration).await;
        }
        self.cluster.wait_for_close(round).await;
        loop {
            sleep(LOST_RESULT_TIMEOUT).await;
            if self.cluster.rollbacks.may_have_lost_result(round) {
                return;
            }
        }
    }

    fn classify_attempt(&self, result: Option<&Result<Receipt, ClientError>>) -> AttemptResult {
        match result {
            None => AttemptResult::DroppedOut,
            Some(Ok(_)) => AttemptResult::Receipted(self.cluster.clock.read()),
            Some(Err(ClientError::RoundPassed { .. })) => AttemptResult::MissedRound,
            Some(Err(error)) => error.into(),
        }
    }

    fn create_client(&self, plan: PhonePlan, recorder: Option<&Arc<Recorder>>) -> Client {
        let transport = PhoneTransport {
            cluster: self.cluster.clone(),
            recorder: recorder.cloned(),
            upload_duration: plan.upload_duration,
            breaks_next_upload: AtomicBool::new(plan.behavior == Behavior::BreaksConnection),
        };
        // Every operation outlasts the faults, so that any error is a violation.
        let defaults = ClientOptions::default();
        let options = ClientOptions {
            retry_timeout: defaults.outage_timeout,
            ..defaults
        };
        Client::with_transport(
            self.cluster.trust.clone(),
            self.cluster.urls.to_vec(),
            Arc::new(transport),
            options,
        )
        .expect("the cluster's URLs are valid")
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

struct PhoneTransport {
    cluster: Arc<Cluster>,
    recorder: Option<Arc<Recorder>>,
    upload_duration: Duration,
    breaks_next_upload: AtomicBool,
}

#[async_trait]
impl Transport for PhoneTransport {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let target = Host::Aggregator(parse_aggregator_index(request.uri()));
        let request = request.map(|body| body.map(|body| self.pace_body(body)));
        let (direct, recorder) = (DirectTransport(self.cluster.clone()), self.recorder.clone());
        let exchange = async move {
            match recorder {
                Some(recorder) => recorder.send(Arc::new(direct), request).await,
                None => direct.send(request).await,
            }
        };
        // The server notices half of the abandoned requests, and drops their handlers.
        let disconnected = CancellationToken::new();
        let _guard = rand::random::<bool>().then(|| disconnected.clone().drop_guard());
        let exchange = disconnected.run_until_cancelled_owned(exchange);
        (self
            .cluster
            .network
            .send_request(Host::Phone, target, exchange)
            .await?)
            .ok_or(ConnectionError)?
    }
}

impl PhoneTransport {
    /// Sends half of the first chunk, waits, and then sends the rest or fails.
    fn pace_body(&self, body: BodyStream) -> BodyStream {
        let is_broken = self.breaks_next_upload.swap(false, Ordering::Relaxed);
        let mut remaining_delay = self.upload_duration;
        let split_chunk = move |mut first_half: bytes::Bytes| {
            let delay = std::mem::take(&mut remaining_delay);
            let second_half = first_half.split_off(first_half.len() / 2);
            stream::iter([Ok(first_half)]).chain(stream::once(async move {
                sleep(delay).await;
                match is_broken {
                    true => Err(io::Error::other(ConnectionError)),
                    false => Ok(second_half),
                }
            }))
        };
        body.map_ok(split_chunk).try_flatten().boxed()
    }
}
