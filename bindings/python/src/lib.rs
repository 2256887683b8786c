//! The native module of the Python package. `python/onesum/_native.pyi` documents its interface.
//!
//! Everything here converts arguments and errors; the protocol is in `onesum-client` and the
//! quantization in `onesum-tensors`. No computation or I/O runs while the GIL is held.

mod arrays;
mod client;
mod device;
mod errors;
mod follower;
mod keys;
mod lazy_statics;
mod lineage;
mod model;
mod privacy;
mod results;
mod runtime;
mod schema;
mod tasks;
mod testing;
mod training;
mod trust;
mod upload;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::Client,
        device::{Device, Enroller, enroll_simulated_devices},
        follower::Follower,
        lineage::{AdaptiveClipping, FedAdam, FedAvg, Lineage, Optimizer, TrainingStep},
        model::hash_model,
        privacy::Guarantee,
        results::{CheckReport, MemberSet, Outcome, RoundResult, verify_bundle},
        runtime::draw_outage_pause,
        schema::{EncodedUpdate, Schema, WeightedMean},
        tasks::TaskInfo,
        testing::prepare_oversized_upload,
        training::{CheckIn, ModelFile, Schedule},
        trust::Trust,
        upload::{OpenRound, PreparedUpload, Receipt},
    };

    #[pymodule_export]
    const MIN_MEMBER_COUNT: u32 = onesum_protocol::MIN_MEMBER_COUNT;

    #[pymodule_export]
    #[allow(non_upper_case_globals, reason = "Python's convention")]
    const __version__: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_init]
    fn initialize_module(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::runtime::register_fork_hooks(module.py())?;
        crate::lazy_statics::initialize_statics(module.py())
    }
}
