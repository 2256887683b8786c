# A round closed inside a granted upload window

**Found by.** A model-run test of the known issues.

**How it showed.** A window of 16 s whose second half lay after the deadline was granted. An upload 4 s before its end got `round_closed`.

**Cause.** The hold was cut at the deadline, to allow for the age of the device's check-in.

**Fix.** A granted window is held to its end. It may end up to 2 s after the deadline without reservations, so that an honest device with a cached check-in is not refused, and a series of requests cannot move the deadline further.

**Cost.** A round can close up to 2 s later. The grid takes that from the next round.

**Test.** `a_granted_window_is_held_to_its_end_and_all_grants_add_at_most_two_seconds`.
