//! `onesum init`: the key ceremony, which writes every file of a new deployment.
//!
//! Every option is validated before the first write, and no existing file is ever replaced. No file is at a
//! path where a node keeps data, so a copy of the output over a deployment that has run destroys none.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use onesum_aggregator::{
    DEFAULT_COMMIT_INTERVAL_MS, DEFAULT_RETAINED_ROUNDS, INITIAL_MAX_CONNECTIONS, MemoryBudget,
    MemoryLimit,
};
use onesum_enrolment::IssuerKeys;
use onesum_launcher::{Ceremony, find_enclave_binary, measure_binary};
use onesum_log::RecoveryBase;
use onesum_protocol::{
    DeviceIdKey, Digest, MIN_MEMBER_COUNT, RoundNumber, SELECT_ALL_PPM, SigningKey, Task,
    TaskParameters, Trust, ValueType,
};
use onesum_quorum::LinkRequest;
use onesum_transport::pki::Authority;

use crate::enrolment::{inherit_issuer_keys, read_device_id_key, write_device_id_key};
use crate::enrolment_servers::{DEFAULT_DELEGATION_DAYS, generate_issuer_keys};
use crate::files::{self, Mode};
use crate::host::Location;
use crate::host_resources::{MAX_DEFAULT_SPILL_BYTES, divide_host_memory, measure_spill_share};
use crate::node_files::NodeWriter;
use crate::other_tasks::OtherTasks;
use crate::owners::store_request;
use crate::spec::{AggregatorSettings, DeploymentSpec, StagingLimits};
use crate::storage_plan::request_format;
use crate::task_keys::TaskKeys;
use crate::topology::{LOCAL_REPLICATION_FACTOR, Role, Topology};
use crate::{Backend, ClusterError, Deployment, Host, Link, Node, layout, manifest};

/// The choices of a new deployment.
#[derive(Clone, Debug)]
pub struct InitOptions {
    /// The number of values in an update.
    pub dimension: u32,
    /// The width of each signed value.
    pub value_bits: u32,
    /// What the values are. A float task needs `value_bits` of 32, and no `norm_bound`.
    pub value_type: ValueType,
    /// The most members in one round.
    pub max_clients: u32,
    /// The fewest members whose sum is released, from [`MIN_MEMBER_COUNT`] to `max_clients`.
    pub min_member_count: u32,
    /// The Euclidean norm to which devices clip their updates. By default, none is clipped.
    pub norm_bound: Option<u64>,
    /// The fraction of enrolled devices that each round selects, from 0.000001 to 1.
    pub selection_rate: f64,
    /// The digest of the model schema that devices must match.
    pub schema_digest: Option<Digest>,
    /// That schema, as [`Trust::schema`] holds it.
    pub schema_json: Option<String>,
    /// Whether the trainer assigns every round a model. By default it does.
    pub has_models: Option<bool>,
    /// The length of a round.
    pub round_seconds: u32,
    /// The longest time between an aggregator's checkpoints.
    pub commit_interval_ms: u64,
    /// How many of the latest rounds keep their sum and member list.
    pub retained_rounds: u64,
    /// The members that a round selects devices for, and with which it closes early.
    pub target_member_count: Option<u32>,
    /// The longest duration of a round that is extended for too few members.
    pub max_round_seconds: Option<u32>,
    /// The first of each host's consecutive ports.
    pub base_port: u16,
    /// Whether the public API uses TLS. Links between nodes always do.
    pub tls: bool,
    /// The number of aggregators.
    pub aggregator_count: usize,
    /// The number of enclave replicas: 4 or 6.
    pub replica_count: usize,
    /// The number of store servers of the cluster backend.
    pub store_count: usize,
    /// Whether a single host runs an enrolment server. Separate hosts have the role `enrolment` instead.
    pub has_enrolment_server: bool,
    /// Where the ledger and the blobs are kept.
    pub backend: Backend,
    /// Separate hosts. They imply `tls` and the cluster backend, and replace the counts.
    pub hosts: Option<Vec<Host>>,
    /// Each aggregator's memory. The default fits its host at each start.
    pub memory_budget_bytes: Option<u64>,
    /// The part of that for uploads in progress. The default is what the budget leaves.
    pub staging_memory_bytes: Option<u64>,
    /// The part of that which is always resident. The default follows the load.
    pub staging_resident_bytes: Option<u64>,
    /// Each aggregator's disk space for uploads in progress. The default fits the machine.
    pub staging_spill_bytes: Option<u64>,
    /// The enclave binary to pin. The default is the one beside the current executable.
    pub enclave_binary: Option<PathBuf>,
    /// The enrolment key file of an earlier deployment, whose devices' credentials then stay valid.
    pub enrolment_key: Option<PathBuf>,
    /// A deployment that runs beside the new one. Neither may then use a machine of the other's replicas.
    pub earlier_deployment: Option<PathBuf>,
}

