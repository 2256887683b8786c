"""The mobile binding continues a stored upload, also one that release 0.2.0 stored.

It builds mobile_app.rs against the binding of the working tree, and against that of `git archive d969c7a`.
"""

import shutil
from pathlib import Path

from harness import BINARY, IS_CONTROL, Deployment, run_check, run_command

# Release 0.2.0 pads the body only below about 5,000 values.
DIMENSION = 10_000 if IS_CONTROL else 1000

MANIFEST = """
[package]
name = "{name}"
edition = "2024"

[workspace]

[features]
release_2 = []

[dependencies]
onesum-mobile = {{ path = "{source}/bindings/mobile" }}
"""


def build_app(name, source, *options):
    package = Path("target", name).resolve()
    (package / "src").mkdir(parents=True, exist_ok=True)
    shutil.copy2(Path(__file__).with_name("mobile_app.rs"), package / "src/main.rs")
    shutil.copy(package / source / "Cargo.lock", package)
    (package / "Cargo.toml").write_text(MANIFEST.format(name=name, source=source))
    run_command(
        "cargo",
        "build",
        "--target-dir",
        package.parent / "test_programs",
        *options,
        cwd=package,
        timeout=900,
    )
    return package.parent / "test_programs/debug" / name


def check_upload():
    old_source = Path("target/d969c7a")
    if not old_source.exists():
        old_source.mkdir(parents=True)
        run_command("git", "archive", "d969c7a", "--output", old_source / "source.tar")
        run_command("tar", "-xf", "source.tar", cwd=old_source)
    old_app = build_app("old_mobile_app", "../d969c7a", "--features", "release_2")
    new_app = build_app("new_mobile_app", "../..")
    with Deployment("--dimension", DIMENSION, "--memory-budget-mib", 1024) as deployment:
        # Release 0.2.0 does not know has_models, which `migrate` also omits from trust.0.2.toml.
        trust_lines = (deployment.directory / "trust.toml").read_text().splitlines(keepends=True)
        trust = deployment.root / "trust.0.2.toml"
        trust.write_text("".join(line for line in trust_lines if not line.startswith("has_models")))

        def run_app(app, *arguments, check=True):
            return run_command(
                app, deployment.root / "phone", trust, deployment.urls[0], *arguments, check=check
            )

        public_key = run_app(old_app, "key").stdout
        run_command(
            BINARY,
            "enroll",
            deployment.directory,
            "--public-key",
            public_key,
            "--output",
            deployment.root / "credentials",
        )
        run_app(old_app, "enroll", *(deployment.root / "credentials").iterdir())
        run_app(old_app, "prepare")
        resumption = run_app(new_app, "resume", check=False)
        if resumption.returncode == 0:
            return False, "resumeUpload after the upgrade: expected Saved, actual Saved"
        run_app(new_app, "delete")
        preparation = run_app(new_app, "prepare", check=False)
        print(
            "Preparing the update again after deleteRound:", preparation.stderr.strip() or "success"
        )
        return (
            True,
            f"resumeUpload after the upgrade: expected Saved, actual {resumption.stderr.strip()}",
        )


run_check(check_upload)
