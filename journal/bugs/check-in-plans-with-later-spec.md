# A pending reshape made devices with a reservation miss their round

**Found by.** A model-run check of recorded histories.

**How it showed.** A reshape to a smaller dimension was pending. Uploads of 12 s were planned as late as 4.9 s before the deadline, and 5 to 9 of 40 devices got `round_closed`. A pending growth made devices refuse rounds that they could join.

**Cause.** The check-in took the upload's size from the latest spec for every listed round.

**Fix.** It computes the reserve for each round from that round's spec. It reports a link as too slow only if no listed round suits it.

**Cost.** None.

**Test.** `test_a_check_in_plans_with_the_upload_size_of_its_round`, in both directions.
