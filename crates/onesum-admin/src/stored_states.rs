//! Finds the states of the replicas' log that survive on single stores, as the base of a recovery.

use std::error::Error;
use std::sync::Arc;

use onesum_quorum::CertifiedState;
use onesum_state::recovery::read_archived_states;
use onesum_storage::{BlobStore, ClusterMap, StoreAddress, StoreId, Volume};

use crate::error::{AdminError, Result};
use crate::stores::run_volume_call;
use crate::{Admin, ReplicaInspection};

/// Returns the disk of a store server, which then need not run.
pub(crate) type LocalOpener<'a> = &'a (dyn Fn(&StoreAddress) -> Option<Arc<dyn Volume>> + Sync);

impl Admin {
    /// Returns the states on each store of the archive. A single store may have the only one, so unless a replica
    /// outside `absent_indexes` must have the latest state, each store outside `lost_ids` must answer.
    ///
    /// `later_map` is the result of [`Self::find_later_map`], whose other parameters this call shares.
    pub async fn read_stored_states(
        &self,
        inspection: &ReplicaInspection,
        absent_indexes: &[u8],
        lost_ids: &[StoreId],
        open_local: LocalOpener<'_>,
        later_map: Option<&ClusterMap>,
    ) -> Result<Vec<CertifiedState>> {
        let has_state =
            inspection.has_state(absent_indexes) && inspection.has_latest_state(absent_indexes);
        let head = self.read_head().await?;
        let (map, anchor) = (
            later_map.unwrap_or(&head.map.value),
            &head.trust.to_anchor()?,
        );
        let stores = map.stores.iter().filter(|(_, store)| store.is_archive);
        let reads = stores.map(|(&id, store)| async move {
            let read_states = async {
                let volume = (open_local(&store.address))
                    .map_or_else(|| self.get_stores().opener().open(&store.address), Ok)?;
                // A recovery that was interrupted may have given the store another cluster id.
                let label = run_volume_call(volume.read_label()).await?;
                let Some(label) = label.filter(|label| label.volume_id == store.volume_id) else {
                    return Ok(Vec::new());
                };
                let blobs = BlobStore::from_backends(vec![volume.open_backend(Some(label))])?;
                Ok::<_, Box<dyn Error + Send + Sync>>(read_archived_states(&blobs, anchor).await?)
            };
            match read_states.await {
                Err(error) if !has_state && !lost_ids.contains(&id) => {
                    let reason = error.to_string();
                    Err(AdminError::StoreUnasked { id, reason })
                }
                result => Ok(result.unwrap_or_default()),
            }
        });
        let states = futures::future::try_join_all(reads).await?;
        Ok(Vec::from_iter(
            (states.iter().flatten()).map(|state| state.certified().clone()),
        ))
    }
}
