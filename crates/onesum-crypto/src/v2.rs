//! Format version 2, for stored results.

pub use crate::batch::{AcceptedBatch, BatchError, BatchOutcome, StagedUpload, check_batch};
pub use crate::challenge::Challenge;
pub use crate::clipping::ClippedUpdate;
pub use crate::device::{Restart, UploadClaim, prepare_upload};
pub use crate::header::{Header, is_body_intact};
pub use crate::key::{KeySum, Seed};
pub use crate::layout::{Layout, MIN_CLIENTS};
pub use crate::pedersen::Commitment;
pub use crate::range_sum::{CheckpointRange, RangeSum};
pub use crate::reply::{Reply, Responder, TagError};
pub use crate::result::{CertifiedSum, ResultError, RoundResult};
pub use crate::round::RoundParameters;
pub use crate::shape::{LayoutError, MAX_CLIENTS, MAX_DIMENSION, MemberCountError, UpdateError};
pub use crate::sum::{ClosedSum, RunningSum, SumError};
pub use crate::validator::{InvalidUpload, ProvenUpload, ReceivedUpload, UploadError, Validator};
