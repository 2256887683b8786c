//! `onesum configure`: changes the settings that all aggregators share, and prints the cluster map.

use std::process::ExitCode;

use onesum_admin::{Admin, ConfigurationChange};
use onesum_state::ClusterAccess;
use onesum_storage::{ClusterMap, StoreId, StoreState};
use url::Url;

use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The duration of each round that opens from now on
    #[arg(long, value_name = "N")]
    round_seconds: Option<u32>,
    /// Select devices for this many members a round, and close it once they have joined; 0 removes the target
    #[arg(long = "target-members", value_name = "N")]
    target_member_count: Option<u32>,
    /// Extend a round that has too few members up to this duration; 0 restores the default
    #[arg(long, value_name = "N")]
    max_round_seconds: Option<u32>,
    /// How many of the latest rounds keep their sum and member list
    #[arg(long, value_name = "N")]
    retained_rounds: Option<u64>,
    /// Every URL at which nodes may use the etcd ledger, separated by commas
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    ledger_endpoints: Option<Vec<Url>>,
    /// Add these stores, separated by commas, to the archive
    #[arg(long, value_name = "STORES", value_delimiter = ',')]
    archive: Vec<StoreId>,
    #[command(flatten)]
    task: super::operator::TaskArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let change = ConfigurationChange {
        round_seconds: arguments.round_seconds,
        retained_rounds: arguments.retained_rounds,
        target_member_count: arguments.target_member_count,
        max_round_seconds: arguments.max_round_seconds,
        ledger_endpoints: (arguments.ledger_endpoints)
            .map(|urls| urls.iter().map(Url::to_string).collect()),
        archive_ids: arguments.archive,
    };
    let access: ClusterAccess = arguments.task.aggregator.load_config()?;
    // Opening a SQLite ledger already writes to it.
    if change.retained_rounds.is_some() {
        access.ledger.release_retention_reserve();
    }
    let (map, settings) = runtime::block_on(async {
        let admin = Admin::connect(&access).await?;
        let ledger = admin.verify_ledger().await?;
        let configure = async |task: &onesum_admin::VerifiedLedger<'_>| {
            anyhow::Ok((task.configure(change).await?, task.read_settings().await?))
        };
        let (map, settings) = ledger.run_on_task(&arguments.task.task, configure).await?;
        // The first task's mark is the one that every start compares.
        if arguments.task.task != onesum_protocol::FIRST_TASK_NAME {
            ledger.configure(ConfigurationChange::default()).await?;
        }
        Ok((map, settings))
    })?;
    print_map(&map, settings)?;
    Ok(ExitCode::SUCCESS)
}

fn print_map(map: &ClusterMap, settings: onesum_protocol::RoundSettings) -> anyhow::Result<()> {
    print_line(format_args!(
        "cluster: {}\nmap version: {}\nround_seconds: {}\nretained_rounds: {}\nledger: {}",
        map.cluster_id,
        map.version,
        settings.round_seconds,
        settings.retained_rounds,
        map.ledger_id
    ))?;
    for (name, value) in [
        ("target_member_count", settings.target_member_count),
        ("max_round_seconds", settings.max_round_seconds),
    ] {
        value.map_or(Ok(()), |value| print_line(format_args!("{name}: {value}")))?;
    }
    for endpoint in &map.ledger_endpoints {
        print_line(format_args!("ledger endpoint: {endpoint}"))?;
    }
    for (id, store) in &map.stores {
        print_line(format_args!(
            "{id}: {}, zone {}, volume {}{}{}",
            store.address,
            store.zone,
            store.volume_id,
            if store.is_archive { ", archive" } else { "" },
            if store.state == StoreState::Draining {
                ", draining"
            } else {
                ""
            },
        ))?;
    }
    Ok(())
}
