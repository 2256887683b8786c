# One dead node held the documented Flower run

**Found by.** A model-run test of Flower.

**Symptom.** With the manual's settings, no round started once one node had gone offline.

**Cause.** The sample set `min_train_nodes` to the whole fleet, and Flower waits until that many are connected.

**Fix.** The sample sets it to the floor of 1,000. Flower's default `fraction_train` samples every connected node anyway.

**Cost.** None.

**Test.** `reproductions/training/flower-sample-waits-for-dead-node.py` scales the numbers of the page to three SuperNodes. It failed before the fix.
