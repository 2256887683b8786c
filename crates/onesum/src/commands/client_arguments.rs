//! The arguments that the commands which call aggregators share.

use std::error::Error;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use onesum_client::{
    Client, ClientError, ClientOptions, FileError, Gap, OutcomeFollower, Wait, read_trust_file,
    select_task,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{FIRST_TASK_NAME, Receipt, RoundNumber, Task, Trust, VerifiedOutcome};
use onesum_tensors::{EncodeError, TaskMismatch};
use url::Url;

use super::tensor_arguments::MissingSchema;
use crate::progress::ProgressDisplay;
use crate::runtime;

/// Converts `--uplink-kbps`.
pub const BYTES_PER_KBIT: u64 = 125;

/// Where the service is, and what to trust.
#[derive(clap::Args)]
pub struct ClientArguments {
    /// The deployment's trust file
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    #[command(flatten)]
    task: TaskArgument,
    #[command(flatten)]
    urls: UrlArguments,
    /// The base URL of a cache for check-ins, models and results; repeat it for failover
    #[arg(long = "download-url", value_name = "URL", value_parser = parse_url)]
    download_urls: Vec<Url>,
}

impl ClientArguments {
    /// Reads the trust file, finds the task, and creates a client that reports to `display`.
    pub fn build_client(&self, display: &ProgressDisplay) -> anyhow::Result<Client> {
        self.build_receipt_client(display, None)
    }

    /// Like [`Self::build_client`]. Of several tasks that have had the name, it takes that of `receipt`.
    pub fn build_receipt_client(
        &self,
        display: &ProgressDisplay,
        receipt: Option<&Receipt>,
    ) -> anyhow::Result<Client> {
        self.find_task(display, receipt, None)
    }

    /// Like [`Self::build_client`], for a submission. See [`select_timeout`].
    pub fn build_submission_client(
        &self,
        display: &ProgressDisplay,
        round: Option<RoundNumber>,
    ) -> anyhow::Result<Client> {
        self.find_task(display, None, round)
    }

    fn find_task(
        &self,
        display: &ProgressDisplay,
        receipt: Option<&Receipt>,
        submission_round: Option<RoundNumber>,
    ) -> anyhow::Result<Client> {
        let (first, name) = (self.connect(display)?, &self.task.name);
        if name == FIRST_TASK_NAME {
            return Ok(first);
        }
        // A connection cannot outlive its runtime, so the lookup has its own client.
        let finder = select_timeout(&self.connect(display)?, submission_round);
        let lookup = async {
            let latest = finder.for_task(name).await?.get_latest_trust();
            let is_found_by_name = latest.task.id().to_string() != *name;
            if let Some(id) = receipt.map(|receipt| receipt.statement.task_digest)
                && id != latest.task.id().0
            {
                let earlier = finder
                    .for_task(&id.to_string())
                    .await
                    .context("cannot find the receipt's task")?;
                let trust = select_task(first.trust(), name, earlier.trust().task.versions());
                return Ok((trust.context("cannot use the receipt")?, false));
            }
            Ok::<_, anyhow::Error>((Trust::clone(&latest), is_found_by_name))
        };
        let (trust, is_found_by_name) = runtime::block_on_current_thread(async {
            let result = lookup.await;
            // The catalogue lacks a task that a recovery has dropped, so the first task reports that gap.
            if let (Err(error), Some(receipt)) = (&result, receipt)
                && (error.downcast_ref()).and_then(ClientError::code)
                    == Some(ErrorCode::UnknownTask)
                && Gap::find_dropped(&finder.fetch_epochs().await?.task, &receipt.statement)
                    .is_some()
            {
                return Ok((first.trust().clone(), false));
            }
            result
        })?;
        Ok(first.with_task_trust(trust, is_found_by_name)?)
    }

    fn connect(&self, display: &ProgressDisplay) -> anyhow::Result<Client> {
        let display = display.clone();
        let options = ClientOptions {
            progress: Some(Arc::new(move |progress| display.show_progress(progress))),
            download_urls: self.download_urls.clone(),
            ..self.urls.build_options()
        };
        Ok(Client::with_options(
            read_trust_file(&self.trust)?,
            self.urls.urls.clone(),
            options,
        )?)
    }
}

/// Which of the deployment's tasks.
#[derive(clap::Args)]
pub struct TaskArgument {
    /// The task's name, or its id
    #[arg(long = "task", value_name = "NAME", default_value = FIRST_TASK_NAME)]
    pub name: String,
}

/// Returns the client for the requests that precede a submission to `round`. An update for a named round can join
/// no other, so they then outlast an outage.
pub fn select_timeout(client: &Client, round: Option<RoundNumber>) -> Client {
    match round {
        Some(_) => client.with_outage_timeout(),
        None => client.clone(),
    }
}

/// Calls `operation` with the spec of `round`, or else of the open round. If it fails and the task turns out
/// to be reshaped, it is called again.
pub async fn apply_round_spec<T>(
    client: &Client,
    round: Option<RoundNumber>,
    operation: impl AsyncFn(&Task) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let apply_known_spec = async || {
        let task = &client.get_latest_trust().task;
        match round {
            _ if task.list_specs().len() == 1 => operation(task).await,
            Some(round) => operation(task.for_round(round)).await,
            None => operation(client.fetch_open_round().await?.round.task()).await,
        }
    };
    let error = match apply_known_spec().await {
        Err(error) if error.chain().any(may_depend_on_spec) => error,
        result => return result,
    };
    match client.try_refresh_specs().await {
        Ok(true) => apply_known_spec().await,
        Ok(false) => Err(error),
        Err(outage) => bail!("{error:#}. The task may have been reshaped, but {outage}"),
    }
}

/// Whether another spec may accept the input that has caused `error`.
pub fn may_depend_on_spec(error: &(dyn Error + 'static)) -> bool {
    error.is::<TaskMismatch>()
        || error.is::<MissingSchema>()
        || error.is::<EncodeError>()
        || (error.downcast_ref::<FileError>())
            .is_some_and(|error| error.cause.kind() == ErrorKind::InvalidData)
}

/// Where the service is.
#[derive(clap::Args)]
pub struct UrlArguments {
    /// An aggregator's base URL; repeat it for failover
    #[arg(long = "url", value_name = "URL", required = true, value_parser = parse_url)]
    pub urls: Vec<Url>,
    /// Give up after retrying this long without progress [default: 15, or 300 for `submit --round`
    /// and once an upload or a wait has begun]
    #[arg(long, value_name = "SECONDS")]
    pub retry_seconds: Option<u32>,
}

impl UrlArguments {
    /// Returns the options that the arguments select.
    pub fn build_options(&self) -> ClientOptions {
        let mut options = ClientOptions::default();
        if let Some(seconds) = self.retry_seconds {
            options.retry_timeout = Duration::from_secs(seconds.into());
            options.outage_timeout = options.retry_timeout;
        }
        options
    }
}

/// Consecutive rounds.
#[derive(clap::Args)]
pub struct RoundRange {
    /// The first round
    #[arg(long, value_name = "ROUND", default_value = "1", value_parser = parse_round)]
    pub from: RoundNumber,
    /// The last round [default: the latest that has an outcome]
    #[arg(long, value_name = "ROUND", value_parser = parse_round)]
    pub to: Option<RoundNumber>,
}

impl RoundRange {
    /// Fails if the range is empty.
    pub fn check_order(&self) -> anyhow::Result<()> {
        if let Some(to) = self.to.filter(|&to| to < self.from) {
            anyhow::bail!("--to {to} is before --from {}", self.from);
        }
        Ok(())
    }

    /// Returns the next outcome or the rest of a gap, or `None` at the end of the range.
    pub async fn fetch_next_outcome(
        &self,
        follower: &mut OutcomeFollower,
        wait: Wait,
    ) -> anyhow::Result<Option<Result<VerifiedOutcome, Gap>>> {
        let round = follower.next_round();
        if self.to.is_some_and(|to| round > to) {
            return Ok(None);
        }
        match follower.fetch_next_outcome(wait).await {
            Err(error) if self.to.is_none() && error.is_end_of_chain() => Ok(None),
            Ok(outcome) => Ok(Some(Ok(outcome))),
            Err(ClientError::RoundInGap(gap)) => Ok(Some(Err(gap))),
            Err(error) => anyhow::bail!("round {round}: {error}"),
        }
    }
}

/// Returns `None` for a download that has passed its retention.
pub fn skip_expired<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.code() == Some(ErrorCode::ResultExpired) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns `None` for a round whose certificate or files the service has lost.
pub fn skip_lost<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.code() == Some(ErrorCode::OutcomeLost) => Ok(None),
        result => result.map(Some),
    }
}

/// Parses a round's number.
pub fn parse_round(text: &str) -> Result<RoundNumber, &'static str> {
    let round = text
        .parse()
        .ok()
        .filter(|&round| round >= RoundNumber::FIRST);
    round.ok_or("expected a round number, counting from 1")
}

pub fn parse_url(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text)
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or("expected a URL that starts with http:// or https://")
}
