//! One or more results for each step of result verification.

use onesum_crypto::RoundResult;
use onesum_crypto::testing::get_result_parts;
use onesum_protocol::*;

use crate::case::{Case, Hex, Step, alter};
use crate::results::{Members, OpeningEdit, ResultInput};
use crate::scenario::*;

pub fn build_cases() -> Vec<Case<ResultInput>> {
    let groups = [
        build_outcome_cases,
        build_sum_cases,
        build_opening_cases,
        build_release_cases,
        build_list_cases,
        build_receipt_cases,
        build_lost_storage_cases,
    ];
    groups.into_iter().flat_map(|build| build()).collect()
}

fn build_outcome_cases() -> Vec<Case<ResultInput>> {
    let valid = ResultInput::certify(PUBLISHED.outcome);
    let edit = |edit: &dyn Fn(&mut ResultInput)| alter(&valid, edit);
    let certify = |outcome, edit: &dyn Fn(&mut Outcome)| ResultInput::certify(alter(outcome, edit));
    let follow = |previous| {
        edit(&|input| input.previous_outcome = Some(ResultInput::certify(previous).outcome))
    };
    let two_votes = alter(&FIXTURE.certify(PUBLISHED.outcome), |certificate| {
        certificate.votes[2] = Vote::sign(&certificate.statement, 2, &FIXTURE.receipt_key);
    });
    let release_votes = Certificate {
        statement: PUBLISHED.outcome,
        votes: FIXTURE
            .certify(PUBLISHED.outcome.to_release().unwrap())
            .votes,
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
        reject("unknown verdict", Step::Decode, edit_abort(241, 2)),
        reject("unknown abort reason", Step::Decode, edit_abort(242, 3)),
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
            "votes for the release",
            Step::Certificate,
            edit(&|input| input.outcome = Hex::encode(&release_votes)),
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
    let encoded_sum = encode_sum(&PUBLISHED.sum);
    let certify_bytes = |edit: fn(&mut Vec<u8>)| {
        ResultInput::certify_sum(PUBLISHED.outcome, alter(&encoded_sum, edit))
    };
    let certify_values = |edit: fn(&mut Vec<i64>)| {
        ResultInput::certify_sum(PUBLISHED.outcome, encode_sum(&alter(&PUBLISHED.sum, edit)))
    };
    let uncertified = ResultInput {
        sum: certify_values(|values| values[2] += 1).sum,
        ..certify_values(|_| ())
    };
    let zeros_of_width_2 = b"1SSM\x01\x07\0\0\0\x02\0\0".to_vec();

    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("sum", certify_values(|_| ())),
        reject("altered sum", Step::SumDigest, uncertified),
        reject(
            "sum of an aborted round",
            Step::SumDigest,
            ResultInput::certify_sum(ABORTED.outcome, encoded_sum.clone()),
        ),
        reject(
            "certified sum with an extra zero",
            Step::Decode,
            certify_values(|values| values.push(0)),
        ),
        reject(
            "certified sum with a trailing byte",
            Step::Decode,
            certify_bytes(|bytes| bytes.push(0)),
        ),
        reject(
            "certified sum with nonzero padding",
            Step::Decode,
            certify_bytes(|bytes| *bytes.last_mut().unwrap() |= 0x80),
        ),
        reject(
            "certified sum of excess width",
            Step::Decode,
            ResultInput::certify_sum(PUBLISHED.outcome, zeros_of_width_2),
        ),
        reject(
            "certified sum above the range of a slot",
            Step::Range,
            certify_values(|values| values[0] = 1 << 47),
        ),
        reject(
            "certified sum that is off by one",
            Step::Hash,
            certify_values(|values| values[6] += 1),
        ),
        reject(
            "certified sum with two values swapped",
            Step::Hash,
            certify_values(|values| values.swap(2, 3)),
        ),
    ]
}

fn build_opening_cases() -> Vec<Case<ResultInput>> {
    let (opening, end) = (&PUBLISHED.opening, PUBLISHED.opening.len());
    let mut result =
        RoundResult::from_opening(&ROUND.to_parameters(), PUBLISHED.sum.clone(), &opening[5..])
            .unwrap();
    let (parts, noise_size) = (get_result_parts(&mut result), usize::from(opening[5]));
    let hash_start = end - size_of_val(parts.hash_sum);
    let key_start = hash_start - size_of_val(parts.key_sum);
    let noise_start = key_start - noise_size * parts.noise.len();
    parts.noise[0] = 1 << 24;
    let oversized = result.encode_opening();
    let oversized = &oversized[..oversized.len() - (end - key_start)];
    // The value fits a slot, so only its norm is at fault.
    let mut oversized_sum = PUBLISHED.sum.clone();
    oversized_sum[0] = 1 << 46;

    let replace_range = |range, bytes: &[u8]| {
        ResultInput::certify_result(
            PUBLISHED.outcome,
            encode_sum(&PUBLISHED.sum),
            OpeningEdit::new(range, bytes),
        )
    };
    let flip_bit = |index: usize| replace_range(index..index + 1, &[opening[index] ^ 1]);
    let alter_field = |field_index: usize| {
        let mut outcome = PUBLISHED.outcome;
        if let Verdict::Published {
            commitment_sum,
            binding:
                SumBinding::V2 {
                    key_digest,
                    masked_sum_digest,
                },
            ..
        } = &mut outcome.verdict
        {
            [commitment_sum, &mut key_digest.0, &mut masked_sum_digest.0][field_index][0] ^= 1;
        }
        ResultInput::certify_sum(outcome, encode_sum(&PUBLISHED.sum))
    };

    let reject = Case::reject;
    vec![
        reject(
            "negative commitment sum",
            Step::OpeningEncoding,
            alter_field(0),
        ),
        reject("no opening", Step::Decode, replace_range(0..end, &[])),
        reject(
            "opening with a trailing byte",
            Step::Decode,
            replace_range(end..end, &[0]),
        ),
        reject("uncertified key sum", Step::KeyDigest, flip_bit(key_start)),
        reject("wrong key digest", Step::KeyDigest, alter_field(1)),
        reject(
            "oversized noise",
            Step::NoiseNorm,
            replace_range(5..key_start, oversized),
        ),
        reject(
            "sum beyond the members' norm bound",
            Step::SumNorm,
            ResultInput::certify_sum(PUBLISHED.outcome, encode_sum(&oversized_sum)),
        ),
        reject(
            "oversized hash sum",
            Step::HashRange,
            flip_bit(hash_start + 7),
        ),
        reject("altered hash sum", Step::Opening, flip_bit(hash_start)),
        reject("altered padding", Step::Hash, flip_bit(6)),
        reject("altered noise", Step::Hash, flip_bit(noise_start)),
        reject(
            "wrong masked sum digest",
            Step::MaskedSumDigest,
            alter_field(2),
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
        bytes.copy_within(9..281, 281)
    });
    let reversed = build_list(entries.iter().rev().copied());
    let wrong_total = alter(&PUBLISHED.outcome.verdict, |verdict| {
        if let Verdict::Published { commitment_sum, .. } = verdict {
            *commitment_sum = entries[0].commitment;
        }
    });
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
            "wrong commitment sum",
            Step::CommitmentSum,
            certify_published(wrong_total),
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
