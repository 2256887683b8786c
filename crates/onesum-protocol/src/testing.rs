//! A complete deployment's keys in one value, so that tests can play every role without servers.

mod layout;

use std::num::NonZeroUsize;

use curve25519_dalek::constants::X25519_BASEPOINT;
pub use onesum_crypto::testing::Fault;
use onesum_crypto::testing::{
    MemoryUpload, Part, prepare_altered_upload, prepare_dropout_header, prepare_faulty_upload,
};
use onesum_crypto::{
    Commitment, Header, KeySum, Responder, Restart, RoundParameters, RunningSum, Seed, UploadClaim,
    UploadError, check_batch, prepare_upload,
};
use rand::prelude::*;

pub use self::layout::fingerprint_layout;
use crate::encapsulation::{build_upload_id, encapsulate_seed};
use crate::submission::{allocate_submission, write_submission};
use crate::{
    AbortReason, Announcement, Certificate, Descriptor, Device, DeviceId, Digest, Document,
    ENCLAVE_MEMORY_CAP_BYTES, Encapsulation, EncapsulationError, EnclaveIdentity, Entry, Epoch,
    Hashable, MIN_MEMBER_COUNT, MaskedSum, MemberList, ModelAssignment, ModelDigest,
    OWNER_KEY_COUNT, Outcome, REPLICA_COUNT, Receipt, ReceiptStatement, Release, ReleasedKey,
    Round, RoundChallenge, RoundNumber, RoundSecretKey, SELECT_ALL_PPM, Signed, SignedEpoch,
    SigningKey, Statement, Submission, SubmissionError, Task, TaskParameters, Trust, UrlKey,
    ValidationQuery, ValidationReply, Verdict, Version, Vote, sum_commitments,
};

/// Every private key of a deployment. The keys are fixed and public.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are named as in the trust file")]
pub struct Fixture {
    pub trust: Trust,
    pub enrolment_key: SigningKey,
    pub receipt_key: SigningKey,
    pub trainer_key: SigningKey,
    pub owner_keys: [SigningKey; OWNER_KEY_COUNT],
    pub voting_keys: [SigningKey; REPLICA_COUNT],
    pub platform_keys: [SigningKey; REPLICA_COUNT],
}

impl Fixture {
    /// Creates a task of `dimension` 32-bit values.
    pub fn new(dimension: u32) -> Self {
        Self::with_parameters(|parameters| parameters.dimension = dimension)
    }

    /// Creates a task whose default parameters `edit` changes.
    pub fn with_parameters(edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let derive_key = |role, index| SigningKey::from_seed(&derive_seed(role, index as u64));
        let (enrolment_key, receipt_key) = (derive_key("enrolment", 0), derive_key("receipt", 0));
        let voting_keys = std::array::from_fn(|index| derive_key("voting", index));
        let platform_keys = std::array::from_fn(|index| derive_key("platform", index));
        let owner_keys = std::array::from_fn(|index| derive_key("owner", index));
        let trainer_key = derive_key("trainer", 0);
        let mut parameters = TaskParameters {
            dimension: 1,
            value_bits: 32,
            max_clients: 65_535,
            selection_ppm: SELECT_ALL_PPM,
            schema_digest: None,
            enrolment_key: enrolment_key.public_key(),
            voting_keys: voting_keys.each_ref().map(SigningKey::public_key),
            min_member_count: MIN_MEMBER_COUNT,
            norm_bound: None,
            first_round: RoundNumber::FIRST,
        };
        edit(&mut parameters);
        let trust = Trust {
            version: Trust::VERSION,
            url_key: Some(UrlKey([0x5a; 16])),
            owner_keys: owner_keys.each_ref().map(SigningKey::public_key).into(),
            trainer_keys: vec![trainer_key.public_key()],
            has_models: None,
            schema: None,
            platform_keys: platform_keys.each_ref().map(SigningKey::public_key),
            measurements: vec![Digest(derive_seed("measurement", 0))],
            receipt_keys: vec![receipt_key.public_key()],
            tls_authority: None,
            task: Task::new(parameters).expect("the test's parameters are valid"),
        };
        Self {
            trust,
            enrolment_key,
            receipt_key,
            trainer_key,
            owner_keys,
            voting_keys,
            platform_keys,
        }
    }

