//! Turns the options of a new or reshaped task into its spec.

use onesum_protocol::catalogue::MAX_SCHEMA_BYTES;
use onesum_protocol::{
    MIN_MEMBER_COUNT, PublicKey, RoundSettings, SELECT_ALL_PPM, TaskError, TaskSpec, ValueType,
};
use onesum_tensors::{Schema, SchemaError};

/// What a task sums, and how its rounds run. The fields are those of [`TaskSpec`] and [`RoundSettings`].
#[derive(Clone, Debug, Default)]
#[allow(
    missing_docs,
    reason = "the fields are those of `TaskSpec` and `RoundSettings`"
)]
pub struct TaskOptions {
    pub dimension: Option<u32>,
    pub value_bits: Option<u32>,
    pub max_clients: Option<u32>,
    pub min_member_count: Option<u32>,
    pub norm_bound: Option<u64>,
    /// The fraction of the enrolled devices that each round selects.
    pub selection_rate: Option<f64>,
    /// It sets `dimension`, `value_bits` and `norm_bound`, and may set `min_member_count`.
    pub schema: Option<Schema>,
    /// By default, a new task has models.
    pub has_models: Option<bool>,
    /// By default, a task with models has the trust file's.
    pub trainer_keys: Option<Vec<PublicKey>>,
    pub arm: Option<onesum_protocol::Arm>,
    pub round_seconds: Option<u32>,
    pub retained_rounds: Option<u64>,
    pub target_member_count: Option<u32>,
    pub max_round_seconds: Option<u32>,
}

impl TaskOptions {
    /// Returns version 1 of the task `name`. `default_trainers` are the trust file's `trainer_keys`.
    pub fn build_spec(
        &self,
        name: &str,
        default_trainers: &[PublicKey],
    ) -> Result<TaskSpec, TaskOptionsError> {
        let defaults = TaskSpec {
            name: name.to_owned(),
            version: 1,
            trainer_keys: default_trainers.to_vec(),
            dimension: 2_000_000,
            value_bits: 32,
            norm_bound: None,
            value_type: ValueType::Integers,
            min_member_count: MIN_MEMBER_COUNT,
            max_clients: 65_535,
            selection_ppm: SELECT_ALL_PPM,
            schema_digest: None,
            noise_permille: 0,
            arm: None,
        };
        self.apply_to(defaults, default_trainers)
    }

    /// Returns the version after `latest`. It may have the same settings only if `is_schema_lost`.
    pub fn reshape_spec(
        &self,
        latest: &TaskSpec,
        default_trainers: &[PublicKey],
        is_schema_lost: bool,
    ) -> Result<TaskSpec, TaskOptionsError> {
        let plan = [
            self.round_seconds,
            self.target_member_count,
            self.max_round_seconds,
        ];
        if plan != [None; 3] || self.retained_rounds.is_some() {
            return Err(TaskOptionsError::RoundSettings);
        }
        let mut spec = self.apply_to(latest.clone(), default_trainers)?;
        if spec == *latest && !is_schema_lost {
            return Err(TaskOptionsError::NoChange);
        }
        spec.version = latest.version.saturating_add(1);
        Ok(spec)
    }

    /// Returns `defaults` with the settings that these options have.
    pub fn select_round_settings(&self, mut defaults: RoundSettings) -> RoundSettings {
        defaults.round_seconds = self.round_seconds.unwrap_or(defaults.round_seconds);
        defaults.retained_rounds = self.retained_rounds.unwrap_or(defaults.retained_rounds);
        // The first task's target need not suit another.
        defaults.target_member_count = self.target_member_count;
        defaults.max_round_seconds = self.max_round_seconds;
        defaults
    }

    fn apply_to(
        &self,
        mut spec: TaskSpec,
        default_trainers: &[PublicKey],
    ) -> Result<TaskSpec, TaskOptionsError> {
        spec.arm = self.arm.clone().or(spec.arm);
        spec.max_clients = self.max_clients.unwrap_or(spec.max_clients);
        spec.min_member_count = self.min_member_count.unwrap_or(spec.min_member_count);
        if let Some(rate) = self.selection_rate {
            spec.selection_ppm = convert_selection_rate(rate)?;
        }
        spec.trainer_keys = match (self.has_models, &self.trainer_keys) {
            (Some(false), Some(_)) => return Err(TaskOptionsError::TrainersWithoutModels),
            (Some(false), None) => Vec::new(),
            (_, Some(keys)) => keys.clone(),
            (Some(true), None) if spec.trainer_keys.is_empty() => default_trainers.to_vec(),
            (_, None) => spec.trainer_keys,
        };
        let sets_shape = self.dimension.is_some() || self.value_bits.is_some();
        match &self.schema {
            Some(_) if sets_shape => return Err(TaskOptionsError::SetBySchema),
            None if spec.schema_digest.is_some() && (sets_shape || self.norm_bound.is_some()) => {
                return Err(TaskOptionsError::SetBySchema);
            }
            Some(schema) => {
                check_schema_size(schema)?;
                spec.dimension = schema.dimension().try_into().unwrap_or(u32::MAX);
                (spec.value_bits, spec.value_type) =
                    (schema.task_value_bits(), schema.value_type());
                spec.norm_bound = schema.select_norm_bound(self.norm_bound)?;
                spec.schema_digest = Some(schema.digest());
                spec.noise_permille = schema.compute_noise_permille();
                let min_member_count = schema.select_min_member_count(self.min_member_count)?;
                spec.min_member_count = min_member_count.unwrap_or(spec.min_member_count);
            }
            None => {
                spec.dimension = self.dimension.unwrap_or(spec.dimension);
                spec.value_bits = self.value_bits.unwrap_or(spec.value_bits);
                spec.norm_bound = self.norm_bound.or(spec.norm_bound);
            }
        }
        spec.compute_digest()?;
        Ok(spec)
    }
}

/// Converts a fraction of the enrolled devices to parts per million.
pub fn convert_selection_rate(rate: f64) -> Result<u32, TaskOptionsError> {
    ((1e-6..=1.0).contains(&rate))
        .then(|| (rate * f64::from(SELECT_ALL_PPM)).round() as u32)
        .ok_or(TaskOptionsError::SelectionRate(rate))
}

/// Fails if no aggregator would deliver `schema` to devices.
pub fn check_schema_size(schema: &Schema) -> Result<(), TaskOptionsError> {
    match schema.to_compact_json().len() {
        ..=MAX_SCHEMA_BYTES => Ok(()),
        size => Err(TaskOptionsError::SchemaTooLarge(size)),
    }
}

/// Why no request for a task was sent.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TaskOptionsError {
    #[error(transparent)]
    Task(#[from] TaskError),
    #[error(transparent)]
    Schema(#[from] SchemaError),
    #[error("the schema has {0} bytes without white space; the limit is {MAX_SCHEMA_BYTES}")]
    SchemaTooLarge(usize),
    #[error("selection_rate is {0}; expected 0.000001 to 1")]
    SelectionRate(f64),
    #[error(
        "the task's schema sets its dimension, value_bits and norm_bound; pass another schema instead"
    )]
    SetBySchema,
    #[error("a task without models has no trainer_keys")]
    TrainersWithoutModels,
    #[error("a reshape does not change the round settings; run `onesum configure --task`")]
    RoundSettings,
    #[error("the task already has this spec")]
    NoChange,
    #[error("the task `{0}` is already retired")]
    Retired(String),
}
