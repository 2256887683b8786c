//! What an aggregator asks of a replica, and what replicas tell each other through aggregators.
//!
//! Every request may be repeated, delayed or reordered: the aggregator is not trusted.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, Descriptor, DeviceId, Digest, Document, EnclaveIdentity, Entry, EpochChain,
    Hashable, MemberSet, ModelDigest, Outcome, QUORUM_SIZE, Release, ReleasedKey, RoundNumber,
    Signed, Task, ValidationQuery, ValidationReply, Vote,
};

pub use crate::acceptor::{Acceptor, AllowedVote};
pub use crate::decision::{
    Ack, Ballot, BallotNumber, Confirmation, Lock, Proof, ProofError, Proposal, Subject, Value,
};
pub use crate::generation::{Contribution, ContributionContent, Participant};
pub use crate::incarnation::{Incarnation, IncarnationVector, Registration, Registry};

/// The launcher's endpoint: a POST of an encoded [`Call`] returns an encoded [`Reply`].
pub const CALL_PATH: &str = "/v1/call";

/// The response header in which the launcher reports the enclave's peak resident bytes.
pub const PEAK_MEMORY_HEADER: &str = "onesum-peak-memory";

/// The most entries in one request. It bounds how long one request delays the next.
pub const MAX_APPEND_COUNT: usize = 256;

/// The longest encoded [`Call`]: a full [`Request::AppendEntries`] fits.
pub const MAX_REQUEST_BYTES: usize = 72 << 10;

/// The longest encoded [`Reply`]: a [`Reply::Key`] fits.
pub const MAX_REPLY_BYTES: usize = 132 << 10;

/// The longest [`LedgerMark::content`].
pub const MAX_LEDGER_MARK_BYTES: usize = 8192;

/// The fewest peers from which a replica catches up. They include a member of every quorum.
pub const MIN_PEER_COUNT: usize = QUORUM_SIZE - 1;

/// A request, with the epoch, replica and ratchet for which it is meant. Any other replica refuses it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// The digest of the epoch's task. [`Request::EnterEpoch`] ignores it.
    pub task_digest: Digest,
    /// The replica's index, unless any replica may answer.
    pub replica_index: Option<u8>,
    /// The epoch's [`Status::ratchet_id`], if the caller knows it. An empty replica ignores it.
    pub ratchet_id: Option<Digest>,
    /// The incarnations that the caller knows, if it counts the reply toward a quorum. The replica
    /// must then be the voter that they name, and know no later incarnation of a peer.
    pub incarnations: Option<IncarnationVector>,
    /// The request.
    pub request: Request,
}

impl Document for Call {
    const NAME: &'static str = "enclave call";
    const MAGIC: [u8; 4] = *b"1SRQ";
    const VERSION: u8 = 6;
}

