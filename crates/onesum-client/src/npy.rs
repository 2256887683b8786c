//! Updates and sums as NumPy `.npy` files.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;

use npyz::{AutoSerialize, DType, NpyFile, NpyHeader, Order, TypeChar, WriterBuilder};
use onesum_crypto::UpdateError;
use onesum_protocol::{Task, check_update};

use crate::FileError;
use crate::files::read_prefix;

const MAGIC: &[u8] = b"\x93NUMPY";

/// A plain array's header has two. A few more let a record type get its own error.
const MAX_HEADER_BRACKETS: usize = 6;

/// The limit that NumPy's own reader applies.
const MAX_HEADER_BYTES: usize = 10_000;

/// The values in one write. Their 256 KiB stay in the level 2 cache.
const WRITE_CHUNK_LENGTH: usize = 1 << 15;

/// Reads an update of any integer type, byte order, memory order and shape, flattened in C order.
/// It must have the task's dimension, and values within its `value_bits`.
pub fn read_update(path: &Path, task: &Task) -> Result<Vec<i32>, FileError> {
    read_array(path, task.parameters().dimension as usize, |array, _| {
        let (shape, order) = (array.shape().to_vec(), array.order());
        let (values, is_exact) = match get_integer_type(&array.dtype())? {
            (TypeChar::Int, 1) => narrow_values::<i8>(array),
            (TypeChar::Int, 2) => narrow_values::<i16>(array),
            (TypeChar::Int, 4) => narrow_values::<i32>(array),
            (TypeChar::Int, _) => narrow_values::<i64>(array),
            (_, 1) => narrow_values::<u8>(array),
            (_, 2) => narrow_values::<u16>(array),
            (_, 4) => narrow_values::<u32>(array),
            (_, _) => narrow_values::<u64>(array),
        }?;
        if let Err(index) = is_exact {
            let minimum = i32::MIN >> (i32::BITS - task.parameters().value_bits);
            let index = match order {
                Order::C => index,
                Order::Fortran => list_fortran_indexes(&shape)
                    .position(|source| source == index)
                    .unwrap_or(index),
            };
            return Err(reject(UpdateError::Range {
                index,
                minimum,
                maximum: !minimum,
            }));
        }
        let values = match order {
            Order::C => values,
            Order::Fortran => list_fortran_indexes(&shape)
                .map(|index| values[index])
                .collect(),
        };
        check_update(task, &values).map_err(reject)?;
        Ok(values)
    })
}

/// Reads a one-dimensional `int64` array of `dimension` values.
pub fn read_sum(path: &Path, dimension: usize) -> Result<Vec<i64>, FileError> {
    read_array(path, dimension, |array, header_text| {
        if get_integer_type(&array.dtype()).ok() != Some((TypeChar::Int, 8))
            || array.shape().len() != 1
        {
            let (dtype, shape) = (array.dtype().descr(), array.shape());
            return Err(reject(format!(
                "it has type {dtype} and shape {shape:?}; expected a one-dimensional int64 array"
            )));
        }
        check_sum_header(header_text, &array)?;
        array.into_vec()
    })
}

/// `npyz` also accepts other keys, lists and arithmetic, with which NumPy cannot load the file.
fn check_sum_header(text: &[u8], array: &NpyFile<&[u8]>) -> io::Result<()> {
    let fortran_order = match array.order() {
        Order::C => "False",
        Order::Fortran => "True",
    };
    let items = [
        format!("'descr':{}", array.dtype().descr()),
        format!("'fortran_order':{fortran_order}"),
        format!("'shape':({},)", array.len()),
    ];
    let mut rest = String::from_utf8_lossy(text).replace('"', "'");
    rest.retain(|character| !character.is_ascii_whitespace());
    for item in &items {
        rest = rest.replacen(item, "", 1);
    }
    match text.starts_with(b"{") && matches!(rest.as_str(), "{,,}" | "{,,,}") {
        true => Ok(()),
        false => Err(reject(format!(
            "its header must have exactly the items {}",
            items.join(", ")
        ))),
    }
}

/// Encodes a one-dimensional `int64` array.
pub fn encode_sum(values: &[i64]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(MAX_HEADER_BYTES + size_of_val(values));
    write_sum(&mut bytes, values).expect("writing to memory succeeds");
    bytes
}

/// Writes [`encode_sum`] of `values`, without holding all of it in memory.
pub(crate) fn write_sum(mut writer: impl Write, values: &[i64]) -> io::Result<()> {
    let options = npyz::WriteOptions::new_header_only().dtype(i64::default_dtype());
    (options.shape(&[values.len() as u64]).writer(&mut writer)).write_header_only()?;
    for chunk in values.chunks(WRITE_CHUNK_LENGTH) {
        let encoded: Vec<_> = chunk.iter().map(|value| value.to_ne_bytes()).collect();
        writer.write_all(encoded.as_flattened())?;
    }
    Ok(())
}

