//! The label that says which cluster a store's volume belongs to.

use borsh::{BorshDeserialize, BorshSerialize};

/// The random id of a deployment's storage. A recovery replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ClusterId(pub [u8; 16]);

/// The random id of one directory or bucket prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VolumeId(pub [u8; 16]);

/// What a command writes to a volume when it formats that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VolumeLabel {
    /// The cluster that owns the volume.
    pub cluster_id: ClusterId,
    /// The volume's id in that cluster's map.
    pub volume_id: VolumeId,
}
