//! The server on a real socket and disk, beside a mock of an app's endpoint.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::http::StatusCode;
use axum::{Json, Router, routing};
use onesum_enrolment::{EnrolmentConfig, EnrolmentServer, IssuerKeys};
use onesum_protocol::api::{ErrorCode, Problem, decode_base64, encode_base64};
use onesum_protocol::{
    Credential, DeviceIdKey, Digest, ENROLMENTS_PATH, EnrolmentReply, EnrolmentRequest,
    KeyPossession, Signed, SigningKey,
};
use onesum_testing::{wait_for_value, wait_until_async};
use onesum_transport::{Server, ServerConfig, build_client};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio_util::sync::{CancellationToken, DropGuard};

const DEPLOYMENT_ID: Digest = Digest([1; 32]);
const BACKEND_TOKEN: &str = "0123456789abcdef0123456789abcdef";

fn configure_listener() -> ServerConfig {
    ServerConfig::new(([127, 0, 0, 1], 0).into(), None)
}

/// Replaces the keys, and returns the new signing key.
fn write_keys(config: &EnrolmentConfig, id_seed: u8, expires_at: u64) -> SigningKey {
    let id_key = DeviceIdKey::from_enrolment_key(&SigningKey::from_seed(&[id_seed; 32]));
    let key = SigningKey::generate();
    let keys = IssuerKeys::new(DEPLOYMENT_ID, &key, expires_at, id_key);
    fs::write(&config.keys, keys.to_file_bytes()).unwrap();
    key
}

fn create_files() -> (TempDir, EnrolmentConfig, SigningKey) {
    let directory = TempDir::new().unwrap();
    let config = EnrolmentConfig {
        keys: directory.path().join("issuer.key"),
        backend_token: directory.path().join("token"),
        verify_url: None,
        directory: directory.path().to_owned(),
        server: configure_listener(),
    };
    fs::write(
        &config.backend_token,
        format!("\u{feff}{BACKEND_TOKEN}\r\n"),
    )
    .unwrap();
    let key = write_keys(&config, 1, u64::MAX);
    (directory, config, key)
}

struct RunningServer {
    client: reqwest::Client,
    url: String,
    _guard: DropGuard,
}

impl RunningServer {
    async fn start(config: &EnrolmentConfig) -> Self {
        let server = EnrolmentServer::bind(config.clone()).await.unwrap();
        let (url, shutdown) = (
            format!("http://{}", server.local_address()),
            CancellationToken::new(),
        );
        tokio::spawn(server.serve(shutdown.clone()));
        Self {
            client: build_client(None).unwrap(),
            url,
            _guard: shutdown.drop_guard(),
        }
    }

    async fn send_body(&self, body: impl serde::Serialize) -> Result<Credential, Problem> {
        let request = self.client.put(format!("{}{ENROLMENTS_PATH}", self.url));
        let response = request.json(&body).send().await.unwrap();
        if !response.status().is_success() {
            return Err(response.json().await.unwrap());
        }
        let reply: EnrolmentReply = response.json().await.unwrap();
        let credential: Credential = decode_base64(&reply.credential).unwrap();
        assert_eq!(credential.enrolment.device_id, reply.device_id);
        Ok(credential)
    }

    async fn enrol_key(
        &self,
        key: &SigningKey,
        token: Option<&str>,
    ) -> Result<Credential, Problem> {
        let token = token.map(str::to_owned);
        (self.send_body(EnrolmentRequest::sign(DEPLOYMENT_ID, key, token))).await
    }

    async fn assert_device_count(&self, expected_count: usize) {
        let response = self
            .client
            .get(format!("{}/metrics", self.url))
            .send()
            .await;
        let text = response.unwrap().text().await.unwrap();
        let line = format!("\nonesum_enrolled_devices {expected_count}\n");
        assert!(text.contains(&line), "{text}");
    }
}

