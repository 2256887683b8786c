//! A complete deployment's keys in one value, so that tests can play every role without servers.

mod layout;
mod links;
mod mutants;
mod rounds;
mod tasks;
mod uploads;

pub use onesum_crypto::testing::{Check, Fault};

pub use self::layout::fingerprint_layout;
pub use self::mutants::generate_mutants;
pub use self::uploads::{
    create_body_generator, prepare_dropout, prepare_faulty_submission,
    prepare_oversized_submission, write_upload,
};
use crate::{
    Announcement, Attestation, Certificate, Descriptor, Device, DeviceId, Digest,
    ENCLAVE_MEMORY_CAP_BYTES, Entry, Linked, MIN_MEMBER_COUNT, ModelAssignment, ModelDigest,
    OWNER_KEY_COUNT, PublicKey, Receipt, ReceiptStatement, Round, RoundKey, RoundNumber,
    RoundSecretKey, SELECT_ALL_PPM, Signed, SigningKey, Statement, Task, TaskParameters, Trust,
    UrlKey, ValueType, Version, Vote, legacy,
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
    pub voting_keys: Vec<SigningKey>,
    pub platform_keys: Vec<SigningKey>,
    pub ballot_keys: Vec<SigningKey>,
}

impl Fixture {
    /// Creates a task of `dimension` 32-bit values, with four replicas and its genesis.
    pub fn new(dimension: u32) -> Self {
        Self::with_parameters(|parameters| parameters.dimension = dimension)
    }

    /// Like [`Self::new`], for a task whose default parameters `edit` changes. With a `first_round`
    /// above 1, its trust file has version 2, and the earlier rounds have version 1.
    pub fn with_parameters(edit: impl FnOnce(&mut TaskParameters)) -> Self {
        Self::with_replica_count(4, edit)
    }

    /// Like [`Self::with_parameters`], with 4 or 6 replicas.
    pub fn with_replica_count(
        replica_count: usize,
        edit: impl FnOnce(&mut TaskParameters),
    ) -> Self {
        let fixture = Self::without_links(replica_count, edit);
        fixture.migrate(None, fixture.trust.task.parameters().first_round)
    }

    /// Like [`Self::with_replica_count`], before the genesis. So `edit` may replace the voting keys.
    pub fn without_links(replica_count: usize, edit: impl FnOnce(&mut TaskParameters)) -> Self {
        Self::create_keys(replica_count, edit, |parameters| {
            match parameters.first_round {
                RoundNumber::FIRST => Task::new(parameters),
                _ => legacy::build_task(parameters),
            }
        })
    }

    /// Creates a deployment of release 0.4: its trust file has version 2, and it has no genesis.
    pub fn with_legacy_parameters(edit: impl FnOnce(&mut TaskParameters)) -> Self {
        Self::create_keys(legacy::REPLICA_COUNT, edit, legacy::build_task)
    }

    fn create_keys(
        replica_count: usize,
        edit: impl FnOnce(&mut TaskParameters),
        build_task: impl FnOnce(TaskParameters) -> Result<Task, crate::TaskError>,
    ) -> Self {
        let derive_keys =
            |role| Vec::from_iter((0..replica_count).map(|index| derive_key(role, index)));
        let (voting_keys, platform_keys) = (derive_keys("voting"), derive_keys("platform"));
        let [enrolment_key, receipt_key, trainer_key] =
            ["enrolment", "receipt", "trainer"].map(|role| derive_key(role, 0));
        let owner_keys = std::array::from_fn(|index| derive_key("owner", index));
        let mut parameters = TaskParameters {
            dimension: 1,
            value_bits: 32,
            max_clients: 65_535,
            selection_ppm: SELECT_ALL_PPM,
            schema_digest: None,
            enrolment_key: enrolment_key.public_key(),
            voting_keys: list_public_keys(&voting_keys),
            min_member_count: MIN_MEMBER_COUNT,
            norm_bound: None,
            first_round: RoundNumber::FIRST,
            value_type: ValueType::Integers,
        };
        edit(&mut parameters);
        let task = build_task(parameters).expect("the test's parameters are valid");
        let trust = Trust {
            version: task.version() as u32,
            url_key: Some(UrlKey([0x5a; 16])),
            owner_keys: list_public_keys(&owner_keys),
            trainer_keys: vec![trainer_key.public_key()],
            has_models: None,
            genesis_digest: None,
            schema: None,
            platform_keys: list_public_keys(&platform_keys),
            measurements: vec![Digest(derive_seed("measurement", 0))],
            receipt_keys: vec![receipt_key.public_key()],
            tls_authority: None,
            task,
        };
        Self {
            trust,
            enrolment_key,
            receipt_key,
            trainer_key,
            owner_keys,
            voting_keys,
            platform_keys,
            ballot_keys: derive_keys("ballot"),
        }
    }

    /// Returns these keys with `trust`, whose chain real replicas may have signed.
    #[must_use]
    pub fn with_trust(&self, trust: Trust) -> Self {
        Self {
            trust,
            ..self.clone()
        }
    }

