"""Runs a onesum deployment as separate processes, with an optional TCP proxy on each internal link.

Environment: ONESUM_BINARY (default target/release/onesum), ONESUM_BASE_PORT (default 10000; 200 ports).
The cluster backend needs etcd on PATH. Run as a program, this file is the link proxy.
"""

import asyncio
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = str(Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve())
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "10000"))
FIRST_PROXY_OFFSET = 50
# LD_PRELOAD can disable the devices' fsync calls on a busy disk. It must not affect the nodes.
NODE_ENVIRONMENT = {key: value for key, value in os.environ.items() if key != "LD_PRELOAD"}


class HarnessError(Exception):
    pass


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(0.05)
    raise HarnessError(f"timeout after {timeout_seconds} s: {description}")


def run_cli(*arguments, timeout_seconds=60, check=False):
    command = [BINARY, *map(str, arguments)]
    try:
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=timeout_seconds, env=NODE_ENVIRONMENT
        )
    except subprocess.TimeoutExpired:
        result = subprocess.CompletedProcess(command, -1, "", "timeout")
    if check and result.returncode:
        raise HarnessError(
            f"{arguments[0]} exited with {result.returncode}: {result.stderr[-300:]}"
        )
    return result


class Reply:
    def __init__(self, status, headers, body):
        self.status, self.headers, self.body = status, headers, body
        self.problem = (
            json.loads(body) if headers.get("content-type") == "application/problem+json" else {}
        )
        self.code = self.problem.get(
            "code", "ok" if 200 <= status < 400 else "no_reply" if status == 0 else "no_problem"
        )


class Cluster:
    def __init__(self, *init_options, root=None, has_proxies=False, settings=None):
        self.is_temporary = root is None
        self.root = Path(root or tempfile.mkdtemp()).resolve()
        self.directory = self.root / "cluster"
        run_cli("init", self.directory, "--base-port", BASE_PORT, *init_options, check=True)
        self.trust_path = self.directory / "trust.toml"
        self.base_path = "/v2/tasks/" + tomllib.loads(self.trust_path.read_text())["url_key"]
        self.read_nodes()
        self.processes, self.proxies, self.link_ports = {}, {}, {}
        self.proxy_lock = threading.Lock()
        for name in self.list_nodes("aggregator"):
            text = self.get_config(name).read_text()
            for key, value in (settings or {}).items():
                text = f"{key} = {value}\n" + re.sub(rf"(?m)^{key} = .*\n", "", text)
            if has_proxies:
                routes = {}
                text += "\n[routes]\n"
                for target in self.list_nodes("enclave", "store", "etcd"):
                    port = BASE_PORT + FIRST_PROXY_OFFSET + len(self.link_ports)
                    self.link_ports[name, target], routes[port] = port, self.ports[target]
                    url, proxy_url = (f"https://127.0.0.1:{each}/" for each in (routes[port], port))
                    if target.startswith("enclave"):
                        text = text.replace(url, proxy_url)
                    else:
                        text += f'"{url}" = "{proxy_url}"\n'
                command = [sys.executable, __file__, json.dumps(routes)]
                self.proxies[name] = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                )
            self.get_config(name).write_text(text)
        for proxy in self.proxies.values():
            proxy.stdout.readline()

    def __enter__(self):
        try:
            for name in self.list_nodes("etcd", "store", "enclave", "aggregator"):
                self.start_node(name)
            self.format_storage()
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_node(name)
        for proxy in self.proxies.values():
            proxy.kill()
            proxy.wait()
        if self.is_temporary and not os.environ.get("ONESUM_KEEP_DIRECTORY"):
            shutil.rmtree(self.root, ignore_errors=True)

    def format_storage(self):
        """Repeats `onesum format` until etcd and the stores answer. `init` has formatted the local backend."""
        deadline = time.monotonic() + 60
        while self.get_config().with_name("format.pending").exists():
            run_cli("format", "--config", self.get_config(), check=time.monotonic() > deadline)

    def read_nodes(self):
        nodes = tomllib.loads((self.directory / "nodes.toml").read_text())["node"]
        self.ports = {node["name"]: int(node["listen"][0].split(":")[1]) for node in nodes}

    def list_nodes(self, *roles):
        return [name for role in roles for name in self.ports if name.startswith(role)]

    def list_urls(self):
        return [f"http://127.0.0.1:{self.ports[name]}" for name in self.list_nodes("aggregator")]

    def get_config(self, name="aggregator-0"):
        return self.directory / name / ("etcd.yaml" if name.startswith("etcd") else "config.toml")

    def start_node(self, name):
        with open(self.root / f"{name}.log", "ab") as log:
            command = [BINARY, name.split("-")[0], "--config", self.get_config(name)]
            self.processes[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=NODE_ENVIRONMENT,
            )

    def signal_node(self, name, signal_number):
        """Signals the node's process and, for a replica, also its enclave process."""
        process = self.processes[name]
        if process.poll() is not None:
            return
        try:
            tasks = (
                Path(f"/proc/{process.pid}/task").iterdir() if name.startswith("enclave") else []
            )
            child_ids = [
                int(word) for task in tasks for word in (task / "children").read_text().split()
            ]
        except OSError:
            child_ids = []
        for process_id in [process.pid, *child_ids]:
            try:
                os.kill(process_id, signal_number)
            except ProcessLookupError:
                pass

    def kill_node(self, name):
        self.signal_node(name, signal.SIGKILL)
        self.processes[name].wait()

    def set_link(self, aggregator, target, mode="pass", value=0):
        """`mode` is pass, hold, hold_replies, hold_requests, reset, delay (seconds) or throttle (bytes per second)."""
        with self.proxy_lock:
            print(
                json.dumps([self.link_ports[aggregator, target], mode, value]),
                file=self.proxies[aggregator].stdin,
                flush=True,
            )
            self.proxies[aggregator].stdout.readline()

    def send_request(self, name, path, method="GET", headers=(), body=None, timeout_seconds=30):
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.ports[name], timeout=timeout_seconds
        )
        try:
            connection.request(
                method,
                path if path.startswith("/") else f"{self.base_path}/{path}",
                body,
                dict(headers),
            )
            response = connection.getresponse()
            return Reply(
                response.status,
                {key.lower(): value for key, value in response.getheaders()},
                response.read(),
            )
        except (OSError, http.client.HTTPException):
            return Reply(0, {}, b"")
        finally:
            connection.close()

    def send_upload(self, name, upload, timeout_seconds=30):
        return self.send_request(
            name, upload.path, "PUT", upload.headers, upload.body, timeout_seconds
        )

    def wait_until_ready(self, timeout_seconds=60):
        for name in self.list_nodes("aggregator"):
            wait_until(
                lambda: self.send_request(name, "/readyz", timeout_seconds=2).status == 200,
                timeout_seconds,
                f"{name} is ready",
            )

    def find_leader(self):
        def list_leaders():
            return [
                name
                for name in self.list_nodes("aggregator")
                if re.search(rb"(?m)^onesum_\w*leader 1", self.send_request(name, "/metrics").body)
            ]

        return wait_until(list_leaders, 20, "an aggregator leads")[0]

    def enroll_devices(self, count):
        import onesum

        return onesum.Enroller(self.directory).enroll_devices(count, self.root / "devices")

    def create_client(self, urls=None, **options):
        import onesum

        return onesum.Client(
            self.trust_path,
            urls or self.list_urls(),
            trainer_key=self.directory / "authority/trainer.key",
            **options,
        )

    def run_etcdctl(self, member, *arguments):
        options = [
            "--cacert",
            "tls-authority.pem",
            "--cert",
            "peer.pem",
            "--key",
            "peer.key",
            "--endpoints",
            f"https://127.0.0.1:{self.ports[member]}",
        ]
        return subprocess.run(
            ["etcdctl", *options, *map(str, arguments)],
            cwd=self.directory / member,
            capture_output=True,
            text=True,
            timeout=30,
        )


