//! Adding and unmasking the uploads of the reference.

use num_bigint::BigUint;
use onesum_crypto::v1::*;
use onesum_crypto::{Backend, LayoutError, MAX_CLIENTS, MAX_DIMENSION, MemberCountError};
use rand::prelude::*;

use crate::reference::{self, KEY_DEGREE};
use crate::{CONTEXT, get_value_range, sample_update, scale_update};

/// The smallest and the largest coefficient of a sum of [`MAX_CLIENTS`] keys.
const KEY_SUM_BOUNDS: [i64; 2] = [-16_384_000_000, 16_383_500_000];

#[test]
fn sums_are_exact_for_every_value_width_and_at_block_boundaries() {
    let mut rng = StdRng::seed_from_u64(2);
    let boundaries = [1, 4, 5, 6, 319, 320, 321, 81_919, 81_920, 81_921, 200_003];
    let mut shapes = boundaries.map(|dimension| (dimension, 32, 65_535)).to_vec();
    for value_bits in 2..=32 {
        for max_clients in [1, 2, 3, 4, 1000, 65_536, MAX_CLIENTS] {
            shapes.push((rng.random_range(1..10_000), value_bits, max_clients));
        }
    }
    let offsets = Vec::from_iter(0..KEY_DEGREE);
    let clients = rng.random::<[[u8; 32]; 4]>().map(|seed| {
        let key = reference::expand_key(&seed);
        let masks =
            (0..3).flat_map(|index| reference::evaluate_prf(&CONTEXT, &key, index, &offsets));
        (seed, Vec::from_iter(masks))
    });
    for (dimension, value_bits, max_clients) in shapes {
        let layout = Layout::new(dimension, value_bits, max_clients).unwrap();
        let mut total = Total::new(&layout);
        let mut expected = vec![0; dimension];
        for (seed, masks) in clients.iter().take(max_clients as usize) {
            let update = sample_update(&layout, &mut rng);
            total.add_upload(*seed, &reference::apply_masks(&layout, &update, masks));
            for (sum, value) in expected.iter_mut().zip(update) {
                *sum += i64::from(value);
            }
        }
        assert!(total.unmask(&layout) == expected, "{layout:?}");
    }
}

#[test]
fn extreme_values_are_exact_at_max_clients() {
    for (value_bits, max_clients) in [
        (2, 1023),
        (16, 1024),
        (32, 1025),
        (32, 65_535),
        (32, MAX_CLIENTS),
    ] {
        check_extreme_values(value_bits, max_clients);
    }
}

#[test]
fn upload_sizes_follow_the_layout() {
    let get_size = |value_bits, max_clients| {
        Layout::new(2_000_000, value_bits, max_clients)
            .unwrap()
            .upload_size()
    };
    assert_eq!(get_size(32, 65_535), 12_800_000);
    assert_eq!(get_size(16, 65_535), 9_142_880);
    assert_eq!(get_size(32, MAX_CLIENTS), 16_000_000);
}

#[test]
fn add_masked_carries_within_a_word_only_at_any_alignment() {
    let mut rng = StdRng::seed_from_u64(3);
    for offset in 0..8 {
        let mut sample_limb = |_| [0, 1, u64::MAX, rng.random()][rng.random_range(0..4)];
        let mut sample_bytes = || -> Vec<u8> {
            let bytes = (0..4 * 67).map(&mut sample_limb).flat_map(u64::to_le_bytes);
            std::iter::repeat_n(0, offset).chain(bytes).collect()
        };
        let (left, right) = (sample_bytes(), sample_bytes());
        let mut sum = left.clone();
        add_masked(&mut sum[offset..], &right[offset..]);
        for start in (offset..sum.len()).step_by(WORD_SIZE) {
            let read_word = |bytes: &[u8]| BigUint::from_bytes_le(&bytes[start..][..WORD_SIZE]);
            assert_eq!(
                read_word(&sum),
                (read_word(&left) + read_word(&right)) % (BigUint::from(1u8) << 256)
            );
        }
    }
}

#[test]
fn key_sum_encodes_the_integer_sum() {
    let mut key_sum = KeySum::default();
    key_sum.add_seed(&MaskSeed::from_bytes([1; 32]));
    key_sum.add_seed(&MaskSeed::from_bytes([2; 32]));
    let keys = reference::expand_key(&[1; 32])
        .into_iter()
        .zip(reference::expand_key(&[2; 32]));
    let expected: Vec<u8> = keys
        .flat_map(|(left, right)| (left + right).to_le_bytes())
        .collect();
    assert!(*key_sum.to_bytes() == expected);
    assert!(*KeySum::from_bytes(&expected).unwrap().to_bytes() == expected);
    assert!(KeySum::from_bytes(&expected[1..]).is_none());
}

#[test]
fn key_sum_rejects_a_coefficient_that_no_set_of_keys_has() {
    let [minimum, maximum] = KEY_SUM_BOUNDS;
    for coefficient in [i64::MIN, minimum - 1, maximum + 1, i64::MAX] {
        for index in [0, KEY_DEGREE - 1] {
            let mut key = vec![0; KEY_DEGREE];
            key[index] = coefficient;
            assert!(decode_key_sum(&key).is_none(), "{coefficient} at {index}");
        }
    }
}

