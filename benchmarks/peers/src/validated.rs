//! onesum's vector operations, with the validation of every upload. Signatures and key
//! encapsulation are left out.

use std::num::NonZeroUsize;
use std::sync::LazyLock;

use anyhow::Context;
use onesum_crypto::testing::{MemoryUpload, prepare_with_restarts};
use onesum_crypto::{
    CertifiedSum, Challenge, ClippedUpdate, Commitment, KeySum, Layout, Responder, RoundParameters,
    RunningSum, Validator, check_batch,
};

use crate::{Cost, allocate_resident, measure_cpu};

const UPLOAD_ID: &[u8] = b"device";
const CHALLENGE_SEED: [u8; 32] = [1; 32];

/// Keeps its cache from one call to the next, as it does over the uploads of a round.
static RESPONDER: LazyLock<Responder> = LazyLock::new(|| Responder::new(NonZeroUsize::MIN));

/// Returns the verified sum of `updates`. They form one batch, whose fixed cost they share.
pub fn run_round(layout: &Layout, updates: &[Vec<i32>]) -> anyhow::Result<(Vec<i64>, Cost)> {
    let (round, mut cost) = (RoundParameters::new(layout, &[0; 32]), Cost::default());
    let challenge = measure_cpu(&mut cost.round, || Challenge::new(&round, &CHALLENGE_SEED));
    let (mut key_sum, mut commitment_sum) = (KeySum::default(), Commitment::default());
    let mut uploads = Vec::new();
    for update in updates {
        let mut body = allocate_resident(layout.upload_size());
        let (seed, claim) = measure_cpu(&mut cost.client, || {
            ClippedUpdate::new(layout, update, &[], &[0; 32])
                .map(|update| prepare_with_restarts(&round, UPLOAD_ID, &update, &mut body))
        })?;
        cost.upload_bytes += body.len();
        let mut validator = Validator::with_challenges([&challenge; 2], UPLOAD_ID, &claim);
        measure_cpu(&mut cost.server, || validator.update(&body));
        let header = validator.header().context("the header is damaged")?;
        let reply = measure_cpu(&mut cost.trusted, || {
            key_sum.add_seed(&seed);
            // Two replicas answer.
            RESPONDER.answer_query(&round, UPLOAD_ID, &seed, header, &CHALLENGE_SEED)?;
            RESPONDER.answer_query(&round, UPLOAD_ID, &seed, header, &CHALLENGE_SEED)
        })?;
        let proven = measure_cpu(&mut cost.server, || {
            anyhow::Ok(validator.finalize()?.check_reply(&reply)?)
        })?;
        commitment_sum += claim.commitment;
        uploads.push(MemoryUpload { proven, body });
    }
    let mut sum = RunningSum::new(&round);
    measure_cpu(&mut cost.server, || {
        anyhow::Ok(sum.add_batch(check_batch(&round, uploads)?.accepted)?)
    })?;
    let member_count = updates.len().try_into()?;
    let values = measure_cpu(&mut cost.round, || {
        let sum = sum.close(member_count, &commitment_sum)?;
        let certified = CertifiedSum {
            member_count,
            commitment_sum,
            key_digest: key_sum.compute_digest(),
            masked_sum_digest: sum.compute_digest(),
        };
        anyhow::Ok(sum.decode_result(&key_sum).verify(&certified)?)
    })?;
    Ok((values, cost))
}
