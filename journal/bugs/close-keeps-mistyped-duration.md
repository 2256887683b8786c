# A round's mistyped duration passed to every later round

**Found by.** A model-run test of the operator's commands.

**How it showed.** A round had opened with 180,000 s. After the setting was corrected to 180 s, each of 12 closes left the next round 180,179 s.

**Cause.** The limit on the inherited time was eight durations or the remaining time, whichever was greater.

**Fix.** The limit is eight of the current durations. While more than that remains, a check-in announces every later round without any intake time, so no device has planned on those deadlines.

**Cost.** Such empty announcements can move earlier.

**Test.** `a_close_passes_on_at_most_eight_durations_of_a_longer_round`.
