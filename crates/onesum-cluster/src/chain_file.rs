//! What the authority remembers of the chain: the genesis in the trust file, and the latest links and policy.

use std::fs;
use std::path::Path;
use std::time::Duration;

use onesum_client::{Client, ClientOptions};
use onesum_fs::ignore_not_found;
use onesum_protocol::{Digest, Document, EpochChain, Hashable, Trust};
use url::Url;

use crate::files::{self, Mode};
use crate::spec::DeploymentSpec;
use crate::{ClusterError, Deployment, Role, layout};

impl Deployment {
    /// Adds the digest of the running service's genesis to the deployment's trust file, and returns it. It
    /// asks `urls`, or else the deployment's aggregators. It never replaces a digest.
    pub async fn pin_genesis(&mut self, mut urls: Vec<Url>) -> Result<Digest, ClusterError> {
        self.require_current_release()?;
        if urls.is_empty() {
            for node in self.spec.topology.select_nodes(Role::Aggregator) {
                urls.push(self.spec.describe_node(node)?.url);
            }
        }
        let options = ClientOptions {
            retry_timeout: Duration::ZERO,
            ..ClientOptions::default()
        };
        let pinned_digest = get_pinned_digest(&self.trust);
        let trust = Trust {
            genesis_digest: pinned_digest,
            ..self.trust.clone()
        };
        let fetch = async {
            Client::with_options(trust, urls, options)?
                .fetch_epochs()
                .await
        };
        let trust = (fetch.await).map_err(|error| ClusterError::ChainUnavailable(error.into()))?;
        let genesis = trust.task.links().first().ok_or_else(|| {
            let reason = "the replicas have not signed the genesis; start every host first";
            ClusterError::InvalidOption(reason.to_owned())
        })?;
        let digest = pinned_digest.unwrap_or(genesis.link.digest());
        self.trust.genesis_digest = Some(digest);
        let paths = [self.directory.join(layout::TRUST_FILE)];
        files::replace_files(&paths, self.trust.to_toml().as_bytes(), Mode::Secret)?;
        Ok(digest)
    }
}

fn get_pinned_digest(trust: &Trust) -> Option<Digest> {
    (trust.genesis_digest).filter(|digest| *digest != Trust::UNPINNED_DIGEST)
}

/// Whether a copy of the hosts' directories could sign a second genesis that the trust file in `directory`
/// cannot tell from the first. On one host, no copy has a valid permit.
pub(crate) fn needs_genesis_pin(directory: &Path) -> Result<bool, ClusterError> {
    let path = (directory.join(layout::AUTHORITY_DIRECTORY)).join(layout::DEPLOYMENT_FILE);
    // A machine that only enrols devices may have the enrolment key alone.
    let spec: Option<DeploymentSpec> =
        path.exists().then(|| files::read_toml(&path)).transpose()?;
    Ok(spec.is_some_and(|spec| spec.topology.has_separate_hosts())
        && get_pinned_digest(&files::read_trust(directory)?).is_none())
}

/// Keeps the chain of `trust`, so that a recovery from an earlier state loses no roster and no policy.
/// It never replaces a later chain, which a restored ledger may lack.
pub(crate) fn store_chain(authority_directory: &Path, trust: &Trust) -> Result<(), ClusterError> {
    let chain = trust.task.to_chain();
    if read_chain(authority_directory).is_ok_and(|stored| stored.rank() >= chain.rank()) {
        return Ok(());
    }
    let paths = [authority_directory.join(layout::CHAIN_FILE)];
    files::replace_files(&paths, &chain.to_bytes(), Mode::Public)
}

/// Reads the chain of [`store_chain`], or returns an empty one.
pub(crate) fn read_chain(authority_directory: &Path) -> Result<EpochChain, ClusterError> {
    let path = authority_directory.join(layout::CHAIN_FILE);
    let bytes = ignore_not_found(fs::read(&path)).map_err(files::map_io_error("read", &path))?;
    (bytes.map_or(Ok(EpochChain::default()), |bytes| {
        EpochChain::from_bytes(&bytes)
    }))
    .map_err(|error| ClusterError::from_contents(&path, error))
}
