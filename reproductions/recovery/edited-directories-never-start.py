"""After `remove-store` of a directory, a `stores` that lists the current ones never starts, though `restore` exits with 0.

--control: `stores` keeps the removed directory.
"""

import re

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test():
    with Deployment() as deployment:

        def list_directories(indexes):
            for path in deployment.list_configs():
                pattern = r"\[\[stores\]\]\n(?:\w.*\n)+|archive_store_count.*\n"
                text = "archive_store_count = 3\n" + re.sub(pattern, "", path.read_text())
                for index in indexes:
                    text += f'\n[[stores]]\ntype = "directory"\npath = "../storage/blobs-{index}"\n'
                path.write_text(text)

        list_directories(range(4))
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(2)
        deployment.run_admin("remove-store", "store-0", check=True)
        deployment.run_admin("backup", deployment.backup, check=True)
        deployment.stop_nodes("aggregator")
        deployment.erase_ledger()
        if not IS_CONTROL:
            list_directories(range(1, 4))
        deployment.run_admin("restore", deployment.backup, check=True)
        deployment.start_nodes()
        is_ready = bool(wait_until(deployment.is_ready, 30))
        repetition = deployment.run_admin("restore", deployment.backup)
        return (
            {"ready": True, "second_restore": 0},
            {"ready": is_ready, "second_restore": repetition.returncode},
        )


run_test(test)
