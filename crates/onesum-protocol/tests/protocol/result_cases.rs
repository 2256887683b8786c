//! One or more results for each step of result verification.

use onesum_protocol::testing::{Fixture, derive_seed, sign_votes};
use onesum_protocol::*;

use crate::case::{Case, Hex, Step, alter};
use crate::results::{CommitmentEdit, Members, ResultInput};
use crate::scenario::*;

pub fn build_cases() -> Vec<Case<ResultInput>> {
    let groups = [
        build_outcome_cases,
        build_sum_cases,
        build_release_cases,
        build_list_cases,
        build_commitment_cases,
        build_enrolment_cases,
        build_receipt_cases,
        build_lost_storage_cases,
    ];
    groups.into_iter().flat_map(|build| build()).collect()
}

fn build_commitment_cases() -> Vec<Case<ResultInput>> {
    let (document, size) = (&PUBLISHED.commitments, ROUND.commitment_record_size());
    let replace = |start, end, replacement: &[u8]| ResultInput {
        members: Some(Members::Published),
        commitments: Some(CommitmentEdit {
            start,
            end,
            replacement: Hex(replacement.to_vec()),
        }),
        ..ResultInput::certify(PUBLISHED.outcome)
    };
    let flip_bit = |offset: usize| replace(offset, offset + 1, &[document[offset] ^ 2]);
    let (first, second) = document[5..][..2 * size].split_at(size);
    let (outcome, result) = publish_other_sum();
    let other_sum = ResultInput {
        outcome: ResultInput::certify(outcome).outcome,
        result: Some(Hex(result)),
        ..replace(0, 0, &[])
    };
    let reject = |name, input| Case::reject(name, Step::CommitmentList, input);
    vec![
        Case::accept("audit with the commitments", replace(0, 0, &[])),
        reject(
            "commitments without the first record",
            replace(5, 5 + size, &[]),
        ),
        reject(
            "commitments in another order",
            replace(5, 5 + 2 * size, &[second, first].concat()),
        ),
        reject("commitments with another envelopes digest", flip_bit(5)),
        reject("commitments with another header", flip_bit(5 + 32)),
        reject("commitments with another point", flip_bit(5 + size - 32)),
        Case::reject(
            "certified sum of other updates",
            Step::CommitmentSum,
            other_sum,
        ),
    ]
}

fn build_outcome_cases() -> Vec<Case<ResultInput>> {
    let valid = ResultInput::certify(PUBLISHED.outcome);
    let edit = |edit: &dyn Fn(&mut ResultInput)| alter(&valid, edit);
    let certify = |outcome, edit: &dyn Fn(&mut Outcome)| ResultInput::certify(alter(outcome, edit));
    let follow = |previous| {
        edit(&|input| input.previous_outcome = Some(ResultInput::certify(previous).outcome))
    };
    let two_votes = alter(&FIXTURE.certify(PUBLISHED.outcome), |certificate| {
        let linked = Linked::new(certificate.link_digest, &certificate.statement);
        certificate.votes[2] = Vote::sign(&linked, 2, &FIXTURE.receipt_key);
    });
    let replace_votes = |votes: Vec<Vote>| {
        let certificate = alter(&FIXTURE.certify(PUBLISHED.outcome), |it| it.votes = votes);
        edit(&|input| input.outcome = Hex::encode(&certificate))
    };
    let sibling = alter(&ABORTED.outcome, |outcome| outcome.verdict = STORAGE_LOST);
    let skipping = alter(&follow(ABORTED.outcome), |edited| {
        let later = certify(&PUBLISHED.outcome, &|outcome| {
            outcome.descriptor.round.0 = 3
        });
        (edited.round, edited.outcome) = (later.round, later.outcome);
    });
    let edit_abort = |offset: usize, byte| {
        alter(&ResultInput::certify(ABORTED.outcome), |input| {
            input.outcome.0[offset] = byte
        })
    };

    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("first round", ResultInput::certify(ABORTED.outcome)),
        accept("second round after the first", follow(ABORTED.outcome)),
        reject("unknown verdict", Step::Decode, edit_abort(242, 2)),
        reject("unknown abort reason", Step::Decode, edit_abort(243, 3)),
        reject(
            "votes by the receipt key",
            Step::Certificate,
            edit(&|input| {
                input.outcome = Hex::encode(&certify_with_receipt_key(PUBLISHED.outcome))
            }),
        ),
        reject(
            "two votes and the receipt key",
            Step::Certificate,
            edit(&|input| input.outcome = Hex::encode(&two_votes)),
        ),
        reject(
            "votes for the descriptor",
            Step::Certificate,
            replace_votes(FIXTURE.certify(*ROUND.descriptor()).votes),
        ),
        reject(
            "votes that name no link",
            Step::Certificate,
            replace_votes(sign_votes(&PUBLISHED.outcome, &FIXTURE.voting_keys[..3])),
        ),
        reject(
            "replayed for another round",
            Step::Round,
            edit(&|input| input.round.0 = 3),
        ),
        reject(
            "sum of 999 members",
            Step::MemberCount,
            certify(&PUBLISHED.outcome, &|outcome| outcome.members.count = 999),
        ),
        reject(
            "sum above max_clients",
            Step::MemberCount,
            certify(&PUBLISHED.outcome, &|outcome| {
                outcome.members.count = 65_536
            }),
        ),
        reject(
            "abort above max_clients",
            Step::MemberCount,
            certify(&ABORTED.outcome, &|outcome| outcome.members.count = 65_536),
        ),
        reject(
            "first round with a predecessor",
            Step::Chain,
            certify(&ABORTED.outcome, &|outcome| {
                outcome.previous_digest.0[0] = 1
            }),
        ),
        reject(
            "another outcome of the previous round",
            Step::Chain,
            follow(sibling),
        ),
        reject("skipped round", Step::Chain, skipping),
    ]
}

