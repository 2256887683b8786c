"""`close`, `abort`, `repair` and `backup` must fail on a file copy of etcd that was taken during the open round.

--control: that round has an outcome before the commands run.
"""

import shutil
import subprocess

from harness import BASE_PORT, IS_CONTROL, Deployment, edit_file, run_test, wait_until

CLIENT_URL, PEER_URL = (f"http://127.0.0.1:{BASE_PORT + offset}" for offset in (25, 26))


def copy_member(deployment, destination):
    # After a linearizable read the member has every commit, and a clean stop saves its commit index.
    deployment.run_etcdctl("get", "any-key", "--command-timeout=25s", member_index=2)
    with deployment.lock:
        process = deployment.processes["etcd-2"]
        process.terminate()
        process.wait(60)
        shutil.copytree(deployment.directory / "etcd-2/data", destination)


def test_commands():
    with Deployment(backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        round_number = deployment.finish_round() + 1
        copy_member(deployment, deployment.root / "copy")
        deployment.wait_until_ready()
        if IS_CONTROL:
            deployment.finish_round()

        config = deployment.list_configs()[0].with_name("copy.toml")
        shutil.copy(deployment.list_configs()[0], config)
        edit_file(config, r"endpoints = \[[^]]*]", f'endpoints = ["{CLIENT_URL}"]')
        command = ["etcd", "--data-dir", deployment.root / "copy", "--force-new-cluster"]
        command += ["--listen-peer-urls", PEER_URL, "--listen-client-urls", CLIENT_URL]
        command += ["--advertise-client-urls", CLIENT_URL]
        etcd = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            wait_until(
                lambda: deployment.fetch_url(f"{CLIENT_URL}/health")[0] == 200,
                60,
                "the copy of etcd is not healthy",
            )
            commands = [
                ["close", round_number],
                ["abort", round_number],
                ["repair"],
                ["backup", deployment.backup],
            ]
            successful_commands = [
                arguments[0]
                for arguments in commands
                if deployment.run(*arguments, "--config", config).returncode == 0
            ]
            return {"successful_commands": []}, {"successful_commands": successful_commands}
        finally:
            etcd.kill()
            etcd.wait()


run_test(test_commands)
