"""Which certificates the nodes accept, and the manual's steps for a public one."""

import http.client
import re
import ssl
import subprocess

import numpy as np

from deployment import BASE_PORT, DIMENSION, REPOSITORY
from proxies import start_haproxy
from supervised import SupervisedDeployment

# Each endpoint's offset from the base port, and a request.
ENDPOINTS = {
    "replica": (3, "POST", "/v1/call"),
    "store": (7, "GET", "/v2/label"),
    "store DELETE": (7, "DELETE", "/v2/blobs/absent/" + "0" * 64),
    "etcd client": (10, "GET", "/version"),
    "etcd peer": (11, "GET", "/version"),
}
OPTIONS = ["--aggregators", 3, "--tls"]


def open_connection(deployment, port_offset, *certificate_files):
    authority = deployment.directory / "authority/tls-authority.pem"
    context = ssl.create_default_context(cafile=authority)
    if certificate_files:
        context.load_cert_chain(*certificate_files)
    port = BASE_PORT + port_offset
    return http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=30)


def list_files(deployment, stem):
    return [deployment.directory / f"{stem}.{extension}" for extension in ("pem", "key")]


def issue_certificate(deployment):
    path = deployment.root / "balancer.pem"
    deployment.run("issue-certificate", deployment.directory, "--name=localhost", "--output", path)
    return path


def test_each_endpoint_accepts_only_the_roles_that_need_it(create_deployment):
    deployment = create_deployment(*OPTIONS, backend="cluster").start_service()
    other = create_deployment(*OPTIONS, backend="cluster")

    def list_accepting_endpoints(*files):
        names = []
        for name, (port_offset, method, path) in ENDPOINTS.items():
            try:
                connection = open_connection(deployment, port_offset, *files)
                connection.request(method, path)
                if connection.getresponse().status not in (401, 403):
                    names.append(name)
            except (OSError, http.client.HTTPException):
                pass
        return names

    assert list_accepting_endpoints(*list_files(deployment, "aggregator-0/client")) == [
        name for name in ENDPOINTS if name != "etcd peer"
    ]
    assert list_accepting_endpoints(*list_files(deployment, "etcd-0/peer")) == [
        "etcd client",
        "etcd peer",
    ]
    refused_files = [[], [issue_certificate(deployment)], list_files(other, "aggregator-0/client")]
    for name in ("aggregator-0", "store-0", "enclave-0"):
        refused_files.append(list_files(deployment, f"{name}/server"))
    for files in refused_files:
        assert list_accepting_endpoints(*files) == [], files


def test_a_revoked_aggregator_opens_no_store(create_deployment, has_trigger):
    """The control revokes nothing."""
    deployment = create_deployment(
        *OPTIONS, backend="cluster", deployment_type=SupervisedDeployment
    ).start_service()
    connection = open_connection(deployment, 7, *list_files(deployment, "aggregator-2/client"))
    if has_trigger:
        deployment.run("revoke-node", deployment.directory, "aggregator-2")
    connection.connect()
    try:
        connection.request("GET", "/v2/label")
        headers = {"onesum-volume": connection.getresponse().read().strip()}
        connection.request("GET", "/v2/list?directory=results", headers=headers)
        status = connection.getresponse().status
    except (ssl.SSLError, ConnectionError):
        status = None
    assert (status == 200) != has_trigger


def issue_public_certificate(root):
    """Its authority is root.pem. It has a DNS name, and no IP address."""
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    script = f"""
        {request} -subj '/CN=test root' -keyout root.key -out root.pem
        {request} -subj /CN=localhost -CA root.pem -CAkey root.key -keyout public.key -out public.pem \
            -addext subjectAltName=DNS:localhost -addext basicConstraints=critical,CA:FALSE \
            -addext extendedKeyUsage=serverAuth
        cat public.pem public.key > balancer.pem
    """
    subprocess.run(["sh", "-ec", script], cwd=root, check=True)
    return root / "balancer.pem"


def test_the_manuals_steps_for_a_public_certificate(create_deployment, monkeypatch, has_trigger):
    """SSL_CERT_FILE makes a test authority a platform root. The control keeps the private authority."""
    deployment = create_deployment(*OPTIONS, deployment_type=SupervisedDeployment)
    root, device_trust = deployment.root, deployment.trust_path
    if has_trigger:
        certificate = issue_public_certificate(root)
        monkeypatch.setenv("SSL_CERT_FILE", str(root / "root.pem"))
        page = (REPOSITORY / "docs/deployment.md").read_text()
        command = re.search(r"(?m)^sed .*tls_authority.*$", page)[0]
        subprocess.run(command, shell=True, cwd=root, check=True)
        device_trust = root / "device-trust.toml"
        assert "tls_authority" not in device_trust.read_text()
    else:
        certificate = issue_certificate(deployment)
    deployment.start_service()
    assert deployment.get_pid("aggregator-0")

    np.save(root / "update.npy", np.ones(DIMENSION, np.int32))
    routes = [
        (deployment.trust_path, BASE_PORT),
        (device_trust, start_haproxy(deployment, certificate)),
    ]
    for device, (trust, port) in zip(deployment.enroll_devices(2), routes, strict=True):
        options = ["--trust", trust, f"--url=https://localhost:{port}", "--device", device.path]
        deployment.run("submit", root / "update.npy", *options, "--receipt", root / f"{port}")
    # Without --force, a healthy round is kept.
    deployment.run("recover", deployment.directory, exit_code=1)
