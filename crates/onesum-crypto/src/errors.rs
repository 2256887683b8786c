//! The reasons for which an upload, a list of seeds or a layout is refused.

use crate::layout::{
    MAX_LEVEL, MAX_ROW_LENGTH, MAX_SCALAR_BOUND, MAX_SCALAR_COUNT, MIN_ROW_LENGTH,
};
use crate::shape::{MAX_CLIENTS, MAX_DIMENSION, MIN_CLIENTS};

/// A task has no layout.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// The dimension is zero or above [`MAX_DIMENSION`].
    #[error("dimension is {0}; it must be between 1 and {MAX_DIMENSION}")]
    Dimension(usize),
    /// The value width is not between 2 and 32 bits.
    #[error("value_bits is {0}; it must be between 2 and 32")]
    ValueBits(u32),
    /// The client limit is zero or above [`MAX_CLIENTS`].
    #[error("max_clients is {0}; it must be between 1 and {MAX_CLIENTS}")]
    MaxClients(u32),
    /// The client limit is below [`MIN_CLIENTS`].
    #[error("max_clients is {0}; it must be at least {MIN_CLIENTS}")]
    TooFewClients(u32),
    /// The `norm_bound` is zero.
    #[error("norm_bound is 0; it must be at least 1")]
    NormBound,
    /// The proof's integers cannot hold the `norm_bound`.
    #[error(
        "norm_bound is {0}, but a proof can enforce only a bound below 2^39; lower it, or set none"
    )]
    UnprovableNormBound(u64),
    /// The `level` is outside its range.
    #[error("level is {0}; it must be between 1 and {MAX_LEVEL}")]
    Level(u32),
    /// The run of scalars is too long, or its bound too large.
    #[error(
        "scalar_count is {scalar_count} and scalar_bound is {scalar_bound}; they must be at most {MAX_SCALAR_COUNT} and {MAX_SCALAR_BOUND}"
    )]
    Scalars {
        /// The requested length.
        scalar_count: u32,
        /// The requested bound.
        scalar_bound: u64,
    },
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
    /// The update has the wrong number of values.
    #[error("the update has {actual} values, but the task's dimension is {expected}")]
    Length {
        /// The task's dimension.
        expected: usize,
        /// The length of the update.
        actual: usize,
    },
    /// The values that clipping must not change exceed the norm bound by themselves.
    #[error(
        "the update's exact values, such as its weight and its integer tensors, exceed the task's norm_bound of {norm_bound}; reduce them, and check the schema against the task"
    )]
    ExactNorm {
        /// The task's bound.
        norm_bound: u64,
    },
    /// A value does not fit `value_bits`. The value is secret, so the error omits it.
    #[error(
        "the value at index {index} is outside the task's range {minimum}..={maximum}; clip the update to that range"
    )]
    Range {
        /// The index of the first such value.
        index: usize,
        /// The smallest permitted value.
        minimum: i32,
        /// The largest permitted value.
        maximum: i32,
    },
    /// There are more scalars than the layout holds.
    #[error("the update has {actual} scalars, but the layout holds {maximum}")]
    ScalarCount {
        /// The length of `scalars`.
        actual: usize,
        /// [`crate::Layout::scalar_count`].
        maximum: usize,
    },
    /// The norm of a run, or with a joint bound that of the update, exceeds the bound. The run is secret, so the error omits it.
    #[error(
        "the norm of a run exceeds the run_bound of {run_bound}, or that of the scalars their scalar_bound; pass the values to clip_runs, or reduce the scalars"
    )]
    RunNorm {
        /// [`crate::Layout::run_bound`].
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
    /// A replica's seeds give other syndrome shares.
    #[error("syndrome_shares do not match the seeds")]
    SyndromeShares,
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
pub struct RandomnessError(pub(crate) getrandom::Error);

/// A sum has more members than the layout can hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("member_count is {member_count}, but max_clients is {max_clients}")]
pub struct MemberCountError {
    /// The number of updates in the sum.
    pub member_count: u32,
    /// The layout's limit.
    pub max_clients: u32,
}
