use rand::prelude::*;

use super::check_matrix::split_digits;
use super::codewords::{BLOCK_LENGTH, write_codeword};
use super::*;
use crate::Backend;
use crate::tile::TILE_LENGTH;

const RUN_LENGTH: usize = 25_088;
const SLOT_BITS: u32 = 22;
const SYNDROME_LENGTH: usize = 545;
const SUM_BOUND: i64 = 3 * 40_000 * 408;

/// Reduces `sum` to centered digits, and returns the corrected digits with the carries' weight.
fn decode_sum(sum: &[i32]) -> Option<(Vec<i32>, usize)> {
    let shift = i32::BITS - SLOT_BITS;
    let digits = Vec::from_iter(sum.iter().map(|value| i64::from(value << shift >> shift)));
    let carries = find_carries(&digits, SLOT_BITS, &compute_syndrome(sum, SYNDROME_LENGTH))?;
    let values = digits
        .iter()
        .zip(&carries)
        .map(|(digit, carry)| *digit as i32 + (carry << SLOT_BITS));
    Some((
        values.collect(),
        carries
            .iter()
            .map(|carry| carry.unsigned_abs() as usize)
            .sum(),
    ))
}

#[test]
fn syndrome_matches_its_definition() {
    let mut run: Vec<i64> = StdRng::seed_from_u64(1)
        .random_iter()
        .take(CODE_LENGTH)
        .collect();
    run[..2].copy_from_slice(&[i64::MIN, i64::MAX]);
    for (symbol, index) in compute_syndrome(&run, 20).iter().copied().zip(0..) {
        let point = i128::from(CODE_PRIME.raise_to_power(3, 2 * index + 1));
        let expected = (run.iter().rev()).fold(0, |sum, value| {
            CODE_PRIME.reduce(i128::from(sum) * point + i128::from(*value))
        });
        assert_eq!(symbol, expected, "index {index}");
    }
}

#[test]
fn digits_recombine_for_every_symbol() {
    for backend in Backend::list_supported() {
        for start in (-1 << 16..1 << 16).step_by(TILE_LENGTH) {
            let symbols = std::array::from_fn(|index| (start + index as i32) as f32);
            let mut rows = [[0; TILE_LENGTH]; 3];
            backend.run_scoped(|| dispatch!(|simd| split_digits(simd, &symbols, &mut rows)));
            assert!(rows.as_flattened().iter().all(|digit| digit.abs() <= 20));
            for (index, symbol) in (start..).take(TILE_LENGTH).enumerate() {
                let value =
                    (rows.iter().rev()).fold(0, |sum, row| 41 * sum + i32::from(row[index]));
                assert!(
                    value.abs() <= 32_768 && (value - symbol) % 65_537 == 0,
                    "symbol {symbol}"
                );
            }
        }
    }
}

#[test]
fn codewords_match_the_integer_transform() {
    let mut rng = StdRng::seed_from_u64(4);
    for (length, column_count) in [
        (128, 1024),
        (256, 2304),
        (257, CODE_LENGTH),
        (1496, 28_672),
        (4096, CODE_LENGTH),
    ] {
        let random = Vec::from_iter((0..length).map(|_| rng.random_range(..MODULUS)));
        for symbols in [random, vec![MODULUS - 1; length]] {
            // The inverse transform of reversed evaluations is the transpose of the forward one.
            let mut expected = vec![0; CODE_LENGTH];
            for (index, symbol) in symbols.iter().enumerate() {
                expected[CODE_LENGTH - 1 - reverse_index(index)] = *symbol;
            }
            get_twiddles().transform_inverse(&mut expected);
            for backend in Backend::list_supported() {
                let mut blocks = vec![[0.5; BLOCK_LENGTH]; CODE_LENGTH / BLOCK_LENGTH];
                backend.run_scoped(|| {
                    dispatch!(|simd| write_codeword(simd, &symbols, column_count, &mut blocks))
                });
                for (value, symbol) in blocks.as_flattened().iter().zip(&expected[..column_count]) {
                    assert!(
                        value.abs() < 36_864.0 && value.fract() == 0.0,
                        "length {length}"
                    );
                    assert_eq!(
                        CODE_PRIME.reduce(*value as i128),
                        *symbol,
                        "length {length}"
                    );
                }
            }
        }
    }
}