    /// Returns the same device for the same `index`.
    pub fn derive_device(&self, index: u64) -> Device {
        let signing_key = SigningKey::from_seed(&derive_seed("device", index));
        let device_id = DeviceId(u128::from(index).to_be_bytes());
        Device::enroll_as(&self.enrolment_key, device_id, signing_key)
    }

    /// Returns the private key of the replica at `replica_index` for round `number`.
    pub fn derive_round_key(&self, number: RoundNumber, replica_index: u8) -> RoundSecretKey {
        RoundSecretKey::derive(&derive_seed(
            &format!("round key {replica_index}"),
            number.0,
        ))
    }

    /// Returns round `number`, with a round key of every replica.
    pub fn derive_round(&self, number: RoundNumber) -> Round {
        let task = self.trust.task.for_round(number);
        let (spec_digest, seed_count) = match task.version() {
            Version::V1 | Version::V2 => (Digest(derive_seed("round", number.0)), 0),
            Version::V3 => (task.spec_digest(), links::find_seed_count(task, number)),
        };
        let descriptor = Descriptor {
            task_digest: task.digest(),
            round: number,
            spec_digest,
            selection_seed: derive_seed("selection", number.0),
            seed_count,
        };
        let round_keys =
            (0..seed_count).map(|index| Some(self.derive_round_key(number, index).to_public_key()));
        Round::from_trusted_descriptor(task.clone(), descriptor)
            .with_round_keys(round_keys.collect())
    }

    /// Certifies any statement with the votes of the first replicas, under the last link that began
    /// by its round.
    pub fn certify<T: Statement>(&self, statement: T) -> Certificate<T> {
        let (link_digest, replica_set) =
            links::find_link(&self.trust.task, statement.descriptor().round);
        let link_digest = if statement.is_legacy() {
            Digest::default()
        } else {
            link_digest
        };
        let votes = match statement.is_legacy() {
            true => sign_votes(&statement, &self.voting_keys[..legacy::QUORUM_SIZE]),
            false => sign_votes(
                &Linked::new(link_digest, &statement),
                &self.voting_keys[..replica_set.quorum_size()],
            ),
        };
        Certificate {
            statement,
            link_digest,
            votes,
        }
    }

    /// Attests `ballot_key` as the platform of `replica_index` does.
    pub fn attest(&self, replica_index: u8, ballot_key: PublicKey) -> Signed<Attestation> {
        let attestation = Attestation {
            deployment_id: self.trust.task.deployment_id(),
            replica_index,
            measurement: self.trust.measurements[0],
            memory_cap_bytes: ENCLAVE_MEMORY_CAP_BYTES,
            ballot_key,
        };
        Signed::sign(attestation, &self.platform_keys[usize::from(replica_index)])
    }

    /// Signs the round key of `replica_index` for `round`, under the last link.
    pub fn sign_round_key(&self, round: &Round, replica_index: u8) -> RoundKey {
        let ballot_key = &self.ballot_keys[usize::from(replica_index)];
        RoundKey::sign(
            round.task().link_digest().unwrap_or_default(),
            round.descriptor(),
            &self
                .derive_round_key(round.number(), replica_index)
                .to_public_key(),
            &self.attest(replica_index, ballot_key.public_key()),
            &self.voting_keys[usize::from(replica_index)],
            ballot_key,
        )
    }

    /// Announces `round`, with a round key of every replica.
    pub fn announce(&self, round: &Round) -> Announcement {
        Announcement {
            certificate: self.certify(*round.descriptor()),
            round_keys: (0..round.seed_count())
                .map(|index| self.sign_round_key(round, index))
                .collect(),
        }
    }

    /// Signs a valid entry of any version that has no upload. In versions 1 and 2, its commitment is the identity.
    pub fn sign_cheap_entry(&self, round: &Round, device_index: u64) -> Entry {
        let device = self.derive_device(device_index);
        let entry = Entry {
            credential: *device.credential(),
            header_digest: Digest::default(),
            proof_digest: Digest::default(),
            signature: crate::Signature([0; 64]),
            legacy_commitment: round.descriptor().is_legacy().then_some([0; 32]),
        };
        entry.with_signature(round, &device)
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
            plan: Default::default(),
        };
        Signed::sign(assignment, &self.trainer_key)
    }
}

/// Derives a fixture's secret. The role `"randomness"` gives the random bytes of [`Fixture::prepare`].
pub fn derive_seed(role: &str, index: u64) -> [u8; 32] {
    Digest::hash_in_context("onesum test fixture", &(role, index)).0
}

/// Signs `statement` with each of `keys`, from index 0.
pub fn sign_votes(statement: &impl crate::Hashable, keys: &[SigningKey]) -> Vec<Vote> {
    (keys.iter().zip(0..))
        .map(|(key, index)| Vote::sign(statement, index, key))
        .collect()
}

fn derive_key(role: &str, index: usize) -> SigningKey {
    SigningKey::from_seed(&derive_seed(role, index as u64))
}

fn list_public_keys(keys: &[SigningKey]) -> Vec<PublicKey> {
    keys.iter().map(SigningKey::public_key).collect()
}
