"""Under `onesum up`, a removed store stays stopped once it is deleted from nodes.toml, without a restart of any other node.

With --control, `onesum up` is restarted after the edit, which operations.md does not ask for.
"""

import json
import os
import signal
import socket
import subprocess

from harness import BINARY, IS_CONTROL, Deployment, edit_file, run_test, wait_until


def test_removal():
    expected = "store-3 stays stopped"
    with Deployment("--stores", 4, backend="cluster") as deployment:
        process_list = deployment.directory / "processes.json"
        find_store = lambda: next(
            (entry for entry in json.loads(process_list.read_text()) if entry["name"] == "store-3"),
            None,
        )
        start_supervisor = lambda: subprocess.Popen(
            [BINARY, "up", deployment.directory],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        supervisor = start_supervisor()
        try:
            wait_until(process_list.exists, 60, "up is not ready")
            store = find_store()
            deployment.run_admin("remove-store", "store-3", check=True)
            edit_file(
                deployment.directory / "nodes.toml",
                r'\[\[node\]\]\nname = "store-3"\n(?:\w.*\n)+',
                "",
            )
            os.kill(store["pid"], signal.SIGTERM)
            if IS_CONTROL:
                supervisor.terminate()
                supervisor.wait()
                supervisor = start_supervisor()
                wait_until(process_list.exists, 60, "up is not ready")

            def is_restarted():
                with socket.socket() as probe:
                    return (find_store() or store)["pid"] != store["pid"] and probe.connect_ex(
                        ("127.0.0.1", int(store["url"].split(":")[2]))
                    ) == 0

            return expected, "up started store-3 again" if wait_until(
                is_restarted, 10
            ) else expected
        finally:
            supervisor.terminate()
            supervisor.wait()


run_test(test_removal)
