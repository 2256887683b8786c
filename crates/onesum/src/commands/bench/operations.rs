//! The operations that `onesum bench` times, on full-range random 32-bit values.

use std::hint::black_box;

use anyhow::ensure;
use onesum_crypto::Commitment;
use onesum_crypto::baseline::{PlainPedersen, add_aes_mask};
use onesum_crypto::v1::{
    Blinding, KeySum, Layout, MaskSeed, add_masked, commit_update, mask_update, unmask_sum,
    verify_opening,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Digest, Document, MemberList, RoundNumber, VerifiedOutcome, prepare_submission,
};
use rand::prelude::*;
use rayon::prelude::*;

use super::{Measurement, time_operation};

const CONTEXT: [u8; 32] = [0; 32];
/// Uploads of this total size exceed a last-level cache, so each is read from memory.
const UNCACHED_BYTES: usize = 256 << 20;

type Operation = fn(&Workload) -> anyhow::Result<Measurement>;

pub(super) const OPERATIONS: [Operation; 8] = [
    measure_submission,
    measure_mask,
    measure_commitment,
    measure_opening,
    measure_audit,
    measure_addition,
    measure_unmasking,
    measure_key_sum,
];

pub(super) struct Workload {
    fixture: Fixture,
    layout: Layout,
    member_count: u32,
    update: Vec<i32>,
    upload: Vec<u8>,
    seed: MaskSeed,
    blinding: Blinding,
    pedersen: PlainPedersen,
}

impl Workload {
    pub fn generate(dimension: u32, member_count: u32) -> anyhow::Result<Self> {
        let fixture = Fixture::new(dimension);
        let layout = *fixture.trust.task.layout();
        let mut rng = rand::rng();
        let (seed, blinding) = (
            MaskSeed::from_bytes(rng.random()),
            Blinding::from_uniform_bytes(&rng.random()),
        );
        let update: Vec<i32> = rng.random_iter().take(layout.dimension()).collect();
        let mut upload = vec![0; layout.upload_size()];
        mask_update(&layout, &CONTEXT, &seed, &update, &mut upload)?;
        Ok(Self {
            pedersen: PlainPedersen::new_packed(&layout),
            fixture,
            layout,
            member_count,
            update,
            upload,
            seed,
            blinding,
        })
    }
}

fn measure_submission(
    Workload {
        fixture, update, ..
    }: &Workload,
) -> anyhow::Result<Measurement> {
    let (round, device) = (
        fixture.derive_round(RoundNumber::FIRST),
        fixture.derive_device(0),
    );
    let timing = time_operation("client: mask, commit and sign", || {
        Ok(prepare_submission(
            &round,
            &device,
            update,
            &mut rand::rng(),
        )?)
    })?;
    Ok(Measurement {
        timing,
        baseline: None,
    })
}

fn measure_mask(
    Workload {
        layout,
        seed,
        update,
        upload,
        ..
    }: &Workload,
) -> anyhow::Result<Measurement> {
    let mut output = upload.clone();
    let timing = time_operation("client: mask", || {
        Ok(mask_update(layout, &CONTEXT, seed, update, &mut output)?)
    })?;
    Ok(Measurement {
        timing,
        baseline: None,
    })
}

fn measure_commitment(
    Workload {
        layout,
        update,
        blinding,
        pedersen,
        ..
    }: &Workload,
) -> anyhow::Result<Measurement> {
    Ok(Measurement {
        timing: time_operation("client: commit", || {
            Ok(commit_update(layout, update, blinding)?)
        })?,
        baseline: Some(time_operation("packed Pedersen", || {
            Ok(pedersen.commit_update(update, blinding))
        })?),
    })
}

