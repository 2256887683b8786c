//! A phone's computation: generate its update, then mask, prove and sign.
//!
//! Every complete upload has its own seeds, mask and proof. A phone that never sends its last byte
//! prepares only its entry and a prefix that decodes: until that byte, the servers cannot tell.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_client::{ClientError, MemoryDevice, PreparedUpload, UploadTicket, prepare_upload};
use onesum_protocol::testing::{create_body_generator, prepare_dropout, write_upload};
use onesum_protocol::{Device, Entry, Round};
use onesum_storage::BlobBuffer;
use tokio::sync::OwnedSemaphorePermit;

use super::Fleet;
use super::body::{Body, BodyMemory, Regenerate, use_scratch};
use crate::Behavior;
use crate::plan::PhonePlan;
use crate::workers::measure_cpu_time;

/// Prepares one phone's upload. Its methods block on the CPU.
pub(crate) struct Preparer {
    fleet: Arc<Fleet>,
    round: Round,
    device: Device,
    plan: PhonePlan,
}

pub(super) enum Memory {
    /// For a complete body.
    Pooled(BodyMemory, OwnedSemaphorePermit),
    /// For a prefix. The zeros after it are never written, so they are not resident.
    Sparse(BlobBuffer),
}

pub(super) struct Prepared {
    pub upload: PreparedUpload,
    /// If present, the link sends this instead of the bytes in `upload`.
    pub body: Option<Arc<Body>>,
    /// The client library's CPU time, if it did the whole preparation.
    pub client_cpu_time: Option<Duration>,
}

/// A signed upload. Of a pooled update, only the envelopes and the proof are kept.
pub(crate) struct ProvedUpload {
    entry: Entry,
    regenerate: Regenerate,
}

impl Preparer {
    /// `round` has the phone's model.
    pub fn new(fleet: Arc<Fleet>, round: Round, plan: PhonePlan) -> Self {
        let selection_seed = &round.descriptor().selection_seed;
        let device_id = fleet.select_device(round.number(), selection_seed, plan.phone_index);
        Self {
            device: fleet.population.enroll_device(device_id),
            fleet,
            round,
            plan,
        }
    }

    /// Proves a valid upload. Its whole body is kept, unless [`Fleet::is_regenerable`] holds.
    pub fn prove_ahead(&self) -> ProvedUpload {
        use_scratch(self.round.upload_size(), |bytes| {
            let mut proved = self.prove_upload(bytes);
            if !self.fleet.is_regenerable(&self.plan) {
                let body = bytes.to_vec();
                proved.regenerate =
                    Arc::new(move |_, bytes: &mut [u8]| bytes.copy_from_slice(&body));
            }
            proved
        })
    }

    /// Uses `proved`, the result of [`Self::prove_ahead`], if there is one.
    pub(super) fn prepare_body(
        &self,
        memory: Memory,
        proved: Option<ProvedUpload>,
    ) -> Result<Prepared, Box<ClientError>> {
        let (memory, reservation) = match memory {
            Memory::Pooled(memory, reservation) => (memory, reservation),
            Memory::Sparse(buffer) => return Ok(self.prepare_prefix(buffer)),
        };
        use_scratch(memory.upload_size, |bytes| {
            let (prepared, regenerate) = if self.plan.behavior == Behavior::Unmodified {
                (self.prepare_with_client(bytes)?, None)
            } else {
                let ProvedUpload { entry, regenerate } = proved
                    .inspect(|proved| (proved.regenerate)(memory.locate_window(0), bytes))
                    .unwrap_or_else(|| self.prove_upload(bytes));
                let prepared = self.wrap_body(entry, self.fleet.placeholder.clone());
                (prepared, memory.needs_regeneration().then_some(regenerate))
            };
            Ok(Prepared {
                body: Some(Body::new(memory, reservation, bytes, regenerate)),
                ..prepared
            })
        })
    }

    fn prove_upload(&self, bytes: &mut [u8]) -> ProvedUpload {
        let (fleet, round, device) = (self.fleet.clone(), self.round.clone(), self.device.clone());
        let phone_index = self.plan.phone_index;
        let fault = (self.plan.behavior).select_upload_fault(phone_index, round.seed_count());
        let (id, randomness) = (self.plan.update_id, rand::random());
        let entry = fleet.committer.use_update(id, |update| {
            write_upload(&round, &device, update, &randomness, fault, bytes)
        });
        let prefix = bytes[..round.body_offset()].to_vec();
        let regenerate = move |range: Range<usize>, bytes: &mut [u8]| {
            let (prefix_bytes, body) = bytes.split_at_mut(prefix.len());
            prefix_bytes.copy_from_slice(&prefix);
            let mut stripes = round.task().layout().split_body(usize::MAX);
            stripes.retain(|stripe| {
                range.start < prefix.len() + stripe.end && prefix.len() + stripe.start < range.end
            });
            let Some((first, last)) = stripes.first().zip(stripes.last()) else {
                return;
            };
            fleet.committer.use_update(id, |update| {
                create_body_generator(&round, &device, update, &randomness, fault)
                    .write_part(first.start, &mut body[first.start..last.end]);
            });
        };
        ProvedUpload {
            entry,
            regenerate: Arc::new(regenerate),
        }
    }

    fn prepare_prefix(&self, mut body: BlobBuffer) -> Prepared {
        let (entry, prefix) = prepare_dropout(&self.round, &self.device);
        body[..prefix.len()].copy_from_slice(&prefix);
        self.wrap_body(entry, Arc::new(body).share_bytes())
    }

    fn prepare_with_client(&self, bytes: &mut [u8]) -> Result<Prepared, Box<ClientError>> {
        let update = (self.fleet.committer.updates).generate_update(self.plan.update_id);
        let store = MemoryDevice::new(self.device.clone());
        let (upload, cpu_time) =
            measure_cpu_time(|| prepare_upload(&store, &self.round, &update).map_err(Box::new));
        let mut upload = upload?;
        // The copy keeps the body within the pool's budget.
        bytes.copy_from_slice(&upload.body);
        upload.body = self.fleet.placeholder.clone();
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
            upload_size: self.round.upload_size() as u64,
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
