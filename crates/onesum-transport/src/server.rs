//! Accepts connections, and serves at most `max_connections` of them at once.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::connection::{ConnectionHandler, needs_handshake_queue};
use crate::eviction::{EvictionQueue, Evictor};
use crate::handshake_queue::{HandshakeQueue, PeerNetwork};
use crate::low_priority::LowPriorityQueue;
use crate::revoked_certificates::RevokedCertificates;
use crate::{ServerTls, TlsAcceptor, TransportError};

/// The default of [`ServerConfig::max_connections`].
pub const DEFAULT_MAX_CONNECTIONS: usize = 16_384;

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// The delay before another attempt to find a free slot or file descriptor.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Eviction starts while this many slots are still free. An evicted connection returns its slot only
/// when its task next runs, and waiting for that would allow one accept per pass over the run queue.
/// If none can be evicted, these slots are left to health checks and other private peers.
const MAX_SPARE_SLOT_COUNT: usize = 256;

/// How long an idle thread for blocking work lives. Tokio wakes idle threads in rotation, so at its
/// default of 10 s, a few calls a second keep every thread of the largest burst alive.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(500);

/// Where and how a node listens.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    /// The address to bind. Port 0 selects a free port.
    pub listen: SocketAddr,
    /// The server's TLS identity; `None` serves plain HTTP.
    pub tls: Option<ServerTls>,
    /// At this many connections, a new one replaces one that is not uploading, or else waits or is closed.
    #[serde(default = "get_default_max_connections")]
    pub max_connections: usize,
}

impl ServerConfig {
    /// Returns a configuration with [`DEFAULT_MAX_CONNECTIONS`].
    pub fn new(listen: SocketAddr, tls: Option<ServerTls>) -> Self {
        Self {
            listen,
            tls,
            max_connections: DEFAULT_MAX_CONNECTIONS,
        }
    }
}

/// A bound HTTP/1.1 server.
pub struct Server {
    listener: TcpListener,
    local_address: SocketAddr,
    acceptor: Option<TlsAcceptor>,
    slots: Arc<Semaphore>,
    spare_slot_count: usize,
    eviction_queue: Arc<EvictionQueue>,
    /// The caller's runtime, if the connections have another. Its tasks go before new connections.
    background_runtime: Option<Handle>,
}

impl Server {
    /// Loads the TLS files and binds the address. Connections queue until [`Self::serve`] runs.
    pub async fn bind(config: &ServerConfig) -> Result<Self, TransportError> {
        if config.max_connections == 0 {
            return Err(TransportError::ZeroConnections);
        }
        let acceptor = config
            .tls
            .as_ref()
            .map(ServerTls::load_acceptor)
            .transpose()?;
        let map_error = |cause| TransportError::Bind {
            address: config.listen,
            cause,
        };
        let listener = bind_listener(config.listen).map_err(map_error)?;
        let eviction_queue = EvictionQueue::new(
            config.max_connections,
            needs_handshake_queue(acceptor.as_ref()),
        );
        Ok(Self {
            local_address: listener.local_addr().map_err(map_error)?,
            listener,
            acceptor,
            slots: Arc::new(Semaphore::new(
                config.max_connections.min(Semaphore::MAX_PERMITS),
            )),
            eviction_queue: eviction_queue.into(),
            background_runtime: None,
            spare_slot_count: MAX_SPARE_SLOT_COUNT.min(config.max_connections / 16),
        })
    }

    /// Returns the bound address, with the port that the kernel selected.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the set of client certificates that this server refuses, which starts empty.
    pub fn get_revoked_certificates(&self) -> RevokedCertificates {
        let verifier = self
            .acceptor
            .as_ref()
            .and_then(|acceptor| acceptor.client_verifier.as_ref());
        verifier
            .map(|verifier| verifier.revoked.clone())
            .unwrap_or_default()
    }

    /// Serves `router` until `shutdown` is cancelled, then finishes the requests in flight and
    /// returns. Dropping the future instead closes every connection at once.
    ///
    /// Until those requests have ended, it also serves new connections: their clients may ask for
    /// their progress, and a health check must not fail. `router` refuses whatever must not begin.
    ///
    /// A handler is dropped at any `await` if its client disconnects, so work that must finish
    /// belongs in a task of its own.
    pub async fn serve(self, router: Router, shutdown: CancellationToken) {
        // Builds the routes once, instead of on every request.
        let router = router.with_state(());
        let aborted = CancellationToken::new();
        let _abort_on_drop = aborted.drop_guard_ref();
        let connections = self.accept_connections(&router, &shutdown, &aborted).await;
        let drained = CancellationToken::new();
        let ((), later_connections) = tokio::join!(
            biased;
            connections.wait().map(|()| drained.cancel()),
            self.accept_connections(&router, &drained, &aborted),
        );
        drop(self.listener);
        later_connections.wait().await;
    }

