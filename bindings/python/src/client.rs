//! The client of one task.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use onesum_client::{
    Bundle, CheckInOptions, ClientError, ClientOptions, DeviceFile, Gap, ReplyTime, SubmitOptions,
    Wait, find_spec, is_update_attempted, prepare_upload_with_threads,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::TaskEntry;
use onesum_protocol::catalogue::TaskVersion;
use onesum_protocol::{FIRST_TASK_NAME, ModelDigest, RoundNumber, RoundPlan, SigningKey};
use parking_lot::Mutex;
use pyo3::exceptions::{PyException, PyRuntimeWarning, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict, PyString};
use url::Url;

use crate::arrays::{Encoding, OwnedUpdate, copy_values};
use crate::device::Device;
use crate::errors::{IntoPyErr, IntoPyResult, UnavailableError, convert_refusal};
use crate::follower::{Follower, Item};
use crate::keys::{DELEGATE_KEY, TRAINER_KEY};
use crate::model::{check_shapes, format_model, resolve_model};
use crate::results::{CheckReport, RoundResult, separate_gap};
use crate::runtime::{
    ProcessLocal, block_on, block_on_with_timeout, convert_seconds, run_blocking,
};
use crate::schema::{EncodedUpdate, Schema};
use crate::tasks::{TaskInfo, parse_task_options};
use crate::training::{CheckIn, ModelFile, Schedule};
use crate::trust::Trust;
use crate::upload::{OpenRound, PreparedUpload, Receipt};

/// A client of one task, for any number of devices and threads.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct Client {
    file_trust: Arc<onesum_protocol::Trust>,
    /// The task's, with the specs that it had when it was found.
    pub trust: Arc<onesum_protocol::Trust>,
    /// Only unpickling changes it.
    is_found_by_name: AtomicBool,
    urls: Vec<Url>,
    options: ClientOptions,
    thread_count: NonZeroUsize,
    /// Only `assign_model` and `publish_model` read the file.
    trainer_key_path: Option<PathBuf>,
    /// Only the calls that change a task read the file.
    delegate_key_path: Option<PathBuf>,
    inner: Mutex<ProcessLocal<onesum_client::Client>>,
    /// The task that the constructor could not look up in an outage. Its client then stands for this one.
    deferred_task: OnceLock<DeferredTask>,
}

struct DeferredTask {
    name: String,
    client: OnceLock<Box<Client>>,
}

