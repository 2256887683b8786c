//! docs/cryptography.md in big integers. It shares no code with the crate.

use std::ops::Range;

use aes::cipher::{KeyIvInit, StreamCipher};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use num_bigint::BigInt;
use onesum_crypto::Layout;

pub const DEGREE: usize = 16_384;

const PRIMES_AND_ROOTS: [(u64, u64); 10] = [
    (1073643521, 238846),
    (1073479681, 65226),
    (1073184769, 10381),
    (1073053697, 10850),
    (1072857089, 157353),
    (1072496641, 16454),
    (1071513601, 23777),
    (1071415297, 62083),
    (1071087617, 96713),
    (1070727169, 2651),
];

/// A round, with the packing that test-vectors/layouts.json lists for its task.
pub struct Model {
    digest: [u8; 32],
    pub primes: &'static [(u64, u64)],
    pub modulus: BigInt,
    pub slot_bits: usize,
    pub slot_count: usize,
    pub block_count: usize,
    pub block_length: usize,
    hash_length: usize,
    field_bits: usize,
    pub thresholds: [u128; 2],
}

pub fn read_layouts() -> Vec<serde_json::Value> {
    serde_json::from_str(include_str!("../../../../test-vectors/layouts.json")).unwrap()
}

impl Model {
    pub fn new(layout: &Layout, context: &[u8; 32]) -> Self {
        let task = [
            layout.dimension() as u64,
            layout.value_bits().into(),
            layout.max_clients().into(),
            layout.norm_bound().unwrap_or(0),
        ];
        let row = read_layouts()
            .into_iter()
            .find(|row| row["task"] == serde_json::json!(task))
            .unwrap();
        let get_field = |name: &str| row[name].as_u64().unwrap() as usize;
        let primes = &PRIMES_AND_ROOTS[..get_field("P")];
        Self {
            digest: derive_digest(
                "round parameters",
                &[context, task.map(u64::to_le_bytes).as_flattened()],
            ),
            primes,
            modulus: primes
                .iter()
                .map(|(prime, _)| BigInt::from(*prime))
                .product(),
            slot_bits: get_field("S"),
            slot_count: get_field("L"),
            block_count: get_field("B"),
            block_length: get_field("W"),
            hash_length: get_field("H"),
            field_bits: get_field("F"),
            thresholds: ["tau_x", "tau_e"].map(|name| row[name].as_str().unwrap().parse().unwrap()),
        }
    }

    /// Returns the body and the commitment.
    pub fn prepare_upload(
        &self,
        id: &[u8],
        seed: &[u8; 32],
        values: &[i32],
    ) -> (Vec<u8>, [u8; 32]) {
        let key = sample_binomial("mask key", seed, DEGREE);
        let key_bytes: Vec<u8> = key
            .iter()
            .flat_map(|value| (*value as i32).to_le_bytes())
            .collect();
        let mut message: Vec<i64> = values.iter().map(|value| (*value).into()).collect();
        message.resize(self.slot_count * self.block_count * self.block_length, 0);
        message.extend(sample_binomial(
            "mask noise",
            &key_bytes,
            self.block_count * self.block_length,
        ));
        let rows: Vec<_> = message.chunks(self.block_length).collect();
        let mask_block = |block| -> Vec<BigInt> {
            let masks = self.compute_mask(seed, block).into_iter().enumerate();
            masks
                .map(|(index, mask)| mask + self.pack_fields(block, |row| rows[row][index].into()))
                .collect()
        };
        let blocks: Vec<_> = (0..self.block_count).map(mask_block).collect();
        let masked = self.encode_blocks(&blocks);
        let masked_digest = derive_digest("masked digest", &[&[0; 96], &masked]);
        let matrix = self.sample_matrix(id, &masked_digest);

        let (mut shares, mut products) = (Vec::new(), Vec::new());
        for (statement, range) in self.list_statement_rows().into_iter().enumerate() {
            let projections = append_gap_row(
                project_rows(&matrix, &rows[range]),
                self.thresholds[statement],
            );
            let mut masks = Stream::new("share mask", seed, statement);
            shares.extend(projections.iter().flat_map(|value| {
                u64::from_le_bytes(masks.read_bytes())
                    .wrapping_add_signed(*value)
                    .to_le_bytes()
            }));
            let mut sequence = sample_scalars("mask row", seed, statement, 512);
            sequence.extend(projections.iter().copied().map(convert_to_scalar));
            for (mask, lag) in
                sample_scalars("product mask", seed, statement, sequence.len() / 256 - 1)
                    .iter()
                    .zip(1..)
            {
                products
                    .extend((multiply_rows(&sequence, &sequence[256 * lag..]) - mask).to_bytes());
            }
        }
        let hash = self.hash_blocks(&blocks);
        let hash_bytes: Vec<u8> = hash.iter().flat_map(|value| value.to_le_bytes()).collect();
        let padding = vec![0; 4 * DEGREE - hash_bytes.len()];
        let proof = [shares, products, hash_bytes].concat();
        let digests = [
            masked_digest,
            derive_digest("proof digest", &[&proof, &padding]),
        ]
        .concat();
        let tag = derive_digest("header tag", &[seed, &self.derive_id(id), &digests]);
        (
            [digests, tag.to_vec(), masked, proof].concat(),
            self.commit_hash(&hash),
        )
    }

