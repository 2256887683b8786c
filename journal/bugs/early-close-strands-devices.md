# An early close stranded the devices of later rounds

**Symptom.** 100 devices checked in for round 2 and slept until their upload times. Closing round 1 moved round 2's deadline from 59 s to 30 s, and all of them were refused.

| Option | Verdict |
|---|---|
| Have sleeping devices poll | A phone's scheduler does not allow it |
| Never move a deadline | Each close lengthens the next round by nearly one duration, without a bound |
| Announce the usual durations, and keep the longer time in reserve | The announced openings would be early by up to seven durations |
| Hand on the remaining time, up to a horizon of eight durations, and announce nothing beyond it | Chosen. Every announced time is within the horizon, so the bound breaks none |

A client draws its upload time from one duration, so a long round fills as fast as any other.

**Cost.** When a trainer stops closing rounds, one round lasts up to eight durations. Its extensions are multiples of that longer duration, so the simulation's
timeout for a round now counts the closes before it.

**Test.** `early_closes_move_no_announced_deadline_earlier_and_lengthen_a_round_within_a_bound`.
