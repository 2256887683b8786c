//! A model's lineage: the steps from an initial model, through each round's certified sum, to a trained one.
//! `docs/training.md` is the guide, and `spec/lineage.md` defines the archive and the arithmetic.
//!
//! A trainer records steps with [`Training`], and an auditor replays them with [`verify_model`]. Both run the
//! same code on the archive's files. The crate does no network I/O.

mod archive;
mod checkpoint;
mod error;
mod optimizer;
mod privacy;
mod publication;
mod replay;
mod reshape;
mod rounding_error;
mod training;
mod verification;
mod weights;

pub use error::LineageError;
pub use optimizer::Optimizer;
pub use privacy::{RunPrivacy, compute_run_privacy};
pub use publication::{AdaptiveClipping, HalfType, Publication};
pub use training::Training;
pub use verification::{ModelReport, OptimizerUse, ReshapeReport, VerifyOptions, verify_model};
