"""A wrong copy is refused, and the documented replacement of one store's disk works.

store-0 gets a new disk, which the operator fills with a copy of store-1's files. The copy is accepted as store-1, and the intact store-1 is
refused, also after the documented steps have emptied store-0. With --control, the copy lacks `binding/`.
"""

import json
import shutil

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_copy():
    with Deployment(backend="cluster") as deployment:

        def list_working_stores():
            return [
                store["name"]
                for store in json.loads(deployment.fetch("/v1/status")[1])["stores"]
                if not store["error"]
            ]

        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        deployment.run_admin("repair", check=True)
        directories = deployment.list_store_directories()
        wait_until(
            lambda: all(any(path.glob("binding/*")) for path in directories),
            30,
            "a store is not bound",
        )
        deployment.stop_nodes("store-0")
        deployment.erase_data("store-0")
        ignored = shutil.ignore_patterns(".staging-*", *(["binding"] if IS_CONTROL else []))
        shutil.copytree(directories[1], directories[0], dirs_exist_ok=True, ignore=ignored)
        deployment.start_nodes("store-0")
        wait_until(lambda: b"store-3" in deployment.fetch("/v1/status")[1], 10)
        deployment.run_admin("repair")

        deployment.stop_nodes("store-0")
        deployment.erase_data("store-0")
        deployment.stop_nodes("aggregator")
        deployment.start_nodes()
        deployment.wait_until_ready()
        wait_until(
            lambda: (
                deployment.run_admin("repair", quiet=True).returncode == 0
                and len(list_working_stores()) == 3
            ),
            15,
        )
        return (0, ["store-0", "store-1", "store-2"]), (
            deployment.run_admin("repair").returncode,
            list_working_stores(),
        )


run_test(test_copy)
