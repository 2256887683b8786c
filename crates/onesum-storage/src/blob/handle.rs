//! One store by itself, for a caller that decides whether the store may be used.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::name::name_content;
use super::replica::{DiskMarker, Replica, StoreAccess};
use super::{BackendError, BlobError, BlobName, StoreId};

/// One store of a [`StoreSet`](super::StoreSet). Its calls ignore the store's [`StoreAccess`].
pub struct StoreHandle {
    member: Arc<Replica>,
    unrestricted: Arc<Replica>,
}

impl StoreHandle {
    pub(super) fn new(member: Arc<Replica>) -> Self {
        Self {
            unrestricted: Arc::new(Replica::new(member.id, member.backend.clone())),
            member,
        }
    }

    /// The store's id.
    pub fn id(&self) -> StoreId {
        self.member.id
    }

    /// The store's path or URL.
    pub fn name(&self) -> &str {
        &self.member.name
    }

    /// The store's directory, if that is on this host.
    pub fn path(&self) -> Option<&Path> {
        self.member.backend.get_path()
    }

    /// See [`Backend::is_bucket`](super::Backend::is_bucket).
    pub fn is_bucket(&self) -> bool {
        self.member.backend.is_bucket()
    }

    /// The access of all other callers, or `None` while they wait for it.
    pub fn access(&self) -> Option<StoreAccess> {
        self.member.access.borrow().clone()
    }

    /// Sets the access of all other callers.
    pub fn set_access(&self, access: StoreAccess) {
        self.member.access.send_replace(Some(access));
    }

    /// Sets the blob without which the store takes no checkpoint.
    pub fn set_disk_marker(&self, marker: Option<DiskMarker>) {
        *self.member.disk_marker.lock() = marker;
    }

    /// Returns the sorted names in `directory`, which should hold few blobs.
    pub async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BlobError> {
        let listing = self.unrestricted.list_small_directory(directory).await;
        let mut names = listing.map_err(|error| self.describe_error(error))?;
        names.sort();
        Ok(names)
    }

    /// Returns the content of `name`, or `None` if the store has no intact copy.
    pub async fn get(&self, name: &BlobName) -> Result<Option<Bytes>, BlobError> {
        match self.unrestricted.clone().get(name.clone()).await {
            Err(error) if error.is_absent_copy() => Ok(None),
            result => result.map(Some).map_err(|error| self.describe_error(error)),
        }
    }

    /// Durably stores `content` in `directory`, which must follow the rules of [`BlobName`].
    pub async fn put(&self, directory: &str, content: Bytes) -> Result<BlobName, BlobError> {
        let name = name_content(directory, &content).await?;
        let write = self.unrestricted.clone().put(name.clone(), content);
        write.await.map_err(|error| self.describe_error(error))?;
        Ok(name)
    }

    /// Deletes the store's copy of `name`, if any.
    pub async fn delete(&self, name: &BlobName) -> Result<(), BlobError> {
        let deletion = self.unrestricted.clone().delete(name.clone());
        deletion.await.map_err(|error| self.describe_error(error))
    }

    fn describe_error(&self, error: BackendError) -> BlobError {
        BlobError::Unavailable(vec![self.member.describe_failure(error)])
    }
}
