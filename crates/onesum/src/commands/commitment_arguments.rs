//! Lets `result` and `audit` verify a round whose commitments the service lacks.

use anyhow::anyhow;
use onesum_client::{Bundle, Client, ClientError, RoundResult};
use onesum_protocol::{VerificationError, VerifiedOutcome};

use super::fraud_proof::FraudArguments;

#[derive(clap::Args)]
pub struct CommitmentArguments {
    /// Do not download the members' commitments, and rely on the replicas' sums of them
    #[arg(long)]
    without_commitments: bool,
}

impl CommitmentArguments {
    /// Like [`Client::download_bundle`], but applies `--without-commitments`.
    pub async fn download_bundle(
        &self,
        client: &Client,
        outcome: &VerifiedOutcome,
    ) -> Result<Bundle, ClientError> {
        if !self.without_commitments {
            return client.download_bundle(outcome).await;
        }
        Ok(Bundle {
            round: outcome.outcome().round(),
            files: client.download_files(outcome).await?,
            commitments: None,
        })
    }

    /// Like [`Client::audit_outcome`], but applies `--without-commitments`.
    pub async fn audit_outcome(
        &self,
        client: &Client,
        outcome: &VerifiedOutcome,
    ) -> Result<RoundResult, ClientError> {
        if !self.without_commitments {
            return Ok(client.audit_outcome(outcome, None).await?.0);
        }
        let bundle = self.download_bundle(client, outcome).await?;
        bundle.audit(&client.get_latest_trust(), None)
    }
}

/// Names `--without-commitments` if `error` reports missing commitments, and saves any fraud proof in it.
pub fn explain_audit_error(error: ClientError, fraud: &FraudArguments) -> anyhow::Error {
    match error {
        ClientError::Verification(VerificationError::CommitmentsMissing(_)) => {
            anyhow!("{error}. To rely on the replicas' sums of them, add --without-commitments")
        }
        error => fraud.save_proof(error),
    }
}
