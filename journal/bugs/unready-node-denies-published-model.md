# A node on an empty ledger denied a published model

A model-run check of request histories found it.

**How it showed.** One of two aggregators restarted on an empty ledger. It stayed unready, but answered a download with the final `model_not_published`, and about half of
the devices gave up.

**Cause.** The download reported absence from a ledger that had not been compared with the replicas. So did the list of refusals.

**Fix.** `model_not_published` waits for such a comparison, as `no_receipt` does, and then looks again. The list of refusals needs a node that has started.

**Test.** `a_node_on_an_empty_ledger_reports_no_model_and_no_refusal_as_absent` fails without the fix. Its first version gave the empty ledger the original's id, so the node
wrote the model back and served it.

**Cost.** `model_not_published` needs three replicas. A file that exists is served without them.
