//! Gets a device's credential from an enrolment server, for a key that never leaves the device.

use std::collections::BTreeSet;
use std::path::Path;

use onesum_protocol::api::decode_base64;
use onesum_protocol::{Credential, EnrolmentReply, EnrolmentRequest, PublicKey, Task, Trust};

use crate::reply::parse_json;
use crate::{DeviceError, DeviceFile, RequestError, check_status};

/// The exchange with an enrolment server, for a caller with its own HTTP stack.
pub struct EnrolmentExchange {
    body: Vec<u8>,
    device_key: PublicKey,
    task: Task,
}

impl EnrolmentExchange {
    /// Signs a request with the key in the device file at `path`, which is generated if the file is absent.
    pub fn prepare(path: &Path, trust: &Trust, token: Option<String>) -> Result<Self, DeviceError> {
        let key = DeviceFile::read_or_generate_key(path)?;
        let request = EnrolmentRequest::sign(trust.task.deployment_id(), &key, token);
        Ok(Self {
            body: serde_json::to_vec(&request).expect("strings always serialize"),
            device_key: key.public_key(),
            task: trust.task.clone(),
        })
    }

    /// The JSON to `PUT` to [`ENROLMENTS_PATH`](onesum_protocol::ENROLMENTS_PATH). It is safe to repeat.
    pub fn body(&self) -> &[u8] {
        &self.body
    }

    /// Returns the credential in the server's reply, for [`DeviceFile::install_credential`]. It refuses one whose
    /// issuer the chain of `trust` has retired. An unknown issuer may be of a later link.
    pub fn parse_reply(&self, status: u16, body: &[u8]) -> Result<Credential, RequestError> {
        let reply: EnrolmentReply = parse_json(check_status(status, body)?)?;
        let credential: Credential = decode_base64(&reply.credential)?;
        if credential.enrolment.device_key != self.device_key {
            return Err(RequestError::MisaddressedCredential);
        }
        if self.is_issuer_retired(&credential) {
            return Err(RequestError::RetiredIssuer);
        }
        Ok(credential)
    }

    fn is_issuer_retired(&self, credential: &Credential) -> bool {
        let mut keys = BTreeSet::new();
        for signed in self.task.links() {
            let roster = &signed.link.proposal.roster;
            keys.extend(roster.delegated_enrolment_keys.iter().map(|one| one.key.0));
            keys.extend(roster.enrolment_keys.iter().map(|key| key.0));
        }
        !self.task.accepts_credential(credential)
            && (keys.into_iter()).any(|key| credential.is_issued_by(PublicKey(key)))
    }
}

/// Enrols the key in the device file at `path` with the enrolment servers at `urls`, and stores the
/// credential there. A missing file is created. For an enrolled device, this renews the credential.
///
/// `token` is the app's attestation, or the backend's token. The call is safe to repeat after any failure.
#[cfg(feature = "network")]
pub async fn enroll_device(
    path: &Path,
    trust: &Trust,
    urls: Vec<url::Url>,
    token: Option<String>,
    options: crate::ClientOptions,
) -> Result<DeviceFile, crate::ClientError> {
    use onesum_runtime::run_blocking;

    use crate::Transport;

    // The request has the token, so it must reach no certificate that the device's latest policy has ended.
    let (first_trust, device_path) = (trust.clone(), path.to_owned());
    let load_trust = move || match DeviceFile::open(device_path) {
        Ok(device) => crate::load_latest_trust(&device, &first_trust),
        // A device without a credential has stored no chain, and `prepare` reports a damaged file.
        Err(_) => Ok(first_trust),
    };
    let trust = run_blocking(load_trust).await?;
    // An app's backend may forward the request, and has a public certificate.
    let transport = crate::HttpTransport::for_downloads(trust.current_tls_authority(), &urls)?;
    if let Some(policy) = trust.policy() {
        transport.apply_policy(policy);
    }
    let servers = crate::Aggregators::new(urls, std::sync::Arc::new(transport), options)?;
    let (path, key_path) = (path.to_owned(), path.to_owned());
    let exchange = run_blocking(move || EnrolmentExchange::prepare(&key_path, &trust, token));
    let exchange = exchange.await?;
    let parse = |status, body: &[u8]| exchange.parse_reply(status, body);
    let body = exchange.body.clone().into();
    let credential = (servers.put(onesum_protocol::ENROLMENTS_PATH, body, parse)).await?;
    Ok(run_blocking(move || DeviceFile::install_credential(path, credential)).await?)
}
