"""An enrolment server that has missed the retirement of its key."""

import numpy as np
import onesum
import pytest

from deployment import DIMENSION, PromiseViolation


def start_service_with_later_key(create_deployment, is_server_outdated):
    """Replaces and retires the servers' key. Returns the deployment, and a function that enrols a device file."""
    deployment = create_deployment().start_service()
    token = (deployment.directory / "authority/enrolment.token").read_text()
    key_path = deployment.directory / "enrolment-0/secrets/issuer.key"
    retired_key = key_path.read_bytes()

    def enroll_device(name):
        urls = [deployment.get_url("enrolment-0")]
        return onesum.Device.enroll(
            deployment.root / name, deployment.trust_path, urls, token=token
        )

    def restart_server():
        deployment.stop_nodes("enrolment")
        deployment.start_nodes("enrolment")

    for step in [], ["--retire"]:
        deployment.run("delegate-enrolment", deployment.directory, *step)
    deployment.abort_round()
    restart_server()
    deployment.create_client().submit(enroll_device("enrolled"), np.full(DIMENSION, 1, np.int32))
    deployment.abort_round()
    if is_server_outdated:
        key_path.write_bytes(retired_key)
        restart_server()
    return deployment, enroll_device


def test_a_renewal_does_not_install_a_credential_of_a_retired_key(create_deployment):
    deployment, enroll_device = start_service_with_later_key(create_deployment, True)
    with pytest.raises(onesum.OnesumError, match="retired"):
        enroll_device("enrolled")
    deployment.create_client().submit(
        onesum.Device(deployment.root / "enrolled"), np.full(DIMENSION, 2, np.int32)
    )


def test_a_refused_check_in_shows_a_device_that_its_issuer_is_retired(create_deployment):
    deployment, enroll_device = start_service_with_later_key(create_deployment, True)
    with pytest.raises(onesum.CredentialError):
        deployment.create_client().check_in(enroll_device("new"))
    with pytest.raises(onesum.OnesumError, match="retired"):
        enroll_device("new")


@pytest.mark.known_issue(
    "An enrolment server whose host has missed the update before `delegate-enrolment --retire` gives a device that has not seen the retirement a credential that aggregators refuse.",
    "Run `update-host` on each server's host before `--retire`. After a refused check-in or upload, enrol the device again; it then rejects that server's reply.",
)
def test_a_new_device_gets_a_usable_credential_or_an_error(create_deployment, has_trigger):
    deployment, enroll_device = start_service_with_later_key(create_deployment, has_trigger)
    device = enroll_device("new")
    try:
        deployment.create_client().submit(device, np.full(DIMENSION, 3, np.int32))
    except onesum.CredentialError as error:
        with pytest.raises(onesum.OnesumError, match="retired"):
            enroll_device("new")
        raise PromiseViolation(error) from error
