"""A round must wait for the disks with its checkpoints while the stores run on copies of those disks.

The copies are from after the last outcome. --control: they are from before it.
"""

import shutil

from harness import IS_CONTROL, Deployment, edit_file, require, run_test, wait_until

SHORT_ROUND_SECONDS = 2


def test_round():
    with Deployment() as deployment:

        def start_nodes():
            deployment.start_nodes()
            deployment.wait_until_ready()

        def copy_disks(pattern):
            directories = deployment.list_store_directories()
            wait_until(
                lambda: all(any(path.glob(pattern)) for path in directories),
                60,
                f"a store lacks {pattern}",
            )
            deployment.stop_nodes("aggregator")
            for path in directories:
                shutil.copytree(path, deployment.root / path.name)
            start_nodes()

        def swap_disks(round_seconds):
            for path in deployment.list_store_directories():
                temporary_path = path.rename(deployment.root / "swap")
                (deployment.root / path.name).rename(path)
                temporary_path.rename(deployment.root / path.name)
            for path in deployment.list_configs():
                edit_file(path, r"round_seconds = \d+", f"round_seconds = {round_seconds}")

        start_nodes()
        if IS_CONTROL:
            copy_disks("binding/[!.]*")
        round_number = deployment.finish_round() + 1
        if not IS_CONTROL:
            copy_disks("outcomes/0/1/[!.]*")
        deployment.submit_updates(1000)
        # The stop drops the sums in the aggregators' memory.
        deployment.stop_nodes("aggregator")
        deployment.run_admin("close", round_number, check=True)

        # The automatic abort takes one round's duration.
        swap_disks(SHORT_ROUND_SECONDS)
        start_nodes()
        if deployment.wait_for_outcome(round_number, 25):
            deployment.fetch_sum(round_number)
        deployment.stop_nodes("aggregator")
        swap_disks(3600)
        start_nodes()
        require(deployment.wait_for_outcome(round_number), f"round {round_number} has no outcome")
        return {"has_sum": True}, {"has_sum": deployment.fetch_sum(round_number) is not None}


run_test(test_round)
