//! A named array in C order, borrowed or owned.

use std::borrow::Cow;

use half::{bf16, f16};
use serde::{Deserialize, Serialize};

/// An element type. Its text form is NumPy's name.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
#[allow(missing_docs, reason = "the names are NumPy's")]
pub enum DataType {
    BFloat16,
    Float16,
    Float32,
    Float64,
    Int32,
    Int64,
}

/// A tensor's elements, in C order.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the names are NumPy's")]
pub enum Values<'a> {
    BFloat16(Cow<'a, [bf16]>),
    Float16(Cow<'a, [f16]>),
    Float32(Cow<'a, [f32]>),
    Float64(Cow<'a, [f64]>),
    Int32(Cow<'a, [i32]>),
    Int64(Cow<'a, [i64]>),
}

/// A named tensor.
#[derive(Clone, Debug, PartialEq)]
pub struct Tensor<'a> {
    /// The name in the schema.
    pub name: String,
    /// The length of each axis. A scalar has none.
    pub shape: Vec<usize>,
    /// The elements.
    pub values: Values<'a>,
}

impl<'a> Tensor<'a> {
    /// Wraps a slice or a vector without copying it.
    pub fn new(
        name: impl Into<String>,
        shape: impl Into<Vec<usize>>,
        values: impl Into<Values<'a>>,
    ) -> Self {
        Self {
            name: name.into(),
            shape: shape.into(),
            values: values.into(),
        }
    }
}

macro_rules! implement_values {
    ($($variant:ident: $element:ty),*) => {
        impl Values<'_> {
            /// The element type.
            pub fn dtype(&self) -> DataType {
                match self {
                    $(Self::$variant(_) => DataType::$variant,)*
                }
            }

            /// The number of elements.
            pub fn element_count(&self) -> usize {
                match self {
                    $(Self::$variant(values) => values.len(),)*
                }
            }

            /// The elements' memory, in the machine's byte order.
            pub fn as_bytes(&self) -> &[u8] {
                match self {
                    $(Self::$variant(values) => bytemuck::cast_slice(values),)*
                }
            }
        }

        $(
            impl<'a> From<&'a [$element]> for Values<'a> {
                fn from(values: &'a [$element]) -> Self {
                    Self::$variant(values.into())
                }
            }

            impl From<Vec<$element>> for Values<'_> {
                fn from(values: Vec<$element>) -> Self {
                    Self::$variant(values.into())
                }
            }
        )*
    };
}

implement_values!(BFloat16: bf16, Float16: f16, Float32: f32, Float64: f64, Int32: i32, Int64: i64);

impl Values<'_> {
    /// Rounds floats to `dtype`, or returns `None` if either side has integers. A finite value stays finite.
    /// The 16-bit types go through `f32`, because the conversion from `f64` differs between processors.
    pub fn convert_floats(&self, dtype: DataType) -> Option<Values<'static>> {
        fn convert<T: Copy + Into<f64>>(values: &[T], dtype: DataType) -> Option<Values<'static>> {
            let floats = values.iter().map(|&value| value.into());
            let narrow = |max: f32| {
                let max = f64::from(max);
                (floats.clone()).map(move |value: f64| match value.is_finite() {
                    true => value.clamp(-max, max) as f32,
                    false => value as f32,
                })
            };
            Some(match dtype {
                DataType::BFloat16 => {
                    Vec::from_iter(narrow(bf16::MAX.into()).map(bf16::from_f32)).into()
                }
                DataType::Float16 => {
                    Vec::from_iter(narrow(f16::MAX.into()).map(f16::from_f32)).into()
                }
                DataType::Float32 => Vec::from_iter(narrow(f32::MAX)).into(),
                DataType::Float64 => Vec::from_iter(floats).into(),
                DataType::Int32 | DataType::Int64 => return None,
            })
        }
        match self {
            Self::BFloat16(values) => convert(values, dtype),
            Self::Float16(values) => convert(values, dtype),
            Self::Float32(values) => convert(values, dtype),
            Self::Float64(values) => convert(values, dtype),
            Self::Int32(_) | Self::Int64(_) => None,
        }
    }
}