    pub fn compute_reply(
        &self,
        id: &[u8],
        seed: &[u8; 32],
        body: &[u8],
        challenge_seed: &[u8; 32],
    ) -> Vec<u8> {
        let ranges = self.list_statement_rows();
        let masks = [0, 1].map(|statement| -> Vec<[u64; 256]> {
            let mut stream = Stream::new("share mask", seed, statement);
            (0..=ranges[statement].len())
                .map(|_| std::array::from_fn(|_| u64::from_le_bytes(stream.read_bytes())))
                .collect()
        });
        let linked_masks = [&masks[0][..ranges[0].len()], &masks[1][..]].concat();
        let matrix = self.sample_matrix(id, &body[..32]);
        let mut reply = Vec::new();
        for pair in 0..2 {
            let (row_weights, block_weights) = self.sample_challenge(challenge_seed, pair);
            let mut link = BigInt::ZERO;
            for (block, block_weight) in block_weights.iter().enumerate() {
                for (column, mask) in matrix.iter().zip(self.compute_mask(seed, block)) {
                    link += mask
                        * block_weight
                        * column
                            .iter()
                            .zip(&row_weights)
                            .map(|(entry, weight)| i64::from(*entry) * weight)
                            .sum::<i64>();
                }
                for (index, weight) in row_weights.iter().enumerate() {
                    link -= self.pack_fields(block, |row| linked_masks[row][index].into())
                        * weight
                        * block_weight;
                }
            }
            reply.extend(
                self.primes
                    .iter()
                    .flat_map(|(prime, _)| (reduce_integer(&link, *prime) as u32).to_le_bytes()),
            );
        }
        let points = self.derive_points(id, body);
        for (statement, masks) in masks.iter().enumerate() {
            let mut sequence = sample_scalars("mask row", seed, statement, 512);
            let products = sample_scalars("product mask", seed, statement, masks.len() + 1);
            let total = multiply_rows(&sequence, &sequence) + evaluate_products(&products, points);
            sequence.extend(masks.as_flattened().iter().map(|mask| -Scalar::from(*mask)));
            let scalars = points
                .iter()
                .flat_map(|point| evaluate_rows(&sequence, *point))
                .chain([total]);
            reply.extend(scalars.flat_map(|scalar| scalar.to_bytes()));
        }
        reply
    }

