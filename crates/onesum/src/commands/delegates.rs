//! `onesum task add-delegate`, `remove-delegate` and `list-delegates`: who may change tasks, and within which limits.

use std::path::PathBuf;

use anyhow::ensure;
use onesum_client::{Client, convert_selection_rate};
use onesum_protocol::{Delegate, PublicKey, SELECT_ALL_PPM};
use serde_json::{Value, json};

use super::roster;
use super::task::print_table;
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct AdditionArguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// The delegate's public key, in hexadecimal
    #[arg(required_unless_present = "key", conflicts_with = "key")]
    public_key: Option<PublicKey>,
    /// The delegate's private key; it is generated if the file is absent
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// It may change only the tasks whose names start with this [default: any]
    #[arg(long, value_name = "PREFIX")]
    name_prefix: Option<String>,
    /// Most tasks with that prefix [default: no limit]
    #[arg(long, value_name = "N")]
    max_task_count: Option<u32>,
    /// Highest dimension of a task [default: no limit]
    #[arg(long, value_name = "N")]
    max_dimension: Option<u32>,
    /// Highest max_clients of a task [default: no limit]
    #[arg(long, value_name = "N")]
    max_clients: Option<u32>,
    /// Highest selection rate of a task [default: 1]
    #[arg(long, value_name = "RATE")]
    max_selection_rate: Option<f64>,
    /// Lowest min_member_count of a task [default: 1000]
    #[arg(long, value_name = "N")]
    min_member_count: Option<u32>,
    /// Lowest noise multiplier of a task's schema [default: none]
    #[arg(long, value_name = "X", value_parser = parse_permille)]
    min_noise_multiplier: Option<u32>,
}

#[derive(clap::Args)]
pub struct RemovalArguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// The delegate's public key, as `onesum task list-delegates` shows it
    public_key: PublicKey,
}

pub fn add_delegate(arguments: &AdditionArguments) -> anyhow::Result<()> {
    let name_prefix = arguments.name_prefix.clone().unwrap_or_default();
    if !name_prefix.is_empty() {
        onesum_protocol::check_task_name(&name_prefix)?;
    }
    let max_selection_ppm = convert_selection_rate(arguments.max_selection_rate.unwrap_or(1.0))?;
    let key = match (arguments.public_key, &arguments.key) {
        (Some(key), _) => key,
        (None, path) => {
            onesum_cluster::read_or_generate_key(&path.clone().unwrap_or_default())?.public_key()
        }
    };
    ensure!(key.is_strong(), "{key} is not a strong Ed25519 public key");
    let defaults = Delegate::without_limits(key);
    let delegate = Delegate {
        key,
        name_prefix,
        max_task_count: arguments.max_task_count.unwrap_or(defaults.max_task_count),
        max_dimension: arguments.max_dimension.unwrap_or(defaults.max_dimension),
        max_clients: arguments.max_clients.unwrap_or(defaults.max_clients),
        max_selection_ppm,
        min_member_count: (arguments.min_member_count).unwrap_or(defaults.min_member_count),
        min_noise_permille: arguments.min_noise_multiplier.unwrap_or_default(),
    };
    (arguments.roster)
        .run_change(async |deployment, options| deployment.set_delegate(delegate, options).await)?;
    print_line(format_args!("{key} is a delegate"))
}

fn parse_permille(text: &str) -> Result<u32, &'static str> {
    let value = text
        .parse()
        .ok()
        .filter(|value| (0.0..=1000.0).contains(value));
    (value.map(|value: f64| (value * 1000.0).round() as u32))
        .ok_or("expected a number from 0 to 1000")
}

pub fn remove_delegate(arguments: &RemovalArguments) -> anyhow::Result<()> {
    let key = arguments.public_key;
    (arguments.roster)
        .run_change(async |deployment, options| deployment.remove_delegate(key, options).await)?;
    print_line(format_args!("{key} is no longer a delegate"))
}

pub fn list_delegates(client: &Client, is_json: bool) -> anyhow::Result<()> {
    let trust = runtime::block_on_current_thread(async { Ok(client.fetch_epochs().await?) })?;
    let to_limit = |value: u32| Some(value).filter(|&value| value < u32::MAX);
    let describe_delegate = |delegate: &Delegate| {
        json!({
            "key": delegate.key,
            "name_prefix": delegate.name_prefix,
            "max_task_count": to_limit(delegate.max_task_count),
            "max_dimension": to_limit(delegate.max_dimension),
            "max_clients": to_limit(delegate.max_clients),
            "max_selection_rate": f64::from(delegate.max_selection_ppm) / f64::from(SELECT_ALL_PPM),
            "min_member_count": delegate.min_member_count,
            "min_noise_multiplier": f64::from(delegate.min_noise_permille) / 1000.0,
        })
    };
    let delegates = Vec::from_iter(trust.draft_policy().delegates.iter().map(describe_delegate));
    let columns = [
        "key",
        "name_prefix",
        "max_task_count",
        "max_dimension",
        "max_clients",
        "max_selection_rate",
        "min_member_count",
        "min_noise_multiplier",
    ];
    match is_json {
        true => print_line(Value::from(delegates)),
        false => print_table(&columns, &delegates),
    }
}