fn build_sum_cases() -> Vec<Case<ResultInput>> {
    let certify_bytes = |edit: fn(&mut Vec<u8>)| {
        ResultInput::certify_result(PUBLISHED.outcome, alter(&PUBLISHED.result, edit))
    };
    let certify_values = |edit: fn(&mut [i64])| {
        let (outcome, result) = FIXTURE.forge_result(&PUBLISHED.outcome, &PUBLISHED.result, edit);
        ResultInput::certify_result(outcome, result)
    };
    let uncertified = ResultInput {
        result: certify_values(|values| values[2] += 1).result,
        ..certify_values(|_| ())
    };
    let alter_digest = |digest_index: usize| {
        let mut outcome = PUBLISHED.outcome;
        if let Verdict::Published {
            binding:
                SumBinding::V3 {
                    row_sums_digest,
                    rows_digest,
                },
            sum_digest,
        } = &mut outcome.verdict
        {
            [row_sums_digest, rows_digest, sum_digest][digest_index].0[0] ^= 1;
        }
        ResultInput {
            result: Some(Hex(PUBLISHED.result.clone())),
            ..ResultInput::certify(outcome)
        }
    };

    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("sum", certify_values(|_| ())),
        reject("altered sum", Step::SumDigest, uncertified),
        reject(
            "sum of an aborted round",
            Step::SumDigest,
            ResultInput::certify_result(ABORTED.outcome, PUBLISHED.result.clone()),
        ),
        reject("wrong row_sums_digest", Step::SumDigest, alter_digest(0)),
        reject("wrong rows_digest", Step::SumDigest, alter_digest(1)),
        reject("wrong sum_digest", Step::SumDigest, alter_digest(2)),
        reject(
            "certified file of another version",
            Step::SumDigest,
            certify_bytes(|bytes| bytes[4] = 2),
        ),
        reject(
            "certified file with a trailing byte",
            Step::SumDigest,
            certify_bytes(|bytes| bytes.push(0)),
        ),
        reject(
            "certified file without its last byte",
            Step::SumDigest,
            certify_bytes(|bytes| _ = bytes.pop()),
        ),
        reject(
            "certified sum beyond the members' bound",
            Step::Row,
            certify_values(|values| values[0] = 1 << 46),
        ),
        reject(
            "certified sum that is off by one",
            Step::Row,
            certify_values(|values| values[6] += 1),
        ),
        reject(
            "certified sum with two values swapped",
            Step::Row,
            certify_values(|values| values.swap(2, 3)),
        ),
    ]
}

fn build_release_cases() -> Vec<Case<ResultInput>> {
    use AbortReason::*;
    let abort = |reason, count: Option<u32>| {
        let released = count.map(|count| MemberSet {
            count,
            ..PUBLISHED.outcome.members
        });
        ResultInput::certify(Outcome {
            verdict: Verdict::Aborted { reason, released },
            ..PUBLISHED.outcome
        })
    };
    let reject = |name, input| Case::reject(name, Step::Released, input);
    vec![
        Case::accept(
            "lost storage after a release",
            abort(StorageLost, Some(1001)),
        ),
        reject("release below the floor", abort(StorageLost, Some(999))),
        reject(
            "too few members after a release",
            abort(TooFewMembers, Some(1000)),
        ),
        reject(
            "mismatch without a release",
            abort(CommitmentMismatch, None),
        ),
        reject(
            "mismatch of another set",
            abort(CommitmentMismatch, Some(1001)),
        ),
    ]
}

