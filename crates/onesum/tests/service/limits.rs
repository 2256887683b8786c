//! Oversized input and slow connections, against processes with a memory cap.

use std::fs::File;
use std::io;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_client::npy;
use onesum_cluster::{Backend, InitOptions, measure_memory_share};
use onesum_testing::wait_until_async;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{AGGREGATORS, Service, apply_timeout, build_options};
use crate::phones::format_upload_head;
use crate::support::{Workspace, get_program, list_files, read_process_field};

/// Bounds the writable memory that a process may map, beyond what a ready aggregator already has.
const MEMORY_CAP_BYTES: u64 = 256 << 20;
const OVERSIZED_BYTES: u64 = 1 << 40;

/// Starts a deployment whose only aggregator has the memory cap and little room for anything.
async fn start_small_service(max_connections: usize, staging_bytes: u64) -> Service {
    let mut service = Service::create(InitOptions {
        aggregator_count: 1,
        staging_memory_bytes: Some(staging_bytes),
        staging_spill_bytes: Some(0),
        ..build_options(Backend::Local)
    });
    service.edit_aggregator_config(AGGREGATORS[0], |config| {
        config.server.max_connections = max_connections;
    });
    // The pool's stacks are mapped after the cap is set, which would tie it to the core count.
    service
        .cluster
        .set_environment_variable("RAYON_NUM_THREADS", "2");
    service.start_nodes().await;
    let pid = service.cluster.get_pid(AGGREGATORS[0]).unwrap();
    let mapped = read_process_field(pid, "VmData").unwrap();
    let mapped_kib: u64 = mapped.trim_end_matches(" kB").parse().unwrap();
    let cap = Some((mapped_kib << 10) + MEMORY_CAP_BYTES);
    let pid = Pid::from_raw(pid as i32);
    prlimit(
        pid,
        Resource::Data,
        Rlimit {
            current: cap,
            maximum: cap,
        },
    )
    .unwrap();
    service
}

/// Sends `head`, and then `filler` without end. Returns the reply's status code, which therefore
/// precedes the end of the request.
async fn send_endless_request(address: &str, head: &str, filler: &[u8]) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let (reader, mut writer) = socket.split();
    writer.write_all(head.as_bytes()).await.unwrap();
    let send = async {
        while writer.write_all(filler).await.is_ok() {}
        std::future::pending().await
    };
    let receive = async {
        let mut status_line = String::new();
        BufReader::new(reader)
            .read_line(&mut status_line)
            .await
            .unwrap();
        // The sender ignores the refusal for a while, as a phone that does not read yet would.
        sleep(Duration::from_millis(500)).await;
        status_line.split(' ').nth(1).unwrap_or_default().to_owned()
    };
    tokio::select! { status = send => status, status = receive => status }
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_requests_are_refused_under_a_memory_cap() {
    // Each of the concurrent chunked bodies needs a slot.
    let service = start_small_service(1_000, 8 << 20).await;
    let mut cohort = service.wait_for_round(1).await;
    // A chunked body is read, and one device's requests would supersede each other.
    let phones = service.prepare_phones(&cohort.round, 20);
    let oversized_heads: Vec<_> = (phones.iter())
        .map(|phone| format_upload_head(service.cluster.get_trust(), phone, OVERSIZED_BYTES))
        .collect();
    let length_header = format!("Content-Length: {OVERSIZED_BYTES}");
    let chunked_heads = (oversized_heads.iter())
        .map(|head| head.replace(&length_header, "Transfer-Encoding: chunked"))
        .collect();
    let repeat_head = |head: &str| vec![head.to_owned(); 20];
    let text = vec![b'a'; 1 << 16];
    let chunk = [b"10000\r\n", &text[..], b"\r\n"].concat();
    let headers = b"a: b\r\n".repeat(1_000);
    let cases: [(Vec<String>, &[u8], &str); 5] = [
        (oversized_heads, &text, "400"),
        (chunked_heads, &chunk, "400"),
        (repeat_head("GET /"), &text, "431"),
        (
            repeat_head("GET / HTTP/1.1\r\nOnesum-Entry: "),
            &text,
            "431",
        ),
        (repeat_head("GET / HTTP/1.1\r\n"), &headers, "431"),
    ];
    let url = service.get_url();
    for (heads, filler, expected) in cases {
        let requests =
            (heads.iter()).map(|head| send_endless_request(url.authority(), head, filler));
        let statuses = apply_timeout(join_all(requests)).await;
        assert_eq!(statuses, [expected; 20], "{}", heads[0]);
    }
    assert_eq!(
        service
            .fetch_status()
            .await
            .open_round
            .unwrap()
            .member_count,
        0
    );
    cohort.upload_all(&service.build_client(), &phones).await;
}