    /// Returns `gamma` and `r`.
    pub fn sample_challenge(&self, challenge_seed: &[u8; 32], pair: usize) -> (Vec<i64>, Vec<i64>) {
        let mut stream = Stream::new("challenge", &[self.digest, *challenge_seed].concat(), pair);
        let words = std::iter::repeat_with(|| {
            i64::from(u32::from_le_bytes(stream.read_bytes())) % (1 << 30)
        });
        let mut weights = words.filter(|weight| *weight < PRIMES_AND_ROOTS[9].0 as i64);
        (
            weights.by_ref().take(256).collect(),
            weights.take(self.block_count).collect(),
        )
    }

    pub fn derive_points(&self, id: &[u8], body: &[u8]) -> [Scalar; 2] {
        let input = [&self.derive_id(id), &body[..64]].concat();
        let point = Scalar::from_bytes_mod_order_wide(
            &Stream::new("evaluation point", &input, 0).read_bytes(),
        );
        [point, point.invert()]
    }

    /// Returns the columns of `Pi`.
    pub fn sample_matrix(&self, id: &[u8], masked_digest: &[u8]) -> Vec<[i8; 256]> {
        let mut bytes = vec![0; 64 * self.block_length];
        Stream::new(
            "projection",
            &[&self.derive_id(id), masked_digest].concat(),
            0,
        )
        .0
        .apply_keystream(&mut bytes);
        let get_entry = |row: usize, column: usize| {
            let byte = bytes[column / 256 * 16_384 + row / 4 * 256 + column % 256];
            (byte >> (row % 4 * 2) & 3).count_ones() as i8 - 1
        };
        (0..self.block_length)
            .map(|column| std::array::from_fn(|row| get_entry(row, column)))
            .collect()
    }

    /// Returns the `N` centered coefficients of the product of `factor` and a public polynomial.
    pub fn multiply_public(&self, label: &str, block: usize, factor: &[BigInt]) -> Vec<BigInt> {
        let mut product = vec![&self.modulus / 2_u8; DEGREE];
        for (prime_index, &(prime, root)) in self.primes.iter().enumerate() {
            let mut stream = Stream::new(label, &self.digest, 10 * block + prime_index);
            let mut read_word = || u64::from(u32::from_le_bytes(stream.read_bytes()));
            let mut evaluations: Vec<_> = (0..DEGREE).map(|_| read_word()).collect();
            for evaluation in &mut evaluations {
                while *evaluation >= 4 * prime {
                    *evaluation = read_word();
                }
            }
            let mut residues: Vec<_> = factor
                .iter()
                .map(|value| reduce_integer(value, prime))
                .collect();
            residues.resize(DEGREE, 0);
            let powers: Vec<_> = std::iter::successors(Some(1), |power| Some(power * root % prime))
                .take(2 * DEGREE)
                .collect();
            multiply_recursively(&mut residues, &evaluations, DEGREE, &powers, prime);
            let unit = &self.modulus / prime * self.invert_cofactor(prime);
            product
                .iter_mut()
                .zip(residues)
                .for_each(|(value, residue)| *value += &unit * residue);
        }
        product
            .into_iter()
            .map(|value| value % &self.modulus - &self.modulus / 2)
            .collect()
    }

    /// Adds `value` to a coefficient of `M`, and keeps its slots balanced.
    pub fn add_to_coefficient(
        &self,
        slots: &mut [i64],
        noise: &mut [i64],
        (block, index): (usize, usize),
        mut value: BigInt,
    ) {
        for slot in 0..self.slot_count {
            let slot = &mut slots[(block * self.slot_count + slot) * self.block_length + index];
            let total = value + *slot;
            value = (&total + (1_u64 << (self.slot_bits - 1))) >> self.slot_bits;
            *slot = (total - (&value << self.slot_bits)).try_into().unwrap();
        }
        noise[block * self.block_length + index] += i64::try_from(value).unwrap();
    }

