//! The disks, the running processes, and what the simulation has seen of the rounds.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use onesum_admin::Admin;
use onesum_aggregator::RoundControl;
use onesum_protocol::{
    DeviceId, EpochChain, ModelDigest, OWNER_THRESHOLD, REPLICA_COUNT, RoundNumber, SigningKey,
    Trust,
};
use onesum_quorum::Quorum;
use onesum_quorum::testing::TestReplicas;
use onesum_sim::EventLog;
use onesum_sim::history::Clock;
use onesum_storage::testing::{MemoryBackend, MemoryLedger};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use url::Url;

use super::process::Listener;
use super::replica::ReplicaHost;
use super::rollbacks::Rollbacks;
use crate::network::{Host, Network};
use crate::plan::{GroupPlan, STORE_COUNT};
use crate::timeline::Timeline;
use crate::trace;

const DIMENSION: u32 = 6;

pub struct Cluster {
    pub plan: GroupPlan,
    /// The trust file, which is at epoch 0.
    pub trust_file: Arc<Trust>,
    latest_trust: Mutex<Arc<Trust>>,
    owner_keys: [SigningKey; OWNER_THRESHOLD],
    pub enrolment_key: SigningKey,
    pub trainer_key: SigningKey,
    pub(super) receipt_key: SigningKey,
    /// The receipt key before the last rotation.
    pub(super) old_receipt_key: SigningKey,
    /// An aggregator that starts with the key and the trust file from before that rotation.
    pub outdated_host: Mutex<Option<Host>>,
    /// The aggregators' URLs, by index. Nothing resolves them.
    pub urls: Arc<[Url]>,
    pub network: Network,
    /// The ledger that the configuration names.
    ledger: Mutex<MemoryLedger>,
    /// An aggregator that opens another ledger when it starts, with that ledger.
    pub ledger_fork: Mutex<Option<(Host, MemoryLedger)>>,
    pub stores: [MemoryBackend; STORE_COUNT],
    pub replicas: [ReplicaHost; REPLICA_COUNT],
    /// The listener of each aggregator that takes new requests.
    pub(super) listeners: Vec<Mutex<Option<Listener>>>,
    pub clock: Clock,
    pub history: EventLog,
    /// The rounds that a fault has closed, each of which lengthens the next.
    pub early_close_count: AtomicU32,
    pub timeline: Mutex<Timeline>,
    pub rollbacks: Rollbacks,
    /// Whether the operator knows of a reboot without a revert.
    pub has_rebooted: AtomicBool,
    /// Those of every acknowledged `revoke` command.
    pub revoked_devices: Mutex<Vec<DeviceId>>,
    /// From the last byte of each upload to its receipt.
    pub receipt_waits: Mutex<Vec<Range<Instant>>>,
    /// Without the messages of watches.
    pub(super) ledger_request_count: AtomicU64,
    last_round: watch::Sender<RoundNumber>,
}

impl Cluster {
    /// Creates empty storage and starts the replicas. No aggregator runs yet.
    pub fn new(plan: GroupPlan, history: EventLog) -> Self {
        let TestReplicas { fixture, replicas } = TestReplicas::without_ratchet(|parameters| {
            parameters.dimension = DIMENSION;
            parameters.max_clients = plan.max_clients;
            parameters.norm_bound = plan.norm_bound;
        });
        let old_receipt_key = SigningKey::from_seed(&[1; 32]);
        let trust = Trust {
            receipt_keys: vec![
                old_receipt_key.public_key(),
                fixture.receipt_key.public_key(),
            ],
            has_models: Some(plan.has_models),
            ..fixture.trust
        };
        let [owner_keys @ .., _] = fixture.owner_keys;
        let build_url = |index| {
            Url::parse(&format!("http://{index}.aggregator.invalid")).expect("the URL is valid")
        };
        Self {
            plan,
            trust_file: Arc::new(trust.clone()),
            latest_trust: Mutex::new(Arc::new(trust)),
            owner_keys,
            enrolment_key: fixture.enrolment_key,
            trainer_key: fixture.trainer_key,
            receipt_key: fixture.receipt_key,
            old_receipt_key,
            outdated_host: Mutex::default(),
            urls: (0..plan.aggregator_count).map(build_url).collect(),
            network: Network::default(),
            ledger: Mutex::default(),
            ledger_fork: Mutex::default(),
            stores: std::array::from_fn(|index| MemoryBackend::new(format!("store-{index}"))),
            replicas: std::array::from_fn(|index| ReplicaHost::new(index, replicas[index].clone())),
            listeners: (0..plan.aggregator_count)
                .map(|_| Mutex::default())
                .collect(),
            clock: Clock::start(),
            history,
            early_close_count: AtomicU32::new(0),
            timeline: Mutex::default(),
            rollbacks: Rollbacks::default(),
            has_rebooted: AtomicBool::default(),
            revoked_devices: Mutex::default(),
            receipt_waits: Mutex::default(),
            ledger_request_count: AtomicU64::default(),
            last_round: watch::Sender::new(RoundNumber::FIRST),
        }
    }

