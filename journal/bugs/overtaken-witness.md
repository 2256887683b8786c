# A witness of a fork was ignored once the copy was past its round

**Found by** a model-run test of the replicas.

**How it showed.** A device with the original's outcome of round 1 returned when the copy had finished round 2. The copy stayed ready and
published round 3 again.

**Cause.** A witness was compared only with the latest outcome and the announced descriptors. Everything older counted as agreeing.

**Fix.** An outcome is compared with every archived certificate of its round and with the link in the next one. A descriptor is compared
with the archive or, for an unfinished round, with the replicas' own. A failed read is an error, not agreement.

**Test.** `a_witness_of_an_archived_round_halts_only_if_it_differs` in the aggregator's `tests/halts.rs`.
The test fails without the fix.

**Cost.** A witness that is over two rounds old takes a signature check and up to three reads of the archive, one witness at a time. If the
archive has lost both certificates, nothing can be compared, and the witness is accepted.
