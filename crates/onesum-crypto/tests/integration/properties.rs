//! Whatever a device alters before it hashes and tags its upload, the upload is refused or the
//! round's result verifies.

use onesum_crypto::testing::{Part, commit_hash};
use onesum_crypto::*;
use rand::prelude::*;

use crate::harness::TestRound;

const PART_COUNT: usize = 10;

#[test]
fn altered_upload_is_refused_or_the_result_verifies() {
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..62 {
        let mut rng = StdRng::seed_from_u64(seed);
        let round = sample_round(2 + seed as u32 % 31, &mut rng);
        let values = round.sample_update(&mut rng);
        let clipped: Vec<_> = ClippedUpdate::new(&round.layout, &values, &[], &[0; 32])
            .unwrap()
            .values()
            .iter()
            .copied()
            .map(i64::from)
            .collect();
        let honest = round.stage_honest(&values);
        for part_index in 0..PART_COUNT {
            let (mut next_index, mut sent_slots) = (0, Vec::new());
            let upload = round.prepare_altered(&values, |mut part| {
                if next_index % PART_COUNT == part_index || rng.random_ratio(1, 30) {
                    alter_part(&round.layout, &mut part, &mut rng);
                }
                if let Part::Slots(slots) = part {
                    sent_slots = slots.to_vec();
                }
                next_index += 1;
            });
            let staged = round.stage_upload(upload);
            assert!(!matches!(staged, Err(UploadError::Damaged)));
            let published = round.publish_sum([staged.iter().chain([&honest]).collect()]);
            let mut expected = clipped.clone();
            if published.certified.member_count == 2 {
                accepted_count += 1;
                expected
                    .iter_mut()
                    .zip(sent_slots)
                    .for_each(|(sum, value)| *sum += value);
            } else {
                refused_count += 1;
            }
            assert!(
                published.verify_result() == Ok(expected),
                "seed {seed}, part {part_index}, {:?}",
                round.layout
            );
        }
    }
    assert!(
        accepted_count >= 30 && refused_count >= 300,
        "{accepted_count} accepted, {refused_count} refused"
    );
}

fn sample_round(value_bits: u32, rng: &mut StdRng) -> TestRound {
    let dimension = 2_f64.powf(rng.random_range(0.0..17.5)) as usize;
    let max_clients = *[1000, 1024, 1025, 65_535, 65_536, MAX_CLIENTS]
        .choose(rng)
        .unwrap();
    let norm_bound = rng
        .random_bool(0.5)
        .then(|| 1 << rng.random_range(0..value_bits));
    TestRound::new(dimension, value_bits, max_clients, norm_bound)
}

fn alter_part(layout: &Layout, part: &mut Part, rng: &mut StdRng) {
    let position = rng.random::<u32>() as usize;
    let mut sample_offset =
        |max_bits: u32| [1_i64, -1].choose(rng).unwrap() << rng.random_range(0..=max_bits);
    match part {
        Part::Key(key) => key[position % key.len()] += sample_offset(20) as i32,
        Part::Slots(slots) => {
            slots[position % slots.len()] +=
                sample_offset(layout.norm_bound().map_or(layout.value_bits(), u64::ilog2) + 8)
        }
        Part::Noise(values) | Part::Projections(values) => {
            values[position % values.len()] += sample_offset(18)
        }
        Part::Hash(hash) => hash[position % hash.len()] ^= 1 << rng.random_range(0..3),
        Part::Masked(bytes)
        | Part::Shares(bytes)
        | Part::Products(bytes)
        | Part::EncodedHash(bytes) => bytes[position % bytes.len()] ^= rng.random_range(1..=255_u8),
        Part::Commitment(commitment) => **commitment += commit_hash(layout, &[position as u64]),
    }
}
