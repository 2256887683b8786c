//! `onesum aggregator --join`: gets an aggregator's files, runs it, and renews its certificates.
//!
//! The aggregator is a confined child, which cannot read the token. It is restarted when its settings change.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use onesum_aggregator::AggregatorConfig;
use onesum_client::{HttpTransport, Transport};
use onesum_protocol::Document;
use onesum_storage::Zone;
use onesum_transport::pki::{SerialNumber, split_certificates};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use url::Url;
use zeroize::Zeroizing;

use super::{
    JOIN_PATH, JoinReply, JoinRequest, JoinSettings, JoinToken, KnownRevocations, SignedGrant,
    set_host_settings,
};
use crate::enrolment_servers::get_unix_seconds;
use crate::files::{self, Mode};
use crate::host_resources::measure_spill_share;
use crate::host_update::is_relative_path;
use crate::process::{spawn_child, stop_child};
use crate::{ClusterError, layout, manifest};

const NODE_DIRECTORY: &str = "aggregator";
const TICKET_FILE: &str = "ticket.bin";
const REVOCATIONS_FILE: &str = "revocations.bin";

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds how long a node keeps a replaced receipt key or address.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(15);

/// Where a node joins, and what its host decides.
pub struct JoinOptions {
    /// The `https` URLs of permanent aggregators.
    pub urls: Vec<Url>,
    /// The file is read again for each renewal. The node joins again once that has another token.
    pub token_path: PathBuf,
    /// The DNS name or IP address in the node's certificate.
    pub address: String,
    /// The address to bind.
    pub listen: SocketAddr,
    /// The zone whose stores the node reads first.
    pub zone: Option<Zone>,
    /// Gets the node's files. It is a host's directory with one node.
    pub directory: PathBuf,
}

/// Runs `program` as an aggregator until `shutdown` is cancelled. Returns its status if it exits first, and
/// fails once every aggregator that answers refuses the node.
pub async fn run_joined_aggregator(
    mut options: JoinOptions,
    program: &Path,
    shutdown: CancellationToken,
) -> Result<Option<ExitStatus>, ClusterError> {
    if let Some(url) = options.urls.iter().find(|url| url.scheme() != "https") {
        return Err(ClusterError::InvalidOption(format!(
            "the join URL {url} must begin with https://"
        )));
    }
    read_token(&options.token_path)?;
    files::create_private_directory(&options.directory.join(NODE_DIRECTORY))?;
    let _lock = files::try_lock(&options.directory.join(layout::LOCK_FILE))?
        .ok_or_else(|| ClusterError::ConcurrentChange(options.directory.clone()))?;
    let Some(reply) = shutdown.run_until_cancelled(options.renew_files()).await else {
        return Ok(None);
    };
    let mut reply = reply?;
    loop {
        let mut command = Command::new(program);
        command
            .args(["aggregator", "--config"])
            .arg(options.write_settings(&reply.settings)?);
        let mut child = spawn_child(command)?;
        let change = tokio::select! {
            biased;
            () = shutdown.cancelled() => None,
            status = child.wait() => return status.map(Some).map_err(files::map_io_error("wait for", program)),
            change = options.wait_for_change(&reply) => Some(change),
        };
        // A refused node cannot finish its uploads.
        let is_refused = matches!(change, Some(Err(_)));
        stop_child(
            &mut child,
            if is_refused {
                Duration::ZERO
            } else {
                Duration::MAX
            },
        )
        .await;
        match change.filter(|_| !shutdown.is_cancelled()) {
            Some(change) => reply = change?,
            None => return Ok(None),
        }
        tracing::info!(
            "restarting the aggregator, since its name, config or receipt key has changed"
        );
    }
}

impl JoinOptions {
    /// Keeps renewing, and returns the first reply with other settings than `current`.
    async fn wait_for_change(&mut self, current: &JoinReply) -> Result<JoinReply, ClusterError> {
        let lifetime = Duration::from_secs(current.ticket.grant.certificate_seconds.into());
        loop {
            sleep((lifetime / 4).min(MAX_RENEWAL_INTERVAL)).await;
            let reply = self.renew_files().await?;
            if reply.settings.needs_restart_from(&current.settings) {
                return Ok(reply);
            }
        }
    }

