# A client could not upload to an earlier aggregator of the same release

**Found by.** A model-run test of the service.

**Symptom.** With up to about 4,000 values, the client of dcf348c got "Content-Length is 18492; expected 76896" from 73a71b8.

**Cause.** Clients stopped sending the hash's padding, without a new release number.

**Fix.** This release has a number of its own, and one order: the service first, which takes both lengths, then the apps. A client that meets such an aggregator
now says so and names `onesum migrate`. The aggregator refuses before it reads the body, so nothing is stored. The upload still fails until then.

Sending the padding after a refusal was rejected. Both transfer engines would keep a second body format only for services that have known faults.

**Test.** `a_server_that_expects_padding_is_named_as_the_cause`, on the reply of 73a71b8.
The test fails without the fix.

**Cost.** None.
