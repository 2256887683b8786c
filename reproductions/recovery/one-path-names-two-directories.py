"""Two aggregators whose stores are different directories must not both be ready.

One path names a different directory for each, as on two hosts. With --control, the paths differ too.
"""

import re

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_directories():
    with Deployment(backend="cluster") as deployment:
        directory = "data/blobs" if IS_CONTROL else "/proc/self/cwd/data/blobs"
        for path in deployment.list_configs():
            text = re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", path.read_text())
            path.write_text(f'{text}\n[[stores]]\ntype = "directory"\npath = "{directory}"\n')
        deployment.start_nodes()

        def read_state():
            if any(b"`stores`" in deployment.fetch("/readyz", index)[1] for index in range(2)):
                return "one is refused"
            return deployment.is_ready() and "both are ready"

        return "one is refused", wait_until(
            read_state, 90, "the aggregators are neither ready nor refused"
        )


run_test(test_directories)
