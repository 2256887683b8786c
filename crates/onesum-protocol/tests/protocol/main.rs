//! Tests of the public API, in one binary so that the 1,000-member round is prepared once.
//!
//! A module's named cases are also exported to `test-vectors/protocol.json`; see [`vectors`].

mod announcements;
mod case;
mod encapsulation;
mod entries;
mod epoch_vectors;
mod epochs;
mod forgery;
mod fuzzing;
mod keys;
mod layouts;
mod result_cases;
mod results;
mod scenario;
mod selection;
mod trust;
mod uploads;
mod vectors;
mod version_1;
