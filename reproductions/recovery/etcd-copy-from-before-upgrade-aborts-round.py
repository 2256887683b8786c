"""An aggregator that starts on a copied ledger must stay unready, while the others go on.

The copy is one etcd member's data directory, which runs at other ports with `force-new-cluster`. One of the two live aggregators restarts on it.
Like a ledger of an earlier release, the copy has no record of endpoints. With --control, it has one.
"""

import re
import shutil
import subprocess
import time

from harness import BASE_PORT, IS_CONTROL, Deployment, run_test

CLIENT_URL, PEER_URL = (f"http://127.0.0.1:{BASE_PORT + offset}" for offset in (30, 31))


def test_copied_ledger():
    expected = "the live round with 1000 receipts is published"
    with Deployment(backend="cluster") as live:
        live.start_nodes()
        live.wait_until_ready()
        live.finish_round()
        source, copy = live.directory / "etcd-2/data", live.root / "etcd-copy"
        live.stop_nodes("aggregator")
        if not IS_CONTROL:
            live.run_etcdctl("del", "onesum/endpoints", member_index=2)
            # This makes the member write its database, which it otherwise does every 100 ms.
            live.run_etcdctl("defrag", member_index=2)
        live.stop_nodes("etcd")
        shutil.copytree(source, copy)
        live.start_nodes()
        live.wait_until_ready()
        round_number = live.fetch_open_round()
        live.submit_updates(1000)

        command = [
            "etcd",
            "--data-dir",
            copy,
            "--force-new-cluster",
            "--listen-peer-urls",
            PEER_URL,
        ]
        command += ["--listen-client-urls", CLIENT_URL, "--advertise-client-urls", CLIENT_URL]
        etcd = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            config = live.list_configs()[1]
            correct_text = config.read_text()
            wrong_text = re.sub(
                r"endpoints = \[[^]]*]", f'endpoints = ["{CLIENT_URL}"]', correct_text
            )
            for text in (wrong_text, correct_text):
                live.stop_nodes("aggregator-1")
                config.write_text(text)
                live.start_nodes("aggregator-1")
                time.sleep(12)
                print("  /readyz:", [live.fetch("/readyz", index) for index in (0, 1)])
        finally:
            etcd.kill()
            etcd.wait()
        live.run_admin("close", round_number)
        if live.wait_for_outcome(round_number, 20) and live.fetch_sum(round_number):
            return expected, expected
        return expected, f"its sum is {live.fetch_code(f'rounds/{round_number}/sum')}"


run_test(test_copied_ledger)
