//! Any two true releases give the result, and any wrong row gives a proof of fraud.

use rand::prelude::*;

use super::harness::*;
use crate::executor::Executor;
use crate::group::encode_points;
use crate::group::scalars::Words;
use crate::opened_sum::OpenedSum;
use crate::result::{assemble_result, encode_result};
use crate::rice::{compute_max_size, decode_values, encode_values};
use crate::*;

/// A round of two members, with its plain sum.
struct ClosedRound {
    fixture: Fixture,
    sums: RoundSums,
    opened: OpenedSum,
    result: UnmaskedResult,
}

impl ClosedRound {
    fn new(fixture: Fixture) -> Self {
        let sums = fixture.sum_uploads(&[0, 1].map(|index| fixture.build_valid_upload(index)));
        let opened = sums
            .masked
            .remove_mask(
                Executor::CurrentThread,
                &sums.releases[0].complete_with(&sums.releases[1]).unwrap(),
            )
            .unwrap();
        Self {
            result: sums.unmask(),
            fixture,
            sums,
            opened,
        }
    }

    fn list_rows(&self) -> Vec<Vec<u8>> {
        let (layout, bytes) = (&self.fixture.layout, &self.result.bytes);
        let index = ResultIndex::from_bytes(
            layout,
            &self.result.certified,
            &bytes[..layout.index_size()],
        )
        .unwrap();
        (0..layout.row_count())
            .map(|row_index| bytes[index.locate_row(row_index).unwrap()].to_vec())
            .collect()
    }

    /// The full check and the sampled check find `expected` in the row at `wrong_index`, and in no other.
    fn assert_fraud(
        &self,
        (bytes, certified): (Vec<u8>, CertifiedResult),
        wrong_index: usize,
        expected: Fraud,
    ) {
        let layout = &self.fixture.layout;
        let error = verify_result(layout, &certified, &bytes).unwrap_err();
        let ResultError::Fraud { proof, .. } = &error else {
            panic!("the error is {error}");
        };
        assert_eq!(
            verify_fraud_proof(layout, &certified, proof),
            Some((wrong_index, expected))
        );
        assert_eq!(
            verify_fraud_proof(layout, &self.result.certified, proof),
            None
        );
        assert!(proof.len() <= layout.index_size() + 4 + layout.compute_max_row_size());
        let Ok(index) = ResultIndex::from_bytes(layout, &certified, &bytes[..layout.index_size()])
        else {
            return assert_eq!(proof.len(), layout.index_size() + 4);
        };
        for row_index in [0, wrong_index, layout.row_count() - 1] {
            let verdict = index.check_row(row_index, &bytes[index.locate_row(row_index).unwrap()]);
            assert!(
                verdict.err().as_ref() == (row_index == wrong_index).then_some(&error),
                "row {row_index}"
            );
        }
    }
}

#[test]
fn any_two_releases_unmask_and_one_does_not() {
    for seed_count in [4, 6] {
        let round = ClosedRound::new(Fixture::with_layout(
            &Fixture::with_short_rows().layout,
            seed_count,
            7,
        ));
        let sums = &round.sums;
        let decode_release = |index: usize| {
            ReplicaSum::from_bytes(
                &round.fixture.round,
                index,
                &sums.releases[index].to_bytes(),
            )
            .unwrap()
        };
        for (first, second) in
            (0..seed_count).flat_map(|first| (0..=first).map(move |second| (first, second)))
        {
            match sums.masked.unmask(
                &[decode_release(first), decode_release(second)],
                2,
                &sums.row_sums,
            ) {
                Ok(result) => assert!(
                    result.replica_indexes == [second, first] && result.bytes == round.result.bytes
                ),
                Err(error) => assert_eq!(
                    (first, error),
                    (second, UnmaskError::NoOpening { pair_count: 0 })
                ),
            }
        }
    }
}

#[test]
fn a_false_key_blinding_or_pad_is_skipped() {
    let round = ClosedRound::new(Fixture::with_short_rows());
    let (sums, layout, bytes) = (
        &round.sums,
        &round.fixture.layout,
        round.sums.releases[0].to_bytes(),
    );
    let key_size = 4 * layout.degree.coefficient_count();
    // The divisors 1 and 2 both divide an error of 2 in the key, and only one divides an error of 1.
    let offsets = [0, key_size, key_size + 32 * layout.row_count()];
    for (offset, bit) in offsets
        .into_iter()
        .flat_map(|offset| [(offset, 1), (offset, 2)])
    {
        let mut altered = bytes.to_vec();
        altered[offset] ^= bit;
        let mut releases = sums.releases[..3].to_vec();
        releases[0] = ReplicaSum::from_bytes(&round.fixture.round, 0, &altered).unwrap();
        let result = sums.masked.unmask(&releases, 2, &sums.row_sums).unwrap();
        assert!(
            result.replica_indexes == [1, 2] && result.bytes == round.result.bytes,
            "offset {offset}"
        );
    }
}