/// A request to one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "a replica holds one request at a time"
)]
pub enum Request {
    /// Asks for a [`Reply::Status`]. It is served before catch-up too.
    GetStatus {
        /// Echoed in the signed status, to show that the status is fresh.
        challenge: Digest,
        /// An empty replica, to which the ratchet is to be encrypted.
        recipient: Option<Recipient>,
    },
    /// Gives the statuses of two or three other replicas, whose challenge is this replica's boot
    /// nonce. Returns [`Reply::Role`].
    CatchUp(Vec<Signed<Status>>),
    /// Stores a peer's claim. Returns a [`Reply::Status`] whose challenge is the peer's boot nonce.
    Register(Signed<Registration>),
    /// Asks for a [`Reply::Descriptor`].
    DescribeRound(RoundNumber),
    /// Extends a round's accumulator if it holds exactly `prefix`. Returns [`Reply::Progress`].
    AppendEntries {
        /// The next round or the one after.
        round: RoundNumber,
        /// The model that `entries` signed. The first entries fix it until a reset.
        model_digest: ModelDigest,
        /// The members before `entries`.
        prefix: MemberSet,
        /// At most [`MAX_APPEND_COUNT`] entries, in ledger order.
        entries: Vec<Entry>,
    },
    /// Empties a round's accumulator if it holds exactly `expected`. Returns [`Reply::Progress`].
    ResetEntries {
        /// The next round or the one after.
        round: RoundNumber,
        /// The members that the caller found to diverge from the ledger.
        expected: MemberSet,
    },
    /// Asks for the [`Reply::Release`] of the members that the replica was fed. It is not a vote.
    DescribeRelease {
        /// The next round.
        round: RoundNumber,
        /// The closed member list.
        members: MemberSet,
        /// The digest of their masked sum, which the replica cannot check.
        masked_sum_digest: Digest,
    },
    /// Asks for a [`Reply::Vote`] on the number that follows this ballot's.
    EndorseBallot(Ballot),
    /// Asks for a [`Reply::Ack`] toward a [`Lock`].
    CastVote(Box<VoteRequest>),
    /// Stores a lock durably. Returns a [`Reply::Ack`] toward a [`Confirmation`].
    HoldLock(Box<Lock>),
    /// Asks for the [`Reply::Key`] of a decided release.
    ReleaseKey(Box<Confirmation>),
    /// Asks for the public [`Reply::Vote`] on a decided outcome.
    SignOutcome(Box<Confirmation>),
    /// Ends a round and all earlier ones, and erases their secrets.
    AdoptOutcome(Certificate<Outcome>),
    /// Stores `new` if its round's watermark is exactly `expected`. Returns [`Reply::Watermark`].
    SwapWatermark {
        /// The statement that the caller last saw at this replica.
        expected: Option<Watermark>,
        /// A watermark of a round whose descriptor the replica would give.
        new: Signed<Watermark>,
    },
    /// Asks for a [`Reply::Validation`], in a round whose descriptor the replica would give.
    ValidateUpload(ValidationQuery),
    /// Moves to the chain's last epoch if that is later, and erases the state of the present one.
    EnterEpoch {
        /// The owners' epochs.
        chain: EpochChain,
        /// The statuses of [`MIN_PEER_COUNT`] other replicas in that epoch. They replace the host's
        /// permit only at a replica that holds no ratchet, share or candidate.
        peer_statuses: Vec<Signed<Status>>,
    },
    /// Asks for a [`Reply::Contribution`] to the generation of the ratchet.
    OfferContribution {
        /// The recipient's attested identity.
        identity: Signed<EnclaveIdentity>,
        /// The recipient's [`StatusReply::participant`].
        recipient: Signed<Participant>,
    },
    /// Advances the generation of the ratchet. Returns [`Reply::Done`].
    AcceptContributions {
        /// The other participants' contributions, each with its replica index, ascending.
        contributions: Vec<(u8, Signed<Contribution>)>,
        /// The last version 1 outcome. Only a migrated task needs it, and only in epoch 0.
        previous_outcome: Option<Certificate<Outcome>>,
    },
    /// Stores `new` if the ledger mark is exactly `expected`. Returns [`Reply::LedgerMark`].
    SwapLedgerMark {
        /// The statement that the caller last saw at this replica.
        expected: Option<LedgerMark>,
        /// A mark with at most [`MAX_LEDGER_MARK_BYTES`] of content.
        new: Signed<LedgerMark>,
    },
    /// Clears [`Status::unconfirmed_start`] if it has this value. Returns [`Reply::Done`].
    ConfirmState(Digest),
}

impl Request {
    /// Encodes the request as a [`Call`] to any replica in the epoch of `task`.
    pub fn encode_call(&self, task: &Task) -> Vec<u8> {
        let call = Call {
            task_digest: task.digest(),
            replica_index: None,
            ratchet_id: None,
            incarnations: None,
            request: self.clone(),
        };
        call.to_bytes()
    }
}

/// A proposed value, with the certificates that allow a vote for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteRequest {
    /// The next round.
    pub round: RoundNumber,
    /// The ballot.
    pub ballot: Ballot,
    /// The value.
    pub value: Value,
    /// The latest known lock, which must have this value. It replaces an earlier one.
    pub lock: Option<Lock>,
    /// For an outcome without a lock, the round's release decision.
    pub release: Option<Confirmation>,
}

impl VoteRequest {
    /// Proposes `value` in ballot 0, without certificates.
    pub fn new(round: RoundNumber, value: Value) -> Self {
        Self {
            round,
            ballot: Ballot::default(),
            value,
            lock: None,
            release: None,
        }
    }

    /// Returns what a vote acknowledges.
    pub fn to_proposal(&self, task: &Task) -> Proposal {
        Proposal {
            task_digest: task.digest(),
            round: self.round,
            ballot_number: self.ballot.number(),
            value: self.value,
        }
    }
}

