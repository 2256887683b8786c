//! Tests of the public API, in one binary so that the 1,000-member round is prepared once.
//!
//! A module's named cases are also exported to `test-vectors/`; see [`vectors`] and [`epoch_vectors`].

mod accumulator;
mod announcements;
mod batches;
mod case;
mod chain_cases;
mod entries;
mod epoch_vectors;
mod epochs;
mod forgery;
mod fuzzing;
mod keys;
mod layouts;
mod legacy_epochs;
mod policies;
mod receipt_keys;
mod reference;
mod result_cases;
mod results;
mod rows;
mod scenario;
mod selection;
mod stored;
mod task_vectors;
mod trust;
mod upload_cache;
mod uploads;
mod vectors;
