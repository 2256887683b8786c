//! Carries a model over to another schema.
//!
//! A *template* is a model file for the new schema. The reshaped model has the template's tensors, and each
//! element whose tensor name and index also exist in the previous model keeps that model's value.

use std::collections::BTreeSet;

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
#[derive(Clone)]
pub(crate) struct PendingReshape {
    /// The latest model, reshaped.
    pub(crate) files: ModelFiles,
    pub(crate) digests: ReshapeDigests,
    template: ModelFile,
    /// The template with the retained elements.
    pub(crate) restored_template: ModelFile,
}

/// What the steps so far determine about other schemas than the model's.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReshapeState {
    /// In the order of their steps, with one for each schema.
    pub(crate) pending: Vec<ReshapeDigests>,
    /// The tensors from which a recovery's return to an earlier schema has removed elements, the latest last.
    pub(crate) retained: Vec<Weights>,
    /// Whether no sum has followed the latest gap.
    pub(crate) is_after_gap: bool,
}

impl ReshapeState {
    /// Retains the elements of `previous` that `next` lacks if `is_recovery`, or if their tensor is already retained.
    pub(crate) fn retain_elements(
        &mut self,
        mut previous: Weights,
        next: &Weights,
        is_recovery: bool,
    ) {
        let names = BTreeSet::from_iter(self.retained.iter().flat_map(Weights::list_names));
        previous.retain_tensors(|name| is_recovery || names.contains(name));
        self.retained.push(previous);
        self.retained.retain_mut(|weights| {
            weights.remove_superseded_tensors(next);
            weights.list_names().next().is_some()
        });
    }
}

impl PendingReshape {
    /// Fails unless the template fits the schema, and can take the values of `previous`.
    pub(crate) fn load(
        archive: &Archive,
        digests: ReshapeDigests,
        previous: &ModelFile,
        retained: &[Weights],
    ) -> Result<Self, LineageError> {
        let schema = archive.read_later_schema(digests.schema_digest)?;
        let name = build_template_name(digests.template_digest);
        let template = ModelFile::from_bytes(archive.read_bytes(&name)?)?;
        if template.digest() != digests.template_digest {
            return Err(archive.reject_digest(&name).into());
        }
        schema.check_decoding()?;
        let reshape = Self {
            files: ModelFiles::new(schema, template.clone()),
            digests,
            restored_template: template.clone(),
            template,
        };
        reshape.rebase(previous, retained)
    }

    /// Whether the template has only zero bytes in the schema's tensors, as one from [`build_zero_template`] does.
    pub(crate) fn has_zero_template(&self) -> bool {
        self.template.parse_tensors().is_ok_and(|tensors| {
            (self.files.schema.parameters().tensors.iter())
                .filter_map(|spec| find_tensor(&tensors, &spec.name))
                .all(|tensor| tensor.elements.iter().all(|&byte| byte == 0))
        })
    }

    /// Takes the values of `previous`, and of `retained` at the indexes that `previous` lacks.
    pub(crate) fn rebase(
        mut self,
        previous: &ModelFile,
        retained: &[Weights],
    ) -> Result<Self, LineageError> {
        self.restored_template = self.template.clone();
        for weights in retained {
            self.restored_template =
                restore_elements(&weights.build_model("")?, &self.restored_template)?;
        }
        self.files.model = reshape_model(previous, &self.restored_template)?;
        Weights::from_model(&self.files.schema, &self.files.model)?;
        Ok(self)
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
    let (mut layouts, mut previous) = (Vec::new(), model.parse_tensors()?);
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
        let other =
            find_tensor(&others, &tensor.name).filter(|other| are_compatible(tensor, other));
        let shared_count = other.map_or(0, |other| {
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
            if !are_compatible(source, target) {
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

/// Like [`reshape_model`], without the tensors of `retained` that `template` has with another type.
fn restore_elements(retained: &ModelFile, template: &ModelFile) -> Result<ModelFile, LineageError> {
    let (mut sources, targets) = (retained.parse_tensors()?, template.parse_tensors()?);
    sources.retain(|source| {
        find_tensor(&targets, &source.name).is_some_and(|target| are_compatible(source, target))
    });
    reshape_model(&ModelFile::from_tensors(sources, "")?, template)
}

fn are_compatible(source: &RawTensor<'_>, target: &RawTensor<'_>) -> bool {
    source.dtype == target.dtype && source.shape.len() == target.shape.len()
}

/// `tensors` are in ascending order of name.
fn find_tensor<'a, 'b>(tensors: &'a [RawTensor<'b>], name: &str) -> Option<&'a RawTensor<'b>> {
    let index = tensors.binary_search_by(|tensor| tensor.name.as_str().cmp(name));
    index.ok().map(|index| &tensors[index])
}
