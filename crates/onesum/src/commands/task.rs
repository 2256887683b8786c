//! `onesum task`: lists a deployment's tasks, and changes them with a delegate's key.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail};
use onesum_client::{
    Client, ClientError, TaskOptions, TaskOptionsError, prepare_delegate_history, read_key_file,
    read_trust_file,
};
use onesum_cluster::{find_task_history_directory, layout, list_aggregator_urls};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::TaskEntry;
use onesum_protocol::{PublicKey, SigningKey};
use serde_json::{Value, json};
use url::Url;

use super::client_arguments::parse_url;
use super::delegates;
use super::init::TaskArguments;
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a task, which devices then find by its name; its round settings default to those of the first task
    Create(SpecArguments),
    /// List every task
    List(ListArguments),
    /// Change a task's options, from eight rounds after its first without an outcome; the others keep their values instead of the defaults, and its trainers and round settings stay
    Reshape(SpecArguments),
    /// End a task after its open round; its results remain available
    Retire(ChangeArguments),
    /// Let a key create, reshape and retire tasks within limits, or change its limits
    AddDelegate(delegates::AdditionArguments),
    /// Take that right from a key; its tasks go on
    RemoveDelegate(delegates::RemovalArguments),
    /// List the delegates and their limits
    ListDelegates(ListArguments),
}

/// Where the service is, on a machine without the deployment's directory.
#[derive(clap::Args)]
struct ServiceArguments {
    /// The deployment's trust file [default: DIR/trust.toml]
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// An aggregator's base URL; repeat it for failover [default: the aggregators of DIR]
    #[arg(long = "url", value_name = "URL", value_parser = parse_url)]
    urls: Vec<Url>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// The directory from `onesum init`; without it, pass --trust and --url
    #[arg(value_name = "DIR", required_unless_present_all = ["trust", "urls"])]
    directory: Option<PathBuf>,
    #[command(flatten)]
    service: ServiceArguments,
}

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct ChangeArguments {
    /// The directory from `onesum init`; without it, pass --trust, --url and --key
    #[arg(value_name = "DIR", required_unless_present_all = ["trust", "urls", "key"])]
    directory: Option<PathBuf>,
    /// The task's name: lowercase letters, digits, -, _ and .
    name: String,
    /// A delegate's private key [default: DIR/authority/delegate.key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    service: ServiceArguments,
}

#[derive(clap::Args)]
pub struct SpecArguments {
    #[command(flatten)]
    change: ChangeArguments,
    #[command(flatten)]
    task: TaskArguments,
    /// The public key of a trainer, who assigns the task's models; repeat it for up to four [default: the trust file's]
    #[arg(long = "trainer", value_name = "KEY", conflicts_with = "no_models")]
    trainer_keys: Vec<PublicKey>,
    /// Select only from this part of the fleet, such as vocabulary:0-0.5; arms of one experiment that do not overlap share no device
    #[arg(long, value_name = "EXPERIMENT:START-END")]
    arm: Option<onesum_protocol::Arm>,
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Create(arguments) => create_task(&arguments),
        Command::List(arguments) => list_tasks(&arguments),
        Command::Reshape(arguments) => reshape_task(&arguments),
        Command::Retire(arguments) => retire_task(&arguments),
        Command::AddDelegate(arguments) => delegates::add_delegate(&arguments),
        Command::RemoveDelegate(arguments) => delegates::remove_delegate(&arguments),
        Command::ListDelegates(arguments) => {
            let client = arguments
                .service
                .build_client(arguments.directory.as_deref())?;
            delegates::list_delegates(&client, arguments.service.json)
        }
    }?;
    Ok(ExitCode::SUCCESS)
}

fn create_task(arguments: &SpecArguments) -> anyhow::Result<()> {
    let options = arguments.to_options()?;
    arguments.change.run_change(
        async |client, name, key| client.create_task(name, &options, key).await,
        |entry, upload_size| {
            format!(
                "Created the task {} with id {}.\nEach upload is {upload_size} bytes.",
                entry.name, entry.task_id
            )
        },
    )
}

