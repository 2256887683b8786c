# Clients took the descriptors of an aggregator's own calls

**Found by** a simulation of 50 tasks at 1,830 uploads a second, with an open-file limit of 20,000.

**Symptom.** Under overload, `accept` failed 2,700 times, and so did new connections to the stores and the replicas.

**Cause.** Clients could have all but 512 descriptors. With 50 tasks a node held over 300 connections to the stores, and up to thousands to the replicas.

**Fix.** Clients get at most three quarters of the limit. The other 5,000 cover 32 batches at three replicas for each of 50 tasks.

**Test.** `clients_leave_a_quarter_of_the_descriptors_for_the_nodes_own_calls` checks the division. The overload was not repeated.
