//! From a staged upload to its receipt: certificate, running sum, checkpoint, log, watermark.

mod appender;
mod certifier;
mod committer;
mod pacing;
mod persister;
mod progress;
mod publisher;
mod queue;
mod receipts;
mod running_sum;
mod selector;
mod watermarks;

use std::sync::Arc;

use onesum_protocol::{Round, RoundNumber};
use onesum_state::ledger::{LedgerView, RoundLog};

use crate::announcements::Announcements;

pub(crate) use committer::Committer;
pub(crate) use pacing::Pacing;
pub(crate) use progress::CommitProgress;
pub(crate) use publisher::CoveragePublisher;
pub(crate) use queue::{CommitQueue, UploadFailure, ValidatedUpload};
pub(crate) use receipts::{Membership, Receipts};
pub(crate) use running_sum::SPARE_SUM_COUNT;
pub(crate) use watermarks::{Coverage, Watermarks, is_authentic};

/// Returns the log of round `number`, and the round with its model, unless it has closed.
fn find_open_round(
    view: &LedgerView,
    announcements: &Announcements,
    number: RoundNumber,
) -> Option<(Arc<RoundLog>, Round)> {
    let (model, log) = (view.head()?.get_model(number), view.get_log(number).ok()?);
    let round = announcements.get(number)?.round.clone().with_model(model);
    (!log.is_complete()).then_some((log, round))
}
