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
