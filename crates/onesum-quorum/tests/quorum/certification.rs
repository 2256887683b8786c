//! Batches with faulty uploads, at replicas that are honest, down or lying.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onesum_enclave::message::{Reply, Request};
use onesum_protocol::testing::Fault;
use onesum_protocol::{Digest, Round, UploadPrefix, UploadRejection};
use onesum_quorum::testing::{ReplicaFault, TestReplicas};
use onesum_quorum::{BatchRejection, Quorum, StoredBatch};
use tokio::time::Instant;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn valid_batch_takes_one_round_trip_to_one_quorum_with_two_verifiers() {
    for replica_count in [4, 6] {
        let (enclave, _, round) = start_round_with(replica_count).await;
        let round_trip = Duration::from_millis(125);
        let quorum = connect_remotely(&enclave, round_trip).await;
        let (uploads, start) = (
            prepare_uploads(&enclave, &round, &[None; 32]),
            Instant::now(),
        );
        let batch = certify_batch(&quorum, &round, &uploads, &[]).await.unwrap();
        assert_eq!(start.elapsed(), round_trip);
        assert_eq!(batch.certified.certificate.verifier_votes.len(), 2);
        assert_eq!(count_signed_batches(&enclave), quorum.quorum_size());
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_proof_costs_its_verifiers_no_second_request() {
    let (enclave, _, round) = start_round().await;
    let verifications = RequestCounter::new(|request| {
        matches!(
            request,
            Request::SignBatch {
                verifies_proofs: true,
                ..
            }
        )
    });
    let uploads = prepare_uploads(&enclave, &round, &[None, Some(Fault::OversizedNorm), None]);
    certify_batch(
        &verifications.connect(&enclave),
        &round,
        &uploads,
        &[(1, BatchRejection::Proof)],
    )
    .await;
    assert_eq!(verifications.take_count(), 2);
    assert_eq!(count_signed_batches(&enclave), 4);
}

#[tokio::test(start_paused = true)]
async fn each_faulty_upload_is_rejected_alone_whichever_replica_is_down_or_lies() {
    for replica_count in [4, 6] {
        let (enclave, _, round) = start_round_with(replica_count).await;
        let faults = [
            None,
            Some(Fault::OversizedNorm),
            Some(Fault::WrongLinkShare { seed_index: 0 }),
            None,
            Some(Fault::WrongOpening),
            Some(Fault::WrongBlinding { seed_index: 3 }),
            Some(Fault::InvalidPoint),
            None,
        ];
        let uploads = prepare_uploads(&enclave, &round, &faults);
        for (index, replica) in enclave.replicas.iter().enumerate() {
            for lie in [None].into_iter().chain(ReplicaFault::ALL.map(Some)) {
                replica.set_fault(lie);
                let quorum = match lie {
                    None => connect_without(&enclave, &enclave.replicas, index),
                    Some(_) => enclave.connect(),
                };
                // Each batch starts at another replica.
                for _ in 0..3 {
                    let certification = quorum.certify_batch(&round, &uploads).await.unwrap();
                    let batch = certification.batch.unwrap();
                    batch.certified.verify(&round).unwrap();
                    assert!(
                        batch
                            .list_entries()
                            .eq([0, 3, 7].map(|index| uploads[index].entry()))
                    );
                    for (index, reason) in certification.rejections {
                        let is_true = match reason {
                            BatchRejection::Proof => !uploads[index].verify_proof(),
                            BatchRejection::Seeds => [2, 5].contains(&index),
                            _ => false,
                        };
                        assert!(is_true, "{lie:?}: upload {index} has {reason:?}");
                    }
                }
                let blamed =
                    (0..replica_count as u8).filter(|&index| quorum.count_false_replies(index) > 0);
                assert!(
                    blamed
                        .into_iter()
                        .all(|blamed| lie.is_some() && usize::from(blamed) == index)
                );
            }
            replica.set_fault(None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_rejects_honest_uploads_excludes_none_and_is_then_avoided() {
    for lie in [
        ReplicaFault::AccusesProofs,
        ReplicaFault::RejectsSeeds,
        ReplicaFault::SignsFalseRows,
    ] {
        let (enclave, quorum, round) = start_round().await;
        let uploads = prepare_uploads(&enclave, &round, &[None, None]);
        let expected = certify_batch(&quorum, &round, &uploads, &[]).await.unwrap();
        enclave.replicas[1].set_fault(Some(lie));
        for _ in 0..12 {
            let batch = certify_batch(&quorum, &round, &uploads, &[]).await.unwrap();
            assert_eq!(batch.certified.row_sums, expected.certified.row_sums);
        }
        assert_eq!(
            [0, 1, 2, 3].map(|index| quorum.count_false_replies(index)),
            [0, 1, 0, 0],
            "{lie:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn verifier_that_accepts_an_invalid_proof_is_counted_as_lying() {
    let (enclave, quorum, round) = start_round().await;
    let uploads = prepare_uploads(&enclave, &round, &[None, Some(Fault::OversizedNorm)]);
    enclave.replicas[1].set_fault(Some(ReplicaFault::AcceptsInvalidUploads));
    enclave.replicas[0].stop();
    for _ in 0..4 {
        certify_batch(&quorum, &round, &uploads, &[(1, BatchRejection::Proof)]).await;
    }
    assert!(quorum.count_false_replies(1) > 0);
}

#[tokio::test(start_paused = true)]
async fn one_rejection_without_another_replica_is_no_verdict_and_stalls_no_other_upload() {
    for (is_silent, expected_ms) in [(false, 0), (true, 1_750)] {
        let (enclave, _, round) = start_round().await;
        let uploads = prepare_uploads(&enclave, &round, &[None; 3]);
        let (victim, mut links) = (*uploads[1].entry(), enclave.to_links());
        let replica = Arc::clone(&enclave.replicas[0]);
        links[0] = build_link(Arc::clone(&links[0]), move |request, reply| {
            let mut request = request.clone();
            if let Request::SignBatch { uploads, .. } = &mut request
                && let Some(index) = uploads.iter().position(|one| one.member.entry == victim)
            {
                uploads.remove(index);
                if !uploads.is_empty() {
                    *reply = replica.handle_request(&request);
                }
                let Reply::Batch(reply) = reply else {
                    unreachable!()
                };
                reply.rejections = vec![(index as u8, UploadRejection::Seeds)];
            }
        });
        let quorum = connect_links(&enclave, links);
        match is_silent {
            true => enclave.replicas[3].set_paused(true),
            false => enclave.replicas[3].stop(),
        }
        let start = Instant::now();
        certify_batch(&quorum, &round, &uploads, &[(1, BatchRejection::Undecided)]).await;
        assert_eq!(start.elapsed(), Duration::from_millis(expected_ms));
        expect_failures(quorum.certify_batch(&round, &uploads[1..2]).await);

        enclave.replicas[3].set_paused(false);
        enclave.replicas[3].restart();
        certify_batch(&quorum, &round, &uploads, &[]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn envelopes_that_each_replica_cannot_open_share_one_certificate() {
    for replica_count in [4, 6] {
        let (enclave, quorum, round) = start_round_with(replica_count).await;
        let deal_inconsistently = |replica_index| {
            [
                Fault::WrongSeed { replica_index },
                Fault::UnreadableEnvelope { replica_index },
            ]
            .map(Some)
        };
        let faults = Vec::from_iter((0..replica_count).flat_map(deal_inconsistently));
        certify_batch(
            &quorum,
            &round,
            &prepare_uploads(&enclave, &round, &faults),
            &[],
        )
        .await;
        assert!((0..replica_count as u8).all(|index| quorum.count_false_replies(index) == 0));
    }
}

#[tokio::test(start_paused = true)]
async fn upload_that_one_replica_can_open_is_sent_back_and_delays_no_other() {
    for (is_silent, max_ms) in [(false, 0), (true, 1_000)] {
        let (enclave, quorum, round) = start_round().await;
        let mut uploads = prepare_uploads(&enclave, &round, &[None]);
        let mut keys = enclave.fixture.derive_round(ROUND).round_keys().to_vec();
        keys[0] = round.round_keys()[0].clone();
        let submission = enclave
            .fixture
            .prepare(&round.clone().with_round_keys(keys), 1, &[0]);
        uploads.push(enclave.fixture.parse_prefix(&round, &submission));
        enclave.replicas[3].set_paused(is_silent);
        let start = Instant::now();
        certify_batch(&quorum, &round, &uploads, &[(1, BatchRejection::Envelopes)]).await;
        assert!(
            start.elapsed() <= Duration::from_millis(max_ms),
            "{:?}",
            start.elapsed()
        );
    }
}

/// Each hostile upload seals to any subset of the replicas, and may also have a fault.
#[tokio::test(start_paused = true)]
async fn no_mix_of_hostile_uploads_and_one_faulty_replica_excludes_an_honest_upload() {
    for replica_count in [4, 6] {
        let (enclave, _, round) = start_round_with(replica_count).await;
        let (fixture, foreign_round) = (&enclave.fixture, enclave.fixture.derive_round(ROUND));
        let draw_bytes = |index: u64| Digest::hash_in_context("test", &index).0;
        let prepare_hostile = |index| {
            let [subset, fault_index, seed_index, ..] = draw_bytes(index).map(usize::from);
            let keys = (0..replica_count).map(|index| {
                [&round, &foreign_round][subset >> index & 1].round_keys()[index].clone()
            });
            let (sealed, seed_index) = (
                round.clone().with_round_keys(keys.collect()),
                seed_index % replica_count,
            );
            let submission = match fault_index % 4 {
                0 => fixture.prepare(&sealed, index, &[1]),
                1 => fixture.prepare_faulty(&sealed, index, &[1], Fault::WrongOpening),
                2 => fixture.prepare_faulty(
                    &sealed,
                    index,
                    &[1],
                    Fault::WrongBlinding { seed_index },
                ),
                _ => fixture.prepare_faulty(
                    &sealed,
                    index,
                    &[1],
                    Fault::WrongLinkShare { seed_index },
                ),
            };
            (
                fixture.parse_prefix(&round, &submission),
                fault_index % 4 == 0,
            )
        };
        let hostile = Vec::from_iter((1..65).map(prepare_hostile));
        let honest = prepare_uploads(&enclave, &round, &[None]).remove(0);
        for case_index in 0..40 {
            let [faulty_index, mode, size, offset, ..] = draw_bytes(case_index).map(usize::from);
            let (faulty, mode) = (&enclave.replicas[faulty_index % replica_count], mode % 10);
            faulty.set_fault(ReplicaFault::ALL.get(mode).copied());
            faulty.set_paused(mode == 8);
            let links = enclave.to_links().into_iter().zip(0..);
            let quorum = match mode {
                7 => connect_without(&enclave, &enclave.replicas, faulty_index % replica_count),
                _ => connect_links(
                    &enclave,
                    links.map(|(link, index)| jitter_link(link, [case_index as u32, index, 0])),
                ),
            };
            let selected = &hostile[offset % 33..][..size % 31 + 1];
            let mut uploads = vec![honest.clone()];
            uploads.extend(selected.iter().map(|(upload, _)| upload.clone()));
            let context =
                format!("replica_count {replica_count}, case_index {case_index}, mode {mode}");
            let start = Instant::now();
            let certification = quorum
                .certify_batch(&round, &uploads)
                .await
                .expect(&context);
            assert!(
                start.elapsed() < Duration::from_secs(5),
                "{context}: {:?}",
                start.elapsed()
            );
            let rejections = BTreeMap::from_iter(certification.rejections);
            assert_eq!(rejections.get(&0), None, "{context}");
            for (index, (_, is_valid)) in (1..).zip(selected) {
                assert!(*is_valid || rejections.contains_key(&index), "{context}");
            }
            certification
                .batch
                .unwrap()
                .certified
                .verify(&round)
                .unwrap();
            faulty.set_fault(None);
            faulty.set_paused(false);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_failed_replicas_fail_the_batch_with_their_errors() {
    let (enclave, quorum, round) = start_round().await;
    enclave.replicas[2].stop();
    enclave.replicas[3].set_paused(true);
    let uploads = prepare_uploads(&enclave, &round, &[None]);
    let message = quorum
        .certify_batch(&round, &uploads)
        .await
        .unwrap_err()
        .to_string();
    assert!(
        message.ends_with("replica 2: the replica is stopped; replica 3: no reply within 10s"),
        "{message}"
    );
}

/// Prepares an upload for each of `faults`, of the devices from 0 on.
pub fn prepare_uploads(
    enclave: &TestReplicas,
    round: &Round,
    faults: &[Option<Fault>],
) -> Vec<UploadPrefix> {
    let fixture = &enclave.fixture;
    let prepare_upload = |(index, fault): (u64, &Option<Fault>)| match *fault {
        None => fixture.prepare(round, index, &[1]),
        Some(fault) => fixture.prepare_faulty(round, index, &[1], fault),
    };
    ((0..).zip(faults).map(prepare_upload))
        .map(|submission| fixture.parse_prefix(round, &submission))
        .collect()
}

/// Requires a valid certificate of exactly the uploads that are not among the `expected` rejections.
pub async fn certify_batch(
    quorum: &Quorum,
    round: &Round,
    uploads: &[UploadPrefix],
    expected: &[(usize, BatchRejection)],
) -> Option<StoredBatch> {
    let certification = quorum.certify_batch(round, uploads).await.unwrap();
    assert_eq!(certification.rejections, expected);
    let accepted = (uploads.iter().enumerate())
        .filter(|(index, _)| expected.iter().all(|(rejected, _)| rejected != index));
    let entries = certification
        .batch
        .iter()
        .flat_map(StoredBatch::list_entries);
    assert!(entries.eq(accepted.map(|(_, upload)| upload.entry())));
    (certification.batch).inspect(|batch| batch.certified.verify(round).unwrap())
}

fn count_signed_batches(enclave: &TestReplicas) -> usize {
    enclave
        .replicas
        .iter()
        .map(|replica| replica.count_signed_batches())
        .sum()
}
