# `next_round_number` raised while another thread waited in the follower

**Found by.** A model's reading of the Python binding.

**Symptom and cause.** `RuntimeError: Already mutably borrowed`. `__next__` borrowed the whole object for its wait.

**Fix.** The number is an atomic outside the state that a wait holds. A second `next` during a wait still raises, as a generator's does.

**Test.** `test_a_waiting_follower_reports_its_next_round` failed before the fix.
