# A newly started cache still served a stale check-in

**Found by.** A model-run test of [the first fix](cache-serves-stale-check-in.md).

**Symptom.** With a paused origin, 123 of 124 check-ins offered a round that had ended. After nginx's first minute the fix held.

**Cause.** Inferred from that difference: until its loader has run, nginx looks for an entry's file on disk, so the old reply returned when the cached error expired.

**Fix.** The key includes the current second.

**Test.** `a_cache_stops_serving_a_check_in_once_its_origin_is_silent` now goes on after the first error. With the first fix, 11 of its 20 later requests got the old reply.

**Cost.** That of the first bug.
