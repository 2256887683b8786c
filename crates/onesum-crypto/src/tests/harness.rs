//! Builds uploads, with or without a defect, and passes them to every role.

use curve25519_dalek::Scalar;
use rand::prelude::*;

use crate::carry::{MODULUS, compute_encoded_size, decode_symbols, encode_symbols};
use crate::executor::Executor;
use crate::group::scalars::{Row, to_words};
use crate::group::{Generators, Kernel, Point, multiply_public_scalars};
use crate::prover::{Step, run_prover};
use crate::*;

pub const NORM_BOUND: i32 = 1 << 14;

pub struct Fixture {
    pub round: RoundParameters,
    pub layout: Layout,
    pub table: CommitmentTable,
    pub keys: Vec<RoundSecretKey>,
    pub round_keys: Vec<Option<RoundPublicKey>>,
    pub values: Vec<i32>,
}

#[derive(Clone, PartialEq)]
pub struct Upload {
    pub id: UploadId,
    pub envelopes: Vec<Vec<u8>>,
    pub proof: Vec<u8>,
    pub body: Vec<u8>,
}

/// The errors of the aggregator and of each replica's seed check, and whether the proof verifies.
#[derive(Debug, PartialEq)]
pub struct Verdicts {
    pub body: Option<Rejection>,
    pub is_proof_valid: bool,
    pub seeds: [Option<Rejection>; 4],
}

pub const ACCEPTED: Verdicts = Verdicts {
    body: None,
    is_proof_valid: true,
    seeds: [None; 4],
};
pub const INVALID_PROOF: Verdicts = Verdicts {
    is_proof_valid: false,
    ..ACCEPTED
};

pub const fn expect_body_rejection(rejection: Rejection) -> Verdicts {
    Verdicts {
        body: Some(rejection),
        ..ACCEPTED
    }
}

/// Every holder of seed 0 returns `rejection`, and no other check fails.
pub fn expect_seed_rejection(rejection: Rejection) -> Verdicts {
    Verdicts {
        seeds: std::array::from_fn(|index| (index != 0).then_some(rejection)),
        ..ACCEPTED
    }
}

pub fn create_integer_task(dimension: usize, value_bits: u32, max_clients: u32) -> TaskShape {
    TaskShape {
        dimension,
        max_clients,
        value_range: ValueRange::Integers {
            value_bits,
            norm_bound: None,
        },
    }
}

pub fn create_float_task(dimension: usize, scalar_count: u32, scalar_bound: u64) -> TaskShape {
    TaskShape {
        dimension,
        max_clients: 40_000,
        value_range: ValueRange::Floats {
            level: 2,
            scalar_count,
            scalar_bound,
        },
    }
}

pub fn create_default_layout(task: &TaskShape) -> Layout {
    Layout::new(task, &LayoutOptions::default()).unwrap()
}

pub fn encode_checkpoint(sum: &MaskedSum) -> Vec<u8> {
    let mut checkpoint = vec![0; MaskedSum::get_checkpoint_size(&sum.round.layout)];
    sum.write_checkpoint(&mut checkpoint);
    checkpoint
}

pub fn create_layout(
    task: &TaskShape,
    degree: Degree,
    permits_carry_code: bool,
    row_length: Option<usize>,
) -> Layout {
    Layout::new(
        task,
        &LayoutOptions {
            degree: Some(degree),
            permits_carry_code,
            row_length,
        },
    )
    .unwrap()
}

/// Returns `scalar * G_column`, or `scalar * H` if `column` is the row length.
pub fn multiply_generator(layout: &Layout, column: usize, scalar: Scalar) -> Point {
    let mut scalars = vec![[0; 4]; layout.row_length + 2];
    scalars[column] = to_words(scalar);
    multiply_public_scalars(
        &Generators::list_addends(Kernel::get_current(), layout.row_length),
        &scalars,
    )
}

/// Makes `points` the commitments to `rows`, however large their entries are.
pub fn recommit_rows(rows: &[Row], points: &mut [Point]) {
    let generators = Generators::list_addends(Kernel::get_current(), rows[0].len() - 1);
    for (point, row) in points.iter_mut().zip(rows) {
        *point = multiply_public_scalars(&generators[..2], row);
    }
}

/// Adds `errors` to the first symbols of one run's masked syndrome.
pub fn add_syndrome_errors(layout: &Layout, body: &mut [u8], run_index: usize, errors: &[u32]) {
    let (size, mut symbols) = (
        compute_encoded_size(layout.syndrome_length),
        vec![0; layout.syndrome_length],
    );
    let bytes = &mut body[layout.tiles_size() + run_index * size..][..size];
    assert!(decode_symbols(bytes, &mut symbols));
    for (symbol, error) in symbols.iter_mut().zip(errors) {
        *symbol = (*symbol + error) % MODULUS;
    }
    encode_symbols(&symbols, bytes);
}

