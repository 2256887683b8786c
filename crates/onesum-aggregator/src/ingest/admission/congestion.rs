//! Limits the uploads in progress when this node's link or CPU is saturated.
//!
//! Either delays every reply from another node. A slow upload shows nothing, since its device may be slow.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

/// A longer round trip means congestion.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The second peer is asked only while the first takes longer than this.
const SECOND_PEER_THRESHOLD: Duration = Duration::from_millis(50);
/// A probe also waits this often for the runtime's other tasks. A verdict takes many such turns, so
/// it is late long before one turn takes [`MAX_ROUND_TRIP`].
const YIELD_COUNT: usize = 4;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// After congestion, the limit doubles in this time. It grows slowly at first, since an upload loads
/// the node only some time after its admission. It then accelerates, so a pause holds back no ramp.
const DOUBLING_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct CongestionProbe {
    peers: [PeerProbe; 2],
    /// The uploads in progress when congestion last refused one, and that time.
    last_refusal: Mutex<Option<(usize, Instant)>>,
}

#[derive(Default)]
struct PeerProbe {
    /// The last round trip, and the start of the request in flight.
    times: Mutex<(Duration, Option<Instant>)>,
    requested: Notify,
}

impl CongestionProbe {
    /// Returns whether a new upload may start beside `upload_count` others. One slow peer is no
    /// congestion.
    pub fn has_room(&self, upload_count: usize) -> bool {
        let mut round_trip = self.peers[0].measure_round_trip();
        if round_trip > SECOND_PEER_THRESHOLD {
            round_trip = round_trip.min(self.peers[1].measure_round_trip());
        }
        let mut last_refusal = self.last_refusal.lock();
        if round_trip > MAX_ROUND_TRIP {
            *last_refusal = Some((upload_count, Instant::now()));
            return false;
        }
        last_refusal.is_none_or(|(refused_count, refused_at)| {
            let age = refused_at.elapsed().div_duration_f64(DOUBLING_TIME);
            (upload_count as f64) < refused_count as f64 * age.powi(2).exp2()
        })
    }

    /// Never returns.
    pub async fn run<F: Future, S: Future>(
        &self,
        ask_first_peer: impl Fn() -> F,
        ask_second_peer: impl Fn() -> S,
    ) -> ! {
        tokio::select! {
            never = self.peers[0].run(ask_first_peer) => never,
            never = self.peers[1].run(ask_second_peer) => never,
        }
    }
}

impl PeerProbe {
    /// Also requests the next probe, so a node that admits nobody sends none.
    fn measure_round_trip(&self) -> Duration {
        self.requested.notify_one();
        let (last_round_trip, sent_at) = *self.times.lock();
        last_round_trip.max(sent_at.map_or(Duration::ZERO, |sent_at| sent_at.elapsed()))
    }

    async fn run<F: Future>(&self, ask_peer: impl Fn() -> F) -> ! {
        loop {
            // A long round trip must not be left standing for the next upload.
            if self.times.lock().0 <= MAX_ROUND_TRIP {
                self.requested.notified().await;
            }
            let sent_at = Instant::now();
            self.times.lock().1 = Some(sent_at);
            ask_peer().await;
            for _ in 0..YIELD_COUNT {
                yield_now().await;
            }
            *self.times.lock() = (sent_at.elapsed(), None);
            sleep(PROBE_INTERVAL).await;
        }
    }
}
