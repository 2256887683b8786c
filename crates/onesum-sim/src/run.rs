//! A whole run: set up, drive consecutive rounds, and report.

use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use onesum_client::Client;
use onesum_protocol::{RoundNumber, SigningKey, Trust};
use onesum_storage::BlobBuffer;
use rand::seq::IndexedRandom;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::block_in_place;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, LocalPoolHandle};

use crate::audit::PlainSums;
use crate::closer::RoundCloser;
use crate::faults::ReplyCorruptor;
use crate::halt::HaltWatcher;
use crate::harness::Harness;
use crate::history::{Clock, Event};
use crate::observer::EventLog;
use crate::phone::{ChunkPool, Fleet, UpdateCommitter, UploadSlots};
use crate::plan::{PhonePlan, compute_upload_size, estimate_peak_body_bytes};
use crate::population::Population;
use crate::prover::AheadProver;
use crate::report::{Generator, Report, RoundReport, ServerCost};
use crate::resources::Monitor;
use crate::round::RoundRunner;
use crate::schedule::{Opening, RoundPoller, fetch_opening, wait_for_first_round};
use crate::target::Target;
use crate::tasks::TaskDriver;
use crate::trainer::{Models, Trainer};
use crate::update::UpdateSource;
use crate::workers::{Workers, count_cores};
use crate::{Scenario, Shard, SimulationError};

/// The file descriptors that are not for the phones' connections.
const RESERVED_FILE_COUNT: u64 = 128;

/// The most aggregators that a shard asks for the open round. Each takes a connection for each task.
const MAX_POLLED_URL_COUNT: usize = 8;

/// The settings of one generator process.
pub struct RunOptions {
    /// The `onesum` binary, for a cluster that the run starts.
    pub program: PathBuf,
    /// The phones that this process runs.
    pub shard: Shard,
    /// The first round. The default is the first one that has only just opened.
    pub start_round: Option<RoundNumber>,
    /// The file that receives the history. Setting it also starts the observers and the checker.
    pub history_path: Option<PathBuf>,
    /// Called when a phone's attempt to join a round has ended.
    pub on_phone_submitted: Arc<dyn Fn() + Send + Sync>,
    /// Ends the run early, with a report of its finished rounds.
    pub shutdown: CancellationToken,
}

/// The threads and connections of some tasks' phones. The first task has its own, so that its overload does not
/// delay the phones of the others.
pub(crate) struct Resources {
    workers: Arc<Workers>,
    audit_workers: Arc<Workers>,
    link_threads: LocalPoolHandle,
    slot_count: usize,
    upload_slots: Arc<UploadSlots>,
    download_slots: Arc<Semaphore>,
}

/// One spec of one task.
pub(crate) struct TaskTarget<'a> {
    /// `None` for the first task.
    pub name: Option<&'a str>,
    pub trust: Arc<Trust>,
    pub first_round: RoundNumber,
    pub round_duration: Duration,
    pub monitor: Monitor,
}

impl Resources {
    pub fn start(scenario: &Scenario) -> Result<Self, SimulationError> {
        let pool_count = scenario.tasks.count.min(2).into();
        let (slot_count, spare_count) =
            fit_open_file_limit(scenario.generator.max_active_phones, pool_count);
        let start_workers = |thread_count| {
            (Workers::start(thread_count, scenario.generator.nice).map(Arc::new))
                .map_err(SimulationError::Threads)
        };
        Ok(Self {
            workers: start_workers(count_cores())?,
            audit_workers: start_workers(count_cores().div_ceil(4))?,
            link_threads: LocalPoolHandle::new(count_cores().div_ceil(2)),
            slot_count,
            upload_slots: UploadSlots::new(slot_count, spare_count).into(),
            download_slots: Semaphore::new(slot_count).into(),
        })
    }
}

