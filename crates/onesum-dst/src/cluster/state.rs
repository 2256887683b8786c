//! The disks, the running processes, and what the simulation has seen of the rounds.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use onesum_admin::{Admin, PlannedStore, StoragePlan};
use onesum_aggregator::{DEFAULT_RETAINED_ROUNDS, RoundControl};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    DeviceId, Hashable, OWNER_THRESHOLD, ReplicaSet, RoundNumber, SigningKey, Trust,
    get_round_range,
};
use onesum_quorum::testing::TestReplicas;
use onesum_quorum::{LinkRequest, Quorum};
use onesum_sim::EventLog;
use onesum_sim::history::{Clock, Event, StorageLoss};
use onesum_state::Dependencies;
use onesum_state::catalogue::TaskHistory;
use onesum_state::ledger::LedgerTrust;
use onesum_storage::testing::{MemoryBackend, MemoryLedger};
use onesum_storage::{ClusterId, StoreId, StoreOptions, StoreSet, VolumeOpener};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use url::Url;

use super::keys::{Keyring, NewReplica};
use super::ledger_reader::LedgerReader;
use super::process::Listener;
use super::replica::ReplicaHost;
use super::rollbacks::Rollbacks;
use super::{build_store_address, build_zone, find_store_host};
use crate::network::{Host, Network};
use crate::plan::{GroupPlan, STORE_HOST_COUNT, ZONE_COUNT};
use crate::timeline::Timeline;
use crate::trace;

const DIMENSION: u32 = 6;

/// What the owners' commands keep in the authority's directory.
#[derive(Default)]
pub struct AuthorityFiles {
    pub recovery_request: Option<LinkRequest>,
    pub task_history: Option<TaskHistory>,
}

pub struct Cluster {
    pub plan: GroupPlan,
    /// The trust file, which has no link.
    pub trust_file: Arc<Trust>,
    latest_trust: Mutex<Arc<Trust>>,
    pub(super) ledger_trust: Mutex<LedgerTrust>,
    genesis: LinkRequest,
    first_round: Mutex<RoundNumber>,
    /// Every long-term private key of the first roster.
    pub fixture: Fixture,
    pub keyring: Keyring,
    /// The receipt key that an aggregator or a command gets at its start.
    pub receipt_key: Mutex<SigningKey>,
    /// The receipt key of the next rotation. The trust file lacks it.
    pub staged_receipt_key: SigningKey,
    /// The last two of `replicas`, if a script may add them to a roster of four.
    pub spare_replicas: Vec<NewReplica>,
    /// That of the genesis, if the plan has a delegate.
    pub delegate_key: SigningKey,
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
    /// The disk of each store host.
    pub stores: [MemoryBackend; STORE_HOST_COUNT],
    /// Held while an operator works on the stores, so that no other takes a disk for lost.
    pub store_maintenance: tokio::sync::Mutex<()>,
    pub replicas: Vec<ReplicaHost>,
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
    pub receipt_sent: Notify,
    /// Without the messages of watches.
    pub(super) ledger_request_count: AtomicU64,
    last_round: watch::Sender<RoundNumber>,
}

impl Cluster {
    /// Creates empty storage and starts the replicas. No aggregator runs yet.
    pub fn new(plan: GroupPlan, history: EventLog) -> Self {
        let enclave = TestReplicas::without_genesis(plan.count_replicas(), |parameters| {
            parameters.dimension = DIMENSION;
            parameters.max_clients = plan.max_clients;
            parameters.norm_bound = plan.norm_bound;
        });
        let delegate_key = SigningKey::from_seed(&[3; 32]);
        let genesis = enclave.sign_genesis_with(|base| match plan.has_delegate {
            true => base.with_delegate(delegate_key.public_key()),
            false => base,
        });
        if plan.has_delegate {
            // The replicas start with the permit for a genesis without one.
            enclave.permit_link(&genesis);
        }
        let TestReplicas {
            fixture,
            mut replicas,
        } = enclave;
        let keyring = Keyring::new(&fixture);
        let spare_replicas = Vec::from_iter(
            (replicas.len()..ReplicaSet::FourOfSix.replica_count().into())
                .filter(|_| plan.has_roster_scripts)
                .map(|index| keyring.start_replica(&replicas[0], index)),
        );
        replicas.extend(spare_replicas.iter().map(|spare| spare.instance.clone()));
        let old_receipt_key = SigningKey::from_seed(&[1; 32]);
        let trust = Trust {
            receipt_keys: vec![
                old_receipt_key.public_key(),
                fixture.receipt_key.public_key(),
            ],
            has_models: Some(plan.has_models),
            ..fixture.trust.clone()
        };

        let build_url = |index| {
            Url::parse(&format!("http://{index}.aggregator.invalid")).expect("the URL is valid")
        };
        Self {
            plan,
            trust_file: Arc::new(trust.clone()),
            ledger_trust: Mutex::new(LedgerTrust::new(trust.clone())),
            latest_trust: Mutex::new(Arc::new(trust)),
            genesis,
            first_round: Mutex::new(RoundNumber::FIRST),
            receipt_key: fixture.receipt_key.clone().into(),
            staged_receipt_key: SigningKey::from_seed(&[2; 32]),
            fixture,
            keyring,
            spare_replicas,
            delegate_key,
            old_receipt_key,
            outdated_host: Mutex::default(),
            urls: (0..plan.aggregator_count).map(build_url).collect(),
            network: Network::default(),
            ledger: Mutex::default(),
            ledger_fork: Mutex::default(),
            stores: std::array::from_fn(|index| MemoryBackend::new(format!("disk-{index}"))),
            store_maintenance: Default::default(),
            replicas: (replicas.into_iter().enumerate())
                .map(|(index, replica)| ReplicaHost::new(index, replica))
                .collect(),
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
            receipt_sent: Notify::new(),
            ledger_request_count: AtomicU64::default(),
            last_round: watch::Sender::new(RoundNumber::FIRST),
        }
    }

