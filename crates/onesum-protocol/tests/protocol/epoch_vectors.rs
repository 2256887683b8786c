//! Checks `test-vectors/epochs.json`, whose fields `docs/protocol.md` describes.

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;
use serde::{Deserialize, Serialize};

use crate::case::{Case, Hex, Input, Step, alter, assert_cases};
use crate::results::{Members, ResultInput};
use crate::scenario::*;
use crate::vectors::synchronize_file;

const FIRST_ROUND: RoundNumber = RoundNumber(1_000_001);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Vectors {
    chain: Hex,
    epoch_digests: Vec<Digest>,
    chains: Vec<Case<ChainInput>>,
    results: Vec<Case<EpochResultInput>>,
    witnesses: Vec<Case<WitnessInput>>,
    confirmations: Vec<Case<ConfirmationInput>>,
}

/// A chain that is offered to a verifier which holds `known_epochs`.
#[derive(Serialize, Deserialize)]
struct ChainInput {
    known_epochs: Hex,
    epochs: Hex,
}

#[derive(Serialize, Deserialize)]
struct EpochResultInput {
    epochs: Hex,
    #[serde(flatten)]
    result: ResultInput,
}

#[derive(Serialize, Deserialize)]
struct WitnessInput {
    witness: Hex,
}

#[derive(Serialize, Deserialize)]
struct ConfirmationInput {
    epochs: Hex,
    confirmation: Hex,
}

impl Input for ConfirmationInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        let task = trust.with_epochs(&self.epochs.decode()?)?.task;
        match self
            .confirmation
            .decode::<DeviceConfirmation>()?
            .verify(&task)
        {
            Ok(_) => Ok(()),
            Err(EntryError::InvalidCredential) => Err(Step::Credential),
            Err(EntryError::WeakDeviceKey) => Err(Step::DeviceKey),
            Err(_) => Err(Step::ConfirmationSignature),
        }
    }
}

impl Input for ChainInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        let known = trust.with_epochs(&self.known_epochs.decode()?)?;
        Ok(known.advance_to(&self.epochs.decode()?).map(drop)?)
    }
}

impl Input for EpochResultInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        (self.result).check(&trust.with_epochs(&self.epochs.decode()?)?)
    }
}

impl Input for WitnessInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        match self.witness.decode::<Witness>()?.verify(trust) {
            Ok(_) => Ok(()),
            Err(WitnessError::Epoch(error)) => Err(error.into()),
            Err(WitnessError::Certificate(_)) => Err(Step::Certificate),
        }
    }
}

impl From<EpochError> for Step {
    fn from(error: EpochError) -> Self {
        match error {
            EpochError::TooLong(_) => Self::EpochCount,
            EpochError::BrokenLink(_) => Self::EpochLink,
            EpochError::Unauthorized(_) => Self::EpochSignature,
            EpochError::OutOfRange(_) => Self::EpochRange,
            EpochError::ChangedParameters(_) => Self::EpochTask,
            EpochError::Outdated { .. } | EpochError::Forked => Self::EpochSuccessor,
        }
    }
}

#[test]
fn the_file_is_current_and_each_case_fails_at_its_step() {
    let first = FIXTURE.recover(Some(&ABORTED.outcome), FIRST_ROUND);
    let second = first.recover(Some(&ABORTED.outcome), RoundNumber(2_000_001));
    let chain = second.trust.task.to_chain();
    let vectors = Vectors {
        chain: Hex::encode(&chain),
        epoch_digests: chain.0.iter().map(|link| link.epoch.digest()).collect(),
        chains: build_chain_cases(&chain),
        results: build_result_cases(&first),
        witnesses: build_witness_cases(&first),
        confirmations: build_confirmation_cases(&first),
    };
    let json = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    let stored = synchronize_file("epochs.json", json.as_bytes());

    let vectors: Vectors = serde_json::from_slice(&stored).unwrap();
    assert_cases(&vectors.chains, &FIXTURE.trust);
    assert_cases(&vectors.results, &FIXTURE.trust);
    assert_cases(&vectors.witnesses, &FIXTURE.trust);
    assert_cases(&vectors.confirmations, &FIXTURE.trust);
}

