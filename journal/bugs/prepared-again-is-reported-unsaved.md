# `upload` called a summed update "not saved"

**Found** by a model-run test of the Python package. A device repeated `prepare_upload` and `upload` with the same update, and got `ConflictingUpdateError`.

## Cause

`Client::upload` compared entry digests, and each attempt has its own entry. Only `submit` consulted the history.

## Fix

Both go through one function, which consults the history if the client has a device.

## Tests

`an_update_that_is_prepared_again_gets_the_first_receipt`.

## Cost

None.
