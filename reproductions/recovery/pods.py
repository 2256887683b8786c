"""Emulates deploy/kubernetes: one network and PID namespace per pod, a new pod IP at each creation, and cluster DNS.

The script runs itself again in private network, mount and PID namespaces, so nothing outlives it. Needs root.
"""

import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from harness import BINARY, Deployment, wait_until

GATEWAY = "10.9.0.1"
SEARCH = "search onesum.svc.cluster.local svc.cluster.local cluster.local\noptions ndots:5\n"


def enter_namespaces():
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            ["unshare", "-nmpf", "--mount-proc", "--kill-child", sys.executable, *sys.argv],
        )


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


class PodCluster(Deployment):
    def __init__(self, *init_options):
        self.root = Path(tempfile.mkdtemp(prefix="onesum-"))
        self.root.chmod(0o755)
        self.directory, self.binary, self.backend = self.root / "task", BINARY, "hosts"
        self.devices, self.update_count, self.records, self.pods, self.address_count = (
            [],
            0,
            {},
            {},
            10,
        )
        self.is_dns_down, self.drops_external_queries, self.lock, self.query_count = (
            False,
            False,
            threading.RLock(),
            0,
        )
        self.restart_counts = {}
        (self.root / "resolv.conf").write_text(f"nameserver {GATEWAY}\n{SEARCH}")
        run_shell(
            f"ip link set lo up; ip link add name br0 address 02:00:00:00:ff:ff type bridge; ip addr add {GATEWAY}/16 dev br0; ip link set br0 up; mount --bind {self.root}/resolv.conf /etc/resolv.conf"
        )
        threading.Thread(target=self.serve_dns, daemon=True).start()
        self.run(
            "init",
            self.directory,
            "--hosts",
            "deploy/kubernetes/hosts.toml",
            "--dimension",
            8,
            "--memory-budget-mib",
            512,
            "--staging-spill-mib",
            0,
            *init_options,
            check=True,
            quiet=True,
        )
        self.names = sorted(path.name for path in (self.directory / "hosts").iterdir())
        for name in self.names:
            volume = self.root / name
            volume.mkdir()
            os.chown(volume, 0, 10001)
            volume.chmod(0o2775)
            run_shell(
                f"cd {volume} && tar -C {self.directory}/hosts/{name} -c . | setpriv --reuid 10001 --regid 10001 --clear-groups sh -c 'mkdir new && tar -x -C new && mv -T new host' && rm -r {self.directory}/hosts/{name}"
            )
        self.host_directories = [self.root / name / "host" for name in self.names]
        context = ssl.create_default_context(cafile=self.directory / "authority/tls-authority.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        self.urls = [f"https://aggregator-{index}.aggregator.onesum.svc:7400" for index in range(3)]
        self.config = ("--config", self.list_configs()[0])
        threading.Thread(target=self.supervise_nodes, daemon=True).start()
        for name in self.names:
            self.create_pod(name)

    def __exit__(self, *_):
        for name in list(self.pods):
            self.delete_pod(name, is_graceful=False)
        if os.environ.get("ONESUM_KEEP_DIRECTORY"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def serve_dns(self):
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind((GATEWAY, 53))
        while True:
            query, peer = server.recvfrom(1500)
            self.query_count += 1
            labels, offset = [], 12
            while length := query[offset]:
                labels.append(query[offset + 1 : offset + 1 + length].decode())
                offset += length + 1
            name = ".".join(labels)
            if self.is_dns_down or (
                self.drops_external_queries and not name.endswith((".cluster.local", ".arpa"))
            ):
                continue
            address = self.records.get(name)
            has_answer = bool(address) and query[offset + 2] == 1
            reply = (
                query[:2]
                + struct.pack(">5H", 0x8580 if address else 0x8583, 1, has_answer, 0, 0)
                + query[12 : offset + 5]
            )
            if has_answer:
                reply += struct.pack(">3HIH", 0xC00C, 1, 1, 5, 4) + socket.inet_aton(address)
            try:
                server.sendto(reply, socket.MSG_DONTWAIT, peer)
            except OSError:
                pass

    def build_dns_name(self, name):
        return f"{name}.{name.split('-')[0]}.onesum.svc.cluster.local"

    def create_pod(self, name, dns_delay=0, address=None):
        self.address_count += 1
        address, link = (
            address or f"10.9.{self.address_count // 200}.{self.address_count % 200 + 2}",
            f"veth{self.address_count}",
        )
        sandbox = subprocess.Popen(["unshare", "-n", "sleep", "infinity"])
        wait_until(
            lambda: os.readlink(f"/proc/{sandbox.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
            10,
            "no network namespace",
        )
        service = (
            f"ip addr add 10.9.200.{int(name[-1]) + 1}/32 dev eth0;"
            if name.startswith("aggregator")
            else ""
        )
        hardware_address = f"address 02:00:00:00:00:0{name[-1]}" if service else ""
        run_shell(
            f"ip link add name {link} type veth peer name eth0 {hardware_address} netns {sandbox.pid} && ip link set {link} master br0 up && "
            f"nsenter -t {sandbox.pid} -n sh -c 'echo 1 > /proc/sys/net/ipv4/conf/eth0/arp_notify; ip link set lo up; ip addr add {address}/16 dev eth0; {service} ip link set eth0 up'"
        )
        threading.Timer(
            dns_delay, self.records.__setitem__, (self.build_dns_name(name), address)
        ).start()
        with self.lock:
            self.pods[name] = {
                "sandbox": sandbox,
                "link": link,
                "process": None,
                "address": address,
            }

    def delete_pod(self, name, is_graceful=True, keeps_record=False):
        with self.lock:
            pod = self.pods.pop(name)
        process = pod["process"]
        if is_graceful:
            for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
                os.kill(int(pid), signal.SIGTERM)
            start_time = time.monotonic()
            wait_until(
                lambda: process.poll() is not None, 75 if name.startswith("aggregator") else 30
            )
            print(
                f"  {name}: exit {process.poll()} after {time.monotonic() - start_time:.1f} s",
                flush=True,
            )
        run_shell(f"ip link delete {pod['link']}")
        for child in filter(None, (process, pod["sandbox"])):
            child.kill()
            child.wait()
        if not keeps_record:
            self.records.pop(self.build_dns_name(name), None)
        return pod["address"]

    def supervise_nodes(self):
        while True:
            with self.lock:
                for name, pod in self.pods.items():
                    if pod["process"] is None or pod["process"].poll() is not None:
                        if pod["process"]:
                            self.restart_counts[name] = self.restart_counts.get(name, 0) + 1
                        role = name.split("-")[0]
                        config = (
                            self.root
                            / name
                            / "host"
                            / name
                            / ("etcd.yaml" if role == "etcd" else "config.toml")
                        )
                        prefix = f"nsenter -t {pod['sandbox'].pid} -n unshare -mpf --mount-proc --kill-child setpriv --reuid 10001 --regid 10001 --clear-groups --no-new-privs --pdeathsig KILL"
                        with open(self.root / f"{name}.log", "ab") as log:
                            pod["process"] = subprocess.Popen(
                                [*prefix.split(), BINARY, role, "--config", config],
                                stdout=log,
                                stderr=log,
                            )
            time.sleep(0.2)