fn build_chain_cases(chain: &EpochChain) -> Vec<Case<ChainInput>> {
    let (first, second) = (&chain.0[0], &chain.0[1]);
    let [key_0, key_1, key_2] = &FIXTURE.owner_keys;
    let offer = |known: &[SignedEpoch], offered: &[SignedEpoch]| ChainInput {
        known_epochs: Hex::encode(&EpochChain(known.into())),
        epochs: Hex::encode(&EpochChain(offered.into())),
    };
    let sign_edit =
        |edit: fn(&mut Epoch)| [SignedEpoch::sign(alter(&first.epoch, edit), [key_0, key_1])];
    let offer_edit = |edit| offer(&[], &sign_edit(edit));
    let offer_signers = |keys| offer(&[], &[SignedEpoch::sign(first.epoch.clone(), keys)]);
    let offer_bytes = |edit: fn(&mut Vec<u8>)| ChainInput {
        epochs: Hex(alter(&chain.to_bytes(), edit)),
        ..offer(&[], &[])
    };
    let descending = alter(first, |link| {
        let Authorization::Owners(signatures) = &mut link.authorization;
        signatures.reverse();
    });
    let altered = alter(first, |link| link.epoch.nonce[0] ^= 1);
    let accepted = [
        ("no epoch", offer(&[], &[])),
        ("two epochs", offer(&[], &chain.0)),
        ("extension", offer(&chain.0[..1], &chain.0)),
        (
            "same epoch by other owners",
            offer(
                &chain.0[..1],
                &[SignedEpoch::sign(first.epoch.clone(), [key_1, key_2])],
            ),
        ),
        (
            "fork with a higher recovery_count",
            offer(&chain.0, &sign_edit(|epoch| epoch.recovery_count = 3)),
        ),
        (
            "empty gap",
            offer_edit(|epoch| epoch.gap_start = FIRST_ROUND),
        ),
        (
            "absent replica",
            offer_edit(|epoch| epoch.absent_replica = Some(3)),
        ),
    ];
    let rejected = [
        (
            "truncated document",
            Step::Decode,
            offer_bytes(|bytes| _ = bytes.pop()),
        ),
        (
            "undefined authorization",
            Step::Decode,
            offer_bytes(|bytes| *bytes.iter_mut().nth_back(192).unwrap() = 1),
        ),
        (
            "65 epochs",
            Step::EpochCount,
            offer(&[], &vec![first.clone(); MAX_EPOCH_COUNT + 1]),
        ),
        (
            "missing first epoch",
            Step::EpochLink,
            offer(&[], std::slice::from_ref(second)),
        ),
        (
            "repeated epoch",
            Step::EpochLink,
            offer(&[], &[first.clone(), first.clone()]),
        ),
        (
            "altered epoch",
            Step::EpochSignature,
            offer(&[], &[altered]),
        ),
        (
            "one owner twice",
            Step::EpochSignature,
            offer_signers([key_0, key_0]),
        ),
        (
            "signer is no owner",
            Step::EpochSignature,
            offer_signers([key_0, &FIXTURE.trainer_key]),
        ),
        (
            "descending signers",
            Step::EpochSignature,
            offer(&[], &[descending]),
        ),
        (
            "recovery_count does not grow",
            Step::EpochRange,
            offer_edit(|epoch| epoch.recovery_count = 0),
        ),
        (
            "first_round does not grow",
            Step::EpochRange,
            offer_edit(|epoch| {
                (epoch.gap_start, epoch.parameters.first_round) =
                    (RoundNumber::FIRST, RoundNumber::FIRST);
            }),
        ),
        (
            "gap_start is 0",
            Step::EpochRange,
            offer_edit(|epoch| epoch.gap_start = RoundNumber(0)),
        ),
        (
            "gap_start is after first_round",
            Step::EpochRange,
            offer_edit(|epoch| epoch.gap_start = FIRST_ROUND.next()),
        ),
        (
            "absent_replica is 4",
            Step::EpochRange,
            offer_edit(|epoch| epoch.absent_replica = Some(4)),
        ),
        (
            "floor below 1,000",
            Step::EpochTask,
            offer_edit(|epoch| epoch.parameters.min_member_count = 999),
        ),
        (
            "other voting_keys",
            Step::EpochTask,
            offer_edit(|epoch| epoch.parameters.voting_keys.reverse()),
        ),
        (
            "other enrolment_key",
            Step::EpochTask,
            offer_edit(|epoch| epoch.parameters.enrolment_key = FIXTURE.trainer_key.public_key()),
        ),
        (
            "added optional parameters",
            Step::EpochTask,
            offer_edit(|epoch| {
                epoch.parameters.schema_digest = Some(Digest([7; 32]));
                epoch.parameters.norm_bound = Some(1000);
            }),
        ),
        (
            "replayed prefix",
            Step::EpochSuccessor,
            offer(&chain.0, &chain.0[..1]),
        ),
        (
            "fork with the same recovery_count",
            Step::EpochSuccessor,
            offer(&chain.0[..1], &sign_edit(|epoch| epoch.nonce[0] ^= 1)),
        ),
    ];
    build_cases(accepted, rejected)
}

