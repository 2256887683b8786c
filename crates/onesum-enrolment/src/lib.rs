//! The enrolment server: it signs a credential for each key whose holder an app vouches for.
//!
//! A device generates its key, and proves that it holds it. The app vouches with the backend's token, or
//! with an attestation that the app's own endpoint checks. A credential leaves the server only once its key
//! is in the durable register. The id derives from the key, so servers share no state, and a repeated
//! request gets the same id.

mod attestation;
mod config;
mod error;
mod http;
mod issuer;
mod keys;
mod metrics;
mod register;

pub use config::EnrolmentConfig;
pub use error::EnrolmentError;
pub use http::EnrolmentServer;
pub use keys::IssuerKeys;
