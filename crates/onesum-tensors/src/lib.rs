//! Converts a model's named tensors to an integer update, and a round's sum to their weighted mean.
//! No I/O. `spec/quantization.md` defines the encoding and its error, and `docs/privacy.md` the noise.
//!
//! ```
//! use onesum_protocol::SigningKey;
//! use onesum_tensors::{DataType, Model, Schema, SchemaParameters, Tensor, TensorSpec, Values};
//!
//! let schema = Schema::new(SchemaParameters {
//!     value_bits: 32,
//!     max_weight: 1_000,
//!     clip: 4.0,
//!     clip_norm: Some(5.0),
//!     noise_multiplier: 0.0,
//!     min_member_count: None,
//!     tensors: vec![TensorSpec::new("bias", DataType::Float64, [2])],
//!     metrics: Default::default(),
//! })?;
//! let device_key = SigningKey::generate();
//! let base = [Tensor::new("bias", [2], vec![0.5, 0.5])];
//! let model = Model::Tensors { tensors: &base, settings: b"learning_rate=0.1" };
//! let encode = |values: &[f64], weight| schema.encode(&[Tensor::new("bias", [2], values)], weight, &device_key, model);
//! let (first, second) = (encode(&[1.0, 0.0], 300)?, encode(&[2.0, 0.0], 100)?);
//! let sum: Vec<i64> = first.values.iter().zip(&second.values).map(|(&a, &b)| i64::from(a) + i64::from(b)).collect();
//!
//! let mean = schema.decode_for_model(&sum, Some(2), first.model_digest())?;
//! let Values::Float64(bias) = &mean.tensors[0].values else { unreachable!() };
//! assert!((bias[0] - 1.25).abs() < 1e-7);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod accounting;
mod budget;
mod decode;
mod encode;
mod error;
mod float;
mod integer;
mod metrics;
mod model;
mod model_file;
mod model_shapes;
mod noise;
mod precision;
mod round_clip_norm;
mod safetensors;
mod sampler;
mod schema;
mod task;
mod tensor;
mod tensor_hash;
mod update;
mod weight;

pub use accounting::{DEFAULT_DISHONEST_SHARE, Guarantee};
pub use decode::WeightedMean;
pub use encode::IS_CLIPPED_METRIC;
pub use error::{
    AccountingError, DecodeError, EncodeError, SafetensorsError, SchemaError, TaskMismatch,
};
pub use half::{bf16, f16};
pub use model::{Model, ModelHasher};
pub use model_file::{ModelFile, ModelFileError};
pub use model_shapes::{ModelShapeError, check_model_file, check_model_shapes};
pub use round_clip_norm::{ClipNormError, RoundClipNorm};
pub use safetensors::{RawTensor, format_safetensors, hash_safetensors, parse_safetensors};
pub use sampler::SAMPLER_DISTANCE;
pub use schema::{Schema, SchemaParameters, TensorSpec};
pub use tensor::{DataType, Tensor, Values};
pub use update::{EncodedUpdate, EncodedValues};