impl Upload {
    pub fn parse_proof(&self) -> Proof {
        Proof::from_bytes(&self.id, &self.proof).unwrap()
    }

    pub fn alter_proof(&self, alter: impl FnOnce(&mut Proof)) -> Self {
        let mut proof = self.parse_proof();
        alter(&mut proof);
        Self {
            proof: proof.to_bytes(),
            ..self.clone()
        }
    }

    pub fn validate_body(&self) -> Result<(), Rejection> {
        let mut validator = BodyValidator::new(&self.parse_proof()).unwrap();
        self.body
            .chunks(14_999)
            .for_each(|chunk| validator.update(chunk));
        validator.finalize()
    }
}

impl Fixture {
    /// Two blocks, the carry code, several runs in a row of words, and unused columns and slots.
    pub fn new() -> Self {
        let fixture = Self::with_norm_bound(210_001, 2048);
        let layout = &fixture.layout;
        assert!(
            layout.block_count == 2 && layout.syndrome_length > 0,
            "{layout:?}"
        );
        assert!(
            !layout.run_length().is_multiple_of(layout.row_length),
            "{layout:?}"
        );
        assert!(
            !layout
                .run_count()
                .is_multiple_of(layout.runs_per_packed_run()),
            "{layout:?}"
        );
        fixture
    }

    /// The carry code, and several rows for the words of one run.
    pub fn with_short_rows() -> Self {
        let fixture = Self::with_norm_bound(40_000, 128);
        assert!(fixture.layout.syndrome_length > 0, "{:?}", fixture.layout);
        fixture
    }

    /// The same layout, in which `NORM_BOUND` applies to all runs together.
    pub fn to_joint(&self) -> Self {
        let layout = Layout {
            has_joint_bound: true,
            ..self.layout
        };
        Self::with_layout(&layout, 4, 6)
    }

    /// Each run has the bound `NORM_BOUND`, which is far below `value_bits`, so that tests can exceed it.
    fn with_norm_bound(dimension: usize, row_length: usize) -> Self {
        let value_range = ValueRange::Integers {
            value_bits: 20,
            norm_bound: Some(NORM_BOUND as u64),
        };
        let task = TaskShape {
            dimension,
            max_clients: 40_000,
            value_range,
        };
        let layout = Layout {
            has_joint_bound: false,
            ..create_layout(&task, Degree::N16384, true, Some(row_length))
        };
        Self::with_layout(&layout, 4, 7)
    }

    pub fn with_layout(layout: &Layout, seed_count: usize, sampled_bits: u32) -> Self {
        let values = StdRng::seed_from_u64(1)
            .random_iter::<i32>()
            .map(|value| value >> (32 - sampled_bits));
        let keys =
            Vec::from_iter((0..seed_count as u8).map(|index| RoundSecretKey::derive(&[index; 32])));
        Self {
            round: RoundParameters::new(layout, seed_count, &[7; 32], &[8; 32]).unwrap(),
            layout: *layout,
            table: CommitmentTable::new(layout),
            round_keys: keys.iter().map(|key| Some(key.to_public_key())).collect(),
            keys,
            values: values.take(layout.dimension()).collect(),
        }
    }

    /// Commits to `values` without a check. Missing values are zero.
    pub fn commit_values<'a>(&'a self, values: &'a [i32]) -> CommittedUpdate<'a> {
        let mut runs = Vec::from_iter(values.chunks(self.layout.values_per_run));
        runs.resize(self.layout.run_count(), &[]);
        CommittedUpdate::from_runs(Executor::CurrentThread, &self.table, runs, &[9; 32])
    }

