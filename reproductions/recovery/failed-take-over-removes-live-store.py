"""A `restore --take-over-stores` that fails must not remove the added store that has the task's data.

The new store answers reads but takes no write (RLIMIT_FSIZE is 0, as on a full disk). The operator then reverts `stores`.
--control: the task is still on its first store. --three: an archive of three. --replicas: two replicas are down instead.
"""

import re
import resource
import shutil
import signal
import socket
import subprocess
import sys

from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    edit_file,
    require,
    run_test,
    wait_until,
)
from store_changes import add_store, remove_store

HAS_DOWN_REPLICAS = "--replicas" in sys.argv


def test():
    with Deployment("--stores", 3 if "--three" in sys.argv else 1, backend="cluster") as deployment:
        [node] = deployment.list_nodes("store-0")
        new_directory = shutil.copytree(node["directory"], deployment.root / "new-store")
        old_port, new_port = re.search(r":\d+", node["url"])[0], f":{BASE_PORT + 30}"
        edit_file(new_directory / "config.toml", old_port, new_port)
        deployment.start_nodes()
        deployment.wait_until_ready()
        if not IS_CONTROL:
            add_store(deployment)
            remove_store(deployment, "store-0")
        deployment.finish_round(2)
        open_round = deployment.fetch_open_round()
        deployment.submit_updates(1000)
        deployment.stop_nodes("aggregator")
        deployment.run_admin("backup", deployment.backup, check=True)

        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        command = [BINARY, "store", "--config", new_directory / "config.toml"]
        new_store = subprocess.Popen(
            command, restore_signals=False, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        config_path = deployment.list_configs()[0]
        original_config = config_path.read_text()
        try:
            wait_until(
                lambda: socket.socket().connect_ex(("127.0.0.1", BASE_PORT + 30)) == 0,
                30,
                "the new store listens",
            )
            if HAS_DOWN_REPLICAS:
                deployment.stop_nodes("enclave-0", "enclave-1")
            else:
                resource.prlimit(new_store.pid, resource.RLIMIT_FSIZE, (0, 0))
            text = re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", original_config)
            url = node["url"].replace(old_port, new_port)
            config_path.write_text(f'{text}\n[[stores]]\ntype = "store"\nurl = "{url}"\n')
            result = deployment.run_admin("restore", deployment.backup, "--take-over-stores")
            require(result.returncode, "the take-over succeeded")
        finally:
            new_store.kill()
        config_path.write_text(original_config)
        deployment.start_nodes()
        is_ready = bool(wait_until(deployment.is_ready, 60))
        has_sum = False
        if is_ready:
            deployment.run_admin("close", open_round)
            has_sum = bool(
                deployment.wait_for_outcome(open_round) and deployment.fetch_sum(open_round)
            )
        return {"ready": True, "has_sum": True}, {"ready": is_ready, "has_sum": has_sum}


run_test(test)