impl InitOptions {
    /// The defaults, as a constant.
    pub const DEFAULT: Self = Self {
        dimension: 2_000_000,
        value_bits: 32,
        value_type: ValueType::Integers,
        max_clients: 65_535,
        min_member_count: MIN_MEMBER_COUNT,
        norm_bound: None,
        selection_rate: 1.0,
        schema_digest: None,
        schema_json: None,
        has_models: None,
        round_seconds: 180,
        commit_interval_ms: DEFAULT_COMMIT_INTERVAL_MS,
        retained_rounds: DEFAULT_RETAINED_ROUNDS,
        target_member_count: None,
        max_round_seconds: None,
        base_port: 7400,
        tls: false,
        aggregator_count: 3,
        replica_count: 4,
        store_count: LOCAL_REPLICATION_FACTOR,
        has_enrolment_server: false,
        backend: Backend::Local,
        hosts: None,
        memory_budget_bytes: None,
        staging_memory_bytes: None,
        staging_resident_bytes: None,
        staging_spill_bytes: None,
        enclave_binary: None,
        enrolment_key: None,
        earlier_deployment: None,
    };
}

impl Default for InitOptions {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// Creates a deployment in `directory`, which must be empty or absent, and returns each node with
/// its host's directory. Every file is durable on return; after an error none remains.
pub fn create_deployment(
    directory: &Path,
    options: &InitOptions,
) -> Result<Vec<(PathBuf, Node)>, ClusterError> {
    create_deployment_with_routes(directory, options, &mut |link| link.address)
}

/// Like [`create_deployment`], but each link between nodes goes to the address that `route` returns
/// for it, such as a proxy's. Only its port may differ from the link's, or TLS will fail.
pub fn create_deployment_with_routes(
    directory: &Path,
    options: &InitOptions,
    route: &mut dyn FnMut(&Link) -> SocketAddr,
) -> Result<Vec<(PathBuf, Node)>, ClusterError> {
    let deployment = NewDeployment::generate(directory, options)?;
    let earlier = (options.earlier_deployment.as_deref())
        .filter(|_| options.hosts.is_some())
        .map(Deployment::open)
        .transpose()?;
    let other_tasks = match &earlier {
        Some(earlier) => OtherTasks::read(&earlier.authority_directory)?
            .with_task(earlier.trust.task.digest(), &earlier.spec.topology),
        None => OtherTasks::default(),
    };
    let topology = &deployment.spec.topology;
    (topology.nodes.iter()).try_for_each(|node| other_tasks.check_replica_isolation(node))?;

    claim_directory(directory)?;
    let mut write_files = || {
        other_tasks.write(&directory.join(layout::AUTHORITY_DIRECTORY))?;
        let nodes = deployment.write(directory, route)?;
        if let Some(earlier) = &earlier {
            OtherTasks::read(&earlier.authority_directory)?
                .with_task(deployment.trust.task.digest(), topology)
                .write(&earlier.authority_directory)?;
        }
        Ok(nodes)
    };
    write_files().inspect_err(|_| remove_contents(directory))
}

/// A validated deployment that exists only in memory.
struct NewDeployment {
    spec: DeploymentSpec,
    trust: Trust,
    ceremony: Ceremony,
    enrolment_key: SigningKey,
    id_key: DeviceIdKey,
    issuer_keys: IssuerKeys,
    receipt_key: SigningKey,
    genesis: LinkRequest,
    task_keys: TaskKeys,
    delegate_key: SigningKey,
    tls_authority: Authority,
    enclave_binary: PathBuf,
}

impl NewDeployment {
    fn generate(directory: &Path, options: &InitOptions) -> Result<Self, ClusterError> {
        let mut topology = match &options.hosts {
            Some(hosts) => Topology::plan_separate_hosts(hosts, options.base_port)?,
            None => Topology::plan_one_host(
                options.backend,
                options.aggregator_count,
                options.replica_count,
                options.store_count,
                options.base_port,
            )?,
        };
        if options.hosts.is_none() && options.has_enrolment_server {
            topology.add_node(Role::Enrolment, Location::for_one_host())?;
        }
        let ceremony = Ceremony::generate(topology.count_replicas());
        let enrolment_key = match &options.enrolment_key {
            Some(path) => files::read_key(path)?,
            None => SigningKey::generate(),
        };
        let id_key = match &options.enrolment_key {
            Some(path) => read_device_id_key(path)?,
            None => DeviceIdKey::from_enrolment_key(&enrolment_key),
        };
        let task = Task::new(TaskParameters {
            dimension: options.dimension,
            value_bits: options.value_bits,
            max_clients: options.max_clients,
            selection_ppm: convert_selection_rate(options.selection_rate)?,
            schema_digest: options.schema_digest,
            enrolment_key: enrolment_key.public_key(),
            voting_keys: ceremony.voting_keys(),
            min_member_count: options.min_member_count,
            norm_bound: options.norm_bound,
            first_round: RoundNumber::FIRST,
            value_type: options.value_type,
        })?;
        task.parameters().check_norm_bound()?;
        let aggregator = choose_aggregator_settings(directory, options, &task)?;
        let enclave_binary = options
            .enclave_binary
            .clone()
            .map_or_else(find_enclave_binary, Ok)?;
        let (receipt_key, tls_authority) = (SigningKey::generate(), Authority::generate()?);
        let task_keys = TaskKeys::generate();
        let trust = Trust {
            version: Trust::VERSION,
            url_key: Some(task_keys.url_key),
            owner_keys: task_keys.list_owner_public_keys(),
            trainer_keys: vec![task_keys.trainer_key.public_key()],
            has_models: Some(resolve_has_models(options)),
            genesis_digest: (options.hosts.is_some()).then_some(Trust::UNPINNED_DIGEST),
            schema: options.schema_json.clone(),
            platform_keys: ceremony.platform_keys(),
            measurements: vec![measure_binary(&enclave_binary)?],
            receipt_keys: vec![receipt_key.public_key()],
            tls_authority: aggregator
                .tls
                .then(|| tls_authority.certificate_pem().to_owned()),
            task,
        };
        let mut base = RecoveryBase::for_new_task(&trust).expect("a new trust file has owner_keys");
        let validity = Duration::from_hours(24) * DEFAULT_DELEGATION_DAYS;
        let issuer_keys = generate_issuer_keys(&trust, id_key.clone(), validity);
        if let RecoveryBase::Genesis { roster, .. } = &mut base {
            if topology.select_nodes(Role::Enrolment).next().is_some() {
                roster.delegated_enrolment_keys = vec![issuer_keys.to_delegated_key()];
            }
            if let Some(earlier_directory) = &options.earlier_deployment {
                inherit_issuer_keys(roster, earlier_directory, validity)?;
            }
        }
        let delegate_key = SigningKey::generate();
        let base = base.with_delegate(delegate_key.public_key());
        let [first_owner, second_owner, _] = &task_keys.owner_keys;
        let genesis = LinkRequest::sign_recovery(base, 0, [(0, first_owner), (1, second_owner)]);
        Ok(Self {
            spec: DeploymentSpec {
                version: layout::FormatVersion::CURRENT,
                aggregator,
                topology,
                buckets: Vec::new(),
            },
            trust,
            ceremony,
            enrolment_key,
            id_key,
            issuer_keys,
            receipt_key,
            genesis,
            task_keys,
            delegate_key,
            tls_authority,
            enclave_binary,
        })
    }

