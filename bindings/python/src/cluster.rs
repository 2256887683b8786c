//! A temporary deployment on this machine, for tests and notebooks.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use onesum_client::ClientOptions;
use onesum_cluster::{Cluster, InitOptions, Role, layout};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{FIRST_TASK_NAME, RoundNumber, TaskId};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use tempfile::TempDir;

use crate::client::Client;
use crate::device::{Device, Enroller};
use crate::errors::{ClusterError, IntoPyResult};
use crate::keys::{DELEGATE_KEY, TRAINER_KEY};
use crate::runtime::{ProcessLocal, block_on};
use crate::schema::Schema;

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const ROUND_POLL_INTERVAL: Duration = Duration::from_millis(20);
const DEVICE_DIRECTORY: &str = "devices";

/// Aggregators and four enclave replicas, each a process, on free loopback ports. The processes
/// end, and the temporary directory is deleted, on `stop`, `__exit__` or garbage collection.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct LocalCluster {
    /// Locked only without the GIL, since its holder may wait for a node.
    nodes: tokio::sync::Mutex<ProcessLocal<Nodes>>,
    /// The deployment's directory, with the nodes' logs in `logs`.
    #[pyo3(get)]
    directory: PathBuf,
    /// A client of every aggregator, with the trainer key and the delegate key.
    #[pyo3(get)]
    client: Py<Client>,
    /// The names that `kill_node` and `start_node` take.
    #[pyo3(get)]
    node_names: Vec<String>,
}

/// The fields drop in this order, so no process outlives its files.
struct Nodes {
    cluster: Cluster,
    _directory: TempDir,
}

#[pymethods]
impl LocalCluster {
    #[new]
    #[pyo3(signature = (
        dimension_or_schema, /, *, round_seconds = None, value_bits = None, max_clients = None,
        min_member_count = None, norm_bound = None, has_models = None,
        selection_rate = None, aggregator_count = None, retained_rounds = None, target_member_count = None, max_round_seconds = None, tls = false,
    ))]
    #[allow(clippy::too_many_arguments, reason = "they are keyword arguments")]
    fn new(
        dimension_or_schema: &Bound<'_, PyAny>,
        round_seconds: Option<u32>,
        value_bits: Option<u32>,
        max_clients: Option<u32>,
        min_member_count: Option<u32>,
        norm_bound: Option<u64>,
        has_models: Option<bool>,
        selection_rate: Option<f64>,
        aggregator_count: Option<usize>,
        retained_rounds: Option<u64>,
        target_member_count: Option<u32>,
        max_round_seconds: Option<u32>,
        tls: bool,
    ) -> PyResult<Self> {
        let py = dimension_or_schema.py();
        let defaults = describe_update(
            dimension_or_schema,
            value_bits,
            norm_bound,
            min_member_count,
        )?;
        let options = InitOptions {
            round_seconds: round_seconds.unwrap_or(defaults.round_seconds),
            max_clients: max_clients.unwrap_or(defaults.max_clients),
            has_models,
            selection_rate: selection_rate.unwrap_or(defaults.selection_rate),
            aggregator_count: aggregator_count.unwrap_or(defaults.aggregator_count),
            retained_rounds: retained_rounds.unwrap_or(defaults.retained_rounds),
            target_member_count,
            max_round_seconds,
            tls,
            ..defaults
        };
        let command_line = py.import("onesum.__main__")?;
        let program: PathBuf = command_line.getattr("ONESUM_PATH")?.extract()?;
        let directory = TempDir::with_prefix("onesum-")?;
        let cluster = block_on(py, async {
            let mut cluster = Cluster::create(directory.path(), &program, options)?;
            cluster.start_all()?;
            cluster
                .wait_until_ready(READY_TIMEOUT)
                .await
                .map(|()| cluster)
        })?;

        let (trust, urls) = (
            Arc::new(cluster.get_trust().clone()),
            cluster.get_aggregator_urls(),
        );
        let [trainer_key, delegate_key] =
            [TRAINER_KEY, DELEGATE_KEY].map(|role| Some(role.build_path(directory.path())));
        Ok(Self {
            client: Py::new(
                py,
                Client::create(
                    py,
                    trust,
                    urls,
                    ClientOptions::default(),
                    trainer_key,
                    delegate_key,
                )?,
            )?,
            directory: directory.path().to_owned(),
            node_names: cluster
                .get_nodes()
                .iter()
                .map(|node| node.name.clone())
                .collect(),
            nodes: ProcessLocal::new(Nodes {
                cluster,
                _directory: directory,
            })
            .into(),
        })
    }

    /// The path of the trust file.
    #[getter]
    fn trust_path(&self) -> PathBuf {
        self.directory.join(layout::TRUST_FILE)
    }

    /// The path of the key that assigns models to rounds.
    #[getter]
    fn trainer_key_path(&self) -> PathBuf {
        TRAINER_KEY.build_path(&self.directory)
    }

    /// Calls `Client.create_task`, and returns the task's client once its first round is open.
    #[pyo3(signature = (name, dimension_or_schema, /, **options))]
    fn create_task(
        &self,
        name: &str,
        dimension_or_schema: &Bound<'_, PyAny>,
        options: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<Client> {
        let (py, client) = (
            dimension_or_schema.py(),
            (self.client.get()).create_task(name, dimension_or_schema, options)?,
        );
        block_on(py, client.get_inner(py)?.fetch_open_round())?;
        Ok(client)
    }

    /// Enrols `count` new devices, whose files are deleted with the cluster.
    fn enroll_devices(&self, py: Python<'_>, count: usize) -> PyResult<Vec<Device>> {
        let enroller = Enroller::new(py, self.directory.clone())?;
        enroller.enroll_devices(py, count, self.directory.join(DEVICE_DIRECTORY))
    }

    /// Closes the open round of `task` before its deadline, and returns its number once every running
    /// aggregator offers the next round, or none.
    #[pyo3(signature = (task = None))]
    fn close_round(&self, py: Python<'_>, task: Option<&str>) -> PyResult<u64> {
        let client = self.client.get().get_inner(py)?;
        block_on(py, async {
            let client = client
                .for_task(task.unwrap_or(FIRST_TASK_NAME))
                .await
                .into_py_result()?;
            let mut nodes = self.nodes.lock().await;
            let cluster = get_cluster(&mut nodes)?;
            let round = client
                .fetch_open_round()
                .await
                .into_py_result()?
                .round
                .number();
            write_close(cluster, client.trust().task.id(), round).await?;
            let nodes = cluster.get_nodes().iter();
            for node in
                nodes.filter(|node| node.role == Role::Aggregator && cluster.is_running(&node.name))
            {
                let client =
                    onesum_client::Client::new(client.get_latest_trust(), vec![node.url.clone()]);
                let client = client.into_py_result()?;
                loop {
                    match client.fetch_open_round().await {
                        Ok(open) if open.round.number() <= round => {
                            tokio::time::sleep(ROUND_POLL_INTERVAL).await
                        }
                        Err(error) if error.code() != Some(ErrorCode::TaskRetired) => {
                            return Err(error).into_py_result();
                        }
                        _ => break,
                    }
                }
            }
            PyResult::Ok(round.0)
        })
    }

    /// Ends a node with SIGKILL. It stays down until `start_node`.
    fn kill_node(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        block_on(py, async {
            let mut nodes = self.nodes.lock().await;
            get_cluster(&mut nodes)?
                .kill(name)
                .into_py_result()
                .map(drop)
        })
    }

    /// Starts a node that is down, or that a command has added, without waiting until it is ready.
    fn start_node(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        block_on(py, async {
            let mut nodes = self.nodes.lock().await;
            let cluster = get_cluster(&mut nodes)?;
            cluster.load_added_nodes().into_py_result()?;
            cluster.start(name).into_py_result()
        })
    }

    /// Ends every node and deletes the directory. A second call does nothing.
    fn stop(&self, py: Python<'_>) {
        py.detach(|| *self.nodes.blocking_lock() = ProcessLocal::EMPTY);
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) {
        self.stop(py);
    }

    fn __repr__(&self) -> String {
        format!(
            "<onesum.LocalCluster directory={}>",
            self.directory.display()
        )
    }
}

