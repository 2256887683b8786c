//! Checks a complete upload's digests, and that its body is the one that its proof describes.
//!
//! That needs no replica and no group operation. The replicas check the proof and the seeds afterwards.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use onesum_protocol::api::RefusalReason;
use onesum_protocol::{Entry, Round, UploadError, UploadPrefix};
use onesum_runtime::run_blocking;
use tokio::sync::Semaphore;

use super::staging::StagedBody;
use crate::commit::{UploadFailure, ValidatedUpload};

/// Bounds the threads that read bodies. Together they read over 20 GB a second.
const MAX_ACTIVE_READS: usize = 16;

pub(crate) struct Validation {
    read_permits: Arc<Semaphore>,
}

/// The part of a staged upload that follows its envelopes and its proof.
struct MaskedUpdate {
    upload: StagedBody,
    offset: usize,
}

impl onesum_crypto::StagedBody for MaskedUpdate {
    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        (self.upload).read_range(self.offset + range.start..self.offset + range.end, scratch)
    }
}

impl Default for Validation {
    fn default() -> Self {
        Self {
            read_permits: Semaphore::new(MAX_ACTIVE_READS).into(),
        }
    }
}

impl Validation {
    /// Reads `upload` once. `entry` must be valid in `round`, which must have its model.
    pub async fn validate_upload(
        &self,
        round: &Round,
        entry: Entry,
        upload: StagedBody,
    ) -> Result<Result<ValidatedUpload, RefusalReason>, UploadFailure> {
        let (permit, round) = (
            self.read_permits.clone().acquire_owned().await,
            round.clone(),
        );
        let check = run_blocking(move || {
            let _permit = permit;
            check_upload(&round, &entry, upload)
        });
        match check.await.map_err(|_| UploadFailure::Lost)? {
            Ok(upload) => Ok(Ok(upload)),
            Err(UploadError::Invalid(reason)) => Ok(Err(reason)),
            Err(UploadError::Damaged) => Err(UploadFailure::Damaged),
        }
    }
}

fn check_upload(
    round: &Round,
    entry: &Entry,
    upload: StagedBody,
) -> io::Result<Result<ValidatedUpload, UploadError>> {
    let (offset, mut scratch) = (round.body_offset(), Vec::new());
    let prefix =
        match UploadPrefix::parse(round, entry, upload.read_range(0..offset, &mut scratch)?) {
            Ok(prefix) => prefix,
            Err(error) => return Ok(Err(error)),
        };
    let mut validator = prefix.create_validator();
    upload.read_parts(offset, |part| validator.update(part))?;
    let body = Box::new(MaskedUpdate { upload, offset });
    let upload = ValidatedUpload {
        prefix,
        body,
        checksum: validator.get_checksum(),
    };
    Ok(validator.finalize().map(|()| upload).map_err(Into::into))
}
