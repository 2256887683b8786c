//! Message bounds, and seeded mutation fuzzing of every decoder and the state machine.

use std::collections::BTreeMap;

use onesum_crypto::{Header, MAX_CLIENTS, MAX_DIMENSION, ReplicaSum, RowSums};
use onesum_enclave::host::{EnclaveFrame, HostFrame, read_frame, write_frame};
use onesum_enclave::message::{
    Call, CallKind, MAX_APPEND_COUNT, MAX_ORDERED_REQUEST_BYTES, MAX_REPLY_BYTES,
    MAX_REQUEST_BYTES, Refusal, Reply, Request, TaskStatus, WatermarkSwap, count_max_batches,
    count_max_uploads,
};
use onesum_enclave::testing::TestReplica;
use onesum_enclave::{Platform, SealedUpdate, StartReport};
use onesum_log::Command;
use onesum_protocol::testing::{Fixture, fingerprint_layout};
use onesum_protocol::{Digest, Document, Envelope, MemberView, TaskId, UploadView};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::common::*;

/// The spec with the larger uploads can have the smaller proofs.
#[test]
fn a_full_batch_fits_a_request_before_and_after_a_reshape() {
    let shapes = [(2_000_000, 32), (3_000_000, 8)];
    let fixtures = shapes.map(|shape| {
        Fixture::with_parameters(|parameters| (parameters.dimension, parameters.value_bits) = shape)
    });
    let [wide, narrow] = fixtures.each_ref().map(|fixture| &fixture.trust.task);
    assert!(wide.compute_upload_size(4) > narrow.compute_upload_size(4));
    assert!(count_max_uploads(wide) > count_max_uploads(narrow));
    for (fixture, shape) in fixtures.iter().zip(shapes.into_iter().rev()) {
        let reshaped = fixture.reshape_task(9, |spec| (spec.dimension, spec.value_bits) = shape);
        assert_eq!(
            count_max_uploads(&reshaped.trust.task),
            count_max_uploads(narrow)
        );
    }
}

#[test]
fn a_map_decodes_only_with_strictly_ascending_keys() {
    let task = FOUR.replicas[0].get_status().tasks[&FOUR.task_id()].clone();
    for (keys, is_canonical) in [([0, 1], true), ([1, 0], false), ([1, 1], false)] {
        let pairs = keys.map(|key| (TaskId(Digest([key; 32])), task.clone()));
        let bytes = borsh::to_vec(&pairs[..]).unwrap();
        let tasks = borsh::from_slice::<BTreeMap<TaskId, TaskStatus>>(&bytes);
        assert_eq!(tasks.is_ok(), is_canonical, "{keys:?}");
    }
}

#[test]
fn frames_and_calls_have_bounded_lengths() {
    let request = HostFrame::Request(0, vec![0; MAX_REQUEST_BYTES]);
    write_frame(&mut Vec::new(), &request).unwrap();
    write_frame(
        &mut Vec::new(),
        &EnclaveFrame::Reply(0, vec![0; MAX_REPLY_BYTES]),
    )
    .unwrap();
    let error = read_frame::<HostFrame>(&mut [0xff; 4].as_slice())
        .err()
        .unwrap();
    assert!(error.to_string().contains("the limit is"), "{error}");
    let request = build_mark_swap(FOUR.epoch(), None, &sign_mark(1, MAX_ORDERED_REQUEST_BYTES));
    let refusal = expect_refusal(&FOUR.replicas[0], &request);
    assert!(
        refusal
            .to_string()
            .ends_with(&MAX_ORDERED_REQUEST_BYTES.to_string()),
        "{refusal}"
    );
}

