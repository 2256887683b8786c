//! A task whose spec changes between rounds. Each round's certified descriptor names its spec by digest.

use onesum_crypto::Layout;

use crate::catalogue::{TaskEntry, TaskVersion};
use crate::{
    Descriptor, Digest, EpochError, FIRST_TASK_NAME, ReplicaSet, RoundNumber, Task, TaskDefinition,
    TaskParameters, TaskSpec, Trust, ValueType,
};

/// A validated spec, with what derives from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Shape {
    /// `None` for the trust file's.
    pub spec: Option<TaskSpec>,
    pub parameters: TaskParameters,
    pub layout: Layout,
    pub digest: Digest,
}

/// A task's versions as a catalogue lists them, and the shape of each. Nobody has signed the list.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Versions {
    pub listed: Vec<TaskVersion>,
    pub shapes: Vec<Shape>,
}

impl Trust {
    /// Returns the trust of the task that has `versions`, under this trust's chain. Without any, that is the
    /// first task as the trust file has it.
    ///
    /// The list may come from anyone. The id binds a created task's first version, which has its name and its
    /// trainers, and a later version counts only in a round whose certified descriptor has its digest.
    pub fn for_versions(&self, versions: &[TaskVersion]) -> Result<Self, EpochError> {
        let first = versions.first().map(|first| &first.definition);
        let trust = match first.filter(|first| !first.is_first_task()) {
            Some(first) if first.spec.version == 1 => self.for_task(first)?,
            None if self.task.definition().is_none() => Self {
                task: self.task.to_original_task(),
                ..self.clone()
            },
            _ => return Err(EpochError::OtherTask),
        };
        let shapes = (versions.iter()).map(|one| trust.task.validate_version(&one.definition));
        let versions = Versions {
            shapes: shapes.collect::<Result<_, _>>()?,
            listed: versions.to_vec(),
        };
        Ok(Self {
            task: trust.task.with_versions(versions.into()),
            ..trust
        })
    }

    /// Returns the latest spec of `entry`, which for the first task may be the trust file's.
    pub fn describe_latest_spec(&self, entry: &TaskEntry) -> TaskSpec {
        let latest = entry.latest_definition();
        match latest.filter(|latest| !latest.is_first_task() || latest.spec.version > 1) {
            Some(latest) => latest.spec.clone(),
            None => TaskSpec {
                trainer_keys: match self.has_models {
                    Some(true) => self.trainer_keys.clone(),
                    _ => Vec::new(),
                },
                ..TaskSpec::from_parameters(FIRST_TASK_NAME, self.task.to_file_task().parameters())
            },
        }
    }

    /// Returns this trust with the spec that `round` is said to have, and the schema only if it is that spec's.
    pub fn select_round_spec(&self, round: RoundNumber) -> Self {
        let task = self.task.for_round(round).clone();
        let is_original =
            task.parameters().schema_digest == self.task.to_file_task().parameters().schema_digest;
        Self {
            schema: self.schema.clone().filter(|_| is_original),
            task,
            ..self.clone()
        }
    }
}

impl TaskDefinition {
    /// Returns a definition of the first task of `deployment_id`. A `spec` of version 1 stands for the
    /// trust file's, whatever its other fields.
    pub fn for_first_task(deployment_id: Digest, spec: TaskSpec) -> Self {
        Self {
            first_spec_digest: deployment_id,
            created_task_count: 0,
            link_digest: Digest::default(),
            spec,
        }
    }

    /// Whether the task is the trust file's.
    pub fn is_first_task(&self) -> bool {
        self.created_task_count == 0
    }
}

impl Task {
    /// Returns the task of the round of `descriptor`, unless no known version has its spec.
    pub fn for_descriptor(&self, descriptor: &Descriptor) -> Option<&Self> {
        let mut variants = self.list_variants().rev().map(|(_, task)| task);
        let variant = match descriptor.is_legacy() {
            true => variants.next_back(),
            false => variants.find(|task| task.spec_digest() == descriptor.spec_digest),
        };
        Some(variant?.find_epoch(descriptor.round))
    }

    /// Lists this task with each of its specs, latest first.
    pub fn list_specs(&self) -> Vec<&Self> {
        let mut specs = Vec::from_iter(self.list_variants().rev().map(|(_, task)| task));
        specs.dedup_by_key(|task| task.spec_digest());
        specs
    }

    /// The version of the spec that [`Self::parameters`] come from.
    pub fn spec_version(&self) -> u32 {
        self.spec().map_or(1, |spec| spec.version)
    }

    /// Returns the shortest list from which [`Trust::for_versions`] derives this task with this spec.
    pub(crate) fn describe_spec(&self) -> Vec<TaskVersion> {
        let later = (self.spec().filter(|spec| spec.version > 1).cloned()).map(|spec| {
            match self.definition() {
                Some(first) => TaskDefinition {
                    spec,
                    ..first.clone()
                },
                None => TaskDefinition::for_first_task(self.deployment_id(), spec),
            }
        });
        (self.definition().cloned().into_iter().chain(later))
            .map(|definition| TaskVersion {
                first_round: RoundNumber::FIRST,
                definition,
            })
            .collect()
    }

