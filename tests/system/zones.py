"""A deployment of six replicas in three zones. Each zone has its own network namespace and memory."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onesum

from deployment import (
    DIMENSION,
    MEMBER_COUNT,
    Cohort,
    Deployment,
    edit_file,
    empty_directory,
    wait_until,
)
from pods import run_shell

ZONES = "abc"
HOST_ROLES = [["aggregator", "store", "etcd"], ["enclave"], ["enclave"]]
# The rate of a full-size round is 156 a second.
ARRIVALS_PER_SECOND = 150
RECEIPTS_BEFORE_FAULT = 300


def format_address(zone, host_index):
    return f"10.88.{ZONES.index(zone) + 1}.{host_index + 1}"


def get_zone(node):
    return node["directory"].parent.name[0]


class ZonedDeployment(Deployment):
    """Needs private network and mount namespaces. Devices and commands are outside every zone."""

    def __init__(self):
        run_shell(
            "mount -t tmpfs tmpfs /run",
            "mount -t tmpfs tmpfs /dev/shm",
            "ip link set lo up",
            "ip link add br0 up type bridge",
            "ip addr add 10.88.0.1/16 dev br0",
        )
        hosts = ""
        for zone in ZONES:
            run_shell(
                f"mkdir /run/memory-{zone}",
                f"ip netns add {zone}",
                f"ip link add zone-{zone} up master br0 type veth peer eth0 netns {zone}",
                f"ip -n {zone} link set lo up",
                f"ip -n {zone} link set eth0 up",
            )
            for index, roles in enumerate(HOST_ROLES):
                address = format_address(zone, index)
                run_shell(f"ip -n {zone} addr add {address}/16 dev eth0")
                hosts += f'[[host]]\nname = "{zone}{index}"\nzone = "{zone}"\n'
                hosts += f'address = "{address}"\nroles = {json.dumps(roles)}\n'
        super().__init__(hosts=hosts)

    def start_service(self):
        super().start_service()
        self.wait_until_healthy()
        self.run("pin-genesis", self.directory, *(f"--url={url}" for url in self.urls))
        enroller = onesum.Enroller(self.directory)
        self.devices = enroller.enroll_devices(MEMBER_COUNT, self.root / "devices")
        return self

    def build_node_command(self, name):
        zone = get_zone(self.list_nodes(name)[0])
        script = f'mount --bind /run/memory-{zone} /dev/shm && exec "$@"'
        prefix = ["ip", "netns", "exec", zone, "sh", "-c", script, "sh"]
        return prefix + super().build_node_command(name)

    def list_zone_names(self, zone, *selectors):
        return [node["name"] for node in self.list_nodes(*selectors) if get_zone(node) == zone]

    # Faults

    def disconnect_zone(self, zone):
        """Its packets are lost without a reply, in both directions."""
        run_shell(f"ip link set zone-{zone} nomaster")

    def connect_zone(self, zone):
        run_shell(f"ip link set zone-{zone} master br0")

    def power_off_zones(self, zones):
        """No peer sees a connection close. The disks keep also what was not synced."""
        for zone in zones:
            self.disconnect_zone(zone)
        self.stop_nodes(*(name for zone in zones for name in self.list_zone_names(zone)))
        for zone in zones:
            empty_directory(Path(f"/run/memory-{zone}"))

    def power_on_zones(self, zones):
        for zone in zones:
            self.connect_zone(zone)
        self.start_nodes(*(name for zone in zones for name in self.list_zone_names(zone)))

    def destroy_zone(self, zone):
        self.power_off_zones(zone)
        self.erase_data(*self.list_zone_names(zone))

    def rebuild_zone(self, zone, index):
        """Follows docs/runbooks.md from the aggregator at `index`, with each host's files from a backup."""
        [member], [store] = (self.list_zone_names(zone, role) for role in ("etcd", "store"))
        config, healthy = self.get_config(member), f"etcd-{index}"
        peer_url = re.search(r'initial-advertise-peer-urls: "?([^"\n]*)', config.read_text())[1]
        members = self.run_etcdctl("member", "list", name=healthy).splitlines()
        [member_id] = [line.split(",")[0] for line in members if peer_url in line]
        self.run_etcdctl("member", "remove", member_id, name=healthy)
        self.run_etcdctl("member", "add", member, "--peer-urls", peer_url, name=healthy)
        edit_file(config, r"initial-cluster-state: .*", "initial-cluster-state: existing")
        self.power_on_zones(zone)
        self.run_admin("set-store", store, "--format", index=index)
        self.run_admin("repair", index=index)

    # Rounds

    def fill_round_during(self, fault):
        """Calls `fault` directly after some receipts, while devices keep arriving. Each must get its receipt."""
        client = self.create_client()
        round_number = client.fetch_open_round().round_number
        generator = np.random.default_rng(round_number)
        updates = generator.integers(-1000, 1000, (MEMBER_COUNT, DIMENSION), np.int32)
        start_time, durations = time.monotonic(), []

        def submit_update(index):
            arrival_time = start_time + index / ARRIVALS_PER_SECOND
            time.sleep(max(0, arrival_time - time.monotonic()))
            client.submit(self.devices[index], updates[index], round_number=round_number)
            durations.append(time.monotonic() - arrival_time)

        with ThreadPoolExecutor(MEMBER_COUNT) as pool:
            submissions = pool.map(submit_update, range(MEMBER_COUNT))
            wait_until(lambda: len(durations) >= RECEIPTS_BEFORE_FAULT, "the first receipts")
            fault()
            list(submissions)
        median, p99 = np.percentile(durations, [50, 99])
        print(f"round {round_number}, arrival to receipt: p50 {median:.1f} s, p99 {p99:.1f} s")
        return Cohort(round_number, [device.id for device in self.devices], updates.sum(0))

    def publish_round_during(self, fault, index):
        """Requires the exact sum of such a round, which the aggregator at `index` closes."""
        cohort = self.fill_round_during(fault)
        self.wait_until_ready(index)
        self.run_admin("close", cohort.round_number, index=index)
        self.assert_published(cohort)
