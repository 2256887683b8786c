//! The trained tensors of a model, in 64 bits, so that steps below a 16-bit model's precision accumulate.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_tensors::{DataType, ModelFile, RawTensor, Schema, Tensor, Values, WeightedMean};

use crate::optimizer::Moments;
use crate::{LineageError, Optimizer};

/// The schema's tensors, in its order. The model's other tensors are frozen.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Weights(Vec<(String, Elements, Moments)>);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Elements {
    Floats(Vec<f64>),
    Integers(Vec<i64>),
}

impl Weights {
    /// Fails unless `model` has each tensor of `schema`, with its shape and finite values of its kind.
    pub(crate) fn from_model(schema: &Schema, model: &ModelFile) -> Result<Self, LineageError> {
        let tensors = model.parse_tensors()?;
        let convert = |spec: &onesum_tensors::TensorSpec| {
            let reject = |defect| LineageError::UnusableTensor {
                name: spec.name.clone(),
                defect,
            };
            let raw = (tensors.iter().find(|tensor| tensor.name == spec.name))
                .ok_or_else(|| reject("is missing"))?;
            if raw.shape != spec.shape {
                return Err(reject("has another shape than in the schema"));
            }
            let is_integer = matches!(spec.dtype, DataType::Int32 | DataType::Int64);
            match Elements::from_values(&raw.to_tensor()?.values) {
                Elements::Floats(values) if !values.iter().all(|value| value.is_finite()) => {
                    Err(reject("is NaN or infinite"))
                }
                elements if matches!(elements, Elements::Integers(_)) != is_integer => Err(reject(
                    "has integers where the schema has floats, or the reverse",
                )),
                elements => Ok((spec.name.clone(), elements, Moments::default())),
            }
        };
        (schema.parameters().tensors.iter().map(convert))
            .collect::<Result<_, _>>()
            .map(Self)
    }

    /// Integers, such as counters, take their mean change without `optimizer`.
    pub(crate) fn apply_mean(&mut self, optimizer: &Optimizer, mean: &WeightedMean) {
        for ((_, elements, moments), tensor) in self.0.iter_mut().zip(&mean.tensors) {
            match (elements, Elements::from_values(&tensor.values)) {
                (Elements::Floats(weights), Elements::Floats(change)) => {
                    optimizer.apply_change(weights, moments, &change);
                }
                (Elements::Integers(counts), Elements::Integers(change)) => {
                    for (count, change) in counts.iter_mut().zip(change) {
                        *count = count.saturating_add(change);
                    }
                }
                _ => unreachable!("from_model has compared the kinds"),
            }
        }
    }

    pub(crate) fn clear_moments(&mut self) {
        (self.0.iter_mut()).for_each(|(.., moments)| *moments = Moments::default());
    }

    /// Returns `initial` with these weights, rounded to its types, and with `settings`.
    pub(crate) fn build_model(
        &self,
        initial: &ModelFile,
        settings: &str,
    ) -> Result<ModelFile, LineageError> {
        let mut tensors = initial.parse_tensors()?;
        let mut trained = Vec::new();
        for (name, elements, _) in &self.0 {
            let index = (tensors.iter().position(|tensor| tensor.name == *name))
                .expect("from_model has found it");
            let raw = tensors.swap_remove(index);
            let dtype = raw.dtype.parse().expect("from_model has converted it");
            trained.push(Tensor::new(raw.name, raw.shape, elements.round_to(dtype)));
        }
        tensors.extend(trained.iter().map(RawTensor::from));
        Ok(ModelFile::from_tensors(tensors, settings)?)
    }
}

impl Elements {
    fn from_values(values: &Values<'_>) -> Self {
        fn widen<T: Copy + Into<U>, U>(values: &[T]) -> Vec<U> {
            values.iter().map(|&value| value.into()).collect()
        }
        match values {
            Values::BFloat16(values) => Self::Floats(widen(values)),
            Values::Float16(values) => Self::Floats(widen(values)),
            Values::Float32(values) => Self::Floats(widen(values)),
            Values::Float64(values) => Self::Floats(widen(values)),
            Values::Int32(values) => Self::Integers(widen(values)),
            Values::Int64(values) => Self::Integers(widen(values)),
        }
    }

    fn round_to(&self, dtype: DataType) -> Values<'_> {
        match (self, dtype) {
            (Self::Floats(values), _) => (Values::from(&values[..]).convert_floats(dtype))
                .expect("from_model has compared the kinds"),
            (Self::Integers(values), DataType::Int32) => {
                let narrow = |&value: &i64| value.clamp(i32::MIN.into(), i32::MAX.into()) as i32;
                Vec::from_iter(values.iter().map(narrow)).into()
            }
            (Self::Integers(values), _) => values[..].into(),
        }
    }
}