    pub fn start_attempt<'a>(
        &self,
        device_index: u8,
        update: &'a CommittedUpdate,
    ) -> UploadAttempt<'a> {
        UploadAttempt::new(
            &self.round,
            &self.round_keys,
            &[device_index],
            update,
            &[device_index; 32],
            0,
        )
        .unwrap()
    }

    /// Ignores the restart conditions.
    pub fn build_upload(
        &self,
        device_index: u8,
        update: &CommittedUpdate,
        mut alter_step: impl FnMut(Step),
    ) -> Upload {
        let (attempt, mut body) = (
            self.start_attempt(device_index, update),
            vec![0; self.layout.body_size()],
        );
        let (proof, _) = run_prover(&attempt, &mut body, &mut alter_step);
        Upload {
            id: *attempt.id(),
            envelopes: attempt.envelopes().to_vec(),
            proof: proof.to_bytes(),
            body,
        }
    }

    pub fn build_valid_upload(&self, device_index: u8) -> Upload {
        self.build_upload(device_index, &self.commit_values(&self.values), |_| ())
    }

    pub fn open_seeds(&self, upload: &Upload, index: usize) -> CheckedSeeds {
        CheckedSeeds::open_envelope(
            &upload.parse_proof().to_header(),
            index,
            &self.keys[index],
            &upload.envelopes[index],
        )
        .unwrap()
    }

    pub fn verify_batch(&self, uploads: &[&Upload]) -> BatchVerdict {
        let mut verifier = BatchVerifier::new(&self.round).unwrap();
        uploads
            .iter()
            .for_each(|upload| verifier.add_proof(&ExpandedProof::new(upload.parse_proof())));
        verifier.finalize()
    }

    pub fn collect_verdicts(&self, upload: &Upload) -> Verdicts {
        let (checker, proof) = (
            SeedChecker::new(&self.round).unwrap(),
            ExpandedProof::new(upload.parse_proof()),
        );
        Verdicts {
            body: upload.validate_body().err(),
            is_proof_valid: self.verify_batch(&[upload]).invalid_indexes.is_empty(),
            seeds: std::array::from_fn(|index| {
                checker
                    .check_seeds(&proof, &self.open_seeds(upload, index))
                    .err()
            }),
        }
    }

    pub fn check_prover(&self, values: &[i32], alter_step: impl FnMut(Step)) -> Verdicts {
        self.collect_verdicts(&self.build_upload(0, &self.commit_values(values), alter_step))
    }

    /// Checks `uploads` as every role does, and returns each role's sum.
    pub fn sum_uploads(&self, uploads: &[Upload]) -> RoundSums {
        let mut sums = RoundSums {
            member_count: uploads.len() as u32,
            masked: MaskedSum::new(&self.round),
            releases: (0..self.keys.len())
                .map(|index| ReplicaSum::new(&self.round, index).unwrap())
                .collect(),
            row_sums: RowSums::new(&self.layout),
        };
        let checker = SeedChecker::new(&self.round).unwrap();
        for upload in uploads {
            assert_eq!(upload.validate_body(), Ok(()));
            assert_eq!(
                upload.envelopes.concat().len() + upload.proof.len() + upload.body.len(),
                self.round.upload_size()
            );
            let expanded = ExpandedProof::new(upload.parse_proof());
            sums.row_sums
                .add_member(
                    &expanded.proof().to_header(),
                    expanded.proof().row_commitments(),
                )
                .unwrap();
            for (index, release) in sums.releases.iter_mut().enumerate() {
                let seeds = self.open_seeds(upload, index);
                assert_eq!(checker.check_seeds(&expanded, &seeds), Ok(()));
                release.add_seeds(&seeds).unwrap();
            }
        }
        sums.masked
            .add_bodies(&Vec::from_iter(
                uploads.iter().map(|upload| &upload.body[..]),
            ))
            .unwrap();
        let verdict = self.verify_batch(&Vec::from_iter(uploads));
        assert_eq!(
            (verdict.invalid_indexes, verdict.row_sums.compute_digest()),
            (vec![], sums.row_sums.compute_digest())
        );
        sums
    }
}

/// What the aggregator and the replicas hold at the end of a round.
#[derive(Clone)]
pub struct RoundSums {
    pub member_count: u32,
    pub masked: MaskedSum,
    pub releases: Vec<ReplicaSum>,
    pub row_sums: RowSums,
}

impl RoundSums {
    pub fn add_sums(&mut self, other: &Self) {
        self.member_count += other.member_count;
        self.masked.add_sum(&other.masked).unwrap();
        self.releases
            .iter_mut()
            .zip(&other.releases)
            .for_each(|(sum, addend)| sum.add_sum(addend).unwrap());
        self.row_sums.add_sums(&other.row_sums);
    }

    pub fn unmask(&self) -> UnmaskedResult {
        self.masked
            .unmask(&self.releases, self.member_count, &self.row_sums)
            .unwrap()
    }
}

/// Returns the sum of `count` copies of `term`, by doubling.
pub fn repeat_sum<T: Clone>(term: &T, count: u32, add_term: impl Fn(&mut T, &T)) -> T {
    (0..count.ilog2())
        .rev()
        .fold(term.clone(), |mut sum, bit_index| {
            let copy = sum.clone();
            add_term(&mut sum, &copy);
            if count >> bit_index & 1 == 1 {
                add_term(&mut sum, term);
            }
            sum
        })
}
