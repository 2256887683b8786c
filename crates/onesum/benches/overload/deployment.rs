//! A running deployment with one aggregator, and the measurements taken of it.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use onesum_client::{Client, MemoryDevice, Wait, prepare_upload};
use onesum_cluster::{Cluster, Enroller};
use onesum_protocol::RoundNumber;
use rayon::prelude::*;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::support::Installation;

const AGGREGATOR: &str = "aggregator-0";
const START_TIMEOUT: Duration = Duration::from_secs(60);
/// An upload that takes longer counts as having no receipt.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// Disjoint sets of cores.
pub struct Cores {
    server: CpuSet,
    load: CpuSet,
}

impl Cores {
    /// Gives the server `server_core_count` of this process's cores, and the load the rest.
    pub fn split(server_core_count: usize) -> anyhow::Result<Self> {
        let available = sched_getaffinity(None)?;
        let (mut server, mut load) = (CpuSet::new(), available);
        let indexes = (0..CpuSet::MAX_CPU).filter(|&index| available.is_set(index));
        for index in indexes.take(server_core_count) {
            server.set(index);
            load.unset(index);
        }
        ensure!(
            load.count() > 0,
            "--core-count {server_core_count} leaves no core for the load"
        );
        Ok(Self { server, load })
    }
}

pub struct Deployment {
    pub cluster: Cluster,
    installation: Installation,
}

/// What the aggregator's process holds.
pub struct Resources {
    pub resident_mb: f64,
    pub peak_mb: f64,
    pub file_count: usize,
}

/// The times from each device's connection attempt to its receipt.
pub struct ReceiptLatencies {
    upload_count: usize,
    sorted: Vec<Duration>,
}

impl Deployment {
    pub async fn start(binary: &Path, dimension: usize, cores: &Cores) -> anyhow::Result<Self> {
        let installation = Installation::create(binary, &format!("--dimension {dimension}"))?;
        let mut cluster = installation.open_cluster()?;
        // A process inherits the affinity of the thread that starts it.
        sched_setaffinity(None, &cores.server)?;
        cluster.start_all()?;
        sched_setaffinity(None, &cores.load)?;
        cluster.wait_until_ready(START_TIMEOUT).await?;
        Ok(Self {
            cluster,
            installation,
        })
    }

    pub fn measure_resources(&self) -> anyhow::Result<Resources> {
        let pid = self
            .cluster
            .get_pid(AGGREGATOR)
            .context("the aggregator has exited")?;
        let process = procfs::process::Process::new(pid.cast_signed())?;
        let status = process.status()?;
        let convert_to_mb = |kib: Option<u64>| kib.unwrap_or_default() as f64 * 1.024e-3;
        Ok(Resources {
            resident_mb: convert_to_mb(status.vmrss),
            peak_mb: convert_to_mb(status.vmhwm),
            file_count: process.fd_count()?,
        })
    }

    /// Uploads an update of ones from each of `upload_count` new devices, all at once.
    pub async fn upload_cohort(
        &self,
        round_number: u64,
        upload_count: usize,
    ) -> anyhow::Result<ReceiptLatencies> {
        let client = self.build_client()?;
        let fetch_round = async {
            loop {
                match client.fetch_open_round().await {
                    Ok(open) if open.round.number().0 == round_number => return open.round,
                    _ => sleep(Duration::from_millis(20)).await,
                }
            }
        };
        let mut tasks = JoinSet::new();
        if let Ok(round) = timeout(UPLOAD_TIMEOUT, fetch_round).await {
            let enroller = Enroller::open(self.cluster.get_directory())?;
            let update = vec![1; round.task().layout().dimension()];
            let uploads: Result<Vec<_>, _> = (0..upload_count)
                .into_par_iter()
                .map(|_| {
                    prepare_upload(
                        &MemoryDevice::new(enroller.enroll_device()),
                        &round,
                        &update,
                    )
                })
                .collect();
            for upload in uploads? {
                let (client, started_at) = (client.clone(), Instant::now());
                tasks.spawn(async move {
                    timeout(UPLOAD_TIMEOUT, client.upload(&upload))
                        .await
                        .ok()?
                        .ok()?;
                    Some(started_at.elapsed())
                });
            }
        }
        let mut sorted: Vec<_> = tasks.join_all().await.into_iter().flatten().collect();
        sorted.sort();
        Ok(ReceiptLatencies {
            upload_count,
            sorted,
        })
    }

    pub fn close_round(&self, round_number: u64) -> anyhow::Result<()> {
        let arguments = format!("close {round_number} --config {AGGREGATOR}/config.toml");
        self.installation.run_command(&arguments)
    }

    /// Waits for a round's sum, each value of which must be `member_count`.
    pub async fn check_sum(&self, round_number: u64, member_count: usize) -> anyhow::Result<()> {
        let client = self.build_client()?;
        let result = client
            .fetch_result(RoundNumber(round_number), None, Wait::UntilFinal)
            .await?;
        let sum = result.sum.context("the round was aborted")?;
        ensure!(
            sum.values()
                .iter()
                .all(|&value| value == member_count as i64),
            "the sum of round {round_number} is not {member_count}"
        );
        Ok(())
    }

    fn build_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(
            self.cluster.get_trust().clone(),
            self.cluster.get_aggregator_urls(),
        )?)
    }
}

impl fmt::Display for ReceiptLatencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            upload_count,
            sorted,
        } = self;
        write!(formatter, "{} of {upload_count} receipts", sorted.len())?;
        match sorted.last() {
            Some(worst) => write!(
                formatter,
                ", median {:.2?}, worst {worst:.2?}",
                sorted[sorted.len() / 2]
            ),
            None => Ok(()),
        }
    }
}
