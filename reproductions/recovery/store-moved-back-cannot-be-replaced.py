"""`repair` must fill the new disk of a store that was once renamed, and renamed back.

--control: the store keeps its first path.
"""

from harness import IS_CONTROL, Deployment, edit_file, empty_directory, run_test, wait_until


def test_replacement():
    with Deployment() as deployment:

        def start_nodes():
            deployment.start_nodes()
            deployment.wait_until_ready()

        def repair_stores():
            return deployment.run_admin("repair", quiet=True).returncode == 0

        start_nodes()
        deployment.finish_round()
        wait_until(repair_stores, 60, "repair fails before any change")
        directory = deployment.list_store_directories()[0]
        names = directory.name, "moved-0"
        for source, destination in [] if IS_CONTROL else [names, names[::-1]]:
            deployment.stop_nodes("aggregator")
            directory.with_name(source).rename(directory.with_name(destination))
            for path in deployment.list_configs():
                edit_file(path, source, destination)
            start_nodes()
            wait_until(repair_stores, 60, f"repair fails with the store at {destination}")

        deployment.stop_nodes("aggregator")
        empty_directory(directory)
        start_nodes()
        wait_until(lambda: any(directory.glob("binding/[!.]*")) and repair_stores(), 10)
        return {"exit_code": 0}, {"exit_code": deployment.run_admin("repair").returncode}


run_test(test_replacement)