    /// Returns the trust file with the latest chain that any ledger has held.
    pub fn get_trust(&self) -> Arc<Trust> {
        self.latest_trust.lock().clone()
    }

    /// The first round of the latest epoch.
    pub fn get_first_round(&self) -> RoundNumber {
        *self.first_round.lock()
    }

    /// Runs `onesum format` with the plan that `onesum init` wrote. The ledger and the first disks must be empty.
    pub async fn format_storage(&self) {
        trace::record_event("the operator formats the storage");
        let plan_store = |index| PlannedStore {
            name: StoreId(index as u16),
            address: build_store_address(index),
            zone: build_zone(index),
            is_archive: index < ZONE_COUNT,
        };
        let plan = StoragePlan {
            round_seconds: self.plan.round_duration.as_secs() as u32,
            retained_rounds: DEFAULT_RETAINED_ROUNDS,
            target_member_count: None,
            max_round_seconds: None,
            stores: (0..self.plan.store_count).map(plan_store).collect(),
            genesis: self.genesis.clone(),
        };
        let cluster_id = ClusterId::generate(&mut rand::rng());
        if let Err(error) = self.connect_local_admin().format(&plan, cluster_id).await {
            trace::record_violation(format!("cannot format empty storage: {error}"));
        }
        self.observe_open_round(&self.get_ledger()).await;
    }

    /// Begins the next epoch, as `onesum recover` does. The aggregators then have the replicas sign it.
    /// The authority's directory is as old as the deployment.
    pub async fn recover(&self, absent_indexes: &[usize]) {
        self.recover_with_files(absent_indexes, &mut AuthorityFiles::default())
            .await;
    }

    /// Like [`Self::recover`], with `files` in the authority's directory.
    pub async fn recover_with_files(&self, absent_indexes: &[usize], files: &mut AuthorityFiles) {
        trace::record_event("the operator recovers the task");
        let admin = self.connect_local_admin();
        let inspection = (admin.inspect_replicas().await).expect("the memory ledger does not fail");
        let absent_indexes = Vec::from_iter(absent_indexes.iter().map(|&index| index as u8));
        let search = admin.read_stored_states(&inspection, &absent_indexes, &[], &|_| None, None);
        let mut states = search.await.expect("the memory volumes do not fail");
        states.extend(
            files
                .task_history
                .iter()
                .map(|history| history.certified.clone()),
        );
        let records = onesum_admin::OwnerRecords {
            states,
            request: files.recovery_request.take(),
            ..Default::default()
        };
        let owner_keys = self.list_owner_keys();
        let signing = admin.sign_recovery(
            owner_keys.each_ref(),
            &records,
            &inspection,
            &absent_indexes,
        );
        let request = signing.await.expect("the owner keys are the trust file's");
        files.recovery_request = Some(request.clone());
        self.permit_link(&request);
        if let Some(history) = &files.task_history {
            (admin.restore_task_records(history, &[]).await)
                .expect("the memory ledger does not fail");
        }
        let map = admin.begin_recovery(&request, None).await;
        for &id in map.expect("the memory ledger does not fail").stores.keys() {
            if let Err(error) = admin.adopt_store(id, None).await {
                trace::record_violation(format!("the recovery lost a store: {error}"));
            }
        }
        *self.first_round.lock() = *get_round_range(request.to_proposal().recovery_count).start();
        self.observe_open_round(&self.get_ledger()).await;
    }

