"""Six replicas in three zones lose no receipt and abort no round, whichever zone fails and however.

Each fault begins directly after receipts, while more devices arrive. They hold only the first trust file. The only operator's command
before a rebuild is the `close` that stands for the round's deadline.
"""

import pytest

from zones import ZONES, ZonedDeployment

NAMESPACES = pytest.mark.unshare("--net", "--mount")


@NAMESPACES
@pytest.mark.parametrize("zone", ZONES)
def test_a_zone_is_cut_off_powered_off_destroyed_and_rebuilt(create_deployment, zone):
    deployment = create_deployment(deployment_type=ZonedDeployment).start_service()
    other_index = (ZONES.index(zone) + 1) % len(ZONES)

    deployment.publish_round_during(lambda: deployment.disconnect_zone(zone), other_index)
    deployment.connect_zone(zone)
    deployment.wait_until_healthy()

    deployment.publish_round_during(lambda: deployment.power_off_zones(zone), other_index)
    deployment.power_on_zones(zone)
    deployment.wait_until_healthy()

    deployment.publish_round_during(lambda: deployment.destroy_zone(zone), other_index)

    def rebuild_and_lose_another_zone():
        deployment.rebuild_zone(zone, other_index)
        deployment.wait_until_healthy()
        deployment.destroy_zone(ZONES[other_index])

    # The rebuilt zone now has half of the replicas, stores and etcd members that remain.
    deployment.publish_round_during(rebuild_and_lose_another_zone, ZONES.index(zone))


@NAMESPACES
def test_a_rolling_reboot_and_a_total_power_loss_need_no_operator(create_deployment):
    deployment = create_deployment(deployment_type=ZonedDeployment).start_service()

    def reboot_zones(*groups):
        for zones in groups:
            deployment.power_off_zones(zones)
            deployment.power_on_zones(zones)
            deployment.wait_until_healthy()

    deployment.publish_round_during(lambda: reboot_zones(*ZONES), 0)
    cohort = deployment.fill_round_during(lambda: reboot_zones(ZONES))
    deployment.run_admin("close", cohort.round_number)
    # No replica can tell a reboot from a reverted disk, so the result waits for the devices' next visit.
    next_cohort = deployment.fill_round_during(lambda: None)
    deployment.assert_published(cohort)
    deployment.publish_round(next_cohort)
