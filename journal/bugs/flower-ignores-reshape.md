# A Flower run trained nothing after a reshape

**Found by.** A model's reading of the code, and a model-run test of the clients, on real processes.

**How it showed.** After a reshape to a schema with more noise, the server still sent its first schema to the nodes, and no node could join the round. A run with a larger model, started before the first round of its reshape, returned its initial model without an error.

**Cause.** The server compared its schema with the task's only when it started, and any of the task's specs passed.

**Fix.** Before it assigns a round's model, the server adopts that round's schema if the tensors and the metrics are the same and the noise is no lower. Otherwise it raises `SchemaMismatchError`, since the app cannot change its model, and its author has chosen the noise.

**Cost.** One request after each reshape.

**Test.** `test_the_server_follows_a_reshape_unless_it_lowers_the_noise`.
