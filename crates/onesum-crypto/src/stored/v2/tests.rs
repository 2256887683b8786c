//! Rebuilds the results of `test-vectors/crypto.json` from their seeds, and alters them.

use num_bigint::BigInt;
use serde_json::Value;

use super::ring::DEGREE;
use super::*;
use crate::clipping::clip_run;
use crate::keystream::Keystream;
use crate::sampling::sample_binomial;
use crate::stored::pedersen::commit_fields;
use crate::{Backend, MAX_CLIENTS, MAX_DIMENSION};

/// A result, and what the enclave certified about it.
struct Published {
    round: RoundParameters,
    bytes: Vec<u8>,
    certified: CertifiedSum,
}

impl Published {
    /// Each member has a seed and an update.
    fn new(layout: &Layout, members: &[([u8; 32], Vec<i32>)]) -> Self {
        let round = RoundParameters::new(layout, &[7; 32]);
        let mut results = members
            .iter()
            .map(|(seed, values)| build_member(&round, seed, values));
        let mut sum = results.next().unwrap();
        for member in results {
            add_values(&mut sum.slots, &member.slots);
            add_values(&mut sum.noise, &member.noise);
            add_values(&mut sum.key_sum.0, &member.key_sum.0);
            add_values(&mut sum.hash_sum, &member.hash_sum);
        }
        Self {
            round,
            certified: certify_result(&sum, members.len() as u32),
            bytes: sum.to_bytes(),
        }
    }

    fn alter_result(&self, alter: impl FnOnce(&mut RoundResult)) -> RoundResult {
        let mut result = RoundResult::from_bytes(&self.round, &self.bytes).unwrap();
        alter(&mut result);
        result
    }
}

fn add_values<T: Copy + std::ops::AddAssign>(sums: &mut [T], addends: &[T]) {
    sums.iter_mut()
        .zip(addends)
        .for_each(|(sum, addend)| *sum += *addend);
}

fn build_member(round: &RoundParameters, seed: &[u8; 32], values: &[i32]) -> RoundResult {
    let key = sample_binomial(Keystream::new("onesum v2 mask key", seed, 0), DEGREE);
    let key_sum = KeySum(key.iter().copied().map(i32::from).collect());
    let noise = Keystream::new("onesum v2 mask noise", &key_sum.to_bytes(), 0);
    let noise = sample_binomial(noise, round.layout.coefficient_count());
    let mut result = RoundResult {
        round: *round,
        slots: values.iter().copied().map(i64::from).collect(),
        noise: noise.iter().copied().map(i64::from).collect(),
        key_sum,
        hash_sum: Vec::new(),
    };
    result.slots.resize(round.layout.padded_dimension(), 0);
    replace_hash(&mut result);
    result
}

fn replace_hash(result: &mut RoundResult) {
    result.hash_sum = result
        .hash_masked_sum()
        .0
        .into_iter()
        .map(u64::from)
        .collect();
}

fn certify_result(result: &RoundResult, member_count: u32) -> CertifiedSum {
    CertifiedSum {
        member_count,
        commitment_sum: commit_fields(&result.hash_sum, result.round.layout.hash_field_bits()),
        key_digest: result.key_sum.compute_digest(),
        masked_sum_digest: result.hash_masked_sum().1,
    }
}

fn publish_pair(dimension: usize, norm_bound: Option<u64>) -> Published {
    let layout = Layout::new(dimension, 32, 1000, norm_bound).unwrap();
    Published::new(
        &layout,
        &[1, 20].map(|value| ([value; 32], vec![value.into(); dimension])),
    )
}

fn parse_json(text: &str) -> Value {
    text.parse().unwrap()
}

#[test]
fn results_match_the_test_vectors_on_every_backend() {
    let vectors = parse_json(include_str!("../../../../../test-vectors/crypto.json"));
    for (vector, backend) in (vectors["rounds"].as_array().unwrap().iter())
        .flat_map(|vector| Backend::list_supported().map(move |backend| (vector, backend)))
    {
        let get_number = |name: &str| vector[name].as_u64();
        let [dimension, value_bits, max_clients] =
            ["dimension", "value_bits", "max_clients"].map(|name| get_number(name).unwrap());
        let layout = Layout::new(
            dimension as usize,
            value_bits as u32,
            max_clients as u32,
            get_number("norm_bound"),
        )
        .unwrap();
        let build_member = |client: &Value| {
            let [start, step] =
                ["update_start", "update_step"].map(|name| client[name].as_i64().unwrap());
            let period = 1 << value_bits;
            let mut values = Vec::from_iter(
                (0..dimension as i64)
                    .map(|index| ((start + index * step) % period - period / 2) as i32),
            );
            if let Some(bound) = layout.clipping_bound() {
                // Format 2 clipped a whole update as a run of floats is clipped now.
                clip_run(&mut values, bound, &[0; 32]);
            }
            (
                hex::decode(client["seed"].as_str().unwrap())
                    .unwrap()
                    .try_into()
                    .unwrap(),
                values,
            )
        };
        let members = Vec::from_iter(
            vector["clients"]
                .as_array()
                .unwrap()
                .iter()
                .map(build_member),
        );
        backend.run_scoped(|| {
            let published = Published::new(&layout, &members);
            let certified = &published.certified;
            assert_eq!(
                vector["result_blake3"],
                blake3::hash(&published.bytes).to_string()
            );
            assert_eq!(
                vector["commitment_sum"],
                hex::encode(certified.commitment_sum.to_bytes())
            );
            assert_eq!(vector["key_digest"], hex::encode(certified.key_digest));
            assert_eq!(
                vector["masked_sum_digest"],
                hex::encode(certified.masked_sum_digest)
            );
            let sum = published.alter_result(|_| ()).verify(certified).unwrap();
            assert_eq!(vector["sum_prefix"], Value::from(&sum[..sum.len().min(4)]));
        });
    }
}