/// Runs `scenario` on a multi-threaded tokio runtime, and raises the process's open-file limit.
///
/// An error means that the service was never reached. Anything later, such as a discrepancy or a
/// timeout, gives a report that has not [`passed`](Report::passed).
pub async fn run_scenario(
    scenario: Scenario,
    options: RunOptions,
) -> Result<Report, SimulationError> {
    scenario.validate()?;
    if options.shard != Shard::WHOLE {
        let has_common_start = scenario.assign_models || options.start_round.is_some();
        if !(scenario.deployment.is_set() && has_common_start) {
            return Err(SimulationError::UncoordinatedShard);
        }
        if scenario.tasks.count > 1 && (scenario.tasks.has_changes() || !scenario.assign_models) {
            return Err(SimulationError::UncoordinatedTasks);
        }
    }
    if scenario.faults.has_faults() && scenario.deployment.is_set() {
        return Err(SimulationError::FaultsOnDeployment);
    }
    let mut target = Target::open(&scenario, &options.program)?;
    let corruptor = match target.get_cluster().zip(scenario.faults.corrupted_replica) {
        Some((cluster, index)) => Some(ReplyCorruptor::start(cluster, index).await?),
        None => None,
    };
    let mut report = Report::new(
        scenario.clone(),
        &target.trust.task,
        Generator::describe_process(options.shard, target.is_local()),
    );

    // The hostile observer also checks the replicas of a halted task.
    let halts = HaltWatcher::new(
        &scenario,
        &target,
        scenario.deployment.aggregator_config.is_none(),
    )?;
    let starting = async {
        let resources = Resources::start(&scenario)?;
        let mut task = describe_first_task(&target, &options).await?;
        let mut fleet =
            create_fleet(scenario.clone(), &target, &task, &resources, &options).await?;
        let (timeout, core_count) = (
            scenario.generator.get_timeout(),
            scenario.cluster.replica_core_count,
        );
        (target.start(timeout, scenario.faults.down_replica, core_count)).await?;
        // A new cluster has a chain only once its replicas have signed the genesis.
        target.fetch_epochs().await?;
        (fleet.trust, task.trust) = (target.trust.clone(), target.trust.clone());
        let round_duration = task.round_duration;
        Ok((
            create_runner(fleet, &target, task, &resources, &options)?,
            round_duration,
        ))
    };
    let (mut runner, round_duration) = run_until_shutdown(&options, &halts, starting).await?;
    let opening_first_round = async {
        let driver = match scenario.tasks.count_created_tasks() {
            0 => None,
            _ => Some(TaskDriver::start(&scenario, &target, &options, &mut runner).await?),
        };
        let harness = Harness::create(&runner.fleet, &target, &options)?;
        if let Some((key, start_round)) = target.trainer_key.as_ref().zip(options.start_round) {
            (Trainer::new(&runner, key).start_earlier_rounds(start_round)).await?;
        }
        Ok((
            driver,
            harness,
            find_first_opening(&runner, options.start_round).await?,
        ))
    };
    let (driver, harness, opening) =
        run_until_shutdown(&options, &halts, opening_first_round).await?;
    let runner = Arc::new(runner);
    let harness = harness.map(|harness| harness.start(opening.round));
    let log = harness.as_ref().map(|harness| &harness.log);
    let monitored = runner.clone();
    let sampling = AbortOnDropHandle::new(tokio::spawn(async move {
        monitored.monitor.sample_forever().await
    }));
    let start_counters = runner.read_counters().await;
    let run_first_task = async {
        let (runners, trainer_key) = ([runner.clone()], target.trainer_key.as_ref());
        let rounds = train_rounds(
            &runners,
            trainer_key,
            opening,
            scenario.round_count,
            log,
            &mut report.rounds,
        );
        report.download_interval = rounds.await?;
        Ok(())
    };
    let run_created_tasks = async {
        if let Some(driver) = &driver {
            (driver.run_tasks(
                round_duration,
                report.created_tasks.insert(Default::default()),
            ))
            .await;
        }
        Ok(())
    };
    let running = async { tokio::try_join!(run_first_task, run_created_tasks) };
    let result = run_until_shutdown(&options, &halts, running).await;
    if let Some(created_tasks) = &mut report.created_tasks {
        created_tasks.server = runner.read_counters().await.subtract(&start_counters);
    }
    drop(driver);
    drop(sampling);
    if let Some(corruptor) = &corruptor {
        report.corruption = Some(corruptor.build_report(&runner.fleet).await?);
    }
    if let Some(harness) = harness {
        harness.finish(&mut report).await;
    }

    report
        .failures
        .extend(result.err().map(|error| error.to_string()));
    report.failures.extend(
        target
            .list_exited_nodes(runner.fleet.scenario.faults.down_replica)
            .iter()
            .map(|name| format!("{name} exited during the run")),
    );
    report.complete();
    if let Some(directory) =
        target.stop(!report.failures.is_empty() && !options.shutdown.is_cancelled())
    {
        report.notes.push(format!(
            "The cluster's logs are in {}.",
            directory.display()
        ));
    }
    Ok(report)
}

