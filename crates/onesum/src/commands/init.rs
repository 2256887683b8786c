//! `onesum init`: creates a deployment.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use onesum_client::{TaskOptions, read_trust_file};
use onesum_cluster::{
    Backend, FailureDomains, Host, InitOptions, SettingsSource, create_deployment, layout,
};
use onesum_protocol::Version;

use super::tensor_arguments::{describe_unusable, read_schema};
use crate::output::{format_up_command, print_line};
use crate::runtime;

const DEFAULTS: InitOptions = InitOptions::DEFAULT;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to create the deployment; must be empty or absent
    #[arg(value_name = "DIR")]
    pub(super) directory: PathBuf,
    /// An earlier deployment, whose devices stay enrolled and whose task and round settings replace the defaults
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
    #[command(flatten)]
    task: TaskArguments,
    /// First of each host's consecutive ports
    #[arg(long, value_name = "N", default_value_t = DEFAULTS.base_port)]
    base_port: u16,
    /// Keep the devices of an earlier deployment: its authority/enrolment.key
    #[arg(long, value_name = "FILE")]
    enrolment_key: Option<PathBuf>,
    /// Serve the public API over TLS; links between nodes always use it
    #[arg(long)]
    tls: bool,
    /// Number of aggregators
    #[arg(long, value_name = "N", default_value_t = DEFAULTS.aggregator_count, conflicts_with = "hosts")]
    aggregators: usize,
    /// Number of enclave replicas: 4 survive the loss of one, and 6 of two
    #[arg(long, value_name = "N", default_value_t = DEFAULTS.replica_count, conflicts_with = "hosts")]
    replicas: usize,
    /// Number of stores of the cluster backend: 1, or 3 to 256
    #[arg(long, value_name = "N", default_value_t = DEFAULTS.store_count, conflicts_with = "hosts")]
    stores: usize,
    /// local: SQLite and directories; cluster: three etcd members, and store servers
    #[arg(long, default_value_t = DEFAULTS.backend, conflicts_with = "hosts")]
    #[arg(value_parser = PossibleValuesParser::new(Backend::NAMES).try_map(|name| name.parse::<Backend>()))]
    backend: Backend,
    /// TOML file of separate hosts; each gets its own directory under DIR/hosts
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Each aggregator's memory [default: fits its host or container at each start]
    #[arg(long, value_name = "N")]
    memory_budget_mib: Option<u32>,
    /// The part of that for uploads in progress [default: what the budget leaves]
    #[arg(long, value_name = "N")]
    staging_memory_mib: Option<u32>,
    /// The part of that which is always resident [default: follows the load]
    #[arg(long, value_name = "N")]
    staging_resident_mib: Option<u32>,
    /// Each aggregator's disk space for uploads in progress [default: fits the machine]
    #[arg(long, value_name = "N")]
    staging_spill_mib: Option<u32>,
}

/// The options that `onesum task` also takes.
#[derive(clap::Args)]
pub struct TaskArguments {
    /// Values in each update [default: 2000000]
    #[arg(long, value_name = "N")]
    dimension: Option<u32>,
    /// Width of each signed value, 2 to 32 [default: 32]
    #[arg(long, value_name = "N")]
    value_bits: Option<u32>,
    /// Most members in one round, 1000 to 500000 [default: 65535]
    #[arg(long, value_name = "N")]
    max_clients: Option<u32>,
    #[command(flatten)]
    policy: PolicyArguments,
    /// Length of a round [default: 180]
    #[arg(long, value_name = "N")]
    round_seconds: Option<u32>,
    /// Select devices for this many members a round, and close it once they have joined [default: none]
    #[arg(long = "target-members", value_name = "N")]
    target_member_count: Option<u32>,
    /// Extend a round that has too few members up to this length [default: ten times its length, while it is filling]
    #[arg(long, value_name = "N")]
    max_round_seconds: Option<u32>,
    /// How many of the latest rounds keep their sum and member list [default: 480]
    #[arg(long, value_name = "N")]
    retained_rounds: Option<u64>,
    /// Fraction of enrolled devices that each round selects [default: 1]
    #[arg(long, value_name = "RATE")]
    selection_rate: Option<f64>,
    /// Model schema that devices must match; it sets the dimension, the value bits and the norm bound
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dimension", "value_bits"])]
    schema: Option<PathBuf>,
    #[command(flatten)]
    models: ModelArguments,
}