impl DeferredTask {
    fn new(name: String) -> Self {
        let client = OnceLock::new();
        Self { name, client }
    }
}

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (trust, urls, *, task = None, download_urls = None, trainer_key = None, delegate_key = None, retry_timeout = None, outage_timeout = None, thread_count = 1))]
    #[allow(
        clippy::too_many_arguments,
        reason = "they are keyword arguments in Python"
    )]
    fn new(
        trust: &Bound<'_, PyAny>,
        urls: &Bound<'_, PyAny>,
        task: Option<&str>,
        download_urls: Option<&Bound<'_, PyAny>>,
        trainer_key: Option<PathBuf>,
        delegate_key: Option<PathBuf>,
        retry_timeout: Option<f64>,
        outage_timeout: Option<f64>,
        thread_count: usize,
    ) -> PyResult<Self> {
        let thread_count = NonZeroUsize::new(thread_count)
            .ok_or_else(|| PyValueError::new_err("thread_count is 0; expected at least 1"))?;
        let mut options = ClientOptions {
            download_urls: download_urls
                .map(parse_urls)
                .transpose()?
                .unwrap_or_default(),
            ..ClientOptions::default()
        };
        if let Some(seconds) = retry_timeout {
            options.retry_timeout = convert_seconds("retry_timeout", seconds)?;
        }
        if let Some(seconds) = outage_timeout {
            options.outage_timeout = convert_seconds("outage_timeout", seconds)?;
        }
        let Trust(task_trust, file_trust) = Trust::resolve(trust)?;
        let client = Self::create(
            trust.py(),
            file_trust,
            parse_urls(urls)?,
            options,
            TRAINER_KEY.find_path(trainer_key, trust)?,
            DELEGATE_KEY.find_path(delegate_key, trust)?,
        )?;
        let client = Self {
            thread_count,
            ..client
        };
        match task {
            Some(name) => match client.for_task(trust.py(), name) {
                Err(error) if error.is_instance_of::<UnavailableError>(trust.py()) => Ok(Self {
                    deferred_task: DeferredTask::new(name.into()).into(),
                    ..client
                }),
                result => result,
            },
            None if task_trust.task.versions().is_empty() => Ok(client),
            None => client.with_versions(task_trust.task.versions(), false),
        }
    }

    /// Returns a client of the task with this id, or else of the latest task with this name.
    pub fn for_task(&self, py: Python<'_>, name: &str) -> PyResult<Self> {
        self.find_task(py, self.get_own_inner(py)?, name, None)
    }

    /// Lists every task that the deployment has had. The list is unsigned.
    fn list_tasks(&self, py: Python<'_>) -> PyResult<Vec<TaskInfo>> {
        let catalogue = block_on(py, self.get_inner(py)?.fetch_catalogue())?;
        (catalogue.tasks.iter())
            .map(|entry| TaskInfo::from_entry(&self.file_trust, entry))
            .collect()
    }

    /// Creates a task with the delegate key, and returns its client.
    #[pyo3(signature = (name, dimension_or_schema, /, **options))]
    pub fn create_task(
        &self,
        name: &str,
        dimension_or_schema: &Bound<'_, PyAny>,
        options: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<Self> {
        let (py, options) = (
            dimension_or_schema.py(),
            parse_task_options(Some(dimension_or_schema), options)?,
        );
        let entry = self.change_task(py, |first, key| {
            block_on(py, first.create_task(name, &options, key))
        })?;
        self.with_versions(&entry.versions, false)
    }

    /// Gives a task another spec from eight rounds ahead, with the delegate key. Options that are not given keep their values.
    #[pyo3(signature = (name, dimension_or_schema = None, /, **options))]
    fn reshape_task(
        &self,
        py: Python<'_>,
        name: &str,
        dimension_or_schema: Option<&Bound<'_, PyAny>>,
        options: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<TaskInfo> {
        let options = parse_task_options(dimension_or_schema, options)?;
        let entry = self.change_task(py, |first, key| {
            block_on(py, first.reshape_task(name, &options, key))
        })?;
        TaskInfo::from_entry(&self.file_trust, &entry)
    }

    /// Makes a task's open round its last with uploads, with the delegate key. Its results remain.
    fn retire_task(&self, py: Python<'_>, name: &str) -> PyResult<TaskInfo> {
        let entry =
            self.change_task(py, |first, key| block_on(py, first.retire_task(name, key)))?;
        TaskInfo::from_entry(&self.file_trust, &entry)
    }

    /// Returns the schema of a round, by default of the open one, or `None` if the service has none for it.
    #[pyo3(signature = (round_number = None))]
    fn fetch_schema(&self, py: Python<'_>, round_number: Option<i64>) -> PyResult<Option<Schema>> {
        let (client, round) = (
            self.get_inner(py)?,
            round_number.map(convert_round_number).transpose()?,
        );
        let schema = block_on(py, async {
            let spec = match round {
                Some(round) => client.fetch_round_trust(round).await?.task,
                None => client.fetch_open_round().await?.round.task().clone(),
            };
            client.fetch_schema(&spec).await
        })?;
        Ok(schema.map(Schema))
    }

    /// Like `Schema.check_task`, but looks for a reshape before it raises.
    fn _check_schema(&self, py: Python<'_>, schema: &Schema) -> PyResult<()> {
        check_schema(py, &self.get_inner(py)?, &schema.0, None)
    }

    /// Returns the `schema_digest` of a round, as of the latest `fetch_schedule`.
    fn _get_schema_digest(&self, py: Python<'_>, round_number: i64) -> PyResult<Option<String>> {
        let trust = self.get_inner(py)?.get_latest_trust();
        let spec = trust.task.for_round(convert_round_number(round_number)?);
        Ok(spec
            .parameters()
            .schema_digest
            .map(|digest| digest.to_string()))
    }

    /// What every reply is checked against: the trust file, with the task's latest known spec.
    #[getter(trust)]
    fn get_trust(&self, py: Python<'_>) -> PyResult<Trust> {
        let latest = self.get_inner(py)?.get_latest_trust();
        Trust::for_versions(&self.file_trust, latest.task.versions())
    }

    /// The aggregators' base URLs.
    #[getter]
    fn urls(&self) -> Vec<&str> {
        let urls = self.urls.iter();
        urls.map(|url| url.as_str().trim_end_matches('/')).collect()
    }

    /// Fetches the open round, and checks its announcement, and that it is after the witness of `device`.
    #[pyo3(signature = (device = None))]
    fn fetch_open_round(&self, py: Python<'_>, device: Option<&Device>) -> PyResult<OpenRound> {
        let client = self.get_device_client(py, device.map(|device| &device.0))?;
        let round = block_on(py, client.fetch_open_round())?;
        Ok(OpenRound(round, ReplyTime::new(SystemTime::now())))
    }

    /// Fetches the coming rounds and their models from an aggregator, past any cache.
    fn fetch_schedule(&self, py: Python<'_>) -> PyResult<Schedule> {
        block_on(py, self.get_inner(py)?.fetch_schedule()).map(Schedule)
    }

    /// Finds the next round that selects `device` and leaves it `training_seconds` (300) and two uploads
    /// at `uplink_bytes_per_second` (1,250,000), or else the time to check in again.
    #[pyo3(signature = (device, *, training_seconds = None, uplink_bytes_per_second = None))]
    fn check_in(
        &self,
        py: Python<'_>,
        device: &Device,
        training_seconds: Option<f64>,
        uplink_bytes_per_second: Option<u64>,
    ) -> PyResult<CheckIn> {
        let mut options = CheckInOptions::default();
        if let Some(seconds) = training_seconds {
            options.training_time = convert_seconds("training_seconds", seconds)?;
        }
        if let Some(speed) = uplink_bytes_per_second {
            options.uplink_bytes_per_second = speed;
        }
        block_on(py, self.get_inner(py)?.check_in(device.0.clone(), &options)).map(CheckIn)
    }

    /// Downloads and verifies a published model: that of a check-in, or that of a round number and a
    /// `digest` from its outcome or the schedule.
    #[pyo3(signature = (round, digest = None, *, timeout = None))]
    fn fetch_model(
        &self,
        round: &Bound<'_, PyAny>,
        digest: Option<&Bound<'_, PyString>>,
        timeout: Option<f64>,
    ) -> PyResult<ModelFile> {
        let py = round.py();
        let (round, digest) = match round.cast::<CheckIn>() {
            Ok(check_in) => {
                let selection = check_in.get().require_selection()?;
                (selection.round, selection.announced_model)
            }
            Err(_) => (
                convert_round_number(round.extract()?)?,
                resolve_model(digest.map(Bound::as_any))?,
            ),
        };
        if digest == ModelDigest::NONE {
            let message = "fetch_model needs a check-in of a task with models, or a round number and a digest";
            return Err(PyValueError::new_err(message));
        }
        let client = self.get_inner(py)?;
        block_on_with_timeout(py, timeout, client.fetch_model(round, digest)).map(ModelFile)
    }

    /// Sleeps until the upload time of `check_in`, however long training took. Then call `submit` with
    /// its `round_number`.
    #[pyo3(signature = (check_in, *, timeout = None))]
    fn wait_for_upload_time(
        &self,
        py: Python<'_>,
        check_in: &CheckIn,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let (client, selection) = (self.get_inner(py)?, check_in.require_selection()?);
        block_on_with_timeout(py, timeout, client.wait_for_upload_time(selection))
    }

    /// Whether the stores have the file that was published for a round. Otherwise, repeat `publish_model`.
    fn is_model_stored(
        &self,
        py: Python<'_>,
        round_number: i64,
        digest: &Bound<'_, PyString>,
    ) -> PyResult<bool> {
        let (round, digest) = (
            convert_round_number(round_number)?,
            resolve_model(Some(digest.as_any()))?,
        );
        block_on(py, self.get_inner(py)?.is_model_stored(round, digest))
    }

    /// Like `assign_model`, and first stores `model` durably for the devices to download.
    #[pyo3(signature = (round_number, model, *, target_member_count = None, duration_seconds = None, max_duration_seconds = None, timeout = None))]
    #[allow(
        clippy::too_many_arguments,
        reason = "they are keyword arguments in Python"
    )]
    fn publish_model(
        &self,
        py: Python<'_>,
        round_number: i64,
        model: &ModelFile,
        target_member_count: Option<u32>,
        duration_seconds: Option<u32>,
        max_duration_seconds: Option<u32>,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let plan = RoundPlan {
            target_member_count,
            duration_seconds,
            max_duration_seconds,
        };
        let trainer_key = self.read_trainer_key(py)?;
        let (client, round) = (self.get_inner(py)?, convert_round_number(round_number)?);
        block_on_with_timeout(
            py,
            timeout,
            client.publish_model_with_plan(round, &model.0, plan, &trainer_key),
        )
    }

    /// Makes a round admit only updates that were trained on `model`, and returns its digest. The
    /// round is the open one or one of the next 64. Its clock runs only from then on. It is safe to repeat.
    /// The round's target and durations default to the task's.
    #[pyo3(signature = (round_number, model, *, target_member_count = None, duration_seconds = None, max_duration_seconds = None, timeout = None))]
    #[allow(
        clippy::too_many_arguments,
        reason = "they are keyword arguments in Python"
    )]
    fn assign_model(
        &self,
        py: Python<'_>,
        round_number: i64,
        model: Option<&Bound<'_, PyAny>>,
        target_member_count: Option<u32>,
        duration_seconds: Option<u32>,
        max_duration_seconds: Option<u32>,
        timeout: Option<f64>,
    ) -> PyResult<Option<String>> {
        let plan = RoundPlan {
            target_member_count,
            duration_seconds,
            max_duration_seconds,
        };
        let trainer_key = self.read_trainer_key(py)?;
        let (client, round) = (self.get_inner(py)?, convert_round_number(round_number)?);
        let digest = resolve_model(model)?;
        let trust = block_on_with_timeout(py, timeout, client.fetch_round_trust(round))?;
        model.map_or(Ok(()), |model| check_shapes(&trust, model))?;
        block_on_with_timeout(
            py,
            timeout,
            client.assign_model_with_plan(round, digest, plan, &trainer_key),
        )?;
        Ok(format_model(digest))
    }

    /// Submits `update` to one round, and returns the verified receipt. After any exception it is
    /// safe to call again with the same update. `model` is what an integer array was computed from.
    #[pyo3(signature = (device, update, *, model = None, round_number = None, pace = false, wait_for_selection = false, training_token = None, timeout = None))]
    #[allow(
        clippy::too_many_arguments,
        reason = "they are keyword arguments in Python"
    )]
    fn submit(
        &self,
        device: &Device,
        update: &Bound<'_, PyAny>,
        model: Option<&Bound<'_, PyAny>>,
        round_number: Option<i64>,
        pace: bool,
        wait_for_selection: bool,
        training_token: Option<String>,
        timeout: Option<f64>,
    ) -> PyResult<Receipt> {
        let options = SubmitOptions {
            round: round_number.map(convert_round_number).transpose()?,
            pace,
            wait_for_selection,
            thread_count: self.thread_count,
            ..SubmitOptions::default()
        };
        let py = update.py();
        // An update for a named round can join no other, so the lookup outlasts an outage too.
        if let Some(task) = options.round.and(self.get_unresolved_task()) {
            let finder = self.get_own_inner(py)?.with_outage_timeout();
            let found = self.find_task(py, finder, &task.name, timeout)?;
            task.client.get_or_init(|| found.into());
        }
        let client = self.get_inner(py)?;
        if let (Some(_), Ok(encoded)) = (options.round, update.cast::<EncodedUpdate>()) {
            let finder = client.with_outage_timeout();
            check_schema(py, &finder, &encoded.get().schema, timeout)?;
        }
        let update = self.extract_update(update, model)?;
        let submission =
            client.submit_with_report(Arc::new(device.to_store(training_token)), update, &options);
        let report = block_on_with_timeout(py, timeout, submission)?;
        Ok(Receipt {
            signed: report.receipt,
            is_clipped: Some(report.is_clipped),
            is_repeated: Some(report.is_repeated),
            device: Some(Arc::clone(&device.0)),
        })
    }

    /// The first half of `submit`: masks `update` and ties it to `open_round` for good.
    #[pyo3(signature = (device, update, open_round, *, model = None, training_token = None))]
    fn prepare_upload(
        &self,
        device: &Device,
        update: &Bound<'_, PyAny>,
        open_round: &OpenRound,
        model: Option<&Bound<'_, PyAny>>,
        training_token: Option<String>,
    ) -> PyResult<PreparedUpload> {
        let (py, update) = (update.py(), self.extract_update(update, model)?);
        let task_trust = &self.resolve_task(py)?.trust;
        if open_round.0.round.task().id() != task_trust.task.id() {
            return Err(PyValueError::new_err(
                "open_round is of another task than the client",
            ));
        }
        let base_path = task_trust
            .build_base_path()
            .map_err(ClientError::from)
            .into_py_result()?;
        let round = open_round
            .0
            .bind_model(update.model_digest)
            .into_py_result()?;
        let store = device.to_store(training_token);
        // An earlier attempt may have a receipt, which only `upload` can return.
        if open_round.1.measure_age() >= open_round.0.remaining
            && !(py.detach(|| is_update_attempted(&store, &round, &update))).into_py_result()?
        {
            let message = format!(
                "the announced deadline of round {} has passed, and the update stays usable; call fetch_open_round",
                round.number()
            );
            return Err(convert_refusal(message, ErrorCode::RoundClosed));
        }
        let last_receipt_header = py
            .detach(|| onesum_client::load_receipt_header(&store, &task_trust.task))
            .into_py_result()?;
        // The round has the latest policy.
        let trust = onesum_protocol::Trust {
            task: round.task().clone(),
            ..(**task_trust).clone()
        };
        let inner = py
            .detach(move || prepare_upload_with_threads(&store, &round, &update, self.thread_count))
            .into_py_result()?;
        Ok(PreparedUpload {
            inner,
            base_path,
            receipt_keys_header: trust.build_receipt_keys_header(),
            last_receipt_header,
            device: Arc::clone(&device.0),
        })
    }

    /// The second half of `submit`: sends `upload`, and returns the verified receipt.
    #[pyo3(signature = (upload, *, timeout = None))]
    fn upload(
        &self,
        py: Python<'_>,
        upload: &PreparedUpload,
        timeout: Option<f64>,
    ) -> PyResult<Receipt> {
        let client = self.get_device_client(py, Some(&upload.device))?;
        Ok(Receipt {
            signed: block_on_with_timeout(py, timeout, client.upload(&upload.inner))?,
            device: Some(Arc::clone(&upload.device)),
            is_clipped: Some(upload.inner.is_clipped),
            is_repeated: Some(upload.inner.is_repeated),
        })
    }

    /// Fetches the receipt of whichever update of `device` is in the round, if any is.
    fn fetch_receipt(
        &self,
        py: Python<'_>,
        round_number: i64,
        device: &Device,
    ) -> PyResult<Option<Receipt>> {
        let client = self.get_device_client(py, Some(&device.0))?;
        let fetch =
            client.fetch_receipt(convert_round_number(round_number)?, device.get_device_id());
        Ok(block_on(py, fetch)?.map(|signed| Receipt {
            device: Some(Arc::clone(&device.0)),
            ..signed.into()
        }))
    }

    /// Fetches a round's result, and verifies its certificate, its sum and that it includes
    /// `receipt`. An aborted round, also one in a recovery's gap, is a result without a sum. `device`
    /// witnesses the outcome; the default is the device that this process got `receipt` for.
    #[pyo3(signature = (round_number, *, receipt = None, device = None, wait = true, timeout = None))]
    fn fetch_result<'py>(
        &self,
        py: Python<'py>,
        round_number: i64,
        receipt: Option<&Receipt>,
        device: Option<&Device>,
        wait: bool,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, RoundResult>> {
        let client = self.get_device_client(py, select_witness_device(device, receipt))?;
        let round = convert_round_number(round_number)?;
        let receipt = receipt.map(|receipt| &receipt.signed);
        let fetch = client.fetch_result(round, receipt, convert_wait(wait));
        self.export_result(
            py,
            round,
            block_on_with_timeout(py, timeout, separate_gap(fetch))?,
        )
    }

    /// The routine check: like `fetch_result`, but it verifies only a private sample of the sum's rows, in
    /// about 0.3 MB, and returns no values. After an exception, another call requests the same rows.
    #[pyo3(signature = (round_number, *, receipt = None, device = None, wait = true, timeout = None))]
    fn check_round<'py>(
        &self,
        py: Python<'py>,
        round_number: i64,
        receipt: Option<&Receipt>,
        device: Option<&Device>,
        wait: bool,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, CheckReport>> {
        let client = self.get_device_client(py, select_witness_device(device, receipt))?;
        let round = convert_round_number(round_number)?;
        let check = client.check_round(
            round,
            receipt.map(|receipt| &receipt.signed),
            convert_wait(wait),
        );
        CheckReport::export(
            py,
            round,
            block_on_with_timeout(py, timeout, separate_gap(check))?,
        )
    }

    /// Like `fetch_result`, and also validates every member's entry, and adds the members' commitments. With
    /// `bundle_directory`, it saves what `verify_bundle` needs. With `without_commitments`, it relies on the
    /// replicas' sums of the commitments, for a service that has lost them or still runs release 0.5.0.
    #[pyo3(signature = (round_number, *, receipt = None, device = None, bundle_directory = None, without_commitments = false, wait = true, timeout = None))]
    #[allow(
        clippy::too_many_arguments,
        reason = "they are keyword arguments in Python"
    )]
    fn audit_round<'py>(
        &self,
        py: Python<'py>,
        round_number: i64,
        receipt: Option<&Receipt>,
        device: Option<&Device>,
        bundle_directory: Option<PathBuf>,
        without_commitments: bool,
        wait: bool,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, RoundResult>> {
        let mut client = self.get_device_client(py, select_witness_device(device, receipt))?;
        if without_commitments {
            client = client.without_commitments();
        }
        let round = convert_round_number(round_number)?;
        let receipt = receipt.map(|receipt| &receipt.signed);
        let audit = async {
            bundle_directory
                .as_deref()
                .map(Bundle::check_destination)
                .transpose()?;
            let (result, bundle) = client
                .audit_round(round, receipt, convert_wait(wait))
                .await?;
            if let Some(directory) = bundle_directory {
                let trust = client.get_latest_trust();
                run_blocking(move || bundle.write(&directory, &trust.task)).await?;
            }
            Ok::<_, ClientError>(result)
        };
        self.export_result(
            py,
            round,
            block_on_with_timeout(py, timeout, separate_gap(audit))?,
        )
    }

    /// Iterates over the verified results from `first_round_number` on, aborted rounds included.
    /// It ends after a retired task's last round, and without `wait` at the first round that has no outcome yet.
    #[pyo3(signature = (first_round_number = 1, *, wait = true))]
    fn follow_results(this: Py<Self>, first_round_number: i64, wait: bool) -> PyResult<Follower> {
        let first_round = convert_round_number(first_round_number)?;
        Ok(Follower::new(
            this,
            Item::Result,
            first_round,
            convert_wait(wait),
        ))
    }

    /// Like `follow_results`, without the sums. Outcomes remain after their sums have expired.
    #[pyo3(signature = (first_round_number = 1, *, wait = true))]
    fn follow_outcomes(this: Py<Self>, first_round_number: i64, wait: bool) -> PyResult<Follower> {
        let first_round = convert_round_number(first_round_number)?;
        Ok(Follower::new(
            this,
            Item::Outcome,
            first_round,
            convert_wait(wait),
        ))
    }

    #[allow(clippy::type_complexity, reason = "the shape that pickle requires")]
    fn __getnewargs_ex__<'py>(
        &self,
        py: Python<'py>,
    ) -> PyResult<((Trust, Vec<&str>), Bound<'py, PyDict>)> {
        let keywords = [
            ("retry_timeout", self.options.retry_timeout.as_secs_f64()),
            ("outage_timeout", self.options.outage_timeout.as_secs_f64()),
        ];
        let keywords = keywords.into_py_dict(py)?;
        let download_urls = self.options.download_urls.iter().map(Url::as_str);
        keywords.set_item("download_urls", download_urls.collect::<Vec<_>>())?;
        keywords.set_item("thread_count", self.thread_count.get())?;
        keywords.set_item("trainer_key", &self.trainer_key_path)?;
        keywords.set_item("delegate_key", &self.delegate_key_path)?;
        // The task's trust has its specs, so unpickling makes no request.
        let latest = self
            .get_resolved_client()
            .get_own_inner(py)?
            .get_latest_trust();
        let trust = Trust::for_versions(&self.file_trust, latest.task.versions())?;
        Ok(((trust, self.urls()), keywords))
    }

    fn __getstate__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let is_found_by_name = &self.get_resolved_client().is_found_by_name;
        let state =
            [("is_found_by_name", is_found_by_name.load(Ordering::Relaxed))].into_py_dict(py)?;
        state.set_item(
            "deferred_name",
            self.get_unresolved_task().map(|task| &task.name),
        )?;
        Ok(state)
    }

    fn __setstate__(&self, state: &Bound<'_, PyAny>) -> PyResult<()> {
        let is_found_by_name = state.get_item("is_found_by_name")?.extract()?;
        (self.is_found_by_name).store(is_found_by_name, Ordering::Relaxed);
        if let Some(name) = state.get_item("deferred_name")?.extract()? {
            self.deferred_task.get_or_init(|| DeferredTask::new(name));
        }
        *self.inner.lock() = ProcessLocal::EMPTY;
        Ok(())
    }

    fn __repr__(&self) -> String {
        format!("<onesum.Client urls={:?}>", self.urls())
    }
}

