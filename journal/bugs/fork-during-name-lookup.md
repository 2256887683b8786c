# A child that was forked during a name lookup reached no aggregator

**Found by.** A model-run test of [the fix for early forks](fork-during-first-submit-hangs.md).

**Symptom.** 7 of about 730 children that were forked during the parent's first request to `localhost` timed out. None did with an IP address, or among 1,695 forks during later lookups.

**Cause.** `getaddrinfo` holds a lock while it reads the resolver's configuration, and glibc 2.36 does not reset it in a child. gdb showed each of the child's lookups in `get_locked_global`.

**Fix.** The client counts its lookups. A hook of `os.fork` delays new ones, and waits for the running ones. A lookup at import would have covered only the first reading of the configuration.

**Cost.** A fork waits for a running lookup, for at most 5 s. Lookups by other libraries are not covered.

**Test.** `test_a_child_that_is_forked_during_a_name_lookup_resolves_names` keeps the lock held with a FIFO in place of `host.conf`. It failed before the fix.
