//! Checks `test-vectors/epochs.json`, whose fields `spec/protocol.md` describes.

use onesum_protocol::testing::{Fixture, sign_votes};
use onesum_protocol::*;
use serde::{Deserialize, Serialize};

use crate::case::{Case, Hex, Input, Step, alter, assert_cases};
use crate::chain_cases::{self, ChainInput, get_genesis, offer_chain, sign_last_link};
use crate::policies;
use crate::results::{Members, ResultInput};
use crate::scenario::*;
use crate::vectors::synchronize_file;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Vectors {
    chain: Hex,
    link_digests: Vec<Digest>,
    chains: Vec<Case<ChainInput>>,
    results: Vec<Case<EpochResultInput>>,
    witnesses: Vec<Case<WitnessInput>>,
    confirmations: Vec<Case<ConfirmationInput>>,
    migrated_trust: String,
    migrated_chains: Vec<Case<ChainInput>>,
    migrated_results: Vec<Case<EpochResultInput>>,
}

#[derive(Serialize, Deserialize)]
pub struct EpochResultInput {
    epochs: Hex,
    #[serde(flatten)]
    result: ResultInput,
}

#[derive(Serialize, Deserialize)]
pub struct WitnessInput {
    witness: Hex,
}

#[derive(Serialize, Deserialize)]
pub struct ConfirmationInput {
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

#[test]
fn the_file_is_current_and_each_case_fails_at_its_step() {
    let recovered = FIXTURE.recover(Some(&ABORTED.outcome), 1);
    let task = recovered
        .change_roster(None, replace_first_replica)
        .grow(None)
        .trust
        .task;
    let earlier = Fixture::with_legacy_parameters(set_parameters);
    let vectors = Vectors {
        chain: Hex::encode(&task.to_chain()),
        link_digests: task
            .links()
            .iter()
            .map(|signed| signed.link.digest())
            .collect(),
        chains: chain_cases::build_cases()
            .into_iter()
            .chain(policies::build_cases())
            .collect(),
        results: build_result_cases(&recovered)
            .into_iter()
            .chain(build_roster_cases())
            .chain(build_policy_cases())
            .collect(),
        witnesses: build_witness_cases(&recovered),
        confirmations: build_confirmation_cases(&recovered),
        migrated_trust: earlier.trust.to_toml(),
        migrated_chains: build_migrated_chain_cases(&earlier),
        migrated_results: build_migrated_result_cases(&earlier),
    };
    let json = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    let stored = synchronize_file("epochs.json", json.as_bytes());

    let vectors: Vectors = serde_json::from_slice(&stored).unwrap();
    assert_cases(&vectors.chains, &FIXTURE.trust);
    assert_cases(&vectors.results, &FIXTURE.trust);
    assert_cases(&vectors.witnesses, &FIXTURE.trust);
    assert_cases(&vectors.confirmations, &FIXTURE.trust);
    let trust = Trust::from_toml(&vectors.migrated_trust).unwrap();
    assert_cases(&vectors.migrated_chains, &trust);
    assert_cases(&vectors.migrated_results, &trust);
}

/// Holds `outcome` and `previous`, which are to be verified under the chain of `verifier`.
fn link_outcomes(
    verifier: &Fixture,
    outcome: &VerifiedOutcome,
    previous: Option<&VerifiedOutcome>,
) -> EpochResultInput {
    EpochResultInput {
        epochs: Hex::encode(&verifier.trust.task.to_chain()),
        result: ResultInput {
            outcome: Hex::encode(outcome.certificate()),
            previous_outcome: previous.map(|previous| Hex::encode(previous.certificate())),
            ..ResultInput::certify(*outcome.outcome())
        },
    }
}

/// The roster changes after round 1, and then grows to six replicas after round 2.
fn build_roster_cases() -> Vec<Case<EpochResultInput>> {
    let first = verify_outcome(&FIXTURE, ABORTED.outcome);
    let changed = FIXTURE.change_roster(Some(first.outcome()), replace_first_replica);
    let second = abort_round(&changed, 2, first.outcome().digest());
    let grown = changed.grow(Some(second.outcome()));
    let third = abort_round(&grown, 3, second.outcome().digest());
    let with_certificate = |certificate: Certificate<Outcome>| {
        let mut input = link_outcomes(&grown, &first, None);
        (input.result.round, input.result.outcome) =
            (certificate.statement.round(), Hex::encode(&certificate));
        input
    };
    let vote_under = |signer: &Fixture, outcome: &VerifiedOutcome, vote_count| {
        let (statement, link_digest) =
            (*outcome.outcome(), signer.trust.task.link_digest().unwrap());
        let votes = sign_votes(
            &Linked::new(link_digest, &statement),
            &signer.voting_keys[..vote_count],
        );
        with_certificate(Certificate {
            statement,
            link_digest,
            votes,
        })
    };
    let relabelled = alter(second.certificate(), |certificate| {
        certificate.link_digest = first.certificate().link_digest
    });
    let accepted = [
        (
            "across a replacement",
            link_outcomes(&grown, &second, Some(&first)),
        ),
        (
            "across a growth",
            link_outcomes(&grown, &third, Some(&second)),
        ),
    ];
    let rejected = [
        (
            "removed roster after its last round",
            vote_under(&FIXTURE, &second, 3),
        ),
        (
            "new roster before its first round",
            vote_under(&changed, &first, 3),
        ),
        ("three votes of six replicas", vote_under(&grown, &third, 3)),
        (
            "votes of a new link under the old one",
            with_certificate(relabelled),
        ),
    ];
    build_cases(
        accepted,
        rejected.map(|(name, input)| (name, Step::Certificate, input)),
    )
}

/// The policy retires the first receipt key after round 1.
fn build_policy_cases() -> Vec<Case<EpochResultInput>> {
    let rotated = FIXTURE.set_policy(policies::rotate_receipt_key);
    let prove_receipt = |finished: &FinishedRound, key| {
        let (entry, round) = (&finished.members.entries()[0], finished.outcome.round());
        let mut input = link_outcomes(&rotated, &verify_outcome(&FIXTURE, finished.outcome), None);
        input.result.receipt = Some(Hex::encode(&Signed::sign(
            ReceiptStatement::new(ROUND.task(), round, entry),
            key,
        )));
        input.result.inclusion_proof = finished
            .members
            .prove_inclusion(entry.device_id())
            .as_ref()
            .map(Hex::encode);
        input
    };
    let accepted = [
        (
            "retired receipt key in its last round",
            prove_receipt(&ABORTED, &FIXTURE.receipt_key),
        ),
        (
            "receipt key of the policy",
            prove_receipt(&PUBLISHED, &FIXTURE.trainer_key),
        ),
    ];
    let late_receipt = prove_receipt(&PUBLISHED, &FIXTURE.receipt_key);
    build_cases(
        accepted,
        [(
            "retired receipt key after its last round",
            Step::ReceiptSignature,
            late_receipt,
        )],
    )
}

fn build_migrated_chain_cases(earlier: &Fixture) -> Vec<Case<ChainInput>> {
    let recovered = earlier.recover_legacy(None, RoundNumber(10));
    let migrated = recovered.migrate(None, RoundNumber(10));
    let later = recovered.recover_legacy(None, RoundNumber(20));
    let accepted = [
        (
            "genesis after an earlier epoch",
            offer_chain(&recovered, &migrated),
        ),
        (
            "genesis instead of an earlier epoch",
            offer_chain(&later, &migrated),
        ),
    ];
    let rejected = [
        (
            "altered earlier epoch",
            Step::EpochSignature,
            sign_last_link(&migrated, |link| {
                get_genesis(link).earlier_epochs[0].epoch.nonce[0] ^= 1
            }),
        ),
        (
            "genesis before the last earlier epoch",
            Step::EpochRange,
            sign_last_link(&migrated, |link| {
                (link.boundaries[0].gap_start, link.boundaries[0].first_round) =
                    (RoundNumber(9), RoundNumber(9));
            }),
        ),
        (
            "earlier epoch after the genesis",
            Step::EpochSuccessor,
            offer_chain(&migrated, &later),
        ),
    ];
    build_cases(accepted, rejected)
}

fn build_migrated_result_cases(earlier: &Fixture) -> Vec<Case<EpochResultInput>> {
    let last = abort_round(earlier, 1, Digest::default());
    let last_digest = last.outcome().digest();
    let [migrated, with_gap] =
        [2, 10].map(|round| earlier.migrate(Some(last.outcome()), RoundNumber(round)));
    let (first, of_earlier_release) = (
        abort_round(&migrated, 2, last_digest),
        abort_round(earlier, 2, last_digest),
    );
    let after_gap = abort_round(&with_gap, 10, last_digest);
    let accepted = [
        (
            "version 2 before the genesis",
            link_outcomes(&migrated, &last, None),
        ),
        (
            "chain across the genesis",
            link_outcomes(&migrated, &first, Some(&last)),
        ),
        (
            "chain across its gap",
            link_outcomes(&with_gap, &after_gap, Some(&last)),
        ),
        (
            "version 2 in the gap",
            link_outcomes(&with_gap, &of_earlier_release, Some(&last)),
        ),
    ];
    let rejected = [
        (
            "version 3 without the genesis",
            Step::Certificate,
            link_outcomes(earlier, &first, None),
        ),
        (
            "version 2 after the genesis",
            Step::Certificate,
            link_outcomes(&migrated, &of_earlier_release, None),
        ),
        (
            "chain restarted at the genesis",
            Step::Chain,
            link_outcomes(
                &migrated,
                &abort_round(&migrated, 2, Digest::default()),
                None,
            ),
        ),
    ];
    build_cases(accepted, rejected)
}

fn build_result_cases(recovered: &Fixture) -> Vec<Case<EpochResultInput>> {
    let round = recovered.derive_round(RECOVERED_ROUND);
    let device_index = list_selected(&round).next().unwrap();
    let entry = recovered
        .prepare(&round, device_index, &[1; DIMENSION])
        .entry;
    let (members, no_members) = (build_list(vec![entry]), MemberList::default());
    let first = recovered.build_aborted_outcome(&round, ABORTED.outcome.digest(), &members);
    let second = recovered.build_aborted_outcome(
        &recovered.derive_round(RECOVERED_ROUND.next()),
        first.digest(),
        &no_members,
    );
    let of_old_epoch = EpochResultInput {
        epochs: Hex::encode(&recovered.trust.task.to_chain()),
        result: ResultInput::certify(first),
    };

    let with_epochs = |result| EpochResultInput {
        epochs: Hex::encode(&recovered.trust.task.to_chain()),
        result,
    };
    let link = |outcome, previous: Option<Outcome>| {
        with_epochs(ResultInput {
            previous_outcome: previous.map(|previous| Hex::encode(&recovered.certify(previous))),
            outcome: Hex::encode(&recovered.certify(outcome)),
            ..ResultInput::certify(outcome)
        })
    };
    let audit_receipt = |signer: &Fixture| {
        with_epochs(ResultInput {
            members: Some(Members::Inline(Hex::encode(&members))),
            receipt: Some(Hex::encode(&signer.sign_receipt(RECOVERED_ROUND, &entry))),
            ..link(first, None).result
        })
    };
    let without_epochs = EpochResultInput {
        epochs: Hex::encode(&ROUND.task().to_chain()),
        ..link(first, None)
    };
    let unlinked = alter(&first, |outcome| {
        outcome.previous_digest = recovered.trust.task.epoch_digest()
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
            of_old_epoch,
        ),
        (
            "previous_digest is not the last known outcome's",
            Step::Chain,
            link(unlinked, None),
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
            "receipt of another task",
            Step::ReceiptTask,
            audit_receipt(&Fixture::new(8)),
        ),
    ];
    build_cases(accepted, rejected)
}

fn build_witness_cases(recovered: &Fixture) -> Vec<Case<WitnessInput>> {
    let complete = Witness {
        epochs: recovered.trust.task.to_chain(),
        outcome: Some(FIXTURE.certify(ABORTED.outcome)),
        descriptor: Some(recovered.certify(*recovered.derive_round(RECOVERED_ROUND).descriptor())),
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
            "missing genesis",
            Step::LinkPrevious,
            encode_edit(|witness| {
                witness.epochs = EpochChain::from_links(witness.epochs.links()[1..].into())
            }),
        ),
        (
            "descriptor of an unknown epoch",
            Step::Certificate,
            encode_edit(|witness| witness.epochs = ROUND.task().to_chain()),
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
