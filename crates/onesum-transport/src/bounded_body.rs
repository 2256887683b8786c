//! Reads a request body in bounded memory and time, however its sender divides it.
//!
//! Use these instead of axum's `to_bytes` and its extractors of whole bodies. Those keep every frame
//! until the body ends, and a frame of one byte keeps a whole read buffer.

use std::io;
use std::pin::pin;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use tokio::time::{Instant, timeout_at};

/// A body fails once it is this far behind [`MIN_BYTES_PER_SECOND`].
const MAX_LAG: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: u32 = 8 << 10;

/// Reads all of `body` into one buffer, at the minimum rate of [`stream_body`].
///
/// A body of over `max_bytes` fails with [`io::ErrorKind::FileTooLarge`].
pub async fn read_body(body: Body, max_bytes: usize) -> io::Result<Bytes> {
    let check_size = |size: u64| match usize::try_from(size) {
        Ok(size) if size <= max_bytes => Ok(size),
        _ => Err(io::Error::new(
            io::ErrorKind::FileTooLarge,
            format!("the body has over {max_bytes} bytes"),
        )),
    };
    let mut content = Vec::with_capacity(check_size(body.size_hint().lower())?);
    let mut frames = pin!(stream_body(body));
    while let Some(frame) = frames.try_next().await? {
        check_size((content.len() + frame.len()) as u64)?;
        content.extend_from_slice(&frame);
    }
    Ok(content.into())
}

/// Returns the frames of `body`. They end with [`io::ErrorKind::TimedOut`] once they are 30 s behind
/// a rate of 8 KiB/s. That time begins at the first read, and a fast start earns nothing.
pub fn stream_body(body: Body) -> impl Stream<Item = io::Result<Bytes>> {
    let state = (body.into_data_stream(), None);
    stream::try_unfold(state, async |(mut frames, deadline)| {
        let deadline = deadline.unwrap_or_else(|| Instant::now() + MAX_LAG);
        let next = timeout_at(deadline, frames.try_next()).await.map_err(|_| {
            let message = format!(
                "the body is {MAX_LAG:?} behind the minimum of {MIN_BYTES_PER_SECOND} bytes per second"
            );
            io::Error::new(io::ErrorKind::TimedOut, message)
        })?;
        Ok(next.map_err(io::Error::other)?.map(|frame| {
            let credit = Duration::from_secs(frame.len() as u64) / MIN_BYTES_PER_SECOND;
            let deadline = (deadline + credit).min(Instant::now() + MAX_LAG);
            (frame, (frames, Some(deadline)))
        }))
    })
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use tokio::time::sleep;

    use super::*;

    /// Builds a body that has one frame each second.
    fn build_slow_body(frame_sizes: Vec<usize>) -> Body {
        Body::from_stream(stream::iter(frame_sizes).then(async |size| {
            sleep(Duration::from_secs(1)).await;
            io::Result::Ok(vec![0; size])
        }))
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_times_out_at_a_byte_per_second_also_after_a_fast_start() {
        for first_size in [1, 10 << 20] {
            let body = build_slow_body([vec![first_size], vec![1; 1_000]].concat());
            let started_at = Instant::now();
            let error = read_body(body, usize::MAX).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::TimedOut);
            assert!((30..=31).contains(&started_at.elapsed().as_secs()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_at_the_minimum_rate_is_read_up_to_its_limit() {
        let frame_sizes = vec![MIN_BYTES_PER_SECOND as usize; 100];
        let size = frame_sizes.iter().sum();
        let content = read_body(build_slow_body(frame_sizes.clone()), size).await;
        assert_eq!(content.unwrap().len(), size);
        for body in [build_slow_body(frame_sizes), vec![0; size].into()] {
            let error = read_body(body, size - 1).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::FileTooLarge);
        }
    }
}
