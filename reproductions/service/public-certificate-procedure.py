"""Follows the public-certificate procedure of docs/deployment.md with a test authority. Needs openssl and haproxy.

SSL_CERT_FILE makes that authority a platform root. Its certificate has a DNS name and no IP address.
With --control the deployment keeps its private authority.
"""

import os
import re
from pathlib import Path

from harness import BASE_PORT, BINARY, IS_CONTROL, Deployment, require, run_command, run_test

DOCUMENT = Path("docs/deployment.md")


def issue_certificate(root):
    key_options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", 2]
    run_command(
        "openssl",
        "req",
        "-x509",
        *key_options,
        "-subj",
        "/CN=test root",
        "-keyout",
        root / "root.key",
        "-out",
        root / "root.pem",
    )
    run_command(
        "openssl",
        "req",
        "-x509",
        *key_options,
        "-subj",
        "/CN=localhost",
        "-CA",
        root / "root.pem",
        "-CAkey",
        root / "root.key",
        "-addext",
        "subjectAltName=DNS:localhost",
        "-addext",
        "basicConstraints=critical,CA:FALSE",
        "-addext",
        "extendedKeyUsage=serverAuth",
        "-keyout",
        root / "public.key",
        "-out",
        root / "public.pem",
    )


def test(workspace):
    root = workspace.root
    deployment = Deployment(workspace, BINARY)
    deployment.initialize("--tls")
    deployment.enroll(3)
    issue_certificate(root)
    os.environ["SSL_CERT_FILE"] = str(root / "root.pem")
    device_trust = deployment.trust
    if IS_CONTROL:
        deployment.run(
            "issue-certificate",
            deployment.directory,
            "--name",
            "localhost",
            "--output",
            root / "balancer.pem",
        )
    else:
        command = re.search(r"^sed .*tls_authority.*$", DOCUMENT.read_text(), re.MULTILINE)[0]
        run_command("sh", "-c", command, cwd=root)
        device_trust = root / "device-trust.toml"
        require("tls_authority" not in device_trust.read_text(), "the authority remains")
        (root / "balancer.pem").write_text(
            (root / "public.pem").read_text() + (root / "public.key").read_text()
        )
    failures = []
    if not deployment.start(float(os.environ.get("START_TIMEOUT", "40")), check=False):
        failures.append("`up` does not report readiness")
    print(
        "up:",
        deployment.supervisors[deployment.directory].poll(),
        deployment.read_supervisor_log()[-700:],
    )
    direct = deployment.submit(0, urls=[f"https://localhost:{BASE_PORT}"])
    print("directly to an aggregator: exit code", direct.returncode, direct.stderr)
    variables = {
        "ONESUM_LISTEN": f"127.0.0.1:{BASE_PORT + 20}",
        "ONESUM_CERTIFICATE": str(root / "balancer.pem"),
        "ONESUM_TLS_AUTHORITY": str(deployment.directory / "authority/tls-authority.pem"),
        **{f"ONESUM_AGGREGATOR_{index}": f"127.0.0.1:{BASE_PORT + index}" for index in range(3)},
    }
    workspace.spawn(
        "haproxy",
        "haproxy",
        "-db",
        "-n",
        200,
        "-f",
        "deploy/haproxy.cfg",
        env=os.environ | variables,
    )
    balanced = deployment.submit(
        1, urls=[f"https://localhost:{BASE_PORT + 20}"], trust=device_trust
    )
    print(
        "through HAProxy: exit code",
        balanced.returncode,
        balanced.stderr,
        (root / "haproxy.log").read_text()[:400],
    )
    if balanced.returncode:
        failures.append("no receipt through HAProxy")
    recovery = deployment.run("recover", deployment.directory, check=False)
    print(
        "recover without --force: exit code", recovery.returncode, recovery.stdout, recovery.stderr
    )
    if direct.returncode:
        failures.append("no receipt directly")
    if recovery.returncode == 0:
        failures.append("`recover` without --force gave up the healthy round")
    return failures and f"expected a working deployment; actual: {'; '.join(failures)}"


run_test(test)
