//! The one request of a device that has no round yet.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::get;
use onesum_protocol::api::{CHECK_IN_MAX_AGE, CHECK_IN_PATH};

use crate::check_in::CheckIns;
use crate::request_error::RequestResult;

const HEADERS: [(axum::http::HeaderName, &str); 2] = [
    (CONTENT_TYPE, "application/json"),
    // The reply's times are relative, so a cache that has lost its origin must not serve it.
    (
        CACHE_CONTROL,
        "public, max-age=1, must-revalidate, stale-if-error=0, no-transform",
    ),
];
const _: () = assert!(CHECK_IN_MAX_AGE.as_secs() == 1);

pub(super) fn build_routes(check_ins: CheckIns) -> Router {
    Router::new()
        .route(CHECK_IN_PATH, get(get_check_in))
        .with_state(Arc::new(check_ins))
}

async fn get_check_in(State(check_ins): State<Arc<CheckIns>>) -> RequestResult<impl IntoResponse> {
    Ok((HEADERS, check_ins.encode_reply()?))
}
