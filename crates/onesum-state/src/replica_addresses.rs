//! Where the replicas are, once a command has replaced, added or moved one.
//!
//! The command writes an address file for each aggregator, which replaces the `enclave_urls` of its config.
//! A running aggregator follows that file. An address grants nothing, since the roster decides whose replies count.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use bytes::Bytes;
use onesum_protocol::ReplicaSet;
use onesum_quorum::{HttpLink, LinkError, LinkReply, QuorumError, ReplicaLink};
use onesum_transport::{ClientTls, NodeClient};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::error::{Result, StateError};
use crate::metered::{CallMeter, CallMetrics};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The contents of an address file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaAddresses {
    /// The launchers, by replica index.
    pub enclave_urls: Vec<Url>,
}

impl ReplicaAddresses {
    /// The file's directory within an aggregator's. A confined node can read a file that was
    /// replaced only if it may read that file's directory.
    pub const DIRECTORY: &str = "addresses";
    /// The file's path within an aggregator's directory.
    pub const PATH: &str = "addresses/replicas.toml";

    /// Reads the file at `path`, if it exists.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        let describe_error = |reason: String| {
            StateError::Config(format!("cannot load {}: {reason}", path.display()))
        };
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(|error| describe_error(error.to_string()))?,
        };
        let addresses = toml::from_str(&text).map_err(|error| describe_error(error.to_string()))?;
        Ok(Some(addresses))
    }
}

/// Returns a link for each index that a roster can have. They go to `urls`, or to those of `address_file`
/// while it exists. It must be called within a Tokio runtime.
pub(crate) fn connect_replicas(
    urls: &[Url],
    address_file: Option<&Path>,
    tls: &ClientTls,
    metrics: &CallMetrics,
) -> Result<Vec<Arc<dyn ReplicaLink>>> {
    let routes = Arc::new(Routes {
        client: NodeClient::new(Some(tls)).map_err(QuorumError::from)?,
        metrics: metrics.clone(),
        links: Mutex::default(),
    });
    let loaded = address_file
        .map(ReplicaAddresses::load)
        .transpose()?
        .flatten();
    routes.set_urls(loaded.as_ref().map_or(urls, |file| &file.enclave_urls))?;
    if let Some(path) = address_file {
        tokio::spawn(follow_file(
            Arc::downgrade(&routes),
            path.to_owned(),
            loaded,
        ));
    }
    let build_link = |index| {
        let routes = routes.clone();
        Arc::new(IndexedLink { routes, index }) as _
    };
    Ok((0..ReplicaSet::FourOfSix.replica_count().into())
        .map(build_link)
        .collect())
}

struct Routes {
    client: NodeClient,
    metrics: CallMetrics,
    /// By replica index.
    links: Mutex<Vec<(Arc<HttpLink>, CallMeter)>>,
}

impl Routes {
    fn set_urls(&self, urls: &[Url]) -> Result<()> {
        if ReplicaSet::from_count(urls.len()).is_err() {
            let reason = format!("enclave_urls has {} entries; expected 4 or 6", urls.len());
            return Err(StateError::Config(reason));
        }
        let new_links = urls
            .iter()
            .map(|url| HttpLink::new(self.client.clone(), url));
        let new_links = new_links.collect::<Result<Vec<_>, _>>()?;
        let mut links = self.links.lock();
        for (index, link) in new_links.into_iter().map(Arc::new).enumerate() {
            match links.get_mut(index) {
                Some((held, _)) => *held = link,
                None => {
                    let meter = (self.metrics).add_meter(
                        "replica",
                        "calls to an enclave replica",
                        Some(index),
                    );
                    links.push((link, meter));
                }
            }
        }
        Ok(())
    }
}

/// Applies each change of the file at `path`, until `routes` is dropped. An invalid file changes nothing.
async fn follow_file(routes: Weak<Routes>, path: PathBuf, loaded: Option<ReplicaAddresses>) {
    let mut last_result = Ok(loaded);
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let path = path.clone();
        let load_file = move || ReplicaAddresses::load(&path).map_err(|error| error.to_string());
        let (Ok(result), Some(routes)) = (
            tokio::task::spawn_blocking(load_file).await,
            routes.upgrade(),
        ) else {
            return;
        };
        if result == last_result {
            continue;
        }
        match &result {
            Ok(Some(file)) => match routes.set_urls(&file.enclave_urls) {
                Ok(()) => tracing::info!("the replicas' addresses have changed"),
                Err(error) => tracing::warn!("{}: {error}", ReplicaAddresses::PATH),
            },
            Ok(None) => {}
            Err(error) => tracing::warn!("{error}"),
        }
        last_result = result;
    }
}

struct IndexedLink {
    routes: Arc<Routes>,
    index: usize,
}

#[async_trait]
impl ReplicaLink for IndexedLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        let link = self.routes.links.lock().get(self.index).cloned();
        let (link, meter) = link.ok_or_else(|| {
            LinkError(format!(
                "the replica has no address; copy {} to this node",
                ReplicaAddresses::PATH
            ))
        })?;
        meter.measure_call(link.send_request(request)).await
    }
}
