//! A named input with the step of `spec/protocol.md` that must reject it.

use onesum_protocol::Trust;
use serde::{Deserialize, Serialize};

/// A verification step, named as in `spec/protocol.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Decode,
    Certificate,
    LastLink,
    KeyCount,
    KeyIndex,
    KeyBinding,
    KeySignature,
    Deployment,
    Measurement,
    MemoryCap,
    KeyEncoding,
    Credential,
    EntrySignature,
    DeviceKey,
    Selection,
    EntryVersion,
    Round,
    MemberCount,
    Released,
    Chain,
    SumDigest,
    Row,
    RunNorm,
    Fraud,
    OpeningEncoding,
    Range,
    Opening,
    KeyDigest,
    NoiseNorm,
    SumNorm,
    HashRange,
    Hash,
    MaskedSumDigest,
    List,
    Entries,
    CommitmentList,
    CommitmentSum,
    AbortReason,
    ReceiptTask,
    ReceiptSignature,
    ReceiptRound,
    InclusionProof,
    ReceiptedEntry,
    Model,
    LinkPrevious,
    LinkOwners,
    LinkProposal,
    LinkBoundary,
    LinkVotes,
    Policy,
    ChainGenesis,
    ChainTask,
    TaskVersions,
    EpochCount,
    EpochLink,
    EpochSignature,
    EpochRange,
    EpochTask,
    EpochSuccessor,
    ConfirmationSignature,
}

/// The input of one verification procedure.
pub trait Input {
    /// Runs the procedure, and returns the first step that fails.
    fn check(&self, trust: &Trust) -> Result<(), Step>;
}

#[derive(Serialize, Deserialize)]
pub struct Case<T> {
    pub name: String,
    /// `None` if the input is valid.
    pub failing_step: Option<Step>,
    #[serde(flatten)]
    pub input: T,
}

impl<T> Case<T> {
    pub fn accept(name: &str, input: T) -> Self {
        Self {
            name: name.into(),
            failing_step: None,
            input,
        }
    }

    pub fn reject(name: &str, step: Step, input: T) -> Self {
        Self {
            failing_step: Some(step),
            ..Self::accept(name, input)
        }
    }
}

/// Bytes that are lowercase hexadecimal in JSON.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hex(#[serde(with = "hex")] pub Vec<u8>);

impl Hex {
    pub fn encode(document: &impl onesum_protocol::Document) -> Self {
        Self(document.to_bytes())
    }

    pub fn decode<T: onesum_protocol::Document>(&self) -> Result<T, Step> {
        T::from_bytes(&self.0).map_err(|_| Step::Decode)
    }
}

pub fn assert_cases<T: Input>(cases: &[Case<T>], trust: &Trust) {
    assert!(!cases.is_empty());
    for case in cases {
        assert_eq!(
            case.input.check(trust).err(),
            case.failing_step,
            "case: {}",
            case.name
        );
    }
}

/// Returns a copy of `value` that `edit` has changed.
pub fn alter<T: Clone>(value: &T, edit: impl FnOnce(&mut T)) -> T {
    let mut copy = value.clone();
    edit(&mut copy);
    copy
}

/// Returns one copy of `bytes` for each byte, with one bit of that byte flipped.
pub fn flip_each_byte(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).map(|index| alter(&bytes.to_vec(), |copy| copy[index] ^= 1 << (index % 8)))
}
