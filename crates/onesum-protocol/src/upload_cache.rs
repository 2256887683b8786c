//! What one replica has recently learned about uploads, so that it opens and checks each only once.
//!
//! A batch that loses an upload is signed again, and every signer is later fed the members. The cache
//! changes no reply: its key covers all that the replica was given but the proof, whose digest is in the
//! entry. Its seeds are encrypted under their round key, so erasing that key erases them.

use std::collections::BTreeMap;
use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};

use onesum_crypto::{CheckedSeeds, WrappedSeeds};

use crate::{Digest, MemberView, Round, RoundSecretKey, ViewError};

/// The cache holds at least this many uploads that have not been fed, and at most twice as many: 1.3 MB.
const GENERATION_SIZE: usize = 2_048;

/// The recent uploads of all rounds at one replica. Any thread may use it.
#[derive(Default)]
pub struct UploadCache(Mutex<[Generation; 2]>);

type Generation = BTreeMap<UploadKey, Box<CachedUpload>>;

#[derive(Clone)]
struct CachedUpload {
    seeds: WrappedSeeds,
    stage: CheckStage,
}

/// The last check that an upload has passed. Each includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CheckStage {
    Envelope,
    Seeds,
    Proof,
}

/// Identifies a [`MemberView`] at one replica index, in one round with its model.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct UploadKey(Digest);

/// Opens the envelopes of one replica and round, unless the cache has their seeds.
#[derive(Clone, Copy)]
pub struct SeedOpener<'a> {
    /// The replica's cache.
    pub cache: &'a UploadCache,
    /// The round, with its model.
    pub round: &'a Round,
    /// The replica's index.
    pub replica_index: u8,
    /// Its private key for the round.
    pub round_key: &'a RoundSecretKey,
}

impl SeedOpener<'_> {
    pub(crate) fn compute_key(&self, member: &MemberView) -> UploadKey {
        let round = (self.round.descriptor_digest(), self.round.model_digest());
        let input = (round, self.replica_index, member);
        UploadKey(Digest::hash_in_context("onesum v3 cached upload", &input))
    }

    /// Returns the seeds of `member`, which has `key`, with the last check that it has passed.
    pub(crate) fn open_seeds(
        &self,
        key: UploadKey,
        member: &MemberView,
    ) -> Result<(CheckedSeeds, CheckStage), ViewError> {
        let cached =
            (self.cache.lock_generations().iter()).find_map(|held| held.get(&key).cloned());
        if let Some(opened) = cached.and_then(|cached| self.unwrap_seeds(&cached, member)) {
            return Ok(opened);
        }
        let seeds = member.open_seeds(self.round, self.replica_index, self.round_key)?;
        let cached = Box::new(CachedUpload {
            seeds: seeds.wrap_seeds(self.round_key),
            stage: CheckStage::Envelope,
        });
        let [current, previous] = &mut *self.cache.lock_generations();
        if current.len() == GENERATION_SIZE {
            *previous = mem::take(current);
        }
        current.insert(key, cached);
        Ok((seeds, CheckStage::Envelope))
    }

    /// Checks that the seeds of `member` open, and leaves them in the cache for its feed.
    pub fn check_seeds(&self, member: &MemberView) -> Result<(), ViewError> {
        self.open_seeds(self.compute_key(member), member).map(drop)
    }

    /// Returns the seeds of `member`, and removes it from the cache.
    pub(crate) fn take_seeds(&self, member: &MemberView) -> Result<CheckedSeeds, ViewError> {
        let key = self.compute_key(member);
        let cached = (self.cache.lock_generations().iter_mut()).find_map(|held| held.remove(&key));
        match cached.and_then(|cached| self.unwrap_seeds(&cached, member)) {
            Some((seeds, _)) => Ok(seeds),
            None => member.open_seeds(self.round, self.replica_index, self.round_key),
        }
    }

    /// Fails if the replica had another round key when it cached the upload.
    fn unwrap_seeds(
        &self,
        cached: &CachedUpload,
        member: &MemberView,
    ) -> Option<(CheckedSeeds, CheckStage)> {
        let header = member.decode_header(&self.round.to_parameters()).ok()?;
        let seeds = (cached.seeds).unwrap_seeds(&header, self.replica_index.into(), self.round_key);
        Some((seeds.ok()?, cached.stage))
    }
}

impl UploadCache {
    /// Counts the uploads that it holds.
    pub fn count_uploads(&self) -> usize {
        self.lock_generations().iter().map(Generation::len).sum()
    }

    pub(crate) fn record_stage(&self, key: UploadKey, stage: CheckStage) {
        let mut generations = self.lock_generations();
        if let Some(cached) = generations.iter_mut().find_map(|held| held.get_mut(&key)) {
            cached.stage = cached.stage.max(stage);
        }
    }

    fn lock_generations(&self) -> MutexGuard<'_, [Generation; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
