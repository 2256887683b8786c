//! Transfers between the network and files in constant memory, for the store server.
//!
//! A thread hashes and writes, or reads, one chunk while the connection's task moves the next.

use std::ops::Range;
use std::pin::pin;
use std::{io, iter};

use bytes::Bytes;
use futures::Stream;
use onesum_runtime::unwrap_joined;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::DirectoryBackend;
use super::direct_io::{read_content, write_content};
use super::files::BlobFiles;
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
        let (full_sender, mut full_receiver) = mpsc::unbounded_channel::<(BlobBuffer, usize)>();
        let (empty_sender, mut empty_receiver) = mpsc::unbounded_channel();
        for _ in 0..UPLOAD_BUFFER_COUNT.min(size.div_ceil(CHUNK_SIZE)) {
            let _ = empty_sender.send(BlobBuffer::new(size.min(CHUNK_SIZE))?);
        }
        let files = self.files.clone();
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
                if hasher.finalize() == name.digest {
                    Ok(())
                } else {
                    Err(BackendError::Corrupt)
                }
            })
        });

        let mut body = pin!(body);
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
        let read_size = |name: BlobName| self.run_call(move |files| files.read_blob_size(&name));
        // A request that waits for a permit holds no descriptor. A repair may replace the file
        // meanwhile, so the response has the size of the file that is opened.
        let size = read_size(name.clone()).await?;
        let permit = self.volume.acquire_stream_permit(size).await;
        let skipped_size = range.as_ref().map_or(0, |range| range.start % BLOCK_SIZE);
        let open_file = move |files: &BlobFiles| match range {
            Some(range) => files.open_range(&name, range),
            None => files.open_blob(&name),
        };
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
            futures::stream::poll_fn(move |context| receiver.poll_recv(context)),
        ))
    }
}

fn get_chunk_lengths(size: usize) -> impl Iterator<Item = usize> {
    (0..size)
        .step_by(CHUNK_SIZE)
        .map(move |offset| CHUNK_SIZE.min(size - offset))
}
