"""A temporary deployment on this machine, for tests and notebooks."""

import itertools
import json
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import weakref
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, Unpack

from onesum._command import find_command
from onesum._native import Client, Device, Enroller, Schema
from onesum.errors import ClusterError, SchemaError

if TYPE_CHECKING:
    from onesum._native import _TaskOptions

_ERROR_TYPES = {"cluster": ClusterError, "schema": SchemaError, "usage": ValueError}
_FIRST_TASK_NAME = "default"
_STOP_TIMEOUT_SECONDS = 10


class _Supervisor:
    """The process `onesum local-cluster`, which stops its nodes when this connection closes."""

    def __init__(self, root: Path, arguments: list[str]) -> None:
        self._root, self._lock, self._request_ids = root, threading.Lock(), itertools.count(1)
        self._connection, peer = socket.socketpair()
        self._owner_pid = os.getpid()
        _SUPERVISORS.add(self)
        # Its own session keeps Ctrl-C in a terminal or a notebook from ending the nodes.
        with peer:
            self._process = subprocess.Popen(
                arguments, stdin=peer.fileno(), stdout=peer.fileno(), start_new_session=True
            )

    def read_reply(self, request_id: int) -> Any:
        """Skips the replies to requests that an interrupt has abandoned."""
        with self._connection.makefile("rb", buffering=0) as lines:
            for reply in map(json.loads, lines):
                if reply["id"] == request_id and "error" in reply:
                    raise _ERROR_TYPES[reply["kind"]](reply["error"])
                if reply["id"] == request_id:
                    return reply["value"]
        raise ClusterError(
            "the cluster has stopped; its onesum command must be of this package's release"
        )

    def send_request(self, action: str, name: str) -> Any:
        if os.getpid() != self._owner_pid or self._connection.fileno() < 0:
            raise ClusterError("the cluster has stopped, or another process started it")
        with self._lock:
            request_id = next(self._request_ids)
            line = json.dumps({"id": request_id, "action": action, "name": name}) + "\n"
            try:
                self._connection.sendall(line.encode())
                return self.read_reply(request_id)
            except OSError as error:
                raise ClusterError(f"the cluster has stopped: {error}") from error

    def close_connection(self) -> None:
        self._connection.close()

    def stop(self) -> None:
        if os.getpid() != self._owner_pid:
            return
        with suppress(OSError):
            self._connection.shutdown(socket.SHUT_WR)
        try:
            self._process.wait(_STOP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            # A request is still waiting. The kernel ends the nodes with their parent.
            self._process.kill()
            self._process.wait()
        self.close_connection()
        shutil.rmtree(self._root, ignore_errors=True)


_SUPERVISORS: weakref.WeakSet[_Supervisor] = weakref.WeakSet()


def _close_inherited_connections() -> None:
    """A forked child must not keep its parent's nodes running."""
    for supervisor in _SUPERVISORS:
        supervisor.close_connection()


os.register_at_fork(after_in_child=_close_inherited_connections)


class LocalCluster:
    """Aggregators and four enclave replicas, each a process, on free loopback ports.

    The processes end, and the temporary directory is deleted, on `stop`, `__exit__` or garbage
    collection. It needs the `onesum` command, which the package `onesum-server` installs.
    """

    directory: Path
    """The deployment's directory, with the nodes' logs in `logs`."""
    trust_path: Path
    """The path of the trust file."""
    trainer_key_path: Path
    """The path of the key that assigns models to rounds."""
    client: Client
    """A client of every aggregator, with the trainer key and the delegate key."""
    node_names: list[str]
    """The names that `kill_node` and `start_node` take."""

    def __init__(
        self,
        dimension_or_schema: int | Schema,
        /,
        *,
        round_seconds: int | None = None,
        value_bits: int | None = None,
        max_clients: int | None = None,
        min_member_count: int | None = None,
        norm_bound: int | None = None,
        has_models: bool | None = None,
        selection_rate: float | None = None,
        aggregator_count: int | None = None,
        retained_rounds: int | None = None,
        target_member_count: int | None = None,
        max_round_seconds: int | None = None,
        tls: bool = False,
    ) -> None:
        schema = dimension_or_schema if isinstance(dimension_or_schema, Schema) else None
        if schema is not None and value_bits is not None:
            raise ValueError("the schema determines value_bits; pass it to Schema instead")
        counts = {
            "dimension": dimension_or_schema if schema is None else None,
            "round-seconds": round_seconds,
            "value-bits": value_bits,
            "max-clients": max_clients,
            "min-member-count": min_member_count,
            "norm-bound": norm_bound,
            "aggregators": aggregator_count,
            "retained-rounds": retained_rounds,
            "target-members": target_member_count,
            "max-round-seconds": max_round_seconds,
        }
        options = [f"--{name}={value:d}" for name, value in counts.items() if value is not None]
        if selection_rate is not None:
            options.append(f"--selection-rate={float(selection_rate)}")
        if has_models is not None:
            options.append("--models" if has_models else "--no-models")
        if tls:
            options.append("--tls")

        command, root = find_command(), Path(tempfile.mkdtemp(prefix="onesum-")).absolute()
        if schema is not None:
            (root / "schema.json").write_text(schema.to_json(), "utf-8")
            options.append(f"--schema={root / 'schema.json'}")
        self.directory = root / "deployment"
        self.trust_path = self.directory / "trust.toml"
        self.trainer_key_path = self.directory / "authority/trainer.key"
        arguments = [str(command), "local-cluster", str(self.directory), *options]
        self._supervisor = _Supervisor(root, arguments)
        self._stop = weakref.finalize(self, self._supervisor.stop)
        try:
            reply = self._supervisor.read_reply(0)
            self.node_names = reply["node_names"]
            self.client = Client(
                self.trust_path,
                reply["urls"],
                trainer_key=self.trainer_key_path,
                delegate_key=self.trainer_key_path.with_name("delegate.key"),
            )
        except BaseException:
            self.stop()
            raise

    def create_task(
        self, name: str, dimension_or_schema: int | Schema, /, **options: Unpack["_TaskOptions"]
    ) -> Client:
        """Calls `Client.create_task`, and returns the task's client once its first round is open."""
        client = self.client.create_task(name, dimension_or_schema, **options)
        client.fetch_open_round()
        return client

    def enroll_devices(self, count: int) -> list[Device]:
        """Enrols `count` new devices, whose files are deleted with the cluster."""
        return Enroller(self.directory).enroll_devices(count, self.directory / "devices")

    def close_round(self, task: str | None = None) -> int:
        """Closes the open round of `task` before its deadline.

        Returns its number once every running aggregator offers the next round, or none.
        """
        return int(self._supervisor.send_request("close_round", task or _FIRST_TASK_NAME))

    def kill_node(self, name: str) -> None:
        """Ends a node with SIGKILL. It stays down until `start_node`."""
        self._supervisor.send_request("kill_node", name)

    def start_node(self, name: str) -> None:
        """Starts a node that is down, or that a command has added, without waiting for it."""
        self._supervisor.send_request("start_node", name)

    def stop(self) -> None:
        """Ends every node and deletes the directory. A second call does nothing."""
        self._stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.stop()

    def __repr__(self) -> str:
        return f"<onesum.LocalCluster directory={self.directory}>"