/// A replica's answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "a replica holds one reply at a time"
)]
pub enum Reply {
    /// The request was not carried out.
    Refused(Refusal),
    /// The request was carried out and has no result.
    Done,
    /// The replica's condition.
    Status(Box<StatusReply>),
    /// The replica's role after a catch-up.
    Role(Role),
    /// A round's descriptor.
    Descriptor {
        /// The descriptor.
        descriptor: Descriptor,
        /// The replica's vote for it.
        vote: Vote,
        /// The replica's attested identity.
        identity: Signed<EnclaveIdentity>,
    },
    /// The members that the accumulator now holds, whether or not the request changed them.
    Progress(MemberSet),
    /// The release of the requested members.
    Release(Release),
    /// An acknowledgement of the proposal in the request.
    Ack(Ack),
    /// A vote for the statement in the request.
    Vote(Vote),
    /// The key that unmasks a released set's sum.
    Key(ReleasedKey),
    /// The round's watermark, whether or not the request changed it.
    Watermark(Option<Signed<Watermark>>),
    /// The replica's share of the checks of one upload.
    Validation(ValidationReply),
    /// The replica's part in the generation of the ratchet, for one recipient.
    Contribution(Signed<Contribution>),
    /// The ledger mark, whether or not the request changed it.
    LedgerMark(Option<Signed<LedgerMark>>),
}

impl Document for Reply {
    const NAME: &'static str = "enclave reply";
    const MAGIC: [u8; 4] = *b"1SRP";
    const VERSION: u8 = 6;
}

/// The answer to [`Request::GetStatus`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusReply {
    /// The replica's attested identity. Its transfer key is new at each start.
    pub identity: Signed<EnclaveIdentity>,
    /// The challenge that statuses must carry to catch this replica up. It is new at each start.
    pub boot_nonce: Digest,
    /// What this start may do.
    pub role: Role,
    /// `None` if the replica is empty.
    pub status: Option<Signed<Status>>,
    /// `None` unless the replica is empty and can take part in generating the ratchet.
    pub participant: Option<Signed<Participant>>,
    /// `None` unless the replica is empty.
    pub import_key: Option<Signed<ImportKey>>,
}

impl StatusReply {
    /// Returns what peers need to export the ratchet to the replica, if it is empty.
    pub fn to_recipient(&self) -> Option<Recipient> {
        Some(Recipient {
            identity: self.identity.clone(),
            import_key: self.import_key.clone()?,
        })
    }
}

/// An X25519 key of an empty replica, as signed with its voting key. The private half is erased once
/// the replica holds a ratchet, so its memory then opens no recorded export of an erased link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ImportKey(pub [u8; 32]);

impl Hashable for ImportKey {
    const CONTEXT: &'static str = "onesum v5 import key";
}

/// An empty replica's two keys for the export of a ratchet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recipient {
    /// It attests the transfer key, which lasts as long as the process.
    pub identity: Signed<EnclaveIdentity>,
    /// See [`ImportKey`].
    pub import_key: Signed<ImportKey>,
}

/// What one start of a replica may do. It only moves down this list.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// It has not caught up, and only reports its status and registers peers.
    Starting,
    /// It has caught up, and serves every request except votes and holds.
    Learner,
    /// A learner whose peers have yet to register this claim.
    Candidate(Box<Signed<Registration>>),
    /// It takes part in decisions, until a later start supersedes it.
    Voter,
}

/// What a replica with state knows, signed with its voting key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// The task.
    pub task_digest: Digest,
    /// The signer's index.
    pub replica_index: u8,
    /// The request's challenge.
    pub challenge: Digest,
    /// Distinguishes the ratchets of two deployments that were started from one copy.
    pub ratchet_id: Digest,
    /// The task's `first_round`.
    pub first_round: RoundNumber,
    /// The latest outcome that the replica adopted.
    pub last_outcome: Option<Certificate<Outcome>>,
    /// The replica's state in the next round's decisions.
    pub acceptors: BTreeMap<Subject, Acceptor>,
    /// The incarnations that it knows. [`Status::verify`] does not check their signatures.
    pub registry: Registry,
    /// The watermarks of unfinished rounds, by ascending round.
    pub watermarks: Vec<Signed<Watermark>>,
    /// The ledger mark, once one has been stored.
    pub ledger_mark: Option<Signed<LedgerMark>>,
    /// How often this state's ratchet was encrypted to a recipient, including by this status.
    pub ratchet_export_count: u64,
    /// The boot nonce of the last start whose host could not show that its disk was not reverted.
    /// Two peers without one clear it in a catch-up, and so does [`Request::ConfirmState`].
    pub unconfirmed_start: Option<Digest>,
    /// The next round's ratchet link, if the request named a recipient. It is the XOR of one part for
    /// each of that replica's two keys.
    pub encrypted_ratchet: Option<[EncryptedSecret; 2]>,
}

