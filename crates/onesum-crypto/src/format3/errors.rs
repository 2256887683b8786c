//! The reasons for which an upload, a list of seeds or a layout is refused.

use super::layout::{MAX_LEVEL, MAX_ROW_LENGTH, MIN_ROW_LENGTH};

/// A task has no layout.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// `dimension`, `value_bits` or `max_clients` is outside its range.
    #[error(transparent)]
    Shape(#[from] crate::shape::LayoutError),
    /// The `norm_bound` is zero.
    #[error("norm_bound is 0; it must be at least 1")]
    NormBound,
    /// The `level` is outside its range.
    #[error("level is {0}; it must be between 1 and {MAX_LEVEL}")]
    Level(u32),
    /// The `row_length` is not permitted.
    #[error(
        "row_length is {0}; it must be a power of two between {MIN_ROW_LENGTH} and {MAX_ROW_LENGTH}"
    )]
    RowLength(usize),
    /// The bound of a run is too large.
    #[error(
        "a sum of max_clients accepted uploads could exceed 63 bits; lower max_clients or the range of the values"
    )]
    SumWidth,
    /// The `seed_count` is not permitted.
    #[error("seed_count is {0}; it must be 4 or 6")]
    SeedCount(usize),
}

/// An update does not fit the layout.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    /// The length, or a value's range, is wrong.
    #[error(transparent)]
    Shape(#[from] crate::shape::UpdateError),
    /// There are more scalars than the layout holds.
    #[error("the update has {actual} scalars, but the layout holds {maximum}")]
    ScalarCount {
        /// The length of `scalars`.
        actual: usize,
        /// [`super::Layout::scalar_count`].
        maximum: usize,
    },
    /// The norm of a run exceeds the bound. The run is secret, so the error omits it.
    #[error(
        "the norm of a run exceeds the run_bound of {run_bound}; pass the values to clip_runs, or reduce the scalars"
    )]
    RunNorm {
        /// [`super::Layout::run_bound`].
        run_bound: u64,
    },
}

/// The check that an upload failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// This is no verdict: the sender may repeat the transfer.
    #[error("the bytes do not match their size or digest")]
    Damaged,
    /// A length, residue, symbol, scalar, range value or point is invalid.
    #[error("a value is not canonically encoded")]
    Encoding,
    /// The mask, the noise or the masked update differs from the proved one.
    #[error("the tiles do not match link_shares and masked_integers")]
    Link,
    /// A masked syndrome is not that of the proved run.
    #[error("the syndromes do not match syndrome_shares and masked_integers")]
    Syndromes,
    /// The blindings or masks of the seed at this index are not those of the proof.
    #[error("seed {0} does not match its fingerprint")]
    Fingerprint(usize),
    /// A replica's seeds give other link shares.
    #[error("link_shares do not match the seeds")]
    LinkShares,
    /// The seed at this index gives other syndrome shares.
    #[error("syndrome_shares do not match seed {0}")]
    SyndromeShares(usize),
}

/// Seeds cannot be dealt, opened, forwarded or added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SeedError {
    /// A replica that joined after the round was described has no seeds in it.
    #[error(
        "replica_index is {replica_index}; it must be below the round's seed_count of {seed_count}"
    )]
    ReplicaIndex {
        /// The refused index.
        replica_index: usize,
        /// The round's number of seeds.
        seed_count: usize,
    },
    /// A device needs the round keys of two replicas to have any use for its upload.
    #[error("round_keys has {0} keys; an upload needs at least 2")]
    KeyCount(usize),
    /// The envelope has another size, recipient, sender, device or round, or was altered.
    #[error("the envelope cannot be opened")]
    Envelope,
    /// The seed at this index is missing, or is not the header's.
    #[error("seed {0} does not match its digest in the header")]
    Digest(usize),
    /// The operands belong to different rounds or replicas, or a sender is its own recipient.
    #[error("the round or the replica_index of the seeds does not fit this operation")]
    Mismatch,
}

/// The operating system gave no random bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot draw private weights from the operating system: {0}")]
pub struct RandomnessError(pub(super) getrandom::Error);
