"""A trainer through kills between its writes, reshapes, a rebuild from a backup and a retirement."""

import itertools
import json
import shutil
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.error import HTTPError

import numpy as np
import onesum
import pytest

from deployment import (
    BINARY,
    MEMBER_COUNT,
    TIMEOUT_SECONDS,
    PromiseViolation,
    empty_directory,
    wait_until,
)

TASK = "de"
FIRST_RECOVERED_ROUND = 1_000_000_001
LEARNING_RATE, MOMENTUM, INITIAL_VALUE = 0.5, 0.5, 3

TRAINER_SOURCE = f"""
import sys
from pathlib import Path
import numpy as np
import onesum

root, trust, key, schema_text, *urls = sys.argv[1:]
client = onesum.Client(trust, urls, task={TASK!r}, trainer_key=key)
schema = onesum.Schema.from_json(schema_text)
def initialize_model(schema):
    shapes = schema.shapes.items()
    return {{name: np.full(shape, {INITIAL_VALUE}, np.float32) for name, shape in shapes}}
trainer = onesum.Trainer(
    client,
    schema,
    state_directory=Path(root, "lineage"),
    initial_model=initialize_model(schema),
    initialize_model=initialize_model,
    optimizer=onesum.FedAvg({LEARNING_RATE}, momentum={MOMENTUM}),
)
list(trainer.iterate_steps())
Path(root, "final.safetensors").write_bytes(trainer.model.to_bytes())
"""


def build_schema(row_count, names=("key", "query", "words")):
    shapes = {"key": 2, "query": 2, "words": row_count}
    model = {name: np.zeros(shapes[name], np.float32) for name in names}
    return onesum.Schema(model, clip=1, clip_norm=10, max_weight=1, noise_multiplier=0)


@contextmanager
def supervise_trainer(deployment, schema):
    """Yields an event for the trainer's normal end.

    Each write ends with a rename, and a step has up to five. The starts are killed before their
    second to seventh rename in turn.
    """
    key = deployment.directory / "authority/trainer.key"
    arguments = [deployment.root, deployment.trust_path, key, schema.to_json(), *deployment.urls]
    should_stop, has_ended, exit_codes = threading.Event(), threading.Event(), []

    def restart_trainer():
        for index in itertools.cycle(range(2, 8)):
            command = ["strace", "-DD", "-o", "/dev/null", "-e", "trace=/^rename"]
            command += ["-e", f"inject=/^rename:signal=KILL:when={index}"]
            command += [sys.executable, "-B", "-c", TRAINER_SOURCE, *map(str, arguments)]
            process = deployment.spawn_process("trainer", command)
            while process.poll() is None:
                if should_stop.wait(0.02):
                    process.kill()
                    process.wait()
                    return
            exit_codes.append(process.returncode)
            if process.returncode >= 0:
                has_ended.set()
                return

    thread = threading.Thread(target=restart_trainer)
    thread.start()
    try:
        yield has_ended
    finally:
        should_stop.set()
        thread.join()
        print(deployment.read_log("trainer"))
    assert exit_codes[-1] == 0
    assert len(exit_codes) > 12


def save_backup(deployment):
    deployment.run_admin("backup", deployment.backup)
    for name in ["authority", *deployment.list_names("aggregator")]:
        shutil.copytree(deployment.directory / name, deployment.root / "saved" / name)


def rebuild_from_backup(deployment):
    """Loses the ledger, the stores and the replicas' states, and follows the runbook."""
    deployment.stop_nodes()
    deployment.erase_data("enclave")
    for directory in [deployment.directory / "storage/ledger", *deployment.list_disks()]:
        empty_directory(directory)
    for name in ["authority", *deployment.list_names("aggregator")]:
        shutil.rmtree(deployment.directory / name)
        shutil.copytree(deployment.root / "saved" / name, deployment.directory / name)
    deployment.start_nodes("enclave")
    deployment.run_admin("format")
    deployment.run_admin("restore", deployment.backup)
    deployment.run("recover", deployment.directory)
    deployment.run_admin("restore", deployment.backup)
    deployment.start_nodes()
    deployment.wait_until_ready()


