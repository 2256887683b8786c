"""Prints which node certificate each internal endpoint accepts. Stores and replicas should accept only an aggregator's.

With --control the etcd member's certificate is left out.
"""

import http.client
import ssl

from harness import BASE_PORT, BINARY, IS_CONTROL, Deployment, require, run_test


def request_status(deployment, port, method, path, files):
    context = ssl.create_default_context(
        cafile=deployment.directory / "authority/tls-authority.pem"
    )
    if files:
        context.load_cert_chain(*files)
    try:
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=10)
        connection.request(method, path)
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return None


def test(workspace):
    deployment, other = Deployment(workspace, BINARY), Deployment(workspace, BINARY, "other")
    for each in (deployment, other):
        each.initialize("--backend", "cluster", "--tls")
    deployment.run(
        "issue-certificate",
        deployment.directory,
        "--name",
        "localhost",
        "--output",
        workspace.root / "balancer.pem",
    )
    deployment.start(120)
    list_files = lambda owner, stem: (
        owner.directory / f"{stem}.pem",
        owner.directory / f"{stem}.key",
    )
    certificates = {
        stem: list_files(deployment, stem)
        for stem in (
            "aggregator-0/client",
            "aggregator-0/server",
            "store-0/server",
            "enclave-0/server",
            "etcd-0/peer",
        )
    }
    certificates |= {
        "none": None,
        "balancer": (workspace.root / "balancer.pem",),
        "another task's aggregator": list_files(other, "aggregator-0/client"),
    }
    if IS_CONTROL:
        del certificates["etcd-0/peer"]
    endpoints = {
        "replica": (3, "POST", "/v1/call"),
        "store": (7, "GET", "/v2/label"),
        "store DELETE": (7, "DELETE", "/v2/blobs/absent/" + "0" * 64),
        "etcd client": (10, "GET", "/version"),
        "etcd peer": (11, "GET", "/version"),
    }
    unexpected = []
    for name, files in certificates.items():
        statuses = {
            endpoint: request_status(deployment, BASE_PORT + offset, method, path, files)
            for endpoint, (offset, method, path) in endpoints.items()
        }
        print(name, statuses)
        if name == "aggregator-0/client":
            require(
                statuses["replica"] and statuses["store"] == 200,
                "an aggregator's certificate was refused",
            )
            if statuses["etcd peer"] is not None:
                unexpected.append(f"{name} at etcd peer")
        else:
            unexpected += [
                f"{name} at {endpoint}"
                for endpoint, status in statuses.items()
                if status not in (None, 401, 403)
                and not (name.startswith("etcd") and endpoint.startswith("etcd"))
            ]
    return unexpected and f"expected a refusal; actual: accepted {', '.join(unexpected)}"


run_test(test)
