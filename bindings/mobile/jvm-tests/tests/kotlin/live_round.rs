//! Kotlin phones, killed at every step, join a round of a real cluster over TLS and verify its sum.

use std::path::Path;
use std::process::Command;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{fs, thread};

use futures::{StreamExt, stream};
use onesum_client::{Client, DeviceStore, MemoryDevice, SubmitOptions, Wait};
use onesum_cluster::{Cluster, Deployment, Enroller, InitOptions};
use onesum_mobile::ParticipantConfig;
use onesum_protocol::{Device, MIN_MEMBER_COUNT, RoundNumber};
use onesum_tensors::{Model, ModelFile, Schema, Tensor};
use tokio::runtime::Runtime;

use crate::phone::Phone;
use crate::support::jvm::{build_target_path, write_inputs};
use crate::support::{TENSOR_NAME, build_config, build_schema, generate_tensor};

pub static MODEL: LazyLock<ModelFile> = LazyLock::new(|| {
    let tensor = Tensor::new(
        TENSOR_NAME,
        [ELEMENT_COUNT],
        generate_tensor(ELEMENT_COUNT, 9),
    );
    ModelFile::from_tensors([&tensor], "learning_rate = 0.1").unwrap()
});

/// An upload of 256 KB, so that half of it is more than the JVM buffers.
pub const ELEMENT_COUNT: usize = 40_000;

pub const MEMBER_PHONE_COUNT: u32 = 4;
const CONCURRENT_UPLOAD_COUNT: usize = 200;

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn killed_phones_join_a_published_round() {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let schema = build_schema(ELEMENT_COUNT);
    let mut cluster = create_cluster(&directory.path().join("cluster"), &schema, true);
    let install = |stack_name, weight| install_phone(&cluster, &schema, stack_name, weight);
    let (mut killed, mut displaced, mut unaware, mut late) = (
        install("java-http", 1),
        install("java-http", 2),
        install("java-http", 3),
        install("java-http", 4),
    );
    let mut android = install("url-connection", 5);
    fs::write(android.directory.join("audit"), "").unwrap();
    // Another name of an aggregator stands in for a cache.
    let mut download_url = cluster.get_aggregator_urls().remove(0);
    download_url.set_host(Some("localhost")).unwrap();
    fs::write(
        android.directory.join("download-urls.txt"),
        download_url.as_str(),
    )
    .unwrap();
    killed.run_until("key-generated");
    killed.run_until("enrolled");

    cluster.start_all().unwrap();
    runtime
        .block_on(cluster.wait_until_ready(Duration::from_secs(120)))
        .unwrap();
    let client = Client::new(cluster.get_trust().clone(), cluster.get_aggregator_urls()).unwrap();
    let trainer_key = Deployment::open(cluster.get_directory())
        .unwrap()
        .read_trainer_key()
        .unwrap();
    runtime
        .block_on(client.publish_model(RoundNumber::FIRST, &MODEL, &trainer_key))
        .unwrap();
    let enroller = killed.enroller.clone();
    let mut expected_sum = thread::scope(|scope| {
        scope.spawn(|| {
            let kill_points = [
                "half-downloaded",
                "received-current",
                "quantized",
                "prepared",
                "half-uploaded",
            ];
            for kill_point in kill_points.into_iter().chain(["received-updates", "saved"]) {
                let jvm = killed.launch(kill_point, "waiting");
                if kill_point == "half-uploaded" {
                    // The JVM may still hold bytes that it has read from the file.
                    thread::sleep(Duration::from_secs(1));
                }
                drop(jvm);
            }
        });
        scope.spawn(|| {
            unaware.run_until("received-updates");
            late.run_until("prepared");
            displaced.run_until("half-uploaded");
        });
        scope.spawn(|| kill_during_preparation(&mut android));
        runtime.block_on(submit_other_members(&client, &enroller, &schema))
    });

    // The aggregator that holds half of an upload is lost for good.
    let upload_url = displaced.list_requests("PUT", "/updates/")[0].0.to_owned();
    let mut urls = cluster.get_aggregator_urls().into_iter();
    let lost_index = urls
        .position(|url| upload_url.starts_with(url.as_str()))
        .unwrap();
    cluster.kill(&format!("aggregator-{lost_index}")).unwrap();
    displaced.run_until("saved");
    assert_ne!(displaced.list_requests("PUT", "/updates/")[1].0, upload_url);

    close_first_round(&cluster);
    runtime
        .block_on(client.fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal))
        .unwrap();
    for kill_point in [
        "received-outcome",
        "half-downloaded",
        "received-sum",
        "received-members",
    ] {
        killed.run_until(kill_point);
    }
    let last_line = late.run_to_end();
    assert!(
        last_line.starts_with("exception RoundClosed: "),
        "{last_line}"
    );

    let mut members = [killed, displaced, unaware, android];
    for phone in &members {
        let tensor = generate_tensor(ELEMENT_COUNT, phone.weight);
        let update = encode_tensor(&schema, &tensor, phone.weight, phone.open_device().device());
        add_update(&mut expected_sum, &update);
    }
    let expected_mean = schema
        .decode_for_model(&expected_sum, None, MODEL.digest())
        .unwrap()
        .tensors
        .remove(0)
        .values;
    for phone in &mut members {
        let is_audited = phone.stack_name == "url-connection";
        let expected =
            format!("verified round=1 members=1000 abort=null included=true audited={is_audited}");
        assert_eq!(phone.run_to_end(), expected, "{:#?}", phone.log);
        assert!(phone.read_output::<i64>("sum.bin") == expected_sum);
        assert!(phone.read_output::<u8>("mean.bin") == expected_mean.as_bytes());
    }

    let [killed, _, unaware, android] = &members;
    assert!(
        android
            .log
            .iter()
            .any(|line| line == "checked members=1000 rows=4 included=true"),
        "{:#?}",
        android.log
    );
    let is_at_cache = |(url, _): &(&str, &str)| url.starts_with(download_url.as_str());
    for (method, url_part, expected) in [
        ("GET", "/check-in", true),
        ("GET", "/models/", true),
        ("GET", "/outcome", true),
        ("GET", "/current", false),
        ("PUT", "/updates/", false),
    ] {
        let requests = android.list_requests(method, url_part);
        assert_eq!(
            requests.first().map(is_at_cache),
            Some(expected),
            "{url_part}"
        );
    }
    assert!(!(android.list_requests("GET", "/updates/").iter()).any(is_at_cache));
    for (method, url_part) in [("PUT", "/updates/"), ("GET", "/models/"), ("GET", "/sum")] {
        let is_resumed = |(_, position): &(&str, &str)| *position != "-";
        assert!(
            killed
                .list_requests(method, url_part)
                .iter()
                .any(is_resumed),
            "{:#?}",
            killed.log
        );
    }
    // The app was killed with its receipt in hand. Before that, an aggregator may have been overloaded.
    let (_, after_kill) = unaware.log.split_at(
        unaware
            .log
            .iter()
            .position(|line| line == "waiting")
            .unwrap(),
    );
    assert!(
        !after_kill
            .iter()
            .any(|line| line.starts_with("request PUT")),
        "{:#?}",
        unaware.log
    );
}

