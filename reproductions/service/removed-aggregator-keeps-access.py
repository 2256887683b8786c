"""The certificate of an aggregator that was revoked, as after a theft of its key, opens no store.

The control presents no certificate.
"""

import http.client
import ssl
import subprocess

from harness import BASE_PORT, BINARY, IS_CONTROL, Deployment, run_test

STORE_PORT = BASE_PORT + 7


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize("--backend", "cluster", "--tls")
    directory = deployment.directory
    deployment.start(120)

    context = ssl.create_default_context(cafile=directory / "authority/tls-authority.pem")
    if not IS_CONTROL:
        context.load_cert_chain(
            directory / "aggregator-2/client.pem", directory / "aggregator-2/client.key"
        )
    command = [BINARY, "revoke-node", directory, "aggregator-2"]
    subprocess.run(command, check=True, capture_output=True)
    connection = http.client.HTTPSConnection("127.0.0.1", STORE_PORT, context=context, timeout=30)
    connection.connect()
    try:
        connection.request("GET", "/v2/label")
        headers = {"onesum-volume": connection.getresponse().read().strip()}
        connection.request("GET", "/v2/list?directory=results", headers=headers)
        status = connection.getresponse().status
    except (ssl.SSLError, ConnectionError):
        return None
    return status == 200 and "expected a refusal; actual: the revoked aggregator lists the blobs"


run_test(test)
