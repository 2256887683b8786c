"""Two blob directories outside DIR/storage are replaced one at a time, with a successful repair between.

The control empties each directory in place. With --default-paths, the paths stay as `init` wrote them.
"""

import shutil
import sys
import time

from harness import IS_CONTROL, Cluster, fetch_url, require, run_main


def check_promise():
    with Cluster() as cluster:
        directories = [cluster.directory / f"storage/blobs-{index}" for index in range(3)]
        if "--default-paths" not in sys.argv:
            directories = [cluster.root / f"disk-{index}/blobs" for index in range(3)]
            for directory in directories:
                directory.mkdir(parents=True)
            cluster.edit_configs(
                "aggregator", r"\.\./storage/blobs-(\d)", rf"{cluster.root}/disk-\1/blobs"
            )
        cluster.start_supervisor()
        cluster.wait_until_ready()
        require(cluster.close_round(1), "round 1 has no outcome")
        require(cluster.submit_updates(30) == 30, cluster.last_submit_error)

        for directory in directories[:2]:
            if IS_CONTROL:
                for entry in directory.iterdir():
                    shutil.rmtree(entry, ignore_errors=True)
            else:
                directory.rename(directory.with_suffix(".old"))
                directory.mkdir(exist_ok=True)
            time.sleep(5)
            result = cluster.run_admin("repair")
            print(f"repair exited with {result.returncode}: {' '.join(result.stdout.split())}")
            if result.returncode:
                break

        receipt_count = cluster.submit_updates(30, timeout=40)
        lines = [
            line
            for path in cluster.directory.rglob("*.log")
            for line in path.read_text().splitlines()
            if "denied" in line
        ]
        print(*lines[-1:])
        readiness = [
            fetch_url(url + "/readyz")[0] for url in cluster.list_nodes("aggregator").values()
        ]
        return (
            receipt_count == 30,
            f"expected 30 receipts within 40 s; actual: {receipt_count}, with /readyz {readiness}",
        )


run_main(check_promise)