    pub fn hash_blocks(&self, blocks: &[Vec<BigInt>]) -> Vec<u32> {
        let products: Vec<_> = blocks
            .iter()
            .enumerate()
            .map(|(index, block)| self.multiply_public("hash polynomial", index, block))
            .collect();
        let inverses: Vec<_> = self
            .primes
            .iter()
            .map(|(prime, _)| (*prime, self.invert_cofactor(*prime)))
            .collect();
        let hash_coefficient = |index: usize| {
            let coefficient: BigInt = products.iter().map(|product| &product[index]).sum();
            let terms = inverses.iter().map(|(prime, inverse)| {
                u128::from(reduce_integer(&(&coefficient * inverse), *prime))
                    * (u128::MAX / u128::from(*prime))
            });
            (terms.fold(0, u128::wrapping_add) >> 96) as u32
        };
        (0..self.hash_length).map(hash_coefficient).collect()
    }

    fn invert_cofactor(&self, prime: u64) -> BigInt {
        (&self.modulus / prime).modinv(&prime.into()).unwrap()
    }

    fn derive_id(&self, id: &[u8]) -> [u8; 32] {
        derive_digest("upload id", &[&self.digest, id])
    }

    fn list_statement_rows(&self) -> [Range<usize>; 2] {
        let boundary = self.slot_count * self.block_count;
        [0..boundary, boundary..boundary + self.block_count]
    }

    fn compute_mask(&self, seed: &[u8; 32], block: usize) -> Vec<BigInt> {
        let key: Vec<_> = sample_binomial("mask key", seed, DEGREE)
            .into_iter()
            .map(BigInt::from)
            .collect();
        self.multiply_public("mask polynomial", block, &key)[..self.block_length].to_vec()
    }

    fn pack_fields(&self, block: usize, get_value: impl Fn(usize) -> BigInt) -> BigInt {
        let noise = get_value(self.slot_count * self.block_count + block);
        (0..self.slot_count).rev().fold(noise, |high, slot| {
            (high << self.slot_bits) + get_value(block * self.slot_count + slot)
        })
    }

    fn encode_blocks(&self, blocks: &[Vec<BigInt>]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for start in (0..self.block_length).step_by(256) {
            for (prime, _) in self.primes {
                for block in blocks {
                    let get_residue =
                        |index: usize| reduce_integer(&block[start + index], *prime) as u32;
                    bytes.extend((0..240).flat_map(|index| {
                        let high_bits = (get_residue(240 + index % 16) >> (index / 16 * 2)) % 4;
                        (get_residue(index) + (high_bits << 30)).to_le_bytes()
                    }));
                }
            }
        }
        bytes
    }

    fn commit_hash(&self, hash: &[u32]) -> [u8; 32] {
        let radix = Scalar::from(1_u64 << self.field_bits);
        let scalars = hash.chunks(252 / self.field_bits).map(|fields| {
            fields.iter().rev().fold(Scalar::ZERO, |high, field| {
                high * radix + Scalar::from(*field)
            })
        });
        let generators = (0..scalars.len()).map(|index| {
            let (mut hasher, mut bytes) = (
                blake3::Hasher::new_derive_key("onesum v1 commitment generator"),
                [0; 64],
            );
            hasher
                .update(&(index as u64 + 1).to_le_bytes())
                .finalize_xof()
                .fill(&mut bytes);
            RistrettoPoint::from_uniform_bytes(&bytes)
        });
        RistrettoPoint::vartime_multiscalar_mul(scalars, generators)
            .compress()
            .0
    }
}

pub fn project_rows(matrix: &[[i8; 256]], rows: &[&[i64]]) -> Vec<i64> {
    let project_row = |row: &&[i64]| -> [i64; 256] {
        std::array::from_fn(|index| {
            matrix
                .iter()
                .zip(*row)
                .map(|(column, value)| i64::from(column[index]) * value)
                .sum()
        })
    };
    rows.iter().flat_map(project_row).collect()
}

pub fn append_gap_row(mut values: Vec<i64>, threshold: u128) -> Vec<i64> {
    let mut gap = threshold
        - values
            .iter()
            .map(|value| u128::from(value.unsigned_abs()).pow(2))
            .sum::<u128>();
    for _ in 0..256 {
        values.push(gap.isqrt() as i64);
        gap -= gap.isqrt().pow(2);
    }
    values
}

