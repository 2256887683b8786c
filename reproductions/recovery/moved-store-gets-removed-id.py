"""A store that moves with all its files stops every aggregator and command, if its index in `stores` is a removed id.

--control: store-2 moves instead, whose index is 1.
"""

import re

from harness import BASE_PORT, IS_CONTROL, Deployment, edit_file, run_test, wait_until
from store_changes import add_store, configure_current_stores, remove_store


def test():
    with Deployment(backend="cluster") as deployment:
        manifest = deployment.directory / "nodes.toml"

        def restart_with_current_stores():
            deployment.stop_nodes("aggregator")
            configure_current_stores(deployment)
            deployment.start_nodes()

        deployment.start_nodes()
        deployment.wait_until_ready()
        add_store(deployment)
        remove_store(deployment, "store-0")
        restart_with_current_stores()
        deployment.wait_until_ready()

        [node] = deployment.list_nodes("store-2" if IS_CONTROL else "store-1")
        deployment.stop_nodes(node["name"])
        for path in (node["directory"] / "config.toml", manifest):
            edit_file(path, re.search(r":\d+", node["url"])[0], f":{BASE_PORT + 30}")
        restart_with_current_stores()
        is_ready = bool(wait_until(deployment.is_ready, 30))
        exit_code = deployment.run_admin("restore", "--take-over-stores").returncode
        return {"ready": True, "restore": 0}, {"ready": is_ready, "restore": exit_code}


run_test(test)
