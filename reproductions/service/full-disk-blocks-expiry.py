"""Results beyond retained_rounds are deleted, which frees a full one-host disk. Needs root and the onesum package.

The disk is a tmpfs in a private mount namespace. With --control it is not filled.
"""

import contextlib
import os
import shutil
import sqlite3
import sys
import time

from harness import (
    BINARY,
    IS_CONTROL,
    Deployment,
    fetch_url,
    publish_round,
    require,
    run_command,
    run_test,
    wait_until,
)

if "ONESUM_IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        os.environ | {"ONESUM_IN_NAMESPACE": "1"},
    )


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize()
    deployment.enroll(1001)
    storage = deployment.directory / "storage"
    storage.mkdir(exist_ok=True)
    require(not any(path.is_file() for path in storage.rglob("*")), "storage is not empty")
    run_command("mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", storage)
    try:
        deployment.start(90)
        for round_number in range(1, 5):
            publish_round(deployment, round_number, round_number)
        time.sleep(5)
        deployment.stop()
        # The last connection to close deletes the WAL and its index, unless its process is killed.
        with contextlib.closing(sqlite3.connect(storage / "ledger/ledger.sqlite")) as ledger:
            ledger.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        print(
            "ledger files:",
            {path.name: path.stat().st_size for path in (storage / "ledger").iterdir()},
        )
        if not IS_CONTROL:
            run_command(
                "dd", "if=/dev/zero", f"of={storage}/filler", "bs=4k", "count=20000", check=False
            )
        deployment.start(5, check=False)
        command = ("configure", "--retained-rounds", 1, "--config", deployment.config)
        if not wait_until(lambda: deployment.run(*command, check=False).returncode == 0, 60):
            return f"expected configure to succeed; actual: {deployment.run(*command, check=False).stderr}"
        count_rounds = lambda: len({path.parent.name for path in storage.glob("**/results/*/*")})
        is_freed = wait_until(lambda: count_rounds() <= 1 and deployment.is_ready(0), 75)
        print(
            f"rounds with results: {count_rounds()}; free bytes: {shutil.disk_usage(storage).free};",
            fetch_url(deployment.urls[0] + "/readyz"),
        )
        print(
            *[
                line[:300]
                for line in (deployment.directory / "logs/aggregator-0.log")
                .read_text()
                .splitlines()[-5:]
            ],
            sep="\n",
        )
        return (
            not is_freed
            and f"expected the results of 1 round and a ready task; actual: {count_rounds()} rounds after 75 s, ready: {deployment.is_ready(0)}"
        )
    finally:
        deployment.stop()
        run_command("umount", "--lazy", storage)


run_test(test)
