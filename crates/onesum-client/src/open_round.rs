//! The round that takes uploads, checked against the trust file.

use std::num::NonZeroU32;
use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use onesum_protocol::api::{CurrentRound, decode_base64};
use onesum_protocol::{
    Announcement, AnnouncementError, Certificate, Descriptor, Device, DeviceConfirmation, Digest,
    ModelDigest, Outcome, PublicKey, Round, RoundNumber, Task, Trust, VerificationError, Witness,
};

use crate::reply::{check_status, parse_json};
use crate::witness::{admit_round, check_last_outcome};
use crate::{ClientError, MAX_SETTLEMENT_TIME, RequestError, RollbackError, WitnessStore};

/// The time for recording an attempt and opening a connection.
pub(crate) const SETUP_TIME: Duration = Duration::from_secs(1);

/// How fast one slow core commits to an update and proves it, in bytes of the upload.
const PREPARED_BYTES_PER_SECOND: u64 = 5_000_000;

/// 10 Mbit/s.
pub(crate) const DEFAULT_UPLINK_BYTES_PER_SECOND: u64 = 1_250_000;

/// Bounds the unsigned times in a reply, so that arithmetic on them cannot overflow.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(u32::MAX as u64);

/// A round that attested enclave replicas announced.
#[derive(Clone, Debug)]
pub struct OpenRound {
    /// The verified round, without a model: see [`Self::bind_model`].
    pub round: Round,
    /// The model that the aggregator says the round admits. It is unsigned, and a device never
    /// signs it: that would let the server claim that different models are one.
    pub announced_model: ModelDigest,
    /// The round's length. It is unsigned, so it affects only scheduling.
    pub duration: Duration,
    /// The time to the deadline when the reply was sent. It is unsigned too.
    pub remaining: Duration,
    /// The argument of [`UploadGroup::select`](crate::UploadGroup::select), if the task is small. It is unsigned too.
    pub upload_group_count: Option<NonZeroU32>,
    /// Whether the trust file says that the task has models.
    has_models: bool,
    /// The aggregator's receipt key, if its receipts do not count in this round.
    untrusted_receipt_key: Option<PublicKey>,
    confirmation_nonce: Option<Digest>,
    certificates: Arc<Certificates>,
}

/// When a reply was sent, for [`OpenRound::subtract_age`].
#[derive(Debug)]
pub struct ReplyTime {
    sent_at: SystemTime,
    handled_at: Instant,
}

impl ReplyTime {
    /// Call it when the reply is handled, with an estimate of `sent_at`.
    pub fn new(sent_at: SystemTime) -> Self {
        Self {
            sent_at,
            handled_at: Instant::now(),
        }
    }

    /// The monotonic clock stops while a device is suspended, and misses the time for which the platform held
    /// the reply. The wall clock can be set back. So a reply's age is the greater of the two.
    pub fn measure_age(&self) -> Duration {
        (self.sent_at.elapsed().unwrap_or_default()).max(self.handled_at.elapsed())
    }
}

/// The verified certificates that came with an open round.
#[derive(Debug)]
struct Certificates {
    descriptor: Certificate<Descriptor>,
    last_outcome: Option<Certificate<Outcome>>,
}

/// An [`OpenRound`] with the model that this device trained on.
#[derive(Clone, Debug)]
pub struct BoundRound {
    round: Round,
    certificates: Arc<Certificates>,
}

impl Deref for BoundRound {
    type Target = Round;

    fn deref(&self) -> &Round {
        &self.round
    }
}

/// A round that [`prepare_upload`](crate::prepare_upload) takes. A device passes a [`BoundRound`].
/// A plain [`Round`] is checked against the witness too, but has no certificate to add to it.
pub trait UploadRound {
    /// The round, with its model.
    fn as_round(&self) -> &Round;

    /// Checks that the round is after `known`, and adds it as the latest with an upload.
    fn add_to_witness(&self, known: &mut Witness) -> Result<(), RollbackError>;
}

