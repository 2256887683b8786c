# A reshape hid the real error of a submission

| Case | Was reported | Now |
|---|---|---|
| The client lacks the new spec, and no aggregator answers | A wrong dimension | The outage. The command line prints both. |
| A reshape is pending, and the update fits the open round but has another fault, such as a retired credential | The dimension of the later spec | That fault |

**Found** by reading, and by a fault run on real processes. An app that renews its credential on the right error would never have done so.

**Cost.** An update whose length is really wrong gets that error only once an aggregator answers. A value out of range still needs no connection.

**Tests.** `an_outage_does_not_make_an_update_of_a_later_spec_invalid` and `a_pending_reshape_hides_no_error_of_the_open_rounds_spec`.
