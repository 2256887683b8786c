//! All four roles of one round, in one process.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::ops::Range;

use onesum_crypto::testing::{Part, prepare_altered_upload};
use onesum_crypto::*;
use rand::prelude::*;

pub const CONTEXT: [u8; 32] = [7; 32];
pub const CHALLENGE_SEED: [u8; 32] = [9; 32];

pub struct TestRound {
    pub layout: Layout,
    pub parameters: RoundParameters,
    pub challenge: Challenge,
    pub responder: Responder,
    attempt_count: Cell<u32>,
}

#[derive(Clone)]
pub struct Upload {
    pub id: [u8; 4],
    pub seed: [u8; 32],
    pub claim: UploadClaim,
    pub body: Vec<u8>,
}

impl Upload {
    pub fn get_header(&self) -> Header {
        Header::from_bytes(self.body.first_chunk().unwrap())
    }
}

pub struct Staged {
    pub upload: Upload,
    proven: ProvenUpload,
}

impl StagedUpload for &Staged {
    fn proven_upload(&self) -> &ProvenUpload {
        &self.proven
    }

    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> std::io::Result<&'a [u8]> {
        let bytes = self
            .upload
            .body
            .get(range)
            .ok_or(std::io::ErrorKind::UnexpectedEof)?;
        bytes.clone_into(scratch);
        Ok(scratch)
    }
}

impl TestRound {
    pub fn new(
        dimension: usize,
        value_bits: u32,
        max_clients: u32,
        norm_bound: Option<u64>,
    ) -> Self {
        let layout = Layout::new(dimension, value_bits, max_clients, norm_bound).unwrap();
        let parameters = RoundParameters::new(&layout, &CONTEXT);
        Self {
            layout,
            parameters,
            challenge: Challenge::new(&parameters, &CHALLENGE_SEED),
            responder: Responder::new(NonZeroUsize::MIN),
            attempt_count: Cell::new(0),
        }
    }

    /// Returns values of which a quarter are the minimum and a quarter the maximum.
    pub fn sample_update(&self, rng: &mut StdRng) -> Vec<i32> {
        let mut sample_value = || {
            *[i32::MIN, i32::MAX, rng.random(), rng.random()]
                .choose(rng)
                .unwrap()
        };
        (0..self.layout.dimension())
            .map(|_| sample_value() >> (32 - self.layout.value_bits()))
            .collect()
    }

    /// Calls `prepare` with a new id and seed until it does not restart.
    pub fn prepare_with(
        &self,
        values: &[i32],
        mut prepare: impl FnMut(
            &RoundParameters,
            &[u8],
            Seed,
            &ClippedUpdate,
            &mut [u8],
        ) -> Result<UploadClaim, Restart>,
    ) -> Upload {
        let update = ClippedUpdate::new(&self.layout, values, &[], &[0; 32]).unwrap();
        let mut body = vec![0xa5; self.layout.upload_size()];
        loop {
            let id = self
                .attempt_count
                .replace(self.attempt_count.get() + 1)
                .to_le_bytes();
            let seed = blake3::hash(&id).into();
            if let Ok(claim) = prepare(
                &self.parameters,
                &id,
                Seed::from_bytes(seed),
                &update,
                &mut body,
            ) {
                return Upload {
                    id,
                    seed,
                    claim,
                    body,
                };
            }
        }
    }

    pub fn prepare_honest(&self, values: &[i32]) -> Upload {
        self.prepare_with(values, prepare_upload)
    }

    pub fn prepare_altered(&self, values: &[i32], mut alter_part: impl FnMut(Part)) -> Upload {
        self.prepare_with(values, |round, id, seed, update, body| {
            prepare_altered_upload(round, id, seed, update, body, &mut alter_part)
        })
    }

