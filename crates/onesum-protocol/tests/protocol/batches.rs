//! The replicas' checks of uploads, and the certificates that result.

use onesum_crypto::SeedChecker;
use onesum_protocol::testing::{Check, Fault, Fixture};
use onesum_protocol::*;

use crate::case::{alter, flip_each_byte};
use crate::scenario::*;

/// Returns `count` valid submissions to `round`, which is [`ROUND`] under some chain.
fn prepare_submissions(round: &Round, count: usize) -> Vec<Submission> {
    Vec::from_iter(
        list_selected(round)
            .take(count)
            .map(|index| prepare(round, index)),
    )
}

fn list_views(round: &Round, submissions: &[Submission], replica_index: u8) -> Vec<UploadView> {
    let prefixes = submissions
        .iter()
        .map(|one| FIXTURE.parse_prefix(round, one));
    prefixes
        .map(|prefix| prefix.to_view(replica_index))
        .collect()
}

/// Returns [`ROUND`] under the chain of `fixture`.
fn reopen_round(fixture: &Fixture) -> Round {
    let round = fixture.derive_round(ROUND.number());
    round.with_model(ROUND.model_digest())
}

fn validate_body(round: &Round, submission: &Submission) -> Result<(), UploadError> {
    let mut validator = FIXTURE.parse_prefix(round, submission).create_validator();
    validator.update(&submission.body[round.body_offset()..]);
    Ok(validator.finalize().map(drop)?)
}

#[test]
fn every_fault_is_refused_by_its_check() {
    for replica_count in [4, 6] {
        let fixture = Fixture::with_replica_count(replica_count, set_parameters);
        let round = reopen_round(&fixture);
        for fault in Fault::ALL {
            let submission =
                fixture.prepare_faulty(&round, find_first_selected(), &[1; DIMENSION], fault);
            let prefix = fixture.parse_prefix(&round, &submission);
            let count_rejections = |verifies_proofs, rejection| {
                let replies = (0..round.seed_count()).map(|index| {
                    fixture.sign_batch(&round, index, &[prefix.to_view(index)], verifies_proofs)
                });
                replies
                    .filter(|reply| reply.rejections == [(0, rejection)] && reply.vote.is_none())
                    .count()
            };
            let is_refused = match fault.failing_check() {
                Check::Body => matches!(
                    validate_body(&round, &submission),
                    Err(UploadError::Invalid(_))
                ),
                Check::Proof => {
                    !prefix.verify_proof()
                        && count_rejections(true, UploadRejection::Proof) == replica_count
                }
                Check::Seeds => {
                    count_rejections(false, UploadRejection::Seeds) >= replica_count - 1
                }
                Check::Envelope => count_rejections(true, UploadRejection::Envelope) == 1,
            };
            assert!(is_refused, "{fault:?} with {replica_count} replicas");
        }
    }
}

#[test]
fn an_invalid_upload_excludes_only_itself() {
    let mut submissions = prepare_submissions(&ROUND, MAX_BATCH_SIZE);
    let device_indexes = Vec::from_iter(list_selected(&ROUND).take(MAX_BATCH_SIZE));
    let faults = [
        (0, Fault::WrongOpening, UploadRejection::Proof),
        (
            5,
            Fault::WrongLinkShare { seed_index: 0 },
            UploadRejection::Seeds,
        ),
        (17, Fault::OversizedNorm, UploadRejection::Proof),
        (31, Fault::InvalidPoint, UploadRejection::Proof),
    ];
    let mut valid = submissions.clone();
    for (index, fault, _) in faults.into_iter().rev() {
        submissions[index] =
            FIXTURE.prepare_faulty(&ROUND, device_indexes[index], &[1; DIMENSION], fault);
        valid.remove(index);
    }
    let replies = [0, 1, 2].map(|index| {
        FIXTURE.sign_batch(
            &ROUND,
            index,
            &list_views(&ROUND, &submissions, index),
            true,
        )
    });
    let statement = BatchStatement::new(&ROUND, valid.iter().map(|one| &one.entry));
    for reply in &replies {
        assert_eq!(
            reply.rejections,
            faults.map(|(index, _, rejection)| (index as u8, rejection))
        );
        assert_eq!(reply.verify(ROUND.task(), &statement), Ok(()));
    }
    let expected = FIXTURE.certify_batch(&ROUND, &valid);
    let batch = CertifiedBatch::assemble(&ROUND, expected.members, &replies).unwrap();
    assert_eq!(
        (batch.verify(&ROUND), batch.row_sums),
        (Ok(()), expected.row_sums)
    );
}