/// Checks the value count and the file's length, so that `convert` allocates a bounded amount.
/// Its second argument is the header's text.
fn read_array<T>(
    path: &Path,
    value_count: usize,
    convert: impl FnOnce(NpyFile<&[u8]>, &[u8]) -> io::Result<T>,
) -> Result<T, FileError> {
    let parse = |mut bytes: &[u8]| {
        let (header, header_text) = parse_header(&mut bytes).map_err(|error| {
            reject(format!(
                "it is not a NumPy .npy file ({error}); write it with numpy.save"
            ))
        })?;
        let actual_count = header
            .shape()
            .iter()
            .fold(1_u64, |count, &length| count.saturating_mul(length));
        if actual_count != value_count as u64 {
            return Err(reject(format!(
                "it has {actual_count} values, but the task's dimension is {value_count}"
            )));
        }
        let expected_bytes = value_count * get_integer_type(&header.dtype())?.1;
        if bytes.len() != expected_bytes {
            return Err(reject(format!(
                "it has {} bytes of data; its header describes {expected_bytes}",
                bytes.len()
            )));
        }
        convert(NpyFile::with_header(header, bytes), header_text)
    };
    // A longer file is cut off here, and `parse` then says how its header differs.
    let bytes = read_prefix(path, 2 * MAX_HEADER_BYTES + value_count * size_of::<i64>())?;
    parse(&bytes).map_err(|cause| FileError::new("read", path, cause))
}

/// `npyz` allocates whatever header length a file claims, and parses nested brackets in exponential
/// time, so both are bounded first.
fn parse_header<'a>(bytes: &mut &'a [u8]) -> io::Result<(NpyHeader, &'a [u8])> {
    let (length, rest) = match bytes.strip_prefix(MAGIC) {
        Some([1, _, l0, l1, rest @ ..]) => (u32::from_le_bytes([*l0, *l1, 0, 0]), rest),
        Some([_, _, l0, l1, l2, l3, rest @ ..]) => (u32::from_le_bytes([*l0, *l1, *l2, *l3]), rest),
        _ => return Err(reject("it does not start with the magic string")),
    };
    let text = rest
        .get(..length as usize)
        .filter(|text| text.len() < MAX_HEADER_BYTES);
    let text = text.ok_or_else(|| reject("its header is truncated or too long"))?;
    if text.iter().filter(|byte| b"([{".contains(byte)).count() > MAX_HEADER_BRACKETS {
        return Err(reject("its header does not describe a plain array"));
    }
    Ok((NpyHeader::from_reader(bytes)?, text))
}

/// Returns the signedness and the size in bytes.
fn get_integer_type(dtype: &DType) -> io::Result<(TypeChar, usize)> {
    let plain = match dtype {
        DType::Plain(plain) => Some((plain.type_char(), plain.size_field() as usize)),
        _ => None,
    };
    match plain {
        Some(integer @ (TypeChar::Int | TypeChar::Uint, _)) => Ok(integer),
        Some((TypeChar::Float, _)) => Err(reject(format!(
            "it holds floats ({}), but onesum adds integers; quantize the update first",
            dtype.descr()
        ))),
        _ => Err(reject(format!(
            "it has type {}; expected integers",
            dtype.descr()
        ))),
    }
}

/// Converts to `i32`, up to the index of the first value that does not fit.
fn narrow_values<T: npyz::Deserialize + TryInto<i32>>(
    array: NpyFile<&[u8]>,
) -> io::Result<(Vec<i32>, Result<(), usize>)> {
    let mut values = Vec::with_capacity(array.len() as usize);
    for (index, value) in array.data::<T>().map_err(reject)?.enumerate() {
        match value?.try_into() {
            Ok(value) => values.push(value),
            Err(_) => return Ok((values, Err(index))),
        }
    }
    Ok((values, Ok(())))
}

/// Lists the storage index of each element of a Fortran-order array, in C order.
fn list_fortran_indexes(shape: &[u64]) -> impl Iterator<Item = usize> {
    (0..shape.iter().product()).map(move |mut remainder: u64| {
        let fold_axis = |index, &length: &u64| {
            let coordinate = remainder % length;
            remainder /= length;
            index * length + coordinate
        };
        shape.iter().rev().fold(0, fold_axis) as usize
    })
}

fn reject(reason: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}
