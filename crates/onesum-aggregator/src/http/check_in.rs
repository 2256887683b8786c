//! The requests of a device that has no round yet.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::{get, put};
use onesum_protocol::api::{CHECK_IN_MAX_AGE, CHECK_IN_PATH};
use onesum_protocol::{Document, Reservation};

use super::reply::{RoundPath, read_request_body, reject_request};
use crate::request_error::RequestResult;
use crate::reservations::Reserver;

const HEADERS: [(axum::http::HeaderName, &str); 2] = [
    (CONTENT_TYPE, "application/json"),
    // The reply's times are relative, so a cache that has lost its origin must not serve it.
    (
        CACHE_CONTROL,
        "public, max-age=1, must-revalidate, stale-if-error=0, no-transform",
    ),
];
const _: () = assert!(CHECK_IN_MAX_AGE.as_secs() == 1);

/// More than a reservation has.
const MAX_RESERVATION_BYTES: usize = 256;

pub(super) fn build_routes(reserver: Arc<Reserver>) -> Router {
    Router::new()
        .route(CHECK_IN_PATH, get(get_check_in))
        .route("/rounds/{round}/reservation", put(put_reservation))
        .with_state(reserver)
}

async fn get_check_in(State(reserver): State<Arc<Reserver>>) -> RequestResult<impl IntoResponse> {
    Ok((HEADERS, reserver.check_ins.encode_reply()?))
}

async fn put_reservation(
    State(reserver): State<Arc<Reserver>>,
    RoundPath(round): RoundPath,
    body: Body,
) -> RequestResult<StatusCode> {
    let body = read_request_body(body, MAX_RESERVATION_BYTES).await?;
    let reservation = Reservation::from_bytes(&body).map_err(reject_request)?;
    reserver.reserve(round, &reservation).await?;
    Ok(StatusCode::NO_CONTENT)
}
