//! What the node reports to operators: its status and its metrics.

mod gauges;
mod member_history;
mod reporter;
mod shared_reply;

pub(crate) use member_history::MemberHistory;
pub(crate) use reporter::StatusReporter;