#[test]
fn an_aggregator_s_change_to_an_upload_is_no_verdict_on_the_device() {
    let valid = list_views(&ROUND, &prepare_submissions(&ROUND, 1), 0).remove(0);
    type Edit = fn(&mut UploadView);
    let edits: [(Edit, UploadRejection); 7] = [
        (|view| view.proof[200] ^= 1, UploadRejection::Damaged),
        (|view| view.proof.clear(), UploadRejection::Damaged),
        (|view| view.member.header[0] ^= 1, UploadRejection::Damaged),
        (
            |view| view.member.envelopes_digest.0[0] ^= 1,
            UploadRejection::Damaged,
        ),
        (
            |view| view.member.envelope = Envelope::Missing,
            UploadRejection::Envelope,
        ),
        (
            |view| view.member.envelope = Envelope::Direct(vec![1]),
            UploadRejection::Envelope,
        ),
        (
            |view| view.member.entry.proof_digest.0[0] ^= 1,
            UploadRejection::Entry,
        ),
    ];
    for (edit, expected) in edits {
        let reply = FIXTURE.sign_batch(&ROUND, 0, &[alter(&valid, edit)], true);
        assert_eq!((reply.rejections, reply.vote), (vec![(0, expected)], None));
    }
}

#[test]
fn a_repeated_device_or_another_model_gets_no_vote() {
    let views = list_views(&ROUND, &prepare_submissions(&ROUND, 1), 0);
    let reply = FIXTURE.sign_batch(&ROUND, 0, &[&views[..], &views].concat(), true);
    assert_eq!(reply.rejections, [(1, UploadRejection::Entry)]);
    let reply = FIXTURE.sign_batch(
        &ROUND.clone().with_model(ModelDigest::NONE),
        0,
        &views,
        true,
    );
    assert_eq!(reply.rejections, [(0, UploadRejection::Entry)]);
}

#[test]
fn a_certificate_needs_a_quorum_of_distinct_signers_with_two_verifiers() {
    let valid = FIXTURE
        .certify_batch(&ROUND, &prepare_submissions(&ROUND, 2))
        .certificate;
    assert_eq!(valid.verify(&ROUND), Ok(()));
    let check_seeds = |index: u8| {
        let linked = valid.statement.to_linked(valid.link_digest, None);
        Vote::sign(&linked, index, &FIXTURE.voting_keys[usize::from(index)])
    };
    let wrong_count = || VoteError::WrongCount { expected_count: 3 }.into();
    let invalid_signature = |signer_index| VoteError::InvalidSignature { signer_index }.into();
    type Edit<'a> = &'a dyn Fn(&mut BatchCertificate);
    let edits: [(Edit, BatchError); 12] = [
        (&|it| it.checker_votes.clear(), wrong_count()),
        (&|it| it.checker_votes[0] = check_seeds(1), wrong_count()),
        (
            &|it| it.verifier_votes[1] = it.verifier_votes[0],
            wrong_count(),
        ),
        (
            &|it| {
                it.verifier_votes.pop();
                it.checker_votes.push(check_seeds(1));
            },
            BatchError::TooFewVerifiers,
        ),
        (
            &|it| it.verifier_votes[1] = check_seeds(1),
            invalid_signature(1),
        ),
        (
            &|it| it.checker_votes[0].signer_index = 3,
            invalid_signature(3),
        ),
        (&|it| it.row_sums_digest.0[0] ^= 1, invalid_signature(0)),
        (
            &|it| it.statement.members.root.0[0] ^= 1,
            invalid_signature(0),
        ),
        (&|it| it.statement.members.count = 0, BatchError::Size(0)),
        (&|it| it.statement.members.count = 33, BatchError::Size(33)),
        (
            &|it| it.statement.model_digest = ModelDigest::NONE,
            BatchError::OtherRound,
        ),
        (
            &|it| it.link_digest.0[0] ^= 1,
            CertificateError::UnknownLink.into(),
        ),
    ];
    for (edit, expected) in edits {
        assert_eq!(alter(&valid, edit).verify(&ROUND), Err(expected));
    }
    let later_round = FIXTURE
        .derive_round(ROUND.number().next())
        .with_model(ROUND.model_digest());
    assert_eq!(valid.verify(&later_round), Err(BatchError::OtherRound));
}

#[test]
fn a_change_to_any_byte_of_a_stored_batch_is_rejected() {
    let valid = FIXTURE.certify_batch(&ROUND, &prepare_submissions(&ROUND, 1));
    for (index, bytes) in flip_each_byte(&borsh::to_vec(&valid).unwrap()).enumerate() {
        if let Ok(batch) = borsh::from_slice::<CertifiedBatch>(&bytes) {
            assert!(batch.verify(&ROUND).is_err(), "byte {index}");
        }
    }
}

