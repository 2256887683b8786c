//! A TCP proxy on every link between nodes, which can partition them.
//!
//! A cut link neither closes nor loses bytes. It holds them, as TCP's retransmission does, so a
//! request can time out at its sender and still arrive after the partition heals.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use onesum_cluster::{Link, Role};
use procfs::process::{FDTarget, Process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, watch};
use tokio::task::{JoinSet, spawn_blocking};

const BUFFER_SIZE: usize = 32 << 10;

/// The links of one node that are cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Cut {
    pub node: String,
    /// For an etcd member, its process. Members share each peer's proxy, and TLS hides who is
    /// calling, so its outgoing connections are told apart by the process that owns them.
    pub etcd_pid: Option<u32>,
    /// If set, only the node's calls to this role are cut.
    pub peer_role: Option<Role>,
    /// Whether bytes from the caller still arrive.
    pub passes_requests: bool,
}

/// The proxies of one cluster. Dropping it closes them.
#[derive(Default)]
pub(crate) struct Network {
    cuts: watch::Sender<Vec<Cut>>,
    proxies: JoinSet<()>,
}

impl Network {
    /// Starts a proxy for `link`, and returns its address. Needs a tokio runtime.
    pub fn add_proxy(&mut self, link: &Link) -> io::Result<SocketAddr> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let (address, listener) = (listener.local_addr()?, TcpListener::from_std(listener)?);
        let (link, cuts) = (Arc::new(link.clone()), self.cuts.subscribe());
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                // A failed accept is one more network fault.
                if let Ok((socket, source_address)) = listener.accept().await {
                    while connections.try_join_next().is_some() {}
                    let connection = Connection {
                        link: link.clone(),
                        cuts: cuts.clone(),
                        addresses: (source_address, address),
                        socket_inode: OnceCell::new(),
                    };
                    connections.spawn(connection.relay(socket));
                }
            }
        });
        Ok(address)
    }

    pub(super) fn add_cut(&self, cut: Cut) {
        self.cuts.send_modify(|cuts| cuts.push(cut));
    }

    pub(super) fn remove_cut(&self, node: &str) {
        self.cuts
            .send_modify(|cuts| cuts.retain(|cut| cut.node != node));
    }
}

struct Connection {
    link: Arc<Link>,
    cuts: watch::Receiver<Vec<Cut>>,
    /// The local and remote address of the caller's socket.
    addresses: (SocketAddr, SocketAddr),
    socket_inode: OnceCell<Option<u64>>,
}

impl Connection {
    async fn relay(self, mut source: TcpStream) -> io::Result<()> {
        self.wait_until_open(true).await;
        let mut target = TcpStream::connect(self.link.address).await?;
        source.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let ((source_reader, source_writer), (target_reader, target_writer)) =
            (source.split(), target.split());
        tokio::try_join!(
            self.copy_bytes(source_reader, target_writer, true),
            self.copy_bytes(target_reader, source_writer, false)
        )
        .map(drop)
    }

    async fn copy_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        is_request: bool,
    ) -> io::Result<()> {
        let (mut buffer, mut checked_cuts) = (vec![0; BUFFER_SIZE], Vec::new());
        loop {
            let result = reader.read(&mut buffer).await;
            // Most chunks find the cuts as the previous chunk left them.
            let has_changed = checked_cuts != *self.cuts.borrow();
            if has_changed {
                checked_cuts = self.wait_until_open(is_request).await;
            }
            match result? {
                0 => return writer.shutdown().await,
                size => writer.write_all(&buffer[..size]).await?,
            }
        }
    }

    /// Waits until no cut holds this direction, and returns the cuts of that moment.
    async fn wait_until_open(&self, is_request: bool) -> Vec<Cut> {
        let mut receiver = self.cuts.clone();
        loop {
            let cuts = receiver.borrow_and_update().clone();
            let mut is_held = false;
            for cut in cuts
                .iter()
                .filter(|cut| !(is_request && cut.passes_requests))
            {
                is_held = is_held || self.is_cut_by(cut).await;
            }
            if !is_held || receiver.changed().await.is_err() {
                return cuts;
            }
        }
    }

    async fn is_cut_by(&self, cut: &Cut) -> bool {
        let Link { source, target, .. } = &*self.link;
        match (source, cut.etcd_pid) {
            _ if *target == cut.node => true,
            (Some(source), _) => {
                *source == cut.node
                    && (cut.peer_role).is_none_or(|role| target.starts_with(&role.to_string()))
            }
            (None, Some(pid)) => self.is_opened_by(pid).await,
            (None, None) => false,
        }
    }

    async fn is_opened_by(&self, pid: u32) -> bool {
        let addresses = self.addresses;
        let find_inode = async || {
            spawn_blocking(move || find_socket_inode(addresses))
                .await
                .ok()?
        };
        let inode = *self.socket_inode.get_or_init(find_inode).await;
        let descriptors = Process::new(pid as i32).and_then(|process| process.fd());
        descriptors.into_iter().flatten().flatten().any(
            |descriptor| matches!(descriptor.target, FDTarget::Socket(owned) if Some(owned) == inode),
        )
    }
}

fn find_socket_inode(addresses: (SocketAddr, SocketAddr)) -> Option<u64> {
    let mut sockets = procfs::net::tcp().ok()?.into_iter();
    let socket = sockets.find(|socket| (socket.local_address, socket.remote_address) == addresses);
    Some(socket?.inode)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    /// Sends a byte over a link from `source` to `etcd-1` during `cut`. Returns whether it was held
    /// for `duration`.
    async fn is_request_held(source: Option<&str>, cut: Cut, duration: Duration) -> bool {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut network = Network::default();
        let link = Link {
            source: source.map(String::from),
            target: "etcd-1".into(),
            address: listener.local_addr().unwrap(),
        };
        let mut caller = TcpStream::connect(network.add_proxy(&link).unwrap())
            .await
            .unwrap();
        let (mut callee, _) = listener.accept().await.unwrap();
        let node = cut.node.clone();
        network.add_cut(cut);
        caller.write_u8(7).await.unwrap();
        let is_held = timeout(duration, callee.peek(&mut [0])).await.is_err();
        drop(caller);
        network.remove_cut(&node);
        assert_eq!(callee.read_u8().await.unwrap(), 7);
        is_held
    }

    #[tokio::test]
    async fn a_cut_delays_exactly_the_links_of_its_node() {
        let cut = |node: &str, etcd_pid, peer_role, passes_requests| Cut {
            node: node.into(),
            etcd_pid,
            peer_role,
            passes_requests,
        };
        let (aggregator, pid) = (Some("aggregator-0"), Some(std::process::id()));
        let cases = [
            (aggregator, cut("etcd-1", None, None, false), true),
            (aggregator, cut("etcd-1", None, None, true), false),
            (aggregator, cut("aggregator-1", None, None, false), false),
            (
                aggregator,
                cut("aggregator-0", None, Some(Role::Etcd), false),
                true,
            ),
            (
                aggregator,
                cut("aggregator-0", None, Some(Role::Store), false),
                false,
            ),
            (None, cut("etcd-0", pid, None, false), true),
            (None, cut("etcd-0", Some(1), None, false), false),
        ];
        let checks = cases.map(async |(source, cut, expected)| {
            // A byte that passes may first wait for a search of all the machine's sockets.
            let duration = Duration::from_secs(if expected { 3 } else { 60 });
            assert_eq!(
                is_request_held(source, cut.clone(), duration).await,
                expected,
                "{cut:?}"
            );
        });
        futures::future::join_all(checks).await;
    }
}
