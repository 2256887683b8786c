//! Two checks that refuse a faulty upload before its receipt, with their verdicts and their costs.
//!
//! Neither is part of a round: together they miss the phone, server and enclave targets, and they
//! bound values only loosely. `journal/input-validation.md` has the analysis.
//!
//! `cargo run --release -p onesum-protocol --example input_validation`

mod masked_commitment;
mod projection;

use std::hint::black_box;
use std::time::Instant;

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use ethnum::U256;
use onesum_crypto::v1::*;
use onesum_protocol::encode_sum;
use rand::prelude::*;

use masked_commitment::{LimbSum, commit_body};
use projection::{GUARD_BITS, Sketch, compute_sketch, compute_slot_bound, is_in_range};

const DIMENSION: usize = 2_000_000;
const CONTEXT: [u8; 32] = [7; 32];

/// Each operation runs this many times, alternating with the others.
const REPETITION_COUNT: usize = 9;

/// Points in the timed multiscalar multiplication. An inner-product proof needs one per value.
const POINT_COUNT: usize = 1 << 15;

/// One honest device's upload.
struct Upload {
    layout: Layout,
    seed: MaskSeed,
    update: Vec<i32>,
    body: Vec<u8>,
}

impl Upload {
    fn new(index: u8) -> Self {
        let layout = Layout::new(DIMENSION, 32, 65_535).expect("the layout is valid");
        let random_values = StdRng::seed_from_u64(index.into()).random_iter();
        let (seed, update) = (
            MaskSeed::from_bytes([index; 32]),
            random_values.take(DIMENSION).collect(),
        );
        let upload = Self {
            layout,
            seed,
            update,
            body: Vec::new(),
        };
        Self {
            body: upload.mask(&upload.update),
            ..upload
        }
    }

    fn mask(&self, update: &[i32]) -> Vec<u8> {
        let mut body = vec![0; self.layout.upload_size()];
        mask_update(&self.layout, &CONTEXT, &self.seed, update, &mut body)
            .expect("the update is valid");
        body
    }

    /// The enclave's work for one member: it evaluates and projects the whole mask.
    fn sketch_mask(&self, body_digest: &blake3::Hash) -> Sketch {
        compute_sketch(body_digest, &self.mask(&vec![0; DIMENSION]))
    }

    fn get_slot_bound(&self) -> u64 {
        compute_slot_bound(self.body.len() / WORD_SIZE)
    }
}

fn main() {
    let upload = Upload::new(1);
    print_verdicts(&upload);
    print_oracle_attack(&upload);
    print_result_sizes(&upload);
    print_costs(&upload);
}

fn print_verdicts(upload: &Upload) {
    let add_to_first_word = |addend: U256| {
        let mut body = upload.body.clone();
        let word = body.first_chunk_mut().expect("a body has a word");
        *word = U256::from_le_bytes(*word)
            .wrapping_add(addend)
            .to_le_bytes();
        body
    };
    let exceed_range = |factor: u64| add_to_first_word(U256::from(factor << 31) << GUARD_BITS);
    let print_row = |name: &str, body: Vec<u8>, committed_body: Option<&[u8]>| {
        let mut sum = LimbSum::new(&upload.layout);
        sum.add(
            &body,
            commit_body(&upload.layout, committed_body.unwrap_or(&body)),
        );
        let digest = blake3::hash(&body);
        let is_in_range = is_in_range(
            &compute_sketch(&digest, &body),
            &upload.sketch_mask(&digest),
            upload.get_slot_bound(),
        );
        let [commitment, projection] = [sum.is_consistent(), is_in_range]
            .map(|is_accepted| if is_accepted { "accepts" } else { "refuses" });
        println!("{name:<40}{commitment:<20}{projection}");
    };
    println!("{:<40}{:<20}projection", "upload", "masked commitment");
    print_row("honest, random", upload.body.clone(), None);
    print_row(
        "honest, all minimum",
        upload.mask(&vec![i32::MIN; DIMENSION]),
        None,
    );
    print_row(
        "one value differs from the commitment",
        add_to_first_word(U256::ONE << GUARD_BITS),
        Some(&upload.body),
    );
    print_row("wrong mask key", Upload::new(2).body, None);
    print_row("one guard bit set", add_to_first_word(U256::ONE), None);
    print_row("one value 1,000 times the range", exceed_range(1000), None);
    print_row("one value 8,000 times the range", exceed_range(8000), None);
}

/// Shows why the device must sign its sketch: verdicts on shifted sketches reveal a projection.
fn print_oracle_attack(upload: &Upload) {
    let (digest, bound) = (blake3::hash(&upload.body), upload.get_slot_bound());
    let (body_sketch, mask_sketch) = (
        compute_sketch(&digest, &upload.body),
        upload.sketch_mask(&digest),
    );
    let (mut accepted_shift, mut refused_shift, mut query_count) = (0, 2 * bound + 1, 0);
    while refused_shift - accepted_shift > 1 {
        let (shift, mut shifted) = (accepted_shift.midpoint(refused_shift), body_sketch);
        shifted[0] = shifted[0].wrapping_add(U256::from(shift) << GUARD_BITS);
        if is_in_range(&shifted, &mask_sketch, bound) {
            accepted_shift = shift;
        } else {
            refused_shift = shift;
        }
        query_count += 1;
    }
    let first_slots = upload.update.iter().step_by(5);
    let plain_words: Vec<_> = first_slots
        .flat_map(|&value| ethnum::I256::from(value).to_le_bytes())
        .collect();
    let projection = compute_sketch(&digest, &plain_words)[0].as_i64();
    assert_eq!(
        bound.cast_signed() - accepted_shift.cast_signed(),
        projection
    );
    println!(
        "\n{query_count} verdicts on unsigned sketches reveal the projection {projection} exactly"
    );
}

