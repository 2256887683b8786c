//! Lets `result` and `audit` verify a round whose commitments the service lacks.

use anyhow::anyhow;
use onesum_client::{Client, ClientError};
use onesum_protocol::VerificationError;

use super::fraud_proof::FraudArguments;

#[derive(clap::Args)]
pub struct CommitmentArguments {
    /// Do not download the members' commitments, and rely on the replicas' sums of them
    #[arg(long)]
    without_commitments: bool,
}

impl CommitmentArguments {
    /// Applies `--without-commitments` to `client`.
    pub fn configure_client(&self, client: Client) -> Client {
        match self.without_commitments {
            true => client.without_commitments(),
            false => client,
        }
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
