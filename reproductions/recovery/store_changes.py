"""The operator's steps that change the stores of a `Deployment`."""

import re
import socket
from urllib.parse import urlsplit

from harness import edit_file, wait_until


def add_store(deployment):
    deployment.run("add-store", deployment.directory, check=True)
    deployment.start_nodes()
    url = urlsplit(deployment.list_nodes("store")[-1]["url"])

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex((url.hostname, url.port)) == 0

    wait_until(is_listening, 60, "the added store listens")


def retire_store(deployment, name):
    deployment.stop_nodes(name)
    table = rf'\[\[node\]\]\nname = "{name}"\n(?:\w.*\n)+'
    edit_file(deployment.directory / "nodes.toml", table, "")


def remove_store(deployment, name):
    deployment.run_admin("remove-store", name, check=True)
    retire_store(deployment, name)


def configure_current_stores(deployment):
    for path in deployment.list_configs():
        text = re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", path.read_text())
        for node in deployment.list_nodes("store"):
            text += f'\n[[stores]]\ntype = "store"\nurl = "{node["url"]}"\n'
        path.write_text(text)


def configure_directories(deployment, directories, urls=()):
    for path in deployment.list_configs():
        text = re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", path.read_text())
        for directory in directories:
            directory.mkdir(exist_ok=True)
            text += f'\n[[stores]]\ntype = "directory"\npath = "{directory}"\n'
        for url in urls:
            text += f'\n[[stores]]\ntype = "store"\nurl = "{url}"\n'
        path.write_text(text)