#[test]
fn assembly_needs_one_link_and_two_verifiers_that_agree() {
    let changed = FIXTURE.change_roster(None, replace_first_replica);
    let (round, submissions) = (reopen_round(&changed), prepare_submissions(&ROUND, 1));
    let sign = |round: &Round, index, verifies_proofs| {
        changed.sign_batch(
            round,
            index,
            &list_views(round, &submissions, index),
            verifies_proofs,
        )
    };
    let assemble = |replies: &[&BatchReply]| {
        let members = vec![FIXTURE.parse_prefix(&round, &submissions[0]).to_member()];
        CertifiedBatch::assemble(&round, members, replies.iter().copied())
            .map(|batch| batch.verify(&round))
    };
    let (first, second, checker) = (
        sign(&round, 1, true),
        sign(&round, 2, true),
        sign(&round, 3, false),
    );
    let hostile = alter(&sign(&round, 0, true), |reply| {
        reply.row_sums.as_mut().unwrap().fill(0)
    });
    assert_eq!(
        assemble(&[&hostile, &first, &second, &checker]),
        Some(Ok(()))
    );
    assert_eq!(assemble(&[&hostile, &first, &checker]), None);
    assert_eq!(assemble(&[&first, &first, &checker]), None);
    assert_eq!(assemble(&[&first, &second, &sign(&round, 2, false)]), None);
    assert_eq!(assemble(&[&first, &second, &sign(&ROUND, 3, false)]), None);
}

/// Proofs are not stored, so the batches of receipted uploads cannot be certified again.
#[test]
fn a_certificate_outlives_its_roster_only_in_the_rounds_that_were_described() {
    let changed = FIXTURE.change_roster(Some(&ABORTED.outcome), replace_first_replica);
    let changed = changed.grow(Some(&ABORTED.outcome));
    let verify_under_change = |number| {
        let round = FIXTURE.derive_round(RoundNumber(number));
        let batch = FIXTURE.certify_batch(&round, &prepare_submissions(&round, 1));
        let round = Round::from_trusted_descriptor(changed.trust.task.clone(), *round.descriptor());
        sum_view(&changed, &round, 0, &batch.to_view(0)).err()
    };
    assert_eq!(
        [2, 9, 10].map(verify_under_change),
        [None, None, Some(CertificateError::WrongLink.into())]
    );
}

/// A replica receives every seed but the one at its index, so index 4 would receive all four.
#[test]
fn a_new_index_takes_no_part_in_a_round_of_four_seeds() {
    let grown = FIXTURE.grow(None);
    let round = reopen_round(&grown);
    assert_eq!((round.seed_count(), grown.voting_keys.len()), (4, 6));
    let announcement = alter(&grown.announce(&round), |it| {
        it.round_keys.push(grown.sign_round_key(&round, 4))
    });
    assert_eq!(
        announcement.verify(&grown.trust).err(),
        Some(AnnouncementError::IndexWithoutSeeds { replica_index: 4 })
    );

    let submissions = prepare_submissions(&round, 1);
    let batch = grown.certify_batch(&round, &submissions);
    assert_eq!(batch.to_view(4).members[0].envelope, Envelope::Missing);
    let round_key = grown.derive_round_key(round.number(), 4);
    let seeds = batch.to_view(0).members[0].open_seeds(
        &round,
        0,
        &grown.derive_round_key(round.number(), 0),
    );
    assert!(
        seeds
            .unwrap()
            .forward_seeds(4, &round_key.to_public_key())
            .is_err()
    );

    let (link_digest, no_seeds) = (
        batch.certificate.link_digest,
        BatchError::IndexWithoutSeeds { seed_count: 4 },
    );
    let signer = BatchSigner {
        round: &round,
        link_digest,
        replica_index: 4,
        round_key: &round_key,
        voting_key: &grown.voting_keys[4],
        seed_checker: &SeedChecker::new(&round.to_parameters()).unwrap(),
        cache: &Default::default(),
    };
    assert_eq!(
        signer.sign_batch(list_views(&round, &submissions, 0), false),
        Err(no_seeds.clone())
    );
    assert_eq!(
        MemberAccumulator::new(round.clone(), 4).err(),
        Some(no_seeds)
    );
    let certificate = alter(&batch.certificate, |it| {
        it.checker_votes[0] = Vote::sign(
            &it.statement.to_linked(link_digest, None),
            4,
            &grown.voting_keys[4],
        );
    });
    assert_eq!(
        certificate.verify(&round),
        Err(VoteError::InvalidSignature { signer_index: 4 }.into())
    );
}
