"""`onesum result` writes its bundle atomically, to an empty directory or over an older bundle.

Case 1: `--output .` in an empty working directory. The control names that directory from its parent.
Case 2: SIGKILL at each rename of a replacement. Case 3: ENOSPC at each. The control injects nothing.
"""

import subprocess

from harness import BINARY, IS_CONTROL, Cluster, describe_result, require, run_check, run_cli

RENAME_CALLS = "rename,renameat,renameat2"


def check_replacement() -> str | None:
    violations = []
    with Cluster("--dimension", 4) as cluster:
        cluster.finish_round(1)
        cluster.finish_round(2)

        # One shell runs both commands, so that they share its working directory.
        (cluster.root / "empty").mkdir()
        directory, output = (cluster.root, "empty") if IS_CONTROL else (cluster.root / "empty", ".")
        script = '"$0" result 1 --trust "$1" --url "$2" --output "$3"; [ $? != 3 ] && exit 3; "$0" verify "$3" --trust "$1"'
        command = ["sh", "-c", script, BINARY, cluster.trust_path, cluster.urls[0], output]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=60)
        if result.returncode != 3:
            violations.append(f"after `--output .`, verify gives {describe_result(result)}")

        for fault in ("signal=KILL", "error=ENOSPC"):
            for call_index in (1, 2):
                output = cluster.root / f"{fault[-4:]}-{call_index}" / "bundle"
                require(
                    cluster.fetch_result(1, output=output).returncode == 3,
                    "cannot write the older bundle",
                )
                injection = (
                    () if IS_CONTROL else ("-e", f"inject={RENAME_CALLS}:{fault}:when={call_index}")
                )
                cluster.fetch_result(
                    2,
                    output=output,
                    prefix=(
                        "strace",
                        "-f",
                        "-o",
                        "/dev/null",
                        "-e",
                        f"trace={RENAME_CALLS}",
                        *injection,
                    ),
                )
                if run_cli("verify", output, "--trust", cluster.trust_path).returncode != 3:
                    copy_count = len(list(output.parent.rglob("bundle.json")))
                    violations.append(
                        f"after {fault} at rename {call_index}, output exists: {output.exists()}, bundles left in its parent: {copy_count}"
                    )
    return (
        f"expected a verifiable bundle at --output; actual: {'; '.join(violations)}"
        if violations
        else None
    )


run_check(check_replacement)