impl UploadRound for BoundRound {
    fn as_round(&self) -> &Round {
        &self.round
    }

    fn add_to_witness(&self, known: &mut Witness) -> Result<(), RollbackError> {
        self.certificates.admit_round(known, &self.round)?;
        known.descriptor = Some(self.certificates.descriptor.clone());
        Ok(())
    }
}

impl UploadRound for Round {
    fn as_round(&self) -> &Round {
        self
    }

    fn add_to_witness(&self, known: &mut Witness) -> Result<(), RollbackError> {
        admit_round(known, self, None)
    }
}

impl Certificates {
    fn admit_round(&self, known: &mut Witness, round: &Round) -> Result<(), RollbackError> {
        admit_round(known, round, self.last_outcome.as_ref())
    }
}

impl OpenRound {
    /// Verifies the reply to `GET BASE/rounds/current`.
    pub fn verify_reply(trust: &Trust, status: u16, body: &[u8]) -> Result<Self, RequestError> {
        let current: CurrentRound = parse_json(check_status(status, body)?)?;
        if current.policy_version > trust.policy_version() {
            return Err(RequestError::UnknownPolicy(current.policy_version));
        }
        let announcement: Announcement = decode_base64(&current.announcement)?;
        let number = announcement.certificate.statement.round;
        let round = announcement.verify(trust).map_err(|error| match error {
            AnnouncementError::OutdatedLink if number < trust.task.parameters().first_round => {
                RollbackError::EpochEnded(number).into()
            }
            AnnouncementError::OutdatedLink => RollbackError::OutdatedLink(number).into(),
            error => RequestError::Announcement(error),
        })?;
        let last_outcome: Option<Certificate<Outcome>> =
            current.last_outcome.map(decode_base64).transpose()?;
        if let Some(outcome) = &last_outcome {
            (outcome.verify(&trust.task)).map_err(VerificationError::from)?;
        }
        Ok(Self {
            round,
            certificates: Arc::new(Certificates {
                descriptor: announcement.certificate,
                last_outcome,
            }),
            has_models: trust.has_models == Some(true),
            untrusted_receipt_key: Some(current.receipt_key)
                .filter(|key| !trust.list_receipt_keys(number).contains(key)),
            confirmation_nonce: current.confirmation_nonce,
            upload_group_count: current.upload_group_count,
            announced_model: current.model_digest,
            duration: convert_milliseconds(current.duration_ms),
            remaining: convert_milliseconds(current.remaining_ms),
        })
    }

    /// Adds the round's epoch and the latest outcome to the device's witness. Fails with
    /// [`ClientError::Rollback`] unless the round is after that witness, and the aggregator has
    /// the witnessed outcome. Call it as soon as the reply has arrived.
    pub fn record_progress(&self, store: &dyn WitnessStore) -> Result<(), ClientError> {
        let update = |known: &mut _| self.check_witness(known);
        let outcome = (self.certificates.last_outcome.as_ref()).map(|last| &last.statement);
        store.update_witness_with_outcome(self.round.task(), &update, outcome)
    }

    pub(crate) fn check_witness(&self, known: &mut Witness) -> Result<(), RollbackError> {
        self.certificates.admit_round(known, &self.round)?;
        check_last_outcome(
            known,
            self.round.task(),
            self.certificates.last_outcome.as_ref(),
        )
    }

    /// Whether results wait until enough devices have sent [`Self::sign_confirmation`].
    pub fn needs_confirmation(&self) -> bool {
        self.confirmation_nonce.is_some()
    }

    /// Returns the body of `POST BASE/confirmation`, if the service asks for one. Call it only after
    /// [`Self::record_progress`] has succeeded for `device`.
    pub fn sign_confirmation(&self, device: &Device) -> Option<DeviceConfirmation> {
        let nonce = self.confirmation_nonce?;
        Some(DeviceConfirmation::sign(self.round.task(), nonce, device))
    }

    /// The round of the aggregator's latest outcome.
    pub fn last_outcome_round(&self) -> Option<RoundNumber> {
        (self.certificates.last_outcome.as_ref()).map(|last| last.statement.round())
    }

