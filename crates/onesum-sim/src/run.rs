//! A whole run: set up, drive consecutive rounds, and report.

use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use onesum_client::Client;
use onesum_protocol::{RoundNumber, SigningKey};
use onesum_storage::BlobBuffer;
use rand::seq::IndexedRandom;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::block_in_place;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, LocalPoolHandle};

use crate::audit::PlainSums;
use crate::closer::RoundCloser;
use crate::faults::ReplyCorruptor;
use crate::harness::Harness;
use crate::history::{Clock, Event};
use crate::observer::EventLog;
use crate::phone::{ChunkPool, Fleet, UpdateCommitter};
use crate::plan::{PhonePlan, compute_upload_size, estimate_peak_body_bytes};
use crate::population::Population;
use crate::prover::AheadProver;
use crate::report::{Generator, Report};
use crate::resources::Monitor;
use crate::round::RoundRunner;
use crate::schedule::{Opening, RoundPoller, fetch_opening, wait_for_first_round};
use crate::target::Target;
use crate::trainer::Trainer;
use crate::update::UpdateSource;
use crate::workers::{Workers, count_cores};
use crate::{Scenario, Shard, SimulationError};

/// The file descriptors that are not for the phones' connections.
const RESERVED_FILE_COUNT: u64 = 128;

/// The most aggregators that a shard asks for the open round. A poll costs both ends about as much as
/// a phone's first request, and is repeated 50 times a second at a deadline.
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

/// Runs `scenario` on a multi-threaded tokio runtime, and raises the process's open-file limit.
///
/// An error means that the service was never reached. Anything later, such as a discrepancy or a
/// timeout, gives a report that has not [`passed`](Report::passed).
pub async fn run_scenario(
    scenario: Scenario,
    options: RunOptions,
) -> Result<Report, SimulationError> {
    scenario.validate()?;
    if options.shard != Shard::WHOLE
        && !(scenario.deployment.is_set() && options.start_round.is_some())
    {
        return Err(SimulationError::UncoordinatedShard);
    }
    if options.shard != Shard::WHOLE && scenario.generator.prove_ahead {
        return Err(SimulationError::ShardProvesAhead);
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

    let starting = async {
        let mut fleet = create_fleet(scenario, &target, &options).await?;
        let timeout = fleet.scenario.generator.get_timeout();
        (target.start(timeout, fleet.scenario.faults.down_replica)).await?;
        // A new cluster has a chain only once its replicas have signed the genesis.
        target.fetch_epochs().await?;
        fleet.trust = target.trust.clone();
        let runner = create_runner(fleet, &target, &options)?;
        let harness = Harness::create(&runner.fleet, &target, &options)?;
        if let Some((key, start_round)) = target.trainer_key.as_ref().zip(options.start_round) {
            (create_trainer(&runner, key).start_earlier_rounds(start_round)).await?;
        }
        let (observer, poller) = (&runner.observer, &runner.poller);
        let opening = match (&runner.closer, options.start_round) {
            // The cluster's first round waits for its phones, however long the start took.
            (Some(_), None) => fetch_opening(observer).await?,
            (_, start_round) => {
                wait_for_first_round(observer, poller, start_round, timeout).await?
            }
        };
        Ok((Arc::new(runner), harness, opening))
    };
    let (runner, harness, opening) = options
        .shutdown
        .run_until_cancelled(starting)
        .await
        .unwrap_or(Err(SimulationError::Interrupted))?;
    let harness = harness.map(|harness| harness.start(opening.round));
    let log = harness.as_ref().map(|harness| &harness.log);
    let monitored = runner.clone();
    let sampling = AbortOnDropHandle::new(tokio::spawn(async move {
        monitored.monitor.sample_forever().await
    }));
    let result = (options.shutdown)
        .run_until_cancelled(train_rounds(
            &runner,
            target.trainer_key.as_ref(),
            opening,
            log,
            &mut report,
        ))
        .await
        .unwrap_or(Err(SimulationError::Interrupted));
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

/// Does all the work that would otherwise delay the first round's phones.
async fn create_fleet(
    scenario: Scenario,
    target: &Target,
    options: &RunOptions,
) -> Result<Fleet, SimulationError> {
    let round_duration = match target.get_cluster() {
        Some(cluster) => cluster.round_duration,
        // The client's default timeout reports a wrong URL sooner.
        None => {
            fetch_opening(&Client::new(target.trust.clone(), target.urls.clone())?)
                .await?
                .duration
        }
    };
    let upload_size = compute_upload_size(&target.trust.task);
    let chunks = ChunkPool::new(upload_size, scenario.generator.max_buffer_bytes);
    let updates = UpdateSource::new(&target.trust.task, scenario.seed);
    let slot_count = fit_open_file_limit(scenario.generator.max_active_phones);
    let nice = scenario.generator.nice;
    let workers = Workers::start(count_cores(), nice).map_err(SimulationError::Threads)?;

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
        plain_sums: PlainSums::new(&scenario, &target.trust.task),
        scenario,
        trust: target.trust.clone(),
        urls: target.urls.clone().into(),
        clock: Clock::start(),
        workers: workers.into(),
        chunks,
        placeholder: Arc::new(placeholder).share_bytes(),
        upload_slots: Semaphore::new(slot_count),
        download_slots: Semaphore::new(slot_count),
        download_count: AtomicU64::new(0),
    })
}