#[test]
fn fullest_requests_and_the_key_fit_their_bounds_in_every_layout() {
    let dimensions = [
        1,
        1_000,
        200_000,
        2_000_000,
        5_000_000,
        MAX_DIMENSION as u32,
    ];
    for (dimension, max_clients, replica_count) in dimensions.into_iter().flat_map(|dimension| {
        [
            (dimension, 1_000, 4),
            (dimension, 40_000, 4),
            (dimension, MAX_CLIENTS, 6),
        ]
    }) {
        let fixture = Fixture::with_replica_count(replica_count, |parameters| {
            (parameters.dimension, parameters.max_clients) = (dimension, max_clients);
        });
        let round = fixture.derive_round(ROUND);
        let (task, parameters) = (round.task(), round.to_parameters());
        let forwarded = |index| (index, vec![0; parameters.forwarded_envelope_size()]);
        let mut batch = MEMBERS.batches[0].to_view(0);
        let member = MemberView {
            header: vec![0; Header::get_encoded_size(&parameters)],
            envelope: Envelope::Forwarded([1, 2].map(forwarded)),
            ..batch.members.remove(0)
        };
        batch.row_sums = vec![0; RowSums::get_encoded_size(task.layout())];
        let key_size = ReplicaSum::get_encoded_size(&parameters) + batch.row_sums.len();
        assert!(key_size + 64 <= MAX_REPLY_BYTES, "{dimension}");
        let batch_count = count_max_batches(batch.row_sums.len());
        batch.members = vec![member.clone(); MAX_APPEND_COUNT.div_ceil(batch_count)];
        let upload = UploadView {
            member,
            proof: vec![0; parameters.proof_size()],
        };
        assert!(count_max_uploads(task) > 0, "{dimension}");
        for request in [
            build_sign_request(&round, vec![upload; count_max_uploads(task)], true),
            Request::AppendEntries {
                is_closed: false,
                task_id: task.id(),
                round: ROUND,
                prefix: Default::default(),
                batches: vec![batch; batch_count],
            },
        ] {
            assert!(
                request.encode_call(task.id().0).len() <= MAX_REQUEST_BYTES,
                "{dimension}"
            );
        }
    }
}

#[test]
fn kind_follows_the_request_and_only_the_named_replica_answers() {
    for mut call in list_calls() {
        let expected = match call.request {
            Request::SignBatch { .. }
            | Request::AppendEntries { .. }
            | Request::ForwardSeeds { .. }
            | Request::CheckSeeds { .. } => CallKind::Job,
            Request::Log(_) | Request::OfferForLink { .. } => CallKind::Log,
            Request::GetStatus { .. } => CallKind::Status,
            _ => CallKind::Other,
        };
        let send_call = |call: &Call| {
            assert_eq!(CallKind::from_encoded(&call.to_bytes()), expected);
            Reply::from_bytes(&FOUR.replicas[0].clone().0.handle_frame(&call.to_bytes())).unwrap()
        };
        call.replica_index = Some(1);
        assert_eq!(send_call(&call), Reply::Refused(Refusal::OtherReplica(0)));
        (call.replica_index, call.deployment_id) = (None, Digest::default());
        assert_eq!(send_call(&call), Reply::Refused(Refusal::OtherDeployment));
    }
}

#[test]
fn decoders_accept_only_canonical_encodings() {
    let (calls, replica) = (list_calls(), &FED.replicas[0]);
    let replies = (calls.iter()).map(|call| send_request(replica, &call.request));
    let sandbox_report = borsh::from_slice(&[1, 0]).unwrap();
    fuzz_decoder(&replies.collect::<Vec<_>>());
    fuzz_decoder(&calls);
    fuzz_decoder(&[
        HostFrame::Provision(replica.platform().clone().load_provision().unwrap()),
        HostFrame::Attestation(replica.fetch_status(Digest::default()).attestation),
        HostFrame::Request(7, vec![1; 9]),
        HostFrame::Permits(onesum_enclave::Permits {
            unused: Some(Digest::default()),
            recoveries: vec![Digest::default()],
        }),
    ]);
    fuzz_decoder(&[
        EnclaveFrame::LoadProvision,
        EnclaveFrame::JobStarted(7),
        EnclaveFrame::Ready(sandbox_report, StartReport::Discarded("corrupt".into())),
        EnclaveFrame::StoreState(SealedUpdate {
            sealed_state: vec![1; 9],
            is_member: true,
            used_permit: Some(Digest::default()),
        }),
    ]);
}

