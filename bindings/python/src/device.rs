//! Device files and their enrolment.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use onesum_client::authority::{AUTHORITY_DIRECTORY, CredentialIssuer, ENROLMENT_KEY_FILE};
use onesum_client::{ClientOptions, DeviceFile, DeviceStore, TrainingToken, enroll_device};
use onesum_protocol::{Credential, DeviceId, Document, SigningKey};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::client::parse_urls;
use crate::errors::{CredentialError, FileError, IntoPyResult};
use crate::privacy::Guarantee;
use crate::runtime::{block_on, run_blocking};
use crate::trust::Trust;

/// Device files written at a time. Each waits for two fsyncs, which the file system can batch.
const MAX_CONCURRENT_WRITES: usize = 32;

/// An enrolled device: one file with its key, its credential and its submission history.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct Device(pub Arc<DeviceFile>);

#[pymethods]
impl Device {
    #[new]
    fn new(py: Python<'_>, path: PathBuf) -> PyResult<Self> {
        let file = py.detach(|| DeviceFile::open(path)).into_py_result()?;
        Ok(Self(file.into()))
    }

    /// Creates a device file with a new key, and returns the public key to enrol.
    #[staticmethod]
    fn generate_key(py: Python<'_>, path: PathBuf) -> PyResult<String> {
        let public_key = py.detach(|| DeviceFile::generate_key(path));
        Ok(public_key.into_py_result()?.to_string())
    }

    /// Enrols the key in the device file at `path` with the enrolment servers at `urls`, and returns the device.
    /// A missing file is created, and an enrolled device renews its credential. `token` is the app's attestation.
    #[staticmethod]
    #[pyo3(signature = (path, trust, urls, *, token = None))]
    fn enroll(
        path: PathBuf,
        trust: &Bound<'_, PyAny>,
        urls: &Bound<'_, PyAny>,
        token: Option<String>,
    ) -> PyResult<Self> {
        let (py, trust, urls) = (trust.py(), Trust::resolve(trust)?.1, parse_urls(urls)?);
        let file = block_on(
            py,
            enroll_device(&path, &trust, urls, token, ClientOptions::default()),
        )?;
        Ok(Self(file.into()))
    }

    /// Stores the credential for the key in a device file, and returns the enrolled device.
    #[staticmethod]
    fn install_credential(py: Python<'_>, path: PathBuf, credential: &[u8]) -> PyResult<Self> {
        let credential = Credential::from_bytes(credential)
            .map_err(|error| CredentialError::new_err(error.to_string()))?;
        let file = py.detach(|| DeviceFile::install_credential(path, credential));
        Ok(Self(file.into_py_result()?.into()))
    }

    /// Returns the `training_token` for an update whose training starts now. A device file that
    /// was copied or restored takes only updates whose token it issued afterwards.
    fn begin_training(&self, py: Python<'_>) -> PyResult<String> {
        Ok(py.detach(|| self.0.begin_training()).into_py_result()?.0)
    }

    /// From now on, refuses every update without noise, and every round that would raise the device's
    /// zCDP above `max_zcdp`. The device file keeps the budget. Without `dishonest_share`, that stays as
    /// it is, or is 0.05 at first.
    #[pyo3(signature = (max_zcdp, *, dishonest_share = None))]
    fn set_privacy_budget(
        &self,
        py: Python<'_>,
        max_zcdp: f64,
        dishonest_share: Option<f64>,
    ) -> PyResult<()> {
        py.detach(|| self.0.update_privacy_budget(max_zcdp, dishonest_share))
            .into_py_result()
    }

    /// From now on, keeps the device's rounds in each task at least `round_count` rounds apart. The device
    /// file keeps the setting.
    fn set_min_separation(&self, py: Python<'_>, round_count: u32) -> PyResult<()> {
        py.detach(|| self.0.set_min_separation(round_count))
            .into_py_result()
    }

