# `permit` did not show the enrolment servers' keys

**Found** by a model-run test of the rotations on separate hosts. For `delegate-enrolment`, `onesum permit` printed a roster that equalled the current one.
So two stolen owner keys could add a key that issues credentials, and no administrator could see that in the request.

## Cause

The command listed the roster's fields by name, and the roster had gained one.

## Fix

The command prints each delegated key with its expiry. It destructures the roster, so a further field does not compile until it is handled.

## Tests

`tests/system/test_rotations.py`.
