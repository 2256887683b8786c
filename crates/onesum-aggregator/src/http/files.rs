//! Replies with an immutable file: its entity tag and its ranges.

use std::fmt::Display;
use std::ops::Bound;

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use headers::{ContentRange, ETag, HeaderMapExt, IfNoneMatch, Range};

use crate::request_error::RequestResult;

pub(super) const IMMUTABLE: [(header::HeaderName, &str); 1] =
    [(header::CACHE_CONTROL, "public, max-age=31536000, immutable")];

/// Serves a whole file, or its first satisfiable range. The bytes are shared, not copied.
pub(super) async fn serve_file(
    digest: impl Display,
    load: impl Future<Output = RequestResult<Bytes>>,
    headers: &HeaderMap,
) -> RequestResult<Response> {
    let etag: ETag = format!("\"{digest}\"")
        .parse()
        .expect("quoted hexadecimal is an entity tag");
    let mut reply_headers = HeaderMap::new();
    reply_headers.typed_insert(etag.clone());
    reply_headers.typed_insert(headers::AcceptRanges::bytes());
    if headers
        .typed_get::<IfNoneMatch>()
        .is_some_and(|condition| !condition.precondition_passes(&etag))
    {
        return Ok((StatusCode::NOT_MODIFIED, reply_headers, IMMUTABLE).into_response());
    }
    let bytes = load.await?;
    let Some((content_range, part)) = headers
        .typed_get()
        .and_then(|range| select_range(&range, &bytes))
    else {
        return Ok((reply_headers, IMMUTABLE, bytes).into_response());
    };
    reply_headers.typed_insert(content_range);
    Ok((StatusCode::PARTIAL_CONTENT, reply_headers, IMMUTABLE, part).into_response())
}

fn select_range(range: &Range, bytes: &Bytes) -> Option<(ContentRange, Bytes)> {
    let size = bytes.len() as u64;
    let (start, end) = match range.satisfiable_ranges(size).next()? {
        (Bound::Included(start), Bound::Included(last)) => {
            (start, last.saturating_add(1).min(size))
        }
        (Bound::Included(start), Bound::Unbounded) => (start, size),
        _ => return None,
    };
    let content_range = (start < end).then(|| ContentRange::bytes(start..end, size).ok())??;
    Some((content_range, bytes.slice(start as usize..end as usize)))
}
