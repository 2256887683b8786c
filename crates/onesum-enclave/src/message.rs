//! What an aggregator asks of a replica, and what replicas tell each other through aggregators.
//!
//! Every request may be repeated, delayed or reordered: the aggregator is not trusted.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, Descriptor, DeviceId, Digest, Document, EnclaveIdentity, Entry, Hashable,
    MIN_MEMBER_COUNT, MemberSet, Outcome, REPLICA_COUNT, Release, RoundNumber, Signed, Statement,
    Task, Vote,
};

/// The launcher's endpoint: a POST of an encoded [`Request`] returns an encoded [`Reply`].
pub const CALL_PATH: &str = "/v1/call";

/// The response header in which the launcher reports the enclave's peak resident bytes.
pub const PEAK_MEMORY_HEADER: &str = "onesum-peak-memory";

/// The most entries in one request. It bounds how long one request delays the next.
pub const MAX_APPEND_COUNT: usize = 256;

/// The longest encoded [`Request`]: a full [`Request::AppendEntries`] fits.
pub const MAX_REQUEST_BYTES: usize = 72 << 10;

/// The longest encoded [`Reply`]: a [`Reply::Key`] fits.
pub const MAX_REPLY_BYTES: usize = 132 << 10;

/// A request to one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Asks for a [`Reply::Status`]. It is served before catch-up too.
    GetStatus {
        /// Echoed in the signed status, to show that the status is fresh.
        challenge: Digest,
        /// An empty replica, to which the ratchet is to be encrypted.
        recipient: Option<Signed<EnclaveIdentity>>,
    },
    /// Gives the statuses of two other replicas, whose challenge is this replica's boot nonce.
    CatchUp(Box<[Signed<Status>; 2]>),
    /// Asks for a [`Reply::Descriptor`].
    DescribeRound(RoundNumber),
    /// Extends a round's accumulator if it holds exactly `prefix`. Returns [`Reply::Progress`].
    AppendEntries {
        /// The next round or the one after.
        round: RoundNumber,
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
    /// Asks for the round's one [`Reply::ReleaseVote`].
    VoteRelease {
        /// The next round.
        round: RoundNumber,
        /// The closed member list.
        members: MemberSet,
    },
    /// Stores a release certificate durably. Returns [`Reply::Held`].
    HoldRelease(Certificate<Release>),
    /// Asks for a [`Reply::Vote`] that the replica has not restarted since it issued its token.
    ConfirmRelease(Confirmation),
    /// Asks for the [`Reply::Key`] of a confirmed release.
    ReleaseKey(Certificate<Confirmation>),
    /// Asks for the round's one [`Reply::Vote`] on an outcome.
    VoteOutcome {
        /// The proposed outcome of the next round.
        outcome: Outcome,
        /// The round's release, unless it has none or the replica already holds it.
        release: Option<Certificate<Release>>,
    },
    /// Ends a round and all earlier ones, and erases their secrets.
    AdoptOutcome(Certificate<Outcome>),
    /// Stores `new` if its round's watermark is exactly `expected`. Returns [`Reply::Watermark`].
    SwapWatermark {
        /// The statement that the caller last saw at this replica.
        expected: Option<Watermark>,
        /// A watermark of a round whose descriptor the replica would give.
        new: Signed<Watermark>,
    },
}

impl Document for Request {
    const NAME: &'static str = "enclave request";
    const MAGIC: [u8; 4] = *b"1SRQ";
}

/// A replica's answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The request was not carried out.
    Refused(Refusal),
    /// The request was carried out and has no result.
    Done,
    /// The replica's condition.
    Status(Box<StatusReply>),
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
    /// A release with the replica's vote for it.
    ReleaseVote(Release, Vote),
    /// The replica's token for a [`Confirmation`].
    Held(Digest),
    /// A vote for the statement in the request.
    Vote(Vote),
    /// The secrets that unmask a released set's sum.
    Key {
        /// An encoded [`onesum_crypto::v1::KeySum`].
        key_sum: Vec<u8>,
        /// An encoded [`onesum_crypto::v1::Blinding`].
        blinding_sum: [u8; 32],
    },
    /// The round's watermark, whether or not the request changed it.
    Watermark(Option<Signed<Watermark>>),
}