#[test]
fn extreme_key_sum_matches_big_integer_reference_on_every_backend() {
    let mut rng = StdRng::seed_from_u64(5);
    let layout = Layout::new(40, 32, MAX_CLIENTS).unwrap();
    let update = sample_update(&layout, &mut rng);
    let key: Vec<_> = (0..KEY_DEGREE)
        .map(|_| *KEY_SUM_BOUNDS.choose(&mut rng).unwrap())
        .collect();
    let upload = reference::mask_update(&layout, &CONTEXT, &key, &update);
    let key_sum = decode_key_sum(&key).unwrap();
    for backend in Backend::list_supported() {
        let sum = backend.run_scoped(|| unmask_sum(&layout, &CONTEXT, &key_sum, 1, &upload));
        assert_eq!(sum, Ok(scale_update(&update, 1)), "{backend:?}");
    }
}

#[test]
fn arbitrary_bytes_unmask_identically_on_every_backend() {
    let mut rng = StdRng::seed_from_u64(4);
    let layout = Layout::new(1001, 32, MAX_CLIENTS).unwrap();
    let [minimum, maximum] = KEY_SUM_BOUNDS;
    let key: Vec<_> = (0..KEY_DEGREE)
        .map(|_| rng.random_range(minimum..=maximum))
        .collect();
    let mut masked_sum = vec![0; layout.upload_size()];
    rng.fill_bytes(&mut masked_sum);
    let key_sum = decode_key_sum(&key).unwrap();
    let unmask = || unmask_sum(&layout, &CONTEXT, &key_sum, MAX_CLIENTS, &masked_sum).unwrap();
    for backend in Backend::list_supported() {
        assert_eq!(backend.run_scoped(unmask), unmask());
    }
}

#[test]
fn invalid_layouts_are_rejected() {
    assert_eq!(Layout::new(0, 32, 1), Err(LayoutError::Dimension(0)));
    assert_eq!(
        Layout::new(MAX_DIMENSION + 1, 32, 1),
        Err(LayoutError::Dimension(MAX_DIMENSION + 1))
    );
    assert_eq!(Layout::new(1, 1, 1), Err(LayoutError::ValueBits(1)));
    assert_eq!(Layout::new(1, 33, 1), Err(LayoutError::ValueBits(33)));
    assert_eq!(Layout::new(1, 32, 0), Err(LayoutError::MaxClients(0)));
    assert_eq!(
        Layout::new(1, 32, MAX_CLIENTS + 1),
        Err(LayoutError::MaxClients(MAX_CLIENTS + 1))
    );
}

#[test]
fn invalid_arguments_are_rejected() {
    let layout = Layout::new(2, 8, 10).unwrap();
    let unmask = |count, size| {
        unmask_sum(&layout, &CONTEXT, &KeySum::default(), count, &vec![0; size]).unwrap_err()
    };
    assert_eq!(
        unmask(1, 31),
        UnmaskError::Length {
            expected: 32,
            actual: 31
        }
    );
    assert_eq!(
        unmask(11, 32),
        UnmaskError::MemberCount(MemberCountError {
            member_count: 11,
            max_clients: 10
        })
    );
}

/// Sums `max_clients` copies of one upload. Whole words hold only minima, only maxima, or both.
fn check_extreme_values(value_bits: u32, max_clients: u32) {
    let layout = Layout::new(300, value_bits, max_clients).unwrap();
    let (minimum, maximum) = get_value_range(&layout);
    let update = [
        vec![minimum; 100],
        vec![maximum; 100],
        [minimum, maximum].repeat(50),
    ]
    .concat();
    let key = reference::expand_key(&[1; 32]);
    let mut masked_sum = reference::mask_update(&layout, &CONTEXT, &key, &update);
    for word in masked_sum.chunks_mut(WORD_SIZE) {
        let mut product = (BigUint::from_bytes_le(word) * max_clients).to_bytes_le();
        product.resize(WORD_SIZE, 0);
        word.copy_from_slice(&product);
    }
    let key_sum = Vec::from_iter(key.iter().map(|value| value * i64::from(max_clients)));
    let key_sum = decode_key_sum(&key_sum).unwrap();
    assert_eq!(
        unmask_sum(&layout, &CONTEXT, &key_sum, max_clients, &masked_sum),
        Ok(scale_update(&update, max_clients))
    );
}

/// What the aggregator and the trusted component accumulate.
pub struct Total {
    pub masked_sum: Vec<u8>,
    pub key_sum: KeySum,
    member_count: u32,
}

impl Total {
    pub fn new(layout: &Layout) -> Self {
        Self {
            masked_sum: vec![0; layout.upload_size()],
            key_sum: KeySum::default(),
            member_count: 0,
        }
    }

    pub fn add_upload(&mut self, seed: [u8; 32], upload: &[u8]) {
        add_masked(&mut self.masked_sum, upload);
        self.key_sum.add_seed(&MaskSeed::from_bytes(seed));
        self.member_count += 1;
    }

    pub fn unmask(&self, layout: &Layout) -> Vec<i64> {
        unmask_sum(
            layout,
            &CONTEXT,
            &self.key_sum,
            self.member_count,
            &self.masked_sum,
        )
        .unwrap()
    }
}

fn decode_key_sum(coefficients: &[i64]) -> Option<KeySum> {
    KeySum::from_bytes(bytemuck::cast_slice(coefficients))
}
