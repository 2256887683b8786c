# Hedge returns to untrusted key

**Found by.** A model-run test of an earlier fix.

**Symptom.** If the fastest aggregator signed with a retired receipt key, devices were told to update their trust file.

**Cause.** The key was checked outside the failover loop, whose hedged request returned to the same node.

**Fix.** An open round with an untrusted key is a [provisional reply](hedge-lets-one-reply-end-audit.md).

**Cost.** With half of the URLs down and an outdated trust file, the error comes after 15 s.

**Test.** `the_fastest_aggregator_s_untrusted_receipt_key_fails_no_submission` in the client's `dead_urls.rs` failed before the fix. The script that first showed it passed on real processes, and was then deleted.