impl Client {
    pub fn create(
        py: Python<'_>,
        trust: Arc<onesum_protocol::Trust>,
        urls: Vec<Url>,
        options: ClientOptions,
        trainer_key_path: Option<PathBuf>,
        delegate_key_path: Option<PathBuf>,
    ) -> PyResult<Self> {
        let client = Self {
            file_trust: Arc::clone(&trust),
            is_found_by_name: false.into(),
            delegate_key_path,
            trust,
            urls,
            options,
            thread_count: NonZeroUsize::MIN,
            trainer_key_path,
            inner: Mutex::new(ProcessLocal::EMPTY),
            deferred_task: OnceLock::new(),
        };
        client.get_inner(py)?;
        Ok(client)
    }

    /// Returns this process's client of the task.
    pub fn get_inner(&self, py: Python<'_>) -> PyResult<onesum_client::Client> {
        self.resolve_task(py)?.get_own_inner(py)
    }

    fn find_task(
        &self,
        py: Python<'_>,
        finder: onesum_client::Client,
        name: &str,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        let found = block_on_with_timeout(py, timeout, finder.for_task(name))?;
        let is_found_by_name = found.trust().task.id().to_string() != name;
        self.with_versions(found.trust().task.versions(), is_found_by_name)
    }

    /// Returns the deferred task, until it has been looked up.
    fn get_unresolved_task(&self) -> Option<&DeferredTask> {
        (self.deferred_task.get()).filter(|task| task.client.get().is_none())
    }

