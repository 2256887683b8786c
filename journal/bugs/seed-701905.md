# A round got no result with one replica's disk full and another replica cloned

**Found by.** A run of 3,000 new seeds of the deterministic simulation, as seed 701905 of `cfa5e4ac`.

**How it showed.** Replica 2 of four had a full disk for good. The operator started an empty second instance of replica 3, and removed it after 5 s. Round 4 then never got an outcome.

**Cause.** The simulation's full disk was not always full. The plan relies on the second instance being unable to join, since that needs the stored votes of all three other replicas.
An enclave whose store has failed refuses every call until a store succeeds. The disk was full only during calls over the network, and the forger read the replica's state directly, which completed the store.
So replica 2 refused its vote for the join at 16.32 s, and gave it at 18.34 s. The join was locked, and the next decision, at 44.6 s, completed it for an instance that no longer existed.
Two of four members were then missing, which is beyond what the deployment tolerates. Each vote was on disk before it was sent, so the replicas did nothing wrong.

**Fix.** In the simulation, a replica whose store has failed repeats that refusal until its disk has room, whatever the simulation reads meanwhile.

**Cost.** None. A real disk that is full only at times can still cause this sequence. Results then pause until that disk has room and the displaced replica is restarted, as the status asks.

**Test.** The seeds of `permanent_failure`.