/// Also ends `work` at a halt.
async fn run_until_shutdown<T>(
    options: &RunOptions,
    halts: &HaltWatcher,
    work: impl Future<Output = Result<T, SimulationError>>,
) -> Result<T, SimulationError> {
    tokio::select! {
        result = options.shutdown.run_until_cancelled(work) => result.unwrap_or(Err(SimulationError::Interrupted)),
        error = halts.wait_for_halt() => Err(error),
    }
}

async fn describe_first_task(
    target: &Target,
    options: &RunOptions,
) -> Result<TaskTarget<'static>, SimulationError> {
    let round_duration = match target.get_cluster() {
        Some(cluster) => cluster.round_duration,
        // The client's default timeout reports a wrong URL sooner.
        None => {
            fetch_opening(&Client::new(target.trust.clone(), target.urls.clone())?)
                .await?
                .duration
        }
    };
    Ok(TaskTarget {
        name: None,
        trust: target.trust.clone(),
        first_round: RoundNumber::FIRST,
        round_duration,
        monitor: Monitor::new(target.create_probe(options.shard)?),
    })
}

/// Waits for `start_round` or, without one, for the first round that the phones can fill.
pub(crate) async fn find_first_opening(
    runner: &RoundRunner,
    start_round: Option<RoundNumber>,
) -> Result<Opening, SimulationError> {
    let (observer, timeout) = (
        &runner.observer,
        runner.fleet.scenario.generator.get_timeout(),
    );
    match (&runner.closer, start_round) {
        // The cluster's first round waits for its phones, however long the start took.
        (Some(_), None) => fetch_opening(observer).await,
        _ => wait_for_first_round(observer, &runner.poller, start_round, timeout).await,
    }
}

/// Does all the work that would otherwise delay the first round's phones.
pub(crate) async fn create_fleet(
    scenario: Scenario,
    target: &Target,
    task: &TaskTarget<'_>,
    resources: &Resources,
    options: &RunOptions,
) -> Result<Fleet, SimulationError> {
    let spec = match task.name {
        Some(_) => task.trust.task.for_round(task.first_round),
        None => &task.trust.task,
    };
    let upload_size = compute_upload_size(spec);
    let chunks = ChunkPool::new(upload_size, scenario.generator.max_buffer_bytes);
    let updates = UpdateSource::new(spec, scenario.seed);
    let (round_duration, slot_count) = (task.round_duration, resources.slot_count);
    let workers = resources.workers.clone();

    let warm_up = {
        let (scenario, shard, chunks) = (scenario.clone(), options.shard, chunks.clone());
        move || {
            let plans = PhonePlan::draw_shard(&scenario, upload_size, RoundNumber::FIRST, shard);
            let byte_count = estimate_peak_body_bytes(&plans, upload_size, round_duration);
            chunks.preallocate(byte_count.min(slot_count * upload_size));
            UpdateCommitter::new(updates, scenario.generator.reuse_segments)
        }
    };
    let committer = workers.run(warm_up).await;
    let placeholder = BlobBuffer::new(upload_size).map_err(SimulationError::Memory)?;
    Ok(Fleet {
        committer,
        population: Population::new(target.enrolment_key.clone(), scenario.seed),
        models: Models::new(&scenario, task.trust.clone()),
        plain_sums: PlainSums::new(&scenario),
        scenario,
        trust: task.trust.clone(),
        urls: target.urls.clone().into(),
        clock: Clock::start(),
        workers,
        chunks,
        placeholder: Arc::new(placeholder).share_bytes(),
        upload_slots: resources.upload_slots.clone(),
        download_slots: resources.download_slots.clone(),
        download_count: AtomicU64::new(0),
    })
}

pub(crate) fn create_runner(
    fleet: Fleet,
    target: &Target,
    task: TaskTarget<'_>,
    resources: &Resources,
    options: &RunOptions,
) -> Result<RoundRunner, SimulationError> {
    let scenario = &fleet.scenario;
    let observer = Client::with_options(
        task.trust.clone(),
        target.urls.clone(),
        scenario.generator.build_client_options(),
    )?;
    let closer = (target.get_cluster())
        .filter(|_| scenario.cluster.close_rounds)
        .map(|cluster| RoundCloser {
            program: options.program.clone(),
            task_name: task.name.map(str::to_owned),
            config_path: cluster.get_aggregator_config_path(),
        });
    let prover = (target.trainer_key.clone())
        .filter(|_| scenario.generator.prove_ahead)
        .map(|trainer_key| AheadProver {
            trainer_key,
            barrier: None,
        });
    let polled_urls = (target.urls).sample(&mut rand::rng(), MAX_POLLED_URL_COUNT);
    let polled_urls = Vec::from_iter(polled_urls.cloned());
    Ok(RoundRunner {
        first_round: task.first_round,
        fleet: Arc::new(fleet),
        shard: options.shard,
        observer,
        prover,
        poller: RoundPoller::new(task.trust, &polled_urls)?,
        closer,
        monitor: task.monitor,
        link_threads: resources.link_threads.clone(),
        audit_workers: resources.audit_workers.clone(),
        on_phone_submitted: options.on_phone_submitted.clone(),
    })
}

