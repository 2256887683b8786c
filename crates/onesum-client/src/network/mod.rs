//! Requests to a set of interchangeable aggregators: timeouts, retries, failover and resumption.

mod aggregators;
mod connector;
mod download;
mod failover;
mod transport;
mod upload;

pub use aggregators::Aggregators;
pub use transport::{BodyStream, HttpTransport, Transport};