#[test]
fn layouts_match_those_of_the_script() {
    for row in parse_json(include_str!("../../../../../test-vectors/layouts.json"))
        .as_array()
        .unwrap()
    {
        let [dimension, value_bits, max_clients, bound]: [u64; 4] =
            serde_json::from_value(row["task"].clone()).unwrap();
        let layout = Layout::new(
            dimension as usize,
            value_bits as u32,
            max_clients as u32,
            (bound > 0).then_some(bound),
        );
        assert_eq!(
            layout
                .as_ref()
                .ok()
                .map(|layout| layout.upload_size() as u64),
            row["upload_size"].as_u64(),
            "{row}"
        );
        if let Ok(layout) = layout {
            let expected = format!(
                "slot_bits: {}, slot_count: {}, prime_count: {}, block_count: {}, block_length: {} ",
                row["S"], row["L"], row["P"], row["B"], row["W"]
            );
            assert!(
                format!("{layout:?}").contains(&expected),
                "{layout:?} differs from {row}"
            );
            assert_eq!(
                RoundResult::get_max_encoded_size(&layout),
                row["max_result_size"],
                "{row}"
            );
        }
    }
}

#[test]
fn invalid_tasks_are_refused() {
    assert_eq!(
        Layout::new(0, 8, 1000, None),
        Err(crate::LayoutError::Dimension(0).into())
    );
    assert_eq!(
        Layout::new(4, 8, 999, None),
        Err(crate::LayoutError::TooFewClients(999).into())
    );
    for actual in [0, 257, u64::MAX] {
        assert_eq!(
            Layout::new(4, 8, 1000, Some(actual)),
            Err(LayoutError::NormBound {
                actual,
                maximum: 256
            })
        );
    }
    let create_largest = |bound| Layout::new(MAX_DIMENSION, 32, MAX_CLIENTS, Some(bound));
    let Err(LayoutError::NormBound { maximum, .. }) = create_largest(u64::MAX) else {
        panic!("a norm_bound of u64::MAX was accepted");
    };
    assert!(format!("{:?}", create_largest(maximum)).contains("slot_bits: 64"));
}

#[test]
fn each_altered_field_fails_its_check() {
    let published = publish_pair(1000, None);
    let verify_altered = |alter_result: fn(&mut RoundResult)| {
        published
            .alter_result(alter_result)
            .verify(&published.certified)
            .unwrap_err()
    };
    assert_eq!(
        verify_altered(|result| result.slots[0] += 1),
        ResultError::Hash
    );
    assert_eq!(
        verify_altered(|result| result.noise[0] += 1),
        ResultError::Hash
    );
    assert_eq!(
        verify_altered(|result| result.key_sum.0[0] += 1),
        ResultError::KeyDigest
    );
    assert_eq!(
        verify_altered(|result| *result.hash_sum.last_mut().unwrap() ^= 1),
        ResultError::Commitment
    );
    // The squares add up to 2^128.
    assert_eq!(
        verify_altered(|result| result.noise[..4].fill(i64::MIN)),
        ResultError::NoiseNorm
    );
    // Slots and hash fields both have 42 bits here. A carry leaves the packed integer unchanged.
    let carry_slot = |result: &mut RoundResult| {
        result.slots[0] += 1 << 42;
        result.slots[result.noise.len()] -= 1;
    };
    assert_eq!(verify_altered(carry_slot), ResultError::SlotRange);
    let carry_field = |result: &mut RoundResult| {
        result.hash_sum[0] += 1 << 42;
        result.hash_sum[1] -= 1;
    };
    assert_eq!(verify_altered(carry_field), ResultError::HashRange);

    let verify_count = |member_count| {
        published.alter_result(|_| ()).verify(&CertifiedSum {
            member_count,
            ..published.certified
        })
    };
    assert!(matches!(
        verify_count(1001),
        Err(ResultError::MemberCount(_))
    ));
    assert!(verify_count(0).is_err());
}