pub fn convert_to_scalar(value: i64) -> Scalar {
    let magnitude = Scalar::from(value.unsigned_abs());
    if value < 0 { -magnitude } else { magnitude }
}

pub fn multiply_rows(left: &[Scalar], right: &[Scalar]) -> Scalar {
    left.iter()
        .zip(right)
        .map(|(left, right)| left * right)
        .sum()
}

/// Returns `sum(row_a * point^a)` over the rows of 256 scalars in `sequence`.
pub fn evaluate_rows(sequence: &[Scalar], point: Scalar) -> Vec<Scalar> {
    (0..256)
        .map(|index| {
            sequence
                .chunks(256)
                .rev()
                .fold(Scalar::ZERO, |high, row| high * point + row[index])
        })
        .collect()
}

fn evaluate_products(products: &[Scalar], points: [Scalar; 2]) -> Scalar {
    points
        .iter()
        .map(|point| {
            products
                .iter()
                .rev()
                .fold(Scalar::ZERO, |high, product| (high + product) * point)
        })
        .sum()
}

pub fn sample_scalars(label: &str, seed: &[u8], nonce: usize, count: usize) -> Vec<Scalar> {
    let mut stream = Stream::new(label, seed, nonce);
    let mut sample_scalar = || {
        let mut bytes: [u8; 32] = stream.read_bytes();
        bytes[31] %= 16;
        Scalar::from_bytes_mod_order(bytes)
    };
    (0..count).map(|_| sample_scalar()).collect()
}

fn sample_binomial(label: &str, input: &[u8], count: usize) -> Vec<i64> {
    let mut stream = Stream::new(label, input, 0);
    (0..count)
        .map(|_| {
            i64::from((u128::from_le_bytes(stream.read_bytes()) % (1 << 120)).count_ones()) - 60
        })
        .collect()
}

/// Multiplies `values`, modulo `X^length - root^exponent`, by the polynomial with these `evaluations`.
/// It splits the modulus into its two factors.
fn multiply_recursively(
    values: &mut [u64],
    evaluations: &[u64],
    exponent: usize,
    powers: &[u64],
    prime: u64,
) {
    if let [value] = values {
        *value = *value * evaluations[0] % prime;
        return;
    }
    let (half, exponent) = (values.len() / 2, exponent / 2);
    let (low, high) = values.split_at_mut(half);
    for (low, high) in low.iter_mut().zip(high.iter_mut()) {
        let term = *high * powers[exponent] % prime;
        (*low, *high) = ((*low + term) % prime, (*low + prime - term) % prime);
    }
    multiply_recursively(low, &evaluations[..half], exponent, powers, prime);
    multiply_recursively(high, &evaluations[half..], exponent + DEGREE, powers, prime);
    for (low, high) in low.iter_mut().zip(high) {
        let [sum, difference] =
            [*low + *high, *low + prime - *high].map(|value| value * prime.div_ceil(2) % prime);
        (*low, *high) = (sum, difference * powers[2 * DEGREE - exponent] % prime);
    }
}

fn reduce_integer(value: &BigInt, prime: u64) -> u64 {
    ((value % prime + prime) % prime).try_into().unwrap()
}

fn derive_digest(label: &str, parts: &[&[u8]]) -> [u8; 32] {
    blake3::derive_key(&format!("onesum v2 {label}"), &parts.concat())
}

pub struct Stream(ctr::Ctr64BE<aes::Aes256>);

impl Stream {
    pub fn new(label: &str, input: &[u8], nonce: usize) -> Self {
        Self(KeyIvInit::new(
            &derive_digest(label, &[input]).into(),
            &(nonce as u128).to_le_bytes().into(),
        ))
    }

    pub fn read_bytes<const SIZE: usize>(&mut self) -> [u8; SIZE] {
        let mut bytes = [0; SIZE];
        self.0.apply_keystream(&mut bytes);
        bytes
    }
}
