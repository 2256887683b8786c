"""An empty replica on the host of its latest voter must vote again with two peers."""

import shutil

from harness import (
    IS_CONTROL,
    Cluster,
    PromiseViolation,
    require,
    run_main,
    send_request,
    wait_until,
)


def restart_without_state(cluster, name, is_new_host):
    cluster.kill_nodes(name)
    require(
        wait_until(lambda: cluster.replicas.index(name) not in cluster.list_voting_replicas(), 10),
        f"{name} still shows as a voter",
    )
    shutil.rmtree(cluster.directory / name / "data")
    if is_new_host:
        # A restored platform.key has another inode, as on a new host.
        key_path = cluster.directory / name / "platform.key"
        shutil.copy2(key_path, key_path.with_name("restored.key")).replace(key_path)
    cluster.start_nodes(name)


def test_empty_replica_on_same_host():
    with Cluster() as cluster:
        cluster.start_and_wait()
        # A replica that lagged in the ratchet's generation has also begun a generation. One restart excludes that case.
        cluster.kill_nodes("enclave-0")
        require(
            wait_until(lambda: 0 not in cluster.list_voting_replicas(), 10),
            "enclave-0 still shows as a voter",
        )
        cluster.start_and_wait()
        restart_without_state(cluster, "enclave-0", is_new_host=not IS_CONTROL)
        require(cluster.wait_until_ready(), "the replaced replica does not vote with all peers up")
        cluster.kill_nodes("enclave-3")
        cluster.submit_updates(
            cluster.create_client(), cluster.enroll_devices(1000), round_number=1
        )
        restart_without_state(cluster, "enclave-0", is_new_host=False)
        cluster.close_round(1)
        if not wait_until(
            lambda: send_request(f"{cluster.get_task_url()}/rounds/1/outcome")[0] == 200, 40
        ):
            raise PromiseViolation(
                "expected an outcome of round 1 and voters [0, 1, 2]; actual after 40 s: "
                f"no outcome, voters {cluster.list_voting_replicas()}, /readyz {cluster.fetch_readiness()}"
            )


run_main(test_empty_replica_on_same_host)