/// [`run_rounds`], beside a trainer if there is a `trainer_key` and the rounds do not start themselves.
pub(crate) async fn train_rounds(
    runners: &[Arc<RoundRunner>],
    trainer_key: Option<&SigningKey>,
    first: Opening,
    round_count: u32,
    log: Option<&EventLog>,
    reports: &mut Vec<RoundReport>,
) -> Result<ServerCost, SimulationError> {
    let (runner, end_round) = (&runners[0], first.round.advance_by(round_count.into()));
    let Some(key) = trainer_key.filter(|_| runner.prover.is_none()) else {
        return run_rounds(runners, first, end_round, log, reports).await;
    };
    let trainer = Trainer::new(runner, key);
    let first = trainer.start_round(first.round).await?;
    let rounds = run_rounds(runners, first, end_round, log, reports);
    let assignments = trainer.assign_models_ahead(first.round.0 + 1..end_round.0);
    Ok(tokio::try_join!(assignments, rounds)?.1)
}

/// Starts each round before `end_round` as it opens, and adds the rounds to `reports` in order as they finish.
/// `runners` are those of the task's specs. Returns the cost of the interval after the last result.
async fn run_rounds(
    runners: &[Arc<RoundRunner>],
    first: Opening,
    end_round: RoundNumber,
    log: Option<&EventLog>,
    reports: &mut Vec<RoundReport>,
) -> Result<ServerCost, SimulationError> {
    let runner = &runners[0];
    let mut counters = runner.read_counters().await;
    let mut rounds = FuturesOrdered::new();
    let start_round = |opening: Opening| {
        let runner = RoundRunner::select(runners, opening.round).clone();
        let (sender, receiver) = oneshot::channel();
        let task = tokio::spawn(async move { runner.run_round(opening, sender).await });
        (AbortOnDropHandle::new(task), receiver, opening.round.next())
    };
    let (task, mut next_opening, mut next_round) = start_round(first);
    rounds.push_back(task);
    loop {
        tokio::select! {
            // A round that fails drops its sender, and the other branch returns its error.
            Ok(opening) = &mut next_opening, if next_round < end_round && !next_opening.is_terminated() => {
                if opening.round != next_round {
                    return Err(SimulationError::RoundPassed { expected: next_round, open: opening.round });
                }
                let task;
                (task, next_opening, next_round) = start_round(opening);
                rounds.push_back(task);
            }
            Some(joined) = rounds.next() => {
                let finished = joined.unwrap_or_else(|error| resume_unwind(error.into_panic()))?;
                reports.push(block_in_place(|| finished.build_report(&counters)));
                if let Some(log) = log {
                    finished.records.into_iter().for_each(|record| log.record(Event::Phone(record)));
                }
                counters = finished.counters_at_result;
            }
            else => break,
        }
    }
    Ok(runner.read_counters().await.subtract(&counters))
}

/// Raises the open-file limit, and returns how many phones of each of `pool_count` pools may upload, and download, at once.
/// The second count is that of each pool's further connections.
fn fit_open_file_limit(max_active_phones: usize, pool_count: u64) -> (usize, usize) {
    let limit = onesum_transport::raise_open_file_limit();
    // A fifth is left for second connections: hedges, probes, models and duplicates.
    let available = usize::try_from(limit.saturating_sub(RESERVED_FILE_COUNT) / 5 * 2 / pool_count)
        .unwrap_or(usize::MAX)
        .max(1);
    if available < max_active_phones {
        tracing::warn!(
            "the open-file limit of {limit} lowers generator.max_active_phones to {available}"
        );
    }
    let spare_count = available.div_ceil(2).min(Semaphore::MAX_PERMITS);
    (max_active_phones.min(available), spare_count)
}
