# A wrong `--address` of `replace-host` could not be corrected

**Found by.** A model-run test of the operator's commands.

**How it showed.** The call with the right address failed with "not enough started members".

**Cause.** The first call's etcd member had never started, so it had no name, and the second call added a fourth.

**Fix.** A member without a name is removed if no node of the deployment has its peer URL.

**Cost.** The wrong client URL stays among the map's `ledger_endpoints` until `configure` drops it.

**Test.** `test_the_address_of_a_replacement_is_corrected`.
