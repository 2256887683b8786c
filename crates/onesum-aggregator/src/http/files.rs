//! Replies with an immutable file: its entity tag and its ranges.

use std::fmt::Display;
use std::ops::{self, Bound};

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use headers::{ContentRange, ETag, HeaderMapExt, IfNoneMatch, IfRange, Range};
use onesum_protocol::api::ErrorCode;

use crate::request_error::{RequestError, RequestResult};
use crate::results::FilePart;

pub(super) const IMMUTABLE: [(header::HeaderName, &str); 1] = [(
    header::CACHE_CONTROL,
    "public, max-age=31536000, immutable, no-transform",
)];

/// Google Cloud CDN caches a file of over 10 MiB only if every part has the same `Last-Modified`. The entity
/// tag identifies a file, so one date serves for all, on every aggregator.
const LAST_MODIFIED: HeaderValue = HeaderValue::from_static("Sat, 01 Jan 2000 00:00:00 GMT");

/// Serves a whole file, or its first satisfiable range. The bytes are shared, not copied. `load` may
/// return only the range of [`find_requested_range`].
pub(super) async fn serve_file(
    digest: impl Display,
    load: impl Future<Output = RequestResult<impl Into<FilePart>>>,
    headers: &HeaderMap,
) -> RequestResult<Response> {
    let etag = build_etag(&digest);
    let mut reply_headers = HeaderMap::new();
    reply_headers.typed_insert(etag.clone());
    reply_headers.insert(header::LAST_MODIFIED, LAST_MODIFIED);
    reply_headers.typed_insert(headers::AcceptRanges::bytes());
    if headers
        .typed_get::<IfNoneMatch>()
        .is_some_and(|condition| !condition.precondition_passes(&etag))
    {
        return Ok((StatusCode::NOT_MODIFIED, reply_headers, IMMUTABLE).into_response());
    }
    let FilePart {
        file_size,
        offset,
        bytes,
    } = load.await?.into();
    let size = file_size as u64;
    let Some(range) = find_requested_range(digest, headers, file_size) else {
        return Ok((reply_headers, IMMUTABLE, bytes).into_response());
    };
    if range.is_empty() {
        reply_headers.typed_insert(ContentRange::unsatisfied_bytes(size));
        let detail = format!(
            "the Range header starts at byte {}, but the file has {size}",
            range.start
        );
        let error = RequestError::new(ErrorCode::RangeNotSatisfiable, detail);
        return Ok((reply_headers, error).into_response());
    }
    let part = bytes.slice(range.start - offset..range.end - offset);
    let range = range.start as u64..range.end as u64;
    reply_headers.typed_insert(ContentRange::bytes(range, size).expect("the range has an end"));
    Ok((StatusCode::PARTIAL_CONTENT, reply_headers, IMMUTABLE, part).into_response())
}

/// Returns the range to serve of a file of `file_size` bytes, or `None` for all of it. It is empty if
/// the request cannot be satisfied.
pub(super) fn find_requested_range(
    digest: impl Display,
    headers: &HeaderMap,
    file_size: usize,
) -> Option<ops::Range<usize>> {
    let is_modified = (headers.typed_get::<IfRange>())
        .is_some_and(|condition| condition.is_modified(Some(&build_etag(digest)), None));
    let range = select_range(
        &headers.typed_get().filter(|_| !is_modified)?,
        file_size as u64,
    )?;
    Some(range.start as usize..range.end as usize)
}

fn build_etag(digest: impl Display) -> ETag {
    (format!("\"{digest}\"").parse()).expect("quoted hexadecimal is an entity tag")
}

/// Returns the first valid range that starts within `size`, or else an empty one if any is valid.
fn select_range(header: &Range, size: u64) -> Option<ops::Range<u64>> {
    let ranges = header
        .satisfiable_ranges(size)
        .filter_map(|bounds| match bounds {
            (Bound::Included(start), Bound::Included(last)) if start <= last => {
                Some(start..last.saturating_add(1).min(size))
            }
            (Bound::Included(start), Bound::Unbounded) => Some(start..size),
            _ => None,
        });
    ranges.min_by_key(ops::Range::is_empty)
}