fn build_result_cases(recovered: &Fixture) -> Vec<Case<EpochResultInput>> {
    let round = recovered.derive_round(FIRST_ROUND);
    let device_index = list_selected(&round).next().unwrap();
    let entry = recovered
        .prepare(&round, device_index, &[1; DIMENSION])
        .entry;
    let (members, no_members) = (build_list(vec![entry]), MemberList::default());
    let first = recovered.build_aborted_outcome(&round, recovered.trust.task.digest(), &members);
    let second = recovered.build_aborted_outcome(
        &recovered.derive_round(FIRST_ROUND.next()),
        first.digest(),
        &no_members,
    );
    let of_old_epoch = FIXTURE.build_aborted_outcome(
        &FIXTURE.derive_round(FIRST_ROUND),
        Digest::default(),
        &no_members,
    );

    let with_epochs = |result| EpochResultInput {
        epochs: Hex::encode(&recovered.trust.task.to_chain()),
        result,
    };
    let link = |outcome, previous: Option<Outcome>| {
        with_epochs(ResultInput {
            previous_outcome: previous.map(|previous| Hex::encode(&FIXTURE.certify(previous))),
            ..ResultInput::certify(outcome)
        })
    };
    let audit_receipt = |signer: &Fixture| {
        with_epochs(ResultInput {
            members: Some(Members::Inline(Hex::encode(&members))),
            receipt: Some(Hex::encode(&signer.sign_receipt(FIRST_ROUND, &entry))),
            ..ResultInput::certify(first)
        })
    };
    let without_epochs = EpochResultInput {
        epochs: Hex::encode(&EpochChain::default()),
        ..link(first, None)
    };
    let skipping_epoch = alter(&first, |outcome| {
        outcome.previous_digest = ABORTED.outcome.digest()
    });
    let other_last = alter(&ABORTED.outcome, |outcome| outcome.list_digest.0[0] ^= 1);
    let accepted = [
        ("first round of an epoch", audit_receipt(recovered)),
        (
            "after the outcome before the gap",
            link(first, Some(ABORTED.outcome)),
        ),
        (
            "after a certificate in the gap",
            link(first, Some(PUBLISHED.outcome)),
        ),
        ("second round of an epoch", link(second, Some(first))),
        (
            "certificate in the gap",
            link(PUBLISHED.outcome, Some(ABORTED.outcome)),
        ),
    ];
    let rejected = [
        ("unknown epoch", Step::Certificate, without_epochs),
        (
            "round of the preceding epoch",
            Step::Certificate,
            link(of_old_epoch, None),
        ),
        (
            "previous_digest is not the epoch's",
            Step::Chain,
            link(skipping_epoch, None),
        ),
        (
            "after another outcome before the gap",
            Step::Chain,
            link(first, Some(other_last)),
        ),
        (
            "second round after the gap's start",
            Step::Chain,
            link(second, Some(ABORTED.outcome)),
        ),
        (
            "receipt of the preceding epoch",
            Step::ReceiptTask,
            audit_receipt(&FIXTURE),
        ),
    ];
    build_cases(accepted, rejected)
}

