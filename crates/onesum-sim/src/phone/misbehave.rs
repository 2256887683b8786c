//! Phones that occupy the service and never finish their upload.
//!
//! They bypass the client's retry logic and ignore `Retry-After`. After a refusal or an eviction
//! they start again at the next aggregator.

use std::future::pending;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use futures::{StreamExt, stream};
use http::header::CONTENT_LENGTH;
use http::{Method, Request};
use onesum_client::{BodyStream, ClientError, PreparedUpload, Transport};
use onesum_protocol::Trust;
use onesum_protocol::api::Problem;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::TaskTrackerToken;
use url::Url;

use super::link::{FLUSH_DELAY, Link};
use super::{Phone, build_task_url, collect_body};
use crate::Behavior;

/// With `cluster.close_rounds`, the round stays open for about this many of the phone's uploads.
const MIN_REQUEST_COUNT: u32 = 3;

impl Phone {
    /// Misbehaves until the round closes. It holds `activity` for its first few requests.
    pub(super) async fn misbehave(
        &self,
        upload: &PreparedUpload,
        activity: TaskTrackerToken,
    ) -> Result<(), Box<ClientError>> {
        let fleet = &self.cohort.fleet;
        let (client, link) = self.create_client(0, &[])?;
        let sender = PartialSender {
            link: &link,
            trust: &fleet.trust,
            upload,
            behavior: self.plan.behavior,
            prefix_bytes: self.plan.faults[0].offset,
            interval: Duration::from_secs_f64(fleet.scenario.misbehaving.interval_seconds),
        };
        let release_activity = async {
            let prefix_time = self.plan.uplink.compute_transfer_time(sender.prefix_bytes);
            sleep((prefix_time + sender.interval) * MIN_REQUEST_COUNT).await;
            drop(activity);
        };
        let sending = join(
            sender.send_forever(client.aggregators().urls()),
            release_activity,
        );
        self.cohort.closed.run_until_cancelled(sending).await;
        Ok(())
    }
}

/// Sends parts of one upload.
struct PartialSender<'a> {
    link: &'a Link,
    trust: &'a Trust,
    upload: &'a PreparedUpload,
    behavior: Behavior,
    /// The bytes that it sends at its link's speed. It is below the body's length.
    prefix_bytes: usize,
    /// The time between its uploads, and between the bytes of a stalled one.
    interval: Duration,
}

impl PartialSender<'_> {
    async fn send_forever(&self, urls: &[Url]) {
        let mut ticks = interval(self.interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for url in urls.iter().cycle() {
            loop {
                ticks.tick().await;
                if self.send_next_request(url).await.is_none() {
                    break;
                }
            }
        }
    }

    /// Returns `None` if the aggregator ended the request before the phone did.
    async fn send_next_request(&self, url: &Url) -> Option<()> {
        let body = &self.upload.body;
        // Only the prefix is valid, so the last byte must never arrive.
        let max_end = body.len() - 1;
        let offset = match self.behavior {
            Behavior::ResumesRepeatedly => self.fetch_offset(url).await?.min(max_end - 1),
            _ => 0,
        };
        let end = self.prefix_bytes.max(offset + 1);
        let (sent, body_ended) = (CancellationToken::new(), CancellationToken::new());
        let suffix = match self.behavior {
            Behavior::Stalls => trickle_bytes(body.clone(), end..max_end, self.interval),
            _ => {
                let sent = sent.clone();
                let stop = async move {
                    sent.cancel();
                    pending().await
                };
                stream::once(stop).boxed()
            }
        };
        // The HTTP stack would go on sending the body after an early reply.
        let _body_guard = body_ended.clone().drop_guard();
        let chunks = stream::iter([Ok(body.slice(offset..end))]).chain(suffix);
        let chunks = chunks.take_until(body_ended.cancelled_owned()).boxed();
        let request = (self.build_request(Method::PUT, url, offset)?)
            .header(CONTENT_LENGTH, body.len() - offset)
            .body(Some(chunks));
        let flushed = async {
            sent.cancelled().await;
            sleep(FLUSH_DELAY).await;
        };
        tokio::select! {
            _ = self.link.send(request.ok()?) => None,
            () = flushed => Some(()),
        }
    }

    /// Returns how many bytes of the body the aggregator holds.
    async fn fetch_offset(&self, url: &Url) -> Option<usize> {
        let request = self.build_request(Method::GET, url, 0)?.body(None).ok()?;
        let reply = self.link.send(request).await.ok()?;
        let body = collect_body(reply.into_body()).await.ok()?;
        let problem: Problem = serde_json::from_slice(&body).ok()?;
        Some(problem.received_bytes? as usize)
    }

    fn build_request(
        &self,
        method: Method,
        url: &Url,
        offset: usize,
    ) -> Option<http::request::Builder> {
        let ticket = &self.upload.ticket;
        let uri = build_task_url(self.trust, url, &ticket.build_path())?;
        let request = Request::builder().method(method).uri(uri);
        let headers = ticket.build_headers(offset as u64).into_iter();
        Some(headers.fold(request, |request, (name, value)| {
            request.header(name, value)
        }))
    }
}

/// Yields one byte of `range` after each `interval`, and then never ends.
fn trickle_bytes(body: Bytes, range: Range<usize>, interval: Duration) -> BodyStream {
    let delay_byte = move |index| {
        let byte = body.slice(index..=index);
        async move {
            sleep(interval).await;
            Ok(byte)
        }
    };
    let bytes = stream::iter(range).then(delay_byte);
    bytes.chain(stream::pending()).boxed()
}
