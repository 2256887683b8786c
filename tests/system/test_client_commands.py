"""The clients' commands under a lying cache, an outage, a full disk and a kill."""

import json
import subprocess
import time

import numpy as np
import onesum

from deployment import BASE_PORT, BINARY, DIMENSION, REPOSITORY, wait_until
from proxies import HttpProxy

# The exit code of `result` and `verify` for a certified abort.
ABORTED = 3
OUTAGE_SECONDS = 30


def build_strace_prefix(calls, fault):
    return ["strace", "-f", "-e", f"trace={calls}", "-e", f"inject={calls}:{fault}"]


def test_an_audit_does_not_believe_a_false_expiry(create_deployment, has_trigger):
    """The aggregators serve round 2, and the trigger's download URL says that it has expired."""

    def claim_expiry(path):
        problem = {"status": 410, "code": "result_expired", "detail": "expired", "retry": False}
        is_file = path.endswith(("/rounds/2/sum", "/rounds/2/members"))
        return (
            has_trigger
            and is_file
            and (410, "application/problem+json", json.dumps(problem).encode())
        )

    deployment = create_deployment().start_service()
    deployment.abort_round()
    deployment.publish_round()
    with HttpProxy(deployment, claim_expiry) as proxy:
        cache = f"--download-url={proxy.url}"
        lines = deployment.run_client("audit", cache, "--json").splitlines()
        reports = [json.loads(line) for line in lines if line.startswith("{")]
        assert {report["round"]: report["audited"] for report in reports} == {1: True, 2: True}
        deployment.run_client("result", 2, cache, "--output", deployment.root / "bundle")

        # With the proxy as its only URL, the audit cannot succeed: round 1 would expire first.
        options = ["--trust", deployment.trust_path, "--url", proxy.url]
        deployment.run("audit", *options, exit_code=int(has_trigger))


def test_a_bundle_is_written_atomically(create_deployment, has_trigger):
    """The trigger names the working directory, and then kills or fails each rename of a replacement."""
    deployment = create_deployment().start_service()
    deployment.abort_round()
    deployment.abort_round()
    trust, url = deployment.trust_path, deployment.urls[0]

    # A shell in a replaced directory would no longer see its files.
    (empty := deployment.root / "empty").mkdir()
    directory, output = (empty, ".") if has_trigger else (deployment.root, "empty")
    command = [BINARY, "result", "1", "--trust", trust, "--url", url, "--output", output]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=60)
    if has_trigger:
        assert result.returncode == 1 and "is the working directory" in result.stderr
    else:
        deployment.run("verify", empty, "--trust", trust, exit_code=ABORTED)

    for fault in ("signal=KILL", "error=ENOSPC"):
        for call_index in (1, 2):
            output = deployment.root / f"{fault[-4:]}-{call_index}" / "bundle"
            deployment.run_client("result", 1, "--output", output, exit_code=ABORTED)
            prefix = build_strace_prefix("/^rename", f"{fault}:when={call_index}") * has_trigger
            command = [BINARY, "result", "2", "--trust", trust, "--url", url, "--output", output]
            subprocess.run(prefix + command, timeout=60)
            deployment.run("verify", output, "--trust", trust, exit_code=ABORTED)


def test_a_killed_command_leaves_no_key_in_a_temporary_file(create_deployment, has_trigger):
    deployment = create_deployment().start_service()

    def kill_command(calls, *arguments):
        if has_trigger:
            command = [*build_strace_prefix(calls, "signal=KILL"), BINARY, *arguments]
            result = subprocess.run(command, capture_output=True, text=True, timeout=120)
            assert "killed by SIGKILL" in result.stderr

    def repeat_killed_command(*arguments):
        kill_command("/^rename", *arguments)
        deployment.run(*arguments)

    root, directory = deployment.root, deployment.root / "devices"
    np.save(root / "update.npy", np.ones(DIMENSION, np.int32))
    repeat_killed_command("enroll", deployment.directory, "--count=1", "--output", directory)
    [device_path] = directory.glob("[!.]*")
    options = ["--trust", deployment.trust_path, "--url", deployment.urls[0]]
    options += ["--device", device_path, "--receipt", root / "receipt"]
    repeat_killed_command("submit", root / "update.npy", *options)
    assert [path for path in directory.iterdir() if b"private_key" in path.read_bytes()] == [
        device_path
    ]

    repeat_killed_command("rotate-receipt-key", deployment.directory)
    hosts = (REPOSITORY / "deploy/hosts.toml").read_text().replace("192.0.2.", "127.0.17.")
    (root / "hosts.toml").write_text(hosts)
    deployment.run("init", root / "other", "--hosts", root / "hosts.toml", "--base-port", BASE_PORT)
    kill_command("connect", "recover", root / "other", "--force")
    assert list(root.glob("*/authority/.tmp*")) == []


def test_repeating_a_budget_keeps_its_dishonest_share(create_deployment, has_trigger):
    """The app has stored a budget that the round exceeds. With the trigger, `submit` repeats its max_zcdp."""
    max_zcdp, model = 0.03, {"weight": np.full(1000, 0.01, np.float32)}
    schema = onesum.Schema(model, clip=1, clip_norm=0.5, max_weight=1, noise_multiplier=5)
    assert schema.compute_guarantee(1, dishonest_share=0.5).zcdp > max_zcdp
    deployment = create_deployment(schema=schema).start_service()
    client, [device] = deployment.create_client(), deployment.enroll_devices(1)
    (path := deployment.root / "model.safetensors").write_bytes(onesum.ModelFile(model).to_bytes())
    client.assign_model(1, model)
    device.set_privacy_budget(max_zcdp, dishonest_share=0.5)
    options = ["--device", device.path, "--model", path, "--receipt", deployment.root / "receipt"]
    options += ["--schema", deployment.root / "schema.json"]
    options += ["--privacy-budget", max_zcdp] * has_trigger
    assert "budget" in deployment.run_client("submit", path, *options, exit_code=1)
    assert client.fetch_receipt(1, device) is None


def test_a_waiting_check_in_outlasts_an_outage(create_deployment, has_trigger):
    """The outage begins with the model's download, or in the control with the second check-in."""
    check_in_count, outage_end_time = 0, 0

    def refuse_during_outage(path):
        nonlocal check_in_count, outage_end_time
        check_in_count += "check-in" in path
        if not outage_end_time and ("/models/" in path if has_trigger else check_in_count > 1):
            outage_end_time = time.monotonic() + OUTAGE_SECONDS
        return time.monotonic() < outage_end_time and (503, "text/plain", b"")

    tensors = {"weights": np.zeros(4, np.float32)}
    schema = onesum.Schema(tensors, clip=1, max_weight=1, noise_multiplier=0)
    deployment = create_deployment("--round-seconds", 40, schema=schema).start_service()
    [device] = deployment.enroll_devices(1)
    with HttpProxy(deployment, refuse_during_outage) as proxy:
        command = [BINARY, "check-in", "--wait", "--training-seconds=1", "--device", device.path]
        command += ["--model", deployment.root / "model", "--trust", deployment.trust_path]
        process = deployment.start_process("device", [*command, "--url", proxy.url])
        wait_until(lambda: 200 in proxy.statuses, "a check-in", 120)
        for number in (4, 3, 2, 1):
            deployment.create_client().publish_model(number, onesum.ModelFile(tensors))
        assert process.wait(150) == 0, deployment.read_log("device")
    assert check_in_count > 1 and outage_end_time
