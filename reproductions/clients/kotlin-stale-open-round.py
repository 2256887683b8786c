"""`hasTimeForUpload` is false for a round whose deadline has passed.

Rounds last 8 s, and the app asks 20 s after it found the round. The control asks at once.
"""

from harness import IS_CONTROL, Cluster, finish_phone, require, run_check, start_phone


def check_remaining_time() -> str | None:
    with Cluster("--dimension", 4, round_seconds=8) as cluster:
        exit_code, output = finish_phone(
            start_phone(cluster, "upload-after-delay", cluster.urls, 0 if IS_CONTROL else 20_000),
            80,
        )
        require(exit_code == 0, output)
    if output.strip() not in ("saved", "skipped"):
        return f"expected a receipt or hasTimeForUpload false; actual true, then {output.strip()}"
    return None


run_check(check_remaining_time)
