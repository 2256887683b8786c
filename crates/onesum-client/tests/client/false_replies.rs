//! Replaces each reply of each operation with each error code, an old reply and silence, beside an honest URL.
//! Every operation must end with the honest result.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use http::{Method, Request, Response};
use onesum_client::{
    BodyStream, CheckIn, CheckInOptions, Client, ClientError, ClientOptions, RequestError,
    SubmitOptions, Transport, Wait,
};
use onesum_protocol::api::{CheckInReply, ErrorCode, Problem, UpcomingRound};
use onesum_protocol::{Digest, RoundNumber, SELECT_ALL_PPM};
use strum::VariantArray;
use tokio::time::{sleep, timeout};

use crate::mock::{Deployment, Fault, Mock, PUBLISHED_DIMENSION, get_published_round};
use crate::privacy::build_schema;
use crate::tasks::{create_task, reshape_task};
use crate::witness::submit_value;

#[derive(Clone, Copy, Debug)]
enum Replacement {
    Error(ErrorCode),
    OldReply,
    Silence,
}

/// `node1` is honest. `node0` replaces each reply from the one with `first_index` on.
struct FalseAggregator {
    current: Arc<Deployment>,
    old: Arc<Deployment>,
    replacement: Replacement,
    first_index: usize,
    request_count: AtomicUsize,
}

#[async_trait]
impl Transport for FalseAggregator {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let is_replaced = request.uri().host() == Some("node0.invalid")
            && self.request_count.fetch_add(1, Ordering::Relaxed) >= self.first_index;
        match self.replacement {
            Replacement::Error(code) if is_replaced => {
                let problem = Problem::new(code, "a false reply");
                let body = stream::iter([Ok(serde_json::to_vec(&problem).unwrap().into())]);
                let response = Response::builder().status(problem.status);
                Ok(response.body(body.boxed()).unwrap())
            }
            Replacement::OldReply if is_replaced && request.method() == Method::GET => {
                self.old.send(request).await
            }
            Replacement::Silence if is_replaced => pending().await,
            _ => self.current.send(request).await,
        }
    }
}

/// The deployment now and earlier, and what the operation needs besides its client.
type Scenario<T> = (Arc<Deployment>, Arc<Deployment>, T);

