//! A hostile aggregator with a credential, and with the platform secret and the state of replica 0.

use std::sync::Arc;
use std::{fs, slice};

use onesum_cluster::{Backend, InitOptions, layout};
use onesum_crypto::{MaskedSum, ReplicaSum, RowSums, UnmaskError, verify_result};
use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_enclave::testing::extract_secrets;
use onesum_enclave::{Provision, Secret, StoredState};
use onesum_launcher::StateFile;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    BatchCertificate, BatchStatement, CertifiedBatch, Digest, Document, Envelope, MemberSet,
    MemberView, Outcome, Round, RoundKey, RoundSecretKey, Signed, SigningKey, UploadPrefix,
    VerificationError, VerifiedOutcome, Vote, open_sum,
};
use onesum_quorum::testing::{MemoryBatches, build_outcome};
use onesum_quorum::{BatchRejection, HttpLink};
use rayon::prelude::*;

use crate::harness::{AGGREGATORS, ENCLAVES, FLOOR, Service, apply_timeout, build_options};
use crate::phones::{Phone, certify_phones, prepare_unchecked_phone};

const NORM_BOUND: i32 = 1 << 20;

/// Every secret of one replica.
struct StolenReplica {
    platform_key: SigningKey,
    voting_key: SigningKey,
    ballot_key: SigningKey,
    round_key: RoundSecretKey,
}

impl Service {
    /// Returns the platform secret and the root secret of the replica `name`.
    pub fn steal_secrets(&self, name: &str) -> (Secret, Secret) {
        let path =
            (self.cluster.get_config_path(name)).with_file_name(layout::PLATFORM_SECRET_FILE);
        let secret = Secret::from_bytes(*fs::read(path).unwrap().last_chunk().unwrap());
        let root_secret = secret.derive_secret("onesum v1 enclave root secret", &[]);
        (secret, root_secret)
    }

    fn steal_replica(&self, replica_index: u8, round: &Round) -> StolenReplica {
        let name = ENCLAVES[usize::from(replica_index)];
        let (secret, root_secret) = self.steal_secrets(name);
        let platform_seed = secret.derive_secret("onesum v1 platform key", &[]);
        let file = StateFile::new(&self.cluster.get_data_directory(name)).load_state();
        let contents = file.unwrap().into_current().unwrap();
        let start = contents.windows(4).position(|magic| magic == b"1SSS");
        let state = StoredState::Current(contents[start.unwrap()..].to_vec());
        let (voting_key, trust) = (root_secret.derive_voting_key(), self.workspace.read_trust());
        let provision = Provision::new(&trust, replica_index, root_secret, state);
        let (ballot_key, round_key) = extract_secrets(&provision, round);
        StolenReplica {
            platform_key: SigningKey::from_seed(platform_seed.as_bytes()),
            voting_key,
            ballot_key,
            round_key,
        }
    }

    async fn call_replica(&self, replica_index: u8, request: &Request) -> Reply {
        let access = self.read_access();
        let links = HttpLink::connect_replicas(&access.enclave_urls, &access.internal_tls).unwrap();
        let call = request.encode_call(self.workspace.read_trust().task.id().0);
        let reply = apply_timeout(links[usize::from(replica_index)].send_request(call.into()));
        Reply::from_bytes(&reply.await.unwrap().frame).unwrap()
    }

    /// Returns the vote of a replica that checks the seeds of `upload`, but not its proof.
    async fn fetch_checker_vote(&self, index: u8, round: &Round, upload: &UploadPrefix) -> Vote {
        let request = Request::SignBatch {
            task_id: round.task().id(),
            round: round.number(),
            model_digest: round.model_digest(),
            verifies_proofs: false,
            uploads: vec![upload.to_view(index)],
        };
        match self.call_replica(index, &request).await {
            Reply::Batch(reply) => reply.vote.unwrap(),
            reply => panic!("{reply:?}"),
        }
    }

    /// Requires each honest replica to refuse `batch` for `expected_reason`.
    async fn expect_invalid(&self, round: &Round, batch: &CertifiedBatch, expected_reason: &str) {
        for index in 1..4 {
            let request = Request::AppendEntries {
                task_id: round.task().id(),
                round: round.number(),
                prefix: MemberSet::default(),
                is_closed: false,
                batches: vec![batch.to_view(index)],
            };
            let reply = self.call_replica(index, &request).await;
            assert!(
                matches!(&reply, Reply::Refused(Refusal::InvalidBatch { reason, .. }) if reason.contains(expected_reason)),
                "{reply:?}"
            );
        }
    }
}

fn sum_bodies(round: &Round, phones: &[Arc<Phone>]) -> MaskedSum {
    let bodies = (phones.iter()).map(|phone| &phone.upload.body[round.body_offset()..]);
    let mut sum = MaskedSum::new(&round.to_parameters());
    sum.add_bodies(&Vec::from_iter(bodies)).unwrap();
    sum
}

