//! Traffic through HAProxy and nginx, with the sample configurations.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use onesum_client::{
    Client, GROUP_HEADER, MemoryDevice, ROUTE_HEADER, SubmitOptions, Wait, prepare_upload,
};
use onesum_cluster::{Cluster, Enroller, InitOptions};
use onesum_protocol::{MIN_MEMBER_COUNT, RoundNumber, api};
use onesum_testing::wait_until_async;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method};
use tokio::time::{sleep, timeout};

use crate::haproxy::build_haproxy_command;
use crate::nginx::Nginx;
use crate::support::{ChildGuard, TIMEOUT, Workspace, build_http_client, get_mode, get_program};

const CONCURRENT_DEVICE_COUNT: usize = 250;
const NGINX_CONFIG: &str = include_str!("../../../../deploy/nginx.conf");

fn build_options(dimension: u32) -> InitOptions {
    InitOptions {
        dimension,
        has_models: Some(false),
        ..InitOptions::default()
    }
}

/// Three aggregators behind HAProxy.
struct BalancedCluster {
    url: String,
    client: Client,
    enroller: Enroller,
    cluster: Cluster,
    _haproxy: ChildGuard,
    workspace: Workspace,
}

impl BalancedCluster {
    async fn start(options: InitOptions) -> Self {
        Self::start_with_variables(options, &[]).await
    }

    async fn start_with_variables(options: InitOptions, variables: &[(&str, &str)]) -> Self {
        let workspace = Workspace::new();
        let options = InitOptions {
            tls: true,
            ..options
        };
        let mut cluster = Cluster::create(
            &workspace.resolve("task"),
            Path::new(get_program()),
            options,
        )
        .unwrap();
        cluster.start_all().unwrap();
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        let url = format!("https://127.0.0.1:{}", workspace.get_base_port());
        Self {
            client: workspace.build_client(vec![url.parse().unwrap()]),
            enroller: Enroller::open(cluster.get_directory()).unwrap(),
            _haproxy: start_haproxy(&workspace, &cluster, variables),
            workspace,
            url,
            cluster,
        }
    }
}