fn create_runner(
    fleet: Fleet,
    target: &Target,
    options: &RunOptions,
) -> Result<RoundRunner, SimulationError> {
    let scenario = &fleet.scenario;
    let observer = Client::with_options(
        target.trust.clone(),
        target.urls.clone(),
        scenario.generator.build_client_options(),
    )?;
    let closer = (target.get_cluster())
        .filter(|_| scenario.cluster.close_rounds)
        .map(|cluster| RoundCloser {
            program: options.program.clone(),
            config_path: cluster.get_aggregator_config_path(),
        });
    let prover = (target.trainer_key.clone())
        .filter(|_| scenario.generator.prove_ahead)
        .map(|trainer_key| AheadProver { trainer_key });
    let polled_urls = (target.urls).sample(&mut rand::rng(), MAX_POLLED_URL_COUNT);
    let polled_urls = Vec::from_iter(polled_urls.cloned());
    let nice = scenario.generator.nice;
    Ok(RoundRunner {
        fleet: Arc::new(fleet),
        shard: options.shard,
        observer,
        prover,
        poller: RoundPoller::new(target.trust.clone(), &polled_urls)?,
        closer,
        monitor: Monitor::new(target.create_probe(options.shard)?),
        link_threads: LocalPoolHandle::new(count_cores().div_ceil(2)),
        audit_workers: Workers::start(count_cores().div_ceil(4), nice)
            .map_err(SimulationError::Threads)?,
        on_phone_submitted: options.on_phone_submitted.clone(),
    })
}

fn create_trainer<'a>(runner: &'a RoundRunner, key: &'a SigningKey) -> Trainer<'a> {
    Trainer {
        scenario: &runner.fleet.scenario,
        client: &runner.observer,
        poller: &runner.poller,
        key,
    }
}

/// [`run_rounds`], beside a trainer if there is a `trainer_key` and the rounds do not start themselves.
async fn train_rounds(
    runner: &Arc<RoundRunner>,
    trainer_key: Option<&SigningKey>,
    first: Opening,
    log: Option<&EventLog>,
    report: &mut Report,
) -> Result<(), SimulationError> {
    let Some(key) = trainer_key.filter(|_| runner.prover.is_none()) else {
        return run_rounds(runner, first, log, report).await;
    };
    let (scenario, trainer) = (&runner.fleet.scenario, create_trainer(runner, key));
    trainer.assign_model(first.round).await?;
    let later_rounds = first.round.0 + 1..first.round.0 + u64::from(scenario.round_count);
    tokio::try_join!(
        trainer.assign_models_ahead(later_rounds),
        run_rounds(runner, first, log, report)
    )
    .map(drop)
}

/// Starts each round as it opens, and adds the rounds to `report` in order as they finish.
async fn run_rounds(
    runner: &Arc<RoundRunner>,
    first: Opening,
    log: Option<&EventLog>,
    report: &mut Report,
) -> Result<(), SimulationError> {
    let end_round = first
        .round
        .advance_by(runner.fleet.scenario.round_count.into());
    let mut counters = runner.read_counters().await;
    let mut rounds = FuturesOrdered::new();
    let start_round = |opening: Opening| {
        let (runner, (sender, receiver)) = (runner.clone(), oneshot::channel());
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
                report.rounds.push(block_in_place(|| finished.build_report(&counters)));
                if let Some(log) = log {
                    finished.records.into_iter().for_each(|record| log.record(Event::Phone(record)));
                }
                counters = finished.counters_at_result;
            }
            else => break,
        }
    }
    report.download_interval = runner.read_counters().await.subtract(&counters);
    Ok(())
}

/// Raises the open-file limit, and returns how many phones may upload, and download, at once.
fn fit_open_file_limit(max_active_phones: usize) -> usize {
    let limit = onesum_transport::raise_open_file_limit();
    // A fifth is left for second connections: probes, duplicates and connections being closed.
    let available = usize::try_from(limit.saturating_sub(RESERVED_FILE_COUNT) / 5 * 2)
        .unwrap_or(usize::MAX)
        .max(1);
    if available < max_active_phones {
        tracing::warn!(
            "the open-file limit of {limit} lowers generator.max_active_phones to {available}"
        );
    }
    max_active_phones.min(available)
}