impl TaskArguments {
    /// Reads the schema, if there is one.
    pub fn to_options(&self) -> anyhow::Result<TaskOptions> {
        Ok(TaskOptions {
            dimension: self.dimension,
            value_bits: self.value_bits,
            max_clients: self.max_clients,
            min_member_count: self.policy.min_member_count,
            norm_bound: self.policy.norm_bound,
            selection_rate: self.selection_rate,
            schema: self.schema.as_deref().map(read_schema).transpose()?,
            has_models: self.models.get_choice(),
            round_seconds: self.round_seconds,
            retained_rounds: self.retained_rounds,
            target_member_count: self.target_member_count,
            max_round_seconds: self.max_round_seconds,
            ..TaskOptions::default()
        })
    }
}

/// The task parameters that `onesum migrate` also takes.
#[derive(clap::Args)]
pub struct PolicyArguments {
    /// Fewest members whose sum is released, 1000 to the task's max_clients [default: 1000]
    #[arg(long, value_name = "N")]
    pub min_member_count: Option<u32>,
    /// Euclidean norm to which devices clip their integer updates; a schema has clip_norm instead [default: no update is clipped]
    #[arg(long, value_name = "N")]
    pub norm_bound: Option<u64>,
}

/// Whether the task has models. `onesum migrate` takes these too.
#[derive(clap::Args)]
pub struct ModelArguments {
    /// Each round waits until the trainer assigns its model [default for a new task]
    #[arg(long, conflicts_with = "no_models")]
    models: bool,
    /// No round has a model, so a server could tailor what one device trains on
    #[arg(long)]
    no_models: bool,
}

impl ModelArguments {
    /// Returns `has_models`, unless neither flag is given.
    pub fn get_choice(&self) -> Option<bool> {
        (self.models || self.no_models).then_some(self.models)
    }
}

