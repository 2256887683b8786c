"""A deployment whose hosts run `onesum up`, and an operator who carries updates between them."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

from deployment import BINARY, TIMEOUT_SECONDS, Deployment, wait_until

# A routine job takes at most this many commands, and one for each host that it touches.
MAX_COMMAND_COUNT = 5
SERVER_ROLES = ["aggregator", "store", "etcd"]


def format_hosts(host_roles, subnet):
    """Returns a hosts.toml in which h0, h1 and so on have `host_roles`, and the three zones in turn."""
    return "".join(
        f'[[host]]\nname = "h{index}"\naddress = "{subnet}.{index + 1}"\n'
        f'zone = "{"abc"[index % 3]}"\nroles = {json.dumps(roles)}\n'
        for index, roles in enumerate(host_roles)
    )


class SupervisedDeployment(Deployment):
    """Devices keep the trust file of the first start, whatever later commands write."""

    def __init__(self, *init_options, **options):
        self.supervisors, self.command_count, self.touched_hosts = {}, 0, set()
        # The names of the hosts whose updates wait.
        self.delayed_hosts = set()
        super().__init__(*init_options, **options)

    def run(self, *arguments, exit_code=0, **options):
        self.command_count += exit_code == 0
        return super().run(*arguments, exit_code=exit_code, **options)

    @contextlib.contextmanager
    def count_commands(self, job, other_step_count=0):
        """Requires that the enclosed `job` stays within the limit. A host's update and its first start are one
        remote command. `other_step_count` is for the manual's steps that the test omits or does itself."""
        self.command_count, self.touched_hosts = other_step_count, set()
        yield
        limit = MAX_COMMAND_COUNT + len(self.touched_hosts)
        print(f"JOB {job}: {self.command_count} commands; the limit is {limit}")
        assert self.command_count <= limit, job

    def start_host(self, directory):
        command = [BINARY, "up", directory]
        self.supervisors[directory] = self.start_process(f"up-{directory.name}", command)

    def stop_host(self, directory):
        supervisor = self.supervisors.pop(directory)
        supervisor.terminate()
        supervisor.wait()

    def start_service(self):
        for directory in self.host_directories:
            self.start_host(directory)
        self.wait_until_ready()
        if len(self.host_directories) > 1:
            self.run_change("pin-genesis")
        self.trust_path = shutil.copy(self.trust_path, self.root / "first-trust.toml")
        return self

    def get_pid(self, name):
        path = self.list_nodes(name)[0]["directory"].with_name("processes.json")

        def read_pid():
            entries = json.loads(path.read_text()) if path.exists() else []
            return next((entry["pid"] for entry in entries if entry["name"] == name), None)

        return wait_until(read_pid, f"{path} lists {name}")

    def restart_nodes(self, *selectors, signal_number=signal.SIGTERM):
        """Signals one node at a time, and waits until the service has recovered from each."""
        for name in self.list_names(*selectors):
            pid = self.get_pid(name)
            os.kill(pid, signal_number)
            wait_until(lambda: self.get_pid(name) != pid, f"{name} has restarted")
            self.wait_until_healthy()

    def update_host(self, name, **options):
        """Delivers the files that commands have written for the host, and starts it if it is new or stopped."""
        host = self.root / name
        command = [BINARY, "apply-update", host]
        output = self.run("update-host", self.directory, name, "--", *command, **options)
        self.touched_hosts.add(name)
        if host not in self.host_directories:
            self.host_directories.append(host)
        if host not in self.supervisors:
            self.start_host(host)
        return output

    def deliver_files(self):
        names = {path.name for path in self.directory.glob("hosts/*")} - self.delayed_hosts
        return "".join(map(self.update_host, sorted(names)))

    def run_change(self, command, *arguments, exit_code=0):
        """Runs a command on the authority's directory, and takes each step that it asks for.

        Returns its output, with that of the updates.
        """
        print(time.strftime("%T"), "onesum", command, *arguments)
        self.command_count += 1
        process = subprocess.Popen(
            ["timeout", str(2 * TIMEOUT_SECONDS), BINARY, *command.split(), self.directory]
            + list(map(str, arguments)),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        output = ""
        for line in process.stdout:
            print(" ", line, end="")
            output += line
            if line.startswith(("Copy ", "Run `onesum update-host`")):
                output += self.deliver_files()
        assert process.wait() == exit_code, output
        return output + self.deliver_files()
