"""A drill's recovered ledger must leave the live replicas in their epoch.

While a one-host task is stopped, its DIR is copied, and the copy is recovered and run with its own replicas, on the same ports.
The copy stops, and the live task continues. Then the operator runs `onesum backup` with the copy's config.
--up: `onesum up COPY` instead. --list: `onesum revoke --list`. --aggregator: one aggregator of the copy. --control: the copy is not recovered.
"""

import shutil
import sys
import time

from harness import IS_CONTROL, Deployment, run_test


def test():
    expected = "the live round with 1000 receipts is published"
    with Deployment() as live, Deployment(source=live) as drill:
        live.start_nodes()
        live.wait_until_ready()
        live.finish_round()
        live.stop_nodes()
        shutil.copytree(live.directory / "storage", drill.directory / "storage", dirs_exist_ok=True)
        if not IS_CONTROL:
            drill.run("recover", drill.directory, check=True)
            drill.start_nodes()
            drill.wait_until_ready()
            drill.finish_round()
            drill.stop_nodes()
        live.start_nodes()
        time.sleep(8)
        print("  /readyz:", live.fetch("/readyz"))
        live.wait_until_ready(20)
        round_number = live.fetch_open_round()
        live.submit_updates(1000)
        if "--up" in sys.argv:
            drill.run("up", drill.directory, timeout=15)
        elif "--aggregator" in sys.argv:
            drill.run_admin("aggregator", timeout=15)
        elif "--list" in sys.argv:
            drill.run_admin("revoke", "--list")
        else:
            drill.run_admin("backup", drill.backup)
        time.sleep(6)
        print("  /readyz:", live.fetch("/readyz"))
        live.run_admin("close", round_number)
        if live.wait_for_outcome(round_number, 20) and live.fetch_sum(round_number):
            return expected, expected
        live.run_admin("restore")
        live.recover_task("--force")
        return (
            expected,
            f"its outcome is {live.fetch_code(f'rounds/{round_number}/outcome')} after the required recovery",
        )


run_test(test)
