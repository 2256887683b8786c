//! A complete deployment's keys in one value, so that tests can play every role without servers.

use std::convert::Infallible;

use hpke::rand_core::utils::next_word_via_fill;
use hpke::rand_core::{TryCryptoRng, TryRng};
use onesum_crypto::Commitment;
use onesum_crypto::v1::Blinding;
use rand::prelude::*;

use crate::{
    AbortReason, Announcement, Certificate, Descriptor, Device, DeviceId, Digest, Document,
    ENCLAVE_MEMORY_CAP_BYTES, EnclaveIdentity, Entry, Hashable, MemberList, Outcome, REPLICA_COUNT,
    Receipt, ReceiptStatement, Round, RoundNumber, RoundSecretKey, SELECT_ALL_PPM, Signed,
    SigningKey, Statement, Submission, Task, TaskParameters, Trust, Verdict, Vote, encode_sum,
    prepare_submission,
};

/// Every private key of a deployment. The keys are fixed and public.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are named as in the trust file")]
pub struct Fixture {
    pub trust: Trust,
    pub enrolment_key: SigningKey,
    pub receipt_key: SigningKey,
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
        let mut parameters = TaskParameters {
            dimension: 1,
            value_bits: 32,
            max_clients: 65_535,
            selection_ppm: SELECT_ALL_PPM,
            schema_digest: None,
            enrolment_key: enrolment_key.public_key(),
            voting_keys: voting_keys.each_ref().map(SigningKey::public_key),
        };
        edit(&mut parameters);
        let trust = Trust {
            version: Trust::VERSION,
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
            voting_keys,
            platform_keys,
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
            task_digest: self.trust.task.digest(),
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
                task_digest: self.trust.task.digest(),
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
        let mut rng = FixedRng(derive_seed("ephemeral", device_index));
        prepare_submission(round, &self.derive_device(device_index), update, &mut rng)
            .expect("the test's update is valid")
    }

    /// Signs a receipt for `entry`.
    pub fn sign_receipt(&self, round: RoundNumber, entry: &Entry) -> Receipt {
        let task_digest = self.trust.task.digest();
        let statement = ReceiptStatement {
            task_digest,
            round,
            device_id: entry.device_id(),
            entry_digest: entry.digest(),
        };
        Signed::sign(statement, &self.receipt_key)
    }

    /// Builds the outcome that publishes `sum` for `members`, whether or not it is their sum.
    pub fn build_published_outcome(
        &self,
        round: &Round,
        previous_digest: Digest,
        members: &MemberList,
        sum: &[i64],
    ) -> Outcome {
        let round_key = self.derive_round_key(round.number());
        let (mut commitment_sum, mut blinding_sum) = (Commitment::default(), Blinding::default());
        for entry in members.entries() {
            let secrets = round_key.decapsulate(round, entry.device_id(), &entry.encapsulation);
            blinding_sum += &secrets.expect("the test's encapsulation is valid").blinding;
            commitment_sum +=
                Commitment::from_bytes(&entry.commitment).expect("the test's commitment is valid");
        }
        let verdict = Verdict::Published {
            commitment_sum: commitment_sum.to_bytes(),
            blinding_sum: blinding_sum.to_bytes(),
            sum_digest: Digest::hash_bytes(&encode_sum(sum)),
        };
        Outcome {
            verdict,
            ..self.build_aborted_outcome(round, previous_digest, members)
        }
    }

    /// Builds the outcome that aborts `round` for too few members.
    pub fn build_aborted_outcome(
        &self,
        round: &Round,
        previous_digest: Digest,
        members: &MemberList,
    ) -> Outcome {
        Outcome {
            descriptor: *round.descriptor(),
            previous_digest,
            members: members.to_set(),
            list_digest: Digest::hash_bytes(&members.to_bytes()),
            verdict: Verdict::Aborted(AbortReason::TooFewMembers),
        }
    }
}

/// Derives a fixture's secret. The role `"round"` gives the input of [`RoundSecretKey::derive`],
/// and `"ephemeral"` the input from which [`Fixture::prepare`] derives a device's HPKE key pair.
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

/// Fills every request with one seed, so that fixtures do not depend on a generator's algorithm.
struct FixedRng([u8; 32]);

impl TryRng for FixedRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        output.copy_from_slice(&self.0[..output.len()]);
        Ok(())
    }
}

impl TryCryptoRng for FixedRng {}