    /// Returns two owner keys of the latest known roster.
    pub fn list_owner_keys(&self) -> [SigningKey; OWNER_THRESHOLD] {
        let trust = self.get_trust();
        let keys = (trust.task.roster()).map_or(&trust.owner_keys[..], |roster| {
            &roster.authorities.owner_keys
        });
        std::array::from_fn(|index| self.keyring.find_key(keys[index]))
    }

    /// Returns the trust file and the receipt key with which a node or a command starts now.
    pub(super) fn read_node_files(&self) -> (Trust, SigningKey) {
        let (mut trust, key) = ((*self.trust_file).clone(), self.receipt_key.lock().clone());
        if !trust.receipt_keys.contains(&key.public_key()) {
            trust.receipt_keys.push(key.public_key());
        }
        (trust, key)
    }

    /// Returns a trust under which each receipt of the latest epoch verifies, also after a later rotation.
    pub fn get_recording_trust(&self) -> Arc<Trust> {
        let trust = self.get_trust();
        if !self.plan.has_roster_scripts {
            return trust;
        }
        let trust = trust.with_epochs(&trust.task.to_chain().with_policy(None));
        let mut trust = trust.expect("the chain has been verified");
        trust
            .receipt_keys
            .push(self.staged_receipt_key.public_key());
        trust.into()
    }

    /// Permits a `storage_lost` abort of `round`.
    pub fn record_lost_round(&self, round: RoundNumber) {
        trace::record_event(format_args!("round {round} has lost data"));
        self.timeline.lock().permit_early_close(round);
        (self.history).record(Event::StorageLoss(StorageLoss::Members(round)));
    }

    /// Runs `onesum permit` on every replica's host.
    pub fn permit_link(&self, request: &LinkRequest) {
        let proposal_digest = request.to_proposal().digest();
        (self.replicas.iter()).for_each(|replica| replica.permit_link(proposal_digest));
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

    pub fn read_ledger(&self) -> LedgerReader<'_> {
        self.open_reader(&self.get_ledger())
    }

    /// `ledger` can be a snapshot or a fork.
    pub fn open_reader(&self, ledger: &MemoryLedger) -> LedgerReader<'_> {
        LedgerReader {
            ledger: ledger.clone(),
            cluster: self,
        }
    }

    /// Returns an operator's connection that takes no time, and that no fault affects.
    fn connect_local_admin(&self) -> Admin {
        let (disks, clock) = (self.stores.clone(), self.clock);
        let opener = VolumeOpener::from_fn(move |address| {
            Ok(Arc::new(disks[find_store_host(address)].clone()))
        });
        let dependencies = Dependencies::new(
            Arc::new(self.get_ledger()),
            Vec::new(),
            StoreSet::new(opener, StoreOptions::default()),
            self.connect_local_quorum(),
            rand::make_rng(),
            Arc::new(move || Duration::from_micros(clock.read().0)),
        );
        Admin::new(
            dependencies,
            (*self.trust_file).clone(),
            self.fixture.receipt_key.clone(),
        )
    }

    fn connect_local_quorum(&self) -> Quorum {
        let links = self
            .replicas
            .iter()
            .map(|replica| replica.get_original() as _);
        Quorum::with_links((*self.get_trust()).clone(), links)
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

    /// Closes `round` with no time remaining, so that the next round has the usual duration.
    pub async fn close_at_deadline(&self, round: RoundNumber) {
        self.timeline.lock().permit_early_close(round);
        let admin = self.connect_local_admin();
        let ledger = (admin.verify_ledger().await).expect("the prefix has no faults");
        let control = RoundControl::new(Arc::new(self.get_ledger()), (*self.trust_file).clone());
        let result = control.set_remaining_time(round, Duration::ZERO).await;
        result.expect("the memory ledger does not fail");
        (ledger.close_round(round).await).expect("the memory ledger does not fail");
        self.observe_open_round(&self.get_ledger()).await;
    }

    /// Must follow every write to the ledger, so that the timeline has the exact time of each close.
    pub(super) async fn observe_open_round(&self, ledger: &MemoryLedger) {
        let Some(head) = self.open_reader(ledger).read_head().await else {
            return;
        };
        let (chain, mut latest) = (head.trust.task.to_chain(), self.latest_trust.lock());
        if chain.rank() > latest.task.to_chain().rank() {
            trace::add_count("links", 1);
            *latest = Arc::clone(&head.trust);
        }
        let round = head.open_round();
        if self.get_last_round() < self.get_first_round() && round >= self.get_first_round() {
            // A recovery ends the earlier epoch's open round.
            self.timeline.lock().forget_rounds();
        }
        if self
            .timeline
            .lock()
            .record_open_round(round, Instant::now())
        {
            trace::record_event(format_args!("round {round} opens"));
            self.last_round.send_replace(round);
        }
    }
}
