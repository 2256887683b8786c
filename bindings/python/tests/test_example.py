"""The manual's example, and examples/next-word, which checks each round's sum itself."""

import json
import subprocess
import sys

from support import REPOSITORY_DIRECTORY


def test_the_first_example_of_the_manual_prints_what_the_manual_says() -> None:
    manual = (REPOSITORY_DIRECTORY / "docs/python.md").read_text("utf-8")
    script = manual.partition("```python\n")[2].partition("```")[0]
    output = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert f"It prints `{output.strip()}`." in manual


def test_the_next_word_model_learns_privately_under_attack_and_through_a_restart(tmp_path):
    script = REPOSITORY_DIRECTORY / "examples/next-word/train.py"
    options = ["--variants=attacked", "--rounds=2", "--vocabulary-size=200", "--width=8"]
    output = subprocess.check_output([sys.executable, script, *options, "--cores=4"], cwd=tmp_path)
    guarantee, first, second = map(json.loads, output.splitlines())
    assert 0 < guarantee["zcdp"] < guarantee["epsilon"] < 3
    assert first["members"] == second["members"] == 1_064
    assert first["refused"] == second["refused"] == 56
    assert second["loss"] < first["loss"]
    assert (tmp_path / "loss.png").read_bytes().startswith(b"\x89PNG")