    /// Returns this deployment after a recovery at `first_round`, whose gap follows `last_outcome`.
    #[must_use]
    pub fn recover(&self, last_outcome: Option<&Outcome>, first_round: RoundNumber) -> Self {
        let task = &self.trust.task;
        let epoch = Epoch {
            previous_digest: task.digest(),
            recovery_count: task.recovery_count() + 1,
            parameters: TaskParameters {
                first_round,
                ..task.parameters().clone()
            },
            gap_start: last_outcome.map_or(RoundNumber::FIRST, |last| last.round().next()),
            last_outcome_digest: last_outcome.map(Outcome::digest).unwrap_or_default(),
            absent_replica: None,
            nonce: derive_seed("epoch", first_round.0),
        };
        let mut chain = task.to_chain();
        let [first_key, second_key, _] = &self.owner_keys;
        (chain.0).push(SignedEpoch::sign(epoch, [first_key, second_key]));
        Self {
            trust: (self.trust.with_epochs(&chain)).expect("the test's epoch is valid"),
            ..self.clone()
        }
    }

    /// Returns the same device for the same `index`.
    pub fn derive_device(&self, index: u64) -> Device {
        let signing_key = SigningKey::from_seed(&derive_seed("device", index));
        let device_id = DeviceId(u128::from(index).to_be_bytes());
        Device::enroll_as(&self.enrolment_key, device_id, signing_key)
    }

    /// Returns the private key of round `number`.
    pub fn derive_round_key(&self, number: RoundNumber) -> RoundSecretKey {
        RoundSecretKey::derive(&derive_seed("round", number.0))
    }

    /// Returns round `number`.
    pub fn derive_round(&self, number: RoundNumber) -> Round {
        let descriptor = Descriptor {
            task_digest: self.trust.task.for_round(number).digest(),
            round: number,
            round_public_key: self.derive_round_key(number).public_key(),
            selection_seed: derive_seed("selection", number.0),
        };
        Round::from_trusted_descriptor(self.trust.task.clone(), descriptor)
    }

    /// Certifies any statement with the votes of the first three replicas.
    pub fn certify<T: Statement>(&self, statement: T) -> Certificate<T> {
        let votes = std::array::from_fn(|index| {
            Vote::sign(&statement, index as u8, &self.voting_keys[index])
        });
        Certificate { statement, votes }
    }

    /// Announces `round`.
    pub fn announce(&self, round: &Round) -> Announcement {
        let identities = std::array::from_fn(|index| {
            let identity = EnclaveIdentity {
                task_digest: self.trust.task.root().digest(),
                replica_index: index as u8,
                measurement: self.trust.measurements[0],
                memory_cap_bytes: ENCLAVE_MEMORY_CAP_BYTES,
                voting_key: self.voting_keys[index].public_key(),
                transfer_key: derive_seed("transfer", index as u64),
            };
            Signed::sign(identity, &self.platform_keys[index])
        });
        Announcement {
            certificate: self.certify(*round.descriptor()),
            identities,
        }
    }

    /// Prepares the submission of device `device_index`, with randomness that repeats across runs.
    pub fn prepare(&self, round: &Round, device_index: u64, update: &[i32]) -> Submission {
        let (device, randomness) = (
            self.derive_device(device_index),
            derive_seed("randomness", device_index),
        );
        allocate_submission(round, |body| {
            write_submission(round, &device, update, &randomness, body, prepare_upload)
        })
        .expect("the test's update is valid")
    }

    /// [`Self::prepare`] on a device with `fault`.
    pub fn prepare_faulty(
        &self,
        round: &Round,
        device_index: u64,
        update: &[i32],
        fault: Fault,
    ) -> Submission {
        let (device, randomness) = (
            self.derive_device(device_index),
            derive_seed("randomness", device_index),
        );
        prepare_faulty_submission(round, &device, update, &randomness, fault)
            .expect("the test's update is valid")
    }

    /// Signs a valid entry of either version that has no body, and the identity as its commitment.
    pub fn sign_cheap_entry(&self, round: &Round, device_index: u64) -> Entry {
        Entry::sign(
            round,
            &self.derive_device(device_index),
            Encapsulation(X25519_BASEPOINT.0),
            [0; 32],
            Digest::default(),
        )
    }

    /// Signs a receipt for `entry`.
    pub fn sign_receipt(&self, round: RoundNumber, entry: &Entry) -> Receipt {
        Signed::sign(
            ReceiptStatement::new(&self.trust.task, round, entry),
            &self.receipt_key,
        )
    }

    /// Signs the trainer's assignment of `model_digest` to `round`.
    pub fn assign_model(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
    ) -> Signed<ModelAssignment> {
        let assignment = ModelAssignment {
            task_digest: self.trust.task.digest(),
            round,
            model_digest,
        };
        Signed::sign(assignment, &self.trainer_key)
    }

