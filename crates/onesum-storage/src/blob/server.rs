//! `onesum store`: an authenticated HTTP front on a directory backend.
//!
//! Invariant: a PUT is acknowledged only once content with the digest in its name is durable. Each
//! request names a label, and the server keeps no state, so it notices a swapped disk at once.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::header::CONTENT_LENGTH;
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use onesum_transport::{ConnectionHandle, Server, ServerConfig, format_error_chain, stream_body};
use serde::{Deserialize, Serialize};
use tokio_util::io::StreamReader;
use tokio_util::sync::CancellationToken;

use super::backend::{DirectoryBackend, DirectoryVolume};
use super::name::parse_list_directory;
use super::wire::{
    BLOBS_PATH, ERROR_HEADER, LABEL_PATH, LIST_PATH, RANGES_PATH, VOLUME_HEADER, format_error,
    format_label, parse_condition, parse_label,
};
use super::{Backend, BackendError, BlobError, BlobName, MAX_BLOB_SIZE};
use crate::{ParseError, Volume};

/// The configuration of a store server.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// The listening socket. Any address but loopback requires mutual TLS.
    pub server: ServerConfig,
    /// The directory that holds the blobs. It serves none until a command has labelled it.
    pub directory: PathBuf,
}

/// A bound store server.
pub struct StoreServer {
    extra_routes: Router,
    server: Server,
    directory: PathBuf,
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
            directory: config.directory.clone(),
            extra_routes: Router::new(),
        })
    }

    /// Returns the set of client certificates that this server refuses.
    pub fn get_revoked_certificates(&self) -> onesum_transport::RevokedCertificates {
        self.server.get_revoked_certificates()
    }

    /// Serves `extra_routes` as well.
    pub fn set_extra_routes(&mut self, extra_routes: Router) {
        self.extra_routes = extra_routes;
    }

    /// Returns the bound address, with the port that the kernel selected.
    pub fn get_local_address(&self) -> std::net::SocketAddr {
        self.server.local_address()
    }

    /// Serves until `shutdown` is cancelled and the requests in flight have finished. Dropping the
    /// future instead closes every connection.
    pub async fn serve(self, shutdown: CancellationToken) -> Result<(), BlobError> {
        tracing::info!(address = %self.get_local_address(), directory = %self.directory.display(), "serving blobs");
        let router = Router::new()
            .route(
                &format!("{BLOBS_PATH}/{{*name}}"),
                get(get_blob).put(put_blob).delete(delete_blob),
            )
            .route(&format!("{RANGES_PATH}/{{*name}}"), get(get_range))
            .route(LIST_PATH, get(list_blobs))
            .route(LABEL_PATH, get(get_label).put(put_label))
            .route("/healthz", get(check_health))
            .with_state(DirectoryVolume::new(&self.directory))
            .merge(self.extra_routes);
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

/// The blobs, if the volume has the label that the request names.
struct NamedBackend(DirectoryBackend);

impl FromRequestParts<DirectoryVolume> for NamedBackend {
    type Rejection = Rejection;

    async fn from_request_parts(
        request: &mut Parts,
        volume: &DirectoryVolume,
    ) -> Result<Self, Rejection> {
        let label = parse_label(get_volume_header(&request.headers)?)?;
        Ok(Self(volume.open_directory_backend(label)))
    }
}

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
    NamedBackend(backend): NamedBackend,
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
    NamedBackend(backend): NamedBackend,
    Path(name): Path<String>,
) -> Result<Response, Rejection> {
    send_content(&backend, &name, None).await
}

async fn get_range(
    NamedBackend(backend): NamedBackend,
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
    NamedBackend(backend): NamedBackend,
    Path(name): Path<String>,
) -> Result<StatusCode, Rejection> {
    backend.delete(&name.parse()?).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn list_blobs(
    NamedBackend(backend): NamedBackend,
    Query(query): Query<ListQuery>,
) -> Result<String, Rejection> {
    let names = backend
        .list(parse_list_directory(&query.directory)?)
        .await?;
    Ok(names.iter().map(|name| format!("{name}\n")).collect())
}

async fn get_label(State(volume): State<DirectoryVolume>) -> Result<String, Rejection> {
    Ok(format_label(volume.read_label().await?) + "\n")
}

async fn put_label(
    State(volume): State<DirectoryVolume>,
    headers: HeaderMap,
    body: String,
) -> Result<StatusCode, Rejection> {
    let condition = parse_condition(get_volume_header(&headers)?)?;
    let label = body.trim_end().parse()?;
    volume.write_label(label, condition).await?;
    tracing::info!(%label, "labelled the volume");
    Ok(StatusCode::NO_CONTENT)
}

/// A full or read-only disk is unhealthy. An unlabelled one is healthy, so that a command can reach
/// the server to format it.
async fn check_health(State(volume): State<DirectoryVolume>) -> Result<&'static str, Rejection> {
    volume.check_disk().await?;
    Ok("ok\n")
}

fn get_volume_header(headers: &HeaderMap) -> Result<&str, Rejection> {
    let value = headers.get(VOLUME_HEADER);
    (value.and_then(|value| value.to_str().ok())).ok_or_else(|| {
        let message = format!("the header {VOLUME_HEADER} is required");
        Rejection::Request(StatusCode::BAD_REQUEST, message)
    })
}

impl From<ParseError> for Rejection {
    fn from(error: ParseError) -> Self {
        Self::Request(StatusCode::BAD_REQUEST, error.to_string())
    }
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
        let error = match self {
            Self::Request(status, message) => return (status, message).into_response(),
            Self::Backend(error) => error,
        };
        let status = match error {
            BackendError::Missing => StatusCode::NOT_FOUND,
            BackendError::Corrupt => StatusCode::UNPROCESSABLE_ENTITY,
            BackendError::WrongLabel(_) | BackendError::NotEmpty(_) => StatusCode::CONFLICT,
            BackendError::Timeout(_) | BackendError::Failed(_) => {
                tracing::warn!(%error, "request failed");
                StatusCode::SERVICE_UNAVAILABLE
            }
        };
        let header = format_error(&error).map(|kind| [(ERROR_HEADER, kind)]);
        (status, header, error.to_string()).into_response()
    }
}
