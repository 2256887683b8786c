# A busy task held another task at 998 members

**Found by.** A model-run test of the limits.

**How it showed.** One task had borrowed all the memory that it could. A new task then stopped at 998 members on three aggregators, and its round was aborted.

**Cause.** A task was guaranteed memory for exactly its floor, but each upload needed room for one more at every aggregator. The busy task renewed its loan in every round, so the new one could never borrow.

**Fix.** Below the floor, a node always admits one upload at a time. Each round borrows anew from what the other tasks leave, so a loan yields within 16 rounds. A creation is refused if the guarantees and the present loans would exceed the budget.

**Cost.** A round can exceed its guarantee by the uploads in progress, at about 12 kB each. Beside a borrower, the last members before the floor arrive one at a time at each node.

**Test.** `test_a_task_reaches_its_floor_beside_one_that_has_borrowed_all_memory` and `borrowed_memory_yields_to_a_later_task`.
