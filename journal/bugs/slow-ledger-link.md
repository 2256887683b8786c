# One batch on a slow link to etcd stopped all receipts

**Found** by a model-run test of the running service. At 20 kB/s, every aggregator stayed unready, also a minute after the load had ended. It showed in three of four runs.

**A deterministic case.** The script now pauses the stores while complete uploads queue, so each node forms one large batch. With 200 uploads a node, the nodes counted 3 of 600 commits in 120 s,
although the ledger held all 600: they kept sending batches that had applied.

| Cause | Fix |
|---|---|
| A call failed after 8 s, whatever its connection carried, and was repeated behind its own first copy | While a member answers probes, a call gets one more second for each kB that its connection receives meanwhile or had yet to send |
| The appender repeated a transaction without looking at the log | It first reads the ledger |
| A watch that was receiving a large commit counted as silent, and was opened again | Arriving bytes count as progress |
| The uploads that queued behind a slow batch formed a larger one, which kept every view stale | A batch is limited to what delays the node's reads by 1.5 s, at the last one's rate |

With the first three, the cluster recovered by itself, but the original load still had 31 s without a receipt. With all four, its longest gap was 4.7 s, at 13 receipts a second. Each ran once.

**A regression,** which a model-run test of the fix found: all connections first shared one count. A watch on an earlier connection then kept a call on a dead one alive for 603 s.
Each connection now has its own.

| Option, by reasoning | Why not |
|---|---|
| Doubling the timeout at each retry | Each abandoned copy stays in the socket buffers, in front of the next |
| A batch limit from the append's duration | A slow disk at etcd would then get small batches, which only lowers its throughput |

**Cost.** If only the connection for requests is lost and probes still succeed, a call fails 0.27 s later for each entry of a pending batch. On a saturated link, readiness still comes and goes.
A long round trip [first looked like saturation too](high-latency-shrinks-batches.md).

**Tests.** `reproductions/service/slow-ledger-link.py`, `a_commit_on_a_slow_link_is_not_abandoned` with a commit of 10 s instead of 4 s, `a_batch_whose_reply_was_lost_is_not_sent_again`,
`a_call_counts_only_the_traffic_that_is_ahead_of_it_on_its_own_connection` and
`the_batch_limit_follows_the_delay_of_the_last_batch`. A model's review found that the script passed without the third or the fourth fix. Those now have `a_silent_watch_is_not_opened_again_while_bytes_arrive`
and `a_batch_that_delays_the_reads_of_the_ledger_makes_the_next_one_smaller`, and the script has the original's sustained load and audit again.
Each of the Rust tests fails without the code that it covers.