    /// Lets a device file that was copied or restored spend its budget again, although it may lack
    /// rounds. Call it on a decision of the user or the operator, never at every start.
    fn renew_privacy_budget(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| self.0.renew_privacy_budget()).into_py_result()
    }

    /// Returns the guarantee of the rounds that the device has prepared an upload for. It is infinite if
    /// one had no noise, and in a copy until `renew_privacy_budget`.
    fn compute_spent_privacy(&self, py: Python<'_>) -> PyResult<Guarantee> {
        (py.detach(|| self.0.compute_spent_privacy())
            .into_py_result())
        .map(Guarantee)
    }

    /// The device's public pseudonym, in hexadecimal.
    #[getter]
    fn id(&self) -> String {
        self.get_device_id().to_string()
    }

    /// The file's absolute path.
    #[getter]
    fn path(&self) -> &Path {
        self.0.path()
    }

    fn __getnewargs__(&self) -> (&Path,) {
        (self.path(),)
    }

    fn __repr__(&self) -> String {
        format!("<onesum.Device id={}>", self.id())
    }
}

impl Device {
    pub fn get_device_id(&self) -> DeviceId {
        self.0.device().id()
    }

    pub fn to_store(&self, training_token: Option<String>) -> DeviceFile {
        let training_token = training_token.map(TrainingToken).unwrap_or_default();
        self.0.with_training_token(training_token)
    }
}

/// The enrolment authority of the deployment in a directory from `onesum init`. Opening it needs the
/// `onesum` command, which checks the deployment.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct Enroller(CredentialIssuer);

#[pymethods]
impl Enroller {
    #[new]
    pub fn new(py: Python<'_>, directory: PathBuf) -> PyResult<Self> {
        (py.import("onesum._command")?).call_method1("check_enrolment", (&directory,))?;
        let path = directory.join(AUTHORITY_DIRECTORY).join(ENROLMENT_KEY_FILE);
        let enroller = py.detach(|| CredentialIssuer::read_keys(&path));
        let enroller = enroller.map_err(|error| FileError::new_err(error.to_string()))?;
        Ok(Self(enroller))
    }

    /// Returns the credential for a public key from `Device.generate_key`.
    fn issue_credential(&self, public_key: &str) -> PyResult<Vec<u8>> {
        let device_key = public_key.trim().parse().map_err(|_| {
            PyValueError::new_err("public_key is invalid; expected 64 hexadecimal digits")
        })?;
        let credential = (self.0.issue_credential(device_key))
            .map_err(|error| PyValueError::new_err(error.to_string()))?;
        Ok(credential.to_bytes())
    }

    /// Generates `count` devices, each as a file in `output_directory`.
    pub fn enroll_devices(
        &self,
        py: Python<'_>,
        count: usize,
        output_directory: PathBuf,
    ) -> PyResult<Vec<Device>> {
        write_devices(py, count, &output_directory, || self.0.enroll_device())
    }
}

/// Generates `count` devices in `output_directory`, whose credentials no deployment accepts.
#[pyfunction]
pub(crate) fn enroll_simulated_devices(
    py: Python<'_>,
    count: usize,
    output_directory: PathBuf,
) -> PyResult<Vec<Device>> {
    let enrolment_key = SigningKey::generate();
    write_devices(py, count, &output_directory, || {
        onesum_protocol::Device::enroll(&enrolment_key)
    })
}

fn write_devices(
    py: Python<'_>,
    count: usize,
    output_directory: &Path,
    create_device: impl Fn() -> onesum_protocol::Device + Sync,
) -> PyResult<Vec<Device>> {
    let mut builder = DirBuilder::new();
    py.detach(|| builder.recursive(true).mode(0o700).create(output_directory))
        .map_err(|cause| {
            let directory = output_directory.display();
            FileError::new_err(format!("cannot create {directory}: {cause}"))
        })?;
    let enroll_device = |_| {
        let device = create_device();
        let path = output_directory.join(format!("{}.json", device.id()));
        run_blocking(move || DeviceFile::create(path, &device).map(|file| Device(file.into())))
    };
    let devices = stream::iter(0..count).map(enroll_device);
    block_on(
        py,
        devices
            .buffer_unordered(MAX_CONCURRENT_WRITES)
            .try_collect(),
    )
}