/// Returns the replies to an empty append, for both rounds that can have an accumulator.
fn list_progress(replica: &mut TestReplica) -> [Reply; 2] {
    [ROUND, ROUND.advance_by(1)].map(|round| {
        replica.handle_request(&Request::AppendEntries {
            task_id: FOUR.task_id(),
            round,
            prefix: Default::default(),
            batches: Vec::new(),
            is_closed: false,
        })
    })
}

#[test]
fn mutated_request_sequences_keep_the_invariants() {
    let corpus: Vec<_> = list_calls().iter().map(Document::to_bytes).collect();
    let released_key = send_request(&RELEASED.replicas[0], &build_key_request(&FOUR, ROUND));
    let (mut vote_count, mut key_count) = (0, 0);
    for seed in 0..600 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut replica = FED.replicas[0].clone();
        let mut votes = BTreeMap::new();
        for _ in 0..40 {
            let bytes = match rng.random_ratio(1, 2) {
                true => corpus.choose(&mut rng).unwrap().clone(),
                false => mutate_bytes(&corpus, &mut rng),
            };
            let Ok(Call { request, .. }) = Call::from_bytes(&bytes) else {
                continue;
            };
            let stored_state = replica.platform().stored_state.clone();
            let progress = list_progress(&mut replica);
            match (replica.handle_request(&request), request) {
                (reply, _) if !is_accepted(&reply) => {
                    assert!(
                        replica.platform().stored_state == stored_state,
                        "seed {seed}"
                    );
                    assert_eq!(list_progress(&mut replica), progress, "seed {seed}");
                }
                (reply @ Reply::Key { .. }, _) => {
                    assert!(reply == released_key, "seed {seed}");
                    key_count += 1;
                }
                (
                    _,
                    Request::Log(onesum_log::Request::CastVote {
                        state_digest,
                        ballot,
                        command,
                        ..
                    }),
                ) => {
                    if let Command::Release {
                        release: Some(release),
                        ..
                    } = &command
                    {
                        assert!(release.members.count >= 1_000, "seed {seed}");
                    }
                    let vote = votes.entry((state_digest, ballot.number));
                    assert_eq!(*vote.or_insert(command.clone()), command, "seed {seed}");
                }
                _ => {}
            }
        }
        vote_count += votes.len();
    }
    assert!(
        vote_count > 200 && key_count > 10,
        "{vote_count} votes, {key_count} keys"
    );
}

