"""A drill with its own SQLite ledger and replicas is refused the live task's blob directories.

The drill's host or container has the live blob volumes at the same paths. Bind mounts in a private namespace stand for that.
No command has --take-over-stores. With --control, the drill reaches the same directories through symbolic links.
"""

import os
import subprocess
import sys

from harness import BASE_PORT, IS_CONTROL, Deployment, run_test, wait_until

if "--in-namespace" not in sys.argv:
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode:
        sys.exit(2)
    os.execvp(
        "unshare",
        ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"],
    )


def test_drill():
    expected = "the live round with 1000 receipts is published"
    with Deployment() as live, Deployment(source=live, base_port=BASE_PORT + 40) as drill:
        live.start_nodes()
        live.wait_until_ready()
        live.finish_round()
        live.run_admin("backup", live.backup, check=True)
        round_number = live.fetch_open_round()
        live.submit_updates(1000)
        count_checkpoints = lambda: sum(
            len(names)
            for store in live.list_store_directories()
            for _, _, names in os.walk(store / "checkpoints")
        )
        mount_points = []
        try:
            for source in live.list_store_directories():
                target = drill.directory / "storage" / source.name
                target.mkdir(parents=True, exist_ok=True)
                if IS_CONTROL:
                    target.rmdir()
                    target.symlink_to(source)
                else:
                    subprocess.run(["mount", "--bind", source, target], check=True)
                    mount_points.append(target)
            drill.run_admin("restore", live.backup, quiet=True)
            drill.run("recover", drill.directory, check=True, quiet=True)
            drill.start_nodes()
            wait_until(lambda: count_checkpoints() == 0, 25)
        finally:
            drill.stop_nodes()
            for target in mount_points:
                subprocess.run(["umount", "--lazy", target], check=True)
        checkpoint_count = count_checkpoints()
        live.run_admin("close", round_number)
        if live.wait_for_outcome(round_number, 20) and live.fetch_sum(round_number):
            return expected, expected
        return expected, f"round {round_number} has {checkpoint_count} checkpoint files and no sum"


run_test(test_drill)
