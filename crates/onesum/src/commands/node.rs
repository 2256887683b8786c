//! `onesum aggregator`, `enclave`, `store`, `etcd` and `enrolment-server`: one node in the foreground.

use std::fs;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{Command, ExitCode, ExitStatus};
use std::time::Duration;

use anyhow::Context;
use onesum_aggregator::AggregatorConfig;
use onesum_cluster::{
    AccessPolicy, ClusterError, Confinement, WritableDirectories, build_join_router, confine_node,
    find_etcd_program, layout, measure_memory_share, read_toml, run_guarded_etcd,
};
use onesum_enrolment::{EnrolmentConfig, EnrolmentServer};
use onesum_launcher::LauncherConfig;
use onesum_policy::PolicyGuard;
use onesum_protocol::{Document, TrustAnchor};
use onesum_storage::{LedgerConfig, StoreConfig, StoreServer};
use onesum_transport::{ServerConfig, raise_open_file_limit};
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::{heap, runtime};

/// File descriptors that clients' connections must leave for storage and for links to other nodes.
const MIN_RESERVED_FILE_COUNT: u64 = 512;
/// Each busy task has its own calls to the replicas and the stores, so they also get this part of the limit.
const RESERVED_FILE_DIVISOR: u64 = 4;

/// The threads of an aggregator's background tasks, which mostly wait. Uploads and additions have their own.
const BACKGROUND_THREAD_COUNT: usize = 2;

/// The threads that check and sign enrolments. The register's one thread keeps up with about this many.
const ENROLMENT_THREAD_COUNT: usize = 4;

const DIRECTORY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(id = "node")]
pub struct Arguments {
    /// The node's config file; relative paths in it start at its directory
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// The arguments of a node that is not trusted with the enclave's secrets.
#[derive(clap::Args)]
pub struct ConfinedArguments {
    #[command(flatten)]
    node: Arguments,
    /// Run without Landlock even where the node can read the enclave's secrets; only for trials
    #[arg(long, env = "ONESUM_ALLOW_UNCONFINED")]
    allow_unconfined: bool,
}

pub fn run_aggregator(arguments: ConfinedArguments) -> anyhow::Result<ExitCode> {
    let config_path = path::absolute(&arguments.node.config)?;
    let restart_request = arguments.node.watch_restart_request();
    let mut config: AggregatorConfig = arguments.node.load_config()?;
    // etcd and store servers may start later, so `onesum up` or the operator formats those.
    if matches!(config.ledger, LedgerConfig::Sqlite { .. })
        && Path::new(layout::PENDING_FORMAT_FILE).exists()
    {
        format_storage(&config_path)?;
    }
    fit_open_file_limit(&mut config.server);
    let host_share_bytes = measure_memory_share(Path::new(".."))?;
    heap::configure_for_aggregator();
    let mut policy = AccessPolicy::for_aggregator(&config);
    policy.exclude_hung_directories()?;
    let directories = arguments.confine_process(&policy)?;
    if let Some(thread_count) = config.thread_count {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count.get());
        builder.build_global().context("cannot start a thread")?;
    }
    let serving = serve_node(config, restart_request, async |config, shutdown| {
        let routes = build_join_router(&config).await?;
        let revocations_path = Path::new(layout::REVOCATIONS_FILE);
        anyhow::Ok(
            onesum_aggregator::run_aggregator(
                config,
                host_share_bytes,
                revocations_path,
                routes,
                shutdown,
            )
            .await?,
        )
    });
    runtime::block_on_threads(
        BACKGROUND_THREAD_COUNT,
        watch_directories(directories, serving),
    )
}

pub fn run_enclave(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let restart_request = arguments.watch_restart_request();
    let mut config: LauncherConfig = arguments.load_config()?;
    fit_open_file_limit(&mut config.server);
    // The launcher only relays frames. More threads would spend more on waking each other.
    heap::use_single_arena();
    runtime::block_on_current_thread(serve_node(
        config,
        restart_request,
        onesum_launcher::run_launcher,
    ))
}