fn reshape_task(arguments: &SpecArguments) -> anyhow::Result<()> {
    let options = arguments.to_options()?;
    arguments.change.run_change(
        async |client, name, key| client.reshape_task(name, &options, key).await,
        |entry, upload_size| {
            let first_round = entry.versions.last().map_or(0, |latest| latest.first_round.0);
            format!("The task {} has its new spec from round {first_round} on.\nEach upload is {upload_size} bytes.", entry.name)
        },
    )
}

fn retire_task(arguments: &ChangeArguments) -> anyhow::Result<()> {
    arguments.run_change(
        async |client, name, key| client.retire_task(name, key).await,
        |entry, _| {
            format!(
                "The task {} ends after its open round. Its results remain available.",
                entry.name
            )
        },
    )
}

fn list_tasks(arguments: &ListArguments) -> anyhow::Result<()> {
    let client = arguments
        .service
        .build_client(arguments.directory.as_deref())?;
    let tasks = runtime::block_on_current_thread(async {
        let (entries, trust) = (
            client.fetch_catalogue().await?.tasks,
            client.fetch_epochs().await?,
        );
        entries
            .iter()
            .map(|entry| describe_task(&trust, entry))
            .collect::<anyhow::Result<Vec<_>>>()
    })?;
    if arguments.service.json {
        return print_line(Value::from(tasks));
    }
    let columns = [
        "name",
        "state",
        "version",
        "dimension",
        "max_clients",
        "selection_rate",
        "round_seconds",
        "has_models",
        "arm",
        "task_id",
    ];
    print_table(&columns, &tasks)
}

/// Prints the fields `columns` of each of the JSON objects `rows`.
pub(super) fn print_table(columns: &[&str], rows: &[Value]) -> anyhow::Result<()> {
    let format_cell = |cell: &Value| match cell {
        Value::Null => "-".into(),
        Value::String(text) => text.escape_debug().to_string(),
        _ => cell.to_string(),
    };
    let format_row =
        |row: &Value| Vec::from_iter(columns.iter().map(|&column| format_cell(&row[column])));
    let header = Vec::from_iter(columns.iter().map(|column| column.to_string()));
    let lines = Vec::from_iter([header].into_iter().chain(rows.iter().map(format_row)));
    let measure_width = |index: usize| {
        lines
            .iter()
            .map(|line| line[index].len())
            .max()
            .unwrap_or(0)
    };
    let widths = Vec::from_iter((0..columns.len()).map(measure_width));
    lines.iter().try_for_each(|line| {
        let cells = line
            .iter()
            .zip(&widths)
            .map(|(cell, &width)| format!("{cell:<width$}"));
        print_line(Vec::from_iter(cells).join("  ").trim_end())
    })
}

/// Describes the latest spec of `entry`.
fn describe_task(trust: &onesum_protocol::Trust, entry: &TaskEntry) -> anyhow::Result<Value> {
    let seed_count = trust.task.replica_set().replica_count();
    let file_trust = trust.with_epochs(&Default::default())?;
    let task_trust = file_trust.for_versions(&entry.versions)?;
    let spec = file_trust.describe_latest_spec(entry);
    Ok(json!({
        "name": entry.name,
        "task_id": entry.task_id,
        "state": entry.state,
        "last_round": entry.last_round,
        "version": spec.version,
        "first_round": entry.versions.last().map_or(1, |latest| latest.first_round.0),
        "dimension": spec.dimension,
        "value_bits": spec.value_bits,
        "norm_bound": spec.norm_bound,
        "min_member_count": spec.min_member_count,
        "max_clients": spec.max_clients,
        "selection_rate": f64::from(spec.selection_ppm) / f64::from(onesum_protocol::SELECT_ALL_PPM),
        "arm": spec.arm.as_ref().map(ToString::to_string),
        "schema_digest": spec.schema_digest,
        "has_models": task_trust.has_models,
        "round_seconds": entry.round_settings.round_seconds,
        "retained_rounds": entry.round_settings.retained_rounds,
        "target_member_count": entry.round_settings.target_member_count,
        "max_round_seconds": entry.round_settings.max_round_seconds,
        "upload_bytes": task_trust.task.compute_upload_size(seed_count),
    }))
}

