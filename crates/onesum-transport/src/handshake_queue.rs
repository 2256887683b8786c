//! Gives the connections that are being served priority over the TLS handshakes of new ones.
//!
//! Only a few handshakes start in each pass over the run queue. A pass of an idle server takes microseconds,
//! so this limits no rate. A saturated server finishes the work that it has, and takes as many new connections
//! as it has CPU left for. The others cost it only a socket. See `journal/overload-collapse.md`.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::low_priority::LowPriorityQueue;

/// Once a connection has waited this long, the newest goes first. In the order of arrival, every peer of a
/// standing queue would try other servers too, and give up before its reply.
const MAX_ORDERED_WAIT: Duration = Duration::from_millis(100);

/// A pass has one handshake for this many responses of low priority, so that downloads keep no upload out.
const RESPONSES_PER_HANDSHAKE: usize = 4;

/// The longest wait for a pass of the background runtime, so that a blocked one does not stop all handshakes.
const BACKGROUND_PASS_TIMEOUT: Duration = Duration::from_millis(25);

/// A peer that has waited this long for its handshake may be kept out.
const MIN_BACKLOG_WAIT: Duration = Duration::from_secs(1);

/// A request has this extension while the server has too little CPU time, or too few slots, for all new connections.
#[derive(Clone, Copy)]
pub struct HandshakeBacklog;

/// Where a peer is. Health checks and requests for metrics come from a private network, and only their address
/// distinguishes them from devices before a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerNetwork {
    Private,
    Public,
}

impl PeerNetwork {
    pub(crate) fn from_address(address: IpAddr) -> Self {
        let is_private = match address.to_canonical() {
            IpAddr::V4(address) => {
                address.is_private() || address.is_loopback() || address.is_link_local()
            }
            IpAddr::V6(address) => {
                address.is_unique_local()
                    || address.is_loopback()
                    || address.is_unicast_link_local()
            }
        };
        if is_private {
            Self::Private
        } else {
            Self::Public
        }
    }
}

/// The connections that have sent their first bytes. `max_connections` bounds their count.
#[derive(Default)]
pub(crate) struct HandshakeQueue {
    /// By [`PeerNetwork`]. The two queues get alternate turns.
    waiters: [Mutex<Waiters>; 2],
    /// When a connection was last closed for lack of a slot.
    refused_at: Mutex<Option<Instant>>,
    added: Notify,
}

#[derive(Default)]
struct Waiters {
    next_id: u64,
    by_id: BTreeMap<u64, (Instant, oneshot::Sender<()>)>,
}

impl HandshakeQueue {
    /// Returns when the handshake on `socket` may start. Fails as soon as the peer has closed it.
    pub(crate) async fn wait_for_turn(
        &self,
        socket: &TcpStream,
        network: PeerNetwork,
    ) -> io::Result<()> {
        tokio::select! {
            biased;
            () = wait_for_close(socket) => Err(io::ErrorKind::UnexpectedEof.into()),
            () = self.wait_in_queue(network) => Ok(()),
        }
    }

    pub(crate) fn find_backlog(&self) -> Option<HandshakeBacklog> {
        let has_long_wait =
            |waiters: &Mutex<Waiters>| waiters.lock().measure_longest_wait() >= MIN_BACKLOG_WAIT;
        let has_refused =
            (self.refused_at.lock()).is_some_and(|time| time.elapsed() < MIN_BACKLOG_WAIT);
        (has_refused || self.waiters.iter().any(has_long_wait)).then_some(HandshakeBacklog)
    }

    /// Notes that a connection was closed for lack of a slot.
    pub(crate) fn record_refusal(&self) {
        *self.refused_at.lock() = Some(Instant::now());
    }

    /// Gives the turns. It never returns, and must be a task of the connections' runtime.
    ///
    /// Each pass also waits for one of the `background` runtime, if all of its workers are busy. The kernel would give its threads only as
    /// much of a saturated core as those that refuse connections.
    pub(crate) async fn dispatch_turns(
        &self,
        responses: &LowPriorityQueue,
        background: Option<Handle>,
    ) {
        let worker_count = Handle::current().metrics().num_workers();
        let mut queues = self.waiters.iter().cycle();
        let mut give_turn =
            || (queues.by_ref().take(self.waiters.len())).any(|waiters| waiters.lock().give_turn());
        loop {
            let turn_count = worker_count.max(responses.count_turns() / RESPONSES_PER_HANDSHAKE);
            if (0..turn_count).take_while(|_| give_turn()).count() == 0 {
                self.added.notified().await;
                continue;
            }
            yield_now().await;
            if let Some(runtime) = background.as_ref().filter(|one| !has_idle_worker(one)) {
                // A task from another thread overtakes the run queue, unless it yields.
                let pass = AbortOnDropHandle::new(runtime.spawn(yield_now()));
                let _elapsed = timeout(BACKGROUND_PASS_TIMEOUT, pass).await;
            }
        }
    }

    async fn wait_in_queue(&self, network: PeerNetwork) {
        let waiters = &self.waiters[network as usize];
        let (sender, receiver) = oneshot::channel();
        let id = {
            let waiters = &mut *waiters.lock();
            waiters.next_id += 1;
            (waiters.by_id).insert(waiters.next_id, (Instant::now(), sender));
            waiters.next_id
        };
        let _guard = scopeguard::guard((), |()| drop(waiters.lock().by_id.remove(&id)));
        self.added.notify_one();
        let _sender_is_dropped = receiver.await;
    }
}

