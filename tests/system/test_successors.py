"""`init --from` keeps every valid credential of the earlier deployment, and no retired one."""

import shutil

import onesum
import pytest

from supervised import SupervisedDeployment


def test_a_successor_accepts_the_credentials_of_each_valid_key(create_deployment):
    first = create_deployment(deployment_type=SupervisedDeployment).start_service()
    token = (first.directory / "authority/enrolment.token").read_text()

    def enroll_at_server(deployment, name, token=token):
        url = deployment.get_url("enrolment-0")
        return onesum.Device.enroll(first.root / name, deployment.trust_path, url, token=token)

    retired = enroll_at_server(first, "retired")
    for step in [], ["--retire"]:
        first.run("delegate-enrolment", first.directory, *step)
    first.restart_nodes("enrolment")
    devices = [enroll_at_server(first, "phone"), *first.enroll_devices(1)]
    first.run("rotate-enrolment-key", first.directory)
    devices += first.enroll_devices(1)
    first.stop_host(first.directory)

    options = {"port_offset": 40, "deployment_type": SupervisedDeployment}
    second = create_deployment("--from", first.directory, **options)
    for path in first.get_disk("enrolment-0").glob("register.sqlite*"):
        shutil.copy(path, second.get_disk("enrolment-0"))
    client = second.start_service().create_client()
    for device in devices:
        assert client.submit(device, [1] * 8).round_number == 1
    with pytest.raises(onesum.CredentialError):
        client.submit(retired, [1] * 8)
    client.submit(enroll_at_server(second, "retired", token=None), [1] * 8)
