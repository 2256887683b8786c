//! A phone's computation: generate its update, then mask, prove and sign.
//!
//! Every complete upload has its own encapsulation, mask and proof. A phone that never sends its
//! last byte prepares only its entry and header: until that byte, the servers cannot tell.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_client::{ClientError, MemoryDevice, PreparedUpload, UploadTicket, prepare_upload};
use onesum_crypto::testing::SharedBlocks;
use onesum_protocol::testing::{prepare_dropout, sign_custom_upload, write_submission_body};
use onesum_protocol::{Device, Entry, Round, SubmissionError};
use onesum_storage::BlobBuffer;

use super::buffer::Buffer;
use crate::Behavior;
use crate::update::{UpdateId, UpdateSource};
use crate::workers::measure_cpu_time;

thread_local! {
    /// Each worker's plain update, reused so that it stays mapped.
    static UPDATE: RefCell<Vec<i32>> = const { RefCell::new(Vec::new()) };
}

/// Prepares one phone's upload. Its methods block on the CPU.
pub(super) struct Preparer<'a> {
    pub round: Round,
    pub device: Device,
    pub behavior: Behavior,
    pub updates: UpdateSource,
    pub update_id: UpdateId,
    pub shared_blocks: &'a SharedBlocks,
}

pub(super) enum BodyMemory {
    /// For a complete body.
    Pooled(Buffer),
    /// For a header. The zeros after it are never written, so they are not resident.
    Sparse(BlobBuffer),
}

pub(super) struct Prepared {
    pub upload: PreparedUpload,
    /// The client library's CPU time, if it did the whole preparation.
    pub client_cpu_time: Option<Duration>,
}

impl Preparer<'_> {
    pub fn prepare_body(&self, memory: BodyMemory) -> Result<Prepared, Box<ClientError>> {
        match memory {
            BodyMemory::Pooled(buffer) => self.prepare_complete_body(buffer),
            BodyMemory::Sparse(buffer) => self.prepare_header(buffer),
        }
    }

    fn prepare_complete_body(&self, mut buffer: Buffer) -> Result<Prepared, Box<ClientError>> {
        let fault = self.behavior.to_upload_fault();
        if self.update_id.is_combined && self.behavior != Behavior::Unmodified && fault.is_none() {
            return self.prepare_combined_body(buffer);
        }
        UPDATE.with_borrow_mut(|update| {
            update.resize(self.updates.layout.dimension(), 0);
            self.updates.fill_update(self.update_id, update);
            if self.behavior == Behavior::Unmodified {
                return self.prepare_with_client(update, buffer);
            }
            let (entry, _) = write_submission_body(
                &self.round,
                &self.device,
                update,
                &rand::random(),
                fault,
                buffer.as_mut(),
            )
            .map_err(ClientError::from)?;
            Ok(self.wrap_body(entry, Bytes::from_owner(buffer)))
        })
    }

    fn prepare_combined_body(&self, mut buffer: Buffer) -> Result<Prepared, Box<ClientError>> {
        let choices = self.updates.choose_blocks(self.update_id);
        let own_values = self.updates.generate_own_values(self.update_id);
        let write_body = |round: &_, id: &_, seed| {
            (self.shared_blocks).prepare_upload(
                round,
                id,
                seed,
                &choices,
                &own_values,
                buffer.as_mut(),
            )
        };
        let entry = sign_custom_upload(&self.round, &self.device, &rand::random(), write_body)
            .map_err(|error| ClientError::from(SubmissionError::from(error)))?;
        Ok(self.wrap_body(entry, Bytes::from_owner(buffer)))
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
        mut buffer: Buffer,
    ) -> Result<Prepared, Box<ClientError>> {
        let store = MemoryDevice::new(self.device.clone());
        let (upload, cpu_time) =
            measure_cpu_time(|| prepare_upload(&store, &self.round, update).map_err(Box::new));
        let mut upload = upload?;
        // The copy keeps the body within the pool's budget.
        buffer.as_mut().copy_from_slice(&upload.body);
        upload.body = Bytes::from_owner(buffer);
        Ok(Prepared {
            upload,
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
            client_cpu_time: None,
        }
    }
}
