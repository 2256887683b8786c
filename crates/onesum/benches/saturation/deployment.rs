//! A running deployment on etcd and stores, with TLS and the limit of one [`Case`].

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use onesum_client::{Client, Wait};
use onesum_cluster::{Backend, Cluster, Enroller, InitOptions, Link, PortReservation, Role};
use onesum_protocol::RoundNumber;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use url::Url;

use crate::case::{Case, Settings};
use crate::delay::DelayedNetwork;
use crate::haproxy::build_haproxy_command;
use crate::load::{Arrivals, RoundReport, offer_load};
use crate::phone::Fleet;
use crate::stock::Stock;
use crate::support::run_command;
use crate::throttle::{CpuThrottle, Direction, SlowLink};

const FIRST_AGGREGATOR: &str = "aggregator-0";
const FAR_ROUND_TRIP: Duration = Duration::from_millis(125);
const START_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Deployment {
    settings: Settings,
    binary: PathBuf,
    /// Those that phones use.
    urls: Vec<Url>,
    /// Those at which the capacity is measured: a slow node's own, or else `urls`.
    capacity_urls: Vec<Url>,
    cluster: Cluster,
    _haproxy: Option<(Child, PortReservation)>,
    _link: SlowLink,
    _network: DelayedNetwork,
    _directory: TempDir,
}

impl Deployment {
    pub async fn start(binary: &Path, case: Case) -> anyhow::Result<Self> {
        let (settings, directory) = (case.get_settings(), tempfile::tempdir()?);
        let is_throttled = matches!(settings.core_shares, Some((Role::Aggregator, _)));
        let options = InitOptions {
            dimension: settings.dimension,
            round_seconds: 3_600,
            tls: true,
            backend: Backend::Cluster,
            aggregator_count: settings.aggregator_count,
            staging_memory_bytes: Some(settings.staging_memory_bytes),
            // A throttled node would spend most of its first round on page faults.
            staging_resident_bytes: is_throttled.then_some(settings.staging_memory_bytes),
            staging_spill_bytes: Some(0),
            has_models: Some(false),
            ..InitOptions::default()
        };
        let mut link = SlowLink::new(settings.link_bytes_per_second);
        let mut network = DelayedNetwork::default();
        network.set_round_trip(FIRST_AGGREGATOR, FAR_ROUND_TRIP);
        let route_link = |route: &Link| match (case, &route.source) {
            (Case::Far | Case::FarLarge, Some(_)) => network.add_proxy(route),
            (Case::Link, Some(_)) => link.add_proxy(route.address, Direction::Replies),
            (Case::Storage, Some(_)) if route.target.starts_with(&Role::Etcd.to_string()) => {
                link.add_proxy(route.address, Direction::Requests)
            }
            _ => route.address,
        };
        let mut cluster =
            Cluster::create_with_routes(directory.path(), binary, options, route_link)?;
        // A throttled process with many threads would run in long bursts.
        let thread_count = if is_throttled { 1 } else { 4 };
        for index in 0..settings.aggregator_count {
            let path = cluster.get_config_path(&format!("aggregator-{index}"));
            let config = std::fs::read_to_string(&path)?;
            std::fs::write(path, format!("thread_count = {thread_count}\n{config}"))?;
        }
        cluster.start_all()?;
        cluster.wait_until_ready(START_TIMEOUT).await?;

        let (mut urls, mut haproxy) = (cluster.get_aggregator_urls(), None);
        if case == Case::Link {
            let address = link.add_proxy(urls[0].authority().parse()?, Direction::Requests);
            urls = vec![format!("https://{address}").parse()?];
        } else if case == Case::SlowNodeHaproxy {
            let ports = PortReservation::acquire()?;
            let arguments = "issue-certificate . --name 127.0.0.1 --output balancer.pem";
            run_command(binary, directory.path(), arguments)?;
            let certificate = directory.path().join("balancer.pem");
            let command = build_haproxy_command(&cluster, ports.get_base_port(), &certificate);
            urls = vec![format!("https://127.0.0.1:{}", ports.get_base_port()).parse()?];
            let child = Command::from(command).kill_on_drop(true).spawn();
            haproxy = Some((child.context("cannot start haproxy")?, ports));
        }
        let capacity_urls = match case.has_slow_node() {
            true => cluster.get_aggregator_urls()[..1].to_vec(),
            false => urls.clone(),
        };
        Ok(Self {
            settings,
            capacity_urls,
            binary: binary.to_owned(),
            urls,
            cluster,
            _haproxy: haproxy,
            _link: link,
            _network: network,
            _directory: directory,
        })
    }

    /// Makes the first aggregator forget what it has learned about its capacity.
    pub async fn restart_aggregator(&mut self) -> anyhow::Result<()> {
        self.cluster.kill(FIRST_AGGREGATOR)?;
        self.cluster.start(FIRST_AGGREGATOR)?;
        Ok(self.cluster.wait_until_ready(START_TIMEOUT).await?)
    }

    /// Fills the open round, closes it, and checks that its sum is exactly that of the receipts.
    pub async fn run_round(
        &self,
        arrivals: Arrivals,
        min_duration: Duration,
        is_carried: bool,
    ) -> anyhow::Result<RoundReport> {
        let trust = Arc::new(self.cluster.get_trust().clone());
        let client = Client::new(trust.clone(), self.urls.clone())?;
        let round = client.fetch_open_round().await?.round;
        let stock = Stock::fill(&Enroller::open(self.cluster.get_directory())?, &round).await;
        let placeholder = stock.take_upload().await.context("the stock is closed")?;
        let fleet = Fleet {
            trust,
            urls: match arrivals {
                Arrivals::Concurrent(_) => self.capacity_urls.clone(),
                Arrivals::Open(_) => self.urls.clone(),
            },
            median_bytes_per_second: self.settings.median_uplink_mbit_s * 1e6 / 8.0,
            placeholder: placeholder.prepared,
            stock,
            stopped: Default::default(),
            refusal_count: 0.into(),
            sent_bytes: 0.into(),
        };
        let _throttles = self.throttle_processes()?;
        let report = offer_load(fleet.into(), arrivals, min_duration, is_carried).await?;
        let values = report.members.iter().map(|member| i64::from(member.value));
        (self.check_sum(&client, round.number(), values.sum())).await?;
        Ok(report)
    }

    async fn check_sum(
        &self,
        client: &Client,
        round: RoundNumber,
        expected_sum: i64,
    ) -> anyhow::Result<()> {
        let arguments = format!("close {round} --config {FIRST_AGGREGATOR}/config.toml");
        run_command(&self.binary, self.cluster.get_directory(), &arguments)?;
        let result = client.fetch_result(round, None, Wait::UntilFinal).await?;
        let sum = result.sum.context("the round was aborted")?;
        ensure!(
            sum.values().iter().all(|&value| value == expected_sum),
            "the sum of round {round} is not {expected_sum}"
        );
        Ok(())
    }

    fn throttle_processes(&self) -> anyhow::Result<Vec<CpuThrottle>> {
        let Some((role, core_shares)) = self.settings.core_shares else {
            return Ok(Vec::new());
        };
        let throttle_process = |(index, &core_share)| {
            let name = format!("{role}-{index}");
            let pid =
                (self.cluster.get_pid(&name)).with_context(|| format!("{name} has exited"))?;
            CpuThrottle::start(pid, core_share)
        };
        core_shares
            .iter()
            .enumerate()
            .map(throttle_process)
            .collect()
    }
}