fn build_witness_cases(recovered: &Fixture) -> Vec<Case<WitnessInput>> {
    let complete = Witness {
        epochs: recovered.trust.task.to_chain(),
        outcome: Some(FIXTURE.certify(ABORTED.outcome)),
        descriptor: Some(FIXTURE.certify(*recovered.derive_round(FIRST_ROUND).descriptor())),
    };
    let encode_edit = |edit: fn(&mut Witness)| WitnessInput {
        witness: Hex::encode(&alter(&complete, edit)),
    };
    let accepted = [
        ("complete", encode_edit(|_| {})),
        (
            "empty",
            encode_edit(|witness| *witness = Witness::default()),
        ),
    ];
    let rejected = [
        (
            "altered epoch",
            Step::EpochSignature,
            encode_edit(|witness| witness.epochs.0[0].epoch.nonce[0] ^= 1),
        ),
        (
            "descriptor of an unknown epoch",
            Step::Certificate,
            encode_edit(|witness| witness.epochs.0.clear()),
        ),
        (
            "altered outcome",
            Step::Certificate,
            encode_edit(|witness| witness.outcome.as_mut().unwrap().statement.members.count += 1),
        ),
    ];
    build_cases(accepted, rejected)
}

fn build_confirmation_cases(recovered: &Fixture) -> Vec<Case<ConfirmationInput>> {
    let (task, nonce, device) = (
        &recovered.trust.task,
        Digest([7; 32]),
        FIXTURE.derive_device(0),
    );
    let valid = DeviceConfirmation::sign(task, nonce, &device);
    let encode = |confirmation| ConfirmationInput {
        epochs: Hex::encode(&task.to_chain()),
        confirmation: Hex::encode(&confirmation),
    };
    // With the identity as the key and as `R`, and zero as `S`, every message verifies.
    let weak = alter(&valid, |weak| {
        let enrolment = Enrolment {
            device_key: PublicKey(std::array::from_fn(|index| (index == 0).into())),
            ..weak.credential.enrolment
        };
        weak.credential = Credential::sign(&FIXTURE.enrolment_key, enrolment);
        weak.signature = Signature(std::array::from_fn(|index| (index == 0).into()));
    });
    let rejected = [
        (
            "altered device_id",
            Step::Credential,
            encode(alter(&valid, |copy| {
                copy.credential.enrolment.device_id.0[0] ^= 1
            })),
        ),
        (
            "another nonce",
            Step::ConfirmationSignature,
            encode(alter(&valid, |copy| copy.nonce.0[0] ^= 1)),
        ),
        (
            "signed for the preceding epoch",
            Step::ConfirmationSignature,
            encode(DeviceConfirmation::sign(
                &FIXTURE.trust.task,
                nonce,
                &device,
            )),
        ),
        ("key of small order", Step::DeviceKey, encode(weak)),
    ];
    build_cases([("valid", encode(valid))], rejected)
}

fn build_cases<T>(
    accepted: impl IntoIterator<Item = (&'static str, T)>,
    rejected: impl IntoIterator<Item = (&'static str, Step, T)>,
) -> Vec<Case<T>> {
    let accepted = (accepted.into_iter()).map(|(name, input)| Case::accept(name, input));
    let rejected =
        (rejected.into_iter()).map(|(name, step, input)| Case::reject(name, step, input));
    accepted.chain(rejected).collect()
}
