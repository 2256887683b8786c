//! The route by which a permanent aggregator admits a node, or renews its certificates.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use onesum_aggregator::AggregatorConfig;
use onesum_protocol::{Document, Trust};
use onesum_state::{ClusterAccess, ReplicaAddresses};
use onesum_storage::Ledger;
use onesum_transport::pki::{Authority, CertificateUsage, derive_serial_number};
use onesum_transport::{ClientTls, ServerTls, TransportError};
use zeroize::Zeroizing;

use super::{
    Grant, JOIN_PATH, JoinReply, JoinRequest, JoinSettings, SignedGrant, generate_name_suffix,
    set_host_settings,
};
use crate::enrolment_servers::get_unix_seconds;
use crate::host::Location;
use crate::node_files::get_host_path;
use crate::{ClusterError, files, layout};

/// A request has one cross certificate for each earlier TLS authority.
const MAX_REQUEST_BYTES: usize = 64 << 10;

/// Each has a chain and its key, so that a renewal replaces both at once.
const SERVER_FILE: &str = "server.pem";
const CLIENT_FILE: &str = "client.pem";

struct JoinServer {
    config: AggregatorConfig,
    access: ClusterAccess,
    trust: Trust,
    ledger: Arc<dyn Ledger>,
}

#[derive(Debug, thiserror::Error)]
enum JoinError {
    #[error("{0}")]
    Refused(String),
    #[error("this aggregator cannot admit a node now: {0}")]
    Unavailable(#[from] ClusterError),
}

/// Returns the route for the aggregator with `config`, whose directory must be the working directory.
/// It reads the issuer key for each request, so a running aggregator uses one that is added.
pub async fn build_join_router(config: &AggregatorConfig) -> Result<Router, ClusterError> {
    if config.server.tls.is_none() {
        return Ok(Router::new());
    }
    let access = ClusterAccess::from(config);
    let server = JoinServer {
        config: config.clone(),
        trust: access.load_trust()?,
        ledger: access.open_ledger().await?,
        access,
    };
    let router = Router::new().route(JOIN_PATH, post(receive_request));
    Ok(router
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(Arc::new(server)))
}

async fn receive_request(
    State(server): State<Arc<JoinServer>>,
    body: Bytes,
) -> (StatusCode, Vec<u8>) {
    match server.admit_node(&body).await {
        Ok(reply) => (StatusCode::OK, reply.to_bytes()),
        Err(error @ JoinError::Refused(_)) => (StatusCode::FORBIDDEN, error.to_string().into()),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string().into()),
    }
}

impl JoinServer {
    async fn admit_node(&self, body: &[u8]) -> Result<JoinReply, JoinError> {
        let JoinRequest { signed, address } =
            JoinRequest::from_bytes(body).map_err(|error| JoinError::Refused(error.to_string()))?;
        let key = Zeroizing::new(files::read_text(layout::JOIN_ISSUER_KEY_FILE.as_ref())?);
        if !signed.is_authentic(&key) {
            return Err(JoinError::Refused(format!(
                "the token does not match this aggregator's {}",
                layout::JOIN_ISSUER_KEY_FILE
            )));
        }
        let grant = signed.grant;
        let (name, granted_address) = (grant.node.clone()).unwrap_or_else(|| {
            (
                format!("{}-{}", grant.token_name, generate_name_suffix()),
                address.clone(),
            )
        });
        if address != granted_address || !Location::is_valid_address(&address) {
            return Err(JoinError::Refused(format!(
                "{name} cannot have the address {address:?}"
            )));
        }
        self.check_grant(&grant, &name).await?;

        let issuer = Authority::from_delegation(&grant.token_name, &grant.chain_pem, &key)
            .map_err(ClusterError::from)?;
        let lifetime = Duration::from_secs(grant.certificate_seconds.into());
        let mut followed_files = self.read_followed_files()?;
        for (path, usage) in [
            (SERVER_FILE, CertificateUsage::Server),
            (CLIENT_FILE, CertificateUsage::Client),
        ] {
            let issued = issuer
                .issue_expiring(&name, &address, usage, lifetime)
                .map_err(|error| match error {
                    TransportError::NameNotPermitted(_) => JoinError::Refused(error.to_string()),
                    error => ClusterError::from(error).into(),
                })?;
            // A revoked aggregator has the issuer key, and so can authenticate any grant. Only a root's
            // signature on the token's certificate shows that the owners have created it.
            let tls = &self.access.internal_tls;
            if usage == CertificateUsage::Client
                && !(tls.accepts_client_chain(&issued.certificate_pem))
                    .map_err(ClusterError::from)?
            {
                return Err(JoinError::Refused(format!(
                    "token {} has no valid certificate from the TLS authority",
                    grant.token_name
                )));
            }
            followed_files.push((
                path.to_owned(),
                (issued.certificate_pem + &issued.private_key_pem).into(),
            ));
        }
        if grant.node.is_none() {
            tracing::info!(name, address, "an aggregator has joined");
        }
        let settings = self.build_settings(&name)?;
        let ticket = Grant {
            node: Some((name, address)),
            expires_at: get_unix_seconds() + lifetime.as_secs(),
            ..grant
        };
        Ok(JoinReply {
            ticket: SignedGrant::sign(ticket, &key),
            settings,
            followed_files,
            revoked_certificates: self.access.internal_tls.revoked.list_serial_numbers(),
        })
    }