fn start_haproxy(
    workspace: &Workspace,
    cluster: &Cluster,
    variables: &[(&str, &str)],
) -> ChildGuard {
    workspace.expect_success("issue-certificate task --name 127.0.0.1 --output balancer.pem");
    assert_eq!(get_mode(&workspace.resolve("balancer.pem")), 0o600);
    let certificate = workspace.resolve("balancer.pem");
    let mut command = build_haproxy_command(cluster, workspace.get_base_port(), &certificate);
    ChildGuard(
        command
            .envs(variables.iter().copied())
            .spawn()
            .expect("haproxy is on PATH; `make test` installs it"),
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn round_is_published_through_haproxy_while_an_aggregator_dies() {
    let options = InitOptions {
        dimension: 2,
        round_seconds: 3600,
        has_models: Some(false),
        ..InitOptions::default()
    };
    let BalancedCluster {
        client,
        enroller,
        cluster,
        workspace,
        ..
    } = &mut BalancedCluster::start(options).await;
    let round = client.fetch_open_round().await.unwrap().round.number();

    let submit_options = SubmitOptions {
        round: Some(round),
        ..SubmitOptions::default()
    };
    let receipts: Vec<_> = stream::iter(0..MIN_MEMBER_COUNT as i32)
        .map(|index| {
            if index == 400 {
                cluster.kill("aggregator-1").unwrap();
            }
            let device = Arc::new(MemoryDevice::new(enroller.enroll_device()));
            client.submit(device, vec![index, i32::MIN], &submit_options)
        })
        .buffer_unordered(CONCURRENT_DEVICE_COUNT)
        .try_collect()
        .await
        .unwrap();

    workspace.expect_success("close 1 --config task/aggregator-0/config.toml");
    let audit = client.audit_round(round, receipts.first(), Wait::UntilFinal);
    let (result, _) = timeout(TIMEOUT, audit).await.unwrap().unwrap();
    assert_eq!(result.member_count(), MIN_MEMBER_COUNT);
    assert_eq!(
        result.sum.unwrap().values(),
        [499_500, 1000 * i64::from(i32::MIN)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn retries_reach_the_aggregator_that_holds_the_partial_upload_until_the_route_changes() {
    const DIMENSION: u32 = 200_000;
    let options = build_options(DIMENSION);
    let BalancedCluster {
        url,
        client,
        enroller,
        ..
    } = &BalancedCluster::start(options).await;
    let round = client.fetch_open_round().await.unwrap().round;
    let device = MemoryDevice::new(enroller.enroll_device());
    let upload = prepare_upload(&device, &round, &vec![1; DIMENSION as usize]).unwrap();

    let http_client = build_http_client(client.trust());
    let path = client.trust().build_base_path().unwrap() + &upload.ticket.build_path();
    let build_request = |method| {
        let request = http_client.request(method, format!("{url}{path}"));
        request.header(api::ENTRY_HEADER, api::encode_base64(&upload.ticket.entry))
    };
    let first_half = Ok::<_, io::Error>(upload.body.slice(..upload.body.len() / 2));
    let stalled_upload = build_request(Method::PUT)
        .header(CONTENT_LENGTH, upload.body.len())
        .body(Body::wrap_stream(
            stream::iter([first_half]).chain(stream::pending()),
        ));
    tokio::spawn(stalled_upload.send());

    let finds_prefix = async |route: Option<u32>| {
        let request = (route.into_iter()).fold(build_request(Method::GET), |request, route| {
            request.header(ROUTE_HEADER, route)
        });
        let problem: api::Problem = request.send().await.unwrap().json().await.unwrap();
        problem
            .received_bytes
            .is_some_and(|byte_count| byte_count > 0)
    };
    let first_success = async {
        while !finds_prefix(None).await {
            sleep(Duration::from_millis(25)).await;
        }
    };
    timeout(TIMEOUT, first_success).await.unwrap();
    // Any other balancing rule would visit all three aggregators in this many requests.
    for _ in 0..12 {
        assert!(finds_prefix(None).await);
    }
    // A third of the routes lead to the same aggregator.
    let other_routes =
        stream::iter(1..=40).filter(|&route| finds_prefix(Some(route)).map(|is_found| !is_found));
    assert!(other_routes.count().await > 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn haproxy_keeps_uploads_in_their_zone_until_a_refusal_or_the_loss_of_its_aggregator() {
    let variables = [
        ("ONESUM_ZONE", "b"),
        ("ONESUM_ZONE_0", "a"),
        ("ONESUM_ZONE_1", "b"),
        ("ONESUM_ZONE_2", "c"),
    ];
    let mut balanced = BalancedCluster::start_with_variables(build_options(2), &variables).await;
    check_zone_of_second_aggregator(&mut balanced).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nginx_keeps_uploads_in_their_zone_until_a_refusal_or_the_loss_of_its_aggregator() {
    let mut balanced = BalancedCluster::start(build_options(2)).await;
    let _nginx = start_nginx(&mut balanced, ["down", "", "down"]);
    check_zone_of_second_aggregator(&mut balanced).await;
}

/// Puts nginx in HAProxy's place. `states` are the values of `ONESUM_REMOTE_0..2`.
fn start_nginx(balanced: &mut BalancedCluster, states: [&str; 3]) -> Nginx {
    let mut config = NGINX_CONFIG.replace("${ONESUM_AGGREGATOR_NAME}", "localhost");
    for (index, url) in balanced.cluster.get_aggregator_urls().iter().enumerate() {
        config = config
            .replace(&format!("${{ONESUM_AGGREGATOR_{index}}}"), url.authority())
            .replace(&format!("${{ONESUM_REMOTE_{index}}}"), states[index]);
    }
    let nginx = Nginx::start(balanced.cluster.get_directory(), &config, 1).unwrap();
    balanced.url = nginx.url.origin().ascii_serialization();
    balanced.client = balanced.workspace.build_client(vec![nginx.url.clone()]);
    nginx
}

#[tokio::test(flavor = "multi_thread")]
async fn both_balancers_send_a_group_to_one_aggregator_until_a_refusal() {
    let mut balanced = BalancedCluster::start(build_options(2)).await;
    check_groups(&balanced).await;
    let _nginx = start_nginx(&mut balanced, [""; 3]);
    check_groups(&balanced).await;
}

async fn check_groups(balanced: &BalancedCluster) {
    let round = balanced.client.fetch_open_round().await.unwrap().round;
    let http_client = build_http_client(balanced.client.trust());
    let base_url = balanced.url.clone() + &balanced.client.trust().build_base_path().unwrap();
    // An upload without an entry is refused by the aggregator that it reaches, which counts that.
    let send_upload = async |group: u32, route: u32| {
        let path = api::build_update_path(round.number(), balanced.enroller.enroll_device().id());
        let request = http_client.put(format!("{base_url}{path}"));
        let request = request
            .header(GROUP_HEADER, group)
            .header(ROUTE_HEADER, route);
        let problem: api::Problem = request.send().await.unwrap().json().await.unwrap();
        format!(
            "onesum_error_replies_total{{code=\"{}\"",
            <&str>::from(problem.code)
        )
    };
    let metric = &send_upload(0, 0).await;
    let count_aggregators = async |group_count: u32, route: u32| {
        let earlier = fetch_metric_values(&http_client, &balanced.cluster, metric).await;
        for index in 0..100 {
            send_upload(index % group_count, route).await;
        }
        let later = fetch_metric_values(&http_client, &balanced.cluster, metric).await;
        (earlier.iter().zip(&later))
            .filter(|(earlier, later)| earlier < later)
            .count()
    };
    // A health check that fails on a loaded host moves a group.
    for (group_count, route, expected_count) in [(1, 0, 1), (100, 0, 3), (1, 1, 3)] {
        wait_until_async(
            "the uploads reach as many aggregators as expected",
            async || count_aggregators(group_count, route).await == expected_count,
        )
        .await;
    }
}

/// Returns each aggregator's value of the metric that starts with `prefix`.
async fn fetch_metric_values(
    http_client: &reqwest::Client,
    cluster: &Cluster,
    prefix: &str,
) -> Vec<u32> {
    let mut values = Vec::new();
    for url in cluster.get_aggregator_urls() {
        let response = http_client.get(url.join("/metrics").unwrap()).send().await;
        let metrics = response.unwrap().text().await.unwrap();
        let line = metrics.lines().find(|line| line.starts_with(prefix));
        values.push(line.unwrap().rsplit(' ').next().unwrap().parse().unwrap());
    }
    values
}

async fn check_zone_of_second_aggregator(balanced: &mut BalancedCluster) {
    const DEVICE_COUNT: u32 = 100;
    let BalancedCluster {
        url,
        client,
        enroller,
        cluster,
        ..
    } = balanced;
    let round = client.fetch_open_round().await.unwrap().round;
    let http_client = build_http_client(client.trust());
    let fetch_counts =
        async |prefix: &str| fetch_metric_values(&http_client, cluster, prefix).await;
    let submit_update = async || {
        let device = Arc::new(MemoryDevice::new(enroller.enroll_device()));
        let options = SubmitOptions::default();
        client.submit(device, vec![1, 2], &options).await.unwrap();
    };
    // A refused upload may leave the zone, and so few at once cause no refusal.
    (stream::iter(0..DEVICE_COUNT).for_each_concurrent(10, |_| submit_update())).await;
    let counts = fetch_counts("onesum_committed_updates_total").await;
    assert!(counts[1] >= DEVICE_COUNT * 98 / 100, "{counts:?}");

    // An upload without an entry is refused by the aggregator that it reaches, which counts that.
    let count_arrivals = async |route: u32| {
        let device = MemoryDevice::new(enroller.enroll_device());
        let upload = prepare_upload(&device, &round, &[1, 2]).unwrap();
        let path = client.trust().build_base_path().unwrap() + &upload.ticket.build_path();
        let request =
            (http_client.put(format!("{url}{path}"))).header(GROUP_HEADER, rand::random::<u32>());
        let response = request.header(ROUTE_HEADER, route).send().await.unwrap();
        let code: &str = response.json::<api::Problem>().await.unwrap().code.into();
        fetch_counts(&format!("onesum_error_replies_total{{code=\"{code}\"")).await
    };
    for count in 1..=20 {
        assert_eq!(count_arrivals(0).await, [0, count, 0]);
    }
    wait_until_async("refused uploads reach both other zones", async || {
        !count_arrivals(1).await.contains(&0)
    })
    .await;

    cluster.kill("aggregator-1").unwrap();
    submit_update().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_paths_are_blocked_and_version_1_paths_are_forwarded() {
    let BalancedCluster { url, client, .. } = &BalancedCluster::start(build_options(2)).await;
    client.fetch_open_round().await.unwrap();
    let http_client = build_http_client(client.trust());
    let fetch_path = async |path| http_client.get(format!("{url}{path}")).send().await;
    for path in [api::STATUS_PATH, "/metrics", "/"] {
        assert_eq!(fetch_path(path).await.unwrap().status(), 404, "{path}");
    }
    // HAProxy's own errors are HTML.
    let reply = fetch_path("/v2/tasks/unknown/rounds/current")
        .await
        .unwrap();
    reply.json::<api::Problem>().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn outcomes_are_served_while_no_aggregator_is_ready() {
    let BalancedCluster {
        url,
        client,
        cluster,
        workspace,
        ..
    } = &mut BalancedCluster::start(build_options(2)).await;
    workspace.expect_success("close 1 --config task/aggregator-0/config.toml");
    let outcome = client.fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal);
    timeout(TIMEOUT, outcome).await.unwrap().unwrap();
    for index in 0..InitOptions::DEFAULT.replica_count {
        cluster.kill(&format!("enclave-{index}")).unwrap();
    }

    let http_client = build_http_client(client.trust());
    wait_until_async("HAProxy has no ready aggregator", async || {
        let reply = http_client.get(format!("{url}/readyz")).send().await;
        reply.unwrap().text().await.unwrap().starts_with("<html>")
    })
    .await;
    let outcome = client.fetch_outcome(RoundNumber::FIRST, Wait::NonBlocking);
    outcome.await.unwrap();
}