pub fn run_store(arguments: ConfinedArguments) -> anyhow::Result<ExitCode> {
    let restart_request = arguments.node.watch_restart_request();
    let mut config: StoreConfig = arguments.node.load_config()?;
    fit_open_file_limit(&mut config.server);
    let directories = arguments.confine_process(&AccessPolicy::for_store(&config))?;
    // One thread serves every connection, while up to hundreds do file I/O and allocate little.
    heap::use_single_arena();
    let serving = serve_node(config, restart_request, serve_store);
    runtime::block_on(watch_directories(directories, serving))
}

async fn serve_store(config: StoreConfig, shutdown: CancellationToken) -> anyhow::Result<()> {
    let mut server = StoreServer::bind(&config).await?;
    match fs::read(layout::TRUST_ANCHOR_FILE) {
        Ok(bytes) => {
            let (path, revoked) = (layout::REVOCATIONS_FILE, server.get_revoked_certificates());
            let guard = PolicyGuard::open(TrustAnchor::from_bytes(&bytes)?, path.into(), revoked);
            server.set_extra_routes(
                guard
                    .with_context(|| format!("cannot read {path}"))?
                    .into_router(),
            );
        }
        // `onesum migrate` needs the stores before it can write that file.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            tracing::warn!(
                "{} is missing, so this store refuses no revoked certificate",
                layout::TRUST_ANCHOR_FILE
            );
        }
        Err(error) => return Err(error).context(layout::TRUST_ANCHOR_FILE),
    }
    Ok(server.serve(shutdown).await?)
}

pub fn run_enrolment_server(arguments: ConfinedArguments) -> anyhow::Result<ExitCode> {
    let restart_request = arguments.node.watch_restart_request();
    let mut config: EnrolmentConfig = arguments.node.load_config()?;
    fit_open_file_limit(&mut config.server);
    let directories = arguments.confine_process(&AccessPolicy::for_enrolment_server(&config))?;
    let serving = serve_node(config, restart_request, async |config, shutdown| {
        EnrolmentServer::bind(config).await?.serve(shutdown).await;
        anyhow::Ok(())
    });
    runtime::block_on_threads(
        ENROLMENT_THREAD_COUNT,
        watch_directories(directories, serving),
    )
}

/// etcd inherits the confinement of this process.
pub fn run_etcd(arguments: ConfinedArguments) -> anyhow::Result<ExitCode> {
    let program = find_etcd_program()?;
    let config_path = arguments.node.enter_directory()?;
    raise_open_file_limit();
    arguments.confine_process(&AccessPolicy::for_etcd(&program))?;
    if Path::new(layout::TRUST_ANCHOR_FILE).exists() {
        return runtime::block_on_current_thread(async {
            let status =
                run_guarded_etcd(&program, &config_path, runtime::listen_for_shutdown()?).await?;
            Ok(report_child_exit("etcd", status))
        });
    }
    // `onesum migrate` needs etcd before it can write that file.
    tracing::warn!(
        "{} is missing, so this member refuses no revoked certificate",
        layout::TRUST_ANCHOR_FILE
    );
    let error = Command::new(&program)
        .arg("--config-file")
        .arg(config_path)
        .exec();
    Err(error).with_context(|| format!("cannot start {}", program.display()))
}

/// `status` is that of the child `name`, unless this process has stopped it.
pub fn report_child_exit(name: &str, status: Option<ExitStatus>) -> ExitCode {
    status.map_or(ExitCode::SUCCESS, |status| {
        tracing::error!("{name} exited ({status})");
        ExitCode::FAILURE
    })
}

impl Arguments {
    pub fn get_config_path(&self) -> &Path {
        &self.config
    }

    /// Call it before [`Self::load_config`].
    fn watch_restart_request(&self) -> impl Future<Output = ()> + use<> {
        onesum_cluster::watch_restart_request(&self.config.with_file_name(""))
    }

    /// Reads the config file, and makes its directory the working directory.
    pub fn load_config<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        let config = read_toml(&self.config)?;
        self.enter_directory()?;
        Ok(config)
    }

    /// Makes the config file's directory the working directory, and returns the file's absolute path.
    fn enter_directory(&self) -> anyhow::Result<PathBuf> {
        let path = path::absolute(&self.config).context("cannot read the working directory")?;
        let directory = path.with_file_name("");
        std::env::set_current_dir(&directory)
            .with_context(|| format!("cannot enter {}", directory.display()))?;
        Ok(path)
    }
}

