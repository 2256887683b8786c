//! The label of a key prefix in a bucket.
//!
//! A bucket cannot check a label as part of a request, so its client rereads the label.

use std::sync::Arc;

use async_trait::async_trait;
use futures::TryStreamExt;
use object_store::aws::AmazonS3;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};

use super::{S3Backend, has_status, is_missing_key};
use crate::volume::{LABEL_NAME, MAX_LABEL_SIZE, check_label};
use crate::{Backend, BackendError, LabelCondition, LabelMismatch, Volume, VolumeLabel};

#[derive(Clone)]
pub(in crate::blob::backend) struct S3Volume {
    pub(super) name: String,
    pub(super) bucket: Arc<PrefixStore<AmazonS3>>,
}

impl S3Volume {
    async fn read_versioned_label(
        &self,
    ) -> Result<Option<(VolumeLabel, UpdateVersion)>, BackendError> {
        let object = match self.bucket.get(&LABEL_NAME.into()).await {
            Err(error) if is_missing_key(&error) => return Ok(None),
            result => result.map_err(BackendError::from_cause)?,
        };
        if object.meta.size > MAX_LABEL_SIZE as u64 {
            return Err(LabelMismatch::Corrupt.into());
        }
        let version = UpdateVersion {
            e_tag: object.meta.e_tag.clone(),
            version: None,
        };
        let content = object.bytes().await.map_err(BackendError::from_cause)?;
        Ok(Some((VolumeLabel::decode_file(&content)?, version)))
    }
}

#[async_trait]
impl Volume for S3Volume {
    async fn read_label(&self) -> Result<Option<VolumeLabel>, BackendError> {
        Ok(self.read_versioned_label().await?.map(|(label, _)| label))
    }

    async fn write_label(
        &self,
        label: VolumeLabel,
        condition: LabelCondition,
    ) -> Result<(), BackendError> {
        let (found, version) = self.read_versioned_label().await?.unzip();
        if found == Some(label) {
            return Ok(());
        }
        if condition.check_label(found, label)? {
            let first_object = self.bucket.list(None).try_next().await;
            if let Some(object) = first_object.map_err(BackendError::from_cause)? {
                // Another writer may have labelled the volume since the first read.
                condition.check_label(self.read_label().await?, label)?;
                return Err(BackendError::NotEmpty(object.location.to_string()));
            }
        }
        let (key, content) = (LABEL_NAME.into(), PutPayload::from(label.encode_file()));
        let mode = version.map_or(PutMode::Create, PutMode::Update);
        let mut result = (self.bucket.put_opts(&key, content.clone(), mode.into())).await;
        // Blobs need no conditional writes, so a service without them is supported.
        if (result.as_ref()).is_err_and(|error| has_status(error, "501 Not Implemented")) {
            result = self.bucket.put(&key, content).await;
        }
        // A retried request can fail its condition because its first attempt took effect.
        let current = self.read_label().await?;
        match result {
            Err(error) if current == found => Err(BackendError::from_cause(error)),
            _ => Ok(check_label(current, Some(label))?),
        }
    }

    fn open_backend(&self, expected: Option<VolumeLabel>) -> Arc<dyn Backend> {
        Arc::new(S3Backend::new(self.clone(), expected))
    }
}