impl ServiceArguments {
    fn build_client(&self, directory: Option<&Path>) -> anyhow::Result<Client> {
        let trust_path = (self.trust.clone()).or_else(|| Some(directory?.join(layout::TRUST_FILE)));
        let trust = read_trust_file(trust_path.context("pass DIR or --trust")?)?;
        let urls = match (&self.urls[..], directory) {
            ([], Some(directory)) => list_aggregator_urls(directory)?,
            (urls, _) => urls.to_vec(),
        };
        Ok(Client::new(trust, urls)?)
    }
}

/// Whether the refusal `error` may mean that the task already has the change.
fn is_repetition(error: &ClientError) -> bool {
    error.code() == Some(ErrorCode::TaskConflict)
        || matches!(
            error,
            ClientError::TaskOptions(TaskOptionsError::NoChange | TaskOptionsError::Retired(_))
        )
}

impl ChangeArguments {
    fn find_history_directory(&self) -> Option<PathBuf> {
        (self.directory.as_deref()).and_then(find_task_history_directory)
    }

    /// Keeps `entry` in the authority's directory, or else beside the key at `key_path`. A failure is only a warning
    /// unless `is_required`.
    async fn store_history(
        &self,
        client: &Client,
        key_path: &Path,
        entry: &TaskEntry,
        is_required: bool,
    ) -> Result<(), ClientError> {
        if let Some(directory) = self.find_history_directory() {
            return client.store_task_history(&directory, entry).await;
        }
        match client.store_delegate_history(key_path, entry).await {
            Err(error) if !is_required => tracing::warn!(
                "the task has changed, but there is no record of that beside the key ({error}); have the operator run `onesum backup`"
            ),
            result => result?,
        }
        Ok(())
    }

    fn run_change(
        &self,
        change: impl AsyncFnOnce(&Client, &str, &SigningKey) -> Result<TaskEntry, ClientError>,
        format_report: impl FnOnce(&TaskEntry, &Value) -> String,
    ) -> anyhow::Result<()> {
        let client = self.service.build_client(self.directory.as_deref())?;
        let (key, key_path) = match (&self.key, &self.directory) {
            (Some(path), _) => (read_key_file(path)?, path.clone()),
            (None, Some(directory)) => {
                let path = directory
                    .join(layout::AUTHORITY_DIRECTORY)
                    .join(layout::DELEGATE_KEY_FILE);
                let key = read_key_file(&path).context(
                    "pass a delegate's key with --key; `onesum task add-delegate` creates one",
                )?;
                (key, path)
            }
            (None, None) => bail!("pass DIR or --key"),
        };
        let (entry, trust, history_result) = runtime::block_on_current_thread(async {
            let trust = client.fetch_epochs().await?;
            let is_required = self.find_history_directory().is_some()
                || prepare_delegate_history(&trust, &key_path, key.public_key())?;
            let entry = match change(&client, &self.name, &key).await {
                Ok(entry) => entry,
                Err(error) => {
                    // An earlier call may have been killed before it kept its change.
                    if is_repetition(&error)
                        && let Ok(entry) = client.fetch_task(&self.name).await
                        && let Err(error) = self
                            .store_history(&client, &key_path, &entry, is_required)
                            .await
                    {
                        tracing::warn!("cannot record the task in its history: {error}");
                    }
                    return Err(error.into());
                }
            };
            let history_result = self
                .store_history(&client, &key_path, &entry, is_required)
                .await;
            Ok((entry, trust, history_result))
        })?;
        let task = describe_task(&trust, &entry)?;
        match self.service.json {
            true => print_line(task),
            false => print_line(format_report(&entry, &task["upload_bytes"])),
        }?;
        history_result.context(
            "the task has changed, but its history has no record of that; run `onesum backup`",
        )
    }
}

impl SpecArguments {
    fn to_options(&self) -> anyhow::Result<TaskOptions> {
        Ok(TaskOptions {
            trainer_keys: Some(self.trainer_keys.clone()).filter(|keys| !keys.is_empty()),
            arm: self.arm.clone(),
            ..self.task.to_options()?
        })
    }
}
