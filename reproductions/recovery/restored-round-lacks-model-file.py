"""After the loss of every store, a restored round has its model's digest, but no device can download the file.

--control: the trainer repeats `publish-model`.
"""

import json
import struct

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test():
    with Deployment("--models") as deployment:
        header = json.dumps({"w": {"dtype": "F32", "shape": [8], "data_offsets": [0, 32]}}).encode()
        model = deployment.root / "model.safetensors"
        model.write_bytes(struct.pack("<Q", len(header)) + header + bytes(32))
        key = deployment.directory / "authority/trainer.key"
        publication = ("publish-model", model, "--round", 1, "--trainer-key", key)

        def start_nodes():
            deployment.start_nodes()
            wait_until(lambda: deployment.fetch("/readyz")[0] == 200, 60, "an aggregator is ready")

        start_nodes()
        deployment.run_admin("backup", deployment.backup, check=True)
        deployment.run_client(*publication, check=True)
        deployment.stop_nodes("aggregator")
        deployment.erase_stores()
        deployment.run_admin("restore", deployment.backup, check=True)
        start_nodes()
        if IS_CONTROL:
            deployment.run_client(*publication, check=True)
        deployment.enroll_devices(1)
        options = ("--device", deployment.devices[0], "--model", deployment.root / "download")
        return {"check_in": 0}, {"check_in": deployment.run_client("check-in", *options).returncode}


run_test(test)