#[tokio::test(flavor = "multi_thread")]
async fn no_offset_above_the_bound_of_one_member_enters_a_verified_sum() {
    let mut service = Service::start(InitOptions {
        dimension: 4_000,
        norm_bound: Some(NORM_BOUND as u64),
        ..build_options(Backend::Local)
    })
    .await;
    let round = &service.wait_for_round(1).await.round;
    let (trust, layout) = (service.fetch_trust().await, round.task().layout());
    let devices = service.enroll_devices(FLOOR + 2);
    let prepare_phone = |device_index: usize, value, step| {
        let mut update = vec![0; layout.dimension()];
        (update.iter_mut().step_by(step)).for_each(|element| *element = value);
        prepare_unchecked_phone(round, &devices[device_index], update)
    };
    // One value is too large; or each run has the whole bound.
    assert!(layout.dimension().div_ceil(layout.values_per_run()) >= 4);
    for phone in [
        prepare_phone(FLOOR, 3 * NORM_BOUND, layout.dimension()),
        prepare_phone(FLOOR + 1, NORM_BOUND, layout.values_per_run()),
    ] {
        let result = service.build_client().upload(&phone.upload).await;
        assert_eq!(result.unwrap_err().code(), Some(ErrorCode::InvalidUpload));
    }

    service.kill_nodes(&AGGREGATORS);
    let (quorum, stolen) = (
        service.connect_quorum(trust.clone()),
        service.steal_replica(0, round),
    );
    let oversized = prepare_phone(0, 3 * NORM_BOUND, layout.dimension());
    let upload = oversized.parse_prefix(round);
    let certification = quorum.certify_batch(round, slice::from_ref(&upload)).await;
    assert_eq!(
        certification.unwrap().rejections,
        [(0, BatchRejection::Proof)]
    );

    // Honest replicas vote for its seeds, and the stolen key for its proof.
    let row_sums = upload.proof().row_commitments().to_vec();
    let row_sums_digest = Digest(onesum_crypto::compute_row_sums_digest(&row_sums));
    let (statement, link_digest) = (
        BatchStatement::new(round, [upload.entry()]),
        trust.task.link_digest().unwrap(),
    );
    let linked = statement.to_linked(link_digest, Some(row_sums_digest));
    let stolen_vote = Vote::sign(&linked, 0, &stolen.voting_key);
    let first = service.fetch_checker_vote(1, round, &upload).await;
    let second = service.fetch_checker_vote(2, round, &upload).await;
    for (verifier_votes, checker_votes, expected_reason) in [
        (vec![stolen_vote], vec![first, second], "verifier_votes"),
        (vec![stolen_vote, first], vec![second], "not certified"),
        (vec![stolen_vote; 2], vec![second], "not certified"),
    ] {
        let batch = CertifiedBatch {
            certificate: BatchCertificate {
                statement,
                link_digest,
                row_sums_digest,
                verifier_votes,
                checker_votes,
            },
            row_sums: row_sums.clone(),
            members: vec![upload.to_member()],
        };
        service.expect_invalid(round, &batch, expected_reason).await;
    }

    // The credential becomes a member at its bound, and then presents the oversized rows and body.
    let prepare_member = |index| match index {
        0 => prepare_phone(0, NORM_BOUND, layout.dimension()),
        _ => prepare_phone(index, 1, 1),
    };
    let mut phones: Vec<_> = (0..FLOOR).into_par_iter().map(prepare_member).collect();
    let mut batches = certify_phones(&quorum, round, &phones[..1]).await;
    let mut substituted = batches[0].certified.clone();
    substituted.row_sums = row_sums;
    (service.expect_invalid(round, &substituted, "not the certified ones")).await;

    batches.extend(certify_phones(&quorum, round, &phones[1..]).await);
    let source = Arc::new(MemoryBatches::default());
    (batches.into_iter()).for_each(|batch| source.push_batch(round.number(), batch));
    let members = source.get_members(round.number());
    let released = apply_timeout(quorum.release_sums(round, &members, source)).await;
    let released = released.unwrap();
    let open_bodies = |phones: &[_]| {
        let (release, masked_sum) = (&released.release, sum_bodies(round, phones));
        open_sum(&masked_sum, release, &released.row_sums, &released.sums())
    };
    let opened = open_bodies(&phones).unwrap();
    phones[0] = oversized;
    assert!(matches!(
        open_bodies(&phones),
        Err(UnmaskError::NoOpening { .. })
    ));
    let outcome = Outcome {
        verdict: opened.verdict,
        ..build_outcome(&released.release, Digest::default())
    };
    let mut expected = vec![FLOOR as i64 - 1; layout.dimension()];
    expected[0] += i64::from(NORM_BOUND);
    assert_eq!(
        outcome.open_rows(round.task(), &opened.result).unwrap(),
        expected
    );

    // The replicas certify an edited result, since they see only its digests.
    let fixture = Fixture {
        trust: trust.clone(),
        ..Fixture::with_parameters(|_| ())
    };
    let (outcome, result) = fixture.forge_result(&outcome, &opened.result, |values| {
        values[0] += 2 * i64::from(NORM_BOUND)
    });
    let certificate = apply_timeout(quorum.decide_outcome(&outcome))
        .await
        .unwrap();
    let verified = VerifiedOutcome::new(certificate, &trust.task, round.number()).unwrap();
    let Err(VerificationError::Fraud(proof)) = verified.verify_sum(&result) else {
        panic!("the edited result gives no proof of fraud");
    };
    assert_eq!(proof.verify(&trust).unwrap().row_index, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn secrets_of_one_replica_unmask_no_update_and_those_of_two_do() {
    let service = Service::start(build_options(Backend::Local)).await;
    let mut cohort = service.wait_for_round(1).await;
    let (round, trust) = (&cohort.round.clone(), service.fetch_trust().await);
    let victim = service.prepare_phones(round, 1);
    cohort.upload_all(&service.build_client(), &victim).await;
    let (upload, stolen) = (
        victim[0].parse_prefix(round),
        service.steal_replica(0, round),
    );
    let (task_id, parameters) = (round.task().id(), round.to_parameters());
    let sum_seeds = |view: &MemberView, index: u8, key: &RoundSecretKey| {
        let mut sum = ReplicaSum::new(&parameters, index.into()).unwrap();
        (sum.add_seeds(&view.open_seeds(round, index, key).ok()?)).unwrap();
        Some(sum)
    };
    let get_view = |index| upload.to_view(index).member;
    let own_sum = sum_seeds(&get_view(0), 0, &stolen.round_key).unwrap();
    assert!((1..4).all(|index| sum_seeds(&get_view(index), index, &stolen.round_key).is_none()));

    // It signs its own round key for every index, and asks each honest replica to forward to it.
    let announcement = service.connect_quorum(trust.clone());
    let announcement = announcement
        .fetch_announcement(round.number())
        .await
        .unwrap();
    let mut forwarded = Vec::new();
    for recipient_index in 0..6 {
        let mut attestation = announcement.round_keys[0].statement.attestation;
        attestation.replica_index = recipient_index;
        let recipient = RoundKey::sign(
            announcement.certificate.link_digest,
            round.descriptor(),
            &stolen.round_key.to_public_key(),
            &Signed::sign(attestation, &stolen.platform_key),
            &stolen.voting_key,
            &stolen.ballot_key,
        );
        for sender_index in 1..4 {
            let request = Request::ForwardSeeds {
                task_id,
                round: round.number(),
                model_digest: round.model_digest(),
                recipient: Box::new(recipient.clone()),
                members: vec![get_view(sender_index)],
            };
            match (
                recipient_index,
                service.call_replica(sender_index, &request).await,
            ) {
                (0, Reply::Envelopes(mut envelopes)) => {
                    forwarded.push((sender_index, envelopes.remove(0).unwrap()));
                }
                (1.., Reply::Refused(Refusal::UntrustedRecipient(_))) => {}
                (_, reply) => panic!("recipient_index {recipient_index}: {reply:?}"),
            }
        }
        // A device refuses that key at an honest replica's index too.
        if (1..4).contains(&recipient_index) {
            let mut forged = announcement.clone();
            forged.round_keys[usize::from(recipient_index)] = recipient;
            assert!(forged.verify(&trust).is_err());
        }
    }
    // An envelope opens only at its exact size, so the replies hold no seed beyond its own.
    for pair in forwarded.windows(2) {
        let view = MemberView {
            envelope: Envelope::Forwarded([pair[0].clone(), pair[1].clone()]),
            ..get_view(0)
        };
        let sum = sum_seeds(&view, 0, &stolen.round_key).unwrap();
        assert!(sum.to_bytes() == own_sum.to_bytes());
    }

    // No honest replica describes or gives the sums of the victim alone.
    let (number, members) = (round.number(), MemberSet::from_entries([upload.entry()]));
    for index in 1..4 {
        let request = Request::DescribeRelease {
            task_id,
            round: number,
            members,
        };
        let reply = service.call_replica(index, &request).await;
        assert!(
            matches!(reply, Reply::Refused(Refusal::MemberCountOutOfRange { .. })),
            "{reply:?}"
        );
        let request = Request::ReleaseKey {
            task_id,
            round: number,
        };
        let reply = service.call_replica(index, &request).await;
        assert_eq!(reply, Reply::Refused(Refusal::NoRelease));
    }

    let row_sums = RowSums::from_bytes(parameters.layout(), upload.proof().row_commitments());
    let (masked_sum, row_sums) = (sum_bodies(round, &victim), row_sums.unwrap());
    assert!(
        masked_sum
            .unmask(slice::from_ref(&own_sum), 1, &row_sums)
            .is_err()
    );
    let second_sum = sum_seeds(&get_view(1), 1, &service.steal_replica(1, round).round_key);
    let result = masked_sum
        .unmask(&[own_sum, second_sum.unwrap()], 1, &row_sums)
        .unwrap();
    let sum = verify_result(parameters.layout(), &result.certified, &result.bytes).unwrap();
    assert_eq!(sum.values, cohort.sum);
}