    /// Validates and adds `submissions` as an aggregator and a replica do, or returns a refusal.
    pub fn sum_submissions(
        &self,
        round: &Round,
        submissions: &[Submission],
    ) -> Result<MaskedSum, UploadError> {
        let round_key = self.derive_round_key(round.number());
        let responder = Responder::new(NonZeroUsize::MIN);
        sum_submissions_with(round, submissions, |query| {
            round_key.answer_query(round, &responder, &query)
        })
    }

    /// Returns the outcome and the result file that publish the sum of `submissions`.
    ///
    /// `members` holds their entries, and any number from [`Self::sign_cheap_entry`]. The keys of
    /// those are omitted, so the result passes a full audit, though no replica would certify it.
    pub fn publish_sum(
        &self,
        round: &Round,
        previous_digest: Digest,
        members: &MemberList,
        submissions: &[Submission],
    ) -> (Outcome, Vec<u8>) {
        let round_key = self.derive_round_key(round.number());
        let mut key_sum = KeySum::default();
        for Submission { entry, .. } in submissions {
            let seed = round_key.decapsulate(round, entry.device_id(), &entry.encapsulation);
            key_sum.add_seed(&seed.expect("the encapsulation is valid"));
        }
        let sum = self
            .sum_submissions(round, submissions)
            .expect("the submissions are valid");
        let commitment_sum = sum_commitments(members.entries()).expect("the entries are valid");
        let release = Release {
            version: Version::V2,
            descriptor: *round.descriptor(),
            members: members.to_set(),
            commitment_sum: commitment_sum.to_bytes(),
            key_digest: Digest(key_sum.compute_digest()),
            masked_sum_digest: sum.compute_digest(),
            model_digest: round.model_digest(),
        };
        let opened = sum
            .open_sum(&release, &ReleasedKey(key_sum.to_bytes().to_vec()))
            .expect("members holds the submissions, and otherwise only cheap entries");
        (
            build_outcome(round, previous_digest, members, opened.verdict),
            opened.result,
        )
    }

    /// Builds the outcome that aborts `round` for too few members.
    pub fn build_aborted_outcome(
        &self,
        round: &Round,
        previous_digest: Digest,
        members: &MemberList,
    ) -> Outcome {
        let verdict = Verdict::Aborted {
            reason: AbortReason::TooFewMembers,
            released: None,
        };
        build_outcome(round, previous_digest, members, verdict)
    }
}

/// [`Fixture::sum_submissions`], with the validation replies of `answer_query`.
pub fn sum_submissions_with(
    round: &Round,
    submissions: &[Submission],
    answer_query: impl Fn(ValidationQuery) -> ValidationReply,
) -> Result<MaskedSum, UploadError> {
    let challenge = RoundChallenge::new(round, &derive_seed("challenge", round.number().0));
    let (mut uploads, mut commitment_sum) = (Vec::new(), Commitment::default());
    for Submission { entry, body, .. } in submissions {
        let entry = round.validate_entry(entry).expect("the entry is valid");
        let mut validator = challenge.create_validator(&entry);
        validator.update(body);
        let header = validator.header().ok_or(UploadError::Damaged)?;
        let reply = answer_query(challenge.build_query(&entry, header));
        let proven = challenge.check_reply(&validator.finalize()?, &reply)?;
        uploads.push(MemoryUpload { proven, body });
        commitment_sum += entry.commitment();
    }
    let parameters = round.to_parameters();
    let batch = check_batch(&parameters, uploads).expect("the batch fits the round");
    if let Some(&(_, error)) = batch.refused.first() {
        return Err(error);
    }
    let mut sum = RunningSum::new(&parameters);
    sum.add_batch(batch.accepted)
        .expect("the batch fits the round");
    let sum = sum.close(submissions.len() as u32, &commitment_sum);
    Ok(MaskedSum(sum.expect("every submission was added")))
}

/// [`crate::prepare_submission`] on a device with `fault`. Its entry is valid, and its body is not.
pub fn prepare_faulty_submission(
    round: &Round,
    device: &Device,
    update: &[i32],
    randomness: &[u8; 32],
    fault: Fault,
) -> Result<Submission, SubmissionError> {
    allocate_submission(round, |body| {
        write_submission_body(round, device, update, randomness, Some(fault), body)
    })
}

/// [`crate::prepare_submission`] on a hostile device, which scales `update` to `factor` times the task's
/// norm bound and claims projections of zero. `factor` is at most the task's `max_clients`.
pub fn prepare_oversized_submission(
    round: &Round,
    device: &Device,
    update: &[i32],
    factor: u32,
) -> Result<Submission, SubmissionError> {
    let squared_norm: f64 = update.iter().map(|&value| f64::from(value).powi(2)).sum();
    let norm_bound = round
        .task()
        .layout()
        .norm_bound()
        .unwrap_or(i32::MAX as u64);
    let scale = f64::from(factor) * norm_bound as f64 / squared_norm.sqrt().max(1.0);
    let alter_part = |part: Part<'_>| match part {
        Part::Slots(slots) => {
            (slots.iter_mut()).for_each(|slot| *slot = (*slot as f64 * scale) as i64)
        }
        Part::Projections(projections) => projections.fill(0),
        _ => {}
    };
    allocate_submission(round, |body| {
        write_submission(
            round,
            device,
            update,
            &rand::random(),
            body,
            |parameters, id, seed, update, body| {
                prepare_altered_upload(parameters, id, seed, update, body, &mut { alter_part })
            },
        )
    })
}