#[track_caller]
fn assert_refused(result: Result<Credential, Problem>, code: ErrorCode, detail: &str) {
    let problem = result.unwrap_err();
    assert!(
        problem.code == code && problem.detail.contains(detail),
        "{problem:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_has_one_id_across_requests_servers_and_restarts() {
    let ((_first, config, issuer), (_second, other_config, _)) = (create_files(), create_files());
    let servers = [
        RunningServer::start(&config).await,
        RunningServer::start(&other_config).await,
    ];
    let key = SigningKey::generate();
    let requests = (0..200).map(|index| servers[index % 2].enrol_key(&key, Some(BACKEND_TOKEN)));
    let credentials = futures::future::try_join_all(requests).await.unwrap();
    let ids = BTreeSet::from_iter(credentials.iter().map(|one| one.enrolment.device_id));
    assert_eq!(ids.len(), 1);
    assert!(credentials[0].is_issued_by(issuer.public_key()));
    assert_eq!(credentials[0].enrolment.device_key, key.public_key());
    drop(servers);

    // The register outranks another secret for ids, and admits a renewal without a token.
    write_keys(&config, 2, u64::MAX);
    let server = RunningServer::start(&config).await;
    let renewed = server.enrol_key(&key, None).await.unwrap();
    assert_eq!(renewed.enrolment, credentials[0].enrolment);
    server.assert_device_count(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_without_a_token_or_a_proof_registers_nothing() {
    let (_directory, config, _) = create_files();
    let server = RunningServer::start(&config).await;
    let (key, token) = (SigningKey::generate(), Some(BACKEND_TOKEN.to_owned()));
    let code = ErrorCode::EnrolmentRefused;
    assert_refused(server.enrol_key(&key, None).await, code, "send a token");
    assert_refused(
        server.enrol_key(&key, Some("")).await,
        code,
        "no verify_url",
    );
    assert_refused(
        server.enrol_key(&key, Some(&BACKEND_TOKEN[1..])).await,
        code,
        "no verify_url",
    );

    let foreign = EnrolmentRequest::sign(Digest([2; 32]), &key, token.clone());
    let code = ErrorCode::InvalidSignature;
    assert_refused(server.send_body(foreign).await, code, "another deployment");
    let statement = KeyPossession {
        deployment_id: DEPLOYMENT_ID,
        device_key: key.public_key(),
    };
    let mut forged = Signed::sign(statement, &SigningKey::generate());
    for signer in [forged.signer, key.public_key()] {
        forged.signer = signer;
        let body = json!({"proof": encode_base64(&forged), "token": token});
        assert_refused(server.send_body(body).await, code, "did not sign");
    }
    forged.statement.device_key.0 = [0; 32];
    let body = json!({"proof": encode_base64(&forged), "token": token});
    assert_refused(server.send_body(body).await, code, "strong");

    let code = ErrorCode::BadRequest;
    assert_refused(
        server.send_body(json!({"proof": "?"})).await,
        code,
        "base64",
    );
    assert_refused(server.send_body(json!([])).await, code, "invalid request");
    let long_token = "x".repeat(32 << 10);
    assert_refused(
        server.enrol_key(&key, Some(&long_token)).await,
        code,
        "32768 bytes",
    );
    server.assert_device_count(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_explicit_verdict_of_the_app_admits_a_key_and_only_once() {
    let (key, call_count) = (SigningKey::generate(), Arc::new(AtomicUsize::new(0)));
    let (bound_key, counter) = (key.public_key().to_string(), call_count.clone());
    let verify = async move |Json(query): Json<Value>| {
        counter.fetch_add(1, Ordering::Relaxed);
        let (status, verdict) = match query["attestation"].as_str().unwrap() {
            "bound" => (
                200,
                json!({"accepted": query["public_key"] == bound_key, "reason": "wrong nonce"}),
            ),
            "unbound" => (200, json!({"accepted": true})),
            "page" => (200, json!({"title": "welcome"})),
            "long" => (200, json!({"accepted": true, "reason": "x".repeat(5000)})),
            _ => (500, json!({"accepted": true})),
        };
        (StatusCode::from_u16(status).unwrap(), Json(verdict))
    };
    let app = Server::bind(&configure_listener()).await.unwrap();
    let (_directory, mut config, _) = create_files();
    config.verify_url = Some(
        format!("http://{}/verify", app.local_address())
            .parse()
            .unwrap(),
    );
    let router = Router::new().route("/verify", routing::post(verify));
    tokio::spawn(app.serve(router, CancellationToken::new()));
    let server = RunningServer::start(&config).await;

    let [second_key, third_key] = [(); 2].map(|()| SigningKey::generate());
    let (refused, unavailable) = (ErrorCode::EnrolmentRefused, ErrorCode::Unavailable);
    for (token, code, detail) in [
        ("bound", refused, "wrong nonce"),
        ("page", unavailable, "accepted"),
        ("long", unavailable, "over 4096 bytes"),
        ("error", unavailable, "500"),
    ] {
        assert_refused(
            server.enrol_key(&second_key, Some(token)).await,
            code,
            detail,
        );
    }
    let credential = server.enrol_key(&key, Some("bound")).await.unwrap();
    assert_eq!(server.enrol_key(&key, Some("bound")).await, Ok(credential));
    assert_eq!(call_count.load(Ordering::Relaxed), 5);
    server
        .enrol_key(&second_key, Some("unbound"))
        .await
        .unwrap();
    let replay = server.enrol_key(&third_key, Some("unbound")).await;
    assert_refused(replay, refused, "already enrolled another key");
    server.assert_device_count(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_key_issues_nothing_until_its_file_is_replaced() {
    let (_directory, config, _) = create_files();
    write_keys(&config, 1, 1);
    let (server, key) = (RunningServer::start(&config).await, SigningKey::generate());
    let result = server.enrol_key(&key, Some(BACKEND_TOKEN)).await;
    assert_refused(result, ErrorCode::Unavailable, "onesum delegate-enrolment");
    server.assert_device_count(0).await;
    let issuer = write_keys(&config, 1, u64::MAX);
    let credential =
        wait_for_value(async || server.enrol_key(&key, Some(BACKEND_TOKEN)).await.ok());
    assert!(credential.await.is_issued_by(issuer.public_key()));

    fs::write(&config.backend_token, BACKEND_TOKEN.to_uppercase()).unwrap();
    wait_until_async("the old token is refused", async || {
        let key = SigningKey::generate();
        let result = server.enrol_key(&key, Some(BACKEND_TOKEN)).await;
        result.is_err_and(|problem| problem.code == ErrorCode::EnrolmentRefused)
    })
    .await;
}

#[tokio::test]
async fn a_short_token_or_a_damaged_file_stops_the_start() {
    for (file_name, expected_message) in [
        ("token", "under 32 characters"),
        ("issuer.key", "enrolment server's keys"),
        ("register.sqlite", "not a database"),
    ] {
        let (directory, config, _) = create_files();
        fs::write(directory.path().join(file_name), "damaged contents").unwrap();
        let message = EnrolmentServer::bind(config)
            .await
            .err()
            .unwrap()
            .to_string();
        assert!(
            message.contains(file_name) && message.contains(expected_message),
            "{message}"
        );
    }
}
