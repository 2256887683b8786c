//! Swift phones run the sample of release 0.4.0 in a round of a real cluster, although one of their URLs is silent.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use onesum_client::{Client, DeviceStore, Wait};
use onesum_cluster::Deployment;
use onesum_mobile::{Participant, UploadStatus};
use onesum_protocol::RoundNumber;
use onesum_testing::wait_until;

use crate::job_phone::{JobPhone, Platform};
use crate::live_round::{
    ELEMENT_COUNT, MEMBER_PHONE_COUNT, MODEL, add_update, close_first_round, create_cluster,
    encode_tensor, install_phone, submit_other_members,
};
use crate::support::jvm::{Jvm, build_target_path};
use crate::support::{build_config, build_schema, generate_tensor};

const UPLOAD_TIMEOUT: Duration = Duration::from_secs(300);

#[test]
#[ignore = "needs a Swift compiler; run make test-mobile"]
fn swift_phones_join_a_published_round() {
    let directory = tempfile::tempdir().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let schema = build_schema(ELEMENT_COUNT);
    // Foundation for Linux cannot trust a private authority.
    let mut cluster = create_cluster(&directory.path().join("cluster"), &schema, false);
    cluster.start_all().unwrap();
    (runtime.block_on(cluster.wait_until_ready(Duration::from_secs(120)))).unwrap();
    let urls = cluster.get_aggregator_urls();
    let client = Client::new(cluster.get_trust().clone(), urls.clone()).unwrap();
    let deployment = Deployment::open(cluster.get_directory()).unwrap();
    let trainer_key = deployment.read_trainer_key().unwrap();
    (runtime.block_on(client.publish_model(RoundNumber::FIRST, &MODEL, &trainer_key))).unwrap();

    let silent_server = TcpListener::bind("127.0.0.1:0").unwrap();
    let urls = format!(
        "http://{}\n{}",
        silent_server.local_addr().unwrap(),
        urls[0]
    );
    let launch_phone = |weight| {
        let mut phone = install_phone(&cluster, &schema, "url-session", weight);
        fs::write(phone.directory.join("urls.txt"), &urls).unwrap();
        fs::write(
            phone.directory.join("model.txt"),
            MODEL.digest().to_string(),
        )
        .unwrap();
        let session = ["foreground", "background"][weight as usize % 2];
        let mut process = Jvm::spawn_command(
            Command::new(build_target_path("mobile/swift-phone"))
                .arg("StepPhone")
                .arg(&phone.directory)
                .args([&weight.to_string(), session]),
        );
        assert!(phone.read_line(&mut process).unwrap().starts_with("enrol "));
        (phone, process)
    };
    let mut phones: Vec<_> = (1..=MEMBER_PHONE_COUNT).map(launch_phone).collect();
    let mut sum = runtime.block_on(submit_other_members(
        &client,
        &phones[0].0.enroller,
        &schema,
    ));

    let deadline = Instant::now() + UPLOAD_TIMEOUT;
    for (phone, _) in &phones {
        let config = build_config(&phone.directory, cluster.get_trust(), &schema);
        let participant = Participant::new(config).unwrap();
        while !(participant.list_uploads().unwrap().iter())
            .any(|upload| upload.status == UploadStatus::Saved)
        {
            assert!(
                Instant::now() < deadline,
                "phone {} has no receipt",
                phone.weight
            );
            thread::sleep(Duration::from_millis(100));
        }
    }
    // One phone is killed while it awaits its result.
    let (phone, process) = phones.remove(0);
    drop(process);
    close_first_round(&cluster);
    let phone_urls = cluster.get_aggregator_urls()[..1].into();
    let client = Client::new(cluster.get_trust().clone(), phone_urls).unwrap();
    (runtime.block_on(client.fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal))).unwrap();
    let process = Jvm::spawn_command(
        Command::new(build_target_path("mobile/swift-phone"))
            .arg("StepPhone")
            .arg(&phone.directory)
            .args([&phone.weight.to_string(), "foreground"]),
    );
    let deadline = Instant::now() + UPLOAD_TIMEOUT;
    while !phone.directory.join("mean.bin").exists() {
        assert!(
            Instant::now() < deadline,
            "the relaunched phone has no result"
        );
        thread::sleep(Duration::from_millis(100));
    }
    phones.push((phone, process));

    for (phone, process) in &mut phones {
        let line = phone.read_line(process);
        assert_eq!(line.as_deref(), Some("verified members=1000 included=true"));
        let (tensor, file) = (
            generate_tensor(ELEMENT_COUNT, phone.weight),
            phone.open_device(),
        );
        add_update(
            &mut sum,
            &encode_tensor(&schema, &tensor, phone.weight, file.device()),
        );
    }
    let expected = schema
        .decode_for_model(&sum, None, MODEL.digest())
        .unwrap()
        .tensors
        .remove(0)
        .values;
    for (phone, _) in &phones {
        assert!(phone.read_output::<u8>("mean.bin") == expected.as_bytes());
    }

    let mut auditor = install_phone(&cluster, &schema, "url-session", MEMBER_PHONE_COUNT + 1);
    let mut command = Command::new(build_target_path("mobile/swift-phone"));
    let mut process = Jvm::spawn_command(
        command
            .arg("StepPhone")
            .arg(&auditor.directory)
            .args(["1", "check"]),
    );
    assert!(
        auditor
            .read_line(&mut process)
            .unwrap()
            .starts_with("enrol ")
    );
    let line = auditor.read_line(&mut process).unwrap();
    let byte_count: usize = line
        .strip_prefix("checked rows=4 bytes=")
        .expect(&line)
        .parse()
        .unwrap();
    let outcome = runtime.block_on(client.fetch_outcome(RoundNumber::FIRST, Wait::NonBlocking));
    let file = runtime
        .block_on(client.download_sum(&outcome.unwrap()))
        .unwrap();
    assert!(byte_count < file.len(), "the session has omitted Range");
}