/// Returns the options, and a line that says where those of an earlier deployment came from.
pub(super) fn build_options(
    arguments: &Arguments,
) -> anyhow::Result<(InitOptions, Option<String>)> {
    let convert_mib = |mib: u32| u64::from(mib) << 20;
    let (base, settings_source) = match &arguments.from {
        Some(directory) => {
            let reading = async { Ok(InitOptions::read_from_deployment(directory).await?) };
            let (options, source) = runtime::block_on_current_thread(reading)?;
            (options, Some(source))
        }
        None => (DEFAULTS, None),
    };
    if let Some(SettingsSource::DeploymentFile {
        reason,
        may_be_reshaped: true,
    }) = &settings_source
    {
        ensure!(
            arguments.task.policy.min_member_count.is_some()
                && arguments.task.selection_rate.is_some(),
            "cannot read the earlier task's latest spec from its ledger ({reason}); start that ledger, or pass --min-member-count, --selection-rate and every other option that a reshape has changed"
        );
    }
    let settings_line = settings_source.map(|source| describe_settings(&base, &source));
    ensure!(
        base.schema_digest.is_none() || arguments.task.schema.is_some(),
        "the earlier task has a schema, of which it stores only the digest; pass --schema"
    );
    if let Some(directory) = &arguments.from {
        // Release 0.1.0 had no models, and the trust file of 0.2.0 does not say whether a task has any.
        let trust = read_trust_file(directory.join(layout::TRUST_FILE))?;
        ensure!(
            trust.task.version() == Version::V1
                || arguments
                    .task
                    .models
                    .get_choice()
                    .or(base.has_models)
                    .is_some(),
            "the earlier task's trust file does not say whether the trainer assigns models; pass --models or --no-models"
        );
    }
    let mut options = InitOptions {
        has_enrolment_server: true,
        dimension: arguments.task.dimension.unwrap_or(base.dimension),
        value_bits: arguments.task.value_bits.unwrap_or(base.value_bits),
        max_clients: arguments.task.max_clients.unwrap_or(base.max_clients),
        min_member_count: (arguments.task.policy.min_member_count).unwrap_or(base.min_member_count),
        norm_bound: arguments.task.policy.norm_bound.or(base.norm_bound),
        selection_rate: arguments.task.selection_rate.unwrap_or(base.selection_rate),
        has_models: arguments.task.models.get_choice().or(base.has_models),
        enrolment_key: arguments.enrolment_key.clone().or(base.enrolment_key),
        round_seconds: arguments.task.round_seconds.unwrap_or(base.round_seconds),
        retained_rounds: arguments
            .task
            .retained_rounds
            .unwrap_or(base.retained_rounds),
        target_member_count: (arguments.task.target_member_count).or(base.target_member_count),
        max_round_seconds: arguments.task.max_round_seconds.or(base.max_round_seconds),
        base_port: arguments.base_port,
        tls: arguments.tls || base.tls,
        aggregator_count: arguments.aggregators,
        replica_count: arguments.replicas,
        store_count: arguments.stores,
        backend: arguments.backend,
        hosts: arguments.hosts.as_deref().map(Host::read_all).transpose()?,
        memory_budget_bytes: arguments.memory_budget_mib.map(convert_mib),
        staging_memory_bytes: arguments.staging_memory_mib.map(convert_mib),
        staging_resident_bytes: arguments.staging_resident_mib.map(convert_mib),
        staging_spill_bytes: arguments.staging_spill_mib.map(convert_mib),
        ..base
    };
    if let Some(path) = &arguments.task.schema {
        let schema = read_schema(path)?;
        onesum_client::check_schema_size(&schema).with_context(|| describe_unusable(path))?;
        options.dimension = schema.dimension().try_into()?;
        options.value_bits = schema.task_value_bits();
        let norm_bound = schema.select_norm_bound(arguments.task.policy.norm_bound);
        options.norm_bound = norm_bound.with_context(|| describe_unusable(path))?;
        options.value_type = schema.value_type();
        options.schema_digest = Some(schema.digest());
        options.schema_json = schema.to_trust_entry();
        let min_member_count =
            schema.select_min_member_count(arguments.task.policy.min_member_count);
        options.min_member_count = (min_member_count.with_context(|| describe_unusable(path))?)
            .unwrap_or(options.min_member_count);
    }
    Ok((options, settings_line))
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (options, settings_line) = build_options(&arguments)?;
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for (host_directory, node) in create_deployment(&arguments.directory, &options)? {
        hosts.entry(host_directory).or_default().push(node);
    }

    let show_path = |name| arguments.directory.join(name).display().to_string();
    print_line(format_args!(
        "Give {} to devices. Keep {} secret.",
        show_path(layout::TRUST_FILE),
        show_path(layout::AUTHORITY_DIRECTORY)
    ))?;
    let task = read_trust_file(arguments.directory.join(layout::TRUST_FILE))?.task;
    let upload_size = task.compute_upload_size(task.replica_set().replica_count());
    print_line(format_args!("Each upload is {upload_size} bytes."))?;
    let losses = FailureDomains::read(&arguments.directory)?.describe_losses();
    (settings_line.into_iter().chain(losses)).try_for_each(print_line)?;
    if options.hosts.is_some() {
        print_line(
            "Copy each host's directory to that host, and delete it here before enrolling devices.\n\
             Once the hosts run, use `onesum pin-genesis DIR` before any device gets the trust file.",
        )?;
    }
    for (host_directory, nodes) in hosts {
        print_line(format_args!(
            "\n`{}` starts:",
            format_up_command(&host_directory)?
        ))?;
        for node in nodes {
            print_line(format_args!("  {:<14} {}", node.name, node.format_url()))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn describe_settings(earlier: &InitOptions, source: &SettingsSource) -> String {
    let origin = match source {
        SettingsSource::ClusterMap => "its cluster map".to_owned(),
        SettingsSource::NodeConfig => "an aggregator's config file".to_owned(),
        SettingsSource::DeploymentFile { reason, .. } => {
            format!("its deployment file, which lacks any later change ({reason})")
        }
    };
    format!(
        "The earlier task has round_seconds = {} and retained_rounds = {}, according to {origin}.",
        earlier.round_seconds, earlier.retained_rounds
    )
}