    /// Lists the last two versions. Only those can have a round without an outcome.
    pub fn list_recent_versions(&self) -> impl Iterator<Item = &Self> {
        self.list_variants().rev().take(2).map(|(_, task)| task)
    }

    /// Returns the one of [`Self::list_recent_versions`] with the larger uploads of six seeds. The other may have the larger
    /// proofs or sums.
    pub fn select_larger_version(&self) -> &Self {
        (self
            .list_recent_versions()
            .max_by_key(|task| task.compute_upload_size(ReplicaSet::FourOfSix.replica_count())))
        .unwrap_or(self)
    }

    /// Returns the task of `definition` with only that spec, for a caller that has it from the log. `self`
    /// is the trust file's task, without versions.
    pub fn apply_definition(&self, definition: &TaskDefinition) -> Result<Self, EpochError> {
        match definition.is_first_task() {
            true => Ok(self.with_shape(&self.validate_version(definition)?)),
            false => self.derive_task(definition),
        }
    }

    /// Checks that the trust file's task may be given `spec`. `self` is that task, with any versions.
    ///
    /// It is stricter than [`Trust::for_versions`], which must also accept what release 0.5 has certified.
    pub fn check_first_task_spec(&self, spec: &TaskSpec) -> Result<(), EpochError> {
        let original = self.to_original_task();
        original.validate_version(&TaskDefinition::for_first_task(self.id().0, spec.clone()))?;
        check_protection_amounts(original.parameters(), spec)
    }

    /// `self` must have its original spec.
    fn validate_version(&self, definition: &TaskDefinition) -> Result<Shape, EpochError> {
        let (spec, original) = (&definition.spec, self.parameters());
        let name = self.spec().map_or(FIRST_TASK_NAME, |first| &first.name);
        if definition.compute_id() != self.id() || spec.name != name {
            return Err(EpochError::OtherTask);
        }
        if spec.version == 1 {
            return Ok(self.to_shape());
        }
        if definition.is_first_task() {
            check_protections(original, spec)?;
        }
        (spec.validate(original.voting_keys.clone(), original.enrolment_key))
            .map_err(|_| EpochError::OtherTask)
    }
}

/// A device that pinned the trust file's task relies on these settings, and chose no later ones.
fn check_protections(original: &TaskParameters, spec: &TaskSpec) -> Result<(), EpochError> {
    let is_noisy = |value_type| matches!(value_type, ValueType::NoisyFloats { .. });
    let has_bound = |norm_bound: Option<u64>, value_type| {
        norm_bound.is_some() || value_type != ValueType::Integers
    };
    let weakened_setting = if spec.min_member_count < original.min_member_count {
        "min_member_count"
    } else if spec.selection_ppm > original.selection_ppm {
        "selection rate"
    } else if is_noisy(original.value_type) && !is_noisy(spec.value_type) {
        "noise"
    } else if has_bound(original.norm_bound, original.value_type)
        && !has_bound(spec.norm_bound, spec.value_type)
    {
        "norm bound"
    } else {
        return Ok(());
    };
    Err(EpochError::WeakerFirstTask(weakened_setting))
}

/// Compares the amounts of the noise and of the norm bound, whose presence [`check_protections`] requires.
fn check_protection_amounts(original: &TaskParameters, spec: &TaskSpec) -> Result<(), EpochError> {
    // The squared noise multiplier of a sum is `level^2 * min_member_count / squared_radius`.
    let measure_noise = |value_type, min_member_count: u32| match value_type {
        ValueType::NoisyFloats {
            level,
            squared_radius,
            ..
        } => Some((
            f64::from(level).powi(2) * f64::from(min_member_count),
            squared_radius as f64,
        )),
        _ => None,
    };
    let has_less_noise = (measure_noise(original.value_type, original.min_member_count))
        .zip(measure_noise(spec.value_type, spec.min_member_count))
        // `squared_radius` has been rounded up.
        .is_some_and(
            |((pinned_variance, pinned_radius), (variance, squared_radius))| {
                variance * pinned_radius < pinned_variance * (squared_radius - 1.0)
            },
        );
    // A bound is in steps, whose size each schema chooses. So only the schemas show which bound is higher.
    let has_other_schema = (original.schema_digest.zip(spec.schema_digest))
        .is_some_and(|(pinned, digest)| pinned != digest);
    let has_higher_bound = match (original.value_type, original.norm_bound) {
        _ if has_other_schema => false,
        (_, Some(pinned)) => spec.norm_bound.is_none_or(|bound| bound > pinned),
        (ValueType::Integers, None) => false,
        (value_type, None) => (spec.value_type, spec.dimension) != (value_type, original.dimension),
    };
    match (has_less_noise, has_higher_bound) {
        (true, _) => Err(EpochError::WeakerFirstTask("noise")),
        (_, true) => Err(EpochError::WeakerFirstTask("norm bound")),
        _ => Ok(()),
    }
}
