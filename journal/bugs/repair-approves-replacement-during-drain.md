# After an interrupted `remove-store`, `repair` approved a harmful replacement

**Found by** a model-run test of the operator's tools.

**How it showed.** Of two stores, one was left draining. `repair` said that one store could be replaced. The other was emptied, and the open round lost its only checkpoints.

**Cause.** The command counted the draining store, which gets no copies.

**Fix.** It does not count, so the command says that the only store must keep its disk.

**Cost.** None.

**Test.** `a_draining_store_does_not_count_as_a_second_copy` in the aggregator's `tests/store_commands.rs`.