#[test]
fn sums_at_the_norm_bound_decode_exactly() {
    let mut rng = StdRng::seed_from_u64(2);
    for nonzero_count in (1..600)
        .step_by(17)
        .chain([SYNDROME_LENGTH + 1, RUN_LENGTH])
    {
        let magnitude = (SUM_BOUND.pow(2) / nonzero_count as i64).isqrt() as i32;
        let mut sum = vec![0; RUN_LENGTH];
        sum[..nonzero_count].fill_with(|| if rng.random() { magnitude } else { -magnitude });
        sum.shuffle(&mut rng);
        let (decoded, weight) = decode_sum(&sum).unwrap();
        assert!(decoded == sum, "nonzero_count {nonzero_count}");
        assert!(nonzero_count != SYNDROME_LENGTH || weight == SYNDROME_LENGTH);
    }
}

#[test]
fn structured_carries_decode_exactly() {
    for (stride, sign) in [
        (1, 1),
        (1, -1),
        (32, 1),
        (64, -1),
        (128, 1),
        (4096, -1),
        (RUN_LENGTH - 1, 1),
    ] {
        let mut sum = vec![0; RUN_LENGTH];
        for (value, index) in sum
            .iter_mut()
            .step_by(stride)
            .take(SYNDROME_LENGTH)
            .zip(0..)
        {
            *value = i32::pow(sign, index) * ((1 << (SLOT_BITS - 1)) + 1);
        }
        assert!(
            decode_sum(&sum).unwrap().0 == sum,
            "stride {stride}, sign {sign}"
        );
    }
}

#[test]
fn one_carry_beyond_the_syndrome_length_is_refused() {
    let mut sum = vec![0; RUN_LENGTH];
    sum[..=SYNDROME_LENGTH].fill(1 << (SLOT_BITS - 1));
    assert!(
        sum.iter()
            .map(|value| i64::from(*value).pow(2))
            .sum::<i64>()
            > SUM_BOUND.pow(2)
    );
    assert_eq!(decode_sum(&sum), None);
}

#[test]
fn check_words_recombine_to_the_combined_syndrome() {
    let mut run: Vec<i32> = StdRng::seed_from_u64(3)
        .random_iter()
        .take(RUN_LENGTH - 7)
        .collect();
    run[..2].copy_from_slice(&[i32::MIN, i32::MAX]);
    let combinations = Combinations::sample(Keystream::new("test", &[], 0), SYNDROME_LENGTH);
    let words = CheckMatrix::new(&combinations, RUN_LENGTH / TILE_LENGTH).project_run(&run);
    let recombined = words
        .as_chunks()
        .0
        .iter()
        .map(|[low, middle, high]| CODE_PRIME.reduce((low + 41 * middle + 1681 * high).into()));
    assert_eq!(
        Vec::from_iter(recombined),
        combinations.combine_symbols(&compute_syndrome(&run, SYNDROME_LENGTH))
    );
}

#[test]
fn symbols_have_one_encoding() {
    let symbols = [0, 1, 65_535, 65_536, 256, 0, 0, 0, 65_536];
    let (mut bytes, mut decoded) = ([0; compute_encoded_size(9)], [0; 9]);
    encode_symbols(&symbols, &mut bytes);
    assert_eq!(
        hex::encode(bytes),
        "00000100ffff000000010000000000000000".to_owned() + "0801"
    );
    assert!(decode_symbols(&bytes, &mut decoded));
    assert_eq!(decoded, symbols);
    // The symbol 65,537, and a bit after the last symbol.
    for index in [18, 19] {
        let mut altered = bytes;
        altered[index] |= 2;
        assert!(!decode_symbols(&altered, &mut decoded));
    }
}

#[test]
fn a_stream_in_parts_replaces_a_rejected_word_by_the_word_after_the_sequence() {
    const REJECTED_INDEX: usize = 768;

    let open_stream = || Keystream::new("rejected word", b"", 1_806_519);
    let mut words = [0; 1_002];
    open_stream().fill(&mut words);
    assert_eq!(words[REJECTED_INDEX], u32::MAX);
    words.swap(REJECTED_INDEX, 1_001);
    let (mut stream, mut parts) = (SymbolStream::new(open_stream, 1_001), [0; 1_001]);
    parts
        .chunks_mut(99)
        .for_each(|part| stream.fill_words(part));
    assert_eq!(parts, words[..1_001]);
    let (mut whole, mut sums) = ([0; 1_001], [MODULUS - 1; 1_001]);
    sample_symbols(&mut open_stream(), &mut whole);
    assert_eq!(whole, parts.map(|word| word % MODULUS));
    add_symbols(&mut sums, &parts);
    assert_eq!(sums, whole.map(|symbol| (symbol + MODULUS - 1) % MODULUS));
}
