"""Verifiers that know only one earlier authority follow five rotations, and every rotation replaces the key."""

import http.client
import os
import shutil
import ssl
from string import Template
from urllib.parse import urlsplit

import onesum
import pytest

from deployment import BASE_PORT, REPOSITORY, wait_for_listener, wait_until
from supervised import SupervisedDeployment

BALANCER_PORT = BASE_PORT + 40
ROTATION_COUNT = 5


def fetch_status(url, path, context):
    """Uses a new connection. Returns 0 if TLS fails."""
    connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=context, timeout=30)
    try:
        connection.request("GET", path)
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def create_context(root_path):
    context = ssl.create_default_context(cafile=root_path)
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


def wait_for_new_certificates(deployment):
    for node in deployment.list_nodes("aggregator"):
        address = urlsplit(node["url"])
        wait_until(
            lambda: (
                (node["directory"] / "server.pem")
                .read_text()
                .startswith(ssl.get_server_certificate((address.hostname, address.port)))
            ),
            f"{node['name']} has loaded its certificate",
        )


def assert_balancer_forwards(deployment, program, root_path):
    """Starts `program` with only `root_path`, and so without a TLS session to resume."""
    directory = deployment.root / program
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    certificate = directory / "balancer.pem"
    deployment.run(
        "issue-certificate", deployment.directory, "--name=127.0.0.1", "--output", certificate
    )
    variables = {
        "ONESUM_LISTEN": f"127.0.0.1:{BALANCER_PORT}",
        "ONESUM_CERTIFICATE": str(certificate),
        "ONESUM_TLS_AUTHORITY": str(root_path),
        "ONESUM_AGGREGATOR_NAME": "localhost",
    }
    for index, url in enumerate(deployment.urls):
        variables[f"ONESUM_AGGREGATOR_{index}"] = urlsplit(url).netloc
        variables[f"ONESUM_REMOTE_{index}"] = ""
    command = ["haproxy", "-db", "-n", "1000", "-f", REPOSITORY / "deploy/haproxy.cfg"]
    if program == "nginx":
        text = Template((REPOSITORY / "deploy/nginx.conf").read_text()).safe_substitute(variables)
        text = text.replace("worker_processes auto", "worker_processes 1")
        (directory / "nginx.conf").write_text(text.replace("worker_rlimit_nofile", "#"))
        command = ["nginx", "-p", directory, "-c", "nginx.conf", "-g", "daemon off;"]
    process = deployment.start_process(program, command, env=os.environ | variables)
    url = f"https://127.0.0.1:{BALANCER_PORT}"
    wait_for_listener(url)
    client = onesum.Client(deployment.trust_path, [url], retry_timeout=30)
    assert client.fetch_open_round().round_number == 1
    process.terminate()
    process.wait()


def test_every_verifier_follows_five_rotations(create_deployment):
    options = ["--tls", "--aggregators", 3]
    deployment = create_deployment(*options, deployment_type=SupervisedDeployment).start_service()
    bundle_path, root_paths = deployment.directory / "authority/tls-authority.pem", []
    for index in range(ROTATION_COUNT):
        root_paths.append(shutil.copy(bundle_path, deployment.root / f"root-{index}.pem"))
        # A repeated first step must not use up the path's length.
        for step in [], [], ["--retire"]:
            deployment.run("rotate-tls-authority", deployment.directory, *step)
            wait_for_new_certificates(deployment)
            for path in root_paths:
                assert fetch_status(deployment.urls[0], "/healthz", create_context(path)) == 200
            assert deployment.create_client().fetch_open_round().round_number == 1
        for program in "haproxy", "nginx":
            for path in {root_paths[0], root_paths[-1]}:
                assert_balancer_forwards(deployment, program, path)


@pytest.mark.parametrize("is_retired", [False, True], ids=["unretired", "retired"])
def test_a_rotation_ends_the_key_of_the_one_before(create_deployment, is_retired):
    deployment = create_deployment(deployment_type=SupervisedDeployment).start_service()
    rotation = ["rotate-tls-authority", deployment.directory]

    def opens_replica(directory):
        context = create_context(deployment.directory / "authority/tls-authority.pem")
        context.load_cert_chain(directory / "client.pem", directory / "client.key")
        return fetch_status(deployment.get_url("enclave-0"), "/v1/call", context) != 0

    deployment.run(*rotation)
    if is_retired:
        deployment.run(*rotation, "--retire")
    stolen = shutil.copytree(deployment.directory / "aggregator-0", deployment.root / "stolen")
    assert opens_replica(stolen)
    deployment.run(*rotation)
    deployment.run(*rotation, "--retire")
    assert opens_replica(deployment.directory / "aggregator-0")
    assert not opens_replica(stolen)
