# A node with a hung spill disk stays ready

**Found by.** A model-run test of disk faults. It is open, and no fix has been tried.

**Symptom and cause.** A spill write has no timeout, and readiness ignores the spill file. An upload got no reply in 70 s.

**Fix to try.** Fail readiness and the request once the oldest spill call is a few seconds old.

**Test.** The expected failure `reproductions/history/hung-spill-disk-stays-ready.py`.
