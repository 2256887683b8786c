//! Decides one enrolment.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use onesum_protocol::api::{ErrorCode, Problem, encode_base64};
use onesum_protocol::{
    Credential, Enrolment, EnrolmentReply, EnrolmentRequest, PossessionError, PublicKey, SigningKey,
};
use parking_lot::RwLock;

use crate::attestation::AttestationHook;
use crate::keys::{hash_token, read_backend_token};
use crate::metrics::Metrics;
use crate::register::{NewDevice, Register, RegisterError};
use crate::{EnrolmentConfig, EnrolmentError, IssuerKeys};

/// The contents of the files that the operator may replace.
struct Secrets {
    keys: IssuerKeys,
    signing_key: SigningKey,
    backend_token_hash: blake3::Hash,
}

impl Secrets {
    fn read(config: &EnrolmentConfig, metrics: &Metrics) -> Result<Arc<Self>, EnrolmentError> {
        let keys = IssuerKeys::read(&config.keys)?;
        let backend_token_hash = read_backend_token(&config.backend_token)?;
        metrics.key_expiry.set(keys.expires_at as f64);
        Ok(Arc::new(Self {
            signing_key: keys.to_signing_key(),
            keys,
            backend_token_hash,
        }))
    }
}

pub(crate) struct Issuer {
    config: EnrolmentConfig,
    secrets: RwLock<Arc<Secrets>>,
    hook: Option<AttestationHook>,
    register: Register,
    pub metrics: Metrics,
}

impl Issuer {
    pub fn open(config: EnrolmentConfig) -> Result<Self, EnrolmentError> {
        let metrics = Metrics::new();
        Ok(Self {
            secrets: Secrets::read(&config, &metrics)?.into(),
            hook: (config.verify_url.clone().map(AttestationHook::new)).transpose()?,
            register: Register::open(&config.directory, metrics.device_count.clone())?,
            config,
            metrics,
        })
    }

    /// Reads the keys and the backend's token again. After an error, the last ones stay in use.
    pub fn reload_secrets(&self) -> Result<(), EnrolmentError> {
        *self.secrets.write() = Secrets::read(&self.config, &self.metrics)?;
        Ok(())
    }

    pub fn check_expiry(&self) -> Result<(), Problem> {
        if get_unix_seconds() < self.secrets.read().keys.expires_at {
            return Ok(());
        }
        let detail = "this server's delegated key has expired; run `onesum delegate-enrolment`";
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }

    pub async fn enrol_device(
        &self,
        request: &EnrolmentRequest,
    ) -> Result<EnrolmentReply, Problem> {
        self.check_expiry()?;
        let secrets = self.secrets.read().clone();
        let device_key = (request.verify_proof(secrets.keys.deployment_id)).map_err(|error| {
            let code = match error {
                PossessionError::Malformed(_) => ErrorCode::BadRequest,
                _ => ErrorCode::InvalidSignature,
            };
            Problem::new(code, error)
        })?;
        let enrolment = (self.register_key(&secrets, device_key, request.token.as_deref())).await?;
        let credential = Credential::sign(&secrets.signing_key, enrolment);
        Ok(EnrolmentReply {
            credential: encode_base64(&credential),
            device_id: enrolment.device_id,
            expires_at: secrets.keys.expires_at,
        })
    }

    /// Returns the enrolment of a key that is registered, or that `token` admits.
    async fn register_key(
        &self,
        secrets: &Secrets,
        device_key: PublicKey,
        token: Option<&str>,
    ) -> Result<Enrolment, Problem> {
        let refuse = |detail| Problem::new(ErrorCode::EnrolmentRefused, detail);
        let mut token_hash = token.map(hash_token);
        if token_hash == Some(secrets.backend_token_hash) {
            token_hash = None;
        } else if let Some(enrolment) = self.register.find_or_add(device_key, None).await? {
            return Ok(enrolment);
        } else {
            let token = token.ok_or_else(|| refuse("the key is not registered; send a token"))?;
            let hook = (self.hook.as_ref()).ok_or_else(|| {
                refuse("the token is not the backend_token, and the server has no verify_url")
            })?;
            hook.check_attestation(device_key, token).await?;
        }
        let new_device = NewDevice {
            device_id: secrets.keys.id_key.derive_id(device_key),
            token_hash,
            unix_seconds: get_unix_seconds(),
        };
        let enrolment = self.register.find_or_add(device_key, Some(new_device));
        Ok(enrolment.await?.ok_or(RegisterError::Unavailable)?)
    }
}

impl From<RegisterError> for Problem {
    fn from(error: RegisterError) -> Self {
        let code = match error {
            RegisterError::ReplayedToken => ErrorCode::EnrolmentRefused,
            RegisterError::Unavailable => ErrorCode::Unavailable,
        };
        Self::new(code, error)
    }
}

fn get_unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
