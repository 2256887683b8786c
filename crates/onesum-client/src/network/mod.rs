//! Requests to a set of interchangeable aggregators: timeouts, retries, failover and resumption.

mod aggregators;
mod body_limit;
mod buffered_socket;
mod connector;
mod download;
mod download_counter;
mod epochs;
mod failover;
mod hedging;
mod publication;
pub mod resolver;
mod revocation;
mod transport;
mod upload;

pub use aggregators::Aggregators;
pub(crate) use aggregators::Reply;
pub(crate) use download_counter::DownloadCounter;
pub(crate) use epochs::{KnownProgress, LatestTrust};
pub use transport::{BodyStream, HttpTransport, Transport};
