# Upgrading from the first build of 0.4.0

Commit 1004ca0 has the same release number as the later builds, which changed the records of revocations, the ledger mark, the backup's manifest and a rule of the enclave.

| Option | Verdict |
|---|---|
| A rolling upgrade | An old aggregator cannot read the new lineage, and would stop at the first new write, with no way back. |
| A stop and `migrate`, with only the ledger's version raised | The deployment would keep its pinned enclave, and with it [the return to former hosts](bugs/former-hosts-publish-twice.md). An old `recover` or `add-store` would also read the deployment file before it met the ledger. |
| The steps of 0.3.0: stage the enclave, stop, `migrate` | Chosen. The schedule record has version 4 and the deployment file version 3, and `migrate` installs the new enclave. |

The enclave's frames and sealed state are unchanged, so a launcher of either build starts either binary. Its calls have [a new version](bugs/transfer-key-outlives-import.md), so an aggregator refuses a replica of the other build.
The hosts' memory is unchanged too, so this upgrade needs no confirmation.

`fixtures/v4` holds a deployment of that build, and `release_0_4.rs` migrates it.
That test fails if the enclave is not replaced, the old schedule is accepted, or a reinstatement gets no version.
