//! The HTTP endpoint through which aggregators reach the enclave.

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use onesum_enclave::message::{CALL_PATH, MAX_REQUEST_BYTES, PEAK_MEMORY_HEADER, Request};
use onesum_protocol::Document;
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::host::Call;

/// Calls that may wait for the enclave. Further ones are refused with 503.
const MAX_QUEUED_CALLS: usize = 256;

/// Validation queries in the queue or in the enclave, and so the most that a vote waits for. The
/// second keeps the enclave busy. Further ones wait in order, at most one for each connection.
const MAX_QUEUED_QUERIES: usize = 2;

#[derive(Clone)]
struct CallQueue {
    calls: mpsc::Sender<Call>,
    query_slots: Arc<Semaphore>,
}

/// Returns the routes, and the queue into which they put calls.
pub(crate) fn build_router() -> (Router, mpsc::Receiver<Call>) {
    let (calls, receiver) = mpsc::channel(MAX_QUEUED_CALLS);
    let query_slots = Arc::new(Semaphore::new(MAX_QUEUED_QUERIES));
    let router = Router::new()
        .route(CALL_PATH, post(relay_call))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(CallQueue { calls, query_slots });
    (router, receiver)
}

async fn relay_call(State(queue): State<CallQueue>, request: Bytes) -> Response {
    let query_slot = match Request::from_bytes(&request) {
        Ok(Request::ValidateUpload(_)) => queue.query_slots.acquire_owned().await.ok(),
        _ => None,
    };
    let (reply_sender, reply_receiver) = oneshot::channel();
    // A call that the queue refuses is dropped, which fails the receiver.
    let _ = queue.calls.try_send(Call {
        query_slot,
        request,
        reply_sender,
    });
    let Ok(call) = reply_receiver.await else {
        let message = "the enclave's queue is full, or the enclave has stopped";
        return (StatusCode::SERVICE_UNAVAILABLE, message).into_response();
    };
    let header = (call.peak_memory_bytes).map(|bytes| (PEAK_MEMORY_HEADER, bytes));
    (AppendHeaders(header), call.reply).into_response()
}
