//! The options with which commands read and write named tensors, as safetensors files.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use onesum_client::{
    Client, RoundResult, find_spec, read_file, read_text_file, write_file_atomically,
};
use onesum_crypto::MAX_DIMENSION;
use onesum_protocol::{ModelDigest, SigningKey, Task};
use onesum_tensors::{
    EncodeError, EncodedUpdate, Model, RawTensor, Schema, format_safetensors, parse_safetensors,
};
use serde::Serialize;
use zeroize::Zeroizing;

/// Has room for white space, and for the schema of any task of an earlier release.
const MAX_SCHEMA_FILE_BYTES: usize = 16 << 20;

/// The largest update, with 64-bit elements and a header.
const MAX_TENSOR_FILE_BYTES: usize = MAX_DIMENSION * size_of::<f64>() + MAX_SCHEMA_FILE_BYTES;

/// The spec has no schema with which to encode the file at this path.
#[derive(Debug)]
pub struct MissingSchema(PathBuf);

impl fmt::Display for MissingSchema {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = self.0.display();
        write!(
            formatter,
            "{path} has named tensors; add --schema with the task's schema"
        )
    }
}

impl std::error::Error for MissingSchema {}

#[derive(clap::Args)]
pub struct EncodeArguments {
    /// The schema with which a safetensors UPDATE is clipped, rounded and given noise [default: the round's]
    #[arg(long, value_name = "FILE")]
    schema: Option<PathBuf>,
    /// The update's weight in the mean, such as its example count [default: 1]
    #[arg(long, value_name = "WEIGHT")]
    weight: Option<u64>,
    /// The value of one of the schema's metrics; repeat it for each
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_metric)]
    metric: Vec<(String, f64)>,
}

impl EncodeArguments {
    /// Encodes the safetensors file at `path`. Returns `None` for an array of integers.
    pub async fn encode_file(
        &self,
        client: &Client,
        path: &Path,
        task: &Task,
        device_key: &SigningKey,
        model_digest: ModelDigest,
    ) -> anyhow::Result<Option<EncodedUpdate>> {
        let has_tensors = path.extension().is_some_and(|name| name == "safetensors");
        let schema = match &self.schema {
            Some(schema_path) => {
                let schema = read_schema(schema_path)?;
                (schema.check_task(task)).with_context(|| describe_unusable(schema_path))?;
                Arc::new(schema)
            }
            None if has_tensors => {
                let schema = client.fetch_schema(task).await?;
                let schema = schema.ok_or_else(|| MissingSchema(path.into()))?;
                schema.check_task(task)?;
                schema
            }
            None => {
                ensure!(
                    self.weight.is_none() && self.metric.is_empty(),
                    "--weight and --metric need a .safetensors file, or --schema"
                );
                return Ok(None);
            }
        };
        let (metrics, model) = (collect_metrics(&self.metric)?, Model::Digest(model_digest));
        let max_weight = schema.parameters().max_weight;
        let weight = match u32::try_from(self.weight.unwrap_or(1)) {
            Ok(weight) => weight,
            // With noise, no weight is too large.
            Err(_) if schema.parameters().noise_multiplier > 0.0 => max_weight,
            Err(_) => return Err(EncodeError::WeightTooLarge { max_weight }.into()),
        };
        let update = with_tensor_file(path, |tensors| {
            let tensors = tensors.iter().map(RawTensor::to_tensor);
            let tensors = tensors.collect::<Result<Vec<_>, _>>()?;
            Ok(schema.encode_with_metrics(&tensors, &metrics, weight, device_key, model)?)
        })?;
        Ok(Some(update))
    }
}

#[derive(clap::Args)]
pub struct DecodeArguments {
    /// The task's schema, with which to decode the sum [default: the round's]
    #[arg(long, value_name = "FILE", requires = "mean")]
    schema: Option<PathBuf>,
    /// Where to write the members' weighted mean, as a safetensors file
    #[arg(long, value_name = "FILE")]
    mean: Option<PathBuf>,
    /// Decode with a version 1 schema, although one device can then rescale or void the mean
    #[arg(long, requires = "mean")]
    accept_unbounded_weight: bool,
}

/// What a mean has besides its tensors.
#[derive(Serialize)]
pub struct MeanSummary {
    pub total_weight: u64,
    pub metrics: BTreeMap<String, f64>,
}

