# On one host, `recover` failed if it could not start or reach the stopped replicas

**Found by** a model-run test of the fix for a lost certificate, which caused it. The nodes' user could not execute the program, or `enclave_urls` named stopped proxies.

[That entry](forced-recovery-erases-last-certificate.md) has the cause and the fix. `recovery_keeps_the_certificate_of_stopped_replicas` covers the proxies. No test in the suite covers the program that cannot be executed.
