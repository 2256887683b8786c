"""If one aggregator's disk takes no writes, its uploads restart at another node.

Three aggregators run behind deploy/haproxy.cfg. The spill directory of aggregator-0 is a tmpfs, which
is filled after the start, and emptied again at the end. With --control, it is not filled. Needs `unshare` and user namespaces.
"""

import os
import re
import subprocess
import sys
import time

from harness import BASE_PORT, IS_CONTROL, Cluster, run_cli, run_main, wait_until

DIMENSION = 100_000
DEVICE_COUNT = 30
ROUND_SECONDS = 30


def start_balancer(cluster, port):
    certificate = cluster.root / "balancer.pem"
    run_cli("issue-certificate", cluster.directory, "--name", "127.0.0.1", "--output", certificate)
    environment = {
        **os.environ,
        **{
            f"ONESUM_AGGREGATOR_{index}": f"127.0.0.1:{node_port}"
            for index, node_port in enumerate(cluster.ports)
        },
        "ONESUM_LISTEN": f"127.0.0.1:{port}",
        "ONESUM_CERTIFICATE": str(certificate),
        "ONESUM_TLS_AUTHORITY": str(cluster.directory / "authority/tls-authority.pem"),
    }
    command = ["haproxy", "-db", "-n", "1000", "-f", "deploy/haproxy.cfg"]
    return subprocess.Popen(
        command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def main():
    if "--in-namespace" not in sys.argv:
        namespace_command = ["unshare", "--map-root-user", "--mount"]
        subprocess.run([*namespace_command, "true"], check=True)
        os.execvp("unshare", [*namespace_command, sys.executable, *sys.argv, "--in-namespace"])
    cluster = Cluster(
        *("--dimension", DIMENSION, "--tls", "--round-seconds", ROUND_SECONDS),
        *("--memory-budget-mib", 512, "--staging-spill-mib", 200),
    )
    spill_directory = cluster.directory / "aggregator-0/data"
    spill_directory.mkdir(exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", spill_directory], check=True
    )
    with cluster:
        balancer_port = BASE_PORT + 50
        balancer = start_balancer(cluster, balancer_port)
        try:
            cluster.ports.append(balancer_port)
            wait_until(
                lambda: cluster.send_request(-1, "GET", "/readyz")[0] == 200,
                20,
                "readiness of the load balancer",
            )
            cluster.client_arguments = [
                "--trust",
                cluster.trust_path,
                "--url",
                f"https://127.0.0.1:{balancer_port}",
            ]
            slot_count = cluster.get_metrics(0)["onesum_staging_slots"]
            if not IS_CONTROL:
                with open(spill_directory / "filler", "wb") as filler:
                    os.posix_fallocate(filler.fileno(), 0, 256 << 20)
            devices, start_time = cluster.enroll_devices(DEVICE_COUNT), time.monotonic()
            results = cluster.submit_updates(devices, DIMENSION)
            errors = [
                re.sub(r"\s+", " ", result.stderr)[-200:] for result in results if result.returncode
            ]
            print(
                f"the submissions ended after {time.monotonic() - start_time:.1f} s; distinct errors: {set(errors)}"
            )
            for index in range(3):
                metrics = cluster.get_metrics(index)
                unavailable_count = metrics.get('onesum_error_replies_total{code="unavailable"}', 0)
                print(
                    f"aggregator-{index}: /readyz {cluster.send_request(index, 'GET', '/readyz')[0]},",
                    f"{metrics['onesum_committed_updates_total']:.0f} updates, {unavailable_count:.0f} `unavailable` replies",
                )
            (spill_directory / "filler").unlink(missing_ok=True)
            wait_until(
                lambda: cluster.get_metrics(0)["onesum_staging_slots"] == slot_count,
                20,
                "the return of aggregator-0's slots",
            )
        finally:
            balancer.kill()
            balancer.wait()
            subprocess.run(["umount", "--lazy", spill_directory])
    print(f"expected {DEVICE_COUNT} receipts; actual {DEVICE_COUNT - len(errors)}")
    return int(bool(errors))


run_main(main)