    /// Returns the client of a deferred task that has been looked up, or else `self`.
    fn get_resolved_client(&self) -> &Self {
        let resolved = self.deferred_task.get().and_then(|task| task.client.get());
        resolved.map_or(self, Box::as_ref)
    }

    /// Returns the client of any deferred task, which it looks up once, or else `self`.
    fn resolve_task(&self, py: Python<'_>) -> PyResult<&Self> {
        if let Some(task) = self.get_unresolved_task() {
            let found = self.for_task(py, &task.name)?;
            task.client.get_or_init(|| found.into());
        }
        Ok(self.get_resolved_client())
    }

    /// Returns this process's client of `self.trust`. The GIL keeps `os.fork` out of the critical section.
    fn get_own_inner(&self, _py: Python<'_>) -> PyResult<onesum_client::Client> {
        let create = || {
            let (trust, urls) = (Arc::clone(&self.file_trust), self.urls.clone());
            onesum_client::Client::with_options(trust, urls, self.options.clone())
                .and_then(|first| {
                    first.with_task_trust(
                        (*self.trust).clone(),
                        self.is_found_by_name.load(Ordering::Relaxed),
                    )
                })
                .into_py_result()
        };
        self.inner.lock().get_or_create(create).cloned()
    }

    fn with_versions(&self, versions: &[TaskVersion], is_found_by_name: bool) -> PyResult<Self> {
        Ok(Self {
            file_trust: Arc::clone(&self.file_trust),
            trust: Trust::for_versions(&self.file_trust, versions)?.0,
            is_found_by_name: is_found_by_name.into(),
            urls: self.urls.clone(),
            options: self.options.clone(),
            thread_count: self.thread_count,
            trainer_key_path: self.trainer_key_path.clone(),
            delegate_key_path: self.delegate_key_path.clone(),
            inner: Mutex::new(ProcessLocal::EMPTY),
            deferred_task: OnceLock::new(),
        })
    }

