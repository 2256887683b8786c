"""On separate hosts, a backup from just after `onesum recover` publishes no round again. Needs root for a private /dev/shm.

The aggregator's host is backed up with `cp -a`. No replica's data is ever copied. All machines are then lost, and restored from the backups.
The trigger takes the backup before the aggregator has run in the new epoch, and the control after that.
"""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import onesum
from harness import BASE_PORT, BINARY, IS_CONTROL, report_verdict, run_command, submit_updates

FIRST_ROUND = 1_000_000_001
URL = f"https://127.0.0.1:{BASE_PORT}"
REPLICA_HOSTS = [f"replica-{index}" for index in range(4)]

if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        {**os.environ, "HAS_MOUNT_NAMESPACE": "1"},
    )
run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")


class Hosts:
    def __init__(self, root):
        self.root, self.supervisors = root, {}
        roles = {
            "main": ["aggregator", "store", "etcd"],
            **{name: ["enclave"] for name in REPLICA_HOSTS},
        }
        entries = [
            f'[[host]]\nname = "{name}"\naddress = "127.0.0.{index + 1}"\nroles = {json.dumps(roles[name])}\n'
            for index, name in enumerate(roles)
        ]
        (root / "hosts.toml").write_text("".join(entries))
        run_command(
            BINARY,
            "init",
            root / "task",
            "--hosts",
            root / "hosts.toml",
            "--base-port",
            BASE_PORT,
            "--dimension",
            4,
            "--round-seconds",
            3600,
        )
        (root / "task/hosts").rename(root / "machines")

    def start_hosts(self, *names):
        for name in names:
            with open(self.root / f"{name}.log", "ab") as log:
                self.supervisors[name] = subprocess.Popen(
                    [BINARY, "up", self.root / "machines" / name], stdout=log, stderr=log
                )

    def stop_hosts(self, *names):
        supervisors = [self.supervisors.pop(name) for name in names or list(self.supervisors)]
        for supervisor in supervisors:
            supervisor.terminate()
        for supervisor in supervisors:
            supervisor.wait(90)

    def fetch_status(self):
        context = ssl.create_default_context(cafile=self.root / "task/authority/tls-authority.pem")
        try:
            return json.load(urllib.request.urlopen(f"{URL}/v1/status", context=context, timeout=5))
        except OSError as error:
            return {"unready_reason": str(error)}

    def wait_for_verdict(self, accepts_halt=True):
        """Returns None once the aggregator is ready, or the reason of a halt that lasts for 5 s."""
        deadline, halt_count = time.monotonic() + 60, 0
        while reason := self.fetch_status().get("unready_reason"):
            halt_count = halt_count + 1 if accepts_halt and "halted" in reason else 0
            if halt_count > 25:
                return reason
            if time.monotonic() > deadline:
                raise TimeoutError(reason)
            time.sleep(0.2)
        return None

    def recover_task(self):
        command = [BINARY, "recover", self.root / "task", "--force"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as recovery:
            try:
                epochs_path = re.match(r"Copy (\S+) to", recovery.stdout.readline())[1]
                for config in self.root.glob("machines/*/enclave-*/config.toml"):
                    run_command(BINARY, "permit", epochs_path, "--config", config)
                assert recovery.wait(120) == 0, "recover has failed"
            finally:
                recovery.kill()
            output = recovery.stdout.read()
        config = self.root / "machines/main/aggregator-0/config.toml"
        for line in re.findall(r"onesum (set-store .*) --config CONFIG", output):
            run_command(BINARY, *line.split(), "--config", config)

    def publish_round(self, devices, value, round_number=FIRST_ROUND):
        client = onesum.Client(self.root / "task/trust.toml", [URL])
        submit_updates(client, devices, [[value] * 4] * len(devices), round_number)
        run_command(
            BINARY,
            "close",
            round_number,
            "--config",
            self.root / "machines/main/aggregator-0/config.toml",
        )
        return int(client.audit_round(round_number, timeout=60).sum[0])


def check_promise(hosts):
    machines, backup = hosts.root / "machines", hosts.root / "backup"

    def replace_machines(*names):
        for name in names:
            shutil.rmtree(machines / name)
            run_command("cp", "-a", backup / name, machines / name)
        run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")

    def back_up_main_host():
        hosts.stop_hosts("main")
        run_command("cp", "-a", machines / "main", backup / "main")
        hosts.start_hosts("main")

    for name in REPLICA_HOSTS:
        shutil.copytree(
            machines / name, backup / name, ignore=shutil.ignore_patterns("data", "platform.permit")
        )
    hosts.start_hosts("main", *REPLICA_HOSTS)
    hosts.wait_for_verdict(accepts_halt=False)
    run_command(BINARY, "pin-genesis", hosts.root / "task")
    devices = onesum.Enroller(hosts.root / "task").enroll_devices(2000, hosts.root / "devices")
    hosts.stop_hosts(*REPLICA_HOSTS)
    replace_machines(*REPLICA_HOSTS)
    hosts.start_hosts(*REPLICA_HOSTS)
    while "halted" not in (hosts.wait_for_verdict() or ""):
        time.sleep(0.2)
    processes = json.loads((machines / "main/processes.json").read_text())
    (pid,) = [process["pid"] for process in processes if process["name"] == "aggregator-0"]
    os.kill(pid, signal.SIGSTOP)
    try:
        hosts.recover_task()
        if not IS_CONTROL:
            run_command("cp", "-a", machines / "main", backup / "main")
    finally:
        os.kill(pid, signal.SIGCONT)
    deadline = time.monotonic() + 60
    while (hosts.fetch_status().get("open_round") or {}).get("round") != FIRST_ROUND:
        assert time.monotonic() < deadline, "the aggregator has not entered the new epoch"
        time.sleep(0.2)
    hosts.wait_for_verdict(accepts_halt=False)
    if IS_CONTROL:
        back_up_main_host()
        hosts.wait_for_verdict(accepts_halt=False)
    first_sum = hosts.publish_round(devices[:1000], 1)

    hosts.stop_hosts()
    replace_machines("main", *REPLICA_HOSTS)
    hosts.start_hosts("main", *REPLICA_HOSTS)
    if reason := hosts.wait_for_verdict():
        report_verdict(False, reason)
    second_sum = hosts.publish_round(devices[1000:], 2)
    report_verdict(
        True,
        f"expected a halt; round {FIRST_ROUND} has two verified results, with sum[0] = {first_sum} and {second_sum}",
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        hosts = Hosts(Path(directory))
        try:
            check_promise(hosts)
        finally:
            hosts.stop_hosts()
