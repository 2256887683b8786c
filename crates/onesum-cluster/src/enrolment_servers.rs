//! The files of enrolment servers, and the delegation of their key.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, slice};

use onesum_enrolment::{EnrolmentConfig, IssuerKeys};
use onesum_protocol::{DeviceIdKey, Roster, SigningKey, Trust, generate_secret};
use onesum_transport::pki::CertificateUsage;
use onesum_transport::{ServerConfig, ServerTls};
use zeroize::Zeroizing;

use crate::enrolment::read_device_id_key;
use crate::files::{self, Mode};
use crate::node_files::NodeWriter;
use crate::topology::Placement;
use crate::{ClusterError, Deployment, Host, LinkOptions, Node, Role, layout};

/// How long a delegated key and its credentials last, unless the operator chooses.
pub const DEFAULT_DELEGATION_DAYS: u32 = 365;

/// What [`Deployment::delegate_enrolment`] has written.
#[derive(Debug)]
pub struct DelegationReport {
    /// The replaced key files of the servers that existed.
    pub key_paths: Vec<PathBuf>,
    /// The server that was added, with its host's directory.
    pub new_server: Option<(PathBuf, Node)>,
}

/// Generates the keys of a deployment's enrolment servers, which expire after `validity`.
pub(crate) fn generate_issuer_keys(
    trust: &Trust,
    id_key: DeviceIdKey,
    validity: Duration,
) -> IssuerKeys {
    let expires_at = get_unix_seconds().saturating_add(validity.as_secs());
    let signing_key = SigningKey::generate();
    IssuerKeys::new(trust.task.deployment_id(), &signing_key, expires_at, id_key)
}

impl NodeWriter<'_> {
    /// Every server gets the token in the authority's directory, which is generated for the first.
    pub fn write_enrolment_server(
        &self,
        node: &Placement,
        keys: &IssuerKeys,
    ) -> Result<(), ClusterError> {
        let directory = self.create_node_directory(node)?;
        let authority_directory = self.directory.join(layout::AUTHORITY_DIRECTORY);
        let token = read_or_generate_token(&authority_directory.join(layout::BACKEND_TOKEN_FILE))?;
        let tls = (self.spec.aggregator.tls)
            .then(|| self.write_identity(node, CertificateUsage::Server))
            .transpose()?;
        let tls = tls.map(|tls| ServerTls {
            client_authority: None,
            ..tls
        });
        let config = EnrolmentConfig {
            keys: locate_secret(layout::ISSUER_KEYS_FILE),
            backend_token: locate_secret(layout::BACKEND_TOKEN_FILE),
            verify_url: None,
            directory: layout::DATA_DIRECTORY.into(),
            server: ServerConfig::new(node.get_listen_address(), tls),
        };
        let write_secret = |path: &Path, contents: &[u8]| {
            files::replace_files(&[directory.join(path)], contents, Mode::Secret)
        };
        write_secret(&config.keys, &keys.to_file_bytes())?;
        write_secret(&config.backend_token, token.as_bytes())?;
        files::write_toml(&directory.join(layout::CONFIG_FILE), &config)
    }
}

impl Deployment {
    /// Adds a new delegated key to the roster, removes the expired ones, and gives the new key to every
    /// enrolment server. It adds a server on `host`, or if there is none. The call can be repeated after
    /// a failure.
    pub async fn delegate_enrolment(
        &mut self,
        validity: Duration,
        host: Option<&Host>,
        options: &LinkOptions<'_>,
    ) -> Result<DelegationReport, ClusterError> {
        let key_path = locate_secret(layout::ISSUER_KEYS_FILE);
        let key_paths = Vec::from_iter(
            (self.spec.topology.select_nodes(Role::Enrolment))
                .map(|node| node.resolve_directory(&self.directory).join(&key_path)),
        );
        let new_server = (host.is_some() || key_paths.is_empty())
            .then(|| self.place_node(self.spec.clone(), Role::Enrolment, self.locate_host(host)?))
            .transpose()?;
        let session = self.connect_replicas(options, &[]).await?;
        let staged_path = (self.authority_directory).join(layout::STAGED_ISSUER_KEYS_FILE);
        let keys = self.read_or_generate_keys(&staged_path, validity)?;
        let add_key = |roster: &mut Roster| add_delegated_key(roster, &keys);
        session.plan_roster(add_key).await??;
        files::replace_files(
            slice::from_ref(&staged_path),
            &keys.to_file_bytes(),
            Mode::Secret,
        )?;
        self.change_roster(&session, options, add_key).await?;
        files::replace_files(&key_paths, &keys.to_file_bytes(), Mode::Secret)?;
        let new_server = (new_server.map(|(spec, node)| {
            self.write_node(spec, &node, |writer| {
                writer.write_enrolment_server(&node, &keys)
            })
        }))
        .transpose()?;
        fs::remove_file(&staged_path).map_err(files::map_io_error("remove", &staged_path))?;
        files::sync_filesystem(&self.directory)?;
        Ok(DelegationReport {
            key_paths,
            new_server,
        })
    }

    /// Removes every delegated key but the newest from the roster. Their credentials get no further receipt.
    pub async fn retire_delegated_keys(
        &self,
        options: &LinkOptions<'_>,
    ) -> Result<(), ClusterError> {
        let session = self.connect_replicas(options, &[]).await?;
        let staged_path = (self.authority_directory).join(layout::STAGED_ISSUER_KEYS_FILE);
        if staged_path.exists() {
            let keys = IssuerKeys::read(&staged_path)?;
            let add_key = |roster: &mut Roster| add_delegated_key(roster, &keys);
            (session.require_no_staged_key("delegate-enrolment", &staged_path, add_key)).await?;
        }
        let retire_keys = |roster: &mut Roster| roster.delegated_enrolment_keys.truncate(1);
        self.change_roster(&session, options, retire_keys).await
    }

    fn read_or_generate_keys(
        &self,
        path: &Path,
        validity: Duration,
    ) -> Result<IssuerKeys, ClusterError> {
        if path.exists() {
            let keys = IssuerKeys::read(path)?;
            if get_unix_seconds() < keys.to_delegated_key().expires_at {
                return Ok(keys);
            }
        }
        let id_key =
            read_device_id_key(&self.authority_directory.join(layout::ENROLMENT_KEY_FILE))?;
        Ok(generate_issuer_keys(&self.trust, id_key, validity))
    }
}

/// Makes `keys` the newest delegated key in place of the expired ones, unless `roster` has it.
fn add_delegated_key(roster: &mut Roster, keys: &IssuerKeys) {
    let (new_key, delegated_keys) = (
        keys.to_delegated_key(),
        &mut roster.delegated_enrolment_keys,
    );
    if !delegated_keys.contains(&new_key) {
        delegated_keys.retain(|one| get_unix_seconds() < one.expires_at);
        delegated_keys.insert(0, new_key);
    }
}

fn locate_secret(file_name: &str) -> PathBuf {
    Path::new(layout::ENROLMENT_SECRETS_DIRECTORY).join(file_name)
}

fn read_or_generate_token(path: &Path) -> Result<Zeroizing<String>, ClusterError> {
    if !path.exists() {
        let token = Zeroizing::new(hex::encode(&generate_secret()[..]));
        files::write_new_file(path, token.as_bytes(), Mode::Secret)?;
    }
    files::read_text(path).map(Zeroizing::new)
}

pub(crate) fn get_unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
