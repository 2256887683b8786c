//! `onesum store`: an authenticated HTTP front on a directory backend.
//!
//! Invariant: a PUT is acknowledged only once content with the digest in its name is durable.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use onesum_transport::{ConnectionHandle, Server, ServerConfig, format_error_chain, stream_body};
use serde::{Deserialize, Serialize};
use tokio_util::io::StreamReader;
use tokio_util::sync::CancellationToken;

use super::backend::DirectoryBackend;
use super::name::{get_health_blob, parse_list_directory};
use super::{Backend, BackendError, BlobError, BlobName, MAX_BLOB_SIZE};

pub(super) const BLOBS_PATH: &str = "/v1/blobs";
pub(super) const RANGES_PATH: &str = "/v1/ranges";
pub(super) const LIST_PATH: &str = "/v1/list";
/// Marks a 404 response as the answer that the blob does not exist.
pub(super) const MISSING_HEADER: &str = "onesum-blob-missing";

/// The configuration of a store server.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// The listening socket. Any address but loopback requires mutual TLS.
    pub server: ServerConfig,
    /// The directory that holds the blobs. It is created if absent.
    pub directory: PathBuf,
}

/// A bound store server.
pub struct StoreServer {
    server: Server,
    backend: Arc<DirectoryBackend>,
}

/// Serves `config.directory` until `shutdown` is cancelled and the requests in flight have finished.
pub async fn run_store(config: StoreConfig, shutdown: CancellationToken) -> Result<(), BlobError> {
    StoreServer::bind(&config).await?.serve(shutdown).await
}

impl StoreServer {
    /// Checks `config` and binds its address.
    pub async fn bind(config: &StoreConfig) -> Result<Self, BlobError> {
        let ServerConfig { listen, tls, .. } = &config.server;
        let authenticates_clients = tls
            .as_ref()
            .is_some_and(|tls| tls.client_authority.is_some());
        if !authenticates_clients && !listen.ip().is_loopback() {
            return Err(BlobError::Configuration(format!(
                "anyone who can reach {listen} could delete blobs; set server.tls.client_authority, \
                 or listen on a loopback address"
            )));
        }
        let server = Server::bind(&config.server).await;
        Ok(Self {
            server: server.map_err(|error| BlobError::Configuration(format_error_chain(&error)))?,
            backend: Arc::new(DirectoryBackend::new(&config.directory)),
        })
    }

    /// Returns the bound address, with the port that the kernel selected.
    pub fn get_local_address(&self) -> std::net::SocketAddr {
        self.server.local_address()
    }

    /// Serves until `shutdown` is cancelled and the requests in flight have finished. Dropping the
    /// future instead closes every connection.
    pub async fn serve(self, shutdown: CancellationToken) -> Result<(), BlobError> {
        tracing::info!(address = %self.get_local_address(), directory = self.backend.get_name(), "serving blobs");
        let router = Router::new()
            .route(
                &format!("{BLOBS_PATH}/{{*name}}"),
                get(get_blob).put(put_blob).delete(delete_blob),
            )
            .route(&format!("{RANGES_PATH}/{{*name}}"), get(get_range))
            .route(LIST_PATH, get(list_blobs))
            .route("/healthz", get(check_health))
            .with_state(self.backend);
        // With more threads, each part of a body wakes an idle one, which adds about 30% to the
        // CPU time of a put. Hashing and file I/O still run on threads of their own.
        let serving = self
            .server
            .serve_isolated(router, shutdown, NonZeroUsize::MIN);
        serving
            .await
            .map_err(|error| BlobError::Configuration(error.to_string()))
    }
}

type BackendState = State<Arc<DirectoryBackend>>;

/// An error response.
enum Rejection {
    Request(StatusCode, String),
    Backend(BackendError),
}

#[derive(Deserialize)]
struct ListQuery {
    directory: String,
}

async fn put_blob(
    State(backend): BackendState,
    Path(name): Path<String>,
    Extension(connection): Extension<ConnectionHandle>,
    body: Body,
) -> Result<StatusCode, Rejection> {
    let name: BlobName = name.parse()?;
    let Some(size) = body.size_hint().exact() else {
        return Err(Rejection::Request(
            StatusCode::LENGTH_REQUIRED,
            "Content-Length is required".into(),
        ));
    };
    if size > MAX_BLOB_SIZE as u64 {
        return Err(BlobError::TooLarge(size as usize).into());
    }
    // The credential is the client's TLS certificate.
    connection.start_upload();
    let body = StreamReader::new(stream_body(body));
    backend.put_stream(name, size as usize, body).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn get_blob(
    State(backend): BackendState,
    Path(name): Path<String>,
) -> Result<Response, Rejection> {
    send_content(&backend, &name, None).await
}

async fn get_range(
    State(backend): BackendState,
    Path(name): Path<String>,
    Query(range): Query<Range<usize>>,
) -> Result<Response, Rejection> {
    send_content(&backend, &name, Some(range)).await
}

async fn send_content(
    backend: &DirectoryBackend,
    name: &str,
    range: Option<Range<usize>>,
) -> Result<Response, Rejection> {
    let (size, chunks) = backend.get_stream(name.parse()?, range).await?;
    Ok(([(CONTENT_LENGTH, size)], Body::from_stream(chunks)).into_response())
}

async fn delete_blob(
    State(backend): BackendState,
    Path(name): Path<String>,
) -> Result<StatusCode, Rejection> {
    backend.delete(&name.parse()?).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn list_blobs(
    State(backend): BackendState,
    Query(query): Query<ListQuery>,
) -> Result<String, Rejection> {
    let names = backend
        .list(parse_list_directory(&query.directory)?)
        .await?;
    Ok(names.iter().map(|name| format!("{name}\n")).collect())
}

/// Makes a small durable write, so that a full or read-only disk is unhealthy.
async fn check_health(State(backend): BackendState) -> Result<&'static str, Rejection> {
    let (name, content) = get_health_blob();
    backend.put(&name, content).await?;
    Ok("ok\n")
}

impl From<BlobError> for Rejection {
    fn from(error: BlobError) -> Self {
        let status = match error {
            BlobError::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            _ => StatusCode::BAD_REQUEST,
        };
        Self::Request(status, error.to_string())
    }
}

impl From<BackendError> for Rejection {
    fn from(error: BackendError) -> Self {
        Self::Backend(error)
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        match self {
            Self::Request(status, message) => (status, message).into_response(),
            Self::Backend(error @ BackendError::Missing) => (
                StatusCode::NOT_FOUND,
                [(MISSING_HEADER, "1")],
                error.to_string(),
            )
                .into_response(),
            Self::Backend(error @ BackendError::Corrupt) => {
                (StatusCode::UNPROCESSABLE_ENTITY, error.to_string()).into_response()
            }
            Self::Backend(error) => {
                tracing::warn!(%error, "request failed");
                (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response()
            }
        }
    }
}
