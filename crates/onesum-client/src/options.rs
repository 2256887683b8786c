//! What a caller can configure and observe.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{ModelDigest, RoundNumber};
use url::Url;

use crate::open_round::DEFAULT_UPLINK_BYTES_PER_SECOND;
use crate::{DEFAULT_OUTAGE_TIMEOUT, DEFAULT_RETRY_TIMEOUT, RequestError};

/// Receives [`Progress`] on the runtime's threads, so it must return quickly.
pub type ProgressCallback = Arc<dyn Fn(Progress<'_>) + Send + Sync>;

/// Settings for all of a client's operations.
#[derive(Clone)]
pub struct ClientOptions {
    /// How long to retry without progress when giving up loses nothing. Default: 15 s.
    pub retry_timeout: Duration,
    /// How long an upload, a submission to a named round or any wait retries without progress. An
    /// abandoned update cannot join another round, so this outlasts a typical outage. Default: 5 minutes.
    /// Only a lower value also ends an upload that keeps getting `overloaded` before its round closes.
    pub outage_timeout: Duration,
    /// Whether to try the URLs in a random order. That spreads a cohort evenly, and also a failed
    /// aggregator's share of it. An upload to a small task starts at that task's own URLs. Default: true.
    pub shuffle_urls: bool,
    /// The base URLs of caches, which then get the requests that are the same for all devices: check-ins,
    /// models, outcomes, sums and member lists. If none works, the aggregators do. Default: none.
    pub download_urls: Vec<Url>,
    /// The observer of long operations.
    pub progress: Option<ProgressCallback>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            outage_timeout: DEFAULT_OUTAGE_TIMEOUT,
            shuffle_urls: true,
            download_urls: Vec::new(),
            progress: None,
        }
    }
}

/// Settings for one submission.
#[derive(Clone, Debug)]
pub struct SubmitOptions {
    /// The only round to join: the client waits for it to open and fails if it has closed. With
    /// this set, repeating a saved submission returns its receipt at any later time.
    pub round: Option<RoundNumber>,
    /// The digest that this device computed from the model that it trained on, never a server's.
    /// Encoded tensors carry their own. Default: [`ModelDigest::NONE`], which a task with models refuses.
    pub model: ModelDigest,
    /// The assumed uplink speed, for deciding whether a round has enough time left.
    /// Default: 1,250,000 (10 Mbit/s).
    pub uplink_bytes_per_second: u64,
    /// Whether to start at a random time within the round. It flattens a fleet's peak load, and is
    /// off by default because it delays an interactive caller. Turn it on in a fleet.
    pub pace: bool,
    /// Whether to wait for a round that selects the device instead of failing.
    pub wait_for_selection: bool,
    /// The most threads that prepare the upload. Default: 1, which starts none.
    pub thread_count: NonZeroUsize,
}

impl Default for SubmitOptions {
    fn default() -> Self {
        Self {
            round: None,
            model: ModelDigest::NONE,
            uplink_bytes_per_second: DEFAULT_UPLINK_BYTES_PER_SECOND,
            pace: false,
            wait_for_selection: false,
            thread_count: NonZeroUsize::MIN,
        }
    }
}

/// What to do about a round that has no outcome yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Fail with the code `outcome_pending`.
    NonBlocking,
    /// Poll for as long as an aggregator answers.
    UntilFinal,
}

/// A step of a long operation.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the field names are self-explanatory")]
pub enum Progress<'a> {
    /// The client sleeps for `delay` before it starts in this round or a later one.
    WaitingToStart { round: RoundNumber, delay: Duration },
    /// The update is being masked and tied to `round`.
    Preparing { round: RoundNumber },
    /// Body bytes were handed to the transport. The count falls if an upload restarts.
    Uploading { sent_bytes: u64, total_bytes: u64 },
    /// The round has no outcome yet.
    WaitingForOutcome { round: RoundNumber },
    /// Bytes of a model, a sum or a member list arrived.
    Downloading {
        received_bytes: u64,
        total_bytes: u64,
    },
    /// A downloaded result is being verified.
    Verifying { round: RoundNumber },
    /// A request failed. The operation may go on.
    RequestFailed {
        url: &'a Url,
        error: &'a RequestError,
    },
}
