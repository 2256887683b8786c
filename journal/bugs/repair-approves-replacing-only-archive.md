# `repair` approved the replacement of the only archive store

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** A task began with one store and got two more. `repair` said that one could be replaced, and replacing the first destroyed
every result.

**Cause.** The archive keeps its size when stores are added, and the approval ignored the number of copies.

**Fix.** With an archive of one among several stores, `repair` fails and names both ways to get more copies. With a single store or bucket
it succeeds, and says that the store must keep its disk.

**Test.** `absence::repair_approves_no_replacement_without_a_second_copy_or_a_ledger`.

**Cost.** Such a deployment must enlarge its archive before `repair` succeeds.

**Rejected.** Growing the archive by itself. A majority of three need not include the first store, which aggregators that have not seen the
change still read alone.
