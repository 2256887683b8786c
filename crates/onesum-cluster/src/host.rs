//! The machines of a deployment: their addresses and zones.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use onesum_storage::Zone;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::layout::HOSTS_DIRECTORY;
use crate::{ClusterError, Role, files};

/// A machine, as a `[[host]]` table of a hosts file describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// The name of the host's directory: letters, digits, `-`, `_` and `.`.
    pub name: String,
    /// The DNS name or IP address at which other hosts reach it.
    pub address: String,
    /// The local address to bind. The default is `address` if that is an IP address, else 0.0.0.0.
    pub listen: Option<IpAddr>,
    /// The failure domain, whose hosts may be lost together. The default is `name`.
    pub zone: Option<Zone>,
    /// One entry per node on the host.
    pub roles: Vec<Role>,
}

impl Host {
    /// Reads a hosts file.
    pub fn read_all(path: &Path) -> Result<Vec<Self>, ClusterError> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct HostsFile {
            host: Vec<Host>,
        }
        Ok(files::read_toml::<HostsFile>(path)?.host)
    }
}

/// A host that has been validated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Location {
    /// The host's directory, relative to the deployment's; empty on one host.
    pub directory: PathBuf,
    /// A DNS name or IP address, without brackets.
    pub address: String,
    pub listen: IpAddr,
    /// The zone that the operator declared.
    pub zone: Option<Zone>,
}

impl Location {
    pub fn for_one_host() -> Self {
        let listen = IpAddr::from(Ipv4Addr::LOCALHOST);
        Self {
            directory: PathBuf::new(),
            address: listen.to_string(),
            listen,
            zone: None,
        }
    }

    pub fn for_separate_host(host: &Host) -> Result<Self, ClusterError> {
        let Host { name, address, .. } = host;
        // A host's name is also its default zone.
        if name.starts_with('.') || name.parse::<Zone>().is_err() {
            return Err(ClusterError::InvalidOption(format!(
                "host name {name:?} must consist of 1 to 253 letters, digits, '-', '_' and '.', and not start with '.'"
            )));
        }
        if !Self::is_valid_address(address) {
            return Err(ClusterError::InvalidOption(format!(
                "address {address:?} of host {name} must be the DNS name or IP address at which other hosts reach it, without a scheme or port"
            )));
        }
        Ok(Self {
            directory: Path::new(HOSTS_DIRECTORY).join(name),
            address: address.clone(),
            listen: host
                .listen
                .or(address.parse().ok())
                .unwrap_or(Ipv4Addr::UNSPECIFIED.into()),
            zone: host.zone.clone(),
        })
    }

    /// Whether `address` is a specific IP address or a DNS name, as a certificate can hold it.
    pub fn is_valid_address(address: &str) -> bool {
        match address.parse::<IpAddr>() {
            Ok(ip_address) => !ip_address.is_unspecified(),
            Err(_) => {
                matches!(url::Host::parse(address), Ok(url::Host::Domain(name)) if name.eq_ignore_ascii_case(address))
            }
        }
    }

    /// Whether both have one DNS name or IP address, in any spelling, or one binds the other's
    /// address. Names are not resolved: the machine that runs `init` may be offline.
    pub fn is_same_machine(&self, other: &Self) -> bool {
        let is_reached_at = |host: &Self, address: String| {
            host.normalize_address() == address || host.listen.to_canonical().to_string() == address
        };
        is_reached_at(self, other.normalize_address())
            || is_reached_at(other, self.normalize_address())
    }

    fn normalize_address(&self) -> String {
        let name = self.address.trim_end_matches('.').to_ascii_lowercase();
        match name.parse::<IpAddr>() {
            Ok(ip_address) => ip_address.to_canonical().to_string(),
            Err(_) if name == "localhost" => Ipv4Addr::LOCALHOST.to_string(),
            Err(_) => name,
        }
    }

    /// Returns the host's name, which is empty on one host.
    pub fn get_name(&self) -> String {
        let name = self.directory.file_name().unwrap_or_default();
        name.to_string_lossy().into_owned()
    }

    pub fn is_separate_host(&self) -> bool {
        self.directory.starts_with(HOSTS_DIRECTORY)
    }

    pub fn resolve_directory(&self, deployment_directory: &Path) -> PathBuf {
        deployment_directory
            .components()
            .chain(self.directory.components())
            .collect()
    }

    /// Returns the names under which the host's nodes are reached.
    pub fn list_certificate_names(&self) -> Vec<String> {
        let mut names = BTreeSet::from([self.address.clone()]);
        // etcd checks a peer's source address, which is 127.0.0.1 for every loopback destination.
        if self.listen.is_loopback() {
            names.extend([Ipv4Addr::LOCALHOST.to_string(), "localhost".to_owned()]);
        }
        names.into_iter().collect()
    }

    pub fn build_url(&self, port: u16, uses_tls: bool) -> Result<Url, ClusterError> {
        let scheme = if uses_tls { "https" } else { "http" };
        let text = match self.address.parse() {
            Ok(ip_address) => format!("{scheme}://{}", SocketAddr::new(ip_address, port)),
            Err(_) => format!("{scheme}://{}:{port}", self.address),
        };
        Url::parse(&text).map_err(|error| ClusterError::InvalidOption(format!("{text}: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_host(name: &str, address: &str) -> Host {
        Host {
            name: name.to_owned(),
            address: address.to_owned(),
            listen: None,
            zone: None,
            roles: Vec::new(),
        }
    }

    #[test]
    fn host_names_and_addresses_are_validated() {
        for (name, address) in [
            ("../a", "a.test"),
            ("", "a.test"),
            ("a", "a.test:80"),
            ("a", "https://a.test"),
            ("a", "0.0.0.0"),
        ] {
            assert!(
                Location::for_separate_host(&build_host(name, address)).is_err(),
                "{name} {address}"
            );
        }
        let location = Location::for_separate_host(&build_host("a", "fd00::1")).unwrap();
        assert_eq!(
            location.build_url(7400, true).unwrap().as_str(),
            "https://[fd00::1]:7400/"
        );
    }
}