/// Writes a result's mean, if the arguments ask for it.
pub struct MeanWriter<'a> {
    arguments: &'a DecodeArguments,
    schema: Option<Schema>,
}

impl DecodeArguments {
    /// Whether the arguments ask for a mean.
    pub fn has_output(&self) -> bool {
        self.mean.is_some()
    }

    /// Fails before anything is downloaded, if the schema is not that of `task`, or if the mean would
    /// replace another kind of file.
    pub fn build_writer(&self, task: &Task) -> anyhow::Result<MeanWriter<'_>> {
        let mut writer = MeanWriter {
            arguments: self,
            schema: None,
        };
        let Some(mean_path) = &self.mean else {
            return Ok(writer);
        };
        if let Some(schema_path) = &self.schema {
            let schema =
                read_schema(schema_path)?.accept_unbounded_weight(self.accept_unbounded_weight);
            find_spec(task, |spec| schema.check_encoding(spec))
                .with_context(|| describe_unusable(schema_path))?;
            (schema.check_decoding()).with_context(|| describe_unusable(schema_path))?;
            writer.schema = Some(schema);
        }
        let is_replaceable = mean_path.metadata().ok().is_none_or(|metadata| {
            metadata.is_file()
                && (metadata.len() == 0 || with_tensor_file(mean_path, |_| Ok(())).is_ok())
        });
        ensure!(
            is_replaceable,
            "--mean {} exists and is not a safetensors file; choose another path",
            mean_path.display()
        );
        Ok(writer)
    }
}

impl MeanWriter<'_> {
    /// Whether [`Self::write_mean`] needs the round's own schema.
    pub fn needs_schema(&self) -> bool {
        self.arguments.has_output() && self.schema.is_none()
    }

    /// An aborted round has no mean, and leaves the file as it is.
    pub fn write_mean(
        &self,
        result: &RoundResult,
        round_schema: Option<&Schema>,
    ) -> anyhow::Result<Option<MeanSummary>> {
        let (Some(path), Some(sum)) = (&self.arguments.mean, &result.sum) else {
            return Ok(None);
        };
        let schema = (self.schema.as_ref().or(round_schema))
            .context("--mean needs --schema with the round's schema")?;
        let schema = schema
            .clone()
            .accept_unbounded_weight(self.arguments.accept_unbounded_weight);
        schema.check_encoding(result.outcome.round().task())?;
        let outcome = result.outcome.outcome();
        let mean = schema.decode_for_model(
            sum.values(),
            Some(outcome.members.count),
            outcome.model_digest,
        )?;
        write_file_atomically(path, &format_safetensors(&mean.tensors)?)?;
        Ok(Some(MeanSummary {
            total_weight: mean.total_weight,
            metrics: mean.metrics,
        }))
    }
}

pub fn read_schema(path: &Path) -> anyhow::Result<Schema> {
    Schema::from_json(&read_text_file(path, MAX_SCHEMA_FILE_BYTES)?)
        .with_context(|| describe_unusable(path))
}

/// Calls `operation` with the tensors of the safetensors file at `path`, and erases them afterwards.
pub fn with_tensor_file<T>(
    path: &Path,
    operation: impl FnOnce(&[RawTensor<'_>]) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let file = Zeroizing::new(read_file(path, MAX_TENSOR_FILE_BYTES)?);
    (parse_safetensors(&file).map_err(anyhow::Error::from))
        .and_then(|tensors| operation(&tensors))
        .with_context(|| describe_unusable(path))
}

pub fn describe_unusable(path: &Path) -> String {
    format!("cannot use {}", path.display())
}

pub fn parse_metric(text: &str) -> anyhow::Result<(String, f64)> {
    let (name, number) = (text.rsplit_once('=')).context("expected a name, = and a number")?;
    Ok((name.into(), number.parse()?))
}

pub fn collect_metrics(pairs: &[(String, f64)]) -> anyhow::Result<BTreeMap<String, f64>> {
    let mut metrics = BTreeMap::new();
    for (name, number) in pairs {
        let is_new = metrics.insert(name.clone(), *number).is_none();
        ensure!(is_new, "--metric names {name:?} twice");
    }
    Ok(metrics)
}