/// Every member has the same update, so linearity gives the round's sum and commitment.
fn measure_opening(workload: &Workload) -> anyhow::Result<Measurement> {
    let Workload {
        layout,
        update,
        blinding,
        pedersen,
        member_count,
        ..
    } = workload;
    let sum: Vec<_> = update
        .iter()
        .map(|&value| i64::from(value) * i64::from(*member_count))
        .collect();
    let mut blinding_sum = Blinding::default();
    (0..*member_count).for_each(|_| blinding_sum += blinding);
    let multiply =
        |commitment| std::iter::repeat_n(commitment, *member_count as usize).sum::<Commitment>();
    let commitment = multiply(commit_update(layout, update, blinding)?);
    let baseline_commitment = multiply(pedersen.commit_update(update, blinding));
    Ok(Measurement {
        timing: time_operation("verifier: check the sum", || {
            Ok(verify_opening(
                layout,
                *member_count,
                &sum,
                &blinding_sum,
                &commitment,
            )?)
        })?,
        baseline: Some(time_operation("packed Pedersen", || {
            ensure!(
                pedersen.verify_opening(&sum, &blinding_sum, &baseline_commitment),
                "the baseline rejected a correct sum"
            );
            Ok(())
        })?),
    })
}

/// An entry's size and checks do not depend on the dimension, so the members send one value each.
fn measure_audit(&Workload { member_count, .. }: &Workload) -> anyhow::Result<Measurement> {
    let fixture = Fixture::new(1);
    let round = fixture.derive_round(RoundNumber::FIRST);
    let indexes = (0..u64::from(member_count)).into_par_iter();
    let entries: Vec<_> = indexes
        .map(|index| fixture.prepare(&round, index, &[1]).entry)
        .collect();
    let mut members = MemberList::default();
    entries
        .into_iter()
        .try_for_each(|entry| members.push(entry))?;
    let outcome = fixture.build_published_outcome(
        &round,
        Digest::default(),
        &members,
        &[member_count.into()],
    );
    let outcome = VerifiedOutcome::new(
        fixture.certify(outcome),
        &fixture.trust.task,
        round.number(),
    )?;
    let encoded_members = members.to_bytes();
    let timing = time_operation("verifier: audit the member list", || {
        Ok(outcome.audit_members(&encoded_members)?)
    })?;
    Ok(Measurement {
        timing,
        baseline: None,
    })
}

fn measure_addition(Workload { upload, .. }: &Workload) -> anyhow::Result<Measurement> {
    let uploads = upload.repeat(UNCACHED_BYTES.div_ceil(upload.len()));
    let mut uploads = uploads.chunks_exact(upload.len()).cycle();
    let mut sum = upload.clone();
    let mut time_kernel = |name, kernel: fn(&mut [u8], &[u8])| {
        time_operation(name, || {
            kernel(
                black_box(&mut sum),
                uploads.next().expect("the cycle is not empty"),
            );
            Ok(())
        })
    };
    Ok(Measurement {
        timing: time_kernel("aggregator: add one upload", add_masked)?,
        baseline: Some(time_kernel("XOR (memory roofline)", |sum, addend| {
            sum.iter_mut()
                .zip(addend)
                .for_each(|(sum, addend)| *sum ^= addend);
        })?),
    })
}

fn measure_unmasking(
    Workload {
        layout,
        seed,
        update,
        upload,
        ..
    }: &Workload,
) -> anyhow::Result<Measurement> {
    let mut key_sum = KeySum::default();
    key_sum.add_seed(seed);
    let unmask = || Ok(unmask_sum(layout, &CONTEXT, &key_sum, 1, upload)?);
    let timing = time_operation("aggregator: unmask one round", unmask)?;
    ensure!(
        unmask()?
            .into_iter()
            .eq(update.iter().copied().map(i64::from)),
        "unmasking gave a wrong sum"
    );
    Ok(Measurement {
        timing,
        baseline: None,
    })
}

fn measure_key_sum(Workload { layout, seed, .. }: &Workload) -> anyhow::Result<Measurement> {
    let (mut key_sum, mut mask_sum) = (KeySum::default(), vec![0; layout.dimension()]);
    Ok(Measurement {
        timing: time_operation("enclave: add one member's key", || {
            black_box(&mut key_sum).add_seed(seed);
            Ok(())
        })?,
        baseline: Some(time_operation("AES mask per member", || {
            add_aes_mask(seed, black_box(&mut mask_sum));
            Ok(())
        })?),
    })
}
