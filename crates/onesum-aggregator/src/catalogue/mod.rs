//! The deployment's tasks: their records, and the requests with which delegates change them.

mod follower;
mod history;
mod records;
mod requests;
mod schemas;

pub(crate) use follower::CatalogueFollower;
pub(crate) use history::HistoryReader;
pub(crate) use records::{LoadedRecords, RecordSender};
pub(crate) use requests::CatalogueRequests;
pub(crate) use schemas::Schemas;
