"""After `migrate --no-models`, rounds take updates without a model. With --control no model was assigned before."""

import time

from harness import BINARY, IS_CONTROL, Deployment, get_last_line, require, run_test


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize("--models")
    deployment.enroll(8)
    deployment.start(90)
    model = workspace.root / "model"
    model.write_bytes(b"model")
    for round_number in () if IS_CONTROL else (1, 2, 3):
        deployment.run(
            "set-model",
            model,
            "--round",
            round_number,
            "--trainer-key",
            deployment.directory / "authority/trainer.key",
            *deployment.list_client_options(),
        )
    deployment.stop()
    print(deployment.run("migrate", deployment.directory, "--no-models").stdout)
    require("has_models = false" in deployment.trust.read_text(), "has_models did not change")
    deployment.start(90)
    errors = []
    for round_number in (1, 2, 3):
        result = deployment.submit(round_number, "--round", round_number)
        if result.returncode:
            errors.append(get_last_line(result.stderr))
        deployment.close_round(round_number)
        time.sleep(2)
    return (
        errors
        and f"expected a receipt in each round; actual: {len(errors)} of 3 refuse an update without a model: {errors[0]}"
    )


run_test(test)
