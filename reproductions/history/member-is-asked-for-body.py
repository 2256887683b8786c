"""At every node, a member gets its receipt before the body is read. The trigger delays one node's ledger link by 0.3 s."""

import socket
import time

import numpy as np
from harness import Cluster, HarnessError, run_script


def fetch_first_status(port, upload):
    lines = [
        f"PUT {upload.path} HTTP/1.1",
        "Host: localhost",
        f"Content-Length: {len(upload.body)}",
        "Expect: 100-continue",
    ]
    with socket.create_connection(("127.0.0.1", port), timeout=20) as connection:
        connection.sendall(
            "\r\n".join(
                [*lines, *(f"{key}: {value}" for key, value in upload.headers), "", ""]
            ).encode()
        )
        return int(connection.makefile("rb").readline().split()[1])


def check_promise(is_control):
    with Cluster(
        "--backend", "cluster", "--dimension", 16, "--round-seconds", 3600, has_proxies=True
    ) as cluster:
        client = cluster.create_client()
        uploads = [
            client.prepare_upload(device, np.ones(16, np.int32), client.fetch_open_round())
            for device in cluster.enroll_devices(10)
        ]
        leader = cluster.find_leader()
        follower = next(name for name in cluster.list_nodes("aggregator") if name != leader)
        for member in [] if is_control else cluster.list_nodes("etcd"):
            cluster.set_link(follower, member, "delay", 0.3)
        statuses = []
        for upload in uploads:
            if cluster.send_upload(leader, upload).status != 200:
                raise HarnessError("the first upload got no receipt")
            time.sleep(0.1)
            statuses.append(fetch_first_status(cluster.ports[follower], upload))
            time.sleep(0.3)
        print(statuses)
        if 100 in statuses:
            return f"expected the receipt before the body for each of 10 members; actual: 100 Continue for {statuses.count(100)}"


run_script(check_promise)
