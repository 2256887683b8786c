//! A phone's connections, and the upload slot that counts them against the open-file limit.

use std::sync::Arc;

use async_trait::async_trait;
use http::{Request, Response, StatusCode};
use onesum_client::{BodyStream, HttpTransport, RequestError, Transport};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::Fleet;
use super::link::Sender;

/// Slots are scarce once fewer than this are free.
const MIN_FREE_SLOT_COUNT: usize = 256;

#[derive(Default)]
pub(super) enum UploadSlot {
    /// The phone is not uploading.
    #[default]
    Unneeded,
    Held(#[allow(dead_code, reason = "dropping it frees the slot")] OwnedSemaphorePermit),
    /// The phone was refused, and needs a slot for its next request.
    Yielded,
}

/// While slots are scarce, a phone that is refused closes its connections and yields its slot. Otherwise the
/// phones that wait to retry would keep new ones from starting, and the generator could not exceed a capacity.
pub(super) struct Connections {
    fleet: Arc<Fleet>,
    sender: Sender,
    http: Mutex<Option<Arc<HttpTransport>>>,
}

impl Connections {
    pub fn new(fleet: Arc<Fleet>, sender: Sender) -> Self {
        let http = Mutex::default();
        Self {
            fleet,
            sender,
            http,
        }
    }

    fn get_transport(&self) -> Result<Arc<HttpTransport>, RequestError> {
        let mut http = self.http.lock();
        if let Some(http) = &*http {
            return Ok(http.clone());
        }
        let transport =
            HttpTransport::new(self.fleet.trust.tls_authority.as_deref(), &self.fleet.urls);
        let transport = transport.map_err(|error| RequestError::Connection(error.to_string()))?;
        Ok(http.insert(transport.into()).clone())
    }
}

#[async_trait]
impl Transport for Connections {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let (slots, own_slot) = (&self.fleet.upload_slots, &self.sender.slot);
        if matches!(*own_slot.lock(), UploadSlot::Yielded) {
            let (started_at, permit) = (Instant::now(), slots.clone().acquire_owned().await);
            *own_slot.lock() = permit.map_or(UploadSlot::Unneeded, UploadSlot::Held);
            self.sender.lag.record_delay(started_at.elapsed());
        }
        let response = self.get_transport()?.send(request).await?;
        let mut own_slot = own_slot.lock();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE
            && slots.available_permits() < MIN_FREE_SLOT_COUNT
            && matches!(*own_slot, UploadSlot::Held(_))
        {
            (*own_slot, *self.http.lock()) = (UploadSlot::Yielded, None);
        }
        Ok(response)
    }
}
