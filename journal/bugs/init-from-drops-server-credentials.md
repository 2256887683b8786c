# `init --from` kept no credential of an enrolment server

**Found by.** A model-run test of keys and upgrades.

**How it showed.** The new deployment refused every phone that a server had enrolled.

**Cause.** It took only the authority's enrolment key.

**Fix.** The genesis roster also gets the unexpired delegated keys of the earlier deployment's last roster. The other key of an unfinished `rotate-enrolment-key` becomes a delegated key for a year, since a genesis has one enrolment key.

**Cost.** A roster holds three delegated keys, and the new server needs one. `init` warns of each key that does not fit. The operator copies `register.sqlite`.

**Test.** `test_a_successor_accepts_the_credentials_of_each_valid_key`.