#[test]
fn result_has_one_encoding() {
    let published = publish_pair(2, None);
    let bytes = &published.bytes;
    let verify_bytes = |bytes: &[u8]| {
        RoundResult::from_bytes(&published.round, bytes)?.verify(&published.certified)
    };
    assert!(published.alter_result(|_| ()).to_bytes() == *bytes);
    assert!((0..bytes.len()).all(|length| verify_bytes(&bytes[..length]).is_err()));
    assert_eq!(
        verify_bytes(&[bytes.as_slice(), &[0]].concat()),
        Err(ResultError::Encoding("size"))
    );
    for offset in (0..14).chain((14..bytes.len()).step_by(211)) {
        let mut altered = bytes.clone();
        altered[offset] ^= 0x80;
        assert!(verify_bytes(&altered).is_err(), "offset {offset}");
    }
    assert_eq!(bytes[0], 1);
    let (slots, rest) = bytes[1..].split_at(256 * 6);
    let wide_noise: Vec<_> = rest[..256]
        .iter()
        .flat_map(|byte| i16::from(byte.cast_signed()).to_le_bytes())
        .collect();
    assert_eq!(
        verify_bytes(&[&[2], slots, &wide_noise, &rest[256..]].concat()),
        Err(ResultError::Encoding("noise_size"))
    );
}

#[test]
fn an_opening_and_the_values_give_the_same_result() {
    let published = publish_pair(2, None);
    let opening = published.alter_result(|_| ()).encode_opening();
    let result = RoundResult::from_opening(&published.round, vec![21, 21], &opening).unwrap();
    assert!(result.to_bytes() == published.bytes);
}

#[test]
fn nonzero_padding_verifies_only_if_it_is_published() {
    let values = [&[1, 2][..], &[0; 253], &[9]].concat();
    let published = Published::new(
        &Layout::new(2, 32, 1000, None).unwrap(),
        &[([1; 32], values)],
    );
    assert_eq!(
        published.alter_result(|_| ()).verify(&published.certified),
        Ok(vec![1, 2])
    );
    let truncated = published.alter_result(|result| result.slots[2..].fill(0));
    assert_eq!(
        truncated.verify(&published.certified),
        Err(ResultError::Hash)
    );
}

/// `Q` is in the kernel of the hash.
#[test]
fn a_coefficient_that_grows_by_the_modulus_fails_the_noise_check() {
    let published = publish_pair(163_840, None);
    let layout = &published.round.layout;
    let forged = published.alter_result(|result| {
        let mut carry = BigInt::from(layout.compute_modulus());
        for slot in (result.slots.iter_mut().step_by(layout.block_length)).take(layout.slot_count) {
            let total = carry + *slot;
            carry = (&total + (1_u64 << (layout.slot_bits - 1))) >> layout.slot_bits;
            *slot = (total - (&carry << layout.slot_bits)).try_into().unwrap();
        }
        result.noise[0] += i64::try_from(carry).unwrap();
    });
    assert_eq!(
        forged.verify(&published.certified),
        Err(ResultError::NoiseNorm)
    );
}

/// A member that signs `target - sum(other commitments)` makes the enclave certify `target`.
#[test]
fn cancelled_commitments_do_not_open_to_a_chosen_sum() {
    let published = publish_pair(2, None);
    let forge_result = |key_error| {
        published.alter_result(|result| {
            result.slots[..2].fill(-5);
            result.key_sum.0[0] += key_error;
            replace_hash(result);
            result.key_sum.0[0] -= key_error;
        })
    };
    // Before the release, the aggregator must guess the key sum. One wrong coefficient is enough.
    let guess = forge_result(1);
    let certified = certify_result(&guess, 2);
    assert_eq!(guess.verify(&certified), Err(ResultError::Hash));
    // Even a correct prediction of the hash fails, unless the whole masked sum was predicted too.
    let certified = CertifiedSum {
        masked_sum_digest: published.certified.masked_sum_digest,
        ..certify_result(&forge_result(0), 2)
    };
    assert_eq!(
        forge_result(0).verify(&certified),
        Err(ResultError::MaskedSumDigest)
    );
}

/// The aggregator skipped the proof check of one member, so everything but the norm is consistent.
#[test]
fn a_sum_that_no_accepted_members_reach_is_refused() {
    for (norm_bound, bound) in [(Some(1000), 1000), (None, 1 << 32)] {
        let published = publish_pair(4, norm_bound);
        let verify_value = |slot_index: usize, value: i64| {
            let result = published.alter_result(|result| {
                result.slots.fill(0);
                result.slots[slot_index] = value;
                replace_hash(result);
            });
            let certified = certify_result(&result, 2);
            result.verify(&certified)
        };
        let max_norm = 2 * 29 * bound / 10;
        assert_eq!(verify_value(0, -max_norm), Ok(vec![-max_norm, 0, 0, 0]));
        for slot_index in [0, 255] {
            assert_eq!(
                verify_value(slot_index, max_norm + 1),
                Err(ResultError::SumNorm)
            );
        }
    }
}
