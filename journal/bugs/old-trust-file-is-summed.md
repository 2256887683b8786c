# A device with an old trust file was told that it failed, and was summed

**Found** by a model-run test of the operator's procedures. After `rotate-receipt-key`, `submit` with the old trust file exited with "the receipt is not authentic", and its update was in the published sum.

## Cause

The client first saw the signing key in the receipt, after the commit.

## Fix

`rounds/current` names the aggregator's `receipt_key`, and `bind_model` refuses an unknown one, so the update stays unused.

That is not enough while aggregators restart in turn: the announcement and the upload can reach nodes with different keys. So each upload also lists the
keys that the device trusts, and an aggregator with another key refuses it with `untrusted_receipt_key` before it reads the body.

A lookup can still return an unverifiable receipt, if the key changed after the commit. That error now says that the update may be saved.

## Tests

`an_untrusted_receipt_key_leaves_the_update_unused` and `a_device_without_the_new_receipt_key_does_not_become_a_member`.
The second fails if either side ignores the header. No test covered the bindings' header at first; now `upload_names_the_trusted_receipt_keys` and `test_averaging.py` fail without it.

## Cost

One optional JSON field, one optional header of 9 bytes a key, and one error code. Devices of release 0.3 use none of them, and keep the old behaviour.
