# On-time phones with reservations missed their round in a partial partition

**Found by.** A model-run test of the known issues.

**How it showed.** One of two aggregators lost its stores 6 s before the deadline. About half of 30 phones got `round_closed`.

**Cause.** That node held their uploads for up to 10 s, while a window has a margin of 4 s. The round had its floor, so it closed 0.6 s after the missing flush.

**Fix.** If a node that was working misses its flush, the round stays open until 10 s and one upload after its last reserved window. That happens once, and only up to the longest duration.

**Cost.** Such a round closes about 12 s later, also if the node has died without any upload, or was only slow. A task whose longest duration equals its duration gets no such time.

**Test.** `a_node_that_misses_its_flush_leaves_reserved_uploads_time_to_move_in_one_round`.