impl Hashable for Status {
    const CONTEXT: &'static str = "onesum v5 replica status";
}

impl Status {
    /// Returns the status if its replica signed it for `challenge` and its certificates are valid.
    pub fn verify<'a>(
        signed: &'a Signed<Self>,
        task: &Task,
        challenge: Digest,
    ) -> Option<&'a Self> {
        let index = usize::from(signed.statement.replica_index);
        let status = signed
            .verify(task.parameters().voting_keys.get(index..=index)?)
            .ok()?;
        let is_valid = status.task_digest == task.digest()
            && status.challenge == challenge
            && status.first_round == task.parameters().first_round
            && status.next_round() >= status.first_round
            && (status.last_outcome.iter()).all(|outcome| outcome.verify(task).is_ok())
            && (status.acceptors.iter())
                .all(|(subject, acceptor)| acceptor.is_valid(task, status.next_round(), *subject));
        is_valid.then_some(status)
    }

    /// Whether the replica holds a lock in the next round's decision of `subject`.
    pub fn holds_lock(&self, subject: Subject) -> bool {
        (self.acceptors.get(&subject)).is_some_and(|acceptor| acceptor.lock.is_some())
    }

    /// The first round whose outcome the replica does not hold.
    pub fn next_round(&self) -> RoundNumber {
        (self.last_outcome.as_ref()).map_or(self.first_round, |last| last.statement.round().next())
    }
}

/// A prefix of a round's verdicts that devices may have been told. A ledger without it has lost data.
///
/// A receipt key signs it, so that a faulty replica cannot forge one. Replicas do not verify that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    /// The task.
    pub task_digest: Digest,
    /// The round.
    pub round: RoundNumber,
    /// The committed prefix.
    pub members: MemberSet,
    /// What it says of the other devices.
    pub exclusion: Exclusion,
}

/// Which devices can no longer join a watermark's round.
///
/// Release 0.3 had a `bool` in its place, which has the encoding of the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Exclusion {
    /// The round is open, and has refused no device.
    None,
    /// The round is closed, so the watermark has its whole member list.
    All,
    /// The round is open, and has refused `count` devices.
    Refused {
        /// At least 1.
        count: u32,
        /// The end of a hash chain over their ids, in the order of the round's log.
        digest: Digest,
    },
}

impl Exclusion {
    /// Whether the round is closed.
    pub fn is_final(self) -> bool {
        self == Self::All
    }

    /// Counts the refused devices that this names.
    pub fn count_refusals(self) -> u32 {
        match self {
            Self::None | Self::All => 0,
            Self::Refused { count, .. } => count,
        }
    }
}

impl Hashable for Watermark {
    const CONTEXT: &'static str = "onesum v1 replica watermark";
}

/// What aggregators record about their ledger outside it. No outcome or epoch erases it.
///
/// A receipt key signs it, so that a faulty replica cannot forge one. Replicas do not verify that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerMark {
    /// The task.
    pub task_digest: Digest,
    /// Orders the marks, for a replica that catches up.
    pub sequence: u64,
    /// Opaque to replicas.
    pub content: Vec<u8>,
}

impl Hashable for LedgerMark {
    const CONTEXT: &'static str = "onesum v2 replica ledger mark";
}

/// A secret, encrypted with HPKE to one start of one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncryptedSecret {
    /// The ephemeral X25519 key.
    pub encapsulation: [u8; 32],
    /// The secret and its authentication tag.
    pub ciphertext: [u8; 48],
}

