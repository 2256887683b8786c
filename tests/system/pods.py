"""Emulates deploy/kubernetes: network and PID namespaces for each pod, a new IP at each start, and cluster DNS.

The test must run under `NAMESPACES`, so that nothing outlives it.
"""

import itertools
import os
import socket
import struct
import subprocess
import threading
from contextlib import suppress

import pytest

from deployment import REPOSITORY, Deployment, wait_until

NAMESPACES = pytest.mark.unshare(
    "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"
)
GATEWAY = "10.9.0.1"
SET_USER = "setpriv --reuid 10001 --regid 10001 --clear-groups"


def run_shell(*commands):
    subprocess.run(" && ".join(commands), shell=True, check=True)


class PodDeployment(Deployment):
    def __init__(self):
        super().__init__(hosts=(REPOSITORY / "deploy/kubernetes/hosts.toml").read_text())
        self.root.chmod(0o755)
        self.records, self.sandboxes, self.address_numbers = {}, {}, itertools.count(10)
        self.write_resolver([GATEWAY], "onesum.svc.cluster.local svc.cluster.local cluster.local")
        run_shell(
            "ip link set lo up",
            "ip link add name br0 address 02:00:00:00:ff:ff type bridge",
            f"ip addr add {GATEWAY}/16 dev br0",
            "ip link set br0 up",
            f"mount --bind {self.root}/resolv.conf /etc/resolv.conf",
        )
        threading.Thread(target=self.serve_dns, daemon=True).start()
        for name in self.list_names():
            self.create_sandbox(name)

    def install_host(self, directory):
        volume = self.root / directory.name
        volume.mkdir()
        os.chown(volume, 0, 10001)
        volume.chmod(0o2775)
        unpack = f"{SET_USER} sh -c 'mkdir new && tar -x -C new && mv -T new host'"
        run_shell(f"cd {volume}", f"tar -C {directory} -c . | {unpack}", f"rm -r {directory}")
        return volume / "host"

    def write_resolver(self, nameservers, search_domains):
        lines = [f"nameserver {address}" for address in nameservers]
        lines += [f"search {search_domains}", "options ndots:5", ""]
        (self.root / "resolv.conf").write_text("\n".join(lines))

    def serve_dns(self):
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind((GATEWAY, 53))
        while True:
            query, peer = server.recvfrom(1500)
            labels, offset = [], 12
            while length := query[offset]:
                labels.append(query[offset + 1 : offset + 1 + length].decode())
                offset += length + 1
            address = self.records.get(".".join(labels))
            has_answer = bool(address) and query[offset + 2] == 1
            header = struct.pack(">5H", 0x8580 if address else 0x8583, 1, has_answer, 0, 0)
            reply = query[:2] + header + query[12 : offset + 5]
            if has_answer:
                reply += struct.pack(">3HIH", 0xC00C, 1, 1, 5, 4) + socket.inet_aton(address)
            with suppress(OSError):
                server.sendto(reply, socket.MSG_DONTWAIT, peer)

    def create_sandbox(self, name):
        """Gives the stopped node `name` a new network namespace and address."""
        number = next(self.address_numbers)
        address, link = f"10.9.0.{number}", f"veth{number}"
        pid = self.start_process("sandbox", ["unshare", "--net", "sleep", "infinity"]).pid
        wait_until(
            lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"),
            f"{name} has a network namespace",
        )
        setup = f"ip link set lo up && ip addr add {address}/16 dev eth0 && ip link set eth0 up"
        run_shell(
            f"ip link add name {link} type veth peer name eth0 netns {pid}",
            f"ip link set {link} master br0 up",
            f"nsenter -t {pid} -n sh -c '{setup}'",
        )
        self.sandboxes[name] = pid
        self.records[f"{name}.{name.split('-')[0]}.onesum.svc.cluster.local"] = address

    def build_pod_prefix(self, name):
        prefix = f"nsenter -t {self.sandboxes[name]} -n unshare -mpf --mount-proc --kill-child"
        return f"{prefix} {SET_USER} --no-new-privs --pdeathsig KILL".split()

    def build_node_command(self, name):
        return self.build_pod_prefix(name) + super().build_node_command(name)