/// Kills the app ever later within `prepareUpdate`, until one call has stored the upload.
fn kill_during_preparation(phone: &mut Phone) {
    for delay_ms in [0, 4, 8, 16] {
        let mut jvm = phone.launch("prepared", "request");
        if !phone.list_requests("GET", "/updates/").is_empty() {
            break;
        }
        while phone
            .read_line(&mut jvm)
            .is_some_and(|line| line != "preparing")
        {}
        thread::sleep(Duration::from_millis(delay_ms));
    }
    phone.run_until("saved");
}

pub fn create_cluster(directory: &Path, schema: &Schema, tls: bool) -> Cluster {
    let options = InitOptions {
        dimension: schema.dimension() as u32,
        norm_bound: schema.select_norm_bound(None).ok().flatten(),
        value_type: schema.value_type(),
        schema_digest: Some(schema.digest()),
        round_seconds: 3_600,
        tls,
        ..InitOptions::default()
    };
    Cluster::create(directory, &build_target_path("debug/onesum"), options).unwrap()
}

pub fn close_first_round(cluster: &Cluster) {
    let mut close = Command::new(build_target_path("debug/onesum"));
    close
        .args(["close", "1", "--config"])
        .arg(cluster.get_config_path("aggregator-0"));
    assert!(close.status().unwrap().success());
}

/// `weight` also identifies the phone.
pub fn install_phone(
    cluster: &Cluster,
    schema: &Schema,
    stack_name: &'static str,
    weight: u32,
) -> Phone {
    let directory = cluster
        .get_directory()
        .with_file_name(format!("phone-{weight}"));
    let config = ParticipantConfig {
        urls: cluster
            .get_aggregator_urls()
            .into_iter()
            .map(String::from)
            .collect(),
        ..build_config(&directory, cluster.get_trust(), schema)
    };
    write_inputs(&directory, &config, &generate_tensor(ELEMENT_COUNT, weight));
    Phone {
        directory,
        stack_name,
        weight,
        enroller: Enroller::open(cluster.get_directory()).unwrap(),
        log: Vec::new(),
    }
}

/// Returns the plain sum. The round reaches its floor only if every member phone joins too.
pub async fn submit_other_members(
    client: &Client,
    enroller: &Enroller,
    schema: &Schema,
) -> Vec<i64> {
    let options = &SubmitOptions {
        round: Some(RoundNumber::FIRST),
        model: MODEL.digest(),
        ..SubmitOptions::default()
    };
    let tensor = &generate_tensor(ELEMENT_COUNT, 0);
    let submit = async |index| {
        let device = enroller.enroll_device();
        let update = encode_tensor(schema, tensor, 1 + index % 100, &device);
        let store = Arc::new(MemoryDevice::new(device));
        client.submit(store, update.clone(), options).await.unwrap();
        update
    };
    let mut updates = stream::iter(MEMBER_PHONE_COUNT..MIN_MEMBER_COUNT)
        .map(submit)
        .buffer_unordered(CONCURRENT_UPLOAD_COUNT);
    let mut sum = vec![0; schema.dimension()];
    while let Some(update) = updates.next().await {
        add_update(&mut sum, &update);
    }
    sum
}

pub fn encode_tensor(schema: &Schema, tensor: &[f32], weight: u32, device: &Device) -> Vec<i32> {
    let tensors = [Tensor::new(TENSOR_NAME, [tensor.len()], tensor)];
    schema
        .encode(
            &tensors,
            weight,
            device.signing_key(),
            Model::Digest(MODEL.digest()),
        )
        .unwrap()
        .values
        .into_vec()
}

pub fn add_update(sum: &mut [i64], update: &[i32]) {
    for (total, &value) in sum.iter_mut().zip(update) {
        *total += i64::from(value);
    }
}
