"""After the stores are copied back to their first paths, an aggregator that names the second ones is ready too.

--control: they are copied to a third set of paths.
"""

import shutil
import time

from harness import IS_CONTROL, Deployment, edit_file, run_test, wait_until
from store_changes import configure_directories


def test():
    with Deployment() as deployment:
        (deployment.root / "first").mkdir()
        configure_directories(deployment, [deployment.root / "first/blobs"])

        def copy_store(source, destination, configs):
            deployment.stop_nodes("aggregator")
            root = deployment.root
            shutil.copytree(root / source, root / destination, dirs_exist_ok=True)
            for path in configs:
                edit_file(path, f"/{source}/blobs", f"/{destination}/blobs")
            deployment.start_nodes()

        deployment.start_nodes()
        deployment.wait_until_ready()
        copy_store("first", "second", deployment.list_configs())
        deployment.wait_until_ready()
        copy_store("second", "third" if IS_CONTROL else "first", deployment.list_configs()[:1])
        wait_until(lambda: deployment.is_ready(0), 60, "the edited aggregator is ready")
        time.sleep(3)
        return {"ready": False}, {"ready": bool(wait_until(lambda: deployment.is_ready(1), 10))}


run_test(test)
