//! Carries a model over to another schema.
//!
//! A *template* is a model file for the new schema. The reshaped model has the template's tensors, and each
//! element whose tensor name and index also exist in the previous model keeps that model's value.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, ModelDigest};
use onesum_tensors::{DataType, ModelFile, RawTensor, Schema};
use serde::{Deserialize, Serialize};

use crate::LineageError;
use crate::archive::{Archive, build_schema_name, build_template_name};
use crate::publication::ModelFiles;
use crate::weights::Weights;

/// Names the two files of a reshape.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct ReshapeDigests {
    pub(crate) schema_digest: Digest,
    pub(crate) template_digest: ModelDigest,
}

/// A schema whose rounds get models, but have had no sum yet.
pub(crate) struct PendingReshape {
    /// The latest model, reshaped.
    pub(crate) files: ModelFiles,
    pub(crate) template: ModelFile,
}

impl PendingReshape {
    /// Fails unless the template fits the schema, and can take the values of `previous`.
    pub(crate) fn load(
        archive: &Archive,
        digests: ReshapeDigests,
        previous: &ModelFile,
    ) -> Result<Self, LineageError> {
        let schema = archive.read_later_schema(digests.schema_digest)?;
        let name = build_template_name(digests.template_digest);
        let template = ModelFile::from_bytes(archive.read_bytes(&name)?)?;
        if template.digest() != digests.template_digest {
            return Err(archive.reject_digest(&name).into());
        }
        schema.check_decoding()?;
        let model = reshape_model(previous, &template)?;
        Weights::from_model(&schema, &model)?;
        Ok(Self {
            files: ModelFiles::new(schema, model),
            template,
        })
    }
}

impl ReshapeDigests {
    /// Returns the digests, and the name and the contents of each file.
    pub(crate) fn encode_files(
        schema: &Schema,
        template: &ModelFile,
    ) -> (Self, [(String, Vec<u8>); 2]) {
        let digests = Self {
            schema_digest: schema.digest(),
            template_digest: template.digest(),
        };
        let files = [
            (build_schema_name(schema.digest()), schema.to_json().into()),
            (
                build_template_name(template.digest()),
                template.as_bytes().to_vec(),
            ),
        ];
        (digests, files)
    }
}

/// Returns the template that keeps every tensor of `model`, and starts each new element of `schema` at zero.
pub(crate) fn build_zero_template(
    model: &ModelFile,
    schema: &Schema,
) -> Result<ModelFile, LineageError> {
    let mut layouts = Vec::new();
    let mut previous = model.parse_tensors()?;
    for spec in &schema.parameters().tensors {
        let index = previous.iter().position(|tensor| tensor.name == spec.name);
        let dtype = match index.map(|index| previous.swap_remove(index)) {
            Some(tensor) => tensor.to_tensor()?.values.dtype(),
            None => spec.dtype,
        };
        let element_size = match dtype {
            DataType::BFloat16 | DataType::Float16 => 2,
            DataType::Float32 | DataType::Int32 => 4,
            DataType::Float64 | DataType::Int64 => 8,
        };
        let zeros = vec![0; element_size * spec.shape.iter().product::<usize>()];
        layouts.push((spec, dtype, zeros));
    }
    previous.extend(layouts.iter().map(|(spec, dtype, zeros)| RawTensor {
        name: spec.name.clone(),
        dtype: dtype.to_string(),
        shape: spec.shape.clone(),
        elements: zeros,
    }));
    Ok(ModelFile::from_tensors(previous, "")?)
}

/// Counts the elements of `model` whose tensor name and index do not exist in `other`.
pub(crate) fn count_extra_elements(
    model: &ModelFile,
    other: &ModelFile,
) -> Result<u64, LineageError> {
    let others = other.parse_tensors()?;
    let count_extra = |tensor: &RawTensor<'_>| {
        let shared_count = find_tensor(&others, &tensor.name).map_or(0, |other| {
            (tensor.shape.iter().zip(&other.shape))
                .map(|(length, other_length)| length.min(other_length))
                .product()
        });
        (tensor.shape.iter().product::<usize>() - shared_count) as u64
    };
    Ok(model.parse_tensors()?.iter().map(count_extra).sum())
}

/// Copies each element of `source` whose index `target` has too. Both are in C order, with equal ranks and
/// the same number of items in each element.
pub(crate) fn copy_shared_elements<T: Copy>(
    (source, source_shape): (&[T], &[usize]),
    (target, target_shape): (&mut [T], &[usize]),
) {
    if source.is_empty() || target.is_empty() {
        return;
    }
    if source_shape.get(1..) == target_shape.get(1..) {
        let length = source.len().min(target.len());
        return target[..length].copy_from_slice(&source[..length]);
    }
    let source_rows = source.chunks(source.len() / source_shape[0]);
    let target_rows = target.chunks_mut(target.len() / target_shape[0]);
    for (source, target) in source_rows.zip(target_rows) {
        copy_shared_elements((source, &source_shape[1..]), (target, &target_shape[1..]));
    }
}

/// The result has the settings of `previous`.
pub(crate) fn reshape_model(
    previous: &ModelFile,
    template: &ModelFile,
) -> Result<ModelFile, LineageError> {
    let (sources, targets) = (previous.parse_tensors()?, template.parse_tensors()?);
    let mut buffers = Vec::new();
    for target in &targets {
        let mut elements = target.elements.to_vec();
        if let Some(source) = find_tensor(&sources, &target.name) {
            if source.dtype != target.dtype || source.shape.len() != target.shape.len() {
                return Err(LineageError::IncompatibleTensor {
                    name: target.name.clone(),
                    previous: format!("{} {:?}", source.dtype, source.shape),
                    next: format!("{} {:?}", target.dtype, target.shape),
                });
            }
            copy_shared_elements(
                (source.elements, &source.shape),
                (&mut elements, &target.shape),
            );
        }
        buffers.push(elements);
    }
    let tensors = (targets.into_iter().zip(&buffers))
        .map(|(target, elements)| RawTensor { elements, ..target });
    Ok(ModelFile::from_tensors(
        tensors,
        previous.settings().unwrap_or_default(),
    )?)
}

/// `tensors` are in ascending order of name.
fn find_tensor<'a, 'b>(tensors: &'a [RawTensor<'b>], name: &str) -> Option<&'a RawTensor<'b>> {
    let index = tensors.binary_search_by(|tensor| tensor.name.as_str().cmp(name));
    index.ok().map(|index| &tensors[index])
}
