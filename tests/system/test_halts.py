"""`onesum recover` on a deployment whose aggregators notice its halt one after another."""

from urllib.parse import urlsplit

from deployment import FIRST_RECOVERED_ROUND
from proxies import HttpProxy


def test_recover_waits_for_an_aggregator_that_has_yet_to_notice_the_halt(create_deployment):
    """A server at the address of aggregator-1 offers a round to the command's first probe."""
    deployment = create_deployment().start_service()
    deployment.stop_nodes("enclave", "aggregator-1")
    deployment.erase_data("enclave")
    deployment.start_nodes("enclave")
    deployment.wait_until_unready("onesum recover")
    offers = [(200, "application/json", b"{}")]

    def intercept(path):
        if path.endswith("/rounds/current") and offers:
            return offers.pop()
        return 503, "text/plain", b""

    with HttpProxy(deployment, intercept, urlsplit(deployment.urls[1]).port):
        deployment.run("recover", deployment.directory)
    assert not offers
    assert deployment.wait_for_round(FIRST_RECOVERED_ROUND) == FIRST_RECOVERED_ROUND