impl Document for Reply {
    const NAME: &'static str = "enclave reply";
    const MAGIC: [u8; 4] = *b"1SRP";
}

/// The answer to [`Request::GetStatus`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusReply {
    /// The replica's attested identity. Its transfer key is new at each start.
    pub identity: Signed<EnclaveIdentity>,
    /// The challenge that statuses must carry to catch this replica up. It is new at each start.
    pub boot_nonce: Digest,
    /// Whether the replica has caught up since it started.
    pub is_caught_up: bool,
    /// `None` if the replica is empty.
    pub status: Option<Signed<Status>>,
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
    /// The latest outcome that the replica adopted.
    pub last_outcome: Option<Certificate<Outcome>>,
    /// The next round's release certificates. There are two only if they conflict.
    pub releases: Vec<Certificate<Release>>,
    /// The outcome for which the replica voted in the next round.
    pub voted_outcome: Option<Outcome>,
    /// The watermarks of unfinished rounds, by ascending round.
    pub watermarks: Vec<Signed<Watermark>>,
    /// The next round's ratchet link, if the request named a recipient.
    pub encrypted_ratchet: Option<EncryptedRatchet>,
}

impl Hashable for Status {
    const CONTEXT: &'static str = "onesum v1 replica status";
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
        let mut releases = status.releases.iter();
        let is_valid = status.task_digest == task.digest()
            && status.challenge == challenge
            && (status.last_outcome.iter()).all(|outcome| outcome.verify(task).is_ok())
            && releases.all(|release| release.verify(task).is_ok());
        is_valid.then_some(status)
    }

    /// The first round whose outcome the replica does not hold.
    pub fn next_round(&self) -> RoundNumber {
        (self.last_outcome.as_ref())
            .map_or(RoundNumber::FIRST, |last| last.statement.round().next())
    }
}

/// A prefix of a round's member list for which receipts may exist. A ledger without it has lost data.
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
    /// Whether `members` is the closed round's whole list.
    pub is_final: bool,
}

impl Hashable for Watermark {
    const CONTEXT: &'static str = "onesum v1 replica watermark";
}

/// A ratchet link, encrypted with HPKE to one start of one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncryptedRatchet {
    /// The ephemeral X25519 key.
    pub encapsulation: [u8; 32],
    /// The link and its authentication tag.
    pub ciphertext: [u8; 48],
}

/// Once certified, proof that a quorum held a release certificate *at the same instant*.
///
/// A replica reveals its token only after storing the certificate, and votes only for a
/// confirmation with the token of its current start. So when the first vote was cast, every voter
/// had stored the certificate and none had restarted since. From that instant, any replica that
/// loses its state learns the certificate again from any two others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    /// The certified release.
    pub release: Release,
    /// The tokens from [`Reply::Held`] by replica index; zero for a replica that gave none.
    pub tokens: [Digest; REPLICA_COUNT],
}

impl Hashable for Confirmation {
    const CONTEXT: &'static str = "onesum v1 release confirmation";
}

impl Statement for Confirmation {
    fn task_digest(&self) -> Digest {
        self.release.task_digest()
    }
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
    #[error("the set has {count} members; a release needs {MIN_MEMBER_COUNT} to {max_clients}")]
    MemberCountOutOfRange { count: u32, max_clients: u32 },
    #[error("the replica has voted for, or holds, a different decision in this round")]
    ConflictingDecision,
    #[error("the certificate is invalid: {0}")]
    InvalidCertificate(String),
    #[error("the confirmation lacks the token of the replica's current start")]
    StaleToken,
    #[error("the outcome does not have the round's descriptor and the previous outcome's digest")]
    BrokenChain,
    #[error("the outcome's verdict does not agree with its member count and the round's release")]
    UnjustifiedVerdict,
    #[error("the recipient of the ratchet is not attested: {0}")]
    UntrustedRecipient(String),
    #[error("catch-up needs valid statuses from two other replicas, for this start's boot nonce")]
    InvalidStatus,
    #[error("the two statuses do not carry the same ratchet, encrypted to this replica")]
    RatchetMismatch,
}
