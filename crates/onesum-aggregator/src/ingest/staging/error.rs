//! Why a body was not staged.

use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub(crate) enum StagingError {
    #[error("the aggregator's staging budget is used up")]
    Overloaded,
    #[error("this device lost a slot for being too slow, and few slots are free")]
    Suspended,
    #[error("the aggregator holds only the first {received_bytes} bytes of this upload")]
    WrongOffset { received_bytes: usize },
    #[error("the body stopped after {received_bytes} bytes")]
    Incomplete { received_bytes: usize },
    #[error("a later request for this device replaced this one")]
    Superseded,
    #[error("the upload lost its slot because {0}")]
    Evicted(EvictionCause),
    #[error("the aggregator cannot write to its spill file: {0}")]
    Spill(#[from] std::io::Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum EvictionCause {
    #[error("its round closed")]
    RoundClosed,
    #[error("its device has a verdict")]
    Decided,
    #[error("it sent nothing for {0:?}")]
    Idle(Duration),
    #[error("its new bytes are {0:?} behind the minimum rate, and other uploads are waiting")]
    TooSlow(Duration),
}