#[test]
fn malformed_releases_and_wrong_member_sets_give_no_result() {
    let round = ClosedRound::new(Fixture::with_short_rows());
    let (fixture, sums, bytes) = (
        &round.fixture,
        &round.sums,
        round.sums.releases[0].to_bytes(),
    );
    let fill_byte = |offset: usize| [&bytes[..offset], &[0xff], &bytes[offset + 1..]].concat();
    let key_size = 4 * fixture.layout.degree.coefficient_count();
    for (index, bytes) in [
        (4, bytes.to_vec()),
        (0, Vec::new()),
        (0, bytes[1..].to_vec()),
        (0, fill_byte(key_size + 31)),
        (0, fill_byte(bytes.len() - 1)),
    ] {
        assert_eq!(
            ReplicaSum::from_bytes(&fixture.round, index, &bytes).err(),
            Some(Rejection::Encoding)
        );
    }
    let one_member = fixture.sum_uploads(&[fixture.build_valid_upload(0)]);
    for (masked, row_sums) in [
        (&one_member.masked, &sums.row_sums),
        (&sums.masked, &one_member.row_sums),
    ] {
        assert_eq!(
            masked.unmask(&sums.releases[..2], 2, row_sums).err(),
            Some(UnmaskError::NoOpening { pair_count: 1 })
        );
    }
    assert!(matches!(
        sums.masked.unmask(&sums.releases, 40_001, &sums.row_sums),
        Err(UnmaskError::MemberCount(_))
    ));
    let certified = CertifiedResult {
        member_count: 40_001,
        ..round.result.certified
    };
    assert!(matches!(
        verify_result(&fixture.layout, &certified, &round.result.bytes),
        Err(ResultError::MemberCount(_))
    ));
}

#[test]
fn an_altered_row_fails_both_checks_and_has_a_proof_of_fraud() {
    let round = ClosedRound::new(Fixture::new());
    let (layout, row_sums) = (&round.fixture.layout, round.sums.row_sums.to_bytes());
    let (start, beyond_bound) = (layout.row_length, layout.get_sum_bound(2) as i64 + 1);
    type Alteration<'a> = &'a dyn Fn(&mut [i64], &mut Words);
    let alterations: [(Alteration, _); 5] = [
        (&|values, _| values[start] += 1, Fraud::Opening),
        (&|_, blinding| blinding[0] ^= 1, Fraud::Opening),
        (&|_, blinding| *blinding = [u64::MAX; 4], Fraud::Encoding),
        (&|values, _| values[start] = beyond_bound, Fraud::Range),
        (
            &|values, _| values[start..][..4].fill(i64::MIN),
            Fraud::Range,
        ),
    ];
    for (alter_sum, expected) in alterations {
        let mut altered = round.opened.clone();
        alter_sum(&mut altered.values, &mut altered.blindings[1]);
        round.assert_fraud(
            encode_result(Executor::CurrentThread, layout, &altered, 2, &row_sums),
            1,
            expected,
        );
    }
    let rows = round.list_rows();
    for row in [
        Vec::new(),
        rows[1][..rows[1].len() - 1].to_vec(),
        [&rows[1][..], &[0]].concat(),
        vec![0; layout.compute_max_row_size() + 1],
    ] {
        round.assert_fraud(
            assemble_result(&[&rows[..1], &[row], &rows[2..]].concat(), 2, &row_sums),
            1,
            Fraud::Encoding,
        );
    }
}

/// Such a carry leaves the packed scalar, and so the commitment, unchanged.
#[test]
fn a_carry_between_slots_is_fraud_in_a_full_round_of_every_layout() {
    let layouts = [
        (20_000, 32, 40_000, true),
        (20_000, 32, 1000, false),
        (50_000, 8, 500_000, true),
        (769, 32, 40_000, false),
    ]
    .map(|(dimension, value_bits, max_clients, permits_carry_code)| {
        (
            create_layout(
                &create_integer_task(dimension, value_bits, max_clients),
                Degree::N32768,
                permits_carry_code,
                None,
            ),
            value_bits,
        )
    });
    for (layout, value_bits) in layouts {
        let round = ClosedRound::new(Fixture::with_layout(&layout, 4, value_bits));
        let mut altered = round.opened.clone();
        // Packing combines slots with OR, which equals addition if the next slot is even.
        let column = (layout.row_length..)
            .find(|column| altered.values[layout.run_length() + column] & 1 == 0)
            .unwrap();
        altered.values[column] += 1 << layout.commitment_slot_bits();
        altered.values[layout.run_length() + column] -= 1;
        let result = encode_result(
            Executor::CurrentThread,
            &layout,
            &altered,
            layout.max_clients(),
            &round.sums.row_sums.to_bytes(),
        );
        round.assert_fraud(result, 1, Fraud::Range);
    }
}