    /// Runs `change` with the client of the first task, whose trainers a new task has by default, and with the
    /// delegate key. It then records the change beside that key.
    fn change_task(
        &self,
        py: Python<'_>,
        change: impl FnOnce(&onesum_client::Client, &SigningKey) -> PyResult<TaskEntry>,
    ) -> PyResult<TaskEntry> {
        let key_path = self.delegate_key_path.as_deref();
        let key = DELEGATE_KEY.read_key(py, key_path)?;
        let first = block_on(py, self.get_inner(py)?.for_task(FIRST_TASK_NAME))?;
        let trust = block_on(py, first.fetch_epochs())?;
        let prepare =
            |path| onesum_client::prepare_delegate_history(&trust, path, key.public_key());
        let is_required = (py.detach(|| key_path.map_or(Ok(false), prepare))).into_py_result()?;
        let entry = change(&first, &key)?;
        let store = |path| block_on(py, first.store_delegate_history(path, &entry));
        match key_path.map(store).transpose() {
            Err(error) if error.is_instance_of::<PyException>(py) => {
                let message = format!(
                    "the task has changed, but there is no record of that beside the delegate key ({error}); have the operator run `onesum backup`"
                );
                if is_required {
                    return Err(crate::errors::FileError::new_err(message));
                }
                let category = py.get_type::<PyRuntimeWarning>();
                (py.import("warnings")?).call_method1("warn", (message, category))?;
            }
            result => drop(result?),
        }
        Ok(entry)
    }

