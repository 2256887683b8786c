//! Asks the app's own endpoint whether an attestation admits a key.

use std::time::Duration;

use onesum_protocol::PublicKey;
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_transport::{TransportError, format_error_chain};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use url::Url;

use crate::EnrolmentError;

/// Shorter than a client's wait for its reply, so that the client learns the cause.
const TIMEOUT: Duration = Duration::from_secs(4);

const MAX_CONCURRENT_CALLS: usize = 2048;

const MAX_REPLY_BYTES: usize = 4096;

#[derive(Serialize)]
struct Query<'a> {
    public_key: PublicKey,
    attestation: &'a str,
}

/// An endpoint must say so to admit a key, since a wrong URL may well answer 200.
#[derive(Deserialize)]
struct Verdict {
    accepted: bool,
    reason: Option<String>,
}

pub(crate) struct AttestationHook {
    client: reqwest::Client,
    url: Url,
    permits: Semaphore,
}

impl AttestationHook {
    pub fn new(url: Url) -> Result<Self, EnrolmentError> {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .timeout(TIMEOUT);
        let builder = match url.scheme() {
            "https" => builder,
            "http" => builder.tls_certs_only([]),
            _ => return Err(EnrolmentError::VerifyUrl),
        };
        Ok(Self {
            client: builder.build().map_err(TransportError::Client)?,
            url,
            permits: Semaphore::new(MAX_CONCURRENT_CALLS),
        })
    }

    pub async fn check_attestation(
        &self,
        public_key: PublicKey,
        attestation: &str,
    ) -> Result<(), Problem> {
        let _permit = self.permits.try_acquire().map_err(|_| {
            let detail = format!("{MAX_CONCURRENT_CALLS} attestations are waiting for verify_url");
            Problem::new(ErrorCode::Overloaded, detail)
        })?;
        let query = Query {
            public_key,
            attestation,
        };
        let verdict = self.fetch_verdict(&query).await.map_err(|reason| {
            let detail = format!("verify_url gave no verdict: {reason}");
            Problem::new(ErrorCode::Unavailable, detail)
        })?;
        if verdict.accepted {
            return Ok(());
        }
        let reason = verdict.reason.as_deref().unwrap_or("it gave no reason");
        let detail = format!("the app refused the attestation: {reason}");
        Err(Problem::new(ErrorCode::EnrolmentRefused, detail))
    }

    /// The error omits the URL, which may hold a password.
    async fn fetch_verdict(&self, query: &Query<'_>) -> Result<Verdict, String> {
        let describe = |error: reqwest::Error| format_error_chain(&error.without_url());
        let request = self.client.post(self.url.clone()).json(query);
        let mut response = request.send().await.map_err(describe)?;
        if response.status() != reqwest::StatusCode::OK {
            return Err(format!("HTTP status {}; expected 200", response.status()));
        }
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(describe)? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_REPLY_BYTES {
                return Err(format!("its reply has over {MAX_REPLY_BYTES} bytes"));
            }
        }
        serde_json::from_slice(&body)
            .map_err(|_| r#"expected a JSON object with the boolean "accepted""#.to_owned())
    }
}