/// One or more valid calls of every kind, for replica 0 of [`FED`].
fn list_calls() -> Vec<Call> {
    let (task_id, round, replica) = (FOUR.task_id(), ROUND, &FED.replicas[0]);
    let mut longer = replica.clone();
    MEMBERS.feed_replica(&mut longer, 1_000..1_001);
    let longer_release = describe_release(&longer, round, MEMBERS.get_set(1_001));
    let mut finished = RELEASED.clone();
    let outcome_command = finished.build_outcome_command(build_published(&RELEASE));
    finished.decide_command(outcome_command.clone());
    let submissions = [FOUR.fixture.prepare(&MEMBERS.round, 0, &[7])];
    let members = MEMBERS.batches.last().unwrap().to_view(0).members;
    let status = replica.fetch_status(Digest::default());
    let requests = [
        build_sign_request(
            &MEMBERS.round,
            build_views(&FOUR, &MEMBERS.round, &submissions, 0),
            true,
        ),
        MEMBERS.build_append(0, 1_000..1_001),
        Request::ForwardSeeds {
            task_id,
            round,
            model_digest: MODEL,
            recipient: Box::new(FOUR.fetch_announcement(round).round_keys.remove(1)),
            members: members.clone(),
        },
        Request::CheckSeeds {
            task_id,
            round,
            model_digest: MODEL,
            members,
        },
        build_vote_request(&FOUR, build_release_command(Some(*RELEASE))),
        build_vote_request(&FOUR, build_release_command(Some(longer_release))),
        build_vote_request(&FOUR, build_release_command(None)),
        build_vote_request(&RELEASED, outcome_command),
        build_adoption(RELEASED.state().certified()),
        build_adoption(finished.state().certified()),
        Request::OfferForLink {
            base: Box::new(FOUR.to_recovery_base(&[])),
            recovery_count: 1,
        },
        Request::GetStatus {
            challenge: Digest([1; 32]),
        },
        replica.build_catch_up(&FOUR.replicas[1..3]),
        Request::DescribeRound { task_id, round },
        Request::ResetEntries {
            task_id,
            round,
            expected: longer_release.members,
        },
        build_describe_release(replica, round, RELEASE.members),
        build_key_request(&FOUR, round),
        build_swap(FOUR.epoch(), None, &sign_watermark(&FOUR, round, 1)),
        build_mark_swap(FOUR.epoch(), None, &sign_mark(1, 9)),
        Request::ConfirmState {
            task_id,
            unconfirmed_start: status.boot_nonce,
        },
        Request::ConfirmRepair {
            task_id,
            ballot_key: status.attestation.statement.ballot_key,
        },
        Request::SwapWatermarks(vec![WatermarkSwap {
            epoch: FOUR.epoch(),
            mark_digest: None,
            expected: None,
            new: sign_watermark(&FOUR, round, 2),
        }]),
    ];
    let to_call = |request| Call {
        confirmed_task: None,
        deployment_id: task_id.0,
        replica_index: None,
        request,
    };
    requests.map(to_call).into()
}

/// Mutates whole frames, so that the length prefix is covered along with the document.
fn fuzz_decoder<T: Document>(documents: &[T]) {
    let encode_frame = |document: &T| {
        let mut frame = Vec::new();
        write_frame(&mut frame, document).unwrap();
        frame
    };
    let corpus: Vec<_> = documents.iter().map(encode_frame).collect();
    let mut rng = StdRng::seed_from_u64(0);
    let mut accepted_count = 0;
    for _ in 0..10_000 {
        let bytes = mutate_bytes(&corpus, &mut rng);
        if let Ok(document) = read_frame::<T>(&mut bytes.as_slice()) {
            assert!(bytes.starts_with(&encode_frame(&document)), "{}", T::NAME);
            accepted_count += 1;
        }
    }
    assert!(
        (100..10_000).contains(&accepted_count),
        "{}: {accepted_count}",
        T::NAME
    );
}

fn mutate_bytes(corpus: &[Vec<u8>], rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = corpus.choose(rng).unwrap().clone();
    // Tags and lengths are mostly near the start.
    let limit = *[56, usize::MAX].choose(rng).unwrap();
    let index = rng.random_range(..bytes.len().min(limit));
    match rng.random_range(0..5) {
        0 => bytes[index] ^= 1 << rng.random_range(0..8),
        1 => bytes[index..]
            .iter_mut()
            .take(8)
            .for_each(|byte| *byte = 0xff),
        2 => bytes.truncate(index),
        3 => bytes.insert(index, rng.random()),
        _ => {
            let other = corpus.choose(rng).unwrap();
            bytes.splice(index.., other.iter().copied().skip(index));
        }
    }
    bytes
}

#[test]
fn no_format_changes_without_its_version() {
    let actual = vec![
        fingerprint_layout::<Call>(),
        fingerprint_layout::<Reply>(),
        fingerprint_layout::<HostFrame>(),
        fingerprint_layout::<EnclaveFrame>(),
    ];
    assert_eq!(
        actual,
        [
            "enclave call 13: 5f94d6a6",
            "enclave reply 13: 0827d2ff",
            "host frame 5: dded6f58",
            "enclave frame 4: bbc76fcb"
        ]
    );
}