/// The enrolment key is replaced in round 1, while rounds 1 to 8 are described.
fn build_enrolment_cases() -> Vec<Case<ResultInput>> {
    let replace_key = |next: &mut Fixture| {
        next.enrolment_key = SigningKey::from_seed(&derive_seed("enrolment", 1));
    };
    let rotated = FIXTURE.change_roster(None, replace_key);
    let rotated_later = FIXTURE.change_roster(Some(&ABORTED.outcome), replace_key);
    let certify = |signer: &Fixture, holder: &Fixture, number, issuers: &[&Fixture]| {
        let round = signer.derive_round(RoundNumber(number));
        let list = build_list(
            (issuers.iter().zip(list_selected(&round)))
                .map(|(issuer, index)| issuer.sign_cheap_entry(&round, index)),
        );
        let outcome = signer.build_aborted_outcome(&round, Digest::default(), &list);
        ResultInput {
            outcome: Hex::encode(&signer.certify(outcome)),
            epochs: Some(Hex::encode(&holder.trust.task.to_chain())),
            ..ResultInput::certify_list(outcome, list.to_bytes())
        }
    };
    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept(
            "both enrolment keys in the last round that was described before the change",
            certify(&rotated, &rotated, 8, &[&FIXTURE, &rotated]),
        ),
        accept(
            "new enrolment key in a later round",
            certify(&rotated, &rotated, 9, &[&rotated]),
        ),
        reject(
            "retired enrolment key in a later round",
            Step::Entries,
            certify(&rotated, &rotated, 9, &[&rotated, &FIXTURE]),
        ),
        reject(
            "enrolment key that was added after the round",
            Step::Entries,
            certify(&FIXTURE, &rotated_later, 1, &[&FIXTURE, &rotated_later]),
        ),
    ]
}

fn build_list_cases() -> Vec<Case<ResultInput>> {
    let entries = ABORTED.members.entries();
    let certify_aborted = |edit: &dyn Fn(&mut Outcome), list: &MemberList| {
        ResultInput::certify_list(alter(&ABORTED.outcome, edit), list.to_bytes())
    };
    let certify_entries = |entries: &[Entry]| {
        let list = build_list(entries.to_vec());
        certify_aborted(&|outcome| outcome.members = list.to_set(), &list)
    };
    let certify_published = |verdict| ResultInput {
        members: Some(Members::Published),
        ..ResultInput::certify(Outcome {
            verdict,
            ..PUBLISHED.outcome
        })
    };
    let uncertified = ResultInput {
        members: certify_entries(&entries[..2]).members,
        ..certify_entries(entries)
    };
    let repeated = alter(&ABORTED.members.to_bytes(), |bytes| {
        bytes.copy_within(9..249, 249)
    });
    let reversed = build_list(entries.iter().rev().copied());
    let mismatch = Verdict::Aborted {
        reason: AbortReason::CommitmentMismatch,
        released: Some(PUBLISHED.outcome.members),
    };

    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept(
            "audit of a published round",
            certify_published(PUBLISHED.outcome.verdict),
        ),
        accept(
            "audit of a commitment mismatch",
            certify_published(mismatch),
        ),
        accept("audit of three members", certify_entries(entries)),
        accept("audit of no members", certify_entries(&[])),
        reject("shortened list", Step::List, uncertified),
        reject(
            "certified list with a repeated device",
            Step::Decode,
            ResultInput::certify_list(ABORTED.outcome, repeated),
        ),
        reject(
            "certified list with another root",
            Step::List,
            certify_aborted(&|_| (), &reversed),
        ),
        reject(
            "certified list with another count",
            Step::List,
            certify_aborted(&|outcome| outcome.members.count += 1, &ABORTED.members),
        ),
        reject(
            "certified entry of another round",
            Step::Entries,
            certify_entries(&PUBLISHED.members.entries()[..1]),
        ),
        reject(
            "certified entries of another model",
            Step::Entries,
            certify_aborted(
                &|outcome| outcome.model_digest = ROUND.model_digest(),
                &ABORTED.members,
            ),
        ),
        reject(
            "1,000 members called too few",
            Step::AbortReason,
            certify_published(ABORTED.outcome.verdict),
        ),
        reject(
            "mismatch below the floor",
            Step::Released,
            certify_aborted(&|outcome| outcome.verdict = mismatch, &ABORTED.members),
        ),
    ]
}

