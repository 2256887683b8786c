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
    """Devices keep the trust file of the first start, whatever later commands write."""

    def __init__(self, *init_options, **options):
        super().__init__(*init_options, **options)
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

    def deliver_files(self):
        """Updates each host for which a command has written files, and starts it if it is new."""
        output = ""
        for source in sorted(self.directory.glob("hosts/*")):
            host = self.root / source.name
            command = [BINARY, "apply-update", host]
            output += self.run("update-host", self.directory, host.name, "--", *command)
            if host not in self.host_directories:
                self.host_directories.append(host)
                self.start_host(host)
        return output

    def run_change(self, command, *arguments):
        """Runs a command on the authority's directory, and takes each step that it asks for.

        Returns its output, with that of the permits.
        """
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
            if line.startswith(("Added ", "Move ", "Run `onesum update-host`")):
                self.deliver_files()
            if match := re.match(r"Copy (\S+) to each replica's host", line):
                for name in self.list_names("enclave"):
                    output += self.run("permit", match[1], "--config", self.get_config(name))
        assert process.wait() == 0, output
        self.deliver_files()
        return output