/// Why a replica did not carry out a request. A refusal spends no vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Refusal {
    #[error("{0}")]
    Malformed(String),
    #[error("the replica cannot store its state: {0}")]
    StorageFailed(String),
    #[error("the replica has not caught up from two other replicas since it started")]
    NotCaughtUp,
    #[error("the replica is still waiting for the outcome of round {next_round}")]
    Behind { next_round: RoundNumber },
    #[error("the round has an outcome; the replica's next round is {next_round}")]
    RoundFinished { next_round: RoundNumber },
    #[error("the replica holds {} entries that are not the requested set", .0.count)]
    NeedEntries(MemberSet),
    #[error("entry {index} of the request is invalid: {reason}")]
    InvalidEntry { index: u32, reason: String },
    #[error("device {0} is already a member")]
    DuplicateDevice(DeviceId),
    #[error("the set has {count} members; a release needs {min_member_count} to {max_clients}")]
    MemberCountOutOfRange {
        count: u32,
        min_member_count: u32,
        max_clients: u32,
    },
    #[error("the replica has a later ballot, or a vote or lock for a different value")]
    Conflict(Box<Acceptor>),
    #[error("the certificate is invalid: {0}")]
    InvalidCertificate(String),
    #[error("the release does not have the descriptor and sums of its members")]
    ReleaseMismatch,
    #[error("the outcome does not have the round's descriptor and the previous outcome's digest")]
    BrokenChain,
    #[error("the outcome's verdict does not agree with its member count and the round's release")]
    UnjustifiedVerdict,
    #[error("the recipient of the ratchet is not attested: {0}")]
    UntrustedRecipient(String),
    #[error("catch-up needs valid statuses from two other replicas, for this start's boot nonce")]
    InvalidStatus,
    #[error("the replicas do not hold the same ratchet, or it is not encrypted to this replica")]
    RatchetMismatch,
    #[error("the registration is not signed by its replica for this task")]
    InvalidRegistration,
    #[error(
        "the replica votes once two voting peers have registered this start, and on a new host \
         the third peer too"
    )]
    NotRegistered,
    #[error(
        "another process was started as this replica; stop this one, or restart it to take over"
    )]
    Superseded,
    #[error("the round's earlier entries signed the model {0}")]
    OtherModel(ModelDigest),
    #[error("the replica is in epoch {} of its task, which is not the caller's", .0.0.len())]
    OtherEpoch(EpochChain),
    #[error("the epoch chain is refused: {0}")]
    InvalidEpoch(String),
    #[error("the epoch may have had a ratchet, so the replica generates no other")]
    AlreadyGenerated,
    #[error("the replica is the epoch's absent_replica, and joins by catch-up")]
    AbsentFromGeneration,
    #[error("the message is not signed by another participant, for this epoch and this start")]
    InvalidContribution,
    #[error("the generation of the ratchet needs a contribution of every participant")]
    IncompleteGeneration,
    #[error(
        "the ratchet cannot be generated without the outcome that precedes round {first_round}"
    )]
    NeedPreviousOutcome { first_round: RoundNumber },
    #[error("the call reached replica {0}; enclave_urls must list each replica once, by index")]
    OtherReplica(u8),
    #[error(
        "the replica holds another ratchet than the ledger records; use the ledger with which it ran, or run `onesum recover`"
    )]
    OtherRatchet,
    #[error("the replica has registered a start that the caller does not know")]
    LaterIncarnation(Box<Registry>),
    #[error(
        "the replica has no valid permit for the epoch; if the owners are recovering the task, or have recovered it without this replica, run `onesum permit FILE` on its host"
    )]
    NotPermitted,
    #[error(
        "the epoch's first_round is below {min_first_round}, so it repeats rounds that the replica may have described"
    )]
    RoundsDescribed { min_first_round: RoundNumber },
}

impl Refusal {
    pub(crate) fn from_member_count(count: u32, task: &Task) -> Self {
        Self::MemberCountOutOfRange {
            count,
            min_member_count: task.parameters().min_member_count,
            max_clients: task.parameters().max_clients,
        }
    }

    pub(crate) fn from_small_order_key() -> Self {
        Self::UntrustedRecipient("its key has small order".into())
    }

    pub(crate) fn from_invalid_certificate(reason: impl ToString) -> Self {
        Self::InvalidCertificate(reason.to_string())
    }
}
