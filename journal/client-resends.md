# What a client sends again

## Problem

Behind a proxy that answered 502 after the body, a phone sent bodies until its five minutes were over. Under overload each refusal cost a
lookup and, for a small update, the whole body. The sample load balancer hashed only the path, so a refused phone met the same aggregator again.

## Choice

Counts are from the client's tests, with a body of 1.5 MB.

| Change | Before | After |
|---|---|---|
| A budget of ten bodies and at least 16 MiB | 99 bodies | At most 12 |
| No lookup after `overloaded`, if nothing was staged | 20 lookups for 20 refusals | 0 |
| The body waits for twice the time of the last refusal | A body for each refusal | 2 bodies in all |
| A stalled upload probes two other URLs | 10 lookups at once with 10 URLs | 3 |
| `Onesum-Route` counts a URL's refusals, and HAProxy hashes it | Always the same aggregator | Another, two times in three |

Refusals as `overloaded` do not count toward the budget, or phones would give up under overload. The minimum keeps a small update from
spending its budget on early `unavailable` replies during an outage.

| Option | Why not |
|---|---|
| `Expect: 100-continue` | A round trip on every upload, and not every HTTP stack has it. It [later replaced](admission-window.md) the body's wait, which did not cover a first send. |
| `retry-on 503` in HAProxy | It needs the whole request in its buffer |
| `hash-balance-factor` | It moves a device by the count of connections, which loses its prefix |
