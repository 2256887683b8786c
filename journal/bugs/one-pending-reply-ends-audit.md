# One false `outcome_pending` ended an audit

A model-run test of the clients found it.

**How it showed.** One of three aggregators called a finished round pending. About a quarter of the audits stopped there, and exited with 0.

**Cause.** A follower confirmed only a cache's reply, and with one aggregator.

**Fix.** A follower that does not wait asks every URL before it reports a round as pending.

**Test.** `a_follower_s_chain_ends_only_if_every_aggregator_says_pending` fails without the fix.

**Cost.** Such a call makes one request for each URL at the end of the chain, and waits for the timeout of a silent one.
