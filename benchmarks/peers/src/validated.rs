//! onesum with four replicas, and the validation of every upload. Signatures are left out.

use anyhow::ensure;
use onesum_crypto::{
    BatchVerifier, BodyValidator, CheckedSeeds, CommitmentTable, CommittedUpdate, ExpandedProof,
    Layout, MaskedSum, Proof, ReplicaSum, RoundParameters, RoundSecretKey, RowSums, SeedChecker,
    UploadAttempt, verify_result,
};

use crate::{Cost, allocate_resident, measure_cpu};

const DEVICE_ID: &[u8] = b"device";
const REPLICA_COUNT: usize = 4;
/// The replicas that check an upload's seeds before its receipt, and those that also verify its proof.
const SIGNER_COUNT: usize = 3;
const VERIFIER_COUNT: usize = 2;

/// Returns the verified sum of `updates`. They form one batch, whose fixed cost they share.
pub fn run_round(layout: &Layout, updates: &[Vec<i32>]) -> anyhow::Result<(Vec<i64>, Cost)> {
    let round = RoundParameters::new(layout, REPLICA_COUNT, &[0; 32], &[0; 32])?;
    let keys: [_; REPLICA_COUNT] = std::array::from_fn(|_| RoundSecretKey::derive(&rand::random()));
    let round_keys = keys.each_ref().map(|key| Some(key.to_public_key()));
    let (table, mut cost) = (CommitmentTable::get_shared(layout), Cost::default());
    let checker = measure_cpu(&mut cost.round, || SeedChecker::new(&round))?;
    let mut verifiers = (0..VERIFIER_COUNT)
        .map(|_| BatchVerifier::new(&round))
        .collect::<Result<Vec<_>, _>>()?;
    let mut seed_batches = [(); SIGNER_COUNT].map(|()| checker.start_batch());
    let mut replica_sums = (0..REPLICA_COUNT)
        .map(|index| ReplicaSum::new(&round, index))
        .collect::<Result<Vec<_>, _>>()?;
    let mut bodies = Vec::new();
    for update in updates {
        let mut body = allocate_resident(layout.body_size());
        let (id, envelopes, proof) = measure_cpu(&mut cost.client, || {
            let update = CommittedUpdate::new(&table, update, &[], &rand::random())?;
            let attempt =
                UploadAttempt::new(&round, &round_keys, DEVICE_ID, &update, &rand::random(), 0)?;
            let proof = attempt.prepare_upload(&mut body)?.to_bytes();
            anyhow::Ok((*attempt.id(), attempt.envelopes().to_vec(), proof))
        })?;
        cost.upload_bytes += envelopes.concat().len() + proof.len() + body.len();
        let header = measure_cpu(&mut cost.server, || {
            let proof = Proof::from_bytes(&id, &proof)?;
            let mut validator = BodyValidator::new(&proof)?;
            validator.update(&body);
            validator.finalize()?;
            anyhow::Ok(proof.to_header())
        })?;
        measure_cpu(&mut cost.trusted, || {
            let open_seeds = |index: usize| {
                CheckedSeeds::open_envelope(&header, index, &keys[index], &envelopes[index])
            };
            for (index, seed_batch) in seed_batches.iter_mut().enumerate() {
                let proof = ExpandedProof::new(Proof::from_bytes(&id, &proof)?);
                seed_batch.add_upload(&proof, &open_seeds(index)?)?;
                if let Some(verifier) = verifiers.get_mut(index) {
                    verifier.add_proof(&proof);
                }
            }
            for (index, sum) in replica_sums.iter_mut().enumerate() {
                sum.add_seeds(&open_seeds(index)?)?;
            }
            anyhow::Ok(())
        })?;
        bodies.push(body);
    }
    let row_sums = measure_cpu(&mut cost.trusted, || {
        for seed_batch in seed_batches {
            ensure!(
                seed_batch.finalize().is_empty(),
                "some seeds contradict their proof"
            );
        }
        let mut encoded_sums = Vec::new();
        for verifier in verifiers {
            let verdict = verifier.finalize();
            ensure!(verdict.invalid_indexes.is_empty(), "a proof is invalid");
            encoded_sums = verdict.row_sums.to_bytes();
        }
        let mut totals = [(); REPLICA_COUNT].map(|()| RowSums::new(layout));
        for total in &mut totals {
            total.add_sums(&RowSums::from_bytes(layout, &encoded_sums)?);
        }
        let [total, ..] = totals;
        Ok(total)
    })?;
    let mut sum = MaskedSum::new(&round);
    measure_cpu(&mut cost.server, || sum.add_bodies(&bodies))?;
    let values = measure_cpu(&mut cost.round, || {
        let result = sum.unmask(&replica_sums, updates.len().try_into()?, &row_sums)?;
        anyhow::Ok(verify_result(layout, &result.certified, &result.bytes)?.values)
    })?;
    Ok((values, cost))
}