/// Keeps one connection open without ever finishing a request, and reconnects when it is closed.
/// It adds a permit to `connected` at its first connection.
async fn hold_connection(address: String, is_silent: bool, connected: Arc<Semaphore>) {
    let mut connected = Some(connected);
    let mut hold_once = async || -> io::Result<()> {
        let mut socket = TcpStream::connect(&address).await?;
        if let Some(connected) = connected.take() {
            connected.add_permits(1);
        }
        let mut request = b"GET / HTTP/1.1\r\nSlow: "
            .iter()
            .chain([b'a'].iter().cycle());
        while timeout(Duration::from_secs(1), socket.read_u8())
            .await
            .is_err()
        {
            if !is_silent {
                socket.write_u8(*request.next().unwrap()).await?;
            }
        }
        Ok(())
    };
    loop {
        let _closed = hold_once().await;
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_slow_and_silent_connections_do_not_starve_phones() {
    const HELD_CONNECTION_COUNT: u32 = 3_000;
    let service = start_small_service(1_500, 512 << 10).await;
    let mut cohort = service.wait_for_round(1).await;
    let url = service.get_url();

    // Enrolled devices that go silent take every staging slot.
    let mut silent_uploads = Vec::new();
    for phone in service.prepare_phones(&cohort.round, 200) {
        let mut socket = TcpStream::connect(url.authority()).await.unwrap();
        let head = format_upload_head(
            service.cluster.get_trust(),
            &phone,
            phone.upload.body.len() as u64,
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        silent_uploads.push(socket);
    }
    wait_until_async("the staging budget is used up", async || {
        let metrics = service.fetch_text("/metrics").await;
        !metrics.contains("{code=\"overloaded\"} 0\n")
    })
    .await;

    let (mut holders, connected) = (JoinSet::new(), Arc::new(Semaphore::new(0)));
    for index in 0..HELD_CONNECTION_COUNT {
        let address = url.authority().to_owned();
        holders.spawn(hold_connection(
            address,
            index % 2 == 0,
            Arc::clone(&connected),
        ));
    }
    let _permits = apply_timeout(connected.acquire_many(HELD_CONNECTION_COUNT)).await;
    let phones = service.prepare_phones(&cohort.round, 20);
    cohort.upload_all(&service.build_client(), &phones).await;
    assert!(service.cluster.is_running(AGGREGATORS[0]));
}

#[test]
fn memory_budget_that_is_too_small_for_the_task_is_refused_at_start() {
    let service = Service::create(build_options(Backend::Local));
    service.edit_aggregator_config(AGGREGATORS[0], |config| {
        config.memory_budget_bytes = Some(100_000_000);
    });
    service.expect_operator_failure(
        "aggregator",
        "memory_budget_bytes is 100000000, but dimension 101 and max_clients 65535 need at least",
    );
}

#[test]
fn aggregators_of_one_host_divide_its_memory() {
    let [alone, shared] = [1, 3].map(|aggregator_count| {
        let workspace = Workspace::with_deployment(&format!("--aggregators {aggregator_count}"));
        measure_memory_share(&workspace.resolve("task")).unwrap()
    });
    assert_eq!(shared, alone / 3);
}

#[test]
fn oversized_files_are_refused_under_a_memory_cap() {
    let workspace = Workspace::with_deployment("");
    workspace.expect_success("enroll task --count 1 --output devices");
    std::fs::rename(
        &list_files(&workspace.resolve("devices"))[0],
        workspace.resolve("device.json"),
    )
    .unwrap();
    workspace.write_file("update.npy", npy::encode_sum(&[1; 100]));
    let large_file = File::create(workspace.resolve("large")).unwrap();
    large_file.set_len(16 * MEMORY_CAP_BYTES).unwrap();
    // Every file is checked before a request is sent to this unused, reserved port.
    let url = format!("http://127.0.0.1:{}", workspace.get_base_port());
    let submit = format!(
        "submit update.npy --trust task/trust.toml --device device.json --receipt r --url {url}"
    );
    for arguments in [
        submit.replace("update.npy", "large"),
        submit.replace("task/trust.toml", "large"),
        submit.replace("device.json", "large"),
        "verify bundle --trust task/trust.toml --receipt large".into(),
        "revoke --file large --config task/aggregator-0/config.toml".into(),
        "aggregator --config large".into(),
    ] {
        let script = format!(r#"ulimit -d {} && exec "$0" "$@""#, MEMORY_CAP_BYTES >> 10);
        let output = Command::new("sh")
            .args(["-c", &script, get_program()])
            .args(arguments.split(' '))
            .current_dir(workspace.resolve(""))
            .output()
            .unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{arguments}: {stderr}");
        assert!(
            stderr.contains("large")
                && (stderr.contains("exceeds the limit") || stderr.contains(".npy")),
            "{arguments}: {stderr}"
        );
    }
}
