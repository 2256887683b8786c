//! The real client, on a slow and faulty link to the aggregators.
//!
//! Requests are recorded at the aggregator's end, so the history also holds replies that were lost.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use http::{Request, Response};
use onesum_client::{BodyStream, Client, ClientOptions, RequestError, Transport};
use onesum_protocol::Trust;
use onesum_sim::{Behavior, Recorder};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use url::Url;

use crate::cluster::{Cluster, DirectTransport, parse_aggregator_index};
use crate::network::{ConnectionError, Host};
use crate::plan::PhonePlan;

/// Creates a client that knows the latest epoch.
pub fn create_client(
    cluster: &Arc<Cluster>,
    plan: PhonePlan,
    recorder: Option<&Arc<Recorder>>,
) -> Client {
    let transport = PhoneTransport::new(cluster, plan, recorder);
    let url_count = if plan.knows_one_url {
        1
    } else {
        cluster.urls.len()
    };
    create_client_over(&cluster.urls[..url_count], cluster.get_trust(), transport)
}

pub fn create_client_over(
    urls: &[Url],
    trust: Arc<Trust>,
    transport: impl Transport + 'static,
) -> Client {
    // Every operation outlasts the faults, so that any error is a violation.
    let defaults = ClientOptions::default();
    let options = ClientOptions {
        retry_timeout: defaults.outage_timeout,
        ..defaults
    };
    Client::with_transport(trust, urls.to_vec(), Arc::new(transport), options)
        .expect("the cluster's URLs are valid")
}

pub struct PhoneTransport {
    cluster: Arc<Cluster>,
    recorder: Option<Arc<Recorder>>,
    upload_duration: Duration,
    breaks_next_upload: AtomicBool,
}

#[async_trait]
impl Transport for PhoneTransport {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let target = Host::Aggregator(parse_aggregator_index(request.uri()));
        let request = request.map(|body| body.map(|body| self.pace_body(body)));
        let direct = DirectTransport(self.cluster.clone());
        let recorder = self.recorder.clone();
        let exchange = async move {
            match recorder {
                Some(recorder) => recorder.send(Arc::new(direct), request).await,
                None => direct.send(request).await,
            }
        };
        // The server notices half of the abandoned requests, and drops their handlers.
        let disconnected = CancellationToken::new();
        let _guard = rand::random::<bool>().then(|| disconnected.clone().drop_guard());
        let exchange = disconnected.run_until_cancelled_owned(exchange);
        (self
            .cluster
            .network
            .send_request(Host::Phone, target, exchange)
            .await?)
            .ok_or(ConnectionError)?
    }
}

impl PhoneTransport {
    pub fn new(cluster: &Arc<Cluster>, plan: PhonePlan, recorder: Option<&Arc<Recorder>>) -> Self {
        Self {
            cluster: cluster.clone(),
            recorder: recorder.cloned(),
            upload_duration: plan.upload_duration,
            breaks_next_upload: AtomicBool::new(plan.behavior == Behavior::BreaksConnection),
        }
    }

    /// Sends half of the first chunk, waits, and then sends the rest or fails.
    fn pace_body(&self, body: BodyStream) -> BodyStream {
        let is_broken = self.breaks_next_upload.swap(false, Ordering::Relaxed);
        let mut remaining_delay = self.upload_duration;
        let split_chunk = move |mut first_half: bytes::Bytes| {
            let delay = std::mem::take(&mut remaining_delay);
            let second_half = first_half.split_off(first_half.len() / 2);
            stream::iter([Ok(first_half)]).chain(stream::once(async move {
                sleep(delay).await;
                match is_broken {
                    true => Err(io::Error::other(ConnectionError)),
                    false => Ok(second_half),
                }
            }))
        };
        body.map_ok(split_chunk).try_flatten().boxed()
    }
}
