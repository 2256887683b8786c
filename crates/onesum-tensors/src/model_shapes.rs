//! Checks a model against its task's schema, since a round's model cannot be replaced.
//!
//! A model may have frozen tensors that the schema lacks, lack tensors that only an update has, and store
//! its floats in another width. So only the shapes of the tensors that both name are compared.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufReader, Read};

use onesum_protocol::Trust;
use safetensors::tensor::Metadata;

use crate::Schema;
use crate::model_file::MAX_HEADER_SIZE;

/// Why a model must not be assigned to a round.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ModelShapeError {
    #[error(
        "the model's tensor {name:?} has shape {actual:?}, but the task's schema has {expected:?}, so no device could encode its change; correct the model, or create a task with a new schema"
    )]
    WrongShape {
        name: String,
        expected: Vec<usize>,
        actual: Vec<usize>,
    },
    #[error("the `schema` in the trust file is not the task's: {0}")]
    InvalidSchema(String),
}

/// Compares each name and shape of `tensors` with [`Trust::schema`], if `trust` has one.
pub fn check_model_shapes(
    trust: &Trust,
    tensors: impl IntoIterator<Item = (String, Vec<usize>)>,
) -> Result<(), ModelShapeError> {
    let Some(text) = &trust.schema else {
        return Ok(());
    };
    let schema = Schema::from_json(text)
        .map_err(|error| ModelShapeError::InvalidSchema(error.to_string()))?;
    (schema.check_encoding(&trust.task))
        .map_err(|error| ModelShapeError::InvalidSchema(error.to_string()))?;
    let shapes: HashMap<_, _> = (schema.parameters().tensors.iter())
        .map(|spec| (&spec.name, &spec.shape))
        .collect();
    for (name, actual) in tensors {
        if let Some(&expected) = shapes.get(&name).filter(|&&expected| *expected != actual) {
            return Err(ModelShapeError::WrongShape {
                expected: expected.clone(),
                name,
                actual,
            });
        }
    }
    Ok(())
}

/// Runs [`check_model_shapes`] on a safetensors file, of which it reads only the header. A file of any other
/// format passes.
pub fn check_model_file(trust: &Trust, file: impl Read) -> Result<(), ModelShapeError> {
    let Some(header) = read_header(file) else {
        return Ok(());
    };
    let tensors = header.tensors().into_iter();
    let shapes: BTreeMap<_, _> = (tensors.map(|(name, info)| (name, info.shape.clone()))).collect();
    check_model_shapes(trust, shapes)
}

fn read_header(mut file: impl Read) -> Option<Metadata> {
    let mut length = [0; size_of::<u64>()];
    file.read_exact(&mut length).ok()?;
    let length = Some(u64::from_le_bytes(length)).filter(|&length| length <= MAX_HEADER_SIZE)?;
    serde_json::from_reader(BufReader::new(file.take(length))).ok()
}