    /// The first round without an outcome at the aggregator.
    pub fn pending_round(&self) -> RoundNumber {
        (self.last_outcome_round()).map_or(RoundNumber::FIRST, RoundNumber::next)
    }

    /// Returns how long requests for [`Evidence`](crate::Evidence) may delay an upload to this round.
    pub fn compute_settlement_time(&self) -> Duration {
        (self.remaining / 4).min(MAX_SETTLEMENT_TIME)
    }

    /// Whether this aggregator's receipts would not verify. Another aggregator's may.
    pub fn has_untrusted_receipt_key(&self) -> bool {
        self.untrusted_receipt_key.is_some()
    }

    /// Whether the round is paused until the trainer assigns its model.
    pub fn is_awaiting_model(&self) -> bool {
        self.has_models && self.announced_model == ModelDigest::NONE
    }

    /// Returns the round for an update that was trained on `own`, the digest that this device
    /// computed. Fails if the round would refuse it, or its receipt would not verify, so ask before
    /// preparing the update.
    pub fn bind_model(&self, own: ModelDigest) -> Result<BoundRound, ClientError> {
        if let Some(key) = self.untrusted_receipt_key {
            return Err(ClientError::UntrustedReceiptKey(key));
        }
        if self.has_models && own == ModelDigest::NONE {
            return Err(ClientError::ModelRequired);
        }
        if self.is_awaiting_model() {
            return Err(ClientError::ModelPending(self.round.number()));
        }
        if own != self.announced_model {
            return Err(ClientError::WrongModel {
                round: self.round.number(),
                announced: self.announced_model,
                own,
            });
        }
        Ok(self.with_model(own))
    }

    /// Like [`Self::bind_model`], whatever the aggregator announced.
    pub(crate) fn with_model(&self, own: ModelDigest) -> BoundRound {
        BoundRound {
            round: self.round.clone().with_model(own),
            certificates: Arc::clone(&self.certificates),
        }
    }

    /// Returns the round as it is `age` after the reply.
    pub fn subtract_age(&self, age: Duration) -> Self {
        Self {
            remaining: self.remaining.saturating_sub(age),
            ..self.clone()
        }
    }

    /// Whether to start in this round rather than wait for the next. An update that misses the
    /// deadline cannot be used again, so ask before preparing it, after [`Self::subtract_age`] unless
    /// the reply has just arrived.
    pub fn has_time_for_upload(&self, uplink_bytes_per_second: u64) -> bool {
        !self.remaining.is_zero()
            && self.remaining >= self.estimate_upload_time(uplink_bytes_per_second)
    }

    /// Draws a uniformly random delay that leaves twice the estimated upload time, so that a cohort
    /// spreads its uploads over the round.
    pub fn draw_start_delay(&self, uplink_bytes_per_second: u64) -> Duration {
        let reserve = 2 * self.estimate_upload_time(uplink_bytes_per_second);
        self.remaining
            .saturating_sub(reserve)
            .mul_f64(rand::random())
    }

    /// At most half the round, or a slow device would never start.
    fn estimate_upload_time(&self, uplink_bytes_per_second: u64) -> Duration {
        let task = self.round.task();
        let transfer = estimate_transfer_time(task, uplink_bytes_per_second);
        (SETUP_TIME + estimate_preparation_time(task) + transfer).min(self.duration / 2)
    }
}

/// Converts an unsigned time of a reply.
pub(crate) fn convert_milliseconds(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds).min(MAX_ROUND_DURATION)
}

pub(crate) fn estimate_preparation_time(task: &Task) -> Duration {
    estimate_transfer_time(task, PREPARED_BYTES_PER_SECOND)
}

pub(crate) fn estimate_transfer_time(task: &Task, uplink_bytes_per_second: u64) -> Duration {
    let upload_size = task.compute_upload_size(task.replica_set().replica_count()) as u64;
    Duration::from_millis(upload_size * 1000 / uplink_bytes_per_second.max(1))
}