fn read_request(stream: &TcpStream) -> io::Result<()> {
    let (mut reader, mut body_size) = (BufReader::new(stream), 0);
    for line in reader.by_ref().lines() {
        let line = line?.to_lowercase();
        if line.is_empty() {
            break;
        }
        if let Some(value) = line.strip_prefix("content-length: ") {
            body_size = value.parse().unwrap();
        }
    }
    reader.read_exact(&mut vec![0; body_size])
}

/// Returns the URL of a server that asks every request for a password.
fn start_password_server() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let reply = "HTTP/1.1 401 Unauthorized\r\nWWW-Authenticate: Basic realm=\"staging\"\r\n\
        Content-Length: 0\r\nConnection: close\r\n\r\n";
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            // Foundation for Linux can crash if a reply precedes the end of the request's body.
            let _ = read_request(&stream).and_then(|()| stream.write_all(reply.as_bytes()));
        }
    });
    url
}

#[test]
#[ignore = "needs a Swift compiler; run make test-mobile"]
fn swift_phones_report_a_request_for_a_password() {
    let (directory, url) = (tempfile::tempdir().unwrap(), start_password_server());
    let schema = build_schema(ELEMENT_COUNT);
    let cluster = create_cluster(&directory.path().join("cluster"), &schema, false);
    let job_phone = JobPhone::install_with_enrolment(&cluster, Platform::Ios, &url, "token");
    wait_until("the job reports the status", || {
        job_phone.read_log().contains("HTTP status 401")
    });

    let mut phone = install_phone(&cluster, &schema, "url-session", 1);
    fs::write(phone.directory.join("urls.txt"), &url).unwrap();
    let mut process = Jvm::spawn_command(
        Command::new(build_target_path("mobile/swift-phone"))
            .arg("StepPhone")
            .arg(&phone.directory)
            .args(["1", "foreground"]),
    );
    assert!(phone.read_line(&mut process).unwrap().starts_with("enrol "));
    let line = phone.read_line(&mut process).unwrap();
    assert!(line.contains("HTTP status 401"), "{line}");
}