impl ConfinedArguments {
    pub fn new(config: PathBuf, allow_unconfined: bool) -> Self {
        Self {
            node: Arguments { config },
            allow_unconfined,
        }
    }

    /// Confinement covers only threads that start afterwards, so this must precede the runtime.
    fn confine_process(&self, policy: &AccessPolicy) -> Result<WritableDirectories, ClusterError> {
        match confine_node(policy) {
            Ok(Confinement::Enforced) => {}
            Ok(Confinement::Unsupported) => {
                tracing::info!("the kernel has no Landlock, so only file modes confine this node");
            }
            Err(ClusterError::SecretWithoutLandlock(path)) if self.allow_unconfined => {
                tracing::warn!("this node is not confined, and can read {}", path.display());
            }
            Err(error) => return Err(error),
        }
        Ok(WritableDirectories::identify(policy))
    }
}

/// Formats a new deployment's storage in a child process, since this one must start no thread before
/// it is confined. After a failure, which the child logs, the aggregator runs and stays unready.
fn format_storage(config_path: &Path) -> anyhow::Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["format", "--if-pending", "--config"]);
    (command.arg(config_path).status()).context("cannot start `onesum format`")?;
    Ok(())
}

/// Runs `serving`, and fails once one of `directories` has been replaced.
async fn watch_directories(
    directories: WritableDirectories,
    serving: impl Future<Output = anyhow::Result<ExitCode>>,
) -> anyhow::Result<ExitCode> {
    let watch_directory = |mut directories: WritableDirectories| async move {
        let mut is_slow = true;
        while is_slow {
            let check = move || (directories.has_slow_directory(), directories);
            (is_slow, directories) = tokio::task::spawn_blocking(check).await?;
        }
        loop {
            tokio::time::sleep(DIRECTORY_CHECK_INTERVAL).await;
            let check = move || (directories.find_replaced_directory(), directories);
            let replaced_path;
            (replaced_path, directories) = tokio::task::spawn_blocking(check).await?;
            if let Some(path) = replaced_path {
                anyhow::bail!(
                    "the directory {} was replaced; restart the process so that its confinement permits the new one",
                    path.display()
                );
            }
        }
    };
    let mut watchers = JoinSet::from_iter(directories.split_directories().map(watch_directory));
    tokio::select! {
        result = serving => result,
        Some(result) = watchers.join_next() => result?,
    }
}

async fn serve_node<C, E: Into<anyhow::Error>>(
    config: C,
    restart_request: impl Future<Output = ()> + Send + 'static,
    run: impl AsyncFnOnce(C, CancellationToken) -> Result<(), E>,
) -> anyhow::Result<ExitCode> {
    heap::start_heap_trimmer().context("cannot start a thread")?;
    let shutdown = runtime::listen_for_shutdown()?;
    let trigger = shutdown.clone();
    tokio::spawn(async move {
        restart_request.await;
        tracing::info!("shutting down, since an update needs a restart");
        trigger.cancel();
    });
    run(config, shutdown).await.map_err(Into::into)?;
    Ok(ExitCode::SUCCESS)
}

/// Raises the open-file limit to its maximum, and lowers `max_connections` to fit within it.
fn fit_open_file_limit(server: &mut ServerConfig) {
    let limit = raise_open_file_limit();
    let available = count_client_files(limit);
    if server.max_connections > available {
        tracing::warn!(
            "the open-file limit of {limit} lowers max_connections to {available}; raise the hard limit"
        );
        server.max_connections = available;
    }
}

fn count_client_files(open_file_limit: u64) -> usize {
    let reserved_count = (open_file_limit / RESERVED_FILE_DIVISOR)
        .max(MIN_RESERVED_FILE_COUNT.min(open_file_limit / 2));
    usize::try_from(open_file_limit - reserved_count).unwrap_or(usize::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_leave_a_quarter_of_the_descriptors_for_the_nodes_own_calls() {
        let counts = [256, 1_024, 20_000].map(count_client_files);
        assert_eq!(counts, [128, 512, 15_000]);
    }
}
