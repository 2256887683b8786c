//! Lets the tasks of a process send their requests in one remote call, whose cost is mostly fixed.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

type PendingRequests<Q, R> = Mutex<Vec<(Q, oneshot::Sender<R>)>>;

/// The requests `Q` that have not been sent yet, and their callers, which each wait for one reply `R`.
pub struct GroupedCall<Q, R>(Arc<PendingRequests<Q, R>>);

impl<Q, R> Default for GroupedCall<Q, R> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Q: Send + 'static, R: Send + 'static> GroupedCall<Q, R> {
    /// Adds `request` to the pending group, and returns its reply.
    ///
    /// The first caller of a group has its `send_group` run after `delay`, on a task of its own. That gets
    /// the requests of the callers that still wait, and returns their replies in the same order. The result
    /// is `None` if it returns too few, or if the runtime shuts down.
    pub async fn send_request<F: Future<Output = Vec<R>> + Send + 'static>(
        &self,
        request: Q,
        delay: Duration,
        send_group: impl FnOnce(Vec<Q>) -> F + Send + 'static,
    ) -> Option<R> {
        let (sender, receiver) = oneshot::channel();
        let is_first = {
            let mut pending = self.0.lock();
            pending.push((request, sender));
            pending.len() == 1
        };
        if is_first {
            let pending = Arc::clone(&self.0);
            tokio::spawn(async move {
                sleep(delay).await;
                let mut group = std::mem::take(&mut *pending.lock());
                group.retain(|(_, sender)| !sender.is_closed());
                let (requests, senders): (Vec<_>, Vec<_>) = group.into_iter().unzip();
                if !requests.is_empty() {
                    for (reply, sender) in send_group(requests).await.into_iter().zip(senders) {
                        let _caller_may_be_gone = sender.send(reply);
                    }
                }
            });
        }
        receiver.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    const DELAY: Duration = Duration::from_millis(10);

    #[tokio::test(start_paused = true)]
    async fn a_group_outlives_its_first_caller_and_omits_its_request() {
        let grouped = GroupedCall::default();
        let send_request = |request: u8| {
            grouped.send_request(request, DELAY, async |group: Vec<u8>| {
                Vec::from_iter(group.iter().map(|&one| (one, group.len())))
            })
        };
        let (dropped, second, third) = tokio::join!(
            biased;
            timeout(DELAY / 2, send_request(1)),
            send_request(2),
            send_request(3)
        );
        assert!(dropped.is_err());
        assert_eq!([second, third], [Some((2, 2)), Some((3, 2))]);
        assert_eq!(send_request(4).await, Some((4, 1)));
    }
}
