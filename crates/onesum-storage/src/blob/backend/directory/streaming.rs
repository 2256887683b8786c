//! Transfers between the network and files in constant memory, for the store server.
//!
//! A thread hashes and writes, or reads, one chunk while the connection's task moves the next.

use std::ops::Range;
use std::pin::pin;
use std::{io, iter};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use onesum_runtime::{run_blocking, unwrap_joined};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::direct_io::{MIN_DIRECT_SIZE, read_content, write_content};
use super::files::BlobFiles;
use super::{DirectoryBackend, MAX_SMALL_BLOB_SIZE};
use crate::blob::buffer::{BLOCK_SIZE, BlobBuffer, HUGE_PAGE_SIZE};
use crate::blob::{BackendError, BlobName};

const CHUNK_SIZE: usize = HUGE_PAGE_SIZE;
/// One buffer fills while the other is written.
const UPLOAD_BUFFER_COUNT: usize = 2;

impl DirectoryBackend {
    /// Durably stores the `size` bytes of `body` as `name` if they have its digest, and nothing
    /// otherwise.
    pub async fn put_stream(
        &self,
        name: BlobName,
        size: usize,
        body: impl AsyncRead,
    ) -> Result<(), BackendError> {
        let permit = self.volume.acquire_stream_permit(size).await;
        let (files, mut body) = (self.files.clone(), pin!(body));
        // One chunk overlaps with no other, so its thread is woken only once.
        if size < MIN_DIRECT_SIZE {
            let mut content = vec![0; size];
            body.read_exact(&mut content).await?;
            let write_blob = move || {
                let _permit = permit;
                files.write_blob(&name, size, |file| {
                    check_digest(blake3::hash(&content), &name)?;
                    Ok(write_content(file, &content)?)
                })
            };
            return run_blocking(write_blob).await;
        }
        let (full_sender, mut full_receiver) = mpsc::unbounded_channel::<(BlobBuffer, usize)>();
        let (empty_sender, mut empty_receiver) = mpsc::unbounded_channel();
        for _ in 0..UPLOAD_BUFFER_COUNT.min(size.div_ceil(CHUNK_SIZE)) {
            let _ = empty_sender.send(BlobBuffer::new(size.min(CHUNK_SIZE))?);
        }
        let writer = spawn_blocking(move || {
            let _permit = permit;
            files.write_blob(&name, size, |file| {
                let mut hasher = blake3::Hasher::new();
                while let Some((buffer, length)) = full_receiver.blocking_recv() {
                    hasher.update(&buffer[..length]);
                    write_content(file, &buffer[..length])?;
                    let _ = empty_sender.send(buffer);
                }
                // This also rejects an upload that was interrupted.
                check_digest(hasher.finalize(), &name)
            })
        });

        for length in get_chunk_lengths(size) {
            // A closed channel means that the writer has failed, and its result says why.
            let Some(mut buffer) = empty_receiver.recv().await else {
                // A client that is still sending would see a reset instead of that result.
                let _ = tokio::io::copy(&mut body, &mut tokio::io::sink()).await;
                break;
            };
            body.read_exact(&mut buffer[..length]).await?;
            let _ = full_sender.send((buffer, length));
        }
        drop(full_sender);
        unwrap_joined(writer.await).await
    }

    /// Returns the size of the copy of `name`, and its content as stored; or those of its `range`.
    pub async fn get_stream(
        &self,
        name: BlobName,
        range: Option<Range<usize>>,
    ) -> Result<(usize, impl Stream<Item = io::Result<Bytes>> + use<>), BackendError> {
        let skipped_size = range.as_ref().map_or(0, |range| range.start % BLOCK_SIZE);
        let open_file = move |files: &BlobFiles| match range {
            Some(range) => files.open_range(&name, range),
            None => files.open_blob(&name),
        };
        let open_small_file = open_file.clone();
        let read_if_small = move |files: &BlobFiles| {
            let (file, size) = open_small_file(files)?;
            let content = (size <= MAX_SMALL_BLOB_SIZE).then(|| read_content(&file, size));
            Ok((size, content.transpose()?))
        };
        let (size, content) = self.run_call(read_if_small).await?;
        if let Some(content) = content {
            let chunks = stream::iter([Ok(content.slice(skipped_size..))]);
            return Ok((size - skipped_size, chunks.left_stream()));
        }
        // A request that waits for a permit holds no descriptor. A repair may replace the file
        // meanwhile, so the response has the size of the file that is opened.
        let permit = self.volume.acquire_stream_permit(size).await;
        let (file, size) = self.run_call(open_file).await?;
        let (sender, mut receiver) = mpsc::channel(1);
        spawn_blocking(move || {
            let _permit = permit;
            let starts = iter::once(skipped_size).chain(iter::repeat(0));
            // The response ends at the first error, which closes the channel.
            get_chunk_lengths(size).zip(starts).all(|(length, start)| {
                let chunk = read_content(&file, length).map(|chunk| chunk.slice(start..));
                sender.blocking_send(chunk).is_ok()
            })
        });
        Ok((
            size - skipped_size,
            stream::poll_fn(move |context| receiver.poll_recv(context)).right_stream(),
        ))
    }
}

fn check_digest(digest: blake3::Hash, name: &BlobName) -> Result<(), BackendError> {
    ((digest == name.digest).then_some(())).ok_or(BackendError::Corrupt)
}

fn get_chunk_lengths(size: usize) -> impl Iterator<Item = usize> {
    (0..size)
        .step_by(CHUNK_SIZE)
        .map(move |offset| CHUNK_SIZE.min(size - offset))
}
