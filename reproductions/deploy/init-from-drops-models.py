"""`init --from` a 0.2.0 task whose rounds have models must give a task with models, or ask for the choice.

--control migrates the earlier deployment first.
"""

import re
import time

from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    RELEASE_0_2,
    Deployment,
    get_last_line,
    get_old_binary,
    require,
    run_command,
    run_test,
)


def test(workspace):
    model = workspace.root / "model"
    model.write_text("model")

    def assign_model(deployment):
        key = deployment.directory / "authority/trainer.key"
        return deployment.run(
            "set-model",
            model,
            "--round",
            1,
            *deployment.list_client_options(),
            "--trainer-key",
            key,
            check=False,
        )

    old = Deployment(workspace, get_old_binary(RELEASE_0_2), name="old")
    old.initialize()
    old.enroll(5)
    old.start()
    require(assign_model(old).returncode == 0, "release 0.2.0 refused the model")
    # The aggregators of 0.2.0 poll the ledger.
    time.sleep(2)
    old.submit_many(range(5), "--model", model)
    if IS_CONTROL:
        old.stop()
        run_command(BINARY, "migrate", old.directory)

    new = Deployment(workspace, BINARY, name="new", base_port=BASE_PORT + 20)
    creation = new.run(
        "init", new.directory, "--from", old.directory, "--base-port", new.base_port, check=False
    )
    if creation.returncode:
        require("--models" in creation.stderr, creation.stderr)
        return None
    new.start()
    assignment = assign_model(new)
    if assignment.returncode == 0:
        return None
    print(f"init mentions models: {'model' in creation.stdout + creation.stderr}")
    setting = re.search(r"has_models = \w+", new.trust.read_text())[0]
    return f"expected: a task with models; actual: {setting}, and set-model fails ({get_last_line(assignment.stderr)[:160]})"


run_test(test)
