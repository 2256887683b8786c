# A refused `delegate-enrolment` blocked itself and `--retire`

**Found by.** A model-run test of keys and upgrades.

**How it showed.** With three keys in the roster, each of the two commands failed and named the other, while the leaked key stayed valid.

**Cause.** The command staged its key before it validated the roster, and `--retire` refused whenever that file existed.

**Fix.** A key is staged only after the roster with it is valid. `--retire` deletes a staged key for which the roster has no room, since no link can have it. `rotate-enrolment-key` shares this code.

**Cost.** None.

**Test.** `test_a_full_roster_blocks_no_retirement`.
