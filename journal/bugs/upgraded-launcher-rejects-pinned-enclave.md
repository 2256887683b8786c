# After an upgrade within 0.3, no replica started again

**Found by.** A model-run test of the deployment procedures.

**Symptom.** A task of 73a71b8 was upgraded to dcf348c one node at a time, as documented. At the next restart, every enclave exited with "the host frame is malformed".

**Cause.** The frames between launcher and enclave changed, but the release number did not. The launcher accepts any binary of its own minor release,
and each replica keeps the binary that devices have pinned. No test used data of the previous build.

**Fix.** This is release 0.4.0, whose launcher refuses an enclave of 0.3 and names `onesum migrate`. That command now knows 0.3 deployments, by version 1 of
`deployment.toml`, and installs the new binary. The binaries themselves cannot show the release: on separate hosts they are not in the deployment's directory.
`upgrade-enclave --activate`, `add-aggregator`, `add-store` and `recover` refuse version 1, and the commands of 0.3 refuse version 2.

A launcher that speaks the old frames was rejected: the old enclave lacks this release's fixes.

**Tests.** `migration/release_0_3.rs` upgrades deployments that both builds wrote. Before the fix, `migrate` left the old binary in place, and they failed.
The programs of all four released commits were also upgraded, some on one host and some on separate hosts, and round 2 then had its exact sum.

**Cost.** A stop, and a new trust file on every device, which can be distributed beforehand.
