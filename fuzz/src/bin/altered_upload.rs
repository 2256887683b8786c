//! An upload whose intermediate values change before later ones derive from them. It must be
//! refused, or give a result that verifies and is within 2.9 times the norm bound.
//!
//! The input is a round index, then edits of four bytes: a part, a `u16` offset and a byte to add.

#![no_main]

use bytemuck::cast_slice_mut;
use onesum_crypto::testing::{Part, prepare_altered_upload};
use onesum_crypto::{ClippedUpdate, Seed};
use onesum_fuzz::rounds::{SEED, UPLOAD_ID, build_round_seeds, select_round};

const PART_COUNT: u8 = 9;

onesum_fuzz::define_target!(
    (0..PART_COUNT).flat_map(|index| build_round_seeds(|_| vec![index, 0, 0, 0xff])),
    check_input
);

fn check_input(input: &[u8]) {
    let (round, edits) = select_round(input);
    let (parameters, layout) = (&round.parameters, round.parameters.layout());
    let update = ClippedUpdate::new(layout, &round.update, &[], &[0; 32]).unwrap();
    let (seed, mut body) = (Seed::from_bytes(SEED), vec![0; layout.upload_size()]);
    let alter_part = &mut |part: Part| apply_edits(part, edits.as_chunks().0);
    let Ok(claim) =
        prepare_altered_upload(parameters, UPLOAD_ID, seed, &update, &mut body, alter_part)
    else {
        return;
    };
    let Ok(sum) = round.validate_body(&claim, &body, usize::MAX) else {
        assert!(body != round.body, "the honest body is refused");
        return;
    };
    let values = round.publish_sum(sum, claim.commitment).unwrap();
    let max_norm = f64::from(layout.value_bits() - 1).exp2() * (values.len() as f64).sqrt();
    let bound = layout
        .norm_bound()
        .map_or(max_norm.ceil(), |bound| bound as f64);
    let norm = values
        .iter()
        .fold(0.0, |norm, value| f64::hypot(norm, *value as f64));
    assert!(norm < 2.9 * bound, "norm is {norm}, and bound is {bound}");
}

fn apply_edits(part: Part, edits: &[[u8; 4]]) {
    let (part_index, bytes) = match part {
        Part::Key(values) => (0, cast_slice_mut(values)),
        Part::Slots(values) => (1, cast_slice_mut(values)),
        Part::Noise(values) => (2, cast_slice_mut(values)),
        Part::Masked(bytes) => (3, bytes),
        Part::Projections(values) => (4, cast_slice_mut(values)),
        Part::Hash(values) => (5, cast_slice_mut(values)),
        Part::Shares(bytes) => (6, bytes),
        Part::Products(bytes) => (7, bytes),
        Part::EncodedHash(bytes) => (8, bytes),
        Part::Commitment(_) => return,
    };
    for &[index, low, high, addend] in edits {
        if index % PART_COUNT == part_index {
            let offset = usize::from(u16::from_le_bytes([low, high])) % bytes.len();
            bytes[offset] = bytes[offset].wrapping_add(addend);
        }
    }
}
