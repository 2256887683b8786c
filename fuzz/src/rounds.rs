//! Rounds of one device, whose secrets are known, and the servers' processing of its upload.

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::LazyLock;

use onesum_crypto::{
    CertifiedSum, Challenge, ClippedUpdate, Commitment, KeySum, Layout, ProvenUpload, Reply,
    Responder, ResultError, RoundParameters, RoundResult, RunningSum, Seed, StagedUpload,
    UploadClaim, UploadError, Validator, check_batch, prepare_upload,
};

/// The `id` of every upload.
pub const UPLOAD_ID: &[u8] = b"device";
/// The device's seed.
pub const SEED: [u8; 32] = [1; 32];
const CHALLENGE_SEED: [u8; 32] = [2; 32];

/// Layouts with one slot, with slots that do not fill their bytes, and with a norm bound.
pub static ROUNDS: LazyLock<[TestRound; 3]> = LazyLock::new(|| {
    [
        Layout::new(7, 32, 65_535, None),
        Layout::new(700, 2, 1_000, None),
        Layout::new(1_500, 16, 60_000, Some(32_768)),
    ]
    .map(|layout| TestRound::new(&layout.unwrap()))
});

/// Returns the round that the first byte of `input` selects, and the remaining bytes.
pub fn select_round(input: &[u8]) -> (&'static TestRound, &[u8]) {
    let (&index, rest) = input.split_first().unwrap_or((&0, input));
    (&ROUNDS[usize::from(index) % ROUNDS.len()], rest)
}

/// Returns each round's seed, behind the byte that [`select_round`] reads.
pub fn build_round_seeds(build_seed: impl Fn(&TestRound) -> Vec<u8>) -> Vec<Vec<u8>> {
    (0..)
        .zip(ROUNDS.iter())
        .map(|(index, round)| [vec![index], build_seed(round)].concat())
        .collect()
}

/// A round with one honest upload.
pub struct TestRound {
    pub parameters: RoundParameters,
    pub update: Vec<i32>,
    pub body: Vec<u8>,
    pub claim: UploadClaim,
    pub key_sum: KeySum,
    challenge: Challenge,
    responder: Responder,
}

impl TestRound {
    fn new(layout: &Layout) -> Self {
        let parameters = RoundParameters::new(layout, &[7; 32]);
        let update: Vec<i32> = (-2..2).cycle().take(layout.dimension()).collect();
        let (seed, mut key_sum) = (Seed::from_bytes(SEED), KeySum::default());
        key_sum.add_seed(&seed);
        let mut body = vec![0; layout.upload_size()];
        let clipped = ClippedUpdate::new(layout, &update, &[], &[0; 32]).unwrap();
        Self {
            claim: prepare_upload(&parameters, UPLOAD_ID, seed, &clipped, &mut body).unwrap(),
            parameters,
            update: update.clone(),
            body,
            key_sum,
            challenge: Challenge::new(&parameters, &CHALLENGE_SEED),
            responder: Responder::new(NonZeroUsize::MIN),
        }
    }

    /// Streams `body`, whose header has a valid tag, to a validator. Also returns the reply.
    pub fn receive_body(
        &self,
        claim: &UploadClaim,
        body: &[u8],
        chunk_size: usize,
    ) -> (Validator, Reply) {
        let mut validator = Validator::new(&self.challenge, UPLOAD_ID, claim);
        for chunk in body.chunks(chunk_size) {
            validator.update(chunk);
        }
        let (seed, header) = (Seed::from_bytes(SEED), validator.header().unwrap());
        let reply = self
            .responder
            .answer_query(&self.parameters, UPLOAD_ID, &seed, header, &CHALLENGE_SEED)
            .unwrap();
        (validator, reply)
    }

    /// Runs every check that precedes a receipt, and returns the sum of the one upload.
    pub fn validate_body(
        &self,
        claim: &UploadClaim,
        body: &[u8],
        chunk_size: usize,
    ) -> Result<RunningSum, UploadError> {
        let (validator, reply) = self.receive_body(claim, body, chunk_size);
        let upload = MemoryUpload(validator.finalize()?.check_reply(&reply)?, body);
        let batch = check_batch(&self.parameters, vec![upload]).unwrap();
        if let Some(&(_, error)) = batch.refused.first() {
            return Err(error);
        }
        let mut sum = RunningSum::new(&self.parameters);
        sum.add_batch(batch.accepted).unwrap();
        Ok(sum)
    }

    /// Returns the checkpoint of the honest upload.
    pub fn build_checkpoint(&self) -> Vec<u8> {
        let mut checkpoint = vec![0; RunningSum::get_checkpoint_size(self.parameters.layout())];
        let sum = self.validate_body(&self.claim, &self.body, usize::MAX);
        sum.unwrap().write_checkpoint(&mut checkpoint);
        checkpoint
    }

    /// Unmasks `sum`, and returns what a verifier makes of the encoded result.
    pub fn publish_sum(
        &self,
        sum: RunningSum,
        commitment_sum: Commitment,
    ) -> Result<Vec<i64>, ResultError> {
        let member_count = sum.member_count();
        let sum = sum.close(member_count, &commitment_sum).unwrap();
        let result = sum.decode_result(&self.key_sum).to_bytes();
        RoundResult::from_bytes(&self.parameters, &result)?.verify(&CertifiedSum {
            member_count,
            commitment_sum,
            key_digest: self.key_sum.compute_digest(),
            masked_sum_digest: sum.compute_digest(),
        })
    }

    /// Returns the sum of the honest upload.
    pub fn compute_expected_sum(&self) -> Vec<i64> {
        self.update.iter().copied().map(i64::from).collect()
    }
}

struct MemoryUpload<'a>(ProvenUpload, &'a [u8]);

impl StagedUpload for MemoryUpload<'_> {
    fn proven_upload(&self) -> &ProvenUpload {
        &self.0
    }

    fn read_range<'a>(&'a self, range: Range<usize>, _: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        Ok(&self.1[range])
    }
}
