# The procedure for a public certificate stopped intake

**Found by.** A model-run test of the manual's procedures.

**Symptom.** HAProxy marked every aggregator as down, `up` never reported readiness, and `recover` voided a healthy round.

**Cause.** The manual put the public certificate on the aggregators too. The load balancer and the probes reach those by their own addresses, under the private authority, and a public certificate has neither.

**Fix.** Only the load balancer gets it, and only the devices' copy of the trust file loses `tls_authority`. `recover` had [already stopped](recover-voids-live-round.md) taking a failed probe for a halt.
Probes without verification were rejected: their path holds the URL key.

**Test.** `reproductions/service/public-certificate-procedure.py` runs the manual's own `sed` line.

**Cost.** Devices that reach aggregators without a load balancer use the private authority.
