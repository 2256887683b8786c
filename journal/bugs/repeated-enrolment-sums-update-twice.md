# A second enrolment put one update into a sum twice

**Found** by a model-run test of the Python package and the command line. A key was enrolled again between two runs of one `submit`, and the total weight was 14 instead of 7.

## Cause

Each credential has a new random id, and an attempt did not record its id. The rerun looked for a receipt under the new id, found none, and uploaded again.

## Fix

An attempt records its `device_id`, and receipts are looked up under it. The history refuses an attempt in a round that has one under another id, which also keeps
the privacy budget's assumption of one member a round. `install_credential` writes the previous id into attempts of earlier releases.

## Tests

`a_second_credential_adds_no_second_member_to_a_round`.

## Cost

Device file version 4, with about 55 bytes more for each attempt. A file without attempts is still written as version 3, so that a device of release 0.3 can use a newly enrolled one.
An update whose first attempt was not saved cannot be sent again under the new id.

## Rejected

Keeping the first credential would leave a device unable to move to another enrolment authority or to replace a revoked id. An id derived from the key would not cover existing credentials.
