"""A MinIO server with one bucket."""

import os

from deployment import BASE_PORT, PORT_COUNT, wait_until

MINIO_PORT = BASE_PORT + PORT_COUNT
ACCESS_KEY, SECRET_KEY = "test-access", "test-secret"


def start_bucket(deployment, endpoint_port=MINIO_PORT):
    """Gives the aggregators the credentials, and returns the address. A proxy may own `endpoint_port`."""
    (deployment.root / "minio/onesum").mkdir(parents=True)
    addresses = [
        f"--address=127.0.0.1:{MINIO_PORT}",
        f"--console-address=127.0.0.1:{MINIO_PORT + 1}",
    ]
    variables = {
        "PATH": os.environ["PATH"],
        "HOME": str(deployment.root),
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    command = ["minio", "server", "--quiet", *addresses, deployment.root / "minio"]
    deployment.start_process("minio", command, env=variables)
    health_url = f"http://127.0.0.1:{MINIO_PORT}/minio/health/cluster"
    wait_until(lambda: deployment.fetch_url(health_url)[0] == 200, "MinIO is healthy")

    endpoint = f"http://127.0.0.1:{endpoint_port}"
    table = f'\n[[buckets]]\nendpoint = "{endpoint}"\nregion = "us-east-1"\nbucket = "onesum"\n'
    table += f'access_key_id = "{ACCESS_KEY}"\nsecret_access_key_file = "s3-secret"\n'
    for config in deployment.list_configs():
        config.write_text(config.read_text() + table)
        config.with_name("s3-secret").write_text(SECRET_KEY)
    return f"s3://onesum@{endpoint}"
