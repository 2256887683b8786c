"""The status page plots a created task's metrics, for a holder of its URL key. Needs Chromium."""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onesum

from deployment import MEMBER_COUNT

BROWSER = "chromium --headless --disable-gpu --disable-quic --no-first-run --disable-sync"
BROWSER += " --disable-background-networking --disable-component-update --virtual-time-budget=5000"
DIGIT_WIDTH = 7.6  # of DejaVu Sans at 12 pixels


def render_page(deployment, url):
    command = [*BROWSER.split(), f"--user-data-dir={deployment.root}/browser", "--dump-dom", url]
    command += ["--no-sandbox"] * (os.geteuid() == 0)
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout


def test_the_status_page_plots_the_metrics_of_an_evaluation_task(create_deployment):
    deployment = create_deployment("--memory-budget-mib", 2048).start_service()
    metrics = {"loss": 8, "loss_squared": 64, "<b>accuracy": 1}
    schema = onesum.Schema({}, clip=1, max_weight=1, noise_multiplier=0, metrics=metrics)
    client = deployment.create_client().create_task("evaluation", schema)
    devices = deployment.enroll_devices(MEMBER_COUNT)
    for number, loss in [(1, 5), (2, None), (3, 3)]:
        model = onesum.ModelFile({"weights": np.full(4, number, np.float32)})
        client.publish_model(number, model)

        def submit_metrics(index):
            device, values = devices[index], {"loss": loss + index % 2, "<b>accuracy": 0}
            update = schema.encode({}, weight=1, device=device, model=model, metrics=values)
            client.submit(device, update, round_number=number)

        with ThreadPoolExecutor(250) as pool:
            list(pool.map(submit_metrics, range(MEMBER_COUNT if loss else 0)))
        deployment.run_admin("close", number, "--task=evaluation")
        client.fetch_result(number, timeout=90)

    url = deployment.run_client("status", "--page-url", "--task=evaluation").strip()
    page = render_page(deployment, url)
    captions = dict(re.findall(r"<figcaption>(.*?): (.*?)</figcaption>", page))
    assert list(captions) == ["&lt;b&gt;accuracy", "loss"]
    # The deviation of the losses is 0.5.
    assert np.allclose(list(map(float, captions["loss"].split(" ± "))), [3.5, 0.016], atol=0.002)
    assert "round 1<" in page and "round 3<" in page
    # The accuracy's band begins below 0, and its label's sign must be inside the plot's view box.
    attributes, label = re.search(r"<text ([^>]*)>(-0\.031\d)</text>", page).groups()
    anchor_x = float(re.search(r'\bx="(.*?)"', attributes)[1])
    assert anchor_x >= (DIGIT_WIDTH * len(label) if 'text-anchor="end"' in attributes else 0)

    page = render_page(deployment, url.partition("#")[0])
    assert "<figcaption>" not in page and "onesum status --page-url" in page
    assert deployment.fetch_path(f"/v2/tasks/{'0' * 32}/rounds/3/metrics")[0] == 404