/// Returns the default options for updates of a given dimension or schema.
fn describe_update(
    dimension_or_schema: &Bound<'_, PyAny>,
    value_bits: Option<u32>,
    norm_bound: Option<u64>,
    min_member_count: Option<u32>,
) -> PyResult<InitOptions> {
    let defaults = InitOptions::DEFAULT;
    match (dimension_or_schema.cast::<Schema>(), value_bits) {
        (Ok(schema), None) => {
            let schema = &schema.get().0;
            Ok(InitOptions {
                dimension: schema.dimension() as u32,
                value_bits: schema.task_value_bits(),
                norm_bound: schema.select_norm_bound(norm_bound).into_py_result()?,
                value_type: schema.value_type(),
                schema_digest: Some(schema.digest()),
                schema_json: schema.to_trust_entry(),
                min_member_count: (schema
                    .select_min_member_count(min_member_count)
                    .into_py_result()?)
                .unwrap_or(defaults.min_member_count),
                ..defaults
            })
        }
        (Ok(_), Some(_)) => Err(PyValueError::new_err(
            "the schema determines value_bits; pass it to Schema instead",
        )),
        (Err(_), _) => Ok(InitOptions {
            dimension: dimension_or_schema.extract()?,
            value_bits: value_bits.unwrap_or(defaults.value_bits),
            norm_bound,
            min_member_count: min_member_count.unwrap_or(defaults.min_member_count),
            ..defaults
        }),
    }
}

fn get_cluster(nodes: &mut ProcessLocal<Nodes>) -> PyResult<&mut Cluster> {
    let cluster = nodes.get_mut().map(|nodes| &mut nodes.cluster);
    cluster.ok_or_else(|| {
        ClusterError::new_err("the cluster has stopped, or another process started it")
    })
}

async fn write_close(cluster: &Cluster, task_id: TaskId, round: RoundNumber) -> PyResult<()> {
    let admin = cluster.connect_admin().await.into_py_result()?;
    let ledger = admin.verify_ledger().await.map_err(convert_error)?;
    (ledger
        .run_on_task(&task_id.to_string(), async |ledger| {
            ledger.close_round(round).await
        })
        .await)
        .map_err(convert_error)
}

fn convert_error(error: impl ToString) -> PyErr {
    ClusterError::new_err(error.to_string())
}
