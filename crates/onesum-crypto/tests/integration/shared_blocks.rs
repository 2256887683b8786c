//! The load generator's uploads are valid uploads of the updates that it expects.

use onesum_crypto::testing::{BlockChoice, SharedBlocks};
use rand::prelude::*;

use crate::harness::TestRound;

#[test]
fn uploads_of_shared_blocks_pass_validation_and_add_up() {
    let mut rng = StdRng::seed_from_u64(1);
    for (dimension, value_bits) in [(3, 32), (250_001, 32), (400_000, 8)] {
        let round = TestRound::new(dimension, value_bits, 65_535, None);
        let (layout, max_value) = (&round.layout, i32::MAX >> (32 - value_bits));
        let shared_values = Vec::from_iter(
            (0..SharedBlocks::count_values(layout))
                .map(|_| rng.random_range(-max_value..=max_value)),
        );
        let blocks = SharedBlocks::new(layout, shared_values.clone());
        let block_length = SharedBlocks::count_block_values(layout);
        let (mut expected, mut uploads) = (vec![0; dimension], Vec::new());
        for choice_count in 0..dimension.div_ceil(block_length) {
            let choices = Vec::from_iter((0..choice_count).map(|index| BlockChoice {
                variant: SharedBlocks::VARIANT_COUNT - 1 - 3 * index % SharedBlocks::VARIANT_COUNT,
                is_negated: (index + choice_count) % 2 == 0,
            }));
            let mut update = round.sample_update(&mut rng);
            for (block, choice) in update.chunks_mut(block_length).zip(&choices) {
                let start = SharedBlocks::locate_variant(layout, choice.variant);
                for (output, value) in block.iter_mut().zip(&shared_values[start..]) {
                    *output = if choice.is_negated { -value } else { *value };
                }
            }
            let own_values = &update[choice_count * block_length..];
            let upload = round.prepare_with(&update, |parameters, id, seed, _, body| {
                let claim = blocks.prepare_upload(
                    parameters,
                    id,
                    seed.clone(),
                    &choices,
                    own_values,
                    body,
                )?;
                let masked = blocks.locate_masked();
                for range in [0..body.len(), 200..201, masked.end / 3..masked.end / 2] {
                    let mut copy = vec![0; body.len()];
                    blocks.regenerate_range(
                        parameters,
                        &seed,
                        &choices,
                        own_values,
                        range.clone(),
                        &mut copy,
                    );
                    let range = range.start.max(masked.start)..range.end.min(masked.end);
                    assert!(copy[range.clone()] == body[range]);
                }
                Ok(claim)
            });
            uploads.push(round.stage_upload(upload).unwrap());
            (expected.iter_mut().zip(update)).for_each(|(sum, value)| *sum += i64::from(value));
        }
        let published = round.publish_sum([uploads.iter().collect()]);
        assert_eq!(published.verify_result().unwrap(), expected);
    }
}
