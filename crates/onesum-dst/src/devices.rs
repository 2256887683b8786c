//! Devices that stay for many rounds, and so hold a witness. They start with the trust file alone,
//! and must learn each epoch from the service.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use http::{Request, Response, StatusCode};
use onesum_client::{
    BodyStream, Client, ClientError, DeviceStore, MemoryDevice, RequestError, RoundResult,
    SubmitOptions, Transport, Wait, WitnessStore,
};
use onesum_protocol::api::WITNESS_PATH;
use onesum_protocol::{DeviceId, Receipt, RoundNumber, TaskId};
use onesum_sim::Population;
use onesum_sim::history::Timestamp;
use tokio::sync::watch;

use crate::client::{PhoneTransport, create_client_over};
use crate::cluster::Cluster;
use crate::network::sleep_randomly;
use crate::plan::PhonePlan;
use crate::trace;

/// The time between two operations of one device, in milliseconds.
const POLL_INTERVAL_MS: Range<f64> = 200.0..4_000.0;

pub struct LongLivedDevice {
    cluster: Arc<Cluster>,
    store: Arc<MemoryDevice>,
    client: Client,
    delivery: watch::Receiver<Option<WitnessDelivery>>,
}

/// An aggregator's first acknowledgement of a device's witness.
#[derive(Clone, Copy, Debug)]
pub struct WitnessDelivery {
    pub time: Timestamp,
    /// The ledger's open round at that time.
    pub open_round: RoundNumber,
}

impl WitnessDelivery {
    /// Describes a delivery that has just ended.
    pub async fn observe(cluster: &Cluster) -> Option<Self> {
        Some(Self {
            time: cluster.clock.read(),
            open_round: cluster.read_ledger().read_open_round().await?,
        })
    }
}

impl LongLivedDevice {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        let population = Population::new(cluster.fixture.enrolment_key.clone(), rand::random());
        let store = Arc::new(MemoryDevice::new(population.derive_device(0)));
        Self::connect(cluster, store)
    }

    pub fn get_id(&self) -> DeviceId {
        self.store.device().id()
    }

    /// Returns the device as a new process that has delivered no witness yet.
    pub fn restart(&self) -> Self {
        Self::connect(&self.cluster, self.store.clone())
    }

    /// Returns the device with a client of the task `task_id`.
    pub async fn select_task(&self, task_id: TaskId) -> Result<Self, ClientError> {
        Ok(Self {
            cluster: self.cluster.clone(),
            store: self.store.clone(),
            client: self.client.for_task(&task_id.to_string()).await?,
            delivery: self.delivery.clone(),
        })
    }

    /// Follows the open round until the future is dropped. It uploads nothing.
    pub async fn follow_rounds(&self) -> ! {
        loop {
            sleep_randomly(POLL_INTERVAL_MS).await;
            let _refused_if_behind = self.client.fetch_open_round().await;
        }
    }

    /// Follows the open round until the witness holds the outcome of `round` or a later one.
    pub async fn witness_outcome(&self, round: RoundNumber) {
        loop {
            let witness = self.store.load_witness(&self.cluster.trust_file.task);
            let outcome = witness.expect("a memory device does not fail").outcome;
            if outcome.is_some_and(|outcome| outcome.statement.round() >= round) {
                return;
            }
            sleep_randomly(POLL_INTERVAL_MS).await;
            let _retried = self.client.fetch_open_round().await;
        }
    }

    pub async fn wait_for_delivery(&self) -> WitnessDelivery {
        let mut receiver = self.delivery.clone();
        let delivery = receiver.wait_for(Option::is_some).await;
        (delivery.ok().and_then(|delivery| *delivery)).expect("the client holds the sender")
    }

    /// Submits one update to the open round.
    pub async fn submit_update(&self) -> Result<Receipt, ClientError> {
        let open = self.client.fetch_open_round().await?;
        let options = SubmitOptions {
            round: Some(open.round.number()),
            model: open.announced_model,
            ..SubmitOptions::default()
        };
        let update = vec![1; open.round.task().layout().dimension()];
        (self.client.submit(self.store.clone(), update, &options)).await
    }

    /// Waits for the round of `receipt` to end, and checks its result.
    pub async fn fetch_result(&self, receipt: &Receipt) -> Result<RoundResult, ClientError> {
        let round = receipt.statement.round;
        (self
            .client
            .fetch_result(round, Some(receipt), Wait::UntilFinal))
        .await
    }

    /// Like [`Self::fetch_result`]. Returns whether the round is in a gap.
    pub async fn fetch_final_answer(&self, receipt: &Receipt) -> Result<bool, ClientError> {
        match self.fetch_result(receipt).await {
            Err(ClientError::RoundInGap(_)) => Ok(true),
            result => result.map(|_| false),
        }
    }

    fn connect(cluster: &Arc<Cluster>, store: Arc<MemoryDevice>) -> Self {
        let (sender, delivery) = watch::channel(None);
        let transport = WitnessTransport {
            cluster: cluster.clone(),
            inner: PhoneTransport::new(cluster, PhonePlan::RELIABLE, None),
            delivery: sender,
        };
        let client = create_client_over(&cluster.urls, cluster.trust_file.clone(), transport);
        Self {
            cluster: cluster.clone(),
            client: client.with_device(store.clone()),
            store,
            delivery,
        }
    }
}

struct WitnessTransport {
    cluster: Arc<Cluster>,
    inner: PhoneTransport,
    delivery: watch::Sender<Option<WitnessDelivery>>,
}

#[async_trait]
impl Transport for WitnessTransport {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let is_witness = request.uri().path().ends_with(WITNESS_PATH);
        let response = self.inner.send(request).await?;
        if is_witness
            && response.status() == StatusCode::NO_CONTENT
            && let Some(observed) = WitnessDelivery::observe(&self.cluster).await
        {
            trace::add_count("witnesses delivered", 1);
            self.delivery.send_modify(|delivery| {
                delivery.get_or_insert(observed);
            });
        }
        Ok(response)
    }
}
