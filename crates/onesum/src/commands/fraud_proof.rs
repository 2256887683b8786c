//! Saves the proof that an outcome certifies a wrong row, and confirms a saved one.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use onesum_client::{ClientError, read_fraud_proof_file, select_task, write_file_atomically};
use onesum_protocol::{Document, Hashable, Trust};
use serde_json::json;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct FraudArguments {
    /// Where to save the fraud proof, if a row of the sum is wrong [default: fraud-ROUND.proof]
    #[arg(long, value_name = "FILE")]
    fraud_proof: Option<PathBuf>,
}

impl FraudArguments {
    /// Passes `error` on. If it has a fraud proof, it saves that and names the file.
    pub fn save_proof(&self, error: ClientError) -> anyhow::Error {
        let Some(proof) = error.fraud_proof() else {
            return error.into();
        };
        let round = proof.certificate.statement.round();
        let path =
            (self.fraud_proof.clone()).unwrap_or_else(|| format!("fraud-{round}.proof").into());
        let is_occupied = path.metadata().is_ok_and(|metadata| {
            !metadata.is_file() || (metadata.len() > 0 && read_fraud_proof_file(&path).is_err())
        });
        let saved = match is_occupied {
            true => Err(anyhow!(
                "{} exists and is not a fraud proof",
                path.display()
            )),
            false => write_file_atomically(&path, &proof.to_bytes()).map_err(Into::into),
        };
        match saved {
            Ok(()) => anyhow!(
                "{error}. `onesum verify {}` confirms the fraud",
                path.display()
            ),
            Err(cause) => {
                anyhow!("{error}. Its proof was not saved: {cause}; choose another --fraud-proof")
            }
        }
    }
}

/// Verifies the proof at `path`, and prints what it shows.
pub fn confirm_proof(
    path: &Path,
    trust: &Trust,
    task_name: &str,
    as_json: bool,
) -> anyhow::Result<()> {
    let proof =
        read_fraud_proof_file(path).context("expected a bundle's directory or a fraud proof")?;
    let trust = &select_task(trust, task_name, &proof.versions)
        .context("cannot verify the proof with this --task")?;
    let proven =
        (proof.verify(trust)).with_context(|| format!("{} proves no fraud", path.display()))?;
    match as_json {
        true => print_line(json!({
            "round": proven.round,
            "outcome": "fraud",
            "outcome_digest": proof.certificate.statement.digest(),
            "row_index": proven.row_index,
            "reason": proven.fraud.to_string(),
        })),
        false => print_line(format_args!(
            "round {}: fraud confirmed; row {} of the certified sum is wrong: {}",
            proven.round, proven.row_index, proven.fraud
        )),
    }
}
