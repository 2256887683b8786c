# An upgraded app could not read its stored upload

**Found** by a model-run test of upgrades. An app of release 0.2.0 prepared an upload of 1,000 values, and `resumeUpload` of the next release threw `Storage`.

## Cause

Release 0.2.0 stored the hash's padding after the body. cdfa73f removed the padding, and taught only the aggregator the old length.

## Fix

The binding reads up to the padded length, and checks and sends the body without the padding.

## Tests

`padded_body_of_release_0_2_is_resent_without_its_padding`.
The test fails without the fix.

## Cost

Such a body is copied once for each resend.