    /// Like [`Self::get_inner`], with the witness of `device`.
    fn get_device_client(
        &self,
        py: Python<'_>,
        device: Option<&Arc<DeviceFile>>,
    ) -> PyResult<onesum_client::Client> {
        let client = self.get_inner(py)?;
        Ok(match device {
            Some(device) => client.with_device(device.clone()),
            None => client,
        })
    }

    fn read_trainer_key(&self, py: Python<'_>) -> PyResult<SigningKey> {
        TRAINER_KEY.read_key(py, self.trainer_key_path.as_deref())
    }

    fn export_result<'py>(
        &self,
        py: Python<'py>,
        round: RoundNumber,
        result: Result<onesum_client::RoundResult, Gap>,
    ) -> PyResult<Bound<'py, RoundResult>> {
        match result {
            Ok(result) => RoundResult::export(py, result),
            Err(gap) => RoundResult::export_gap(py, gap, round),
        }
    }

    /// Refuses an encoded update of another schema: the server cannot tell once it is masked.
    fn extract_update(
        &self,
        update: &Bound<'_, PyAny>,
        model: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<OwnedUpdate> {
        let (py, client) = (update.py(), self.get_inner(update.py())?);
        let (task, given) = (&client.get_latest_trust().task, resolve_model(model)?);
        let Ok(encoded) = update.cast::<EncodedUpdate>().map(Bound::get) else {
            return Ok(OwnedUpdate {
                values: copy_values(update, task)?,
                model_digest: given,
                encoding: Encoding::default(),
            });
        };
        check_schema(py, &client, &encoded.schema, None)?;
        let bound = encoded.model_digest;
        if given != bound && given != ModelDigest::NONE {
            return Err(ClientError::InconsistentModel { bound, given }.into_py_err());
        }
        Ok(OwnedUpdate {
            values: copy_values(encoded.values.bind(py), task)?,
            model_digest: bound,
            encoding: encoded.encoding.clone(),
        })
    }
}