def map_in_threads(function, items, thread_count=64):
    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(function, items))


def run_script(check_promise):
    """`check_promise(is_control)` returns None if the promise holds, and otherwise the line to print."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violation = check_promise("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(violation or "the promise holds")
    sys.exit(1 if violation else 0)


async def run_proxy(routes):
    states = {port: ("pass", 0) for port in routes}
    writers = {port: set() for port in routes}
    busy_until = {}

    async def forward_bytes(port, reader, writer, held_mode):
        queue = asyncio.Queue(64)

        async def fill_queue():
            try:
                while data := await reader.read(8192 if states[port][0] == "throttle" else 262144):
                    await queue.put((time.monotonic(), data))
            except OSError:
                pass
            await queue.put((time.monotonic(), b""))

        filler = asyncio.create_task(fill_queue())
        try:
            while True:
                received_at, data = await queue.get()
                while states[port][0] in ("hold", held_mode):
                    await asyncio.sleep(0.02)
                mode, value = states[port]
                if mode == "delay":
                    await asyncio.sleep(received_at + value - time.monotonic())
                if mode == "throttle":
                    busy_until[port, held_mode] = (
                        max(busy_until.get((port, held_mode), 0), time.monotonic())
                        + len(data) / value
                    )
                    await asyncio.sleep(busy_until[port, held_mode] - time.monotonic())
                if not data or writer.is_closing():
                    break
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        finally:
            filler.cancel()
            writer.close()

    async def serve_connection(reader, writer):
        port = writer.get_extra_info("sockname")[1]
        try:
            if states[port][0] == "reset":
                raise ConnectionResetError
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", routes[port])
        except OSError:
            return writer.transport.abort()
        writers[port] |= {writer, target_writer}
        await asyncio.gather(
            forward_bytes(port, reader, target_writer, "hold_requests"),
            forward_bytes(port, target_reader, writer, "hold_replies"),
        )
        writers[port] -= {writer, target_writer}

    servers = [await asyncio.start_server(serve_connection, "127.0.0.1", port) for port in routes]
    print(len(servers), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        port, mode, value = json.loads(line)
        states[port] = (mode, value)
        for writer in list(writers[port]) if mode == "reset" else []:
            writer.transport.abort()
        print(flush=True)
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(run_proxy({int(port): target for port, target in json.loads(sys.argv[1]).items()}))