/// `operation` returns whether it has the honest result.
async fn replace_each_reply<T>(
    create_scenario: impl AsyncFn() -> Scenario<T>,
    operation: impl AsyncFn(Client, T) -> Result<bool, ClientError>,
) {
    let codes = ErrorCode::VARIANTS.iter().copied().map(Replacement::Error);
    let mut failures = Vec::new();
    for replacement in codes.chain([Replacement::OldReply, Replacement::Silence]) {
        for first_index in 0.. {
            let (current, old, input) = create_scenario().await;
            let trust = current.build_client().trust().clone();
            let transport = Arc::new(FalseAggregator {
                current,
                old,
                replacement,
                first_index,
                request_count: AtomicUsize::new(0),
            });
            let urls = [0, 1].map(|node| format!("http://node{node}.invalid").parse().unwrap());
            let options = ClientOptions {
                shuffle_urls: false,
                ..ClientOptions::default()
            };
            let client = Client::with_transport(trust, urls.into(), transport.clone(), options);
            let result = timeout(Duration::from_secs(120), operation(client.unwrap(), input)).await;
            if !matches!(result, Ok(Ok(true))) {
                failures.push(format!("{replacement:?} from {first_index}: {result:?}"));
            }
            if transport.request_count.load(Ordering::Relaxed) <= first_index + 1 {
                break;
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn pair_with_new_task<T>(current: &Arc<Mock>, input: T) -> Scenario<T> {
    let old = Mock::new(current.fixture.trust.task.root().parameters().dimension);
    (Deployment::new([current]), Deployment::new([&old]), input)
}

pub fn name_round(round: u64) -> SubmitOptions {
    SubmitOptions {
        round: Some(RoundNumber(round)),
        ..SubmitOptions::default()
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_reads_the_whole_chain() {
    for wait in [Wait::NonBlocking, Wait::UntilFinal] {
        let create_scenario = async || {
            let mock = Mock::new(1);
            let outcomes = [(); 3].map(|()| mock.abort_round());
            pair_with_new_task(&mock, outcomes)
        };
        replace_each_reply(create_scenario, async |client, outcomes| {
            let mut follower = client.follow_outcomes(RoundNumber(2));
            let second = follower.fetch_next_outcome(wait).await?;
            let third = follower.fetch_next_outcome(wait).await?;
            Ok([*second.outcome(), *third.outcome()] == outcomes[1..])
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_ends_with_the_outcome() {
    let create_scenario = async || {
        let mock = Mock::new(1);
        pair_with_new_task(&mock, mock.clone())
    };
    replace_each_reply(create_scenario, async |client, mock| {
        let (outcome, expected) = tokio::join!(
            client.fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal),
            async {
                sleep(Duration::from_secs(1)).await;
                mock.abort_round()
            }
        );
        Ok(*outcome?.outcome() == expected)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_result_has_its_sum_and_its_receipt() {
    let create_scenario = async || {
        let mock = Mock::new(PUBLISHED_DIMENSION);
        mock.publish_results();
        pair_with_new_task(
            &mock,
            get_published_round().sign_member_receipt(&mock.fixture),
        )
    };
    replace_each_reply(create_scenario, async |client, receipt| {
        let fetch = client.fetch_result(RoundNumber(2), Some(&receipt), Wait::NonBlocking);
        let result = fetch.await?;
        Ok(result.is_receipt_included && result.sum.unwrap().values() == get_published_round().sum)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_name_means_its_latest_task_with_its_schema() {
    let schema = build_schema(1.0);
    let create_scenario = async || {
        let first = Mock::new(1);
        let edit =
            |spec: &mut onesum_protocol::TaskSpec| spec.schema_digest = Some(schema.digest());
        let version = first.fixture.define_task(2, "de", edit);
        let ended = create_task(&first, 1, "de");
        let successor = Mock::with_fixture(first.fixture.for_versions(&[version]));
        let current = Deployment::new([&first, &ended, &successor]);
        current.schemas.lock().push(schema.clone());
        let old = Deployment::new([&Mock::new(1), &ended]);
        (current, old, successor.fixture.trust.task.id())
    };
    replace_each_reply(create_scenario, async |client, expected_id| {
        let client = client.for_task("de").await?;
        let task = &client.trust().task;
        Ok(task.id() == expected_id && client.fetch_schema(task).await?.is_some())
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_update_of_a_new_spec_is_saved() {
    let create_scenario = async || {
        let (first, old) = (Mock::new(1), Mock::new(1));
        first.abort_round();
        let mock = reshape_task(&first, 2, |spec| spec.dimension = 3);
        (Deployment::new([&mock]), Deployment::new([&old]), mock)
    };
    replace_each_reply(create_scenario, async |client, mock| {
        (client.submit(mock.build_device(), vec![2; 3], &name_round(2))).await?;
        Ok(mock.count_members() == 1)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_submission_gets_its_receipt() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    let receipt = submit_value(&mock, &device, 1).await.unwrap();
    mock.abort_round();
    let create_scenario = async || pair_with_new_task(&mock, ());
    replace_each_reply(create_scenario, async |client, ()| {
        Ok(client
            .submit(device.clone(), vec![1], &name_round(1))
            .await?
            == receipt)
    })
    .await;
}

pub fn encode_check_in(mock: &Mock, open_round: RoundNumber) -> Fault {
    let rounds = [0, 1].map(|offset| UpcomingRound {
        round: open_round.advance_by(offset),
        selection_seed: Digest::default(),
        opens_in_ms: 600_000 * offset,
        deadline_in_ms: 600_000 * (offset + 1),
        max_deadline_in_ms: 600_000 * (offset + 1),
        selection_ppm: SELECT_ALL_PPM,
    });
    let reply = CheckInReply {
        spec_version: mock.fixture.trust.task.spec_version(),
        needs_confirmation: false,
        task_digest: mock.fixture.trust.task.digest(),
        has_models: false,
        round_duration_ms: 600_000,
        elapsed_ms: 0,
        pending_round: open_round,
        models: Default::default(),
        rounds: rounds.into(),
    };
    Fault::Answer(200, serde_json::to_vec(&reply).unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_check_in_selects_the_device() {
    let create_scenario = async || {
        let mock = Mock::new(1);
        mock.inject_always("/check-in", encode_check_in(&mock, RoundNumber::FIRST));
        pair_with_new_task(&mock, mock.build_device())
    };
    replace_each_reply(create_scenario, async |client, device| {
        let check_in = client.check_in(device, &CheckInOptions::default()).await?;
        Ok(matches!(check_in, CheckIn::Selected(_)))
    })
    .await;
}