    /// Joins or renews, and writes the files that a running aggregator follows. It retries all but a refusal.
    async fn renew_files(&mut self) -> Result<JoinReply, ClusterError> {
        loop {
            let result = self.request_files().await.and_then(|reply| {
                self.store_revocations(&reply)?;
                self.write_node_files(&reply.followed_files)?;
                files::write_file(
                    &self.directory.join(TICKET_FILE),
                    reply.ticket.to_bytes(),
                    Mode::Secret,
                )?;
                Ok(reply)
            });
            match result {
                Err(error) if !matches!(error, ClusterError::JoinRefused(_)) => {
                    tracing::warn!("{error}")
                }
                result => return result,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Asks each aggregator in turn, beginning with the one that answered last.
    async fn request_files(&mut self) -> Result<JoinReply, ClusterError> {
        let token = read_token(&self.token_path)?;
        let root = (split_certificates(&token.tls_authority).last()).unwrap_or_default();
        let transport = HttpTransport::new(Some(&root), &self.urls)
            .map_err(|error| ClusterError::from_contents(&self.token_path, error))?;
        let mut revoked = self.read_revocations(&token.signed.grant.token_name);
        revoked.extend(&token.revoked_certificates);
        transport.update_trusted_certificates(None, &Vec::from_iter(revoked));
        let ticket = fs::read(self.directory.join(TICKET_FILE))
            .ok()
            .and_then(|bytes| SignedGrant::from_bytes(&bytes).ok());
        let is_usable = |SignedGrant { grant, .. }: &SignedGrant| {
            grant.token_name == token.signed.grant.token_name
                && get_unix_seconds() < grant.expires_at
                && grant
                    .node
                    .as_ref()
                    .is_some_and(|(_, address)| *address == self.address)
        };
        let request = JoinRequest {
            signed: ticket.filter(is_usable).unwrap_or(token.signed),
            address: self.address.clone(),
        };
        let (mut refusal, mut failures) = (None, Vec::new());
        for _ in 0..self.urls.len() {
            let url = &self.urls[0];
            let exchange = timeout(
                REQUEST_TIMEOUT,
                post_request(&transport, url, request.to_bytes()),
            )
            .await;
            let describe_reply = |body: &[u8]| format!("{url}: {}", String::from_utf8_lossy(body));
            match exchange.unwrap_or_else(|error| Err(error.into())) {
                Ok((200, body)) => {
                    return JoinReply::from_bytes(&body)
                        .map_err(|error| ClusterError::JoinFailed(format!("{url}: {error}")));
                }
                Ok((403, body)) => refusal = Some(describe_reply(&body)),
                Ok((_, body)) => failures.push(describe_reply(&body)),
                Err(error) => failures.push(format!("{url}: {error}")),
            }
            self.urls.rotate_left(1);
        }
        Err(refusal.map_or_else(
            || ClusterError::JoinFailed(failures.join("; ")),
            ClusterError::JoinRefused,
        ))
    }

    /// A new token has every revocation up to its creation, so it starts afresh.
    fn read_revocations(&self, token_name: &str) -> BTreeSet<SerialNumber> {
        let bytes = fs::read(self.directory.join(REVOCATIONS_FILE)).unwrap_or_default();
        (KnownRevocations::from_bytes(&bytes).ok())
            .filter(|known| known.token_name == token_name)
            .unwrap_or_default()
            .serial_numbers
    }

    fn store_revocations(&self, reply: &JoinReply) -> Result<(), ClusterError> {
        let token_name = reply.ticket.grant.token_name.clone();
        let held = self.read_revocations(&token_name);
        if held.is_superset(&reply.revoked_certificates) {
            return Ok(());
        }
        let known = KnownRevocations {
            token_name,
            serial_numbers: &held | &reply.revoked_certificates,
        };
        let paths = [self.directory.join(REVOCATIONS_FILE)];
        files::replace_files(&paths, &known.to_bytes(), Mode::Public)
    }

    /// Returns the path of the config file.
    fn write_settings(&self, settings: &JoinSettings) -> Result<PathBuf, ClusterError> {
        let path = self
            .directory
            .join(NODE_DIRECTORY)
            .join(layout::CONFIG_FILE);
        let mut config: AggregatorConfig = toml::from_str(&settings.config_toml)
            .map_err(|error| ClusterError::from_contents(&path, error))?;
        let spill_bytes = measure_spill_share(&self.directory, 1);
        set_host_settings(&mut config, self.listen, self.zone.clone(), spill_bytes);
        self.write_node_files(&settings.files)?;
        files::write_file(
            &self.directory.join(layout::TRUST_FILE),
            &settings.trust_toml,
            Mode::Secret,
        )?;
        // The manifest lets the aggregator read its replaced certificates. It is empty, since this process supervises.
        manifest::write_manifest(&self.directory, Vec::new())?;
        files::write_toml(&path, &config)?;
        tracing::info!(name = config.name, "joined");
        Ok(path)
    }

    fn write_node_files(&self, node_files: &[(String, Vec<u8>)]) -> Result<(), ClusterError> {
        node_files.iter().try_for_each(|(name, contents)| {
            if !is_relative_path(name) {
                return Err(ClusterError::JoinFailed(format!(
                    "the reply names the path {name:?}"
                )));
            }
            let path = self.directory.join(NODE_DIRECTORY).join(name);
            files::create_private_directory(onesum_fs::get_parent_directory(&path))?;
            files::write_file(&path, contents, Mode::Secret)
        })
    }
}

fn read_token(path: &Path) -> Result<JoinToken, ClusterError> {
    let text = Zeroizing::new(files::read_toml_text(path)?);
    let bytes = hex::decode(text.trim_start_matches('\u{feff}').trim());
    let bytes = Zeroizing::new(bytes.map_err(|_| {
        ClusterError::from_contents(path, "it is not a token from `onesum create-join-token`")
    })?);
    JoinToken::from_bytes(&bytes).map_err(|error| ClusterError::from_contents(path, error))
}

/// Returns the reply's status and body.
async fn post_request(
    transport: &HttpTransport,
    url: &Url,
    body: Vec<u8>,
) -> Result<(u16, Vec<u8>), Box<dyn std::error::Error + Send + Sync>> {
    const MAX_REPLY_BYTES: usize = 4 << 20;
    let request = axum::http::Request::post(url.join(JOIN_PATH)?.as_str())
        .header("content-length", body.len());
    let reply = transport
        .send(request.body(Some(stream::iter([Ok(body.into())]).boxed()))?)
        .await?;
    let status = reply.status().as_u16();
    let body = axum::body::Body::from_stream(reply.into_body().into_stream());
    Ok((
        status,
        axum::body::to_bytes(body, MAX_REPLY_BYTES).await?.into(),
    ))
}
