//! Everything that runs beside the phones when a run is checked: observers, faults and samplers.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use onesum_protocol::RoundNumber;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::faults::Injector;
use crate::history::{Event, RunEnd};
use crate::observer::{
    EventLog, HostileObserver, PendingCheck, PublicObserver, list_cluster_files, scan_files,
};
use crate::phone::Fleet;
use crate::report::Report;
use crate::schedule::RoundPoller;
use crate::soak::{SampleSources, SoakReport, SoakSampler};
use crate::target::{ClusterHandle, Target};
use crate::{RunOptions, Shard, SimulationError};

const SCAN_INTERVAL: Duration = Duration::from_secs(20);
/// Not a multiple of a round's length, so that samples fall on every phase of it.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(2_300);

pub(crate) struct Harness {
    log: EventLog,
    check: PendingCheck,
    fleet: Arc<Fleet>,
    shard: Shard,
    poller: RoundPoller,
    public_observer: Arc<PublicObserver>,
    hostile_observer: Option<Arc<HostileObserver>>,
    /// The run's own cluster, if the scenario has faults.
    faulty_cluster: Option<(ClusterHandle, Injector)>,
}

/// A harness at work. Dropping it ends the faults.
pub(crate) struct RunningHarness {
    pub log: EventLog,
    first_round: RoundNumber,
    stop: DropGuard,
    thread: JoinHandle<(Harness, Option<SoakReport>)>,
}

impl Harness {
    /// Returns `None` for a run with no faults, no history file and no hostile observer.
    pub fn create(
        fleet: &Arc<Fleet>,
        target: &Target,
        options: &RunOptions,
    ) -> Result<Option<Self>, SimulationError> {
        let scenario = &fleet.scenario;
        let faulty_cluster = target.get_faulty_cluster();
        let config_path = match &faulty_cluster {
            Some((cluster, _)) => Some(cluster.get_aggregator_config_path()),
            None => scenario.deployment.aggregator_config.clone(),
        };
        if config_path.is_none() && options.history_path.is_none() {
            return Ok(None);
        }
        let (log, check) =
            EventLog::start(&fleet.trust, scenario, options.history_path.as_deref())?;
        let hostile_observer = config_path.map(|path| {
            HostileObserver::new(
                &path,
                target.enrolment_key.clone(),
                fleet.clone(),
                log.clone(),
            )
        });
        let faulty_cluster = faulty_cluster.map(|(cluster, network)| {
            Injector::new(cluster.clone(), network, fleet.clone(), log.clone())
                .map(|injector| (cluster, injector))
        });
        Ok(Some(Self {
            poller: RoundPoller::new(fleet.trust.clone(), &fleet.urls)?,
            public_observer: Arc::new(PublicObserver::new(
                fleet.clone(),
                options.shard,
                log.clone(),
            )?),
            hostile_observer: hostile_observer.transpose()?.map(Arc::new),
            faulty_cluster: faulty_cluster.transpose()?,
            fleet: fleet.clone(),
            shard: options.shard,
            log,
            check,
        }))
    }

    /// Starts on a thread of its own: emptying a disk can block for seconds, and must not delay
    /// the start of a round's phones.
    pub fn start(self, first_round: RoundNumber) -> RunningHarness {
        let stop = CancellationToken::new();
        RunningHarness {
            log: self.log.clone(),
            first_round,
            stop: stop.clone().drop_guard(),
            thread: spawn_blocking(move || {
                let soak = Handle::current().block_on(self.run_until(first_round, &stop));
                (self, soak)
            }),
        }
    }

    /// Observes and injects faults from `first_round` until `stop`, and then ends every fault.
    async fn run_until(
        &self,
        first_round: RoundNumber,
        stop: &CancellationToken,
    ) -> Option<SoakReport> {
        let rounds = first_round.0..first_round.0 + u64::from(self.fleet.scenario.round_count);
        let (public, hostile) = (self.public_observer.clone(), self.hostile_observer.clone());
        let _observers = AbortOnDropHandle::new(tokio::spawn(async move {
            let hostile = hostile.as_deref().map(HostileObserver::observe_replicas);
            tokio::join!(public.observe_rounds(rounds), OptionFuture::from(hostile))
        }));
        let Some((cluster, injector)) = &self.faulty_cluster else {
            stop.cancelled().await;
            return None;
        };
        let ((), (), soak) = tokio::join!(
            injector.inject_faults(stop),
            self.scan_disks(cluster, stop),
            self.sample_resources(cluster, stop)
        );
        soak
    }

    /// Searches for the updates of the open round and the one before, at intervals and at the end.
    async fn scan_disks(&self, cluster: &ClusterHandle, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            stop.run_until_cancelled(sleep(SCAN_INTERVAL)).await;
            let polling = tokio::time::timeout(SCAN_INTERVAL, self.fetch_open_round());
            let Ok(round) = polling.await else { continue };
            let (directory, pids): (_, Vec<_>) = cluster.use_cluster(|cluster| {
                let pids = cluster
                    .get_nodes()
                    .iter()
                    .filter_map(|node| cluster.get_child_pid(&node.name));
                (cluster.get_directory().to_owned(), pids.collect())
            });
            let fleet = self.fleet.clone();
            let scan = spawn_blocking(move || {
                let rounds = [round.previous().unwrap_or(round), round];
                let paths = list_cluster_files(&directory, &pids);
                scan_files(&paths, &fleet.scenario, &fleet.trust.task, &rounds)
            });
            self.log
                .record(Event::DiskScan(scan.await.expect("a scan does not panic")));
        }
    }

    async fn sample_resources(
        &self,
        cluster: &ClusterHandle,
        stop: &CancellationToken,
    ) -> Option<SoakReport> {
        let long_lived_nodes = &self.fleet.scenario.faults.long_lived_nodes;
        if long_lived_nodes.is_empty() {
            return None;
        }
        let mut sampler = SoakSampler::default();
        while let Some(round) = stop.run_until_cancelled(self.fetch_open_round()).await {
            let sources =
                cluster.use_cluster(|cluster| SampleSources::list(cluster, long_lived_nodes));
            let sampling = spawn_blocking(move || {
                sampler.take_sample(&sources, round.0);
                sampler
            });
            sampler = sampling.await.expect("a sample does not panic");
            stop.run_until_cancelled(sleep(SAMPLE_INTERVAL)).await;
        }
        Some(sampler.into_report())
    }

    async fn fetch_open_round(&self) -> RoundNumber {
        self.poller.wait_for(|opening| Some(opening.round)).await
    }
}

impl RunningHarness {
    /// Ends the faults, fetches every result once more, and adds the checker's verdict to `report`.
    pub async fn finish(self, report: &mut Report) {
        drop(self.stop);
        let (harness, soak) =
            (self.thread.await).unwrap_or_else(|error| resume_unwind(error.into_panic()));
        report.soak = soak;
        let first_round = self.first_round;
        let end_round = first_round.0 + report.rounds.len() as u64;
        harness
            .public_observer
            .sweep_results(first_round.0..end_round)
            .await;
        self.log.record(Event::End(RunEnd {
            shard: harness.shard,
            first_round,
            last_round: RoundNumber(end_round - 1),
        }));
        match harness.check.wait_for_report().await {
            Ok(check) => {
                report
                    .failures
                    .extend(check.violations.iter().map(ToString::to_string));
                report.check = Some(check);
            }
            Err(error) => report.failures.push(error.to_string()),
        }
    }
}
