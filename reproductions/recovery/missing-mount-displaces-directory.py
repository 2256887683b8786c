"""An aggregator with a missing mount must not abort a round whose checkpoints another aggregator can read.

Two aggregators on etcd reach one directory through a link each, as through a mount. Both restart during a round with
1,000 receipts. aggregator-1 has lost its mount, and aggregator-0 returns 12 s later with the intact directory.
With --control, aggregator-0 returns first.
"""

import re
import time

from harness import IS_CONTROL, Deployment, edit_file, run_test


def test_mount():
    with Deployment(backend="cluster") as deployment:
        shared = deployment.root / "shared"
        shared.mkdir()
        for path in deployment.list_configs():
            text = re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", path.read_text())
            path.write_text(
                f'{text}\n[[stores]]\ntype = "directory"\npath = "/proc/self/cwd/mount"\n'
            )
            path.with_name("mount").symlink_to(shared)
        deployment.start_nodes("etcd", "enclave", "aggregator")
        deployment.wait_until_ready()
        round_number = deployment.fetch_open_round()
        deployment.submit_updates()
        deployment.stop_nodes("aggregator")
        # The harness's rounds last an hour. The setting is the timeout of an absent checkpoint.
        for path in deployment.list_configs():
            edit_file(path, r"round_seconds = \d+", "round_seconds = 20")
        mount = deployment.list_configs()[1].with_name("mount")
        mount.unlink()
        mount.mkdir()
        deployment.start_nodes("aggregator-0" if IS_CONTROL else "aggregator-1")
        time.sleep(12)
        deployment.start_nodes("aggregator")
        time.sleep(8)
        for index in range(2):
            print(f"  aggregator-{index}:", deployment.fetch("/readyz", index))
        deployment.run_admin("close", round_number)
        deployment.wait_for_outcome(round_number, 60, index=0 if IS_CONTROL else 1)
        print("  checkpoints in the shared directory:", len(list(shared.glob("checkpoints/*/*/*"))))
        is_published = deployment.fetch_sum(round_number) is not None
        return (
            "ready: [True, False], published: True",
            f"ready: {[deployment.is_ready(index) for index in range(2)]}, published: {is_published}",
        )


run_test(test_mount)
