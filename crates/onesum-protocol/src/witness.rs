//! What a device has seen of a task's progress.
//!
//! No software on a host can detect that its disk was reverted to a snapshot. So devices keep the
//! latest statements of the replicas, refuse a server that is behind them, and return them to it.

use std::cmp::max_by_key;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::decode_or_convert;
use crate::{
    Certificate, CertificateError, DecodeError, Descriptor, Document, EpochChain, EpochError,
    Outcome, RoundNumber, Trust, legacy,
};

/// The latest certified statements that one device has seen. It holds nothing about the device.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witness {
    /// The chain under which the certificates verify.
    pub epochs: EpochChain,
    /// The latest outcome.
    pub outcome: Option<Certificate<Outcome>>,
    /// The latest round that a server presented as open.
    pub descriptor: Option<Certificate<Descriptor>>,
}

impl Document for Witness {
    const NAME: &'static str = "witness";
    const MAGIC: [u8; 4] = *b"1SWT";
    const VERSION: u8 = 3;

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_or_convert(bytes, |legacy::Witness(witness)| witness)
    }
}

impl Witness {
    /// Verifies every signature, and returns `trust` at the witness's last epoch.
    pub fn verify(&self, trust: &Trust) -> Result<Trust, WitnessError> {
        let trust = trust.with_epochs(&self.epochs)?;
        if let Some(outcome) = &self.outcome {
            outcome.verify(&trust.task)?;
        }
        if let Some(descriptor) = &self.descriptor {
            descriptor.verify(&trust.task)?;
        }
        Ok(trust)
    }

    /// Takes the later chain, the later outcome and the later descriptor, preferring those of `self`.
    /// The result does not verify if the two witnesses are from forked chains.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        let epochs = max_by_key(&other.epochs, &self.epochs, |chain| chain.rank());
        let outcomes = other.outcome.iter().chain(&self.outcome);
        // A genesis describes again the rounds that an earlier release had opened.
        let descriptors = (other.descriptor.iter().chain(&self.descriptor))
            .filter(|one| !one.statement.is_legacy() || epochs.links().is_empty());
        Self {
            epochs: epochs.clone(),
            outcome: outcomes.max_by_key(|one| one.statement.round()).cloned(),
            descriptor: descriptors.max_by_key(|one| one.statement.round).cloned(),
        }
    }

    /// The highest round that an epoch or a certificate names.
    pub fn find_last_round(&self) -> Option<RoundNumber> {
        let first_round = self.epochs.find_first_round();
        let outcome_round = (self.outcome.as_ref()).map(|outcome| outcome.statement.round());
        let open_round = (self.descriptor.as_ref()).map(|descriptor| descriptor.statement.round);
        first_round.max(outcome_round).max(open_round)
    }
}

/// Why a witness was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum WitnessError {
    #[error("the witness's epochs are invalid: {0}")]
    Epoch(#[from] EpochError),
    #[error("a certificate of the witness is invalid: {0}")]
    Certificate(#[from] CertificateError),
}