def test_the_model_is_numpy_s_and_verifies(create_deployment):
    deployment = create_deployment("--memory-budget-mib", 2048).start_service()
    key = deployment.directory / "authority/delegate.key"

    def create_client(task=None):
        options = {"task": task, "delegate_key": key, "retry_timeout": 90}
        return onesum.Client(deployment.trust_path, deployment.urls, **options)

    small, medium, large = map(build_schema, (2, 3, 4))
    client = create_client().create_task(TASK, small)
    devices = deployment.enroll_devices(MEMBER_COUNT)
    sizes = {name: shape[0] for name, shape in large.shapes.items()}
    weights = {name: np.full(size, float(INITIAL_VALUE)) for name, size in sizes.items()}
    moments = {name: np.zeros(size) for name, size in sizes.items()}
    rng, number = np.random.default_rng(0), 1

    def wait_for_model():
        def fetch_digest():
            assert not has_ended.is_set()
            schedule = client.fetch_schedule()
            return schedule.open_round_number == number and schedule.model_digests.get(number)

        return wait_until(fetch_digest, f"round {number} has a model")

    def close_round():
        nonlocal number
        deployment.run_admin("close", number, "--task", TASK)
        number += 1

    def submit_changes():
        digest, schema = wait_for_model(), client.fetch_schema(number)
        shapes = schema.shapes.items()
        change = {name: rng.uniform(-1, 1, shape).astype(np.float32) for name, shape in shapes}

        def submit_change(device):
            update = schema.encode(change, weight=1, device=device, model=digest)
            client.submit(device, update, round_number=number)

        with ThreadPoolExecutor(100) as pool:
            list(pool.map(submit_change, devices))
        for name, values in change.items():
            moment = moments[name][: len(values)]
            moment[:] = MOMENTUM * moment + values
            weights[name][: len(values)] += LEARNING_RATE * moment

    def abort_rounds(end_number):
        while number < end_number:
            wait_for_model()
            close_round()

    def reshape_task(schema):
        wait_for_model()
        return create_client().reshape_task(TASK, schema).first_round_number

    def has_recorded_sum(round_number):
        with suppress(FileNotFoundError):
            steps = json.loads(Path(deployment.root, "lineage/lineage.json").read_text())["steps"]
            return any(step["kind"] == "sum" and step["round"] == round_number for step in steps)
        return False

    # The trainer's schema has the digest of `small`, and another order.
    shuffled = build_schema(2, ("query", "words", "key"))
    with supervise_trainer(deployment, shuffled) as has_ended:
        wait_for_model()
        save_backup(deployment)
        abort_rounds(reshape_task(medium))
        # The only sum of the first reshape follows the first model of the second.
        first_number = reshape_task(large)
        abort_rounds(first_number - 2)
        for _ in range(2):
            submit_changes()
            close_round()
            abort_rounds(first_number)
        wait_until(lambda: has_recorded_sum(first_number), "the trainer has the last sum")

        # The recovery returns to `small`, and the operator repeats the reshape.
        rebuild_from_backup(deployment)
        client, number = create_client(TASK), FIRST_RECOVERED_ROUND
        first_number = reshape_task(large)
        for _ in range(2):
            submit_changes()
            close_round()
        abort_rounds(first_number)
        submit_changes()
        create_client().retire_task(TASK)
        close_round()
        wait_until(has_ended.is_set, "the trainer has ended")

    path = deployment.root / "final.safetensors"
    for name, actual in onesum.ModelFile(path.read_bytes()).load_tensors().items():
        np.testing.assert_allclose(actual, weights.pop(name), atol=1e-4, err_msg=name)
    assert not weights
    options = ["--archive", deployment.root / "lineage", "--trust", deployment.trust_path]
    assert json.loads(deployment.run("verify-model", path, *options, "--json"))["sum_count"] == 5