/// Prepares a submission in the caller's `body`, on a device that may have a `fault`. Returns the
/// entry, and whether the update was clipped.
pub fn write_submission_body(
    round: &Round,
    device: &Device,
    update: &[i32],
    randomness: &[u8; 32],
    fault: Option<Fault>,
    body: &mut [u8],
) -> Result<(Entry, bool), SubmissionError> {
    write_submission(
        round,
        device,
        update,
        randomness,
        body,
        |parameters, id, seed, update, body| match fault {
            Some(fault) => prepare_faulty_upload(parameters, id, seed, update, body, fault),
            None => prepare_upload(parameters, id, seed, update, body),
        },
    )
}

/// Signs the entry of a body that `write_body` prepares from an upload's id and seed. After a
/// [`Restart`] it is called again with others.
pub fn sign_custom_upload(
    round: &Round,
    device: &Device,
    randomness: &[u8; 32],
    mut write_body: impl FnMut(&RoundParameters, &[u8], Seed) -> Result<UploadClaim, Restart>,
) -> Result<Entry, EncapsulationError> {
    let (parameters, mut rng) = (round.to_parameters(), StdRng::from_seed(*randomness));
    loop {
        let (encapsulation, seed) = encapsulate_seed(round, device.id(), &rng.random())?;
        let id = build_upload_id(device.id(), &encapsulation);
        if let Ok(claim) = write_body(&parameters, &id, seed) {
            let (commitment, digest) = (claim.commitment.to_bytes(), Digest(claim.body_digest));
            return Ok(Entry::sign(
                round,
                device,
                encapsulation,
                commitment,
                digest,
            ));
        }
    }
}

/// Returns an entry and the header of its body, for a simulated device that will drop out. Any
/// bytes may follow the header, and cost the servers as much as those of a real body.
pub fn prepare_dropout(
    round: &Round,
    device: &Device,
    randomness: &[u8; 32],
) -> Result<(Entry, [u8; Header::SIZE]), EncapsulationError> {
    let mut header_bytes = [0; Header::SIZE];
    let entry = sign_custom_upload(round, device, randomness, |parameters, id, seed| {
        let header = prepare_dropout_header(parameters, id, seed);
        header_bytes = header.to_bytes();
        Ok(UploadClaim {
            body_digest: header.compute_body_digest(),
            commitment: Commitment::default(),
        })
    })?;
    Ok((entry, header_bytes))
}

/// Derives a fixture's secret. The role `"round"` gives the input of [`RoundSecretKey::derive`],
/// and `"randomness"` the random bytes of [`Fixture::prepare`].
pub fn derive_seed(role: &str, index: u64) -> [u8; 32] {
    Digest::hash_in_context("onesum test fixture", &(role, index)).0
}

/// Generates the same `count` damaged copies of `original` in every run, to fuzz a decoder.
pub fn generate_mutants(original: &[u8], count: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(1);
    (0..count).map(move |_| mutate_bytes(original, &mut rng))
}

/// Applies one to three edits, which favour the values that break length and tag fields.
fn mutate_bytes(original: &[u8], rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=bytes.len());
        let end = rng.random_range(start..=bytes.len());
        let short_end = bytes.len().min(start + rng.random_range(1..=4));
        match rng.random_range(0..6) {
            0 => bytes[start..short_end].fill(*[0, 1, 2, 0x7f, 0xff].choose(rng).unwrap()),
            1 => rng.fill(&mut bytes[start..short_end]),
            2 => bytes.copy_within(start..end, rng.random_range(0..=start)),
            3 => bytes.extend_from_within(start..end),
            4 => drop(bytes.drain(start..end)),
            _ => bytes[start..short_end]
                .iter_mut()
                .for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        }
    }
    bytes
}

fn build_outcome(
    round: &Round,
    previous_digest: Digest,
    members: &MemberList,
    verdict: Verdict,
) -> Outcome {
    let list_digest = Digest::hash_bytes(&members.to_bytes());
    Outcome::new(
        round,
        previous_digest,
        members.to_set(),
        list_digest,
        verdict,
    )
}
