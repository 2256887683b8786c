# Binding an update to its model

## Problem

A server that gives one device a different model can read that device's update from the sum. The protocol makes each entry sign a
model digest, but that helps only if the digest which a device signs is the one that it trained on. The server chooses what a
round announces, so a client that drops the digest by accident works normally against a server that announces no model.

## Options

| Where the digest travels | Result |
|---|---|
| Only `SubmitOptions::model` | The caller passes the model twice, and forgetting the second time signs no model. |
| A field beside `EncodedUpdate::values` | The earlier docs said to submit `update.values`. Such a program compiles again after one edit, and signs no model. |
| In the type of `values` (chosen) | `submit` and `prepare_upload` read it from either the update or its values. Only an explicit conversion to a slice or vector drops it. |

| What the history hashes | Result |
|---|---|
| The values and the model | The same values under a second model would count as a new update, and join a second round. |
| The values alone, with the model beside them (chosen) | The one-round rule holds across models, and old hashes stay valid. The rounding seed omits the model for the same reason. |

Training settings are opaque bytes. A map of numbers would need one float format in Rust, Python and Kotlin, and the device already
holds the bytes that the server sent. Each tensor is hashed on its own, so a phone hashes one layer at a time, in any order, without a copy.

The same type marks the weight's and the integers' digits. Clipping to a norm bound first scaled every coordinate and rounded toward zero,
which turned a weight of 1 into 0 and dropped an integer's high digit. It now scales only the floats.

## Limits

The comparison with the announced model happens before the attempt is recorded. If the trainer assigns a model between that
comparison and the upload, the update is refused and used up. Returning it would mean trusting an unsigned refusal.