impl Waiters {
    /// Returns `false` if no connection waits.
    fn give_turn(&mut self) -> bool {
        match self.measure_longest_wait() > MAX_ORDERED_WAIT {
            true => self.by_id.pop_last().is_some(),
            false => self.by_id.pop_first().is_some(),
        }
    }

    fn measure_longest_wait(&self) -> Duration {
        (self.by_id.values().next()).map_or(Duration::ZERO, |(since, _)| since.elapsed())
    }
}

/// Waking an idle worker can take milliseconds on a virtual machine, which must not limit the handshakes.
fn has_idle_worker(runtime: &Handle) -> bool {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).any(|index| metrics.worker_park_unpark_count(index) % 2 == 1)
}

/// Resolves when the peer has closed `socket`, even behind unread bytes.
async fn wait_for_close(socket: &TcpStream) {
    // No socket is registered for priority events, and every interest in reading includes the close.
    #[cfg(target_os = "linux")]
    let _fails_at_shutdown = socket.ready(tokio::io::Interest::PRIORITY).await;
    #[cfg(not(target_os = "linux"))]
    std::future::pending::<&TcpStream>().await;
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::future::join_all;
    use futures::{FutureExt, poll};
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::runtime::Builder;
    use tokio::time::advance;

    use super::PeerNetwork::{Private, Public};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_health_check_does_not_wait_behind_devices() {
        let (queue, order) = (HandshakeQueue::default(), RefCell::new(Vec::new()));
        let wait_for_turn = async |address: &str| {
            let network = PeerNetwork::from_address(address.parse().unwrap());
            queue.wait_in_queue(network).await;
            order.borrow_mut().push(network);
        };
        let devices = ["192.0.2.1", "2001:db8::1", "::ffff:192.0.2.1"];
        let addresses = [
            devices,
            ["10.0.0.1", "fd00::1", "::ffff:127.0.0.1"],
            devices,
        ];
        let mut waiting = join_all(addresses.into_iter().flatten().map(wait_for_turn));
        assert!(poll!(&mut waiting).is_pending());
        let responses = LowPriorityQueue::new();
        let mut dispatching = Box::pin(queue.dispatch_turns(&responses, None));
        for _ in 0..6 {
            assert!(poll!(&mut dispatching).is_pending());
            assert!(poll!(&mut waiting).is_pending());
        }
        assert_eq!(*order.borrow(), [Private, Public].repeat(3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pass_has_one_turn_and_a_standing_queue_serves_the_newest_first() {
        for (wait, expected_order) in [
            (MAX_ORDERED_WAIT, [0, 1, 2]),
            (2 * MAX_ORDERED_WAIT, [2, 1, 0]),
            (MIN_BACKLOG_WAIT, [2, 1, 0]),
        ] {
            let (queue, order) = (HandshakeQueue::default(), RefCell::new(Vec::new()));
            let wait_for_turn = async |index| {
                queue.wait_in_queue(Public).await;
                order.borrow_mut().push(index);
            };
            let mut waiting = join_all((0..3).map(wait_for_turn));
            assert!(poll!(&mut waiting).is_pending());
            advance(wait).await;
            assert_eq!(queue.find_backlog().is_some(), wait == MIN_BACKLOG_WAIT);
            let responses = LowPriorityQueue::new();
            let mut dispatching = Box::pin(queue.dispatch_turns(&responses, None));
            for pass_count in 1..=3 {
                assert!(poll!(&mut dispatching).is_pending());
                assert_eq!(poll!(&mut waiting).is_ready(), pass_count == 3);
                assert_eq!(*order.borrow(), expected_order[..pass_count]);
            }
        }
    }

    #[test]
    fn a_busy_background_runtime_leaves_one_turn_for_each_timeout() {
        let build_runtime = || {
            Builder::new_current_thread()
                .enable_time()
                .start_paused(true)
                .build()
                .unwrap()
        };
        // Nothing drives that runtime, as if its tasks occupied it.
        let background = build_runtime();
        let (queue, responses) = (HandshakeQueue::default(), LowPriorityQueue::new());
        build_runtime().block_on(async {
            let serving = async {
                tokio::join!(
                    join_all((0..10).map(|_| queue.wait_in_queue(Public))),
                    queue.dispatch_turns(&responses, Some(background.handle().clone())),
                )
            };
            let mut serving = Box::pin(serving);
            let _elapsed = timeout(BACKGROUND_PASS_TIMEOUT * 5 / 2, &mut serving).await;
            assert_eq!(queue.waiters[Public as usize].lock().by_id.len(), 7);
        });
    }

    #[test]
    fn only_a_parked_worker_is_idle() {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .build()
            .unwrap();
        while !has_idle_worker(runtime.handle()) {
            std::thread::yield_now();
        }
        let check = runtime.spawn(async { has_idle_worker(&Handle::current()) });
        assert!(!runtime.block_on(check).unwrap());
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_peer_that_closes_leaves_the_queue_without_a_turn() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connecting = TcpStream::connect(listener.local_addr().unwrap());
        let (mut peer, (socket, _)) = tokio::try_join!(connecting, listener.accept()).unwrap();
        peer.write_all(b"hello").await.unwrap();
        socket.peek(&mut [0]).await.unwrap();
        let queue = HandshakeQueue::default();
        let mut waiting = queue.wait_for_turn(&socket, Public).boxed();
        assert!(poll!(&mut waiting).is_pending());
        drop(peer);
        assert!(waiting.await.is_err());
        assert!(!queue.waiters[Public as usize].lock().give_turn());
    }
}
