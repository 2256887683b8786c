"""The loss of one zone of three, directly after the receipts, costs no round."""

import json
import os
from collections import defaultdict

import pytest

# A placement that ignores zones puts both copies of one checkpoint in five into one zone.
CHECKPOINT_COUNT = 15
SERVER_ROLES = ["aggregator", "store", "etcd"]
# The first letter of a host's name is its zone. Zone a has two of the four replicas.
HOST_ROLES = {
    **{f"{zone}1": SERVER_ROLES for zone in "abc"},
    **{f"{zone}2": ["store"] for zone in "abc"},
    **{host: ["enclave"] for host in ("a3", "a4", "b3", "c3")},
}
HOSTS = "".join(
    f'[[host]]\nname = "{host}"\nzone = "{host[0]}"\nroles = {json.dumps(roles)}\n'
    f'address = "127.11.{"abc".index(host[0]) + 1}.{host[1]}"\n'
    for host, roles in HOST_ROLES.items()
)


def get_zone(node):
    return node["directory"].parent.name[0]


@pytest.mark.parametrize("lost_zone", "abc")
def test_a_round_outlasts_the_loss_of_a_zone(create_deployment, lost_zone):
    deployment = create_deployment(hosts=HOSTS).start_service()
    cohort = deployment.fill_round()
    stores, zones_by_digest = deployment.list_nodes("store"), defaultdict(dict)
    for _ in range(CHECKPOINT_COUNT):
        deployment.add_members(cohort, 1)
        for node in stores:
            for _, _, names in os.walk(node["directory"] / "data/checkpoints"):
                for digest in (name for name in names if not name.startswith(".")):
                    zones_by_digest[digest][node["name"]] = get_zone(node)
    # The other aggregators stop too, so the round needs its checkpoints, which no repair has touched.
    lost_nodes = [node for node in deployment.list_nodes() if get_zone(node) == lost_zone]
    deployment.stop_nodes("aggregator", *(node["name"] for node in lost_nodes))

    # A superseded checkpoint may have one copy left, but none has two copies in only one zone.
    placements = [list(zones.values()) for zones in zones_by_digest.values() if len(zones) > 1]
    assert len(placements) >= CHECKPOINT_COUNT
    assert [zones for zones in placements if len(set(zones)) == 1] == []

    # Two replicas are no quorum, so those of zone a return. Its stores and etcd member do not.
    aggregators = [
        node for node in deployment.list_nodes("aggregator") if get_zone(node) != lost_zone
    ]
    deployment.start_nodes(*(node["name"] for node in aggregators))
    if lost_zone == "a":
        deployment.start_nodes("enclave")
    index = deployment.list_nodes("aggregator").index(aggregators[0])
    deployment.wait_until_ready(index)
    deployment.run_admin("close", cohort.round_number, index=index)
    deployment.assert_published(cohort)
