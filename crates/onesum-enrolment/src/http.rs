//! The server's routes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::{Json, Router};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{ENROLMENTS_PATH, EnrolmentReply, MAX_ENROLMENT_REQUEST_BYTES};
use onesum_transport::{Server, read_body};
use tokio_util::sync::CancellationToken;

use crate::issuer::Issuer;
use crate::metrics::ISSUED_LABEL;
use crate::{EnrolmentConfig, EnrolmentError};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// An enrolment server that has its port and its register.
pub struct EnrolmentServer {
    server: Server,
    issuer: Arc<Issuer>,
}

impl EnrolmentServer {
    /// Reads the files that `config` names, and binds its address.
    pub async fn bind(config: EnrolmentConfig) -> Result<Self, EnrolmentError> {
        let server_config = config.server.clone();
        Ok(Self {
            issuer: Issuer::open(config)?.into(),
            server: Server::bind(&server_config).await?,
        })
    }

    /// The address that the server listens on.
    pub fn local_address(&self) -> SocketAddr {
        self.server.local_address()
    }

    /// Serves until `shutdown`, and then finishes the requests in progress.
    pub async fn serve(self, shutdown: CancellationToken) {
        let router = Router::new()
            .route(ENROLMENTS_PATH, put(handle_enrolment))
            .route("/readyz", get(handle_readiness))
            .route("/metrics", get(handle_metrics))
            .fallback(async || {
                let detail = "no such route; this is an enrolment server, not an aggregator";
                reply_with_problem(Problem::new(ErrorCode::NotFound, detail))
            })
            .with_state(self.issuer.clone());
        tokio::select! {
            () = self.server.serve(router, shutdown) => {}
            () = follow_secrets(self.issuer) => {}
        }
    }
}

async fn follow_secrets(issuer: Arc<Issuer>) {
    let mut has_failed = false;
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let issuer = issuer.clone();
        let result = tokio::task::spawn_blocking(move || issuer.reload_secrets()).await;
        if let (Ok(Err(error)), false) = (&result, has_failed) {
            tracing::warn!("{error}; the last keys stay in use");
        }
        has_failed = matches!(result, Ok(Err(_)));
    }
}

async fn handle_enrolment(State(issuer): State<Arc<Issuer>>, body: Body) -> Response {
    let result = enrol_device(&issuer, body).await;
    let label = (result.as_ref()).map_or_else(|problem| problem.code.into(), |_| ISSUED_LABEL);
    issuer.metrics.requests.with_label_values(&[label]).inc();
    match result {
        Ok(reply) => ([(CACHE_CONTROL, "no-store")], Json(reply)).into_response(),
        Err(problem) => reply_with_problem(problem),
    }
}

async fn enrol_device(issuer: &Issuer, body: Body) -> Result<EnrolmentReply, Problem> {
    let body = (read_body(body, MAX_ENROLMENT_REQUEST_BYTES).await)
        .map_err(|error| Problem::new(ErrorCode::BadRequest, error))?;
    let request = serde_json::from_slice(&body).map_err(|error| {
        Problem::new(ErrorCode::BadRequest, format!("invalid request: {error}"))
    })?;
    issuer.enrol_device(&request).await
}

async fn handle_readiness(State(issuer): State<Arc<Issuer>>) -> Response {
    (issuer.check_expiry()).map_or_else(reply_with_problem, |()| "ready\n".into_response())
}

async fn handle_metrics(State(issuer): State<Arc<Issuer>>) -> Response {
    let content_type = [(CONTENT_TYPE, prometheus::TEXT_FORMAT)];
    (content_type, issuer.metrics.format_text()).into_response()
}

fn reply_with_problem(problem: Problem) -> Response {
    let status = StatusCode::from_u16(problem.status).unwrap_or(StatusCode::SERVICE_UNAVAILABLE);
    let content_type = [(CONTENT_TYPE, "application/problem+json")];
    (status, content_type, Json(problem)).into_response()
}
