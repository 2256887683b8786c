"""The current client must submit to a task that the earlier 0.3 created with a version 2 schema.

--control creates the task with the current release.
"""

import array
import json
import struct

from harness import BINARY, EARLIER_0_3, IS_CONTROL, Deployment, get_old_binary, run_test

SCHEMA = {
    "version": 2,
    "value_bits": 20,
    "max_weight": 100,
    "clip": 1.0,
    "clip_norm": 2.0,
    "tensors": [{"name": "weights", "dtype": "float32", "shape": [4]}],
}


def write_safetensors(path, values):
    header = json.dumps(
        {"weights": {"dtype": "F32", "shape": [len(values)], "data_offsets": [0, 4 * len(values)]}}
    ).encode()
    header += b" " * (-len(header) % 8)
    path.write_bytes(struct.pack("<Q", len(header)) + header + array.array("f", values).tobytes())


def test(workspace):
    original_schema, edited_schema = (
        workspace.root / "original.json",
        workspace.root / "edited.json",
    )
    original_schema.write_text(json.dumps(SCHEMA))
    edited_schema.write_text(json.dumps({**SCHEMA, "noise_multiplier": 0}))
    write_safetensors(workspace.root / "update.safetensors", [0.5, 0.25, -0.5, 0.125])

    deployment = Deployment(workspace, BINARY if IS_CONTROL else get_old_binary(EARLIER_0_3))
    deployment.initialize(
        "--schema", edited_schema if IS_CONTROL else original_schema, "--no-models"
    )
    deployment.enroll(1)
    # Every node, and the enclave binary, is upgraded while stopped.
    deployment.binary = BINARY
    deployment.run("upgrade-enclave", deployment.directory)
    deployment.run("upgrade-enclave", deployment.directory, "--activate")
    deployment.start()

    errors = []
    for schema in (original_schema, edited_schema):
        result = deployment.run(
            "submit",
            workspace.root / "update.safetensors",
            "--schema",
            schema,
            *deployment.list_client_options(),
            "--device",
            deployment.devices[0],
            "--receipt",
            workspace.root / "receipt",
            check=False,
        )
        if result.returncode == 0:
            return None
        print(schema.name, result.stderr.strip())
        errors.append(result.stderr)
    return f"expected: a receipt with the task's schema file; actual: {len(errors)} of 2 refused, the original and one with noise_multiplier 0"


run_test(test)
