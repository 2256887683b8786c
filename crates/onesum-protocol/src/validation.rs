//! The exchange by which an aggregator and an enclave replica validate an upload.
//!
//! A device that learns a query or a reply can pass that replica's check with any upload, so both are
//! zeroized on drop and never printed.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{
    Challenge, Header, InvalidUpload, Layout, ProvenUpload, ReceivedUpload, Reply, Responder,
    UploadClaim, Validator,
};
use zeroize::ZeroizeOnDrop;

use crate::encapsulation::build_upload_id;
use crate::{
    DeviceId, Encapsulation, ModelDigest, REPLICA_COUNT, Round, RoundNumber, RoundSecretKey,
    ValidEntry,
};

/// An aggregator's secret for one round. It does not depend on the round's model.
#[derive(Clone)]
pub struct RoundChallenge {
    round: RoundNumber,
    layout: Layout,
    seed: ChallengeSeed,
    challenge: Challenge,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct ChallengeSeed([u8; 32]);

impl RoundChallenge {
    /// Expands `seed`, which must be secret and uniformly random.
    pub fn new(round: &Round, seed: &[u8; 32]) -> Self {
        Self {
            round: round.number(),
            layout: *round.task().layout(),
            seed: ChallengeSeed(*seed),
            challenge: Challenge::new(&round.to_parameters(), seed),
        }
    }

    /// Creates the validator of the body that `valid_entry` signed.
    pub fn create_validator(&self, valid_entry: &ValidEntry) -> Validator {
        create_validator([&self.challenge], valid_entry)
    }

    /// Builds the query for an upload, as soon as [`Validator::header`] returns its `header`.
    pub fn build_query(&self, valid_entry: &ValidEntry, header: &Header) -> ValidationQuery {
        ValidationQuery {
            round: self.round,
            model_digest: valid_entry.model_digest(),
            device_id: valid_entry.entry().device_id(),
            encapsulation: valid_entry.entry().encapsulation,
            header: header.to_bytes(),
            challenge_seed: self.seed.clone(),
        }
    }

    /// Checks the proof of `upload`. The verdict is only as good as the replica that replied.
    pub fn check_reply(
        &self,
        upload: &ReceivedUpload,
        reply: &ValidationReply,
    ) -> Result<ProvenUpload, InvalidUpload> {
        upload.check_reply(&self.parse_reply(reply)?)
    }

    fn parse_reply(&self, reply: &ValidationReply) -> Result<Reply, InvalidUpload> {
        let ValidationReply::Share(bytes) = reply else {
            return Err(InvalidUpload::Proof);
        };
        Reply::from_bytes(&self.layout, bytes).ok_or(InvalidUpload::Proof)
    }
}

/// An independent challenge for each replica, by index. What one replica or its launcher sees then
/// helps no device to pass the check of another.
#[derive(Clone)]
pub struct ReplicaChallenges(pub [RoundChallenge; REPLICA_COUNT]);

impl ReplicaChallenges {
    /// Creates a validator for the challenges of `replies`, of which there is at least one.
    pub fn create_validator(
        &self,
        valid_entry: &ValidEntry,
        replies: &[IndexedReply],
    ) -> Validator {
        let get_challenge = |(index, _): &IndexedReply| &self.0[usize::from(*index)].challenge;
        create_validator(replies.iter().map(get_challenge), valid_entry)
    }

    /// Builds each replica's query. Never send it to another.
    pub fn build_queries(
        &self,
        valid_entry: &ValidEntry,
        header: &Header,
    ) -> [ValidationQuery; REPLICA_COUNT] {
        (self.0.each_ref()).map(|own| own.build_query(valid_entry, header))
    }

    /// Checks the proof of `upload` with each of the `replies` that [`Self::create_validator`] had.
    pub fn check_replies(
        &self,
        upload: &ReceivedUpload,
        replies: &[IndexedReply],
    ) -> Vec<Result<ProvenUpload, InvalidUpload>> {
        let check_reply = |(position, (index, reply)): (usize, &IndexedReply)| {
            upload.check_reply_under(position, &self.0[usize::from(*index)].parse_reply(reply)?)
        };
        replies.iter().enumerate().map(check_reply).collect()
    }
}

/// A reply with the index of its replica.
pub type IndexedReply = (u8, ValidationReply);

fn create_validator<'a>(
    challenges: impl IntoIterator<Item = &'a Challenge>,
    valid_entry: &ValidEntry,
) -> Validator {
    let entry = valid_entry.entry();
    let claim = UploadClaim {
        body_digest: entry.body_digest.0,
        commitment: valid_entry.commitment(),
    };
    let id = build_upload_id(entry.device_id(), &entry.encapsulation);
    Validator::with_challenges(challenges, &id, &claim)
}

/// Asks a replica for its share of the checks of one upload.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidationQuery {
    /// The upload's round.
    pub round: RoundNumber,
    /// The model that the device signed.
    pub model_digest: ModelDigest,
    /// The device.
    pub device_id: DeviceId,
    /// The entry's encapsulation.
    pub encapsulation: Encapsulation,
    /// The first bytes of the body.
    pub header: [u8; Header::SIZE],
    challenge_seed: ChallengeSeed,
}

impl fmt::Debug for ValidationQuery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ValidationQuery")
            .field("round", &self.round)
            .field("device_id", &self.device_id)
            .finish_non_exhaustive()
    }
}

/// A replica's answer to a [`ValidationQuery`]. Honest replicas give identical answers to one query.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub enum ValidationReply {
    /// The encoded [`Reply`], of at most 33 kB.
    Share(Vec<u8>),
    /// The header was not made with the seed of this encapsulation, device, round and model.
    InvalidTag,
}

impl fmt::Debug for ValidationReply {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Share(_) => "Share(..)",
            Self::InvalidTag => "InvalidTag",
        })
    }
}

impl RoundSecretKey {
    /// Answers `query`. The replica derives this key and `round` itself, for `query.round`.
    ///
    /// The model comes from the query, so no state is needed: any model but the device's own gives
    /// an unrelated seed, under which the tag is invalid.
    pub fn answer_query(
        &self,
        round: &Round,
        responder: &Responder,
        query: &ValidationQuery,
    ) -> ValidationReply {
        let round = round.clone().with_model(query.model_digest);
        let Ok(seed) = self.decapsulate(&round, query.device_id, &query.encapsulation) else {
            return ValidationReply::InvalidTag;
        };
        let reply = responder.answer_query(
            &round.to_parameters(),
            &build_upload_id(query.device_id, &query.encapsulation),
            &seed,
            &Header::from_bytes(&query.header),
            &query.challenge_seed.0,
        );
        reply.map_or(ValidationReply::InvalidTag, |reply| {
            ValidationReply::Share(reply.to_bytes().to_vec())
        })
    }
}
