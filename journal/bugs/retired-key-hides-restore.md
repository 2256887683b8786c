# Retiring a receipt key hid a restore of the ledger

**Found by** a model-run test of the operator's commands.

**How it showed.** A member joined, the key was rotated and retired within that round, and etcd was restored. The round was published
without the member.

**Cause.** The watermark was under the retired key, and counted as a forgery.

**Fix.** That of [rotation-hides-restore](rotation-hides-restore.md): the ledger mark lists the earlier keys.

**Test.** `a_lost_receipt_under_a_retired_key_aborts_its_round` in the aggregator's `tests/ledger_marks.rs`.

**Cost.** A retired key that leaks can still sign a watermark, and so abort a round, with a replica's help or an aggregator's certificate.
