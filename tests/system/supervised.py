"""A deployment whose hosts run `onesum up`, and an operator who carries files and permits between them."""

import json
import os
import re
import shutil
import signal
import subprocess
import time

from deployment import BINARY, TIMEOUT_SECONDS, Deployment, wait_until


class SupervisedDeployment(Deployment):
    """Devices keep the trust file of `init`, whatever later commands write."""

    def __init__(self, *init_options, **options):
        super().__init__(*init_options, **options)
        self.trust_path = self.root / "first-trust.toml"
        shutil.copy(self.directory / "trust.toml", self.trust_path)
        self.supervisors = {}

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

    def deliver_files(self):
        """Moves what commands have written under `hosts/` to the hosts, and starts each new host."""
        for source in sorted(self.directory.glob("hosts/*")):
            host = self.root / source.name
            if not host.exists():
                self.host_directories.append(source.rename(host))
                self.start_host(host)
                continue
            for path in sorted(path for path in source.rglob("*") if path.is_file()):
                target = host / path.relative_to(source)
                target.parent.mkdir(parents=True, exist_ok=True)
                if path.name == "nodes.toml":
                    tables = path.read_text().partition("[[node]]")[1:]
                    target.write_text(target.read_text() + "\n" + "".join(tables))
                    path.unlink()
                else:
                    path.rename(target)

    def run_change(self, command, *arguments):
        """Runs a command on the authority's directory, and takes each step that it asks for."""
        print(time.strftime("%T"), "onesum", command, *arguments)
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
            if line.startswith(("Added ", "Move ")):
                self.deliver_files()
            if match := re.match(r"Copy (\S+) to each replica's host", line):
                for name in self.list_names("enclave"):
                    self.run("permit", match[1], "--config", self.get_config(name))
        assert process.wait() == 0, output
        self.deliver_files()
        return output

    def wait_until_healthy(self):
        """Waits until every aggregator sees every replica, store and etcd member as healthy."""

        def list_errors(index):
            code, body = self.fetch_path("/v1/status", index)
            status = json.loads(body) if code == 200 else {"replicas": [{"error": body}]}
            lists = [status.get(key) or [] for key in ("replicas", "stores", "ledger_members")]
            return [node for nodes in lists for node in nodes if node["error"]]

        self.wait_until_ready()
        for index in range(len(self.urls)):
            wait_until(lambda: not list_errors(index), lambda: f"no {list_errors(index)}")