#[test]
fn a_run_above_its_bound_fails_the_full_check_although_each_row_opens() {
    let fixture = Fixture::with_short_rows();
    let (layout, mut values) = (&fixture.layout, vec![0; 2 * fixture.layout.row_length]);
    (values[0], values[layout.row_length]) = (3 * NORM_BOUND, 1);
    let mut opened = OpenedSum {
        values: vec![0; layout.run_count() * layout.run_length()],
        blindings: vec![[0; 4]; layout.row_count()],
    };
    opened
        .values
        .iter_mut()
        .zip(&values)
        .for_each(|(sum, value)| *sum = (*value).into());
    let (bytes, certified) = encode_result(
        Executor::CurrentThread,
        layout,
        &opened,
        1,
        encode_points(&fixture.commit_values(&values).points).as_flattened(),
    );
    assert_eq!(
        verify_result(layout, &certified, &bytes),
        Err(ResultError::RunNorm)
    );
}

#[test]
fn uncertified_bytes_are_damaged_and_prove_no_fraud() {
    let round = ClosedRound::new(Fixture::with_short_rows());
    let (
        layout,
        UnmaskedResult {
            bytes, certified, ..
        },
    ) = (&round.fixture.layout, &round.result);
    for offset in [
        0,
        32 * layout.row_count(),
        layout.index_size() - 1,
        layout.index_size(),
        bytes.len() - 1,
    ] {
        let mut altered = bytes.clone();
        altered[offset] ^= 1;
        for bytes in [&altered, &bytes[..offset], &[bytes, &[0][..]].concat()] {
            assert_eq!(
                verify_result(layout, certified, bytes),
                Err(ResultError::Damaged),
                "offset {offset}"
            );
        }
    }
    let (index, rows) = (&bytes[..layout.index_size()], round.list_rows());
    for (row_index, row) in [
        (0, &rows[0][..]),
        (0, &rows[1]),
        (0, &[]),
        (u32::MAX, &rows[0]),
    ] {
        let proof = [index, &row_index.to_le_bytes(), row].concat();
        assert_eq!(verify_fraud_proof(layout, certified, &proof), None);
    }
    assert_eq!(verify_fraud_proof(layout, certified, &[]), None);
}

#[test]
fn a_sample_has_distinct_rows_that_depend_on_the_randomness() {
    let round = ClosedRound::new(Fixture::with_short_rows());
    let (layout, result) = (&round.fixture.layout, &round.result);
    let index = ResultIndex::from_bytes(
        layout,
        &result.certified,
        &result.bytes[..layout.index_size()],
    )
    .unwrap();
    let sampled = std::collections::BTreeSet::from_iter(
        (0..=255).flat_map(|byte| index.sample_rows(4, &[byte; 32])),
    );
    let mut all = index.sample_rows(usize::MAX, &[0; 32]);
    all.sort_unstable();
    assert!(
        sampled.into_iter().eq(0..layout.row_count()) && all.into_iter().eq(0..layout.row_count())
    );
    assert_eq!(
        (
            index.locate_row(layout.row_count()),
            index.locate_row(usize::MAX),
            index.result_size()
        ),
        (None, None, result.bytes.len())
    );
}

#[test]
fn rice_coding_round_trips_within_its_size_bound() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut bytes = Vec::new();
    encode_values(&[0, -1, 1, 5], &mut bytes);
    assert_eq!(hex::encode(&bytes), "012d10");
    for shift in 0..64 {
        let dense = Vec::from_iter((0..300).map(|_| rng.random::<i64>() >> shift));
        let sparse = [&[i64::MIN >> shift][..], &[0; 299]].concat();
        for values in [dense, sparse] {
            let (mut bytes, mut decoded) = (Vec::new(), vec![1; values.len()]);
            encode_values(&values, &mut bytes);
            let norm = values
                .iter()
                .map(|value| (*value as f64).powi(2))
                .sum::<f64>()
                .sqrt()
                .ceil();
            assert!(shift < 5 || bytes.len() <= 1 + compute_max_size(values.len(), norm as u64));
            bytes.push(7);
            assert_eq!(
                (decode_values(&bytes, &mut decoded), decoded),
                (Some(&[7][..]), values)
            );
        }
    }
}

#[test]
fn rice_decoding_accepts_only_what_the_encoder_produces() {
    let (mut rng, mut accepted_count) = (StdRng::seed_from_u64(2), 0);
    for _ in 0..200_000 {
        let parameter = *[0, 1, 2, 5, 62, 63, 64, 255].choose(&mut rng).unwrap();
        let payload = Vec::from_iter(
            (0..rng.random_range(0..20)).map(|_| rng.random::<u8>() & rng.random::<u8>()),
        );
        let (bytes, mut values) = (
            [&[parameter], &payload[..]].concat(),
            vec![0; rng.random_range(1..4)],
        );
        if let Some(rest) = decode_values(&bytes, &mut values) {
            let mut encoded = Vec::new();
            encode_values(&values, &mut encoded);
            assert_eq!([&encoded, rest].concat(), bytes);
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 1000);
}
