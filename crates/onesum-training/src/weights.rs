//! A model's tensors. The trained ones have 64 bits, so that steps below a 16-bit model's precision accumulate.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_tensors::{DataType, ModelFile, RawTensor, Schema, Tensor, Values, WeightedMean};

use crate::optimizer::Moments;
use crate::reshape::copy_shared_elements;
use crate::rounding_error::{Residuals, RoundedChange, remove_rounding_error};
use crate::{LineageError, Optimizer};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Weights {
    /// The schema's tensors, in any order.
    trained: Vec<(Header, Elements, Moments)>,
    /// The model's other tensors.
    frozen: Vec<(Header, Vec<u8>)>,
}

/// A tensor as the model file describes it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Header {
    name: String,
    dtype: String,
    shape: Vec<usize>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Elements {
    Floats(Vec<f64>),
    Integers(Vec<i64>),
}

impl Weights {
    /// Fails unless `model` has each tensor of `schema`, with its shape and finite values of its kind.
    pub(crate) fn from_model(schema: &Schema, model: &ModelFile) -> Result<Self, LineageError> {
        let mut tensors = model.parse_tensors()?;
        let convert = |spec: &onesum_tensors::TensorSpec| {
            let reject = |defect| LineageError::UnusableTensor {
                name: spec.name.clone(),
                defect,
            };
            let index = (tensors.iter().position(|tensor| tensor.name == spec.name))
                .ok_or_else(|| reject("is missing"))?;
            let raw = tensors.swap_remove(index);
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
                elements => Ok((Header::from(&raw), elements, Moments::default())),
            }
        };
        let trained =
            (schema.parameters().tensors.iter().map(convert)).collect::<Result<_, _>>()?;
        let frozen = (tensors.iter()).map(|raw| (raw.into(), raw.elements.to_vec()));
        Ok(Self {
            trained,
            frozen: frozen.collect(),
        })
    }

    /// Returns the weights of `reshaped`, which is a model under `schema`. Each element that `sources` have trained
    /// takes its precision and its moments from the last of them.
    pub(crate) fn from_reshaped_model<'a>(
        schema: &Schema,
        reshaped: &ModelFile,
        sources: impl Iterator<Item = &'a Self> + Clone,
    ) -> Result<Self, LineageError> {
        let mut weights = Self::from_model(schema, reshaped)?;
        for (header, elements, moments) in &mut weights.trained {
            for (previous, source, previous_moments) in
                sources.clone().flat_map(|source| &source.trained)
            {
                if let (Elements::Floats(source), Elements::Floats(target)) =
                    (source, &mut *elements)
                    && previous.is_compatible(header)
                {
                    copy_shared_elements((source, &previous.shape), (target, &header.shape));
                    moments.copy_shared_moments(&header.shape, previous_moments, &previous.shape);
                }
            }
        }
        Ok(weights)
    }

    pub(crate) fn list_names(&self) -> impl Iterator<Item = &str> {
        self.list_headers().map(|header| &header.name[..])
    }

    /// Keeps only the tensors whose name satisfies `predicate`.
    pub(crate) fn retain_tensors(&mut self, predicate: impl Fn(&str) -> bool) {
        self.trained.retain(|(header, ..)| predicate(&header.name));
        self.frozen.retain(|(header, _)| predicate(&header.name));
    }

    /// Removes each tensor of which `other` has every element, with any moments, or which it has with another type.
    pub(crate) fn remove_superseded_tensors(&mut self, other: &Self) {
        (self.trained).retain(|(header, ..)| {
            !other
                .trained
                .iter()
                .any(|(next, ..)| next.supersedes(header))
        });
        (self.frozen)
            .retain(|(header, _)| !other.list_headers().any(|next| next.supersedes(header)));
    }

    fn list_headers(&self) -> impl Iterator<Item = &Header> {
        let trained = self.trained.iter().map(|(header, ..)| header);
        trained.chain(self.frozen.iter().map(|(header, _)| header))
    }

    /// Integers, such as counters, take their mean change without `optimizer`. The rounding error is removed from
    /// each tensor for whose name `estimate_deviation` returns a value, and added to `residuals`.
    pub(crate) fn apply_mean(
        &mut self,
        optimizer: &Optimizer,
        mean: &WeightedMean,
        residuals: &mut Residuals,
        estimate_deviation: impl Fn(&str) -> Option<f64>,
    ) {
        let mut changes = BTreeMap::from_iter((mean.tensors.iter()).map(|tensor| {
            (
                &tensor.name,
                (&tensor.shape, Elements::from_values(&tensor.values)),
            )
        }));
        let rounded_changes =
            changes
                .iter_mut()
                .filter_map(|(name, (shape, change))| match change {
                    Elements::Floats(values) => {
                        estimate_deviation(name).map(|deviation| RoundedChange {
                            name,
                            shape,
                            values,
                            deviation,
                        })
                    }
                    Elements::Integers(_) => None,
                });
        remove_rounding_error(rounded_changes.collect(), residuals);
        for (header, elements, moments) in &mut self.trained {
            let change = changes.remove(&header.name).map(|(_, change)| change);
            match (
                elements,
                change.expect("the mean has the schema of the weights"),
            ) {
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
        (self.trained.iter_mut()).for_each(|(.., moments)| *moments = Moments::default());
    }

    /// Returns the model with `settings`, and with each weight rounded to its tensor's type.
    pub(crate) fn build_model(&self, settings: &str) -> Result<ModelFile, LineageError> {
        let trained = Vec::from_iter(self.trained.iter().map(|(header, elements, _)| {
            let dtype = header.dtype.parse().expect("from_model has converted it");
            Tensor::new(&header.name, &header.shape[..], elements.round_to(dtype))
        }));
        let frozen = self.frozen.iter().map(|(header, elements)| {
            let Header { name, dtype, shape } = header.clone();
            RawTensor {
                name,
                dtype,
                shape,
                elements,
            }
        });
        let tensors = trained.iter().map(RawTensor::from).chain(frozen);
        Ok(ModelFile::from_tensors(tensors, settings)?)
    }
}

impl Header {
    /// Whether a reshape can copy elements between the two tensors.
    fn is_compatible(&self, other: &Self) -> bool {
        (&self.name, &self.dtype, self.shape.len())
            == (&other.name, &other.dtype, other.shape.len())
    }

    fn supersedes(&self, other: &Self) -> bool {
        let has_every_index =
            (self.shape.iter().zip(&other.shape)).all(|(length, other)| length >= other);
        self.name == other.name && (has_every_index || !self.is_compatible(other))
    }
}

impl From<&RawTensor<'_>> for Header {
    fn from(raw: &RawTensor<'_>) -> Self {
        Self {
            name: raw.name.clone(),
            dtype: raw.dtype.clone(),
            shape: raw.shape.clone(),
        }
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
