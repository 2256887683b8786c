//! `onesum status`: shows one aggregator's unsigned view of the service.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::ensure;
use indicatif::DecimalBytes;
use onesum_client::{Aggregators, Client, HttpTransport, read_trust_file};
use onesum_cluster::{FailureDomains, StoreLocation};
use onesum_protocol::api::{OpenRoundStatus, ReplicaStatus, Status, StoreStatus, TaskStatus};
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, FIRST_TASK_NAME, MigrationRequired, Trust, Version};
use onesum_storage::Zone;
use url::Url;

use super::client_arguments::UrlArguments;
use crate::output::print_line;
use crate::runtime;

const SHOWN_OUTCOME_COUNT: usize = 5;

#[derive(clap::Args)]
#[command(mut_arg("retry_seconds", |argument| argument.default_value("0").help("Give up after retrying this long")))]
pub struct Arguments {
    #[command(flatten)]
    urls: UrlArguments,
    /// The task's trust file: supplies a private TLS authority, and must match the aggregator's task
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// The directory from `onesum init`: the losses of hosts and zones then count every node, not only the stores
    #[arg(long, value_name = "DIR", conflicts_with = "json")]
    deployment: Option<PathBuf>,
    /// The task whose rounds are shown
    #[arg(long, value_name = "NAME", default_value = FIRST_TASK_NAME)]
    task: String,
    /// Print the status as JSON
    #[arg(long)]
    json: bool,
    /// Print only the link to the task's status page with its learning curves; the link has the task's URL key
    #[arg(long, requires = "trust", conflicts_with_all = ["json", "deployment"])]
    page_url: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let trust = arguments.trust.map(read_trust_file).transpose()?;
    if (trust.as_ref()).is_some_and(|trust| trust.task.version() == Version::V1) {
        return Err(MigrationRequired.into());
    }
    if let Some(trust) = trust.as_ref().filter(|_| arguments.page_url) {
        print_line(build_page_url(
            trust.clone(),
            arguments.urls,
            &arguments.task,
        )?)?;
        return Ok(ExitCode::SUCCESS);
    }
    let tls_authority = trust
        .as_ref()
        .and_then(|trust| trust.tls_authority.as_deref());
    let transport = Arc::new(HttpTransport::new(tls_authority, &arguments.urls.urls)?);
    let mut options = arguments.urls.build_options();
    options.shuffle_urls = false;
    let aggregators = Aggregators::new(arguments.urls.urls, transport, options)?;
    let (actual, status) = runtime::block_on_current_thread(async {
        let first = aggregators.fetch_status().await?;
        Ok((
            first.task_digest,
            match arguments.task.as_str() {
                FIRST_TASK_NAME => first,
                name => aggregators.fetch_task_status(name).await?,
            },
        ))
    })?;
    if let Some(expected) = trust.map(|trust| trust.task.digest()) {
        ensure!(
            actual == expected,
            "the aggregator serves task {actual}, but the trust file is for task {expected}"
        );
    }

