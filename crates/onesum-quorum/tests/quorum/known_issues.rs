//! Promises that the README's known issues break. Each test panics at its promise's assertion.

use onesum_crypto::testing::MemoryUpload;
use onesum_crypto::{RunningSum, check_batch};
use onesum_enclave::{Sealer, Secret};
use onesum_protocol::testing::prepare_oversized_submission;
use onesum_protocol::{
    MaskedSum, Round, RoundChallenge, RoundSecretKey, Submission, encode_sum, sum_commitments,
};
use onesum_quorum::testing::{TestReplicas, share_members};
use onesum_quorum::{Quorum, ReplicaError};

use crate::harness::*;

/// Adds `submissions` as a hostile aggregator can.
fn sum_without_validation(round: &Round, submissions: &[Submission]) -> MaskedSum {
    let (challenge, parameters) = (RoundChallenge::new(round, &[0; 32]), round.to_parameters());
    let (mut uploads, mut entries) = (Vec::new(), Vec::new());
    for Submission { entry, body, .. } in submissions {
        let mut validator = challenge.create_validator(&round.validate_entry(entry).unwrap());
        validator.update(body);
        let proven = validator.finalize().unwrap().skip_proof();
        uploads.push(MemoryUpload { proven, body });
        entries.push(*entry);
    }
    let mut sum = RunningSum::new(&parameters);
    sum.add_batch(check_batch(&parameters, uploads).unwrap().accepted)
        .unwrap();
    let commitment_sum = sum_commitments(&entries).unwrap();
    MaskedSum(sum.close(entries.len() as u32, &commitment_sum).unwrap())
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an aggregator's offset verifies")]
async fn no_sum_verifies_with_a_member_that_the_aggregator_did_not_validate() {
    let enclave = TestReplicas::with_parameters(|parameters| parameters.norm_bound = Some(1_000));
    let (enclave, quorum, round) = start_round_on(enclave).await;
    let fixture = &enclave.fixture;
    let mut submissions =
        Vec::from_iter((0..999).map(|index| fixture.prepare(&round, index, &[1])));
    let oversized = prepare_oversized_submission(&round, &fixture.derive_device(999), &[1], 1_000);
    submissions.push(oversized.unwrap());

    let masked_sum = sum_without_validation(&round, &submissions);
    let entries = Vec::from_iter(submissions.iter().map(|submission| submission.entry));
    let members = share_members(&entries);
    let released = quorum
        .release_key(&round, &members, masked_sum.compute_digest())
        .await;
    if let Ok((release, key)) = released
        && let Ok(opened) = masked_sum.open_sum(&release, &key)
    {
        assert!(opened.result.starts_with(&encode_sum(&[1_000_999])));
        panic!("known issue: an aggregator's offset verifies at 1,000 times the norm bound");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: one replica's state gives a later round's key")]
async fn the_secrets_of_one_replica_give_no_round_key() {
    let (enclave, quorum, _) = start_round().await;
    let task = &enclave.fixture.trust.task;
    let sealed_state = enclave.replicas[0].take_snapshot().0.unwrap();
    let sealer = Sealer::new(&Secret::from_bytes([0; 32]), task);
    let state = borsh::to_vec(&sealer.unseal_state(&sealed_state).unwrap().1).unwrap();

    let next_round = fetch_round(&enclave, &quorum, ROUND.next()).await;
    for candidate in state.windows(32) {
        let seed = Secret::from_bytes(candidate.try_into().unwrap())
            .derive_secret("onesum v1 ratchet step", &[])
            .derive_secret("onesum v1 round key", &task.digest().0);
        assert_ne!(
            RoundSecretKey::derive(seed.as_bytes()).public_key(),
            next_round.descriptor().round_public_key,
            "known issue: one replica's state gives a later round's key"
        );
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the original has lost its empty replica")]
async fn a_recovered_copy_leaves_an_empty_replica_of_the_original_in_its_epoch() {
    let (original, quorum, _) = start_round().await;
    let copy = start_recovered_copy().await;
    original.replicas[3].wipe();
    let mut links = copy.to_links();
    links[3] = original.replicas[3].clone();
    Quorum::with_links(copy.fixture.trust.clone(), links)
        .probe_replicas()
        .await;
    assert_ne!(
        quorum.probe_replicas().await[3],
        Err(ReplicaError::LaterEpoch(copy.fixture.trust.task.to_chain())),
        "known issue: the original has lost its empty replica"
    );
}
