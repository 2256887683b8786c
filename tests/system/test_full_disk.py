"""A lower retention frees the full disk of a one-host deployment."""

import subprocess
import tempfile

import pytest

from deployment import wait_until


def fill_disk(path):
    with open(path, "ab", buffering=0) as filler, pytest.raises(OSError, match="No space left"):
        while True:
            filler.write(bytes(1 << 20))


@pytest.mark.unshare("--mount")
@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_results_expire_on_a_full_disk(create_deployment, monkeypatch, tmp_path, is_restarted):
    """The disk holds the ledger, the stores and the replicas' states."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", tmp_path], check=True)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    deployment = create_deployment().start_service()
    for _ in range(3):
        deployment.abort_round()
    storage, filler = deployment.directory / "storage", tmp_path / "filler"
    wait_until(lambda: any(storage.glob("ledger/*.retention.reserve")), "the reserves exist")

    fill_disk(filler)
    if is_restarted:
        deployment.stop_nodes("aggregator")
        # A clean close deletes the WAL and its index, so the next start needs space for them.
        subprocess.run(
            ["sqlite3", storage / "ledger/ledger.sqlite", "PRAGMA wal_checkpoint"], check=True
        )
        fill_disk(filler)
        deployment.start_service()
        # As checkpoints do, before the operator reacts.
        fill_disk(filler)
    deployment.run_admin("configure", "--retained-rounds", 1)
    fill_disk(filler)
    wait_until(lambda: not any(storage.glob("blobs-*/results/[12]/*")), "rounds 1 and 2 expire")

    deployment.wait_until_ready()
    filler.unlink()
    deployment.wait_until_ready()
    deployment.publish_round()
