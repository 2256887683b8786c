"""The files in deploy/ with joined aggregators, a created task and a replaced replica, and what nodes outlast."""

import os
import re
import shutil
import ssl
import subprocess
from string import Template
from urllib.parse import urlsplit

import numpy as np
import onesum
import pytest

from deployment import (
    BASE_PORT,
    BINARY,
    REPOSITORY,
    TIMEOUT_SECONDS,
    edit_file,
    wait_for_listener,
    wait_until,
)
from pods import NAMESPACES, PodDeployment
from proxies import start_haproxy

EXTRA_PORT = BASE_PORT + 40
EXTRA_URL = f"https://127.0.0.1:{EXTRA_PORT}"


def test_a_held_pod_stays_in_its_init_container(tmp_path):
    manifest = (REPOSITORY / "deploy/kubernetes/node.patch.yaml").read_text()
    [script] = re.findall(r'command: \[sh, -c, "(.*)"\]', manifest)
    (tmp_path / "host").mkdir()
    (tmp_path / "hold").touch()
    # The operator releases the pod during its first wait.
    command = ["sh", "-c", f"sleep() {{ rm hold; }}; {script}"]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=TIMEOUT_SECONDS)
    assert not (tmp_path / "hold").exists()


def issue_certificate(deployment, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    deployment.run("issue-certificate", deployment.directory, "--name=127.0.0.1", "--output", path)
    return path


def start_joined_service(create_deployment):
    deployment = create_deployment("--tls", "--aggregators", 3, backend="cluster").start_service()
    token = deployment.root / "join.token"
    deployment.run(
        "create-join-token", deployment.directory, "--network=127.0.0.0/8", "--output", token
    )
    command = [BINARY, "aggregator", "--join", ",".join(deployment.urls), "--token", token]
    command += ["--address=127.0.0.1", f"--listen=127.0.0.1:{EXTRA_PORT}"]
    deployment.start_process("joined", [*command, "--directory", deployment.root / "joined"])
    wait_until(lambda: deployment.fetch_url(f"{EXTRA_URL}/readyz")[0] == 200, "the node has joined")
    return deployment


def test_haproxy_without_zones_uses_a_joined_aggregator(create_deployment, monkeypatch):
    deployment = start_joined_service(create_deployment)
    monkeypatch.setenv("ONESUM_JOINED", f"127.0.0.1:{EXTRA_PORT}")
    port = start_haproxy(deployment, issue_certificate(deployment, deployment.root / "public.pem"))
    client = onesum.Client(deployment.trust_path, f"https://127.0.0.1:{port}")
    for device in deployment.enroll_devices(20):
        client.submit(device, [1] * 8)
    deployment.urls = [EXTRA_URL]
    assert deployment.fetch_metric("onesum_committed_updates_total") > 0


def test_a_joined_aggregator_outlasts_the_one_that_admitted_it(create_deployment):
    deployment = start_joined_service(create_deployment)
    deployment.stop_nodes("aggregator-0")
    ticket_path = deployment.root / "joined/ticket.bin"
    # A restart would follow the first renewal, and precede the second.
    for _ in range(2):
        ticket = ticket_path.read_bytes()
        wait_until(lambda: ticket_path.read_bytes() != ticket, "a renewal")
    assert "restarting the aggregator" not in deployment.read_log("joined")


def test_the_cache_serves_the_catalogue_and_schemas(create_deployment):
    deployment = create_deployment("--tls", "--memory-budget-mib", 1000).start_service()
    model, root = {"weight": np.zeros(8, np.float32)}, deployment.root
    schema = onesum.Schema(model, clip=1.0, clip_norm=2.0, max_weight=1, noise_multiplier=0)
    (root / "schema.json").write_text(schema.to_json())
    options = ["--schema", root / "schema.json", "--max-clients", 1000]
    deployment.run("task", "create", deployment.directory, "german", *options)
    text = Template((REPOSITORY / "deploy/nginx-cache.conf").read_text()).safe_substitute(
        ONESUM_LISTEN=f"127.0.0.1:{EXTRA_PORT}",
        ONESUM_CERTIFICATE=issue_certificate(deployment, root / "cache/cache.pem"),
        ONESUM_TLS_AUTHORITY=deployment.directory / "authority/tls-authority.pem",
        ONESUM_ORIGIN=urlsplit(deployment.urls[0]).netloc,
        ONESUM_ORIGIN_NAME="localhost",
    )
    log_path = root / "cache/requests.log"
    text = text.replace(
        "access_log off;", f"log_format brief '$uri $status'; access_log {log_path} brief;"
    )
    (root / "cache/nginx.conf").write_text(text.replace("processes auto", "processes 1"))
    settings = "daemon off;" + " user root;" * (os.geteuid() == 0)
    deployment.start_process(
        "nginx", ["nginx", "-p", root / "cache", "-c", "nginx.conf", "-g", settings]
    )
    wait_for_listener(EXTRA_URL)
    options = {"task": "german", "download_urls": [EXTRA_URL]}
    onesum.Client(deployment.trust_path, deployment.urls, **options).fetch_schema(1)
    wait_until(lambda: "/schemas/" in log_path.read_text(), "nginx has logged the schema's request")
    assert set(re.findall(r"(?m) (\d+)$", log_path.read_text())) == {"200"}


@NAMESPACES
def test_a_replaced_replica_runs_with_the_manifests_command(create_deployment, monkeypatch):
    manifest, name = (REPOSITORY / "deploy/kubernetes/enclave.yaml").read_text(), "enclave-2"
    monkeypatch.setenv("PATH", f"{BINARY.parent}:{os.environ['PATH']}")
    deployment = create_deployment(deployment_type=PodDeployment)
    deployment.start_nodes()
    command = [BINARY, "format", "--config", deployment.get_config()]
    subprocess.run(deployment.build_pod_prefix("aggregator-0") + command, check=True)
    deployment.wait_until_ready()
    deployment.stop_nodes(name)
    shutil.rmtree(deployment.root / name)
    command = [BINARY, "replace-replica", deployment.directory, "2", "--host", name, "--zone", "c"]
    process = deployment.start_process(
        "replacement", [*command, f"--address={name}.enclave.onesum.svc"]
    )
    wait_until(
        lambda: "This command waits" in deployment.read_log("replacement"), "a wait for permits"
    )
    host = deployment.install_host(deployment.directory / "hosts" / name)

    prefix = deployment.build_pod_prefix(name)
    probe = re.search(r"exec: {command: \[(.*)\]}", manifest)[1].replace('"', "").split(", ")
    assert subprocess.run(prefix + probe).returncode == 1
    script = re.search(r'command: \[sh, -c, "(.*)"\]', manifest)[1]
    deployment.start_process(
        "container", [*prefix, "sh", "-c", script.replace("/var/lib/onesum/host", str(host))]
    )
    wait_until(
        lambda: subprocess.run(prefix + probe).returncode == 0,
        lambda: deployment.read_log("container"),
    )
    for path in deployment.directory.glob("hosts/enclave-*"):
        update = [BINARY, "apply-update", deployment.root / path.name / "host"]
        deployment.run("update-host", deployment.directory, path.name, "--", *update)
    wait_until(lambda: process.poll() is not None, "the roster has changed")
    assert process.returncode == 0, deployment.read_log("replacement")
    for container in deployment.other_processes:
        container.kill()


@pytest.mark.parametrize("name", ["aggregator-0", "enrolment-0"])
def test_a_certificate_outside_the_nodes_directory_is_reloaded(create_deployment, name):
    """The files have the layout of certbot's."""
    deployment = create_deployment("--tls")
    link, address = deployment.root / "tls/live/current.pem", urlsplit(deployment.get_url(name))
    link.parent.mkdir(parents=True)
    edit_file(deployment.get_config(name), r'"server\.(pem|key)"', f'"{link}"')
    for version in 1, 2:
        path = issue_certificate(deployment, deployment.root / f"tls/archive/{version}.pem")
        link.with_name("next").symlink_to(path)
        link.with_name("next").rename(link)
        deployment.start_service()
        wait_for_listener(deployment.get_url(name))
        wait_until(
            lambda: (
                ssl.get_server_certificate((address.hostname, address.port)) in path.read_text()
            ),
            f"{name} has certificate {version}",
            30,
        )


@pytest.mark.parametrize("secret_name", ["authority/key.pem", "platform.key", "deployment.toml"])
def test_a_certificates_directory_exposes_no_secret(create_deployment, secret_name):
    """A renewal points the link at the secret, which shows whether the node can read it."""
    deployment = create_deployment("--tls")
    link, address = deployment.root / "other/link.pem", urlsplit(deployment.get_url("aggregator-0"))
    first_path = issue_certificate(deployment, link.with_name("first.pem"))
    secret_path = issue_certificate(deployment, link.parent / secret_name)
    link.symlink_to(first_path)
    edit_file(deployment.get_config(), r'"server\.(pem|key)"', f'"{link}"')
    deployment.start_service()
    link.with_name("next").symlink_to(secret_path)
    link.with_name("next").rename(link)

    def is_served(path):
        return ssl.get_server_certificate((address.hostname, address.port)) in path.read_text()

    wait_until(
        lambda: (
            is_served(secret_path) or "Permission denied" in deployment.read_log("aggregator-0")
        ),
        "the aggregator has tried to reload its certificate",
    )
    assert is_served(first_path)
    assert "needs a restart" in deployment.read_log("aggregator-0")


def test_a_supervisor_outlasts_a_failed_write_of_its_process_list(create_deployment):
    deployment = create_deployment()
    obstacle = deployment.directory / "processes.json"
    obstacle.mkdir()
    supervisor = deployment.start_process("up", [BINARY, "up", deployment.directory])
    wait_until(lambda: "processes.json" in deployment.read_log("up"), "the write has failed")
    obstacle.rmdir()
    wait_until(lambda: obstacle.exists() or supervisor.poll() is not None, "the write is repeated")
    assert supervisor.poll() is None
    deployment.fill_round(1)