    /// Returns the trust file at the latest epoch.
    pub fn get_trust(&self) -> Arc<Trust> {
        self.latest_trust.lock().clone()
    }

    /// The first round of the latest epoch.
    pub fn get_first_round(&self) -> RoundNumber {
        self.get_trust().task.parameters().first_round
    }

    /// Begins the next epoch, as `onesum recover` does. The authority's file holds `known_epochs`.
    pub async fn recover(&self, known_epochs: &EpochChain, absent_replica: Option<u8>) {
        trace::record_event("the operator recovers the task");
        let admin = self.get_admin();
        let signing = admin.sign_recovery(
            self.owner_keys.each_ref(),
            known_epochs,
            None,
            absent_replica,
        );
        let trust = signing.await.expect("the owner keys are the trust file's");
        let permit = admin.permit_generation(&trust.task).await;
        permit.expect("the memory ledger does not fail");
        let result = admin
            .begin_epoch(&trust.task.to_chain(), self.plan.round_duration)
            .await;
        result.expect("the memory ledger does not fail");
        *self.latest_trust.lock() = Arc::new(trust);
        self.timeline.lock().forget_rounds();
        self.observe_open_round(&self.get_ledger()).await;
    }

    pub fn count_ledger_requests(&self) -> u64 {
        self.ledger_request_count.load(Ordering::Relaxed)
    }

    pub fn get_ledger(&self) -> MemoryLedger {
        self.ledger.lock().clone()
    }

    /// Makes every process that starts from now on open `ledger`.
    pub fn replace_ledger(&self, ledger: MemoryLedger) {
        *self.ledger.lock() = ledger;
    }

    /// Returns a connection to the ledger that no fault affects.
    pub fn get_admin(&self) -> Admin {
        self.connect_admin(&self.get_ledger())
    }

    /// Returns an operator's connection to `ledger`, which can be a snapshot or a fork.
    pub fn connect_admin(&self, ledger: &MemoryLedger) -> Admin {
        Admin::new(Arc::new(ledger.clone()), (*self.trust_file).clone())
    }

    /// Returns the ledger that the aggregator `host` opens if it starts now.
    pub(super) fn select_ledger(&self, host: Host) -> MemoryLedger {
        match &*self.ledger_fork.lock() {
            Some((forked_host, fork)) if *forked_host == host => fork.clone(),
            _ => self.get_ledger(),
        }
    }

    /// The highest round that any ledger has ever held as open.
    pub fn get_last_round(&self) -> RoundNumber {
        *self.last_round.borrow()
    }

    /// Waits until `round` has closed for the first time.
    pub async fn wait_for_close(&self, round: RoundNumber) {
        // This fails only if the sender is dropped, and `self` holds it.
        let _ = self
            .last_round
            .subscribe()
            .wait_for(|&last| last > round)
            .await;
    }

    /// Closes `round` if it is open, as `onesum close` does.
    pub async fn close_round(&self, round: RoundNumber) {
        trace::record_event(format_args!("the operator closes round {round}"));
        self.timeline.lock().permit_early_close(round);
        let result = self
            .get_admin()
            .close_round(round, self.plan.round_duration)
            .await;
        result.expect("the memory ledger does not fail");
        self.observe_open_round(&self.get_ledger()).await;
    }

    /// Closes `round` with no time remaining, so that the next round has the usual duration.
    pub async fn close_at_deadline(&self, round: RoundNumber) {
        let admin = self.get_admin();
        let result = admin.set_remaining_time(round, Duration::ZERO).await;
        result.expect("the memory ledger does not fail");
        self.close_round(round).await;
    }

    /// Starts to send the open round's members to the replicas. The aggregators send the last ones
    /// only with their next probe, which every seed of the group would repeat.
    pub async fn feed_replicas(&self, model: ModelDigest) {
        let (round, max_clients) = (
            self.get_last_round(),
            self.trust_file.task.parameters().max_clients,
        );
        let members = self.get_admin().read_members(round, max_clients).await;
        let members = members.expect("the memory ledger does not fail");
        let links = (self.replicas.each_ref()).map(|replica| replica.get_original() as _);
        Quorum::with_links((*self.get_trust()).clone(), links).feed_entries(round, model, &members);
    }

    /// Must follow every write to the ledger, so that the timeline has the exact time of each close.
    pub(super) async fn observe_open_round(&self, ledger: &MemoryLedger) {
        if let Ok(round) = self.connect_admin(ledger).read_open_round().await
            && self
                .timeline
                .lock()
                .record_open_round(round, Instant::now())
        {
            trace::record_event(format_args!("round {round} opens"));
            self.last_round.send_replace(round);
        }
    }
}