fn build_receipt_cases() -> Vec<Case<ResultInput>> {
    let entries = PUBLISHED.members.entries();
    let prove = |index: usize| {
        PUBLISHED
            .members
            .prove_inclusion(entries[index].device_id())
            .unwrap()
    };
    let sign = |index: usize| FIXTURE.sign_receipt(ROUND.number(), &entries[index]);
    let pair = |receipt: &Receipt, proof: &InclusionProof| ResultInput {
        receipt: Some(Hex::encode(receipt)),
        inclusion_proof: Some(Hex::encode(proof)),
        ..ResultInput::certify(PUBLISHED.outcome)
    };
    let edit_proof = |edit: fn(&mut InclusionProof)| pair(&sign(5), &alter(&prove(5), edit));
    let sign_statement = |key, edit: fn(&mut ReceiptStatement)| {
        pair(
            &Signed::sign(alter(&sign(5).statement, edit), key),
            &prove(5),
        )
    };
    let look_up = |entry| ResultInput {
        receipt: Some(Hex::encode(
            &FIXTURE.sign_receipt(RoundNumber::FIRST, entry),
        )),
        ..ResultInput::certify_list(ABORTED.outcome, ABORTED.members.to_bytes())
    };
    let receipt_key = &FIXTURE.receipt_key;

    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("proof of the first member", pair(&sign(0), &prove(0))),
        accept("proof of the last member", pair(&sign(999), &prove(999))),
        accept(
            "receipt in the list",
            look_up(&ABORTED.members.entries()[2]),
        ),
        reject(
            "receipt of another task",
            Step::ReceiptTask,
            sign_statement(receipt_key, |statement| statement.task_digest.0[0] ^= 1),
        ),
        reject(
            "receipt by an untrusted key",
            Step::ReceiptSignature,
            sign_statement(&FIXTURE.enrolment_key, |_| ()),
        ),
        reject(
            "altered receipt",
            Step::ReceiptSignature,
            pair(
                &alter(&sign(5), |receipt| receipt.statement.round.0 = 3),
                &prove(5),
            ),
        ),
        reject(
            "receipt of another round",
            Step::ReceiptRound,
            sign_statement(receipt_key, |statement| statement.round.0 = 3),
        ),
        reject(
            "proof of another member",
            Step::InclusionProof,
            pair(&sign(5), &prove(6)),
        ),
        reject(
            "proof with another index",
            Step::InclusionProof,
            edit_proof(|proof| proof.index ^= 1),
        ),
        reject(
            "proof with an index past the count",
            Step::InclusionProof,
            edit_proof(|proof| proof.index += 1024),
        ),
        reject(
            "proof with an extra digest",
            Step::InclusionProof,
            edit_proof(|proof| proof.path.push(Digest::default())),
        ),
        reject(
            "proof with a missing digest",
            Step::InclusionProof,
            edit_proof(|proof| proof.path.truncate(9)),
        ),
        reject(
            "another entry of the device is the member",
            Step::ReceiptedEntry,
            sign_statement(receipt_key, |statement| statement.entry_digest.0[0] ^= 1),
        ),
        reject(
            "outcome of a model that the entry did not sign",
            Step::Model,
            ResultInput {
                outcome: ResultInput::certify(Outcome {
                    model_digest: ModelDigest::NONE,
                    ..PUBLISHED.outcome
                })
                .outcome,
                ..pair(&sign(5), &prove(5))
            },
        ),
        reject(
            "receipted device is not listed",
            Step::ReceiptedEntry,
            look_up(&entries[999]),
        ),
    ]
}

/// After `storage_lost` the list may lack a receipted entry, but every other check still runs.
fn build_lost_storage_cases() -> Vec<Case<ResultInput>> {
    let outcome = Outcome {
        verdict: STORAGE_LOST,
        ..ABORTED.outcome
    };
    let pair = |receipt: &Receipt| ResultInput {
        receipt: Some(Hex::encode(receipt)),
        ..ResultInput::certify_list(outcome, ABORTED.members.to_bytes())
    };
    let listed = FIXTURE.sign_receipt(RoundNumber::FIRST, &ABORTED.members.entries()[2]);
    let lost = FIXTURE.sign_receipt(RoundNumber::FIRST, &PUBLISHED.members.entries()[999]);
    let sign_statement = |key, edit: fn(&mut ReceiptStatement)| {
        pair(&Signed::sign(alter(&lost.statement, edit), key))
    };
    let receipt_key = &FIXTURE.receipt_key;

    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("lost storage with a listed receipt", pair(&listed)),
        accept("lost storage with an unlisted receipt", pair(&lost)),
        reject(
            "lost storage with a receipt of another task",
            Step::ReceiptTask,
            sign_statement(receipt_key, |statement| statement.task_digest.0[0] ^= 1),
        ),
        reject(
            "lost storage with a receipt by an untrusted key",
            Step::ReceiptSignature,
            sign_statement(&FIXTURE.enrolment_key, |_| ()),
        ),
        reject(
            "lost storage with a receipt of another round",
            Step::ReceiptRound,
            sign_statement(receipt_key, |statement| statement.round.0 = 3),
        ),
    ]
}