    /// Returns the connections once `shutdown` is cancelled. Each then ends with its current request.
    async fn accept_connections(
        &self,
        router: &Router,
        shutdown: &CancellationToken,
        aborted: &CancellationToken,
    ) -> TaskTracker {
        let handler = Arc::new(ConnectionHandler {
            router: router.clone(),
            acceptor: self.acceptor.clone(),
            handshake_queue: HandshakeQueue::default(),
            low_priority_queue: LowPriorityQueue::new(),
            shutdown: shutdown.clone(),
        });
        let (dispatcher, background) = (Arc::clone(&handler), self.background_runtime.clone());
        let _dispatching = AbortOnDropHandle::new(tokio::spawn(async move {
            let responses = &dispatcher.low_priority_queue;
            dispatcher
                .handshake_queue
                .dispatch_turns(responses, background)
                .await;
        }));
        let connections = TaskTracker::new();
        let accept_socket =
            || shutdown.run_until_cancelled(self.accept_socket(&handler.handshake_queue));
        while let Some((socket, network, slot)) = accept_socket().await {
            let handler = Arc::clone(&handler);
            let evictor = Evictor::new(Arc::clone(&self.eviction_queue));
            let serving = Box::pin(async move {
                handler.serve_tcp_stream(socket, network, evictor).await;
                drop(slot);
            });
            // A child token has its own lock, so connections do not contend when they poll it.
            connections.spawn(aborted.child_token().run_until_cancelled_owned(serving));
        }
        connections.close();
        connections
    }

    /// Like [`Self::serve`], on a runtime of `thread_count` threads that runs nothing else.
    ///
    /// However busy the connections are, the caller's own tasks then never queue behind them.
    pub async fn serve_isolated(
        mut self,
        router: Router,
        shutdown: CancellationToken,
        thread_count: NonZeroUsize,
    ) -> Result<(), TransportError> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count.get())
            .thread_name("http")
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .enable_all()
            .build()
            .map_err(TransportError::Runtime)?;
        self.background_runtime = Some(Handle::current());
        let serving = runtime.spawn(self.serve(router, shutdown));
        // Dropping a runtime would block, which an async context does not allow.
        let _runtime = scopeguard::guard(runtime, tokio::runtime::Runtime::shutdown_background);
        serving
            .await
            .map_err(|error| TransportError::Runtime(error.into()))
    }

    async fn accept_socket(
        &self,
        queue: &HandshakeQueue,
    ) -> (TcpStream, PeerNetwork, OwnedSemaphorePermit) {
        loop {
            match self.listener.accept().await {
                Ok((socket, address)) => {
                    let network = PeerNetwork::from_address(address.ip());
                    match self.acquire_slot(network).await {
                        Some(slot) if socket.set_nodelay(true).is_ok() => {
                            return (socket, network, slot);
                        }
                        Some(_) => {}
                        None => queue.record_refusal(),
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                // The usual cause is the open-file limit, which an eviction relieves.
                Err(error) => {
                    tracing::warn!(%error, address = %self.local_address, "accept failed");
                    self.eviction_queue.evict_connection();
                    sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Returns `None` if a connection must be closed before its handshake. Behind a wait for a slot, every device
    /// in the listen queue would get its handshake just as it gives up.
    async fn acquire_slot(&self, network: PeerNetwork) -> Option<OwnedSemaphorePermit> {
        loop {
            let free_count = self.slots.available_permits();
            if free_count <= self.spare_slot_count
                && !self.eviction_queue.evict_connection()
                && needs_handshake_queue(self.acceptor.as_ref())
                && (free_count == 0 || network == PeerNetwork::Public)
            {
                return None;
            }
            let acquisition = Arc::clone(&self.slots).acquire_owned();
            if let Ok(slot) = timeout(ACCEPT_RETRY_INTERVAL, acquisition).await {
                return Some(slot.expect("the semaphore is never closed"));
            }
        }
    }
}

fn get_default_max_connections() -> usize {
    DEFAULT_MAX_CONNECTIONS
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    // A restarted node must bind while its predecessor's connections are in TIME_WAIT.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
