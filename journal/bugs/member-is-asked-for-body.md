# A member was asked for its body again

**Found** by a model-run check of clients' records. A node whose ledger link had a delay of 0.3 s answered `100 Continue` or `overloaded` to devices that had just got a receipt elsewhere.

**Cause.** An upload was looked up in a view that may be 4 s old.

**Fix.** Before admission, a ready node waits for a read of the ledger that began after the request. Accepting a view of up to 100 ms was rejected: it only narrows the race.

**Cost.** An upload or its refusal starts up to 50 ms and one round trip later, and waits out an etcd election. A node under load reads up to 20 times a second instead of twice.
To bound the ledger's load, those reads are at least 2 ms apart for each node, which is 0.26 s with 128. Neither was measured on separate machines.

**Test.** `a_member_gets_its_receipt_without_a_body_from_a_node_that_has_yet_to_see_it`.
At first it passed without the fix too, since the receipt came once the body had timed out. It now fails at `100 Continue`.