    /// Reads the current policy, since the reply has the receipt key that replaces a revoked node's.
    async fn check_grant(&self, grant: &Grant, node_name: &str) -> Result<(), JoinError> {
        (self
            .access
            .adopt_tls_policy(&*self.ledger, &self.trust)
            .await)
            .map_err(ClusterError::from)?;
        let revoked = self.access.internal_tls.revoked.list_serial_numbers();
        let (token_name, expires_at) = (&grant.token_name, grant.expires_at);
        let reason = if revoked.contains(&derive_serial_number(token_name)) {
            format!("token {token_name} is revoked")
        } else if revoked.contains(&derive_serial_number(node_name)) {
            format!("node {node_name} is revoked")
        } else if revoked.contains(&grant.root_serial_number) {
            format!("the TLS authority of token {token_name} is retired")
        } else if expires_at <= get_unix_seconds() {
            let subject = grant.node.as_ref().map_or(token_name, |(name, _)| name);
            format!("{subject} expired at Unix time {expires_at}")
        } else {
            return Ok(());
        };
        Err(JoinError::Refused(reason))
    }

    fn read_followed_files(&self) -> Result<Vec<(String, Vec<u8>)>, ClusterError> {
        let authorities = read_file(&self.config.internal_tls.authority)?;
        let mut followed_files = vec![(layout::TLS_AUTHORITY_FILE.to_owned(), authorities)];
        if Path::new(ReplicaAddresses::PATH).exists() {
            followed_files.push((
                ReplicaAddresses::PATH.to_owned(),
                read_file(ReplicaAddresses::PATH.as_ref())?,
            ));
        }
        Ok(followed_files)
    }

    fn build_settings(&self, name: &str) -> Result<JoinSettings, ClusterError> {
        let (mut config, mut trust, mut node_files) =
            (self.config.clone(), self.trust.clone(), Vec::new());
        let receipt_key = files::read_key(&config.receipt_key)?.public_key();
        trust.receipt_keys.retain(|key| *key != receipt_key);
        trust.receipt_keys.push(receipt_key);
        let mut copy_file = |path: &mut PathBuf, file_name: String| {
            node_files.push((file_name.clone(), read_file(path)?));
            *path = file_name.into();
            Ok::<_, ClusterError>(())
        };
        copy_file(&mut config.receipt_key, layout::RECEIPT_KEY_FILE.to_owned())?;
        for (index, bucket) in config.buckets.iter_mut().enumerate() {
            copy_file(
                &mut bucket.secret_access_key_file,
                format!("bucket-{index}.key"),
            )?;
            (bucket.authority.iter_mut())
                .try_for_each(|path| copy_file(path, format!("bucket-{index}.pem")))?;
        }
        // Every aggregator must give the same settings, or the loss of one would restart the nodes that renew there.
        set_host_settings(&mut config, ([0; 4], 0).into(), None, 0);
        (config.name, config.trust) = (name.to_owned(), get_host_path(layout::TRUST_FILE));
        config.internal_tls = ClientTls::new(
            layout::TLS_AUTHORITY_FILE.into(),
            CLIENT_FILE.into(),
            CLIENT_FILE.into(),
        );
        config.server.tls = Some(ServerTls {
            certificate: SERVER_FILE.into(),
            private_key: SERVER_FILE.into(),
            client_authority: None,
        });
        Ok(JoinSettings {
            config_toml: files::format_toml(layout::CONFIG_FILE.as_ref(), &config)?,
            trust_toml: trust.to_toml(),
            files: node_files,
        })
    }
}

fn read_file(path: &Path) -> Result<Vec<u8>, ClusterError> {
    fs::read(path).map_err(files::map_io_error("read", path))
}
