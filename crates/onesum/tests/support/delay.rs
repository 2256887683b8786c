//! Proxies that delay each byte, without limiting the rate.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::BytesMut;
use onesum_cluster::Link;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

const CHUNK_BYTES: usize = 256 << 10;

/// Bounds the bytes in flight in one direction to 16 MiB, as a TCP window does.
const MAX_CHUNK_COUNT: usize = 64;

type RoundTrips = Arc<Mutex<BTreeMap<String, Duration>>>;

#[derive(Default)]
pub struct DelayedNetwork {
    round_trips: RoundTrips,
    proxies: Vec<AbortOnDropHandle<()>>,
}

impl DelayedNetwork {
    /// Adds `round_trip` to each proxied link from or to the node `name`.
    pub fn set_round_trip(&self, name: &str, round_trip: Duration) {
        (self.round_trips.lock().unwrap()).insert(name.to_owned(), round_trip);
    }

    /// Returns the address of a new proxy for `link`.
    pub fn add_proxy(&mut self, link: &Link) -> SocketAddr {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, listener) = (
            listener.local_addr().unwrap(),
            TcpListener::from_std(listener).unwrap(),
        );
        let (link, round_trips) = (link.clone(), self.round_trips.clone());
        let task = tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(relay_connection(socket, link.clone(), round_trips.clone()));
            }
        });
        self.proxies.push(AbortOnDropHandle::new(task));
        address
    }
}

async fn relay_connection(
    mut source: TcpStream,
    link: Link,
    round_trips: RoundTrips,
) -> io::Result<((), ())> {
    let mut target = TcpStream::connect(link.address).await?;
    source.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let get_delay = || {
        let (round_trips, names) = (
            round_trips.lock().unwrap(),
            link.source.iter().chain([&link.target]),
        );
        names
            .filter_map(|name| round_trips.get(name))
            .sum::<Duration>()
            / 2
    };
    let ((requests, reply_writer), (replies, request_writer)) = (source.split(), target.split());
    tokio::try_join!(
        copy_bytes(requests, request_writer, &get_delay),
        copy_bytes(replies, reply_writer, &get_delay)
    )
}

async fn copy_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    get_delay: &(impl Fn() -> Duration + Sync),
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNK_COUNT);
    let read_chunks = async move {
        let mut buffer = BytesMut::new();
        loop {
            buffer.reserve(CHUNK_BYTES);
            let is_end = reader.read_buf(&mut buffer).await? == 0;
            if is_end
                || (sender
                    .send((Instant::now() + get_delay(), buffer.split()))
                    .await)
                    .is_err()
            {
                return io::Result::Ok(());
            }
        }
    };
    let write_chunks = async {
        while let Some((due_time, chunk)) = receiver.recv().await {
            sleep_until(due_time).await;
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}
