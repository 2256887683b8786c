//! What a device submits: values, and what their encoder knows about them.

use std::ops::Range;

use zeroize::Zeroizing;

use crate::{Digest, ModelDigest, SigningKey, Task, TaskParameters, ValueType};

const HASH_KEY_CONTEXT: &str = "onesum v1 update hash key";

/// Values hashed at a time: 16 BLAKE3 chunks, which fill the widest SIMD implementation.
const HASH_BLOCK_LENGTH: usize = 4096;

/// Any owner of an update's values, such as `Vec<i32>`, `Arc<[i32]>` or encoded tensors. The values
/// must not change during a submission.
pub trait Update {
    /// The values.
    fn as_values(&self) -> &[i32];

    /// The only model under which the update may be submitted, or `None` if the caller names it.
    fn bound_model(&self) -> Option<ModelDigest> {
        None
    }

    /// The schema that encoded the values, if any. A task that pins another one would decode them wrongly.
    fn schema_digest(&self) -> Option<Digest> {
        None
    }

    /// The disjoint ranges of values that hold exact integers, which clipping must not scale.
    fn exact_ranges(&self) -> &[Range<usize>] {
        &[]
    }

    /// Whether the encoder already scaled the update down to the norm bound.
    fn is_clipped(&self) -> bool {
        false
    }

    /// The [`hash_update`] of what the values were derived from, if a device must recognize that and
    /// not the values, such as tensors before noise.
    fn source_hash(&self) -> Option<Digest> {
        None
    }

    /// A keyed hash of the tensors before any weighting, clipping or rounding, unless the values hold
    /// nothing of them. No schema or weight changes it.
    fn tensor_hash(&self) -> Option<Digest> {
        None
    }

    /// Whether the values hold only a weight and metrics, without noise. They are then a measurement of the
    /// model, and two measurements can be equal by chance.
    fn is_evaluation(&self) -> bool {
        false
    }

    /// The noise that the encoder added, if any.
    fn noise(&self) -> Option<UpdateNoise> {
        None
    }
}

/// What a device needs to know about an update's noise to account for a round, and to draw it again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UpdateNoise {
    /// The schema, whose task's members all add such noise.
    pub schema_digest: Digest,
    /// The schema's norm bound. Whether an update meets a lower one depends on its training data.
    pub norm_bound: Option<u64>,
    /// The schema's value type, which has the bounds of a task of floats.
    pub value_type: ValueType,
    /// The number of members whose noise together has the schema's noise multiplier.
    pub min_member_count: u32,
    /// That multiplier, in thousandths.
    pub noise_permille: u32,
    /// The zCDP of a sum, times the number of its members that add their noise. It is finite.
    pub zcdp_alone: f64,
    /// The [`hash_update`] of all values before the noise, which every encoding of the update shares.
    pub noiseless_hash: Digest,
    /// The number of values that are neither the weight nor a metric.
    pub float_count: usize,
    /// The binary logarithm of the noise's standard deviation in those values.
    pub tensor_log_sigma: u32,
    /// The same for the weight and the metrics.
    pub scalar_log_sigma: u32,
    /// The binary logarithm of the step to which the values are rounded after the noise.
    pub log_step: u32,
}

impl UpdateNoise {
    /// Whether the task has the schema's bounds, which every update with this noise meets.
    pub fn matches_bounds(&self, parameters: &TaskParameters) -> bool {
        (parameters.norm_bound, parameters.value_type) == (self.norm_bound, self.value_type)
    }

    /// Whether every sum of `task` has the schema's noise, and at least the noise that its spec states.
    pub fn is_sufficient_for(&self, task: &Task) -> bool {
        task.parameters().min_member_count >= self.min_member_count
            && task
                .spec()
                .is_none_or(|spec| spec.noise_permille <= self.noise_permille)
    }
}

impl Eq for UpdateNoise {}

impl<T: AsRef<[i32]> + ?Sized> Update for T {
    fn as_values(&self) -> &[i32] {
        self.as_ref()
    }
}

/// Returns the hash by which a device recognizes an update, or zero for the all-zero update. It depends
/// on no task or model, so that the update joins one round of any task.
pub fn hash_update(device_key: &SigningKey, update: &[i32]) -> Digest {
    let key = Zeroizing::new(blake3::derive_key(HASH_KEY_CONTEXT, &*device_key.to_seed()));
    let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(&key));
    let mut block = Zeroizing::new([[0; 4]; HASH_BLOCK_LENGTH]);
    let mut set_bits = 0;
    for values in update.chunks(HASH_BLOCK_LENGTH) {
        for (bytes, value) in block.iter_mut().zip(values) {
            *bytes = value.to_le_bytes();
            set_bits |= value;
        }
        hasher.update(block[..values.len()].as_flattened());
    }
    match set_bits {
        0 => Digest::default(),
        _ => hasher.finalize().into(),
    }
}
