//! Message bounds, and seeded mutation fuzzing of every decoder and the state machine.

mod common;

use std::collections::BTreeMap;

use common::*;
use onesum_enclave::host::{EnclaveFrame, HostFrame, read_frame, write_frame};
use onesum_enclave::message::{
    Acceptor, Call, MAX_APPEND_COUNT, MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Reply, Request, Subject,
    Value, Watermark,
};
use onesum_enclave::{Provision, SealedUpdate, Secret, StartReport, StoredState};
use onesum_protocol::testing::fingerprint_layout;
use onesum_protocol::{AbortReason, Digest, Document, RoundChallenge, Signed};
use onesum_quorum::testing::build_query;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

#[test]
fn a_map_decodes_only_with_strictly_ascending_keys() {
    for (subjects, is_canonical) in [
        ([Subject::Release, Subject::Outcome], true),
        ([Subject::Outcome, Subject::Release], false),
        ([Subject::Outcome; 2], false),
    ] {
        let pairs = subjects.map(|subject| (subject, Acceptor::default()));
        let bytes = borsh::to_vec(&pairs[..]).unwrap();
        let acceptors = borsh::from_slice::<BTreeMap<Subject, Acceptor>>(&bytes);
        assert_eq!(acceptors.is_ok(), is_canonical, "{subjects:?}");
    }
}

#[test]
fn longest_messages_fit_their_bounds() {
    let append = build_append(ROUND, 0, &get_members(ROUND).entries()[..MAX_APPEND_COUNT]);
    assert!(append.encode_call(&FIXTURE.trust.task).len() <= MAX_REQUEST_BYTES);
    let key = FED_REPLICA
        .clone()
        .handle_request(&build_key_request(*RELEASE));
    assert!((64 << 10..=MAX_REPLY_BYTES).contains(&key.to_bytes().len()));
    write_frame(
        &mut Vec::new(),
        &EnclaveFrame::Reply(0, vec![0; MAX_REPLY_BYTES]),
    )
    .unwrap();
    let error = read_frame::<HostFrame>(&mut [0xff; 4].as_slice())
        .err()
        .unwrap();
    assert!(error.to_string().contains("the limit is"), "{error}");
}

#[test]
fn decoders_accept_only_canonical_encodings() {
    let requests = list_requests();
    let replies = (requests.iter()).map(|request| FED_REPLICA.clone().handle_request(request));
    let provision = Provision::new(
        &FIXTURE.trust,
        Secret::from_bytes([1; 32]),
        StoredState::Current(vec![1; 9]),
        Digest::default(),
    );
    let identity = inspect_replica(&FED_REPLICA).identity;
    let sandbox_report = borsh::from_slice(&[1, 0]).unwrap();
    fuzz_decoder(&replies.collect::<Vec<_>>());
    fuzz_decoder(&list_calls());
    fuzz_decoder(&[
        HostFrame::Provision(provision),
        HostFrame::Identity(identity),
        HostFrame::Request(7, vec![1; 9]),
        HostFrame::Permit(Some(Digest::default())),
    ]);
    fuzz_decoder(&[
        EnclaveFrame::LoadProvision,
        EnclaveFrame::Ready(sandbox_report, StartReport::Discarded("corrupt".into())),
        EnclaveFrame::StoreState(SealedUpdate {
            sealed_state: vec![1; 9],
            active_epoch: Some(Digest::default()),
        }),
    ]);
}

