//! Polls a future again at once when it wakes itself.
//!
//! hyper hands each piece of a request body to its handler through a channel within one task. tokio
//! treats each such wake-up as a yield: it requeues the task and wakes another worker thread.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// Polls in a row before the task yields, so that one fast connection cannot hold a worker.
/// It covers one burst in TLS records of 4 KiB.
const MAX_CONSECUTIVE_POLLS: usize = 320;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN_WHILE_POLLING: u8 = 2;

#[derive(Default)]
struct WakeState {
    phase: AtomicU8,
    task: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        let record_wake = |phase| (phase != IDLE).then_some(WOKEN_WHILE_POLLING);
        if self
            .phase
            .fetch_update(Ordering::AcqRel, Ordering::Acquire, record_wake)
            .is_err()
        {
            self.task.wake();
        }
    }
}

/// Runs `future`, and involves the scheduler only in wake-ups that come between polls.
pub(crate) async fn absorb_self_wakes<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    let state = Arc::new(WakeState::default());
    let waker = Waker::from(Arc::clone(&state));
    poll_fn(|context| {
        state.task.register(context.waker());
        for _ in 0..MAX_CONSECUTIVE_POLLS {
            state.phase.store(POLLING, Ordering::Release);
            let progress = future.as_mut().poll(&mut Context::from_waker(&waker));
            if state.phase.swap(IDLE, Ordering::AcqRel) == POLLING || progress.is_ready() {
                return progress;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;
    use futures::task::{ArcWake, waker};

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicU8);

    impl ArcWake for WakeCounter {
        fn wake_by_ref(counter: &Arc<Self>) {
            counter.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Wakes itself `wake_count` times, then finishes.
    fn yield_repeatedly(mut wake_count: usize) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let Some(remaining_count) = wake_count.checked_sub(1) else {
                return Poll::Ready(());
            };
            wake_count = remaining_count;
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }

    #[test]
    fn only_outside_wakes_and_long_runs_reach_the_scheduler() {
        let (counter, (sender, receiver)) = (Arc::<WakeCounter>::default(), oneshot::channel());
        let mut future = pin!(absorb_self_wakes(async {
            yield_repeatedly(3).await;
            receiver.await.unwrap();
            yield_repeatedly(MAX_CONSECUTIVE_POLLS).await;
        }));
        let mut poll_once = || {
            let progress = future
                .as_mut()
                .poll(&mut Context::from_waker(&waker(Arc::clone(&counter))));
            (progress.is_ready(), counter.0.load(Ordering::Relaxed))
        };
        assert_eq!(poll_once(), (false, 0));
        sender.send(()).unwrap();
        assert_eq!(poll_once(), (false, 2));
        assert_eq!(poll_once(), (true, 2));
    }
}
