//! A phone's computation: generate its update, then mask, prove and sign.
//!
//! Every complete upload has its own encapsulation, mask and proof. A phone that never sends its
//! last byte prepares only its entry and header: until that byte, the servers cannot tell.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_client::{ClientError, MemoryDevice, PreparedUpload, UploadTicket, prepare_upload};
use onesum_crypto::Seed;
use onesum_crypto::testing::SharedBlocks;
use onesum_protocol::testing::{prepare_dropout, sign_custom_upload, write_submission_body};
use onesum_protocol::{Device, Entry, Round, SubmissionError};
use onesum_storage::BlobBuffer;
use tokio::sync::OwnedSemaphorePermit;

use super::body::{Body, BodyMemory, Regenerate, use_scratch};
use crate::Behavior;
use crate::plan::PhonePlan;
use crate::update::UpdateSource;
use crate::workers::measure_cpu_time;

thread_local! {
    /// Each worker's plain update, reused so that it stays mapped.
    static UPDATE: RefCell<Vec<i32>> = const { RefCell::new(Vec::new()) };
}

/// Prepares one phone's upload. Its methods block on the CPU.
pub(super) struct Preparer {
    pub round: Round,
    pub device: Device,
    pub plan: PhonePlan,
    pub updates: UpdateSource,
    pub shared_blocks: Arc<SharedBlocks>,
    /// As many zeros as a body has bytes.
    pub placeholder: Bytes,
}

pub(super) enum Memory {
    /// For a complete body.
    Pooled(BodyMemory, OwnedSemaphorePermit),
    /// For a header. The zeros after it are never written, so they are not resident.
    Sparse(BlobBuffer),
}

pub(super) struct Prepared {
    pub upload: PreparedUpload,
    /// If present, the link sends this instead of the bytes in `upload`.
    pub body: Option<Arc<Body>>,
    /// The client library's CPU time, if it did the whole preparation.
    pub client_cpu_time: Option<Duration>,
}

impl Preparer {
    pub fn prepare_body(&self, memory: Memory) -> Result<Prepared, Box<ClientError>> {
        match memory {
            Memory::Pooled(memory, reservation) => use_scratch(memory.upload_size, |bytes| {
                let (prepared, regenerate) = match self.plan.uses_shared_blocks() {
                    true => self.write_combined_body(bytes, memory.needs_regeneration())?,
                    false => (self.write_own_body(bytes)?, None),
                };
                Ok(Prepared {
                    body: Some(Body::new(memory, reservation, bytes, regenerate)),
                    ..prepared
                })
            }),
            Memory::Sparse(buffer) => self.prepare_header(buffer),
        }
    }

    fn write_own_body(&self, bytes: &mut [u8]) -> Result<Prepared, Box<ClientError>> {
        UPDATE.with_borrow_mut(|update| {
            update.resize(self.updates.layout.dimension(), 0);
            self.updates.fill_update(self.plan.update_id, update);
            if self.plan.behavior == Behavior::Unmodified {
                return self.prepare_with_client(update, bytes);
            }
            let fault = self.plan.behavior.to_upload_fault();
            let (entry, _) = write_submission_body(
                &self.round,
                &self.device,
                update,
                &rand::random(),
                fault,
                bytes,
            )
            .map_err(ClientError::from)?;
            Ok(self.wrap_body(entry, self.placeholder.clone()))
        })
    }

    fn write_combined_body(
        &self,
        bytes: &mut [u8],
        needs_regeneration: bool,
    ) -> Result<(Prepared, Option<Regenerate>), Box<ClientError>> {
        let choices = self.updates.choose_blocks(self.plan.update_id);
        let own_values = self.updates.generate_own_values(self.plan.update_id);
        let mut last_seed = None;
        let write_body = |round: &_, id: &_, seed: Seed| {
            last_seed = Some(seed.clone());
            (self.shared_blocks).prepare_upload(round, id, seed, &choices, &own_values, bytes)
        };
        let entry = sign_custom_upload(&self.round, &self.device, &rand::random(), write_body)
            .map_err(|error| ClientError::from(SubmissionError::from(error)))?;
        let regenerate = (last_seed.filter(|_| needs_regeneration))
            .map(|seed| self.build_regeneration(seed, bytes));
        Ok((self.wrap_body(entry, self.placeholder.clone()), regenerate))
    }

    /// Keeps only the header and the proof of `bytes`.
    fn build_regeneration(&self, seed: Seed, bytes: &[u8]) -> Regenerate {
        let (blocks, parameters) = (self.shared_blocks.clone(), self.round.to_parameters());
        let (updates, id, masked) = (self.updates, self.plan.update_id, blocks.locate_masked());
        let (header, proof) = (bytes[..masked.start].to_vec(), bytes[masked.end..].to_vec());
        Arc::new(move |range: Range<usize>, bytes: &mut [u8]| {
            bytes[..masked.start].copy_from_slice(&header);
            bytes[masked.end..].copy_from_slice(&proof);
            let (choices, own_values) =
                (updates.choose_blocks(id), updates.generate_own_values(id));
            blocks.regenerate_range(&parameters, &seed, &choices, &own_values, range, bytes);
        })
    }

    fn prepare_header(&self, mut body: BlobBuffer) -> Result<Prepared, Box<ClientError>> {
        let (entry, header) = prepare_dropout(&self.round, &self.device, &rand::random())
            .map_err(|error| ClientError::from(SubmissionError::from(error)))?;
        body[..header.len()].copy_from_slice(&header);
        Ok(self.wrap_body(entry, Arc::new(body).share_bytes()))
    }

    fn prepare_with_client(
        &self,
        update: &[i32],
        bytes: &mut [u8],
    ) -> Result<Prepared, Box<ClientError>> {
        let store = MemoryDevice::new(self.device.clone());
        let (upload, cpu_time) =
            measure_cpu_time(|| prepare_upload(&store, &self.round, update).map_err(Box::new));
        let mut upload = upload?;
        // The copy keeps the body within the pool's budget.
        bytes.copy_from_slice(&upload.body);
        upload.body = self.placeholder.clone();
        Ok(Prepared {
            upload,
            body: None,
            client_cpu_time: Some(cpu_time),
        })
    }

    fn wrap_body(&self, entry: Entry, body: Bytes) -> Prepared {
        let ticket = UploadTicket {
            round: self.round.number(),
            entry,
            model_digest: self.round.model_digest(),
        };
        Prepared {
            upload: PreparedUpload {
                ticket,
                body,
                is_clipped: false,
                is_repeated: false,
            },
            body: None,
            client_cpu_time: None,
        }
    }
}