#[test]
fn mutated_request_sequences_keep_the_invariants() {
    let corpus: Vec<_> = list_calls().iter().map(Document::to_bytes).collect();
    let mut vote_count = 0;
    for seed in 0..400 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut replica = FED_REPLICA.clone();
        let mut votes = BTreeMap::new();
        for _ in 0..40 {
            let bytes = match rng.random_ratio(1, 4) {
                true => corpus.choose(&mut rng).unwrap().clone(),
                false => mutate_bytes(&corpus, &mut rng),
            };
            let Ok(Call { request, .. }) = Call::from_bytes(&bytes) else {
                continue;
            };
            let fingerprint = compute_fingerprint(&replica);
            match (replica.handle_request(&request), &request) {
                (Reply::Refused(_), _) => {
                    assert_eq!(compute_fingerprint(&replica), fingerprint, "seed {seed}")
                }
                (Reply::Key(_), _) => {
                    assert_eq!(request, build_key_request(*RELEASE), "seed {seed}")
                }
                (_, Request::SignOutcome(_)) => {
                    assert_eq!(request, build_sign_request(*PUBLISHED), "seed {seed}")
                }
                (_, Request::CastVote(vote)) => {
                    if let Value::Release(Some(release)) = vote.value {
                        assert!(release.members.count >= 1_000, "seed {seed}");
                    }
                    let ballot = (vote.round, vote.value.subject(), vote.ballot.number());
                    assert_eq!(
                        *votes.entry(ballot).or_insert(vote.value),
                        vote.value,
                        "seed {seed}"
                    );
                }
                _ => {}
            }
        }
        vote_count += votes.len();
    }
    assert!(vote_count > 200, "only {vote_count} votes were reached");
}

fn list_calls() -> Vec<Call> {
    let task_digest = FIXTURE.trust.task.digest();
    let to_call = |request| Call {
        task_digest,
        replica_index: None,
        ratchet_id: None,
        incarnations: None,
        request,
    };
    list_requests().into_iter().map(to_call).collect()
}

/// One or more valid requests of every kind, for [`FED_REPLICA`].
fn list_requests() -> Vec<Request> {
    let watermark = Watermark {
        task_digest: FIXTURE.trust.task.digest(),
        round: ROUND,
        members: RELEASE.members,
        exclusion: onesum_enclave::message::Exclusion::None,
    };
    let registry = inspect_replica(&start_caught_up(1))
        .status
        .unwrap()
        .statement
        .registry;
    let round = &ROUNDS[0].0;
    let challenge = RoundChallenge::new(round, &[1; 32]);
    vec![
        Request::GetStatus {
            challenge: Digest([1; 32]),
            recipient: inspect_replica(&start_replica(1, 0, None)).to_recipient(),
        },
        build_catch_up(&FED_REPLICA, [1, 2].map(start_from_genesis).each_ref()).unwrap(),
        Request::DescribeRound(ROUND),
        build_append(ROUND, 1_000, &get_members(ROUND).entries()[1_000..1_001]),
        build_append(ROUND.next(), 0, &get_members(ROUND.next()).entries()[..2]),
        Request::ResetEntries {
            round: ROUND,
            expected: get_prefix_set(ROUND, 1_001),
        },
        build_release_request(ROUND, 1_000),
        build_release_request(ROUND, 1_001),
        Request::Register(registry.registrations[1].clone().unwrap()),
        Request::DescribeRelease {
            round: ROUND,
            members: RELEASE.members,
            masked_sum_digest: MASKED_SUM_DIGEST,
        },
        Request::ValidateUpload(build_query(&FIXTURE, round, &challenge, 0)),
        Request::EndorseBallot(build_ballot(1)),
        build_vote(build_abort_value(0), 1),
        build_hold(Value::Release(Some(*RELEASE)), 0),
        build_key_request(*RELEASE),
        build_outcome_request(*PUBLISHED, Some(*RELEASE)),
        build_sign_request(*PUBLISHED),
        Request::SwapWatermark {
            expected: None,
            new: Signed::sign(watermark, &FIXTURE.receipt_key),
        },
        build_outcome_request(build_abort(None, AbortReason::TooFewMembers, 0), None),
        build_outcome_request(
            build_abort(Some(&PUBLISHED), AbortReason::StorageLost, 0),
            None,
        ),
        Request::AdoptOutcome(FIXTURE.certify(*PUBLISHED)),
    ]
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
            "enclave call 6: 8cc95dff",
            "enclave reply 6: ab3f206b",
            "host frame 3: 7dc072f8",
            "enclave frame 2: 79ece281"
        ]
    );
}
