//! Limits a process's CPU time and a link's bytes, without privileges.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

const CPU_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The longest idle time for which a process or a link is credited.
const MAX_CREDIT: Duration = Duration::from_millis(20);
/// The most bytes of one connection in a link's queue, which stands for its TCP window.
const WINDOW_BYTES: usize = 128 << 10;

/// Stops a process whenever it has used more than its share of a core, until it is dropped.
pub struct CpuThrottle(Option<(Sender<()>, JoinHandle<()>)>);

impl CpuThrottle {
    pub fn start(process_id: u32, core_share: f64) -> anyhow::Result<Self> {
        let pid = Pid::from_raw(process_id.cast_signed()).context("process_id is 0")?;
        let mut last_cpu_time = read_cpu_time(pid).context("the process has exited")?;
        let (stop_sender, stop_receiver) = channel();
        let thread = std::thread::spawn(move || {
            let (mut budget, mut is_stopped) = (Budget::new(core_share), false);
            while stop_receiver.recv_timeout(CPU_POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
                && let Some(cpu_time) = read_cpu_time(pid)
            {
                let paid_at = budget.spend_units((cpu_time - last_cpu_time).as_secs_f64());
                last_cpu_time = cpu_time;
                if is_stopped != (paid_at > Instant::now()) {
                    is_stopped = !is_stopped;
                    let _ = kill_process(
                        pid,
                        if is_stopped {
                            Signal::STOP
                        } else {
                            Signal::CONT
                        },
                    );
                }
            }
            let _ = kill_process(pid, Signal::CONT);
        });
        Ok(Self(Some((stop_sender, thread))))
    }
}

impl Drop for CpuThrottle {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

#[allow(
    unsafe_code,
    reason = "/proc counts in ticks of 10 ms, which is a replica's budget for 300 ms"
)]
fn read_cpu_time(pid: Pid) -> Option<Duration> {
    let (mut clock_id, mut time) = (0, libc::timespec::default());
    // SAFETY: each call writes only to the local variable that it is given.
    let has_time = unsafe {
        libc::clock_getcpuclockid(pid.as_raw_pid(), &mut clock_id) == 0
            && libc::clock_gettime(clock_id, &mut time) == 0
    };
    has_time.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// A token bucket that can be overdrawn.
struct Budget {
    units_per_second: f64,
    paid_at: Instant,
}

impl Budget {
    fn new(units_per_second: f64) -> Self {
        Self {
            units_per_second,
            paid_at: Instant::now(),
        }
    }

    /// Returns the time at which all spent units have been earned.
    fn spend_units(&mut self, unit_count: f64) -> Instant {
        self.paid_at = self.paid_at.max(Instant::now() - MAX_CREDIT)
            + Duration::from_secs_f64(unit_count / self.units_per_second);
        self.paid_at
    }
}

/// One FIFO queue without loss, which one direction of each of its proxies passes through.
pub struct SlowLink {
    budget: Arc<Mutex<Budget>>,
    proxies: Vec<AbortOnDropHandle<()>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Requests,
    Replies,
}

impl SlowLink {
    pub fn new(bytes_per_second: f64) -> Self {
        Self {
            budget: Arc::new(Budget::new(bytes_per_second).into()),
            proxies: Vec::new(),
        }
    }

    /// Returns the address of a new proxy for `target`.
    pub fn add_proxy(&mut self, target: SocketAddr, direction: Direction) -> SocketAddr {
        let socket = tokio::net::TcpSocket::new_v4().and_then(|socket| {
            // Linux doubles this. A larger buffer would take whole bodies ahead of the link.
            socket.set_recv_buffer_size(WINDOW_BYTES as u32 / 2)?;
            socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
            socket.listen(4_096)
        });
        let listener: TcpListener = socket.expect("a loopback port is free");
        let address = listener.local_addr().expect("the listener is bound");
        let budget = self.budget.clone();
        let task = tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(relay_connection(socket, target, direction, budget.clone()));
            }
        });
        self.proxies.push(AbortOnDropHandle::new(task));
        address
    }
}

async fn relay_connection(
    mut source: TcpStream,
    target: SocketAddr,
    direction: Direction,
    budget: Arc<Mutex<Budget>>,
) -> io::Result<((), ())> {
    let mut target = TcpStream::connect(target).await?;
    source.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let ((requests, reply_writer), (replies, request_writer)) = (source.split(), target.split());
    let select_budget = |limited| (direction == limited).then_some(&*budget);
    tokio::try_join!(
        copy_bytes(requests, request_writer, select_budget(Direction::Requests)),
        copy_bytes(replies, reply_writer, select_budget(Direction::Replies))
    )
}

async fn copy_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    budget: Option<&Mutex<Budget>>,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(WINDOW_BYTES);
    while reader.read_buf(&mut buffer).await? > 0 {
        if let Some(budget) = budget {
            let paid_at = budget.lock().unwrap().spend_units(buffer.len() as f64);
            sleep_until(paid_at).await;
        }
        writer.write_all(&buffer).await?;
        buffer.clear();
    }
    writer.shutdown().await
}
