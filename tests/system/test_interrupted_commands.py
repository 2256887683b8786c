"""An operator's command is killed before each of its renames, and is then repeated."""

import itertools
import re
import shutil
import subprocess

import onesum
import pytest

from deployment import BINARY
from supervised import SupervisedDeployment

RENAMES = "rename,renameat,renameat2"
# The steps of each procedure, and the most renames of a step at which it is killed. Later ones repeat a pattern.
PROCEDURES = {
    "rotate-tls-authority": ([[], ["--retire"]], 14),
    "rotate-owner-keys": ([[]], 20),
    "rotate-enrolment-key": ([[], ["--retire"]], 12),
    "delegate-enrolment": ([[], ["--retire"]], 12),
    "add-aggregator": ([[]], 0),
}


def run_traced(deployment, arguments, kill_index=None):
    """Returns the exit code. Requires that no file got its name before its contents were durable, since a power
    loss can keep a rename and drop every write that was not synced."""
    trace_path = deployment.root / "trace"
    command = ["strace", "-y", "-o", trace_path, "-e", f"trace=fsync,{RENAMES}"]
    if kill_index:
        command += ["-e", f"inject={RENAMES}:signal=KILL:when={kill_index}"]
    exit_code = subprocess.run([*command, BINARY, *arguments], timeout=180).returncode
    synced_paths = set()
    for line in trace_path.read_text().splitlines():
        if match := re.match(r"fsync\(\d+<(.*)>\)", line):
            synced_paths.add(match[1])
        elif match := re.match(r'rename[^"]*"([^"]*/\.tmp-onesum-[^"]*)"', line):
            assert match[1] in synced_paths, line
            synced_paths.remove(match[1])
    return exit_code


@pytest.mark.parametrize("command", PROCEDURES)
def test_a_killed_command_can_be_repeated(create_deployment, command):
    deployment = create_deployment(deployment_type=SupervisedDeployment).start_service()
    steps, max_kill_index = PROCEDURES[command]
    arguments = [command, deployment.directory]
    for step in steps:
        assert run_traced(deployment, arguments + step) == 0
    for kill_index in range(1, max_kill_index + 1):
        is_killed = False
        for step in steps:
            if exit_code := run_traced(deployment, arguments + step, kill_index):
                assert exit_code == -9
                deployment.run(*arguments, *step)
                is_killed = True
        if not is_killed:
            break
    deployment.restart_nodes("aggregator")
    deployment.fill_round(1)


def test_a_retirement_is_refused_until_the_new_key_is_in_use(create_deployment):
    deployment = create_deployment(deployment_type=SupervisedDeployment).start_service()
    retirement = ["rotate-receipt-key", deployment.directory, "--retire"]
    for _ in range(2):
        assert "--activate" in deployment.run(*retirement, exit_code=1)
        deployment.run(*retirement[:2])
    deployment.run(*retirement[:2], "--activate")
    deployment.restart_nodes("aggregator")
    deployment.run(*retirement)

    for command in "rotate-enrolment-key", "delegate-enrolment":
        arguments = [command, deployment.directory]
        for kill_index in itertools.count(1):
            assert run_traced(deployment, arguments, kill_index) == -9
            if list(deployment.directory.glob("authority/[!.]*.staged.key")):
                break
        assert "without --retire" in deployment.run(*arguments, "--retire", exit_code=1)
        deployment.run(*arguments)
        deployment.run(*arguments, "--retire")


@pytest.mark.parametrize("has_leftover", [False, True], ids=["new", "leftover"])
def test_a_full_roster_blocks_no_retirement(create_deployment, has_leftover):
    """Release 0.5 left the key of a refused call behind."""
    deployment = create_deployment(deployment_type=SupervisedDeployment).start_service()
    delegation = ["delegate-enrolment", deployment.directory]
    token = (deployment.directory / "authority/enrolment.token").read_text()
    urls = [deployment.get_url("enrolment-0")]
    device = onesum.Device.enroll(
        deployment.root / "phone", deployment.trust_path, urls, token=token
    )
    for _ in range(2):
        deployment.run(*delegation)
    assert "--retire" in deployment.run(*delegation, exit_code=1)
    if has_leftover:
        other = create_deployment(port_offset=40)
        staged_path = deployment.directory / "authority/issuer.staged.key"
        shutil.copy(other.directory / "enrolment-0/secrets/issuer.key", staged_path)
    for step in ["--retire"], [], ["--retire"]:
        deployment.run(*delegation, *step)
    deployment.abort_round()
    with pytest.raises(onesum.CredentialError):
        deployment.create_client().submit(device, [1] * 8)


def test_a_revocation_replaces_the_key_of_an_interrupted_activation(create_deployment):
    deployment = create_deployment(deployment_type=SupervisedDeployment).start_service()
    rotation = ["rotate-receipt-key", deployment.directory]
    deployment.run(*rotation)
    assert run_traced(deployment, [*rotation, "--activate"], kill_index=2) == -9
    stolen_key = (deployment.directory / "aggregator-0/receipt.key").read_bytes()
    assert stolen_key == (deployment.directory / "authority/receipt.staged.key").read_bytes()
    deployment.run("revoke-node", deployment.directory, "aggregator-0")
    assert (deployment.directory / "aggregator-1/receipt.key").read_bytes() != stolen_key