/// Fails unless some spec of the task has `schema`.
fn check_schema(
    py: Python<'_>,
    client: &onesum_client::Client,
    schema: &onesum_tensors::Schema,
    timeout: Option<f64>,
) -> PyResult<()> {
    let check_specs = || {
        find_spec(&client.get_latest_trust().task, |spec| {
            schema.check_task(spec)
        })
    };
    match check_specs() {
        Err(_) => {
            // Another thread may have fetched the specs since the check.
            block_on_with_timeout(py, timeout, async {
                client.try_refresh_specs().await.into_py_result()
            })?;
            check_specs()
        }
        result => result,
    }
    .into_py_result()
}

/// A receipt outlives its device file, and stays verifiable without it.
fn select_witness_device<'a>(
    device: Option<&'a Device>,
    receipt: Option<&'a Receipt>,
) -> Option<&'a Arc<DeviceFile>> {
    let receipt_device = receipt.and_then(|receipt| receipt.device.as_ref());
    (device.map(|device| &device.0)).or(receipt_device.filter(|file| file.path().exists()))
}

/// Accepts one URL or a sequence of them.
pub(crate) fn parse_urls(urls: &Bound<'_, PyAny>) -> PyResult<Vec<Url>> {
    let texts: Vec<String> = urls
        .extract()
        .map(|url| vec![url])
        .or_else(|_| urls.extract())?;
    let parse = |text: String| {
        text.parse()
            .map_err(|_| ClientError::InvalidUrl(text).into_py_err())
    };
    texts.into_iter().map(parse).collect()
}

fn convert_round_number(round_number: i64) -> PyResult<RoundNumber> {
    match round_number {
        1.. => Ok(RoundNumber(round_number as u64)),
        _ => Err(PyValueError::new_err(format!(
            "the round number is {round_number}; rounds count from 1"
        ))),
    }
}

fn convert_wait(wait: bool) -> Wait {
    if wait {
        Wait::UntilFinal
    } else {
        Wait::NonBlocking
    }
}
