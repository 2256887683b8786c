"""A copy of a secret is presented after its retirement or revocation."""

import contextlib
import http.client
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
import tomllib
from urllib.parse import urlsplit

import pytest

from deployment import BASE_PORT, BINARY, REPOSITORY, wait_until
from supervised import SERVER_ROLES, SupervisedDeployment, format_hosts

sys.path.append(str(REPOSITORY / "verifier"))

from onesum_verifier import blake3

# BLAKE3's flag for the one mode that the verifier does not need.
KEYED_HASH_FLAG = 16
JOINED_PORT, IMPOSTOR_PORT = BASE_PORT + 40, BASE_PORT + 41
IMPOSTOR_URL = f"https://127.0.0.1:{IMPOSTOR_PORT}"


@contextlib.contextmanager
def run_impostor(pair_path, port=IMPOSTOR_PORT):
    """Serves with a stolen certificate. Yields a list with the request of each connection, or b"" for none."""
    context, requests = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(pair_path)

    def accept_connections():
        with contextlib.suppress(OSError):
            while connection := listener.accept()[0]:
                request = b""
                with contextlib.suppress(OSError), connection:
                    request = context.wrap_socket(connection, server_side=True).recv(4096)
                requests.append(request)

    with socket.create_server(("127.0.0.1", port)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        try:
            yield requests
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def start_service(create_deployment, backend):
    options = {"backend": backend, "deployment_type": SupervisedDeployment}
    return create_deployment("--tls", **options).start_service()


def issue_certificate(deployment):
    path = deployment.root / "stolen.pem"
    deployment.run("issue-certificate", deployment.directory, "--name=127.0.0.1", "--output", path)
    return path


def create_token(deployment):
    path = deployment.root / "join.token"
    deployment.run(
        "create-join-token", deployment.directory, "--network=127.0.0.0/8", "--output", path
    )
    return path


def start_joined_node(deployment, token_path, *urls):
    command = [BINARY, "aggregator", "--join", ",".join(urls), "--token", token_path]
    command += ["--address=127.0.0.1", f"--listen=127.0.0.1:{JOINED_PORT}"]
    return deployment.start_process("joined", [*command, "--directory", deployment.root / "joined"])


def join_past_impostor(deployment, token_path, pair_path):
    """Returns what the impostor got from a node that has asked it first, and has then joined."""
    with run_impostor(pair_path) as requests:
        process = start_joined_node(deployment, token_path, IMPOSTOR_URL, deployment.urls[0])
        url = f"https://127.0.0.1:{JOINED_PORT}/readyz"
        wait_until(lambda: deployment.fetch_url(url)[0] == 200, "the joined aggregator is ready")
        wait_until(lambda: requests, "the node has connected to the impostor")
        process.terminate()
        process.wait()
    return b"".join(requests)


@pytest.mark.parametrize("command", ["rotate-tls-authority", "revoke-node"])
def test_an_enrolment_sends_no_token_to_an_ended_certificate(create_deployment, command):
    deployment = start_service(create_deployment, "local")
    pair_path, [device] = issue_certificate(deployment), deployment.enroll_devices(1)

    def enroll_at_impostor():
        with run_impostor(pair_path) as requests:
            options = ["--trust", deployment.trust_path, "--url", IMPOSTOR_URL, "--retry-seconds=0"]
            deployment.run("enroll-device", "--device", device.path, *options, exit_code=1)
            return b"".join(wait_until(lambda: requests, "a connection to the impostor"))

    assert enroll_at_impostor()
    steps = [["--certificate", pair_path]] if command == "revoke-node" else [[], ["--retire"]]
    for step in steps:
        deployment.run(command, deployment.directory, *step)
    deployment.abort_round()
    deployment.create_client().submit(device, [1] * 8)
    assert not enroll_at_impostor()


def test_a_token_from_during_a_rotation_reaches_no_retired_authority(create_deployment):
    deployment = start_service(create_deployment, "cluster")
    pair_path = issue_certificate(deployment)
    deployment.run("rotate-tls-authority", deployment.directory)
    token_path = create_token(deployment)
    deployment.run("rotate-tls-authority", deployment.directory, "--retire")
    assert not join_past_impostor(deployment, token_path, pair_path)


def test_a_joined_node_follows_the_revocations_after_its_token(create_deployment):
    deployment = start_service(create_deployment, "cluster")
    pair_path, token_path = issue_certificate(deployment), create_token(deployment)
    deployment.run("revoke-node", deployment.directory, "--certificate", pair_path)
    # The token is older than the revocation, which the node learns from its first reply.
    assert join_past_impostor(deployment, token_path, pair_path)
    assert not join_past_impostor(deployment, token_path, pair_path)


def is_port_free(port):
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True
    return False


def test_a_restarted_aggregator_sends_nothing_to_a_revoked_etcd_certificate(create_deployment):
    deployment = create_deployment("--tls", backend="cluster").start_service()
    pair_path, port = issue_certificate(deployment), urlsplit(deployment.get_url("etcd-0")).port
    deployment.stop_nodes("aggregator-1")

    def restart_at_impostor():
        deployment.stop_nodes("aggregator-0", "etcd")
        wait_until(lambda: is_port_free(port), "the end of the etcd process")
        with run_impostor(pair_path, port) as requests:
            deployment.start_nodes("aggregator-0")
            wait_until(lambda: len(requests) > 2, "three connections to the impostor")
        return b"".join(requests)

    assert restart_at_impostor()
    deployment.start_nodes("etcd")
    deployment.wait_until_ready(0)
    deployment.run("revoke-node", deployment.directory, "--certificate", pair_path)
    wait_until(lambda: "stored a policy" in deployment.read_log("aggregator-0"), "its adoption")
    assert not restart_at_impostor()


def forge_token(token, directory):
    """Returns a token with an unused name, from only the files of the aggregator in `directory`."""

    def encode_text(text):
        return struct.pack("<I", len(text)) + text

    name, key_path = "join-00000000", directory / "join-issuer.key"
    command = ["openssl", "req", "-x509", "-key", key_path, "-subj", f"/CN={name}"]
    chain = subprocess.run(command, check=True, capture_output=True).stdout
    grant = encode_text(name.encode()) + struct.pack("<BQI", 0, int(time.time()) + 3600, 3600)
    grant += encode_text(chain) + bytes(20)
    key = struct.unpack("<8I", blake3.derive_key("onesum v3 join grant", key_path.read_bytes()))
    mac = struct.pack(
        "<8I", *blake3._hash_subtree(grant, key, 0, KEYED_HASH_FLAG, blake3._ROOT)[:8]
    )
    authority = (directory / "tls-authority.pem").read_bytes()
    return token[: token.index(b"join-") - 4] + grant + mac + encode_text(authority) + bytes(4)


def test_a_revoked_aggregator_forges_no_join_token(create_deployment):
    deployment = start_service(create_deployment, "cluster")
    token_path = create_token(deployment)
    token = forge_token(
        bytes.fromhex(token_path.read_text()), deployment.directory / "aggregator-1"
    )
    token_path.write_text(token.hex())
    deployment.run("revoke-node", deployment.directory, "aggregator-1")
    process = start_joined_node(deployment, token_path, deployment.urls[0])
    key_path = deployment.root / "joined/aggregator/receipt.key"
    wait_until(lambda: process.poll() is not None or key_path.exists(), "a reply to the token")
    assert "no valid certificate" in deployment.read_log("joined")
    assert not key_path.exists()


def test_an_aggregator_activates_no_retired_binary(create_deployment):
    hosts = format_hosts([SERVER_ROLES] + 4 * [["enclave"]], "127.15.1")
    deployment = create_deployment(hosts=hosts, deployment_type=SupervisedDeployment)
    deployment.start_service()
    running, withdrawn = BINARY.with_name("onesum-enclave"), deployment.root / "withdrawn"
    shutil.copy(running, withdrawn).write_bytes(running.read_bytes() + b"\0")
    deployment.run_change("upgrade-enclave", "--binary", withdrawn)
    trust_path = deployment.directory / "trust.toml"
    earlier_trust = trust_path.read_text()
    deployment.run_change("upgrade-enclave", "--binary", running, "--retire")
    [measurement] = {*list_measurements(earlier_trust)} - {
        *list_measurements(trust_path.read_text())
    }
    # Each replica takes part in the next rounds, and so has the retirement.
    deployment.abort_round()
    deployment.wait_until_healthy()

    directory = deployment.get_config().parent
    context = ssl.create_default_context(cafile=directory / "tls-authority.pem")
    context.load_cert_chain(directory / "client.pem", directory / "client.key")
    for node in deployment.list_nodes("enclave"):
        connection = http.client.HTTPSConnection(urlsplit(node["url"]).netloc, context=context)
        connection.request("POST", "/v1/activation", bytes.fromhex(measurement))
        reply = connection.getresponse()
        assert (reply.status, b"roster" in reply.read()) == (409, True)

    # A retirement that is interrupted before its last write leaves this trust file.
    trust_path.write_text(earlier_trust)
    activation = ["upgrade-enclave", deployment.directory, "--binary", withdrawn, "--activate"]
    assert "does not list" in deployment.run(*activation, exit_code=1)


def list_measurements(trust_text):
    return tomllib.loads(trust_text)["measurements"]


def test_a_revocation_needs_the_certificates_of_an_unretired_earlier_release(create_deployment):
    """A root with a path length of 0 stands for that of a migrated deployment, whose rotation has begun."""
    hosts = format_hosts([SERVER_ROLES, ["aggregator"]] + 4 * [["enclave"]], "127.15.2")
    deployment = create_deployment("--tls", hosts=hosts, deployment_type=SupervisedDeployment)
    deployment.start_service()
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout /dev/null"
    )
    command += (
        " -subj /CN=root -config /dev/null -addext basicConstraints=critical,CA:TRUE,pathlen:0"
    )
    bundle_path = deployment.directory / "authority/tls-authority.pem"
    bundle_path.write_bytes(subprocess.check_output(command.split()) + bundle_path.read_bytes())
    revocation = ["revoke-node", deployment.directory, "aggregator-1"]
    directory = deployment.get_config("aggregator-1").parent
    for name in "server.pem", "client.pem":
        assert "--retire" in deployment.run(*revocation, exit_code=2)
        revocation.append(f"--certificate={directory / name}")
    deployment.run(*revocation)