    if arguments.json {
        print_line(serde_json::to_string(&status)?)?;
    } else {
        let losses = describe_losses(&status, arguments.deployment.as_deref())?;
        let losses = losses.into_iter().map(|text| ("losses".to_owned(), text));
        for (label, text) in describe_status(&status).into_iter().chain(losses) {
            // The text comes from the server, and must not drive the terminal.
            print_line(format!("{label:11} {text}").replace(char::is_control, " "))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn describe_status(status: &Status) -> Vec<(String, String)> {
    let readiness = match &status.unready_reason {
        Some(reason) => format!("not ready: {reason}"),
        None => "ready".into(),
    };
    let mut lines = vec![
        (
            "aggregator".into(),
            format!("{} (version {}), {readiness}", status.node, status.version),
        ),
        (
            "task".into(),
            format!("{}, dimension {}", status.task_digest, status.dimension),
        ),
    ];
    if status.has_pending_link {
        let text = "the replicas have yet to sign a genesis, recovery or roster change";
        lines.push(("pending".into(), text.into()));
    }
    if let Some(reason) = &status.delay_reason {
        lines.push(("delayed".into(), reason.clone()));
    }
    if let Some(open) = &status.open_round {
        lines.push((format!("round {}", open.round), describe_open_round(open)));
        let closed_rounds = std::iter::successors(open.round.previous(), |round| round.previous());
        let closed_count = status.unfinalized_round_count.min(DESCRIPTOR_LOOKAHEAD);
        lines.extend(
            (closed_rounds.take(closed_count as usize))
                .map(|round| (format!("round {round}"), "closed, no outcome yet".into())),
        );
    }
    lines.extend(
        status
            .outcomes
            .iter()
            .take(SHOWN_OUTCOME_COUNT)
            .map(|outcome| {
                let verdict = match outcome.abort_reason {
                    Some(reason) => format!("aborted ({reason})"),
                    None => "published".into(),
                };
                (
                    format!("round {}", outcome.round),
                    format!("{verdict}, {} members", outcome.member_count),
                )
            }),
    );
    let is_listed = |task: &&TaskStatus| {
        task.name != status.task || task.state != onesum_protocol::catalogue::TaskPhase::Active
    };
    lines.extend(status.tasks.iter().filter(is_listed).map(|task| {
        let round = (task.open_round.iter())
            .map(|open| format!(", round {}, {} members", open.round, open.member_count));
        (
            "task".into(),
            format!(
                "{}: {}{}",
                task.name,
                task.describe_activity(),
                String::from_iter(round)
            ),
        )
    }));
    let replicas = status.replicas.iter().enumerate();
    lines.extend(
        replicas.map(|(index, replica)| (format!("replica {index}"), describe_replica(replica))),
    );
    let stores = (status.stores.iter().map(|store| ("store", store))).chain(
        status
            .ledger_members
            .iter()
            .map(|member| ("ledger", member)),
    );
    lines.extend(stores.map(|(role, store)| (role.into(), describe_store(store))));
    lines
}

fn describe_store(store: &StoreStatus) -> String {
    let mut parts = vec![store.error.clone().unwrap_or_else(|| "healthy".into())];
    parts.extend(store.is_leader.then(|| "leader".into()));
    parts.extend(store.zone.as_ref().map(|zone| format!("zone {zone}")));
    parts.extend(store.is_archive.then(|| "archive".into()));
    parts.extend(store.is_draining.then(|| "draining".into()));
    parts.extend(store.latency_us.map(format_latency));
    format!("{}: {}", store.name, parts.join(", "))
}

/// Describes the losses that the layout survives, with the stores of the aggregator's cluster map.
fn build_page_url(trust: Trust, urls: UrlArguments, task: &str) -> anyhow::Result<Url> {
    let mut url = urls.urls[0].clone();
    let client = Client::with_options(trust, urls.urls.clone(), urls.build_options())?;
    let client = runtime::block_on_current_thread(async { Ok(client.for_task(task).await?) })?;
    let key = client.trust().derive_url_key()?.to_segment();
    url.query_pairs_mut().append_pair("task", task);
    url.set_fragment(Some(&format!("key={key}")));
    Ok(url)
}

fn describe_losses(status: &Status, deployment: Option<&Path>) -> anyhow::Result<Vec<String>> {
    let active_stores = status.stores.iter().filter(|store| !store.is_draining);
    let stores = Vec::from_iter(active_stores.filter_map(|store| {
        Some(StoreLocation {
            name: store.name.clone(),
            zone: Zone(store.zone.clone()?),
            is_archive: store.is_archive,
        })
    }));
    Ok(match deployment {
        _ if stores.is_empty() => vec!["unknown until the aggregator has the cluster map".into()],
        Some(directory) => FailureDomains::read(directory)?
            .with_stores(stores)
            .describe_losses(),
        None => {
            let scope = "These count only the stores; --deployment DIR adds the hosts, etcd, the replicas and the aggregators.";
            [
                vec![scope.into()],
                FailureDomains::from_stores(stores).describe_losses(),
            ]
            .concat()
        }
    })
}

fn describe_open_round(open: &OpenRoundStatus) -> String {
    if open.is_awaiting_model {
        return "awaits its model; `onesum set-model` starts it".into();
    }
    let (remaining, duration) = (open.remaining_ms / 1000, open.duration_ms / 1000);
    let model = (open.model_digest).map_or(String::new(), |model| format!(", model {model}"));
    format!(
        "open, {} members, {remaining} s of {duration} s left{model}",
        open.member_count
    )
}

fn describe_replica(replica: &ReplicaStatus) -> String {
    let mut parts = vec![replica.error.clone().unwrap_or_else(|| "voting".into())];
    parts.extend(
        replica
            .next_round
            .map(|round| format!("next round {round}")),
    );
    parts.extend(
        replica
            .peak_memory_bytes
            .map(|bytes| format!("peak memory {}", DecimalBytes(bytes))),
    );
    parts.extend(replica.latency_us.map(format_latency));
    parts.join(", ")
}

fn format_latency(latency_us: u64) -> String {
    format!("latency {:.1} ms", latency_us as f64 / 1000.0)
}
