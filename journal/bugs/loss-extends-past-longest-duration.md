# A loss extended a round past its longest duration

**Found by.** A model-run test of rounds.

**How it showed.** With `--max-round-seconds 10`, one aggregator's restart kept an underfilled round open for 20 s.

**Cause.** The extension after a loss ignored that setting.

**Fix.** A longest duration that the task or the plan sets limits it. The leader records the limit in the clock, so that `configure` cannot lower a deadline that was announced. A restart of every aggregator still adds its time, since devices must be able to report a rollback, and the manual now says so.

**Cost.** A fault can now cause the abort of an underfilled round at that duration. The clock record has version 5.

**Test.** `a_loss_extends_a_round_only_to_its_longest_duration`.
