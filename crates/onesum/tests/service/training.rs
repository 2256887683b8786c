//! Published models and check-ins: from the command line, behind a cache, and from a hostile server.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::Request;
use axum::response::IntoResponse;
use futures::future::join_all;
use onesum_client::{
    CheckIn, CheckInOptions, Client, ClientOptions, MemoryDevice, ModelFile, Selection, Wait,
    hash_model_file, prepare_upload,
};
use onesum_cluster::{Backend, Deployment, InitOptions, PortReservation};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::{CHECK_IN_PATH, CheckInReply, ErrorCode, build_model_file_path};
use onesum_quorum::StoredBatch;
use onesum_tensors::{Tensor, format_safetensors};
use onesum_testing::wait_until_async;
use onesum_transport::{Server, ServerConfig, ServerTls};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use url::Url;

use crate::harness::{AGGREGATORS, FLOOR, Service, apply_timeout, build_options, empty_directory};
use crate::nginx::Nginx;
use crate::phones::{Cohort, Phone, certify_phones, release_batches};
use crate::support::{build_client_options, build_http_client, list_files};

const ROUND: RoundNumber = RoundNumber::FIRST;

fn build_model(value: f32) -> ModelFile {
    let tensor = Tensor::new("weight", [100_000], vec![value; 100_000]);
    ModelFile::from_tensors([&tensor], "learning_rate = 0.1").unwrap()
}

async fn start_service(options: InitOptions) -> Service {
    let has_models = Some(true);
    Service::start(InitOptions {
        has_models,
        ..options
    })
    .await
}

/// Returns once every aggregator offers the model.
async fn publish_model(service: &Service, model: &ModelFile) {
    let deployment = Deployment::open(service.cluster.get_directory()).unwrap();
    let (client, key) = (
        service.build_client(),
        deployment.read_trainer_key().unwrap(),
    );
    client.publish_model(ROUND, model, &key).await.unwrap();
    for url in service.cluster.get_aggregator_urls() {
        let client = service.build_client_of(vec![url]);
        wait_until_async("the model is offered", async || {
            !client.fetch_schedule().await.unwrap().models.is_empty()
        })
        .await;
    }
}

fn build_device_client(service: &Service, download_url: &Url) -> Client {
    let options = ClientOptions {
        download_urls: vec![download_url.clone()],
        ..build_client_options()
    };
    let (trust, urls) = (
        service.workspace.read_trust(),
        service.cluster.get_aggregator_urls(),
    );
    Client::with_options(trust, urls, options).unwrap()
}

async fn check_in(service: &Service, client: &Client) -> (Arc<MemoryDevice>, Selection) {
    let device = Arc::new(MemoryDevice::new(service.enroll_devices(1).remove(0)));
    match (client
        .check_in(device.clone(), &CheckInOptions::default())
        .await)
        .unwrap()
    {
        CheckIn::Selected(selection) => (device, selection),
        CheckIn::ReturnAfter(delay) => panic!("the device is told to return after {delay:?}"),
    }
}

/// A TLS proxy of the first aggregator. It logs each path below the task's, and can replace a reply.
struct Proxy {
    url: Url,
    paths: Arc<Mutex<Vec<String>>>,
    _task: AbortOnDropHandle<()>,
    _ports: PortReservation,
}

impl Proxy {
    async fn start(service: &Service, replacements: Vec<(String, bytes::Bytes)>) -> Self {
        let (trust, origin) = (service.cluster.get_trust(), service.get_url());
        let (http, base_path) = (build_http_client(trust), trust.build_base_path().unwrap());
        let paths = Arc::<Mutex<Vec<String>>>::default();
        let log = Arc::clone(&paths);
        let forward = async move |request: Request| {
            let uri = request.uri().to_string();
            let path = uri.trim_start_matches(&base_path);
            log.lock().push(path.to_owned());
            if let Some((_, body)) = replacements.iter().find(|(replaced, _)| replaced == path) {
                return body.clone().into_response();
            }
            let reply = http.get(origin.join(&uri).unwrap()).send().await.unwrap();
            (
                reply.status(),
                reply.headers().clone(),
                reply.bytes().await.unwrap(),
            )
                .into_response()
        };
        let ports = PortReservation::acquire().unwrap();
        let port = ports.get_base_port();
        let pem = format!("proxy-{port}.pem");
        (service.workspace).expect_success(&format!(
            "issue-certificate task --name localhost --output {pem}"
        ));
        let tls = ServerTls {
            certificate: service.workspace.resolve(&pem),
            private_key: service.workspace.resolve(&pem),
            client_authority: None,
        };
        let config = ServerConfig::new((Ipv4Addr::LOCALHOST, port).into(), Some(tls));
        let server = Server::bind(&config).await.unwrap();
        let serving = server.serve(Router::new().fallback(forward), CancellationToken::new());
        Self {
            url: format!("https://localhost:{port}").parse().unwrap(),
            paths,
            _task: AbortOnDropHandle::new(tokio::spawn(serving)),
            _ports: ports,
        }
    }