@contextmanager
def serve_outcomes(deployment):
    """Yields the URL of a cache that keeps each outcome for good, and no other file."""
    outcomes = {}

    def fetch_reply(path):
        try:
            reply = deployment.opener.open(deployment.urls[0] + path)
        except HTTPError as error:
            reply = error
        with reply:
            return reply.status, reply.read()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            path = self.path.partition("?")[0]
            status, body = outcomes.get(path) or fetch_reply(path)
            if status == 200 and path.endswith("/outcome"):
                outcomes[path] = status, body
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_a_trainer_passes_a_lost_round_whose_outcome_is_cached(create_deployment):
    schema = build_schema(2)
    deployment = create_deployment(schema=schema).start_service()
    model = {name: np.zeros(shape, np.float32) for name, shape in schema.shapes.items()}
    change = {name: tensor + 0.5 for name, tensor in model.items()}
    with serve_outcomes(deployment) as cache_url:

        def create_client(**options):
            key = deployment.directory / "authority/trainer.key"
            return onesum.Client(deployment.trust_path, deployment.urls, trainer_key=key, **options)

        def create_trainer():
            client = create_client(download_urls=[cache_url], retry_timeout=1)
            directory = deployment.root / "lineage"
            return onesum.Trainer(client, schema, state_directory=directory, initial_model=model)

        create_trainer()._lineage.record_start(1)
        save_backup(deployment)
        client = create_client(retry_timeout=90)
        client.publish_model(1, onesum.ModelFile(model))
        devices = deployment.enroll_devices(MEMBER_COUNT)
        updates = [schema.encode(change, weight=1, device=one, model=model) for one in devices]
        deployment.submit_updates(devices, updates, 1)
        deployment.run_admin("close", 1)
        client.fetch_result(1)
        next(create_client(download_urls=[cache_url]).follow_outcomes(1))

        rebuild_from_backup(deployment)
        step = next(create_trainer().iterate_steps())
    assert (step.round_number, step.abort_reason) == (1, "round_in_gap")


@pytest.mark.known_issue(
    "If a cache among a client's URLs has only the outcome of a round that a recovery lost, "
    "`onesum result` and a trainer fail at that round while another of the URLs is down.",
    "Pass the cache as a download URL, or remove the URL that is down.",
)
def test_a_lost_round_with_a_cached_outcome_is_reported_while_a_url_is_down(
    create_deployment, has_trigger
):
    """The trigger adds a third URL, which refuses connections."""
    deployment = create_deployment("--aggregators", 1).start_service()
    save_backup(deployment)
    deployment.publish_round()
    with serve_outcomes(deployment) as cache_url, socket.socket() as bound_socket:
        next(onesum.Client(deployment.trust_path, [cache_url]).follow_outcomes(1))
        rebuild_from_backup(deployment)
        wait_until(
            lambda: deployment.fetch_final_code("rounds/1/sum") == "round_in_gap",
            "round 1 is in a gap",
        )
        bound_socket.bind(("127.0.0.1", 0))
        urls = [cache_url, *deployment.urls]
        if has_trigger:
            urls.append(f"http://127.0.0.1:{bound_socket.getsockname()[1]}")
        command = [BINARY, "result", "1", "--trust", deployment.trust_path, "--retry-seconds=3"]
        command += [f"--output={deployment.root / 'bundle'}", *(f"--url={url}" for url in urls)]

        def run_command():
            """Returns False if the aggregator answered with its retryable error for a store that is down."""
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
            )
            return "no store that answers" not in result.stderr and result

        result = wait_until(run_command, "the aggregator's stores answer")
    if result.returncode == 1 and "is in the gap of a recovery" in result.stderr:
        raise PromiseViolation(f"`onesum result` did not accept the gap: {result.stderr}")
    assert result.returncode == 3, result.stderr
