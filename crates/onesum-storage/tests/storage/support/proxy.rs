//! TCP proxies for etcd: one cuts a member off from its peers, and one slows a client's requests.

use std::io;
use std::time::Duration;

use tokio::io::{
    AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy, copy_bidirectional,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;
use url::Url;

/// The advertised peer URL of the member that is cut off, if any.
pub type Isolation = watch::Sender<Option<String>>;

pub struct PeerProxy {
    /// The peer URL for the member to advertise.
    pub url: String,
    _task: AbortOnDropHandle<()>,
}

impl PeerProxy {
    pub async fn start(target_port: u16, isolation: Isolation) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let target_url = url.clone();
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                connections.spawn(forward_connection(
                    socket,
                    target_port,
                    target_url.clone(),
                    isolation.clone(),
                ));
            }
        });
        Self {
            url,
            _task: AbortOnDropHandle::new(task),
        }
    }
}

async fn forward_connection(
    source: TcpStream,
    target_port: u16,
    target_url: String,
    isolation: Isolation,
) -> io::Result<()> {
    source.set_nodelay(true)?;
    let mut source = BufReader::new(source);
    // A header of each Raft request names the sender's peer URL.
    let mut headers = String::new();
    while source.read_line(&mut headers).await? > "\r\n".len() {}
    let forwarding = async {
        let mut target = TcpStream::connect(("127.0.0.1", target_port)).await?;
        target.set_nodelay(true)?;
        target.write_all(headers.as_bytes()).await?;
        copy_bidirectional(&mut source, &mut target).await.map(drop)
    };
    let is_cut = |url: &Option<String>| {
        url.as_ref()
            .is_some_and(|url| *url == target_url || headers.contains(&format!("{url}\r\n")))
    };
    let mut isolation = isolation.subscribe();
    tokio::select! {
        biased;
        _ = isolation.wait_for(is_cut) => Ok(()),
        result = forwarding => result,
    }
}

/// Returns the URL of a proxy that passes each connection's requests to `target_url` at `bytes_per_second`.
pub async fn start_slow_proxy(
    target_url: &Url,
    bytes_per_second: u32,
) -> (Url, AbortOnDropHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let target_port = target_url.port().unwrap();
    let task = tokio::spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((socket, _)) = listener.accept().await {
            connections.spawn(forward_slowly(socket, target_port, bytes_per_second));
        }
    });
    (url.parse().unwrap(), AbortOnDropHandle::new(task))
}

async fn forward_slowly(
    mut source: TcpStream,
    target_port: u16,
    bytes_per_second: u32,
) -> io::Result<()> {
    let mut target = TcpStream::connect(("127.0.0.1", target_port)).await?;
    source.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let (mut requests, mut response_writer) = source.split();
    let (mut responses, mut request_writer) = target.split();
    let forward_requests = async {
        let mut buffer = [0; 8192];
        while let size @ 1.. = requests.read(&mut buffer).await? {
            tokio::time::sleep(Duration::from_secs(size as u64) / bytes_per_second).await;
            request_writer.write_all(&buffer[..size]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = forward_requests => result,
        result = copy(&mut responses, &mut response_writer) => result.map(drop),
    }
}