    fn write(
        &self,
        directory: &Path,
        route: &mut dyn FnMut(&Link) -> SocketAddr,
    ) -> Result<Vec<(PathBuf, Node)>, ClusterError> {
        let authority = directory.join(layout::AUTHORITY_DIRECTORY);
        let write_secret = |name, contents: &[u8]| {
            files::write_file(&authority.join(name), contents, Mode::Secret)
        };
        write_secret(
            layout::ENROLMENT_KEY_FILE,
            &self.enrolment_key.to_file_bytes(),
        )?;
        write_device_id_key(&authority.join(layout::ENROLMENT_KEY_FILE), &self.id_key)?;
        write_secret(layout::RECEIPT_KEY_FILE, &self.receipt_key.to_file_bytes())?;
        write_secret(
            layout::TLS_AUTHORITY_KEY_FILE,
            self.tls_authority.to_pem().as_bytes(),
        )?;
        files::write_file(
            &authority.join(layout::TLS_AUTHORITY_FILE),
            self.tls_authority.certificate_pem(),
            Mode::Public,
        )?;
        write_secret(
            layout::DELEGATE_KEY_FILE,
            &self.delegate_key.to_file_bytes(),
        )?;
        self.task_keys.store_if_absent(&authority)?;
        store_request(&authority.join(layout::GENESIS_FILE), &self.genesis)?;
        files::write_toml(&authority.join(layout::DEPLOYMENT_FILE), &self.spec)?;
        files::write_file(
            &directory.join(layout::TRUST_FILE),
            self.trust.to_toml(),
            Mode::Secret,
        )?;

        let mut writer = NodeWriter {
            directory,
            spec: &self.spec,
            trust: &self.trust,
            tls_authority: &self.tls_authority,
            route,
        };
        let etcd_peers = writer.route_etcd_peers()?;
        let mut nodes = Vec::new();
        for placement in &self.spec.topology.nodes {
            match placement.role {
                Role::Aggregator => {
                    writer.write_aggregator(placement, &self.receipt_key, &self.genesis)?
                }
                Role::Enclave => writer.write_enclave(
                    placement,
                    &self.ceremony,
                    &self.enclave_binary,
                    Some(&self.genesis),
                )?,
                Role::Store => writer.write_store(placement)?,
                Role::Etcd => writer.write_etcd_member(placement, &etcd_peers)?,
                Role::Enrolment => writer.write_enrolment_server(placement, &self.issuer_keys)?,
            }
            nodes.push((
                placement.host.resolve_directory(directory),
                self.spec.describe_node(placement)?,
            ));
        }
        // The topology begins with the aggregators.
        request_format(&self.spec.topology.nodes[0].resolve_directory(directory))?;
        if self.spec.topology.backend == Backend::Local {
            files::create_private_directory(&directory.join(layout::STORAGE_DIRECTORY))?;
        }
        // A manifest makes a host runnable, so it follows everything that the nodes need.
        files::sync_filesystem(directory)?;
        for (host_directory, node) in &nodes {
            manifest::append_to_manifest(host_directory, node.clone())?;
        }
        files::sync_filesystem(directory)?;
        Ok(nodes)
    }
}

fn convert_selection_rate(rate: f64) -> Result<u32, ClusterError> {
    if !(1e-6..=1.0).contains(&rate) {
        return Err(ClusterError::InvalidOption(format!(
            "selection_rate is {rate}; expected 0.000001 to 1"
        )));
    }
    Ok((rate * f64::from(SELECT_ALL_PPM)).round() as u32)
}

fn resolve_has_models(options: &InitOptions) -> bool {
    options.has_models.unwrap_or(true)
}

fn choose_aggregator_settings(
    directory: &Path,
    options: &InitOptions,
    task: &Task,
) -> Result<AggregatorSettings, ClusterError> {
    for (name, value) in [
        ("round_seconds", options.round_seconds.into()),
        ("commit_interval_ms", options.commit_interval_ms),
        ("retained_rounds", options.retained_rounds),
    ] {
        if value == 0 {
            return Err(ClusterError::InvalidOption(format!(
                "{name} is 0; expected at least 1"
            )));
        }
    }
    let plan = onesum_protocol::RoundPlan {
        target_member_count: options.target_member_count,
        duration_seconds: Some(options.round_seconds),
        max_duration_seconds: options.max_round_seconds,
    };
    (plan.validate(options.min_member_count, options.max_clients))
        .map_err(|error| ClusterError::InvalidOption(error.to_string()))?;
    let staging = StagingLimits {
        memory_bytes: options.staging_memory_bytes,
        resident_bytes: options.staging_resident_bytes,
        spill_bytes: options
            .staging_spill_bytes
            .unwrap_or_else(|| match options.hosts {
                Some(_) => MAX_DEFAULT_SPILL_BYTES,
                None => measure_spill_share(directory, options.aggregator_count),
            }),
    };
    check_memory(options, task)?;
    let budget_bytes = staging
        .spill_bytes
        .saturating_add(staging.memory_bytes.unwrap_or(u64::MAX));
    let upload_size = task.compute_upload_size(task.replica_set().replica_count());
    if budget_bytes < upload_size as u64 {
        return Err(ClusterError::InvalidOption(format!(
            "the staging budget is {budget_bytes} bytes, but one upload has {upload_size}; raise the staging memory or spill"
        )));
    }
    Ok(AggregatorSettings {
        tls: options.tls || options.hosts.is_some(),
        round_seconds: options.round_seconds,
        commit_interval_ms: options.commit_interval_ms,
        retained_rounds: options.retained_rounds,
        target_member_count: options.target_member_count,
        max_round_seconds: options.max_round_seconds,
        memory_budget_bytes: options.memory_budget_bytes,
        key_prefix: None,
        staging,
    })
}

/// Fails for options that no host could satisfy. This host's memory gives only warnings, since the
/// nodes may run under another limit.
fn check_memory(options: &InitOptions, task: &Task) -> Result<(), ClusterError> {
    let plan_budget = |default_limit| {
        let limit = (options.memory_budget_bytes).map_or(default_limit, MemoryLimit::Budget);
        MemoryBudget::plan(
            task,
            resolve_has_models(options),
            limit,
            INITIAL_MAX_CONNECTIONS,
            options.staging_memory_bytes,
        )
    };
    plan_budget(MemoryLimit::HostShare(u64::MAX))
        .map_err(|error| ClusterError::InvalidOption(error.to_string()))?;
    if options.hosts.is_none() {
        let share_bytes = divide_host_memory(options.aggregator_count);
        let warnings = match plan_budget(MemoryLimit::HostShare(share_bytes)) {
            Ok(budget) => budget.list_warnings(share_bytes),
            Err(error) => vec![error.to_string()],
        };
        warnings
            .iter()
            .for_each(|warning| tracing::warn!("{warning}"));
    }
    Ok(())
}

/// Creates the authority's directory inside an empty `directory`. Of two concurrent calls, one fails.
fn claim_directory(directory: &Path) -> Result<(), ClusterError> {
    fs::create_dir_all(directory).map_err(files::map_io_error("create", directory))?;
    let mut contents = list_contents(directory).map_err(files::map_io_error("read", directory))?;
    if contents.next().is_some() {
        return Err(ClusterError::AlreadyExists(directory.to_owned()));
    }
    let authority = directory.join(layout::AUTHORITY_DIRECTORY);
    files::build_private_directory()
        .create(&authority)
        .map_err(files::map_io_error("create", &authority))
}

/// Undoes a failed `init` as far as possible; the error to report is the one that caused it.
fn remove_contents(directory: &Path) {
    for path in list_contents(directory).into_iter().flatten() {
        let _ = fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path));
    }
}

/// Lists `directory`, except for the entry that a newly formatted disk starts with.
fn list_contents(directory: &Path) -> io::Result<impl Iterator<Item = PathBuf>> {
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries
        .into_iter()
        .filter(|entry| entry.file_name() != "lost+found")
        .map(|entry| entry.path()))
}