    /// Stages an upload whose `h` is too low by `error` in every coefficient.
    pub fn stage_with_hash_error(&self, values: &[i32], error: i32) -> Staged {
        let upload = self.prepare_altered(values, |part| {
            if let Part::Hash(hash) = part {
                hash.iter_mut()
                    .for_each(|value| *value = value.wrapping_add_signed(-error));
            }
        });
        self.stage_upload(upload).unwrap()
    }

    pub fn stage_honest(&self, values: &[i32]) -> Staged {
        self.stage_upload(self.prepare_honest(values)).unwrap()
    }

    pub fn query_enclave(&self, upload: &Upload) -> Result<Reply, TagError> {
        let seed = Seed::from_bytes(upload.seed);
        self.responder.answer_query(
            &self.parameters,
            &upload.id,
            &seed,
            &upload.get_header(),
            &CHALLENGE_SEED,
        )
    }

    pub fn receive_upload(
        &self,
        upload: &Upload,
        chunk_size: usize,
    ) -> Result<ReceivedUpload, UploadError> {
        let mut validator = Validator::new(&self.challenge, &upload.id, &upload.claim);
        upload
            .body
            .chunks(chunk_size)
            .for_each(|chunk| validator.update(chunk));
        validator.finalize()
    }

    pub fn stage_upload(&self, upload: Upload) -> Result<Staged, UploadError> {
        let received = self.receive_upload(&upload, 256 << 10)?;
        let proven = received.check_reply(&self.query_enclave(&upload).unwrap())?;
        Ok(Staged { upload, proven })
    }

    /// Checks and adds each batch, and publishes the sum of the accepted uploads.
    pub fn publish_sum<'a>(&self, batches: impl IntoIterator<Item = Vec<&'a Staged>>) -> Published {
        let (mut sum, mut key_sum) = (RunningSum::new(&self.parameters), KeySum::default());
        let mut commitment_sum = Commitment::default();
        for batch in batches {
            let outcome = check_batch(&self.parameters, batch).unwrap();
            for member in sum.add_batch(outcome.accepted).unwrap() {
                key_sum.add_seed(&Seed::from_bytes(member.upload.seed));
                commitment_sum += member.upload.claim.commitment;
            }
        }
        self.release_sum(sum, commitment_sum, &key_sum)
    }

    pub fn release_sum(
        &self,
        sum: RunningSum,
        commitment_sum: Commitment,
        key_sum: &KeySum,
    ) -> Published {
        let member_count = sum.member_count();
        let sum = sum.close(member_count, &commitment_sum).unwrap();
        Published {
            parameters: self.parameters,
            bytes: sum.decode_result(key_sum).to_bytes(),
            certified: CertifiedSum {
                member_count,
                commitment_sum,
                key_digest: key_sum.compute_digest(),
                masked_sum_digest: sum.compute_digest(),
            },
        }
    }

    pub fn encode_checkpoint(&self, sum: &RunningSum) -> Vec<u8> {
        let mut checkpoint = vec![0; RunningSum::get_checkpoint_size(&self.layout)];
        sum.write_checkpoint(&mut checkpoint);
        checkpoint
    }

    pub fn sum_batch(&self, batch: Vec<&Staged>) -> RunningSum {
        let mut sum = RunningSum::new(&self.parameters);
        sum.add_batch(check_batch(&self.parameters, batch).unwrap().accepted)
            .unwrap();
        sum
    }
}

pub struct Published {
    parameters: RoundParameters,
    pub bytes: Vec<u8>,
    pub certified: CertifiedSum,
}

impl Published {
    pub fn parse_result(&self) -> RoundResult {
        RoundResult::from_bytes(&self.parameters, &self.bytes).unwrap()
    }

    pub fn verify_result(&self) -> Result<Vec<i64>, ResultError> {
        self.parse_result().verify(&self.certified)
    }

    pub fn alter_result(&self, alter_parts: impl FnOnce(testing::ResultParts)) -> RoundResult {
        let mut result = self.parse_result();
        alter_parts(testing::get_result_parts(&mut result));
        result
    }
}
