# `repair` succeeded while a store was almost empty

**Found by.** A model-run test of restores, on real processes.

**How it showed.** An emptied store began to listen 1 s after `repair` started. The command said that a store could be replaced, and the new
one had 1 of 11 files.

**Cause.** The second listing replaced the first one's unreachable stores, and blobs that only it showed as missing were taken for writes in
flight.

**Fix.** Such a blob counts as not copied if the first listing did not reach the store that lacks it.

**Test.** `replication::repair_is_incomplete_if_an_empty_backend_returns_between_its_listings`.
The test fails without the fix.

**Cost.** That run must be repeated.
