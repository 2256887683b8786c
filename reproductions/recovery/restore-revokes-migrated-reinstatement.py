"""`restore` keeps a `revoke --undo` that the ledger has and the backup lacks.

The trigger deletes the record of the reinstatement, which release 0.3.0 did not write. The control keeps it.
"""

import contextlib
import sqlite3

from harness import IS_CONTROL, Deployment, require, run_test


def test_reinstatement():
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        device = deployment.enroll_devices(1)[0]
        device_id = deployment.get_device_id(device)
        deployment.run_admin("revoke", device_id, check=True)
        deployment.run_admin("backup", deployment.backup, check=True)
        deployment.run_admin("revoke", "--undo", device_id, check=True)
        deployment.stop_nodes("aggregator")
        if not IS_CONTROL:
            with (
                contextlib.closing(
                    sqlite3.connect(deployment.directory / "storage/ledger/ledger.sqlite")
                ) as ledger,
                ledger,
            ):
                deletion = ledger.execute(
                    "DELETE FROM records WHERE key = ?", [f"reinstated/{device_id}"]
                )
                require(deletion.rowcount == 1, "the ledger has no record of the reinstatement")
        deployment.run_admin("restore", deployment.backup, check=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        result = deployment.submit_update(device)
        return "a receipt", result.stderr.strip() if result.returncode else "a receipt"


run_test(test_reinstatement)
