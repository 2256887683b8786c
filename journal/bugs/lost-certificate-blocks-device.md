# One store's outage excluded each device that had witnessed a lost certificate

**Found by.** A model-run test of the clients.

**Symptom.** The stores were restored from a backup that lacked the latest rounds. While one store was later down, a device whose witness held such a round failed in every `submit`.

**Cause.** A device compares the witnessed round's certificate before it uploads, unless that is lost. `outcome_lost` needs an answer from every store.

**Fix.** The `unavailable` reply has `is_certificate_missing` if most stores lack the certificate. Only that comparison takes it for a loss. A request for the result still gets no verdict.
Recording the lost rounds in the ledger would keep the comparison whole, but needs a new record and helps only after one complete answer.

**Cost.** An optional field of a problem. A fork that is two or more outcomes past the witness now also passes if one store has lost that round's certificate and its other holder is down.

**Test.** `a_witnessed_certificate_that_most_stores_lack_excludes_no_device`, whose first case is the reply without the field, and `no_absence_is_final_while_a_store_is_down`. The script that first showed it passed.
