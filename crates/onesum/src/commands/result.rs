//! `onesum result`: downloads a round's result, audits it and writes it as a bundle.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::bail;
use onesum_client::{Bundle, ClientError, DeviceFile, Wait, read_receipt_file};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{RoundNumber, VerificationError};

use super::EXIT_ROUND_ABORTED;
use super::client_arguments::{ClientArguments, apply_round_spec, parse_round};
use super::commitment_arguments::{CommitmentArguments, explain_audit_error};
use super::fraud_proof::FraudArguments;
use super::result_summary::{ResultSummary, print_gap};
use super::tensor_arguments::DecodeArguments;
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The round's number
    #[arg(value_parser = parse_round)]
    round: RoundNumber,
    #[command(flatten)]
    client: ClientArguments,
    /// The directory to write, with the sum in sum.npy; an older bundle there is replaced
    #[arg(long, value_name = "BUNDLE")]
    output: PathBuf,
    /// Wait until the round has an outcome
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    commitments: CommitmentArguments,
    /// Also check that the result includes this receipt's update
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Record the outcome in this device file, so that the device never joins this round or an
    /// earlier one of a service that was rolled back
    #[arg(long, value_name = "FILE")]
    device: Option<PathBuf>,
    #[command(flatten)]
    decoding: DecodeArguments,
    #[command(flatten)]
    fraud: FraudArguments,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments {
        round, ref output, ..
    } = arguments;
    let display = ProgressDisplay::start();
    let receipt = (arguments.receipt.as_ref().map(read_receipt_file)).transpose()?;
    let client = (arguments.client).build_receipt_client(&display, receipt.as_ref())?;
    let mut client = arguments.commitments.configure_client(client);
    if let Some(path) = &arguments.device {
        client = client.with_device(Arc::new(DeviceFile::open(path)?));
    }
    Bundle::check_destination(output)?;

    let wait = if arguments.wait {
        Wait::UntilFinal
    } else {
        Wait::NonBlocking
    };
    let download = runtime::block_on_current_thread(async {
        let build_writer = async |spec: &_| arguments.decoding.build_writer(spec);
        let mean_writer = apply_round_spec(&client, Some(round), build_writer).await?;
        let fetch_outcome = async {
            if let Some(receipt) = &receipt {
                client.check_receipt(round, receipt).await?;
            }
            client.fetch_outcome_and_report_wait(round, wait).await
        };
        match fetch_outcome.await {
            Err(ClientError::RoundInGap(gap)) => Ok(Err(gap)),
            Err(error) if error.code() == Some(ErrorCode::OutcomePending) => {
                bail!("{error}; add --wait to wait for it")
            }
            result => {
                let (outcome, has_waited) = result?;
                let download = || client.download_bundle(&outcome);
                let bundle = match client.retry_if_waiting(has_waited, download).await {
                    Err(ClientError::RoundInGap(gap)) => return Ok(Err(gap)),
                    result => {
                        result.map_err(|error| explain_audit_error(error, &arguments.fraud))?
                    }
                };
                let schema = match mean_writer.needs_schema() {
                    true => client.fetch_schema(outcome.round().task()).await?,
                    false => None,
                };
                Ok(Ok((bundle, mean_writer, schema)))
            }
        }
    })?;
    let (bundle, mean_writer, schema) = match download {
        Ok(download) => download,
        Err(gap) => {
            display.finish();
            print_gap(&gap, arguments.json)?;
            return Ok(EXIT_ROUND_ABORTED.into());
        }
    };
    let trust = &client.get_latest_trust();
    display.show_step(format!("verifying round {round}"));
    let result = bundle.audit(trust, receipt.as_ref());
    // An omission is checked last, so that bundle is otherwise valid, and it is the proof.
    if let Ok(_) | Err(ClientError::Verification(VerificationError::ReceiptOmitted(_))) = result {
        bundle.write(output, &trust.task)?;
    }
    display.finish();

    let result = result.map_err(|error| arguments.fraud.save_proof(error))?;
    let summary = ResultSummary::from_result(&result)
        .with_mean(mean_writer.write_mean(&result, schema.as_deref())?);
    summary.print(arguments.json)?;
    Ok(summary.exit_code())
}
