//! `onesum local-cluster`: the nodes behind Python's `LocalCluster`.
//!
//! It takes the arguments of `init`, and starts the nodes on free ports. Each line of standard input is a JSON
//! request, and gets a line in reply. The first reply, with the id 0, is that of the start. At the end of the
//! input the nodes stop, so they never outlive the caller.

use std::io::{self, BufRead};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use onesum_client::Client;
use onesum_cluster::{Cluster, ClusterError, InitOptions, Role};
use onesum_protocol::api::ErrorCode;
use onesum_tensors::SchemaError;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::init;
use crate::output::print_line;

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const ROUND_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
struct Request {
    id: u64,
    action: Action,
    /// That of a task or of a node.
    name: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    CloseRound,
    KillNode,
    StartNode,
}

pub fn run(arguments: init::Arguments) -> anyhow::Result<ExitCode> {
    let runtime = Runtime::new().context("cannot start the async runtime")?;
    let mut cluster = match runtime.block_on(start_cluster(&arguments)) {
        Ok(cluster) => cluster,
        Err(error) => return print_reply(0, Err(error)).map(|()| ExitCode::FAILURE),
    };
    let names = Vec::from_iter(cluster.get_nodes().iter().map(|node| &node.name));
    let urls = cluster.get_aggregator_urls();
    print_reply(0, Ok(json!({"node_names": names, "urls": urls})))?;
    for line in io::stdin().lock().lines() {
        let request: Request = serde_json::from_str(&line?).context("invalid request")?;
        print_reply(
            request.id,
            runtime.block_on(answer_request(&mut cluster, &request)),
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

fn print_reply(id: u64, result: anyhow::Result<Value>) -> anyhow::Result<()> {
    print_line(match result {
        Ok(value) => json!({"id": id, "value": value}),
        Err(error) => {
            let kind = match error.downcast_ref::<ClusterError>() {
                Some(error) if error.is_usage_error() => "usage",
                None if error.is::<SchemaError>() => "schema",
                _ => "cluster",
            };
            json!({"id": id, "error": format!("{error:#}"), "kind": kind})
        }
    })
}

async fn start_cluster(arguments: &init::Arguments) -> anyhow::Result<Cluster> {
    let (options, _) = init::build_options(arguments)?;
    let options = InitOptions {
        has_enrolment_server: false,
        ..options
    };
    let mut cluster = Cluster::create(&arguments.directory, &std::env::current_exe()?, options)?;
    cluster.start_all()?;
    cluster.wait_until_ready(READY_TIMEOUT).await?;
    Ok(cluster)
}

async fn answer_request(cluster: &mut Cluster, request: &Request) -> anyhow::Result<Value> {
    match request.action {
        Action::CloseRound => return Ok(close_round(cluster, &request.name).await?.into()),
        Action::KillNode => drop(cluster.kill(&request.name)?),
        Action::StartNode => {
            cluster.load_added_nodes()?;
            cluster.start(&request.name)?;
        }
    }
    Ok(Value::Null)
}

/// Returns the closed round's number, once every running aggregator offers the next round, or none.
async fn close_round(cluster: &mut Cluster, task: &str) -> anyhow::Result<u64> {
    let client = Client::new(cluster.get_trust().clone(), cluster.get_aggregator_urls())?;
    let client = client.for_task(task).await?;
    let round = client.fetch_open_round().await?.round.number();
    let admin = cluster.connect_admin().await?;
    let task_id = client.trust().task.id().to_string();
    (admin.verify_ledger().await?)
        .run_on_task(&task_id, async |ledger| ledger.close_round(round).await)
        .await?;
    for node in cluster.get_nodes() {
        if node.role != Role::Aggregator || !cluster.is_running(&node.name) {
            continue;
        }
        let client = Client::new(client.get_latest_trust(), vec![node.url.clone()])?;
        loop {
            match client.fetch_open_round().await {
                Ok(open) if open.round.number() <= round => {
                    tokio::time::sleep(ROUND_POLL_INTERVAL).await;
                }
                Err(error) if error.code() != Some(ErrorCode::TaskRetired) => {
                    return Err(error.into());
                }
                _ => break,
            }
        }
    }
    Ok(round.0)
}
