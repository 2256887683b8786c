//! A phone's connections, and the upload slots that count them against the open-file limit.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use http::uri::Authority;
use http::{Request, Response, StatusCode};
use onesum_client::{BodyStream, HttpTransport, RequestError, Transport};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Fleet;
use super::link::Sender;

/// Slots are scarce once fewer than this are free.
const MIN_FREE_SLOT_COUNT: usize = 256;

/// The connections that the uploading phones of some tasks may have.
pub(crate) struct UploadSlots {
    slot_count: usize,
    spare_count: usize,
    permits: Arc<Semaphore>,
    /// For the connections of a phone beyond the one that its upload slot or download slot counts.
    spare_permits: Arc<Semaphore>,
    /// Only the new phone that holds this waits for a permit, so a phone that has yielded passes all others. Its
    /// client's timeout covers its wait, and each timeout would otherwise send it to the back of the queue.
    new_phone_turn: tokio::sync::Mutex<()>,
}

impl UploadSlots {
    pub fn new(slot_count: usize, spare_count: usize) -> Self {
        Self {
            slot_count,
            spare_count,
            permits: Semaphore::new(slot_count).into(),
            spare_permits: Semaphore::new(spare_count).into(),
            new_phone_turn: Default::default(),
        }
    }

    pub(super) async fn acquire_first_slot(&self) -> UploadSlot {
        let _turn = self.new_phone_turn.lock().await;
        self.acquire_slot().await
    }

    async fn acquire_slot(&self) -> UploadSlot {
        let permit = self.permits.clone().acquire_owned().await;
        permit.map_or(UploadSlot::Unneeded, UploadSlot::Held)
    }

    /// Returns a permit for a connection that may stay idle, unless that could keep another phone from a request.
    fn acquire_idle_permit(&self) -> Option<OwnedSemaphorePermit> {
        let pools = [
            (&self.permits, self.slot_count),
            (&self.spare_permits, self.spare_count),
        ];
        let (permits, _) =
            (pools.into_iter()).find(|(permits, count)| permits.available_permits() > count / 2)?;
        permits.clone().try_acquire_owned().ok()
    }

    fn is_scarce(&self) -> bool {
        self.permits.available_permits() < MIN_FREE_SLOT_COUNT
    }
}

#[derive(Default)]
pub(super) enum UploadSlot {
    /// The phone is not uploading.
    #[default]
    Unneeded,
    Held(#[allow(dead_code, reason = "dropping it frees the slot")] OwnedSemaphorePermit),
    /// The phone was refused, and needs a slot for its next request.
    Yielded,
}

/// The connections of one client. While descriptors are scarce, it keeps none to an aggregator that it has left, and
/// its hedges wait for a spare one.
///
/// While slots are scarce, a phone that is refused closes its connections and yields its slot. Otherwise the
/// phones that wait to retry would keep new ones from starting, and the generator could not exceed a capacity.
pub(super) struct Connections {
    fleet: Arc<Fleet>,
    sender: Sender,
    pool: Mutex<ConnectionPool>,
}

#[derive(Default)]
struct ConnectionPool {
    http: Option<HttpTransport>,
    /// The aggregators that `http` has asked. Each after the first has a permit.
    permits: HashMap<Option<Authority>, Option<OwnedSemaphorePermit>>,
}

impl Connections {
    pub fn new(fleet: Arc<Fleet>, sender: Sender) -> Self {
        Self {
            fleet,
            sender,
            pool: Mutex::default(),
        }
    }

    /// Also returns whether a permit counts the connection.
    fn get_transport(
        &self,
        authority: Option<Authority>,
    ) -> Result<(HttpTransport, bool), RequestError> {
        let mut pool = self.pool.lock();
        if !pool.permits.contains_key(&authority) {
            let slots = &self.fleet.upload_slots;
            let permit = (pool.http.as_ref()).and_then(|_| slots.acquire_idle_permit());
            if permit.is_none() {
                *pool = ConnectionPool::default();
            }
            pool.permits.insert(authority.clone(), permit);
        }
        let has_permit = pool.permits[&authority].is_some();
        if let Some(http) = &pool.http {
            return Ok((http.clone(), has_permit));
        }
        let transport =
            HttpTransport::new(self.fleet.trust.tls_authority.as_deref(), &self.fleet.urls);
        let transport = transport.map_err(|error| RequestError::Connection(error.to_string()))?;
        Ok((pool.http.insert(transport).clone(), has_permit))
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
            let _timer = self.sender.lag.start_timer();
            let slot = slots.acquire_slot().await;
            *own_slot.lock() = slot;
        }
        let (transport, has_permit) = self.get_transport(request.uri().authority().cloned())?;
        let slot_user = (!has_permit)
            .then(|| self.sender.slot_user.try_lock().ok())
            .flatten();
        let _spare_permit = match has_permit || slot_user.is_some() {
            true => None,
            false => slots.spare_permits.acquire().await.ok(),
        };
        let response = transport.send(request).await?;
        let mut own_slot = own_slot.lock();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE
            && slots.is_scarce()
            && matches!(*own_slot, UploadSlot::Held(_))
        {
            (*own_slot, *self.pool.lock()) = (UploadSlot::Yielded, ConnectionPool::default());
        }
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_phone_that_has_yielded_waits_behind_at_most_one_new_phone() {
        let slots = UploadSlots::new(1, 1);
        let first_slot = slots.acquire_first_slot().await;
        let order = Mutex::new(Vec::new());
        let run_phone = async |index: usize| {
            let _slot = match index {
                ..10 => slots.acquire_first_slot().await,
                _ => slots.acquire_slot().await,
            };
            order.lock().push(index);
        };
        let mut phones = join_all((0..=10).map(run_phone));
        assert!((&mut phones).now_or_never().is_none());
        drop(first_slot);
        phones.await;
        assert_eq!(order.lock()[..3], [0, 10, 1]);
    }
}
