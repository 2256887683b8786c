"""A command on a host whose store directory lacks the ledger's token must fail, as that host's aggregator does.

Two aggregators on etcd reach one directory through a link each, as through a mount. aggregator-1 loses its mount, and is
refused. The operator runs `backup` there, and then moves the task to a store server. With --control, the mount is intact.
"""

import contextlib
import re
import time

from harness import IS_CONTROL, Deployment, require, run_test, wait_until


def test_commands():
    with Deployment("--stores", 1, backend="cluster") as deployment:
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
        round_number = deployment.finish_round(1000)
        deployment.finish_round()
        published_sum = deployment.fetch_sum(round_number)
        require(published_sum, "no sum was published")
        config = deployment.list_configs()[1]
        if not IS_CONTROL:
            config.with_name("mount").unlink()
            config.with_name("mount").mkdir()
            wait_until(
                lambda: b"does not name" in deployment.fetch("/readyz", 1)[1],
                30,
                "aggregator-1 is not refused",
            )
        deployment.run("add-store", deployment.directory, check=True)
        deployment.start_nodes("store-1")
        time.sleep(3)
        with contextlib.chdir(config.parent):
            deployment.run("backup", deployment.backup, "--config", config)
            removal = deployment.run("remove-store", "store-0", "--config", config)
        # An aggregator's cache can still serve the sum, so only the command's report shows the loss.
        is_dropped = removal.returncode == 0 and "copies written: 0" in removal.stdout
        return "dropped without a copy: False", f"dropped without a copy: {is_dropped}"


run_test(test_commands)
