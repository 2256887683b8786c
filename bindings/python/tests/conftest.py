"""Clusters that the tests share. A test that needs a published round uses `published_round`."""

import ast
import os
import threading
from collections.abc import Iterator

import numpy as np
import pytest
from support import DIMENSION, LAYOUTS, ROUND_SECONDS, PublishedRound, submit_all

import onesum

# Flower reads these when it is imported.
os.environ["FLWR_TELEMETRY_ENABLED"] = "0"
os.environ["FLWR_DISABLE_UPDATE_CHECK"] = "1"


@pytest.fixture(autouse=True)
def serialize_ast_parsing(monkeypatch: pytest.MonkeyPatch) -> None:
    """CPython 3.11.7 raises SystemError if two threads are in `ast.parse` at once.

    Flower's simulated nodes are threads here, and both `np.load` and each traceback call it.
    """
    lock, parse = threading.RLock(), ast.parse

    def parse_alone(*arguments, **options):
        with lock:
            return parse(*arguments, **options)

    monkeypatch.setattr(ast, "parse", parse_alone)


@pytest.fixture(scope="session")
def cluster() -> Iterator[onesum.LocalCluster]:
    with onesum.LocalCluster(DIMENSION, round_seconds=ROUND_SECONDS, has_models=False) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: onesum.LocalCluster) -> onesum.Client:
    return cluster.client


@pytest.fixture
def device(cluster: onesum.LocalCluster) -> onesum.Device:
    return cluster.enroll_devices(1)[0]


@pytest.fixture
def set_task_identity() -> None:
    """Flower's runtime sets these before an app creates a message."""
    from flwr.supercore.task_identity import TaskIdentity

    TaskIdentity.task_id = TaskIdentity.run_id = TaskIdentity.node_id = 1


@pytest.fixture(scope="session")
def published_round(cluster: onesum.LocalCluster) -> PublishedRound:
    """A round of full-range updates in every memory layout, after an aborted round."""
    cluster.close_round()
    devices = cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
    limits = np.iinfo(np.int32)
    shape = (len(devices), DIMENSION)
    updates = np.random.default_rng(0).integers(limits.min, limits.max, shape, np.int32)
    updates[:, :2] = limits.min, limits.max
    converters = [*LAYOUTS.values()]
    converters += [np.asarray, lambda array: array.astype(np.int64)]
    arrays = [
        converters[index % len(converters)](update.reshape(4, -1))
        for index, update in enumerate(updates)
    ]
    receipts = submit_all(cluster.client, devices, arrays)
    return PublishedRound(cluster.close_round(), devices, updates, receipts)
