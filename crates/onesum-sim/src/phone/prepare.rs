//! A phone's computation: generate its update, then commit, mask and sign.
//!
//! Every phone makes its own encapsulation and mask. Except for [`Behavior::Unmodified`], it masks
//! into a pooled buffer, and may take its commitment from a [`CommitmentBasis`].

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use onesum_client::{ClientError, MemoryDevice, PreparedUpload, UploadTicket, prepare_upload};
use onesum_crypto::v1::{commit_update, mask_update};
use onesum_protocol::{Device, Digest, Entry, MemberSecrets, Round, SubmissionError};

use super::basis::CommitmentBasis;
use super::buffer::Buffer;
use crate::Behavior;
use crate::update::{UpdateId, UpdateSource};
use crate::workers::measure_cpu_time;

thread_local! {
    /// Each worker's plain update, reused so that it stays mapped.
    static UPDATE: RefCell<Vec<i32>> = const { RefCell::new(Vec::new()) };
}

/// Prepares uploads. Its methods block on the CPU.
pub(crate) struct Preparer {
    pub updates: UpdateSource,
    basis: Option<CommitmentBasis>,
}

pub(super) struct Prepared {
    pub upload: PreparedUpload,
    /// The client library's CPU time, if it did the whole preparation.
    pub client_cpu_time: Option<Duration>,
}

impl Preparer {
    /// With `reuse_commitments`, computes the basis on the current rayon pool.
    pub fn new(updates: UpdateSource, reuse_commitments: bool) -> Self {
        Self {
            updates,
            basis: reuse_commitments.then(|| CommitmentBasis::compute(&updates)),
        }
    }

    pub(super) fn prepare(
        &self,
        round: &Round,
        device: Device,
        behavior: Behavior,
        id: UpdateId,
        buffer: Buffer,
    ) -> Result<Prepared, Box<ClientError>> {
        UPDATE.with_borrow_mut(|update| {
            update.resize(self.updates.layout.dimension(), 0);
            self.updates.fill_update(id, update);
            if behavior != Behavior::Unmodified {
                let upload = self
                    .prepare_in_buffer(round, &device, id, update, buffer)
                    .map_err(ClientError::from)?;
                return Ok(Prepared {
                    upload,
                    client_cpu_time: None,
                });
            }
            let store = MemoryDevice::new(device);
            let (upload, cpu_time) =
                measure_cpu_time(|| prepare_upload(&store, round, update).map_err(Box::new));
            let PreparedUpload { ticket, body } = upload?;
            let body = Bytes::from_owner(BudgetedBody {
                body,
                _buffer: buffer,
            });
            Ok(Prepared {
                upload: PreparedUpload { ticket, body },
                client_cpu_time: Some(cpu_time),
            })
        })
    }

    fn prepare_in_buffer(
        &self,
        round: &Round,
        device: &Device,
        id: UpdateId,
        update: &[i32],
        mut buffer: Buffer,
    ) -> Result<PreparedUpload, SubmissionError> {
        let layout = &self.updates.layout;
        let (encapsulation, secrets) =
            MemberSecrets::encapsulate(round, device.id(), &mut rand::rng())?;
        let commitment = match (&self.basis, id) {
            (Some(basis), UpdateId::Combined { variants }) => {
                basis.commit(variants, &secrets.blinding)
            }
            _ => commit_update(layout, update, &secrets.blinding)?,
        };
        mask_update(
            layout,
            &round.descriptor_digest().0,
            &secrets.mask_seed,
            update,
            buffer.as_mut(),
        )?;
        let entry = Entry::sign(
            round,
            device,
            encapsulation,
            commitment.to_bytes(),
            Digest::hash_bytes(buffer.as_ref()),
        );
        Ok(PreparedUpload {
            ticket: UploadTicket {
                round: round.number(),
                entry,
            },
            body: Bytes::from_owner(buffer),
        })
    }
}

/// A body that the client allocated. The unused buffer counts it against the pool's budget.
struct BudgetedBody {
    body: Bytes,
    _buffer: Buffer,
}

impl AsRef<[u8]> for BudgetedBody {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}
