# Hedge returns to untrusted key

**Found by.** A model-run test of an earlier fix. It is open, and no fix has been tried.

**Symptom.** If the fastest aggregator signs with a retired receipt key, devices are told to update their trust file.

**Cause.** The key is checked outside the failover loop, whose hedged request returns to the same node.

**Fix to try.** Treat the key as a failure of that URL inside the loop.

**Test.** The expected failure in `reproductions/clients/hedge-returns-to-untrusted-key.py`.
