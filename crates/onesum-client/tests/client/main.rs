//! The client against a mock service. Most tests run in tokio's virtual time.

mod absence;
mod awaited_model;
mod bundle;
mod clipping;
mod dead_urls;
mod device_file;
mod epochs;
mod evaluation;
mod mock;
mod model;
mod npy;
mod outages;
mod privacy;
mod refunds;
mod repeated_tensors;
mod repeats;
mod restore;
mod results;
mod schedule;
mod sockets;
mod steps;
mod submit;
mod transport;
mod upload;
mod version_1;
mod witness;
