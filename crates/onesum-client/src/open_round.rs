//! The round that takes uploads, checked against the trust file.

use std::time::Duration;

use onesum_protocol::api::{CurrentRound, decode_base64};
use onesum_protocol::{Announcement, ModelDigest, Round, Trust};

use crate::reply::{check_status, parse_json};
use crate::{ClientError, RequestError};

/// The time for preparing an upload and opening a connection.
const SETUP_TIME: Duration = Duration::from_secs(1);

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
}

impl OpenRound {
    /// Verifies the reply to `GET BASE/rounds/current`.
    pub fn verify_reply(trust: &Trust, status: u16, body: &[u8]) -> Result<Self, RequestError> {
        let current: CurrentRound = parse_json(check_status(status, body)?)?;
        let announcement: Announcement = decode_base64(&current.announcement)?;
        Ok(Self {
            round: announcement.verify(trust)?,
            announced_model: current.model_digest,
            duration: Duration::from_millis(current.duration_ms).min(MAX_ROUND_DURATION),
            remaining: Duration::from_millis(current.remaining_ms).min(MAX_ROUND_DURATION),
        })
    }

    /// Returns the round for an update that was trained on `own`, the digest that this device
    /// computed. Fails if the round would refuse it, so ask before preparing the update.
    pub fn bind_model(&self, own: ModelDigest) -> Result<Round, ClientError> {
        if own != self.announced_model {
            return Err(ClientError::WrongModel {
                round: self.round.number(),
                announced: self.announced_model,
                own,
            });
        }
        Ok(self.round.clone().with_model(own))
    }

    /// Whether to start in this round rather than wait for the next. An update that misses the
    /// deadline cannot be used again, so ask before preparing it.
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
        let upload_size = self.round.task().layout().upload_size() as u64;
        let transfer = Duration::from_millis(upload_size * 1000 / uplink_bytes_per_second.max(1));
        (SETUP_TIME + transfer).min(self.duration / 2)
    }
}