/// Verifies and unmasks a sum of two as a device would, and sizes the result of a full round.
fn print_result_sizes(upload: &Upload) {
    const MEMBER_COUNT: f64 = 28_000.0;
    let (layout, other) = (&upload.layout, Upload::new(2));
    let (mut limb_sum, mut key_sum) = (LimbSum::new(layout), KeySum::default());
    for member in [upload, &other] {
        limb_sum.add(&member.body, commit_body(layout, &member.body));
        key_sum.add_seed(&member.seed);
    }
    let sum = unmask_sum(layout, &CONTEXT, &key_sum, 2, &limb_sum.to_masked_sum())
        .expect("the sizes match");
    let pairs = upload.update.iter().zip(&other.update);
    assert!(limb_sum.is_consistent());
    assert!(
        pairs
            .map(|(&left, &right)| i64::from(left) + i64::from(right))
            .eq(sum.iter().copied())
    );

    // Sums of uniform values grow with the square root of the count, and peak near 5.5 deviations.
    let peak = (5.5 * (MEMBER_COUNT / 3.0).sqrt() * 2_f64.powi(31)) as i64;
    let get_megabytes = |length| encode_sum(&vec![peak; length]).len() as f64 / 1e6;
    println!(
        "result of {MEMBER_COUNT} uniform updates: {:.1} MB as a sum, {:.1} MB as limbs\n",
        get_megabytes(sum.len()),
        get_megabytes(limb_sum.limbs().len()),
    );
}

fn print_costs(upload: &Upload) {
    let Upload {
        layout,
        seed,
        update,
        body,
    } = upload;
    let (blinding, digest) = (Blinding::default(), blake3::hash(body));
    let commitment = commit_update(layout, update, &blinding).expect("the update is valid");
    let body_commitment = commit_body(layout, body);
    let mut key = KeySum::default();
    key.add_seed(seed);
    let unmask = |masked_sum: &[u8]| {
        unmask_sum(layout, &CONTEXT, &key, 1, masked_sum).expect("the sizes match")
    };
    let (sum, zero_update) = (unmask(body), vec![0; DIMENSION]);
    let (mut output, mut mask, mut masked_sum) = (body.clone(), body.clone(), body.clone());
    let (mut batch, mut running_sum) = (LimbSum::new(layout), LimbSum::new(layout));
    batch.add(body, body_commitment);
    let mut rng = StdRng::seed_from_u64(0);
    let mut sample_term = |_| {
        (
            Scalar::from_bytes_mod_order(rng.random()),
            RistrettoPoint::from_uniform_bytes(&rng.random()),
        )
    };
    let (scalars, points): (Vec<_>, Vec<_>) = (0..POINT_COUNT).map(&mut sample_term).unzip();

    time_operations(&mut [
        ("today, phone: mask", &mut || {
            assert!(mask_update(layout, &CONTEXT, seed, update, &mut output).is_ok())
        }),
        ("today, phone: commit", &mut || {
            assert!(commit_update(layout, update, &blinding) == Ok(commitment))
        }),
        ("today, phone: verify", &mut || {
            assert!(verify_opening(layout, 1, &sum, &blinding, &commitment).is_ok())
        }),
        ("today, server: add an upload", &mut || {
            add_masked(&mut masked_sum, body)
        }),
        ("masked commitment, phone: commit", &mut || {
            assert!(commit_body(layout, body) == body_commitment)
        }),
        ("masked commitment, phone: verify, unmask", &mut || {
            assert!(batch.is_consistent() && unmask(&batch.to_masked_sum()) == sum)
        }),
        ("masked commitment, server: add an upload", &mut || {
            running_sum.add(body, body_commitment)
        }),
        ("masked commitment, server: check a batch", &mut || {
            assert!(batch.is_consistent())
        }),
        ("projection, phone and server: sketch", &mut || {
            _ = black_box(compute_sketch(&digest, body))
        }),
        ("projection, enclave: mask and sketch", &mut || {
            assert!(mask_update(layout, &CONTEXT, seed, &zero_update, &mut mask).is_ok());
            black_box(compute_sketch(&digest, &mask));
        }),
        ("body in the enclave: unmask and verify", &mut || {
            assert!(verify_opening(layout, 1, &unmask(body), &blinding, &commitment).is_ok())
        }),
        ("proof: multiply 32,768 points", &mut || {
            _ = black_box(RistrettoPoint::vartime_multiscalar_mul(&scalars, &points))
        }),
    ]);
}

fn time_operations(operations: &mut [(&str, &mut dyn FnMut())]) {
    let mut samples = vec![Vec::new(); operations.len()];
    for _ in 0..REPETITION_COUNT {
        for ((_, operation), samples) in operations.iter_mut().zip(&mut samples) {
            let start = Instant::now();
            operation();
            samples.push(start.elapsed().as_secs_f64() * 1e3);
        }
    }
    println!(
        "{:<44}{:>8}{:>8}{:>8}",
        "milliseconds on one core", "minimum", "median", "maximum"
    );
    for ((name, _), mut samples) in operations.iter().zip(samples) {
        samples.sort_by(f64::total_cmp);
        let [minimum, median, maximum] =
            [0, REPETITION_COUNT / 2, REPETITION_COUNT - 1].map(|index| samples[index]);
        println!("{name:<44}{minimum:>8.1}{median:>8.1}{maximum:>8.1}");
    }
}