    fn count_requests(&self, pattern: &str) -> usize {
        (self
            .paths
            .lock()
            .iter()
            .filter(|path| path.contains(pattern)))
        .count()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_to_the_origin_of_a_cache_do_not_grow_with_the_phones() {
    let service = start_service(InitOptions {
        tls: true,
        ..build_options(Backend::Local)
    })
    .await;
    let origin = Proxy::start(&service, Vec::new()).await;
    let cache = Nginx::start_cache(
        service.cluster.get_directory(),
        origin.url.port().unwrap(),
        2,
    )
    .unwrap();
    let (client, model) = (build_device_client(&service, &cache.url), build_model(0.5));
    publish_model(&service, &model).await;

    let started_at = Instant::now();
    let mut cohort = Cohort::new(
        service
            .wait_for_round(1)
            .await
            .round
            .with_model(model.digest()),
    );
    cohort
        .upload_all(&client, &service.prepare_phones(&cohort.round, FLOOR))
        .await;
    assert_eq!(origin.count_requests(""), 0);
    let run_phone = async |receipt| {
        let (_, selection) = check_in(&service, &client).await;
        let file = client
            .fetch_model(selection.round, selection.announced_model)
            .await;
        assert_eq!(file.unwrap().digest(), model.digest());
        receipt
    };
    let receipts = join_all(cohort.receipts[..100].iter().map(run_phone)).await;
    let fetch_result = |receipt| client.fetch_result(ROUND, Some(receipt), Wait::UntilFinal);
    let close_round = async {
        wait_until_async("a long poll is open", async || {
            origin.count_requests("wait_ms") > 0
        })
        .await;
        service.run_operator_command("close 1");
    };
    let results = join_all(receipts.into_iter().map(fetch_result));
    for result in apply_timeout(async { tokio::join!(results, close_round).0 }).await {
        assert!(result.unwrap().sum.unwrap().values() == cohort.sum);
    }

    assert_eq!(
        ["/models/", "/sum", "/members"].map(|path| origin.count_requests(path)),
        [1, 1, 0]
    );
    // The cache keeps each of the other three replies for at least a second.
    let max_count = started_at.elapsed().as_secs() as usize + 2;
    for (pattern, reply_count) in [(CHECK_IN_PATH, 1), ("/outcome", 2)] {
        let count = origin.count_requests(pattern);
        assert!(
            (1..=reply_count * max_count).contains(&count),
            "{pattern}: {count}"
        );
    }

    let (trust, path) = (
        service.cluster.get_trust(),
        build_model_file_path(ROUND, model.digest()),
    );
    let (http, base_path) = (build_http_client(trust), trust.build_base_path().unwrap());
    let fetch = |path: String| {
        http.get(cache.url.join(&path).unwrap())
            .header("range", "bytes=8-")
            .send()
    };
    let part = fetch(format!("{base_path}{path}?random=1")).await.unwrap();
    assert_eq!(part.bytes().await.unwrap(), model.as_bytes()[8..]);
    assert_eq!(origin.count_requests("/models/"), 1);
    for path in [
        format!("/v2/tasks/00{path}"),
        format!("{base_path}/rounds/current"),
        "/metrics".into(),
    ] {
        assert_eq!(fetch(path).await.unwrap().status(), 404);
    }
    drop(origin);
    let failure = fetch(format!("{base_path}/rounds/2/sum")).await.unwrap();
    assert_eq!(failure.status(), 502);
    assert!(!cache.read_log().unwrap().contains(&base_path));
}

/// Starts a cache of the first aggregator. Returns a function that fetches the status of `path` there.
async fn start_cache_of(path: &str) -> (Service, impl AsyncFn() -> u16 + use<>) {
    let service = Service::start(InitOptions {
        tls: true,
        ..build_options(Backend::Local)
    })
    .await;
    let origin_port = service.cluster.get_aggregator_urls()[0].port().unwrap();
    let cache = Nginx::start_cache(service.cluster.get_directory(), origin_port, 1).unwrap();
    let trust = service.cluster.get_trust();
    let (http, path) = (
        build_http_client(trust),
        trust.build_base_path().unwrap() + path,
    );
    let fetch_status = async move || {
        // The whole cache must move here, since dropping it stops nginx.
        let cache = &cache;
        let request = http.get(cache.url.join(&path).unwrap());
        request.send().await.unwrap().status().as_u16()
    };
    (service, fetch_status)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_stops_serving_a_check_in_once_its_origin_is_silent() {
    let (service, fetch_status) = start_cache_of(CHECK_IN_PATH).await;
    wait_until_async("the cache has a check-in", async || {
        fetch_status().await == 200
    })
    .await;

    service.cluster.pause(AGGREGATORS[0]).unwrap();
    wait_until_async("the reply has expired", async || {
        fetch_status().await != 200
    })
    .await;
    // Requests that overlap further refreshes must not get it either.
    let fetch_later = async |index| {
        tokio::time::sleep(Duration::from_millis(250) * index).await;
        fetch_status().await
    };
    let statuses = join_all((0..20).map(fetch_later)).await;
    assert!(statuses.iter().all(|&status| status != 200), "{statuses:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_stops_calling_an_outcome_pending_once_its_origin_is_silent() {
    let (service, fetch_status) = start_cache_of("/rounds/1/outcome").await;
    wait_until_async("the cache has the reply", async || {
        fetch_status().await == 404
    })
    .await;
    service.cluster.pause(AGGREGATORS[0]).unwrap();
    let pause_time = Instant::now();
    wait_until_async("the refresh has failed", async || {
        fetch_status().await != 404
    })
    .await;
    // The default timeout of nginx is 60 s.
    assert!(pause_time.elapsed() < Duration::from_secs(55));
}

#[tokio::test(flavor = "multi_thread")]
async fn server_that_sends_one_device_another_model_gets_no_sum_with_that_device() {
    let mut service = start_service(InitOptions {
        tls: true,
        ..build_options(Backend::Local)
    })
    .await;
    let (model, tailored) = (build_model(0.5), build_model(0.25));
    publish_model(&service, &model).await;

    // Other bytes under the announced digest are discarded, and the aggregators serve the real ones.
    let replace_file = |digest| {
        (
            build_model_file_path(ROUND, digest),
            tailored.as_bytes().clone(),
        )
    };
    let proxy = Proxy::start(&service, vec![replace_file(model.digest())]).await;
    let file = build_device_client(&service, &proxy.url)
        .fetch_model(ROUND, model.digest())
        .await;
    assert_eq!(file.unwrap().as_bytes(), model.as_bytes());
    assert_eq!(proxy.count_requests("/models/"), 1);

    // So the server announces another digest too, in the check-in and with the open round.
    let path = service.cluster.get_trust().build_base_path().unwrap() + CHECK_IN_PATH;
    let mut reply: CheckInReply = serde_json::from_str(&service.fetch_text(&path).await).unwrap();
    reply.models.insert(ROUND, tailored.digest());
    let reply = (
        CHECK_IN_PATH.to_owned(),
        serde_json::to_vec(&reply).unwrap().into(),
    );
    let proxy = Proxy::start(&service, vec![reply, replace_file(tailored.digest())]).await;
    let client = build_device_client(&service, &proxy.url);
    let (device, selection) = check_in(&service, &client).await;
    let file = client
        .fetch_model(ROUND, selection.announced_model)
        .await
        .unwrap();
    let mut open = client.fetch_open_round().await.unwrap();
    assert!(open.bind_model(file.digest()).is_err());
    open.announced_model = tailored.digest();
    let update = vec![1; open.round.task().layout().dimension()];
    let upload =
        prepare_upload(&*device, &open.bind_model(file.digest()).unwrap(), &update).unwrap();
    let error = client.upload(&upload).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::WrongModel));

    // The test now replaces the aggregators. It checks nothing, and asks the replicas for the key sum.
    service.kill_nodes(&AGGREGATORS);
    let rounds = [&model, &tailored].map(|file| open.round.clone().with_model(file.digest()));
    let quorum = service.connect_quorum(service.workspace.read_trust());
    let victim =
        &certify_phones(&quorum, &rounds[1], &[Arc::new(Phone { update, upload })]).await[..];
    let others = &certify_phones(
        &quorum,
        &rounds[0],
        &service.prepare_phones(&rounds[0], FLOOR),
    )
    .await[..];
    let release_key = async |round, batches: &[&[StoredBatch]]| {
        let quorum = service.connect_quorum(service.workspace.read_trust());
        release_batches(&quorum, round, &batches.concat()).await
    };
    for round in &rounds {
        for phones in [&[victim, others][..], &[others, victim], &[victim]] {
            let error = release_key(round, phones).await.map(drop).unwrap_err();
            let expected = match phones.len() {
                1 => "a release needs 1000",
                _ => "the batch belongs to another round or model",
            };
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
    let release = release_key(&rounds[0], &[others]).await.unwrap();
    assert_eq!(
        (release.members.count, release.model_digest),
        (FLOOR as u32, model.digest())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn model_from_the_command_line_survives_a_restore_and_expires_with_its_round() {
    let mut service = start_service(InitOptions {
        retained_rounds: 1,
        ..build_options(Backend::Local)
    })
    .await;
    let (model, workspace) = (build_model(0.5), &service.workspace);
    let file = format_safetensors(model.parse_tensors().unwrap()).unwrap();
    workspace.write_file("trained.safetensors", file);
    workspace.write_file(
        "settings.txt",
        format!("\u{feff}{}", model.settings().unwrap()),
    );
    workspace.expect_success("enroll task --count 1 --output devices");
    let device = list_files(&workspace.resolve("devices")).remove(0);
    let check_in = format!(
        "check-in --device {} --model model.safetensors --json",
        device.display()
    );
    let publish = "publish-model trained.safetensors --trainer-key task/authority/trainer.key";
    let client_arguments = format!("--trust task/trust.toml --url {}", service.get_url());
    workspace.expect_failure(&format!("{check_in} {client_arguments}"), 4, "");
    let device_path = device.to_str().unwrap();
    for path in [device_path, "task/trust.toml", "task/authority/trainer.key"] {
        let check_in = check_in.replace("model.safetensors", path);
        workspace.expect_failure(&format!("{check_in} {client_arguments}"), 1, "another path");
    }
    for number in 1..=2 {
        let output = service.run_client_command(&format!("{publish} --settings settings.txt"));
        assert_eq!(
            output,
            format!("round {number} has model {}\n", model.digest())
        );
    }
    workspace.expect_failure(
        &format!("{publish} --round 2 {client_arguments}"),
        1,
        "already has model",
    );

    service.run_operator_command("backup backup");
    service.kill_nodes(&AGGREGATORS);
    let storage = service.workspace.resolve("task/storage");
    let count_files = |pattern| {
        let paths = list_files(&storage).into_iter();
        paths
            .filter(|path| path.to_string_lossy().contains(pattern))
            .count()
    };
    empty_directory(&storage);
    service.replace_storage("restore backup");
    service.start_nodes().await;
    let client = service.build_client();
    let fetch_code = async |number| {
        let result = client
            .fetch_model(RoundNumber(number), model.digest())
            .await;
        result.err().map(|error| error.code().unwrap())
    };
    assert_eq!(fetch_code(3).await, Some(ErrorCode::ModelNotPublished));

    let output: serde_json::Value =
        serde_json::from_str(&service.run_client_command(&check_in)).unwrap();
    assert_eq!(
        (&output["round"], output["settings"].as_str()),
        (&1.into(), model.settings())
    );
    let upload_in = Duration::from_secs_f64(output["upload_in_seconds"].as_f64().unwrap());
    assert!(upload_in < Duration::from_secs(3_600));
    let path = service.workspace.resolve("model.safetensors");
    assert_eq!(hash_model_file(path).unwrap(), model.digest());

    assert!(count_files("/1/model-") > 0);
    for number in 1..=2 {
        service.run_operator_command(&format!("close {number}"));
        service.wait_for_outcome(number).await;
    }
    wait_until_async("the first model has expired", async || {
        count_files("/1/model-") == 0 && fetch_code(1).await == Some(ErrorCode::ResultExpired)
    })
    .await;
    assert_eq!(fetch_code(2).await, None);
}
