"""A client turns to the aggregators if its download URL fails.

The cache's origin is one aggregator, as deploy/nginx-cache.conf permits. That aggregator restarts on an empty ledger,
so it answers `unavailable`, while the other two are healthy. The control leaves its ledger as it is.
"""

import urllib.error
import urllib.request

from harness import IS_CONTROL, Cluster, Proxy, describe_result, run_check, run_cli, wait_until


def fetch_status_code(url: str) -> int | None:
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=3).status
        )
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def check_fallback() -> str | None:
    with Cluster("--dimension", 4) as cluster:
        cluster.finish_round(1)
        cluster.stop_nodes()
        if not IS_CONTROL:
            config = cluster.directory / "aggregator-2/config.toml"
            config.write_text(config.read_text().replace("ledger.sqlite", "empty.sqlite"))
        cluster.start_nodes(waits=False)
        expected_codes = [200, 200, 200 if IS_CONTROL else 503]
        wait_until(
            lambda: [fetch_status_code(f"{url}/readyz") for url in cluster.urls] == expected_codes,
            f"/readyz gives {expected_codes}",
        )

        cache = ("--download-url", Proxy(cluster.ports[2]).url)
        check_in = run_cli(
            "check-in", *cluster.build_options(), "--device", cluster.devices[0], *cache
        )
        result = cluster.fetch_result(1, *cache)
    if (check_in.returncode, result.returncode) != (0, 3):
        return f"expected check-in exit 0 and result exit 3, from the two ready aggregators; actual check-in {describe_result(check_in)}; result exit {result.returncode}"
    return None


run_check(check_fallback)
